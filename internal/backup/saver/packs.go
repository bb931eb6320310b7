package saver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/flotilla-db/flotilla/internal/backup"
	"github.com/flotilla-db/flotilla/internal/backup/store"
	"github.com/flotilla-db/flotilla/internal/commit"
)

const (
	// A node regroups its packs once the first is regroupAfter old, or they come to regroupBytes or
	// regroupSections. The last bounds the memory of footers, which each node of the cell keeps.
	regroupAfter, regroupBytes, regroupSections = time.Hour, 1 << 30, 1 << 16
	// maxSections does the same for the spool, while the store is away.
	maxSections = 1 << 18
	// abandonedAfter is the age of a run's last pack at which its process is taken to be gone.
	abandonedAfter = 2 * time.Hour
)

// queued is a pack on its way, and the state to which it should bring each of its databases.
type queued struct {
	*backup.Pack
	began  time.Time
	seen   map[*database]sighting
	synced bool // belongs to the caller of pack
}

// An amount is the size of some packs.
type amount struct{ bytes, onDisk, sections int64 }

func (a *amount) add(times int64, packs ...*backup.Pack) {
	for _, p := range packs {
		a.bytes, a.sections = a.bytes+times*p.Size, a.sections+times*int64(p.Sections())
		if !p.Unspooled {
			a.onDisk += times * p.Size
		}
	}
}

// pack moves the buffer into the spool. The scan comes first, so that each change that it sees is in this
// pack or an earlier one, unless it was dropped.
func (s *Saver) pack() {
	q := &queued{began: time.Now(), seen: map[*database]sighting{}}
	s.scan()
	seen := map[*database]sighting{}
	s.mu.Lock()
	for _, d := range s.databases {
		seen[d] = d.now
	}
	s.mu.Unlock()
	defer s.syncWaiting()
	runs := s.buffer.Take()
	err := s.attempt(spooling, func() (err error) {
		if len(runs) > 0 {
			q.Pack, err = s.spoolRuns(runs)
		}
		return err
	})
	s.update(func() {
		if s.packedAt = q.began; err == nil && q.Pack != nil {
			s.queue = append(s.queue, q)
			s.spooled.add(1, q.Pack)
			for _, r := range runs {
				d := s.databases[r.Group]
				if at, ok := seen[d]; ok {
					q.seen[d] = at
					d.queued++
					delete(seen, d)
				}
			}
		}
		for d, at := range seen {
			if d.queued == 0 {
				d.settle(at)
			}
		}
	})
}

// syncWaiting makes the packs that the store has not taken in time outlast a power loss, since the log may
// cease to keep their changes. One that cannot be synced is as good as it was.
func (s *Saver) syncWaiting() {
	s.mu.Lock()
	waiting := slices.Clone(s.queue)
	held := !s.mayWrite() || s.chores[uploading].err != nil || len(waiting) > 0 && time.Since(waiting[0].began) > 2*packEvery
	s.mu.Unlock()
	for _, q := range waiting {
		if held && !q.synced && !q.Unspooled {
			q.synced = s.spool.Sync(q.Pack) == nil
		}
	}
}

// spoolRuns makes a pack. If the disk does not take that and the store works, it waits in memory, up to as much as
// the buffer holds.
func (s *Saver) spoolRuns(runs []*commit.Run) (*backup.Pack, error) {
	spare, reserved := s.o.Spare(), s.reserve.Size()
	var waiting amount
	s.mu.Lock()
	room := s.spoolRoom(spare + reserved)
	tooMany, conflict, stalled := s.spooled.sections >= maxSections, s.conflict != nil, s.stalled()
	resuming := s.resuming()
	for _, q := range s.queue {
		waiting.add(1, q.Pack)
	}
	s.mu.Unlock()
	if resuming { // the reserve may be all that has some changes, and is about to be read
		room -= reserved
	} else {
		s.reserve.Shrink(room)
	}
	if conflict {
		return nil, nil
	}
	err := errors.New("it has no room, so changes are saved from the log while that has them")
	if room > 0 && !tooMany {
		var p *backup.Pack
		if p, err = s.spool.Add(runs); err == nil {
			return p, nil
		}
	}
	if !tooMany && !stalled && waiting.bytes-waiting.onDisk < bufferSize {
		return s.spool.AddUnspooled(runs), nil
	}
	s.tidyNow.ring()
	return nil, err
}

