package saver

import (
	"cmp"
	"slices"
	"time"

	"github.com/flotilla-db/flotilla/internal/backup"
	"github.com/flotilla-db/flotilla/internal/commit"
)

const (
	day = 24 * time.Hour
	// A base follows logs of twice the file's size, but of minLogs at least, and any change that is
	// oldestChange old. So a restore reads at most three times the file.
	minLogs, oldestChange = 1 << 20, 7 * day
	// It begins at baseLead of either, and until the rest has passed goes slowly. Those of a new archive fall due together.
	baseLead = 15.0 / 16
	// planAgainInGap is how often a chain is looked for anew while a gap is recent: the packs of a node
	// that was cut off may yet close it.
	planAgainInGap = 5 * time.Minute
	// maxAhead bounds the runs that are remembered beyond a hole. The next plan finds any others.
	maxAhead = 16
)

// A database is one that the node leads, for one term. Saver.mu guards it.
type database struct {
	Replica           // as last seen; its Database never changes
	now     sighting  // the same
	since   time.Time // when it was first seen in this term

	// inherited is its state then. Changes up to there may be only in another node's packs.
	inherited backup.Point

	plan plan
	// head is where the archive's chain ends, and ahead are the runs that were saved beyond a hole in it.
	head  backup.Point
	ahead []backup.Object
	// joined is an index up to which the chain is known to be of one history.
	joined uint64
	// stored is [backup.History.LastStored] as of the last plan. unlisted says that the node has uploaded
	// something for it that the next look for a rollback must cover.
	stored   time.Time
	unlisted bool
	// owed is a state that no pack is going to bring the chain to, unless one has.
	owed backup.Point
	// failedMends counts those that have found no changes to continue the head with, just after an outage.
	failedMends int
	// released is what the node has been told that it need not keep.
	released uint64
	// queued counts the packs with its changes that are on their way.
	queued int
	base   baseState
	// baseAt is the time of the chain's base, and logged the bytes that continue it.
	baseAt time.Time
	logged int64
	// first is the oldest base that is not known to be lost. No listing would show that it is missing.
	first backup.Object

	// document is the last that was saved. It was current at the revision documented.
	document   backup.Object
	documented *uint64

	// All writes before fileSavedAt are in the archive, and likewise for the document. Zero is never.
	fileSavedAt, documentSavedAt time.Time

	bytes      int64
	gaps       int
	gapAt      time.Time // when the last one ended
	lost       loss
	verifiedAt time.Time
	// drill is the result of the last, and began when it was first saved, in Unix microseconds.
	drill backup.Object
	began int64
	// expired says that a sweep is due.
	expired bool
	sweptAt time.Time

	busy     bool // with a job
	failure  attempt
	resumeAt time.Time // no job begins before
}

// A sighting is a database's state, and a time before which it had no other writes.
type sighting struct {
	backup.Point
	at time.Time
}

// A plan is a look at what the archive has of a database.
type plan struct {
	// doneAt is zero until there has been one.
	doneAt time.Time
	// wantedAt is zero unless another is wanted, which must then find all up to known.
	wantedAt time.Time
	known    backup.Point
	// lastResort says that the log cannot mend the chain.
	lastResort bool
}

// baseState says whether a chain can be continued.
type baseState uint8

const (
	noBase    baseState = iota
	soundBase           // it can
	brokenOff           // it has a hole that the log cannot fill, or an object that is damaged
)

// A loss is an object that was found to be lost or damaged.
type loss struct {
	at   time.Time
	what string
}

func (d *database) tenant() bool { return d.Name != "" }

func (d *database) wantPlan() {
	if d.plan.wantedAt.IsZero() {
		d.plan.wantedAt, d.plan.known = time.Now(), d.head
	}
}

func (d *database) has(p backup.Point) bool {
	return !d.tenant() || d.base != noBase && d.head.Reaches(p)
}

func (d *database) hasDocument() bool { return d.documented != nil && *d.documented == d.Revision }

// savedAt returns a time before which all is saved, or zero.
func (d *database) savedAt() time.Time {
	if d.fileSavedAt.Before(d.documentSavedAt) {
		return d.fileSavedAt
	}
	return d.documentSavedAt
}

// extend takes note of logs that the archive has acknowledged.
func (d *database) extend(logs ...backup.Object) {
	for _, o := range logs {
		d.bytes, d.logged = d.bytes+o.Size, d.logged+o.Size
		if n := len(d.ahead) - 1; n >= 0 && d.ahead[n].To.Lasts(o.From) && o.Continues(d.ahead[n].To) {
			d.ahead[n].To = o.To
		} else if len(d.ahead) < maxAhead {
			d.ahead = append(d.ahead, o)
		}
	}
	for d.base != noBase {
		i := slices.IndexFunc(d.ahead, func(o backup.Object) bool { return o.Continues(d.head) })
		if i < 0 {
			break
		}
		if o := d.ahead[i]; o.From.Index < d.head.Index && o.To.Term != d.head.Term {
			d.wantPlan()      // which checks that joint
			d.unlisted = true // in case one is under way
		}
		d.head, d.failedMends = d.ahead[i].To, 0
		d.creditHead()
	}
	d.ahead = slices.DeleteFunc(d.ahead, func(o backup.Object) bool { return o.To.Index <= d.head.Index })
	d.credit(d.now)
}

