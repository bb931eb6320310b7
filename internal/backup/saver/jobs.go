package saver

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/flotilla-db/flotilla/internal/backup"
)

// A job works on one database, given a copy of it as the job began. No other runs on it meanwhile.
type job func(s *Saver, ctx context.Context, d *database, was database) error

// A workerPool is the goroutines that do the same kinds of job.
type workerPool struct {
	next func(d *database, now time.Time) job
	worklist
}

func newWorkerPool(next func(d *database, now time.Time) job) *workerPool {
	return &workerPool{next, worklist{order: jobOrder, due: func(d *database, now time.Time) bool {
		return !d.busy && !now.Before(d.resumeAt) && next(d, now) != nil
	}}}
}

// jobOrder puts last those that keep failing, which must not starve the others. The cluster's own lists, which say what
// is missing, come before the tenants, and then whichever has been unsaved the longest.
func jobOrder(a, b *database) int {
	return cmp.Or(cmp.Compare(a.failure.failures, b.failure.failures), trueFirst(!a.tenant(), !b.tenant()),
		a.savedAt().Compare(b.savedAt()))
}

// work does a workerPool's jobs.
func (s *Saver) work(ctx context.Context, c *workerPool) {
	for {
		var do job
		var d *database
		var was database
		if !s.await(ctx, func() bool {
			now := time.Now()
			if d = c.take(s, now); d != nil {
				do = c.next(d, now)
				d.busy, was = true, *d
			}
			return d != nil
		}) {
			return
		}
		if s.archive.Barred(was.Group) { // the node is about to hear of the deletion, and no job would ever be done
			s.update(func() { d.busy, d.resumeAt = false, time.Now().Add(watchEvery) })
			continue
		}
		err := do(s, ctx, d, was)
		s.update(func() {
			if d.busy = false; d.failure.end(err) {
				d.resumeAt = time.Now().Add(retryAfter)
			}
		})
		if err != nil && ctx.Err() == nil {
			s.checkKeyNow.ring() // which stops all jobs if the store is away
			sleep(ctx, retryAfter)
			s.broadcast()
		}
	}
}

func (s *Saver) nearPacks() *backup.Packs {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.packs
}

// plan finds what the archive has of a database, and whether it has lost any of it.
func (s *Saver) plan(ctx context.Context, d *database, was database) error {
	whole := func(h *backup.History) bool { return was.plan.known.Index == 0 || reaches(h, was.plan.known) }
	h, err := s.nearPacks().History(ctx, was.Database, was.plan.wantedAt)
	if err == nil && h.Partial && (was.plan.lastResort || !whole(h) || len(h.Ranges()) > 1) {
		h, err = s.farPacks.History(ctx, was.Database, was.plan.wantedAt)
	}
	if err != nil || !s.stillLeads(d) { // farPacks has left it out from the moment that it did not
		return err
	}
	if err := s.checkOwnership(ctx, h, was); err != nil {
		return err
	}
	joined, err := s.checkJoints(ctx, h.LastChain(), was.joined)
	if err != nil {
		return err
	}
	keep := s.o.Source.Keep()
	expired, kept := h.Expired(backup.LikelyHorizon(keep))
	if kept.Key != "" && kept.To.Index >= was.first.To.Index {
		was.first = kept // what lay before may have been swept
	}
	if lost, ok := vanished(h, was, whole(h)); ok {
		if err := s.noteLoss(ctx, d, lost, errors.New("an object has vanished from the archive")); err != nil {
			return err
		}
	}
	if err := s.archive.Mark(ctx, h); err != nil {
		return err
	}
	s.update(func() {
		if d.plan = (plan{doneAt: time.Now()}); !whole(h) {
			d.head, d.fileSavedAt = backup.Point{}, time.Time{}
		}
		d.adopt(h)
		d.joined = joined
		s.noteStored(d, h.LastStored(s.archive))
		d.expired = len(expired) > 0 && time.Since(d.sweptAt) > min(day, keep)
	})
	return nil
}

// stillLeads reports whether every scan has found a database led since its first.
func (s *Saver) stillLeads(d *database) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.databases[d.Group] == d
}