// spoolRoom returns how much more the node's own packs may take, given what the rest of the disk can spare. It needs s.mu.
func (s *Saver) spoolRoom(spare int64) int64 {
	taken := s.spooled.onDisk + s.leftover
	s.spoolLimit = min(s.o.SpoolLimit, (spare+taken)/2)
	return s.spoolLimit - taken
}

func (s *Saver) measureLeftovers() {
	size := s.spool.LeftoverBytes()
	s.update(func() { s.leftover = size })
}

// uploadPacks sends them in order, so that a missing one can be told from one that is late.
func (s *Saver) uploadPacks(ctx context.Context) {
	hadLeftovers := s.spool.LeftoverBytes() > 0
	for s.await(ctx, s.mayWrite) && s.attempt(resending, func() error {
		defer s.measureLeftovers()
		return s.spool.SendLeftovers(ctx)
	}) != nil {
		s.checkKeyNow.ring()
		sleep(ctx, retryAfter)
	}
	if hadLeftovers { // an erasure may have overtaken one
		s.tidyNow.ring()
	}
	var q *queued
	for s.await(ctx, func() bool {
		if len(s.queue) > 0 {
			q = s.queue[0]
		}
		return len(s.queue) > 0 && s.mayWrite()
	}) {
		var sent *backup.Pack
		if s.attempt(uploading, func() (err error) {
			sent, err = s.spool.Upload(ctx, q.Pack)
			return err
		}) != nil {
			s.checkKeyNow.ring()
			sleep(ctx, retryAfter)
			continue
		}
		if sent.Sections() < q.Sections() {
			s.o.Log.Warn("a file in the backup's spool is damaged or has an erased database; what is still needed is saved from the log", "pack", q.Key())
		}
		s.update(func() {
			s.queue, s.uploaded = slices.Delete(s.queue, 0, 1), append(s.uploaded, sent)
			s.spooled.add(-1, q.Pack)
			s.spooled.add(1, sent)
			s.urged.since = time.Now()
			sent.Logs(func(group uint64, o backup.Object) {
				if d := s.databases[group]; d != nil {
					d.extend(o)
				}
			})
			for d, at := range q.seen {
				d.queued--
				d.settle(at)
			}
			if !s.regrouping.called && s.regroupDue() {
				s.regrouping.called = true
				s.tidyNow.ring()
			}
		})
		s.takeBackNow.ring()
		q = nil // an unspooled pack has its changes, and the next may be long in coming
	}
}

// regroupDue needs s.mu.
func (s *Saver) regroupDue() bool {
	var size amount
	size.add(1, s.uploaded...)
	// With the packs that come meanwhile, they then take five eighths of the spool.
	large := size.bytes >= regroupBytes || size.sections >= regroupSections || size.onDisk >= max(s.spoolLimit/8*3, 1)
	return size.bytes > 0 && (large || time.Since(time.UnixMicro(s.uploaded[0].Time)) >= regroupAfter || s.spoolHasLostPack())
}

// spoolHasLostPack needs s.mu.
func (s *Saver) spoolHasLostPack() bool {
	return len(s.uploaded) > 0 && s.uploaded[0].Time <= s.lostPack.at.UnixMicro()
}

// Tidy has the packs looked at now, as after an erasure.
func (s *Saver) Tidy() { s.tidyNow.ring() }

// A tidier is the one goroutine that looks after the packs once they are uploaded.
type tidier struct {
	*Saver
	unmarked  map[string]time.Time // since when it has seen packs without a marker
	witnessed [2]*backup.Pack      // the first and the last that it has given a witness
	// earlier has the last pack of each of the node's earlier runs, by its spool and its first listing.
	earlier   map[string]uint64
	listed    bool
	regrouped uint64 // the last such pack of this run; the node relies on none up to there
	// unfinished are the packs of a regrouping that has failed. With later ones, it might never end.
	unfinished []*backup.Pack
	undeleted  error // why the last view still has some of those
}

// tidy watches the packs that are in the archive, and regroups them.
func (s *tidier) tidy(ctx context.Context) {
	for s.await(ctx, s.mayWrite) {
		var view *backup.PackView
		err := s.attempt(listingPacks, func() (err error) {
			view, err = s.inspectPacks(ctx)
			return err
		})
		if err == nil {
			err = s.attempt(regrouping, func() error { return cmp.Or(s.regroup(ctx, view), s.undeleted) })
		}
		pause := watchEvery
		if err != nil {
			pause = packEvery
		}
		s.witnessFor(ctx, pause, err == nil && s.atRest(view))
	}
}