// credit moves the times up to which it is saved, if a sighting allows.
func (d *database) credit(seen sighting) {
	if d.has(seen.Point) {
		d.savedUpTo(seen.at)
	}
	if d.hasDocument() {
		d.documentSavedAt = d.now.at
	}
}

// creditHead goes by the stamp of the last saved change. Another leader's clock says nothing of this one's writes.
func (d *database) creditHead() {
	if stamped := time.UnixMicro(d.head.Time); d.head.Term == d.Term {
		d.savedUpTo(stamped)
	} else if stamped.Before(d.since) {
		d.savedUpTo(stamped.Add(-commit.LatestStamp))
	}
}

func (d *database) savedUpTo(t time.Time) {
	if now := time.Now(); t.After(now) { // the clock has been set back
		t = now
	}
	if t.After(d.fileSavedAt) {
		d.fileSavedAt = t
	}
}

// settle is called once every pack that could bring the chain to a sighting has been acknowledged.
func (d *database) settle(seen sighting) {
	d.owed = seen.Point
	d.credit(seen)
}

func (d *database) nextLightJob(now time.Time) job {
	if now.Sub(d.gapAt) < day && now.Sub(d.plan.doneAt) > planAgainInGap {
		d.wantPlan()
	}
	switch {
	case !d.plan.wantedAt.IsZero():
		return (*Saver).plan
	case !d.hasDocument():
		return (*Saver).saveDocument
	case d.wantsMend():
		return (*Saver).mend
	}
	return nil
}

func (d *database) wantsMend() bool { return d.base == soundBase && !d.has(d.owed) }

// mayYetBeMended reports a hole that a base would make last. Beside a store that keeps failing, none is ever brokenOff.
func (d *database) mayYetBeMended() bool {
	return d.wantsMend() && time.Duration(d.failedMends)*retryAfter < handoverTime
}

// outgrowsBase reports whether its chain has come to some part of the limits.
func (d *database) outgrowsBase(now time.Time, part float64) bool {
	return float64(d.logged) > part*float64(max(2*d.File.Size, minLogs)) ||
		d.logged > 0 && now.Sub(d.baseAt) > time.Duration(part*float64(oldestChange))
}

func (d *database) nextBaseJob(now time.Time) job {
	if !d.tenant() || !d.plan.wantedAt.IsZero() || !d.hasDocument() || d.mayYetBeMended() {
		return nil
	}
	if d.base != soundBase || d.outgrowsBase(now, baseLead) {
		return (*Saver).saveBase
	}
	if d.expired {
		return (*Saver).sweep
	}
	return nil
}

// scan brings the saver up to date with the node's replicas.
func (s *Saver) scan() {
	s.scanning.Lock()
	defer s.scanning.Unlock()
	at := time.Now()
	replicas := s.o.Source.Replicas()
	s.update(func() {
		led, present := map[uint64]*database{}, make(map[uint64]presence, len(replicas))
		s.lacksBase = false
		for _, r := range replicas {
			p, known := s.replicas[r.Group]
			if !known && r.Founding {
				p.began = s.scannedAt
			}
			if r.Current {
				d := s.see(r, at, p.began)
				led[r.Group], s.lacksBase = d, s.lacksBase || d.tenant() && d.base != soundBase
			}
			p.name, p.tenant, p.retains, p.applied = r.Name, r.Name != "", r.Retains, r.Applied
			if r.Deleted && p.deleted.IsZero() {
				p.deleted = cmp.Or(s.scannedAt, s.started)
			}
			present[r.Group] = p
		}
		s.databases, s.replicas, s.scannedAt = led, present, at
	})
}

// A presence is what is remembered of any replica.
type presence struct {
	began   time.Time // before its database did, if that is known
	deleted time.Time // before it was seen to be Deleted, or zero

	name            string
	tenant, retains bool
	applied         uint64
}

func (s *Saver) see(r Replica, at, began time.Time) *database {
	d := s.databases[r.Group]
	seen := sighting{backup.Point{Term: r.Term, Index: r.Index, Time: r.Time, Changed: r.Changed}, at}
	if overtaken := time.UnixMicro(r.Overtaken); r.Overtaken != 0 && overtaken.Before(at) {
		seen.at = overtaken
	}
	if d != nil && d.File == r.File {
		seen.Content = d.now.Content
	} else {
		seen.Content = s.archive.Point(r.Position).Content
	}
	if d == nil || d.Term != r.Term {
		d = &database{Replica: r, since: at, inherited: seen.Point, owed: seen.Point, fileSavedAt: began, documentSavedAt: began}
		d.wantPlan()
	}
	d.Position, d.Revision, d.Overtaken, d.now = r.Position, r.Revision, r.Overtaken, seen
	d.credit(seen)
	return d
}