// vanished returns what a history lacks that the node has known to be in it, and that has no note yet.
func vanished(h *backup.History, was database, whole bool) (backup.Object, bool) {
	for _, o := range h.All() {
		if o.Unnoted && (o.Kind != backup.Document || o.Key == h.Documents[len(h.Documents)-1].Key) {
			return o, true
		}
	}
	for _, known := range []backup.Object{was.document, was.first} {
		if known.Key != "" && !slices.ContainsFunc(h.All(), func(o backup.Object) bool { return o.Key == known.Key }) {
			return known, true
		}
	}
	noted := slices.ContainsFunc(h.All(), func(o backup.Object) bool { return o.LostAt >= was.plan.doneAt.UnixMicro() })
	return backup.Object{Kind: backup.Log, To: was.plan.known}, !whole && !noted
}

func (s *Saver) noteLoss(ctx context.Context, d *database, o backup.Object, cause error) error {
	if err := s.archive.CheckKey(ctx, s.o.Secret); err != nil { // the whole archive may be gone
		return err
	}
	s.o.Log.Error("the backup has lost an object", "group", d.Group, "error", cause)
	s.update(func() {
		d.lost = loss{time.Now(), cause.Error()}
		s.alarm()
	})
	return s.archive.NoteLoss(ctx, d.Database, o, cause)
}

// adopt takes a history for the truth, but for what has been acknowledged since it was listed.
func (d *database) adopt(h *backup.History) {
	d.bytes, d.logged, d.gaps, d.gapAt = 0, 0, 0, time.Time{}
	for _, o := range h.All() {
		if d.bytes += o.Size; o.LostAt > 0 && d.lost.at.Add(time.Second).Before(time.UnixMicro(o.LostAt)) {
			d.lost = loss{time.UnixMicro(o.LostAt), o.Key + " is lost or damaged"}
		}
	}
	if ranges := h.Ranges(); len(ranges) > 1 {
		d.gaps, d.gapAt = len(ranges)-1, time.UnixMicro(ranges[len(ranges)-1].From.Time)
	}
	if n := len(h.Documents); n == 0 || h.Documents[n-1].LostAt != 0 {
		d.document, d.documented = backup.Object{}, nil
	} else if last := h.Documents[n-1]; last.Key != d.document.Key {
		d.document, d.documented = last, nil
	}
	if n := len(h.Drills); n > 0 && h.Drills[n-1].To.Time > d.drill.To.Time {
		d.drill = h.Drills[n-1]
	}
	if d.began = d.since.UnixMicro(); len(h.Documents) > 0 {
		d.began = h.Documents[0].To.Time
	}
	chain := h.LastChain()
	if chain == nil {
		d.base, d.first = noBase, backup.Object{}
		return
	}
	d.first = h.Bases[slices.IndexFunc(h.Bases, func(o backup.Object) bool { return o.LostAt == 0 })]
	if d.base == noBase {
		d.base = soundBase
	}
	for _, o := range chain[1:] {
		d.logged += o.Size
	}
	if d.baseAt = time.UnixMicro(chain[0].To.Time); chain.End().Index > d.head.Index {
		d.head, d.failedMends = chain.End(), 0
	}
	d.creditHead()
	d.extend()
}

// checkOwnership looks for states that the database's group has never committed. They come from a clone
// of the cluster, or from before all its disks were rolled back, and must not be mixed with its own.
func (s *Saver) checkOwnership(ctx context.Context, h *backup.History, was database) error {
	// A term has one leader, but any replica may mend a chain with its changes, even for the leader before. In time a
	// steward may regroup its packs. Either way they bear this process's stamps.
	born := was.now.Time - (was.now.at.Sub(s.started) + watchEvery).Microseconds()
	mayBeRegrouped := func(o backup.Object) bool {
		return o.Kind == backup.Log && !o.Packed() && (o.To.Time >= born || !was.plan.doneAt.IsZero())
	}
	foreign := func(now backup.Point) func(backup.Object) bool {
		return func(o backup.Object) bool {
			return o.To.Index > now.Index || o.To.Term > now.Term ||
				o.Kind != backup.Document && o.To.Index == now.Index && o.To.Content != now.Content ||
				o.To.Term == now.Term && !s.archive.Wrote(o) && o.LostAt == 0 && !mayBeRegrouped(o)
		}
	}
	if !slices.ContainsFunc(h.All(), foreign(was.now.Point)) {
		return nil
	}
	look := func() (now backup.Point, suspect bool) {
		d, is := s.sight(was.Group)
		return is.now.Point, d != nil && is.Term == was.Term && slices.ContainsFunc(h.All(), foreign(is.now.Point))
	}
	if _, suspect := look(); !suspect { // it has just moved on
		return nil
	}
	if err := s.o.Source.Confirm(ctx, was.Group); err != nil { // or else another may lead by now
		return err
	}
	if now, suspect := look(); suspect {
		return s.declareConflict(fmt.Errorf("it has states of group %016x that this cluster, at index %d, "+
			"has not committed, such as %s", was.Group, now.Index, h.All()[slices.IndexFunc(h.All(), foreign(now))].Key))
	}
	return nil
}

