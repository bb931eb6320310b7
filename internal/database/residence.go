package database

import (
	"time"

	"github.com/flotilla-db/flotilla/internal/memory"
)

// Opening a database costs as much as several calls: a connection, its schema, its statements, the
// index of its keys, and the first pages of its head. So a node that is at work keeps databases open
// for as long as it has memory for them, and closes those that were used least recently when it has not.
// Under overload all may have calls waiting. The largest then give up their connections after each turn.
const (
	// minFootprint is for the tenant, and for the pages that even a full cache leaves to each head.
	minFootprint = 72 << 10
	// keptFor is how many times Options.IdleTimeout an unused database stays open while others are used.
	keptFor = 100
	// evictionSamples are looked at to find one to close. Keeping them all in order would cost every call.
	evictionSamples = 16
	// So many databases can be opened at once however large they are.
	leastOpenings = 4
)

// residence keeps the books of the open databases' memory. It is guarded by Manager.mu.
type residence struct {
	limit int64
	node  *memory.Account
	// typical is the footprint of those that were opened last.
	typical int64
	// used sums the footprints of the tenants that have not been evicted.
	used int64
	// usedAt is when a client last called any.
	usedAt time.Duration
}

// full reports whether so many databases have calls under way that no other may be opened.
func (r *residence) full(tenants int) bool { return int64(tenants)*minFootprint > 2*r.limit }

// mayOpen gives a quarter of the limit to the databases that are being opened.
func (r *residence) mayOpen(underWay int) bool {
	return underWay < leastOpenings || int64(underWay)*r.typical < r.limit/4
}

func (r *residence) noteOpened(footprint int64) { r.typical += (footprint - r.typical) / 4 }

// overflows reports whether a database must be closed although it may have calls waiting. One within its even share of
// the limit never is, so all together keep at most two and a quarter times that.
func (r *residence) overflows(t *tenant, footprint int64, tenants int) bool {
	isLarge, used := tenants > 1 && footprint*int64(tenants) > r.limit, r.used-t.footprint+footprint
	return isLarge && used > r.limit && (used > r.limit*5/4 || r.node.Exhausted())
}

// book sets a tenant's footprint. Zero has it closed by its next turn, unless it is in use again by then.
func (r *residence) book(t *tenant, footprint int64) {
	r.used, t.footprint = r.used+footprint-t.footprint, footprint
}

// measure returns the memory that closing the database would free. It belongs to the turn.
func (t *tenant) measure() int64 {
	if t.conn == nil {
		return minFootprint
	}
	return minFootprint + t.conn.Memory() + t.keys.Memory()
}

// fit closes the connection as a turn ends, if the node cannot keep it. It needs Manager.mu, and may release it meanwhile.
func (t *tenant) fit() {
	m := t.m
	if t.conn == nil && t.leadership != nil && t.slot.Opening() { // it has only refused its calls
		m.scheduler.Shut(&t.slot)
	}
	if t.conn == nil || t.txn != nil { // what a transaction takes has its own limit
		return
	}
	footprint := t.measure()
	if t.slot.Opening() {
		m.residence.noteOpened(footprint)
	}
	if !m.residence.overflows(t, footprint, len(m.tenants)) {
		return
	}
	m.mu.Unlock()
	t.panics(t.disconnect)
	m.mu.Lock()
	m.metrics.evictions.Inc()
	m.scheduler.Shut(&t.slot)
}

// idle reports whether the database should be closed. It needs Manager.mu.
func (t *tenant) idle(now time.Duration) bool {
	timeout, unused := t.m.options.IdleTimeout, now-t.usedAt
	return (t.footprint == 0 || unused >= keptFor*timeout || unused >= timeout && now-t.m.residence.usedAt >= timeout) &&
		t.unused()
}

// evict has unused databases closed until the rest fit, or it finds no more. The caller holds mu.
func (m *Manager) evict(now time.Duration) {
	for m.residence.used > m.residence.limit {
		var oldest *tenant
		samples := evictionSamples
		for _, t := range m.tenants {
			if t.slot.Resting() && t.footprint > 0 && t.unused() && (oldest == nil || t.usedAt < oldest.usedAt) {
				oldest = t
			}
			if samples--; samples == 0 {
				break
			}
		}
		if oldest == nil {
			return
		}
		m.residence.book(oldest, 0)
		m.metrics.evictions.Inc()
		m.schedule(oldest, now)
	}
}
