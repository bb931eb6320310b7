package timeshare

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// Nobody knows beforehand how long a read is, so it is judged by the processor time it has had.
type class uint8

const (
	// quick reads have slots of their own, so they wait for no longer one.
	quick class = iota
	// medium reads run one after another. Taking turns would have all of them end late, and under
	// overload none in time.
	medium
	// long reads take turns.
	long
)

const (
	quickTime, mediumTime = 2 * time.Millisecond, 64 * time.Millisecond
	// A long read's turn lasts turnTime.
	turnTime = 32 * time.Millisecond
	// While both wait, medium reads get mediumWeight times as much as long ones.
	mediumWeight = 3
	// What a tenant has used counts half after halfLife.
	halfLife = 2 * time.Second

	// A read is late if it has not begun as a medium one within startWithin, which leaves it time to
	// end within endWithin, or if it has not ended by then. A late read is accepted or refused once
	// and for all, so a refusal comes within a second and wastes little.
	startWithin, endWithin = 400 * time.Millisecond, 700 * time.Millisecond
	// A medium read that has waited until overdueAfter goes first, however much its tenant has had.
	overdueAfter = 1200 * time.Millisecond
	// None is accepted while an earlier one has taken slack plus maxSlowdown times its own work.
	slack, maxSlowdown = 4 * time.Second, 12

	// SQLite cannot be paused inside a function, and some can be made to run for hours. A read that
	// has been silent for stuckAfter keeps its thread, but not its slot.
	stuckAfter = 250 * time.Millisecond
	// Nor can it be refused, so a tenant that has maxStuck of them is refused any new read.
	maxStuck = 4
)

type state uint8

const (
	waiting state = iota
	running
	// aside needs no slot: it waits for the disk, is stuck, or has been refused.
	aside
)

type verdict uint8

const (
	undecided verdict = iota
	accepted
	refused
)

type read struct {
	tenant  *tenant
	arrived time.Duration
	state   state
	verdict verdict
	// used is its processor time. It is in the middle of a turn while that is less than turnEnd.
	used, turnEnd time.Duration
	heardAt       time.Duration
	overdue       bool
	stuck         bool
	// wake is called when it stops waiting.
	wake func()
}

func (r *read) class() class {
	switch {
	case r.used < quickTime:
		return quick
	case r.used < mediumTime:
		return medium
	}
	return long
}

func (r *read) inTurn() bool { return r.used < r.turnEnd }

func (r *read) late(now time.Duration) bool {
	age := now - r.arrived
	return age >= endWithin || age >= startWithin && r.class() <= medium && !r.inTurn()
}

type tenant struct {
	id              uint64
	reads, accepted int
	stuck           int
	usage           float64 // in nanoseconds, as of policy.agedAt
}

// policy decides which reads run and which are refused. It has no clock, lock or goroutine.
type policy struct {
	slots, places int
	reads         []*read // oldest first
	tenants       map[uint64]*tenant
	accepted      int
	agedAt        time.Duration
	// owed is the time that long reads are due, for what medium ones had while they waited. It is
	// negative if they have had more.
	owed time.Duration
}

// join returns nil if it refuses the read at once.
func (p *policy) join(id uint64, now time.Duration, wake func()) *read {
	p.age(now)
	t := p.tenants[id]
	if t == nil {
		t = &tenant{id: id}
		p.tenants[id] = t
	}
	if t.stuck >= maxStuck {
		return nil
	}
	t.reads++
	r := &read{tenant: t, arrived: now, wake: wake}
	p.reads = append(p.reads, r)
	p.dispatch(now)
	return r
}

// yield charges a read for the time that it has used, and has it compete for a slot again.
func (p *policy) yield(r *read, used, now time.Duration) {
	p.charge(r, used)
	if r.state = waiting; r.verdict == refused {
		r.state = aside
		r.wake()
	}
	p.dispatch(now)
}

