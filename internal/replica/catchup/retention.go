package catchup

import (
	"fmt"
	"slices"
	"time"

	"github.com/flotilla-db/flotilla/internal/multiraft/wire"
)

// maxPatience bounds how long writes are held for a replica that shows no progress.
const maxPatience = 4 * transferWait

// Retention is what a leader does, in one term, so that its followers' recoveries end.
//
// It keeps the entries that follow a file in memory while the file is sent, since the log may turn
// over in less time than that takes. And once the group's writes have outrun a follower, it takes
// only as many as that follower can gain on, until it is level. That would never end for a voter that
// cannot take them as fast as they come, so such a one is left behind while they last, as if it were down.
type Retention struct{ laggards []*laggard }

// A laggard is a follower that has pulled, and has not been level since.
type laggard struct {
	replica uint64
	// It has the entries up to after, or is being sent a file that stands for them. Those that follow
	// are kept until then, and if it is outrun, writes are held for as long.
	after uint64
	until time.Duration
	// It lacked cost bytes when goal was the last entry. By the time that it has that one, it should
	// lack half as many.
	goal uint64
	cost int64
	// copying says that it was last sent a file, and unreadable that the file could not be read to its
	// end: a pinned file is given up when too much of it has been rewritten.
	copying, unreadable bool
	// copied says that it has ever been sent one. Until then it may have lost its entries to other groups' writes.
	copied bool

	// chasing says that it has once failed to gain on the writes. Entries are slow to find in the log, so
	// it gets one more try while the new ones are kept.
	chasing bool

	// surplus is by how many bytes the writes have exceeded what it was sent, since it was last found not to gain.
	surplus int64
	// tooSlow says that there was one then, so that it is not waited for.
	tooSlow bool

	outrun bool
	// patience is how long it is waited for after each sign of progress, while it is outrun.
	patience time.Duration
	// credit is the bytes that may be written meanwhile. One write may overdraw it by a chunk. The
	// rest of a larger one is debt, which holds up only large writes, and is paid from what is spare.
	credit, debt int64
}

func (r *Retention) find(replica uint64) *laggard {
	for _, f := range r.laggards {
		if f.replica == replica {
			return f
		}
	}
	return nil
}

// Lags reports whether a follower has pulled since it was last forgotten.
func (r *Retention) Lags(replica uint64) bool { return r.find(replica) != nil }

// Forget is for a follower that is level, or cannot be waited for.
func (r *Retention) Forget(replica uint64) {
	r.laggards = slices.DeleteFunc(r.laggards, func(f *laggard) bool { return f.replica == replica })
}

// Wrote counts a write, and reports whether some follower is waited for.
func (r *Retention) Wrote(now time.Duration, bytes, chunk int) (counted bool) {
	for _, f := range r.laggards {
		if f.surplus += int64(bytes); f.holds(now) {
			f.credit, counted = f.credit-int64(min(bytes, chunk)), true
			f.debt += int64(max(bytes-chunk, 0))
		}
	}
	return counted
}

// Refuses reports whether writes must wait for a follower to pull more.
func (r *Retention) Refuses(now time.Duration) bool {
	return slices.ContainsFunc(r.laggards, func(f *laggard) bool { return f.holds(now) && f.credit < 0 })
}

// RefusesLarge is Refuses for writes of more than a chunk.
func (r *Retention) RefusesLarge(now time.Duration) bool {
	return slices.ContainsFunc(r.laggards, func(f *laggard) bool { return f.holds(now) && f.debt > 0 })
}

func (f *laggard) holds(now time.Duration) bool { return f.outrun && now < f.until }

// advance notes that the follower is getting somewhere.
func (f *laggard) advance(now time.Duration) {
	if f.outrun {
		f.until = now + f.patience
	} else if f.copying || f.chasing || now < f.until {
		f.until = now + pullWait
	}
}

// kept returns the memory that one group may use for the entries that its followers lack.
func (s *Sender) kept() int { return keptChunks * s.o.Chunk / max(1, len(s.transfers)) }

// Retain lowers the index up to which a leader would drop its tail, to keep what a recovery needs.
func (s *Sender) Retain(r *Retention, index uint64, tailBytes int) uint64 {
	for _, f := range r.laggards {
		if s.o.Loop.Now() < f.until && tailBytes < s.kept() {
			index = min(index, f.after)
		}
	}
	return index
}