// checkJoints finds another history that the group's own changes have overtaken, wherever one leader's overlap
// another's after an index. It returns how far it has looked.
func (s *Saver) checkJoints(ctx context.Context, chain backup.Chain, after uint64) (uint64, error) {
	for i := 1; i < len(chain); i++ {
		if head := chain[:i].End(); head.Index > after && head.Term != chain[i].To.Term && chain[i].From.Index < head.Index {
			switch err := chain.CheckJoint(ctx, s.archive, i); {
			case errors.Is(err, backup.ErrOtherHistory):
				return after, s.declareConflict(err)
			case errors.Is(err, backup.ErrDamaged): // it has been regrouped, or verification will tell
				return after, nil
			case err != nil:
				return after, err
			}
			after = head.Index
		}
	}
	return after, nil
}

func (s *Saver) declareConflict(why error) error {
	s.o.Log.Error("another cluster has written to the backup's archive; nothing more is saved", "error", why)
	s.Halt(why)
	s.o.Source.Conflict(why)
	return why
}

// Halt has it write nothing more, since the archive is in conflict.
func (s *Saver) Halt(why error) { s.update(func() { s.conflict = why }) }

// saveDocument uploads a database's document, unless the archive has the same.
func (s *Saver) saveDocument(ctx context.Context, d *database, was database) error {
	document, err := s.o.Source.Document(ctx, was.Database)
	if list, ok := document.(*backup.List); ok && err == nil && list.Parts == nil {
		err = s.saveEndsOf(ctx, was.Group, was.document, list)
	}
	if err != nil {
		return err
	}
	text, err := json.Marshal(document)
	if err != nil {
		return err
	}
	o, at := was.document, was.now.Point
	if at.Content, at.Time = s.archive.Digest(text), time.Now().UnixMicro(); o.Key == "" || o.To.Content != at.Content {
		if o, err = s.archive.PutDocument(ctx, was.Database, s.founding(was.Replica), at, text); err != nil {
			return err
		}
	}
	s.update(func() {
		if o.Key != was.document.Key {
			d.bytes, d.unlisted = d.bytes+o.Size, true
		}
		d.document, d.documented, d.documentSavedAt = o, &was.Revision, was.now.at
		d.credit(d.now)
	})
	return nil
}

// founding returns the From of a database's documents.
func (s *Saver) founding(r Replica) backup.Point {
	switch {
	case r.Founded == nil:
		return backup.Point{}
	case r.Rescued:
		return s.archive.Point(*r.Founded)
	}
	return backup.Point{Time: r.Founded.Time}
}

// saveBase uploads a database's file.
func (s *Saver) saveBase(ctx context.Context, d *database, was database) error {
	pinnedAt := time.Now()
	file, position, err := s.o.Source.Pin(ctx, was.Group)
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, file.Close)() // the store may hang for longer than the node lives
	defer file.Close()
	position.Time = time.Now().UnixMicro() // no earlier than any change in it
	from, to := was.head, s.archive.Point(position)
	if was.base != noBase {
		from.Time = max(from.Time, was.fileSavedAt.UnixMicro())
	}
	content := backup.File(file)
	if was.base == soundBase {
		if err := s.saveChanges(ctx, d); err != nil {
			return err
		}
		content = backup.AtLeisure(file, func() bool { return s.baseHurries(d) })
	}
	o, err := s.archive.PutBase(ctx, was.Database, from, to, content)
	if err != nil {
		return err
	}
	s.update(func() {
		d.base, d.baseAt, d.logged, d.bytes = soundBase, pinnedAt, 0, d.bytes+o.Size
		if d.unlisted = true; d.first.Key == "" {
			d.first = o
		}
		if to.Index > d.head.Index {
			d.head, d.failedMends = to, 0
		}
		if was.base == brokenOff || was.base == noBase && was.bytes > was.document.Size {
			d.wantPlan() // to count the gap
		}
		d.credit(was.now)
		d.extend()
	})
	return nil
}