// standAside frees a read's slot until it next yields.
func (p *policy) standAside(r *read, now time.Duration) {
	r.state = aside
	p.dispatch(now)
}

func (p *policy) leave(r *read, used, now time.Duration) {
	p.charge(r, used)
	p.reads = slices.DeleteFunc(p.reads, func(other *read) bool { return other == r })
	if r.tenant.reads--; r.verdict == accepted {
		r.tenant.accepted--
		p.accepted--
	}
	p.dispatch(now)
}

func (p *policy) charge(r *read, used time.Duration) {
	if r.stuck {
		r.stuck = false
		r.tenant.stuck--
	}
	was := r.class()
	switch {
	case was == long:
		p.owed = max(p.owed-used, -turnTime)
	case was == medium && p.next(long) != nil:
		p.owed = min(p.owed+used/mediumWeight, turnTime)
	}
	r.used += used
	r.tenant.usage += float64(used)
	if r.class() != was {
		r.turnEnd = 0
	}
}

// review acts on the passing of time.
func (p *policy) review(now time.Duration) {
	p.age(now)
	behind := slices.ContainsFunc(p.reads, func(r *read) bool {
		return r.verdict == accepted && r.state != aside && now-r.arrived > slack+maxSlowdown*r.used
	})
	for _, r := range p.reads {
		r.overdue = now-r.arrived >= overdueAfter
		if r.state == running && now-r.heardAt >= stuckAfter {
			r.state, r.stuck = aside, true
			r.tenant.stuck++
		}
		switch {
		case r.verdict != undecided || !r.late(now):
		case !behind && r.tenant.accepted < p.places-p.accepted: // half of what the others leave
			r.verdict = accepted
			r.tenant.accepted++
			p.accepted++
		default:
			if r.verdict = refused; r.state == waiting {
				r.state = aside
				r.wake()
			}
		}
	}
	p.dispatch(now)
}

// age lets tenants' usage fade, and forgets those that have next to none.
func (p *policy) age(now time.Duration) {
	if now-p.agedAt < halfLife/16 {
		return
	}
	factor := math.Exp2(-float64(now-p.agedAt) / float64(halfLife))
	p.agedAt = now
	for id, t := range p.tenants {
		if t.usage *= factor; t.reads == 0 && t.usage < float64(quickTime) {
			delete(p.tenants, id)
		}
	}
}

// dispatch fills the free slots.
func (p *policy) dispatch(now time.Duration) {
	freeQuick, free := p.slots, p.slots
	for _, r := range p.reads {
		if r.state == running && r.class() == quick {
			freeQuick--
		} else if r.state == running {
			free--
		}
	}
	for ; freeQuick > 0; freeQuick-- {
		p.run(p.next(quick), now)
	}
	for ; free > 0; free-- {
		if p.owed > 0 {
			p.run(cmp.Or(p.next(long), p.next(medium)), now)
		} else {
			p.run(cmp.Or(p.next(medium), p.next(long)), now)
		}
	}
}

// next returns the waiting read of a class that should run first, if there is one.
func (p *policy) next(c class) (best *read) {
	for _, r := range p.reads {
		if r.state == waiting && r.class() == c && (best == nil || r.precedes(best)) {
			best = r
		}
	}
	return best
}

func (r *read) precedes(older *read) bool {
	switch {
	case r.inTurn() != older.inTurn():
		return r.inTurn()
	case r.class() <= medium && older.overdue:
		return false
	case r.tenant != older.tenant:
		return r.tenant.usage < older.tenant.usage
	}
	return r.class() == long && r.used < older.used
}

func (p *policy) run(r *read, now time.Duration) {
	if r == nil {
		return
	}
	switch c := r.class(); {
	case r.inTurn():
	case c == medium:
		r.turnEnd = mediumTime
	case c == long:
		r.turnEnd = r.used + turnTime
	}
	r.state, r.heardAt = running, now
	r.wake()
}