// atRest reports whether a look has left nothing for the next to follow up.
func (s *tidier) atRest(view *backup.PackView) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return !s.alarmDue && len(s.unmarked) == 0 && view.Doubt == 0 && len(view.Missing) == 0 && s.archive.IdleFor() > restAfter
}

// witnessFor passes tidy's pause, which is longer while the node stays at rest. Meanwhile it gives a witness to the
// node's first and last packs in the archive, once they have been so for a while. A busy node's last is soon followed by
// another, and needs none.
func (s *tidier) witnessFor(ctx context.Context, pause time.Duration, atRest bool) {
	began := time.Now()
	left := func() time.Duration {
		if atRest && s.archive.IdleFor() > restAfter {
			return watchAtRestEvery - time.Since(began)
		}
		return pause - time.Since(began)
	}
	for left() > 0 {
		select {
		case <-time.After(min(packEvery, left())):
		case <-s.tidyNow:
			return
		case <-ctx.Done():
			return
		}
		s.mu.Lock()
		uploaded, may := s.uploaded, s.mayWrite()
		s.mu.Unlock()
		if len(uploaded) == 0 || !may {
			continue
		}
		for i, p := range []*backup.Pack{uploaded[0], uploaded[len(uploaded)-1]} {
			due := time.Since(time.UnixMicro(p.Time)) > packEvery+retryAfter && !slices.Contains(s.witnessed[:], p)
			if due && s.spool.Witness(ctx, p) == nil {
				s.witnessed[i] = p
			}
		}
	}
}

// inspectPacks compares the archive's packs with those that the node has put there.
func (s *tidier) inspectPacks(ctx context.Context) (*backup.PackView, error) {
	var uploaded []*backup.Pack
	var since time.Time
	s.update(func() { // these plans share the view
		uploaded, since = s.uploaded, time.Now()
		s.planInTurn()
		s.lookForRollback()
	})
	view, err := s.viewWithoutRegrouped(ctx, s.nearPacks(), since)
	if err != nil {
		return nil, err
	}
	first := !s.listed
	s.listed = true
	sound := map[string]int64{}
	for _, p := range view.Packs {
		if p.Node == s.o.Node && !s.archive.WrotePack(p) && p.Seq > s.earlier[p.Run] {
			if !first && p.Time > s.started.UnixMicro() { // or else it is the last upload of a process that has ended
				return nil, s.declareConflict(fmt.Errorf("another node named %s writes to it", p.Node))
			}
			s.earlier[p.Run] = p.Seq
		}
		if p.Damage == nil {
			sound[p.Key()] = p.Size
		}
	}
	s.update(func() {
		for _, p := range uploaded {
			if sound[p.Key()] != p.Size {
				s.lostPack = loss{time.Now(), p.Key() + " is lost or damaged"}
				s.alarmDue = true
			}
		}
		if view.Doubt > s.doubt || len(view.Missing) > s.missing {
			s.planOldest(len(s.databases))
		}
		if s.alarmDue {
			s.alarm()
		}
		s.doubt, s.missing = view.Doubt, len(view.Missing)
	})
	return view, s.tendMarkers(ctx, view)
}

// viewWithoutRegrouped first deletes what is left of the packs that the node has regrouped. A deletion may have failed,
// or an upload that it had given up and repeated may have landed since. The numbers after that would look like a loss.
func (s *tidier) viewWithoutRegrouped(ctx context.Context, packs *backup.Packs, since time.Time) (*backup.PackView, error) {
	view, err := packs.View(ctx, since)
	if err != nil {
		return nil, err
	}
	left := slices.DeleteFunc(slices.Concat(view.Missing, view.Packs), func(p *backup.Pack) bool {
		return !s.archive.WrotePack(p) || p.Seq > s.regrouped
	})
	if s.undeleted = s.spool.Withdraw(ctx, left); len(left) == 0 || s.undeleted != nil {
		return view, nil
	}
	return packs.View(ctx, time.Now())
}

