package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"syscall"
	"time"

	"github.com/flotilla-db/flotilla/internal/backup/store"
	"github.com/flotilla-db/flotilla/internal/commit"
	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/pages"
	"github.com/flotilla-db/flotilla/internal/sqlite/trailer"
)

var errDoubt = errors.New("a pack that may have held later changes is lost or damaged")

// chainTo returns the chain that leads through a state, or a [Gap].
func (h *History) chainTo(at At) (Chain, *Gap) {
	gap, ranges := &Gap{Name: h.Name}, h.Ranges()
	later := slices.IndexFunc(ranges, func(r Range) bool { return !at.includes(r.From) })
	if later >= 0 {
		gap.After, ranges = new(h.Mark(ranges[later].From)), ranges[:later]
	}
	if len(ranges) == 0 {
		return nil, gap
	}
	end := ranges[len(ranges)-1].To
	gap.Before = new(h.Mark(end))
	if !at.within(end) {
		// A database that has not changed since leaves no trace, so the last state stands for later times.
		if later >= 0 || at.Bookmark.Group != 0 || !end.Reaches(h.Newest()) {
			if later < 0 && h.EndKnown() && !end.Reaches(h.Newest()) {
				gap.Cause = errors.New("it had later writes when it was deleted")
			}
			return nil, gap
		}
		if h.mayLackAPack(end) {
			gap.Cause = errDoubt
			return nil, gap
		}
	}
	for _, base := range slices.Backward(h.Bases) {
		if base.LostAt == 0 && at.includes(base.To) {
			return h.chainFrom(base), nil
		}
	}
	return nil, gap
}

// mayLackAPack reports whether one that is lost may have continued a history after its end. Both its leader's clock and
// the store's must rule that out. When a log was stored tells nothing, since it may have been regrouped from older packs.
func (h *History) mayLackAPack(end Point) bool {
	later := func(o Object) bool { return (o.Kind == Base || o.Packed()) && !o.stored.Before(h.doubtStored) }
	return h.Doubt != 0 && !h.EndKnown() && (end.Time < h.Doubt || !slices.ContainsFunc(slices.Concat(h.Bases, h.Logs), later))
}

// Lacks returns the gap that a restore would meet, as far as the listing shows, or nil.
func (h *History) Lacks(at At) *Gap {
	_, gap := h.Hopeful().chainTo(at)
	return gap
}

// Passes reports whether the history goes on to a state or past it, so that no upload can still change that.
func (h *History) Passes(at At) bool {
	return at.within(h.Newest())
}

// Unsaved returns the gap after the end of a history whose database may have had later writes.
func (h *History) Unsaved() *Gap {
	gap := &Gap{Name: h.Name, Cause: errors.New("its latest writes are not known to be saved; see `flotilla backup status`")}
	if ranges := h.Ranges(); len(ranges) > 0 {
		gap.Before = new(h.Mark(ranges[len(ranges)-1].To))
	}
	return gap
}

// EndedUnsaved is Unsaved for a database that has ended, but not in a state that is known.
func (h *History) EndedUnsaved() *Gap {
	gap := h.Unsaved()
	gap.Cause = errors.New("it was deleted before its last writes were known to be saved")
	return gap
}

// Restore makes a file the database as it was in some state, and returns that. It looks for a way round
// any object that turns out to be damaged, and fails with a [Gap] if there is none. The view of the packs
// may date from since. If the file is a [Meter], it is told of the progress.
func (ps *Packs) Restore(ctx context.Context, db Database, at At, since time.Time, f disk.File) (Point, error) {
	h, err := ps.History(ctx, db, since)
	if err != nil {
		return Point{}, err
	}
	damaged := map[string]bool{}
	var cause error
	var sound Point // how far a replay has got before it met damage
	var breaks int
	for {
		h = h.Hopeful()
		for _, objects := range [][]Object{h.Bases, h.Logs} {
			for i, o := range objects {
				if damaged[o.id()] {
					objects[i].LostAt = 1
				}
			}
		}
		chain, gap := h.chainTo(at)
		if gap != nil {
			if gap.Cause = cmp.Or(cause, gap.Cause); gap.Before != nil && sound.Index != at.Bookmark.Index {
				if before, _ := ParseAt(gap.Before.Bookmark); before.Bookmark.Index < sound.Index {
					gap.Before = new(h.Mark(sound)) // a log may hold an hour of changes
				}
			}
			return Point{}, gap
		}
		r := replay{archive: ps.archive.metered(f, chain), file: f, target: at}
		err := r.run(ctx, chain)
		if errors.Is(err, errNoSum) {
			if o, why := falseJoint(ctx, ps.archive, chain); why != nil {
				r.reading, err = o, why
			}
		}
		var due uint64
		if err == nil {
			due, err = r.checkClocks(ctx, ps.archive, h, chain)
		}
		if due != 0 {
			at = At{Bookmark: ps.archive.Bookmark(db.Group, due)}
			continue
		} else if err == nil {
			return r.reached, trailer.Cut(f) // a large write may have been under way
		} else if brokeOff(err) && breaks < maxBreaks {
			breaks++
			continue
		} else if !errors.Is(err, ErrDamaged) && !errors.Is(err, ErrOtherHistory) {
			return r.reached, err
		}
		if damaged[r.reading.id()], cause = true, err; r.reading.Kind == Log && errors.Is(err, ErrDamaged) {
			sound = r.reached
		}
		if r.reading.Packed() && errors.Is(err, store.ErrNotFound) { // perhaps it has just been regrouped
			lost := r.reading
			if h, err = ps.History(ctx, db, time.Now()); err != nil {
				return Point{}, err
			}
			h.Logs = append(h.Logs, lost) // or the history might seem to end before it
		}
	}
}

