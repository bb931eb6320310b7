package saver

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/flotilla-db/flotilla/internal/commit"
)

// A log cannot keep what is unsaved for long, and a leader's memory or spool would then be its only holder. So replicas
// copy that from their logs into a [backup.Reserve], where a mend finds it if the leader dies. They do so when their own
// store fails, when the leader is late for whatever reason, and before they let go of a change (letgo.go).

const (
	// lateAfter is how long a leader may take to save a change that a follower has seen.
	lateAfter = packEvery * 3 / 2
	// reserveLasts is how long the reserve keeps changes of databases that have left the node, unless a leader says that they are saved.
	reserveLasts = time.Hour
)

// A holder keeps the reserve.
type holder struct {
	*Saver
	// holding is never held while another node or the store is asked, since writes may wait for it.
	holding turn
	held    map[uint64]*holding // by group

	unledNow bell
}

// A turn is a lock that is held across reads of the log. A simulated clock can run while it is waited for.
type turn chan struct{}

func (t turn) Lock()   { t <- struct{}{} }
func (t turn) Unlock() { <-t }

// lockUnless takes a turn that is free, or waits for it until giveUp is closed.
func (t turn) lockUnless(giveUp <-chan struct{}) bool {
	select {
	case t <- struct{}{}:
		return true
	default:
	}
	select {
	case t <- struct{}{}:
		return true
	case <-giveUp:
		return false
	}
}

// A holding is how far a replica's changes have got, in indexes.
type holding struct {
	// saved is by the word of a leader, or of the archive.
	applied, saved, reserved uint64
	// excused changes are not copied for being late: they are in the node's own spool, or from before its start, or
	// they are entries that change nothing.
	excused uint64
	// owed had been applied by owedAt.
	owed   uint64
	owedAt time.Time
	// retains is that of a [Replica].
	retains bool
	// departed says that the node no longer has the replica, but has reserved some of its changes.
	departed bool
	// unanswered is zero unless the log waits for a leader's answer.
	unanswered unanswered
}

func (h *holding) safe() uint64 { return max(h.saved, h.reserved) }

func (h *holding) unsafe() bool { return max(h.safe(), h.excused) < h.applied }

// late must be called in every round.
func (h *holding) late() bool {
	if max(h.saved, h.excused) >= h.owed {
		h.owed, h.owedAt = h.applied, time.Now()
	}
	return time.Since(h.owedAt) > lateAfter
}

// keepReserve makes a round after each pack, whose scan it shares.
func (s *Saver) keepReserve(ctx context.Context) {
	f := &holder{Saver: s, holding: make(turn, 1), unledNow: make(bell, 1)}
	go f.makeRoom(ctx)
	go f.saveUnled(ctx)
	go f.seeOff(ctx)
	var packed time.Time
	for neededAt := time.Now(); s.await(ctx, func() bool {
		last := packed
		packed = s.packedAt
		return packed.After(last)
	}); {
		if f.round(ctx) {
			neededAt = time.Now()
		} else if time.Since(neededAt) > reserveLasts {
			f.forgetDeparted()
		}
		sleep(ctx, releaseEvery)
	}
}

func (f *holder) forgetDeparted() {
	f.holding.Lock()
	defer f.holding.Unlock()
	maps.DeleteFunc(f.held, func(_ uint64, h *holding) bool { return h.departed })
	f.reserve.Forget(func(group, _ uint64) bool { return f.held[group] == nil })
}

