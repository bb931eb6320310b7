package database

import "time"

// Opening a database costs as much as several calls: a connection, its schema, its statements, the
// index of its keys, and the first pages of its head. So a node that is at work keeps databases open
// for as long as it has memory for them, and closes those that were used least recently when it has not.
const (
	// minFootprint is for the tenant, and for the pages that even a full cache leaves to each head.
	minFootprint = 72 << 10
	// keptFor is how many times Options.IdleTimeout an unused database stays open while others are used.
	keptFor = 100
	// evictionSamples are looked at to find one to close. Keeping them all in order would cost every call.
	evictionSamples = 16
)

// residence keeps the books of the open databases' memory. It is guarded by Manager.mu.
type residence struct {
	limit int64
	// used sums the footprints of the tenants that have not been evicted.
	used int64
	// usedAt is when a client last called any.
	usedAt time.Duration
}

// full reports whether so many databases have calls under way that no other may be opened.
func (r *residence) full(tenants int) bool { return int64(tenants)*minFootprint > 2*r.limit }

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