// maxBreaks is how often a restore begins again because a download's connection has ended.
const maxBreaks = 3

func brokeOff(err error) bool {
	return !errors.Is(err, ErrDamaged) && (errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, syscall.ECONNRESET))
}

// RestoreNearest is Restore, but steps back from a gap to the last state that can be restored. It then also returns
// the last gap that it met.
func (ps *Packs) RestoreNearest(ctx context.Context, db Database, at At, since time.Time, f disk.File) (
	reached Point, short *Gap, err error) {
	for {
		reached, err = ps.Restore(ctx, db, at, since, f)
		gap, ok := errors.AsType[*Gap](err)
		if !ok || gap.Before == nil {
			return reached, short, err
		}
		at, _ = ParseAt(gap.Before.Bookmark)
		short = gap
	}
}

// History is [Archive.History] with a view that may date from since.
func (ps *Packs) History(ctx context.Context, db Database, since time.Time) (*History, error) {
	v, err := ps.View(ctx, since)
	if err != nil {
		return nil, err
	}
	return ps.archive.History(ctx, db, v)
}

// id tells apart even two sections of one pack.
func (o Object) id() string { return fmt.Sprint(o.Key, " ", o.To.Index) }

// A replay takes a file along a chain.
type replay struct {
	archive *Archive
	file    disk.File
	target  At

	patcher *pages.Patcher
	reached Point
	highest Point  // the Index and Time of the change with the latest stamp so far
	reading Object // to blame for ErrDamaged
}

// errArrived ends a replay at its bookmark, or the first change that is too late.
var errArrived = errors.New("arrived")

func (r *replay) run(ctx context.Context, chain Chain) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r.reading, r.reached = chain[0], chain[0].To
	err := r.file.Truncate(0)
	if err == nil {
		err = r.archive.read(ctx, chain[0].Key, func(base io.Reader) error {
			_, err := io.Copy(io.NewOffsetWriter(r.file, 0), base)
			return err
		})
	}
	if err != nil {
		return err
	}
	version, err := r.verify()
	if err != nil || len(chain) == 1 {
		return err
	}
	r.patcher = pages.NewPatcher(r.file, pages.Position{Index: r.reached.Index, Version: version})
	if err := r.applyLogs(ctx, chain[1:]); err != nil && err != errArrived {
		return err
	}
	if _, err := r.patcher.Flush(); err != nil {
		return err
	}
	_, err = r.verify() // a patcher checks nothing
	return err
}

var errNoSum = errors.New("do not add up to the file that they name; two clusters may have written to this archive")

func (r *replay) verify() (pages.Version, error) {
	version, err := pages.Measure(r.file)
	if err == nil && r.archive.Point(commit.Position{File: version}).Content != r.reached.Content {
		// Each object was authentic, so no other chain is more to be trusted.
		err = fmt.Errorf("%w: the objects up to %s %w", ErrNotRestorable, r.reading.Key, errNoSum)
	}
	return version, err
}

// smallSection is the largest that is fetched ahead, and kept in memory.
const smallSection = 256 << 10

// applyLogs fetches packs' sections ahead, since there may be hundreds, and each takes a round trip.
func (r *replay) applyLogs(ctx context.Context, logs Chain) error {
	type fetched struct {
		run []byte
		err error
	}
	ahead := make([]chan fetched, len(logs))
	fetch := func(i int) {
		if i >= len(logs) || !logs[i].Packed() || logs[i].Size > smallSection {
			return
		}
		result := make(chan fetched, 1)
		ahead[i] = result
		go func() {
			var run bytes.Buffer
			err := r.archive.readLog(ctx, logs[i], 0, func(r io.Reader) error {
				_, err := run.ReadFrom(r)
				return err
			})
			result <- fetched{run.Bytes(), err}
		}()
	}
	for i := range readsAtOnce {
		fetch(i)
	}
	for i, o := range logs {
		if r.target.Bookmark.Index == r.reached.Index && r.target.Bookmark.Group != 0 {
			break
		}
		fetch(i + readsAtOnce)
		var err error
		if r.reading = o; ahead[i] == nil {
			err = r.archive.readLog(ctx, o, r.reached.Index, r.apply)
		} else if got := <-ahead[i]; got.err != nil {
			err = got.err
		} else {
			err = r.apply(bytes.NewReader(got.run))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *replay) apply(run io.Reader) error {
	var last *commit.Position
	defer func() {
		if last != nil {
			r.reached = r.archive.Point(*last)
		}
	}()
	for c, err := range commit.Decode(run) {
		switch {
		case err != nil:
			return err
		case c.Index <= r.reached.Index:
			continue
		case !r.target.includes(Point{Index: c.Index, Time: c.Time}):
			return errArrived
		}
		if err := r.patcher.Add(c.Index, c.Delta); err != nil {
			return err
		}
		if last = &c.Position; c.Time > r.highest.Time {
			r.highest = Point{Index: c.Index, Time: c.Time}
		}
		if c.Index == r.target.Bookmark.Index {
			return errArrived
		}
	}
	return nil
}