// look takes in the last scan. It needs f.holding.
func (f *holder) look() {
	var reach map[uint64]uint64
	if f.held == nil {
		f.held, reach = map[uint64]*holding{}, f.reserve.Reach()
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	maps.DeleteFunc(f.held, func(group uint64, h *holding) bool {
		if h.departed = !f.replicas[group].tenant; h.departed {
			h.applied, h.retains = h.reserved, false
		}
		return h.departed && h.reserved == 0
	})
	for group, p := range f.replicas {
		if !p.tenant {
			continue
		}
		h := f.held[group]
		if h == nil {
			h = &holding{reserved: reach[group]}
			if f.held[group] = h; reach != nil && !p.retains && h.reserved == 0 {
				h.excused = p.applied
			}
		}
		if h.applied, h.retains = p.applied, p.retains; !h.retains {
			h.unanswered = unanswered{}
		}
		if d := f.databases[group]; d != nil {
			if h.saved = max(h.saved, d.lacksAfter()); d.has(d.inherited) || max(h.safe(), h.excused) >= d.inherited.Index {
				h.excused = max(h.excused, d.now.Index)
			}
		}
	}
}

// round reports whether anything may still need what the reserve has.
func (f *holder) round(ctx context.Context) (needed bool) {
	f.askLeaders(ctx)
	f.mu.Lock()
	failing := !f.mayWrite() || f.chores[uploading].err != nil
	f.mu.Unlock()
	f.holding.Lock()
	defer f.holding.Unlock()
	var due []uint64
	for group, h := range f.held {
		if (h.late() || failing) && h.unsafe() {
			due = append(due, group)
		}
		needed = needed || h.reserved > h.saved && !h.departed
	}
	f.reserve.Forget(func(group, index uint64) bool { return f.held[group] != nil && index <= f.held[group].saved })
	f.keep(ctx, due, false)
	if f.reserve.Size() == 0 {
		maps.DeleteFunc(f.held, func(_ uint64, h *holding) bool { return h.departed })
	}
	return needed || failing
}

func (f *holder) askLeaders(ctx context.Context) {
	var asked []uint64
	f.holding.Lock()
	f.look()
	for group, h := range f.held {
		if h.unsafe() || h.reserved > h.saved {
			asked = append(asked, group)
		}
	}
	f.holding.Unlock()
	f.askHowFar(ctx, asked)
}

// askHowFar learns from their leaders how far some groups are saved.
func (f *holder) askHowFar(ctx context.Context, asked []uint64) {
	for groups := range slices.Chunk(asked, maxAsked) {
		f.o.Source.AskLeaders(ctx, Question{Groups: groups, Saved: true}, func(saved map[uint64]uint64) {
			f.holding.Lock()
			defer f.holding.Unlock()
			for group, index := range saved {
				if h := f.held[group]; h != nil {
					h.saved = max(h.saved, index)
				}
			}
		})
	}
}

// keep returns those of some groups of which the reserve now has all that is unsaved. It needs f.holding.
func (f *holder) keep(ctx context.Context, groups []uint64, awaited bool) (whole []uint64) {
	if len(groups) == 0 {
		return nil
	}
	whole, err := f.copyUnsafe(ctx, groups, awaited)
	if err == nil {
		return whole
	} else if ctx.Err() == nil {
		f.o.Log.Debug("cannot keep a second copy of the changes that wait for the backup's store", "error", err)
	}
	return nil
}

// copyUnsafe takes up to half of the spool, and gives that back when the node's own packs need it. It needs f.holding.
func (f *holder) copyUnsafe(ctx context.Context, groups []uint64, awaited bool) (whole []uint64, _ error) {
	spare, reserved := f.o.Spare(), f.reserve.Size()
	f.mu.Lock()
	room := min(f.spoolRoom(spare+reserved), f.o.SpoolLimit/2) - reserved
	conflict := f.conflict != nil
	f.mu.Unlock()
	if conflict || f.reserve.Sections() >= maxSections {
		return nil, nil
	}
	patience, cancel := context.WithTimeout(ctx, askPatience) // the store may hang, and writes may wait for this
	defer cancel()
	var runs []*commit.Run
	var size int64
	flush := func() (err error) {
		if len(runs) > 0 {
			err = f.reserve.Add(runs, awaited)
		}
		for _, run := range runs {
			if err == nil {
				f.held[run.Group].reserved = run.To.Index
			}
		}
		runs, size = nil, 0
		return err
	}
	for _, group := range groups {
		h := f.held[group]
		after := h.safe()
		for after < h.applied && room > 0 {
			run, done, err := f.readChanges(ctx, group, after, func(*commit.Run) bool { return true }, patience.Done())
			if err != nil || run.Size == 0 {
				if done(); err == nil { // the rest are no changes, or none that has ended yet
					h.excused, after = h.applied, h.applied
				}
				break
			}
			after = run.To.Index
			if runs, size, room = append(runs, run), size+run.Size, room-run.Size; size >= mendBytes {
				err = flush()
			}
			if done(); err != nil {
				return nil, err
			}
		}
		if after >= h.applied {
			whole = append(whole, group)
		}
	}
	return whole, flush()
}