// earn lets the group write half as much as a follower has been sent. If that was part of a file of
// some size, all that is written until its end must also fit in memory.
func (s *Sender) earn(f *laggard, bytes int, fileSize int64) {
	share := min(1, float64(s.kept())/float64(max(fileSize, 1))) / 2
	f.credit, f.surplus = f.credit+int64(share*float64(bytes)), f.surplus-int64(bytes)
	if spare := f.credit - int64(s.o.Chunk); spare > 0 {
		f.credit, f.debt = f.credit-spare, max(f.debt-spare, 0)
	}
}

// judge takes a pull that is not for more of a file, and decides whether the follower is outrun.
func (s *Sender) judge(l Leader, replica uint64, request wire.Pull) *laggard {
	r, now := l.Retention(), s.o.Loop.Now()
	f, cost := r.find(replica), s.Cost(l, request.After, request.NeedFile)
	if f == nil {
		r.laggards = slices.DeleteFunc(r.laggards,
			func(f *laggard) bool { return l.Config().Member(f.replica) == nil })
		f = &laggard{replica: replica, after: request.After, goal: l.Log().Last(), cost: cost}
		r.laggards = append(r.laggards, f)
		return f
	}
	hasAllSent := !request.NeedFile && request.After >= f.after
	progressed := hasAllSent && (f.copying || request.After > f.after)
	reached := hasAllSent && request.After >= f.goal
	f.copied = f.copied || f.copying
	switch {
	case f.unreadable || progressed && f.copied && !s.logIsCheaper(l, request.After):
		if f.outrun && now >= f.until { // it was not waited for long enough
			f.patience = min(2*f.patience, maxPatience)
		}
		s.hold(l, f)
	case reached && cost > max(f.cost/2, int64(s.o.Chunk)):
		if f.chasing || f.copying || cost > int64(s.kept()/4) {
			s.hold(l, f)
		}
		f.chasing = true
	case f.copying && !hasAllSent:
		f.outrun = false // it has a trouble of its own, which fewer writes would not mend
	}
	if reached {
		f.goal, f.cost = l.Log().Last(), cost
	}
	if progressed {
		f.advance(now)
	}
	if !request.NeedFile {
		f.after = request.After
	}
	f.copying, f.unreadable = false, false
	return f
}

// A heldGroup takes fewer writes for the sake of one follower, or leaves it behind.
type heldGroup struct {
	leader   Leader
	follower *laggard
}

func (s *Sender) hold(l Leader, f *laggard) {
	if l.Config().System() {
		return // every tenant depends on its writes, which are small
	}
	if !f.outrun {
		m := l.Config().Member(f.replica)
		f.tooSlow, f.surplus = f.surplus > 0 && m != nil && !m.Learner, 0
		f.outrun, f.patience, f.credit, f.debt = !f.tooSlow, transferWait, 0, 0
	}
	f.advance(s.o.Loop.Now())
	s.dropReleased()
	if !slices.ContainsFunc(s.held, func(h heldGroup) bool { return h.follower == f }) {
		s.held = append(s.held, heldGroup{l, f})
	}
}

func (s *Sender) dropReleased() {
	s.held = slices.DeleteFunc(s.held, func(h heldGroup) bool {
		r, f := h.leader.Retention(), h.follower
		return r == nil || r.find(f.replica) != f || !f.outrun && !f.tooSlow ||
			h.leader.Config().Member(f.replica) == nil
	})
}

// Holding describes the databases that refuse writes for a follower's sake, or leave it behind. It is empty if none does.
func (s *Sender) Holding() string {
	s.dropReleased()
	held := slices.DeleteFunc(slices.Clone(s.held),
		func(h heldGroup) bool { return !h.follower.holds(s.o.Loop.Now()) && !h.follower.tooSlow })
	if len(held) == 0 {
		return ""
	}
	first := held[max(slices.IndexFunc(held, func(h heldGroup) bool { return h.follower.outrun }), 0)]
	config, effect := first.leader.Config(), "refuses some writes until its replica on %s is level"
	if first.follower.tooSlow {
		effect = "its replica on %s stays behind; check that node's link and disk, or drain it"
	}
	line := fmt.Sprintf("%s is written faster than it can be copied, and "+effect,
		config.Name, config.Member(first.follower.replica).Node)
	if len(held) > 1 {
		line += fmt.Sprintf(" (and %d more)", len(held)-1)
	}
	return line
}
