package files

import (
	"time"

	"github.com/flotilla-db/flotilla/internal/multiraft/loop"
	"github.com/flotilla-db/flotilla/internal/pages"
	"github.com/flotilla-db/flotilla/internal/replica/space"
)

// folder keeps the books of the files that are not plain, and decides when each is folded.
type folder struct {
	s *Scheduler
	// unfolded has those that are loaded, quiet or not. With the dormant ones, they have hotBytes beside their name.db.
	unfolded loop.Set[*File]
	hotBytes int64
	// queue has those that should be folded now. They are looked for again at surveyAt.
	queue    queue
	surveyAt time.Duration
}

// crowded reports whether hot files take more than half of the room that tenants have left. Idle files
// then give theirs back. Busy ones would have it all to write again, and wait until it is overcrowded.
func (fo *folder) crowded() bool { return fo.hotBytes > fo.s.space.Room(space.Growth) }

func (fo *folder) overcrowded() bool { return fo.hotBytes > 8*fo.s.space.Room(space.Growth) }

// survey ranks the files that should be folded now: those that have been unchanged longest first.
func (fo *folder) survey() {
	now := fo.s.loop.Now()
	if now < fo.surveyAt && !fo.crowded() && !fo.s.loop.Draining() {
		return
	}
	clear(fo.queue)
	fo.queue, fo.surveyAt = fo.queue[:0], now+foldEvery
	for _, f := range fo.unfolded.Members() {
		if f.workable() && fo.wants(f) {
			fo.queue = append(fo.queue, candidate{f, float64(now - f.changedAt)})
		}
	}
	fo.queue.sort()
}

func (fo *folder) wants(f *File) bool {
	switch {
	case f.unfolded == 0 || f.state != sound:
		return false
	case fo.s.loop.Draining():
		return !f.changedSinceBase() && !f.behind()
	case fo.s.loop.Now() < f.foldAt:
		return false
	}
	unchanged := fo.s.loop.Since(f.changedAt)
	return fo.overcrowded() ||
		!f.changedSinceBase() && (unchanged > foldAfter || unchanged > closeAfter && fo.crowded())
}

// start goes first if the disk is short of room, and otherwise takes only what checkpoints leave.
func (fo *folder) start(limit int) bool {
	switch {
	case fo.overcrowded():
	case fo.s.loop.Draining() && len(fo.s.checkpoints) == 0:
	case fo.s.jobs[checkpointJob]+fo.s.jobs[foldJob] > 0 || fo.s.impatient() || fo.s.log.Patience() == 0:
		return false
	}
	f := fo.s.next(&fo.queue, limit, fo.wants)
	if f != nil {
		fo.fold(f)
	}
	return f != nil
}

// fold makes the checkpoint a plain file.
func (fo *folder) fold(f *File) {
	if fo.s.loop.Draining() {
		f.Close() // no snapshot may stand in the way now
	}
	store := f.open()
	var out pages.Outcome
	f.run(foldJob, func() (err error) {
		out, err = store.Fold()
		return err
	}, func() {
		if f.wrote(f.log.Base(), out); !out.Plain {
			f.foldAt = fo.s.loop.Now() + retryAfter
		}
	})
}