// tendMarkers has a steward mark the packs whose node died before it could, or whose marker is lost.
func (s *tidier) tendMarkers(ctx context.Context, view *backup.PackView) error {
	if !s.o.Source.Steward() {
		return nil
	}
	// A pack is also unmarked for a moment as it comes and as it goes.
	before := s.unmarked
	s.unmarked = map[string]time.Time{}
	for _, p := range view.Packs {
		if p.Marked || p.Sections() == 0 {
			continue
		}
		if since := cmp.Or(before[p.Key()], time.Now()); time.Since(since) < packEvery {
			s.unmarked[p.Key()] = since
		} else if err := s.archive.MarkPack(ctx, p); err != nil {
			return err
		}
	}
	return s.archive.ForgetMissing(ctx, view)
}

func (s *tidier) regroup(ctx context.Context, view *backup.PackView) error {
	var erased map[uint64]bool
	if len(view.Packs) > 0 {
		var err error
		if erased, err = s.archive.Erased(ctx); err != nil {
			return err
		}
	}
	s.update(func() {
		s.regrouping.called = s.unfinished != nil
		if erases := anyHolds(s.uploaded, erased); (erases || s.regroupDue()) && s.unfinished == nil {
			s.unfinished, s.regrouping = s.uploaded, regroupState{called: true, atLeisure: !erases && !s.spoolHasLostPack()}
		}
	})
	own := s.unfinished
	if len(own) == 0 {
		return s.regroupAbandoned(ctx, view, erased)
	}
	defer s.update(func() { s.regrouping = regroupState{} })
	if err := s.file(ctx, own); err != nil {
		return err
	}
	s.unfinished = nil
	for _, p := range own {
		s.spool.Drop(p)
		s.regrouped = p.Seq
	}
	s.update(func() {
		s.uploaded = slices.Clone(s.uploaded[len(own):])
		s.spooled.add(-1, own...)
		witnesses := 0
		for _, p := range slices.Backward(own) {
			p.Logs(func(group uint64, _ backup.Object) {
				if d := s.databases[group]; d != nil && !d.unlisted && witnesses < reportSample {
					d.unlisted, witnesses = true, witnesses+1
				}
			})
		}
	})
	s.tidyNow.ring()        // to see what is left
	if s.undeleted != nil { // they go in order
		return nil
	}
	return s.spool.Withdraw(ctx, own)
}

// file regroups the first packs of one run, and notes that.
func (s *tidier) file(ctx context.Context, packs []*backup.Pack) error {
	err := s.spool.Regroup(ctx, packs)
	if err != nil || len(packs) == 0 || !s.o.allowsFifth() {
		return err
	}
	return s.spool.NoteRegrouped(ctx, packs[len(packs)-1])
}

// regroupAbandoned regroups the first packs of one run whose process has gone. That is certain of the node's
// own earlier runs and of a removed node's, so no erasure need wait for those. A node that is up sees to its own,
// whatever the steward's clock makes of their age.
func (s *tidier) regroupAbandoned(ctx context.Context, view *backup.PackView, erased map[uint64]bool) error {
	last, urgent := map[string]int64{}, map[string]bool{}
	ours, steward := map[string]bool{}, s.o.Source.Steward()
	for _, p := range view.Packs {
		up, removed := s.o.Source.Standing(p.Node)
		own := p.Node == s.o.Node
		last[p.Run], urgent[p.Run] = p.Time, urgent[p.Run] || (own || removed) && p.Holds(erased)
		ours[p.Node] = own || steward && !up
	}
	var adopted []*backup.Pack
	defer func() {
		for _, p := range adopted {
			s.spool.Drop(p)
		}
	}()
	room := min(regroupBytes, s.o.SpoolLimit/2)
	for _, p := range view.Packs {
		if !ours[p.Node] || s.archive.WrotePack(p) || !urgent[p.Run] && time.Since(time.UnixMicro(last[p.Run])) < abandonedAfter {
			continue
		}
		if room <= 0 || len(adopted) > 0 && adopted[0].Run != p.Run {
			break
		}
		p, err := s.spool.Adopt(ctx, p)
		if errors.Is(err, store.ErrNotFound) { // another steward is at it
			return nil
		} else if err != nil {
			return err
		}
		adopted, room = append(adopted, p), room-p.Size
	}
	err := s.file(ctx, adopted)
	if err == nil {
		err = s.spool.Withdraw(ctx, adopted)
	}
	if err == nil && len(adopted) > 0 {
		if s.tidyNow.ring(); adopted[0].Node != s.o.Node { // there may be more
			err = s.archive.DropUnfinishedPacks(ctx, adopted[0].Node)
		}
	}
	return err
}
