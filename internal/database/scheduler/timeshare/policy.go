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
	// What a read has had as a medium one is wasted if it is then refused. While that befalls most of the last trials,
	// reads are judged as soon as they prove longer than was expected, for wasteWeight times the waste and up to maxThrift.
	trials, mostlyVain     = 8, 0.7
	wasteWeight, maxThrift = 15, 2 * time.Second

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
	// expected is what its statement has taken before, or zero. It begins in the class of that, unless it is hurried.
	expected  time.Duration
	hurried   bool
	statement Statement
	heardAt   time.Duration
	overdue   bool
	stuck     bool
	dropped   bool // by its caller, before its end
	// wake is called when it stops waiting.
	wake func()
}

func (r *read) class() class { return r.classAt(r.used) }

func (r *read) classAt(used time.Duration) class {
	switch {
	case used < quickTime && (r.expected < quickTime || r.hurried):
		return quick
	case max(used, r.expected) < mediumTime:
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
	// behind says that an accepted read is too slow for another to be accepted.
	behind bool
	// vain is the share of the last trials that were wasted: see wasteWeight.
	vain        float64
	thriftUntil time.Duration
	costs       costs
}

// foresee judges a read that has yet to run by what its statement has taken before. One that is undecided is tried.
func (p *policy) foresee(a Arrival, now time.Duration) (_ verdict, expected time.Duration) {
	c, known := p.costs.of(a.Tenant, a.Statement, now)
	if known && !c.whole {
		c.time = max(c.time, mediumTime-1) // all that it would get before it is judged
	}
	switch {
	case a.Continues && p.accepted < 2*p.places: // to refuse it would waste what its transaction has had
		return accepted, c.time
	case !known:
		return undecided, 0
	case c.time < mediumTime && (c.whole || now >= p.thriftUntil) && p.backlog()+c.time <= startWithin*time.Duration(p.slots):
		return undecided, c.time
	}
	return p.judge(a.Tenant), c.time
}

// backlog is the work that is expected of the reads which hope to end before they are judged.
func (p *policy) backlog() (sum time.Duration) {
	for _, r := range p.reads {
		if r.verdict == undecided {
			sum += max(r.expected-r.used, 0)
		}
	}
	return sum
}

// judge gives a tenant half of the places that the others leave.
func (p *policy) judge(id uint64) verdict {
	has := 0
	if t := p.tenants[id]; t != nil {
		has = t.accepted
	}
	if p.behind && p.accepted > 0 || has >= p.places-p.accepted {
		return refused
	}
	return accepted
}

func (p *policy) decide(r *read, v verdict) {
	if r.verdict = v; v == accepted {
		r.tenant.accepted++
		p.accepted++
	}
}

// join returns nil if it refuses the read at once.
func (p *policy) join(a Arrival, now time.Duration, wake func()) *read {
	p.age(now)
	t := p.tenants[a.Tenant]
	if t == nil {
		t = &tenant{id: a.Tenant}
		p.tenants[a.Tenant] = t
	}
	v, expected := p.foresee(a, now)
	if v == refused || t.stuck >= maxStuck {
		return nil
	}
	t.reads++
	r := &read{tenant: t, arrived: now, wake: wake, statement: a.Statement, expected: expected, hurried: a.HoldsLock}
	if p.decide(r, v); a.Late {
		r.arrived -= endWithin
	}
	p.reads = append(p.reads, r)
	p.dispatch(now)
	return r
}

// yield charges a read for the time that it has used, and has it compete for a slot again.
func (p *policy) yield(r *read, used, now time.Duration) {
	if p.charge(r, used); r.verdict == undecided && p.seemsVain(r, now) {
		p.decide(r, p.judge(r.tenant.id))
	}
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
	if r.verdict != accepted && r.used > 2*quickTime {
		p.noteTrial(r, now)
	}
	p.costs.note(r.tenant.id, r.statement, cost{time: r.used, whole: r.verdict != refused && !r.dropped}, now)
	p.dispatch(now)
}

// seemsVain reports whether a read should be judged before it is late: see wasteWeight.
func (p *policy) seemsVain(r *read, now time.Duration) bool {
	if r.class() == long {
		return p.vain > mostlyVain
	}
	return now < p.thriftUntil && r.class() == medium && r.expected == 0 && !r.inTurn()
}

// noteTrial follows a read that has run as a medium one without a place.
func (p *policy) noteTrial(r *read, now time.Duration) {
	if p.vain -= p.vain / trials; r.verdict != refused {
		return
	}
	if p.vain += 1.0 / trials; p.vain > mostlyVain {
		p.thriftUntil = min(max(p.thriftUntil, now)+wasteWeight*r.used, now+maxThrift)
	}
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
	p.behind = slices.ContainsFunc(p.reads, func(r *read) bool {
		return r.verdict == accepted && r.state != aside && now-r.arrived > slack+maxSlowdown*r.used
	})
	for _, r := range p.reads {
		r.overdue = now-r.arrived >= overdueAfter
		if r.state == running && now-r.heardAt >= stuckAfter {
			r.state, r.stuck = aside, true
			r.tenant.stuck++
		}
		if r.verdict != undecided || !r.late(now) && !p.seemsVain(r, now) {
			continue
		}
		if p.decide(r, p.judge(r.tenant.id)); r.verdict == refused && r.state == waiting {
			r.state = aside
			r.wake()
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
