package saver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/flotilla-db/flotilla/internal/backup"
	"github.com/flotilla-db/flotilla/internal/backup/store"
	"github.com/flotilla-db/flotilla/internal/disk"
)

const (
	// MaxLag is how long a write may stay unsaved before the backup is [Behind].
	MaxLag = 5 * time.Minute
	// A report has the key read, and some chains looked for, if that was not done within freshFor. It waits reportWait for that, and for
	// the databases that the node has just begun to lead, which count as unsaved since their last saved
	// change until they are planned and mended. A read that takes silentAfter counts as failed.
	freshFor, reportWait, silentAfter = 2 * time.Second, 1500 * time.Millisecond, 5 * time.Second
)

// State is the verdict on a backup.
type State string

// The states, each worse than the one before.
const (
	Off State = "off"
	OK  State = "ok"
	// Behind: the store cannot be reached, or a database is not saved up to MaxLag ago.
	Behind State = "behind"
	// Unknown: no node answers for some database.
	Unknown State = "unknown"
	// Failing: the store refuses or the key is unreadable, or within the last day an object was lost or a
	// history got a gap, or a trial restore has failed or is overdue.
	Failing State = "failing"
	// Conflict: the archive has the writes of another cluster, and this one has stopped saving.
	Conflict State = "conflict"
)

// States lists them in that order.
var States = []State{Off, OK, Behind, Unknown, Failing, Conflict}

// Compare orders states by how bad they are.
func (s State) Compare(other State) int {
	return cmp.Compare(slices.Index(States, s), slices.Index(States, other))
}

// A Problem is one reason why a backup is not OK.
type Problem struct {
	State   State  `json:"state"`
	Message string `json:"message"`
}

// A Report is a node's account of the databases that it leads.
type Report struct {
	// Revisions has that of each, the cluster's own included, by group.
	Revisions map[uint64]uint64
	// Ending has the groups that have committed their deletion, which the directory may still list. They count in the Lag.
	Ending []uint64
	// Lag is the age of the oldest write that may be unsaved. Behind counts the databases for which that
	// is more than MaxLag, or is not known.
	Lag    time.Duration
	Behind int
	Gaps   int
	Bytes  int64
	// Drills counts those whose last trial restore has passed.
	Drills int
	// Unverified counts those that have yet to be read back since [Saver.Verify]. All deleted ones count as one.
	Unverified int
	// Reserved says that it keeps changes for a leader that may not have saved them.
	Reserved bool
	// Stalled says that it cannot use the archive now.
	Stalled  bool
	Problems []Problem
	// Late are the databases whose lag is over handoverTime, and Usual is the Lag of the others. HasHeads says
	// that the node has saved some. They need format.Fifth.
	Late     []Late        `json:",omitempty"`
	Usual    time.Duration `json:",omitempty"`
	HasHeads bool          `json:",omitempty"`
}

// Late is a database and its lag.
type Late struct {
	backup.Database
	Lag time.Duration
}

func (r *Report) noteLag(db backup.Database, lag time.Duration) {
	if lag > handoverTime {
		r.Late = append(r.Late, Late{db, lag})
	} else {
		r.Usual = max(r.Usual, lag)
	}
}

// A chore is work that is not for one database.
type chore int

const (
	readingKey chore = iota
	spooling
	resending
	uploading
	listingPacks
	regrouping
	savingRemains
	readingBack
	readingDeleted
	sweeping
	savingHeads
	numChores
)

var choreNames = [numChores]string{
	"reading the archive's key", "spooling a pack", "uploading the packs from before a restart",
	"uploading a pack", "listing the packs", "regrouping packs",
	"saving a deleted database", "reading objects back", "reading deleted databases back", "deleting what has expired",
	"recording where the histories end",
}

// An attempt is the last at some work.
type attempt struct {
	began, ended time.Time
	err          error
	failures     int // in a row
}

// end reports whether it failed.
func (a *attempt) end(err error) bool {
	if a.ended, a.err, a.failures = time.Now(), err, a.failures+1; err == nil {
		a.failures = 0
	}
	return err != nil
}

// runsFor is zero unless it is under way.
func (a *attempt) runsFor() time.Duration {
	if a.began.After(a.ended) {
		return time.Since(a.began)
	}
	return 0
}

// state is OK after one failure that may pass. Any election causes some.
func (a *attempt) state() State {
	for _, lasting := range []error{backup.ErrKey, store.ErrRefused, store.ErrURL, disk.ErrUnknownFormat} {
		if errors.Is(a.err, lasting) {
			return Failing
		}
	}
	if a.failures > 1 {
		return Behind
	}
	return OK
}

// stateBeside lets no refusal stand while the reading of the key gets no answer, since nothing is tried again meanwhile.
func (a *attempt) stateBeside(key attempt) State {
	if errors.Is(a.err, store.ErrRefused) && key.state() == Behind {
		return Behind
	}
	return a.state()
}

// attempt does a chore, and records and returns how that ended.
func (s *Saver) attempt(c chore, do func() error) error {
	a := &s.chores[c]
	s.mu.Lock()
	a.began = time.Now()
	s.mu.Unlock()
	err := do()
	s.update(func() {
		was := a.state()
		if a.end(err); errors.Is(err, context.Canceled) {
			return
		}
		if now := a.state(); now != was && now != OK {
			s.o.Log.Warn("backup is failing, and will be tried again", "job", choreNames[c], "error", err)
		} else if now != was {
			s.o.Log.Info("backup works again", "job", choreNames[c])
		}
	})
	return err
}

// Report is [Saver.Glance] after a new look at the archive.
func (s *Saver) Report(ctx context.Context) Report {
	asked := time.Now()
	ctx, cancel := context.WithTimeout(ctx, reportWait)
	defer cancel()
	stale := func(c chore) bool { return asked.Sub(s.chores[c].ended) > freshFor }
	s.update(func() {
		if stale(readingKey) {
			s.checkKeyNow.ring()
		}
		if asked.Sub(s.sampledAt) > freshFor {
			s.sampledAt = asked
			s.planOldest(reportSample)
		}
	})
	s.await(ctx, func() bool { return !stale(readingKey) })
	return s.Glance(ctx)
}

// Glance looks at the node's databases anew, and wakes none. It asks nothing of the store, so it may be called often.
func (s *Saver) Glance(ctx context.Context) Report {
	ctx, cancel := context.WithTimeout(ctx, reportWait)
	defer cancel()
	if s.Archive() != nil {
		s.scan()
	}
	s.awaitWalking(ctx, func() bool {
		for _, d := range s.databases {
			fresh := time.Since(d.savedAt()) > 2*packEvery && time.Since(d.since) < handoverTime
			if (fresh || !d.plan.wantedAt.IsZero()) && s.mayWrite() {
				return false
			}
		}
		return true
	})
	r := Report{Revisions: map[uint64]uint64{}, Reserved: s.Archive() != nil && s.reserve.Size() > 0}
	s.reportRemains(&r)
	if s.Archive() == nil {
		for _, replica := range s.o.Source.Replicas() {
			if replica.Current {
				r.Revisions[replica.Group], r.Behind, r.Lag = replica.Revision, r.Behind+1, time.Since(s.started)
				r.noteLag(replica.Database, math.MaxInt64)
			}
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.reportChores(&r)
	r.Stalled = len(r.Problems) > 0 && (!s.mayWrite() || max(s.chores[readingBack].failures, s.chores[readingDeleted].failures) > 1)
	s.reportDatabases(&r)
	if r.HasHeads = s.hasHeads; !s.o.allowsFifth() {
		r.Late, r.Usual = nil, 0
	}
	return r
}

func (r *Report) note(state State, format string, args ...any) {
	if state != OK {
		r.Problems = append(r.Problems, Problem{state, fmt.Sprintf(format, args...)})
	}
}

func (s *Saver) reportChores(r *Report) {
	if s.conflict != nil {
		r.note(Conflict, "the archive is not this cluster's alone: %v", s.conflict)
	} else if s.barred {
		r.note(Behind, "it has just started, and changes wait until it has seen that no other cluster is alive in the archive")
	}
	for c, a := range s.chores {
		r.note(a.stateBeside(s.chores[readingKey]), "%s: %v", choreNames[c], a.err)
	}
	if silent := s.chores[readingKey].runsFor(); silent > silentAfter {
		r.note(Behind, "the store has not answered for %v", silent.Round(time.Second))
	}
	if s.deleted.verifiedAt.Before(s.verifyFrom) {
		r.Unverified++
	}
	if time.Since(s.deleted.lost.at) < day {
		r.note(Failing, "%s", s.deleted.lost.what)
	}
	if time.Since(s.lostPack.at) < day {
		r.note(Failing, "%s", s.lostPack.what)
	} else if s.doubt != 0 {
		r.note(Failing, "a pack from before %s is lost or damaged", time.UnixMicro(s.doubt).UTC().Format(time.RFC3339))
	}
}

// reportDatabases names one database for each kind of problem, so that a report stays small.
func (s *Saver) reportDatabases(r *Report) {
	type kind struct {
		count int
		first Problem
	}
	var lost, gapped, undrilled, failing kind
	note := func(k *kind, state State, d *database, what any) {
		if k.count++; k.count == 1 || state.Compare(k.first.State) > 0 {
			k.first = Problem{state, fmt.Sprintf("%s: %v", cmp.Or(d.Name, "the cluster's lists"), what)}
		}
	}
	for _, d := range s.databases {
		r.Revisions[d.Group], r.Gaps, r.Bytes = d.Revision, r.Gaps+d.gaps, r.Bytes+d.bytes
		lag := time.Since(d.savedAt())
		if errors.Is(s.chores[readingKey].err, backup.ErrKey) { // all that was saved is useless
			lag = math.MaxInt64
		}
		if lag > MaxLag && !s.takesOver(d) {
			r.Behind++
		}
		r.Lag = max(r.Lag, min(lag, max(time.Since(s.archive.Started), time.Since(s.started)))) // its starter's clock may be fast
		if !s.doubtedAt.IsZero() && d.plan.doneAt.Before(s.doubtedAt) {
			lag = math.MaxInt64
		}
		r.noteLag(d.Database, lag)
		if d.awaits(s.verifyFrom) {
			r.Unverified++
		}
		if time.Since(d.lost.at) < day {
			note(&lost, Failing, d, d.lost.what)
		}
		if time.Since(d.gapAt) < day {
			note(&gapped, Failing, d, "its history has a gap before "+d.gapAt.UTC().Format(time.RFC3339))
		}
		switch {
		case d.drill.Kind == backup.Failed:
			note(&undrilled, Failing, d, "its last trial restore has failed; see the node's log")
		case d.undrilledFor() > drillOverdue:
			note(&undrilled, Failing, d, "its trial restore is overdue")
		case d.drill.Kind == backup.Passed:
			r.Drills++
		}
		if state := d.failure.stateBeside(s.chores[readingKey]); state != OK {
			note(&failing, state, d, d.failure.err)
		}
	}
	for _, k := range []kind{lost, gapped, undrilled, failing} {
		if k.count > 1 {
			r.note(k.first.State, "%s, and the like for %d more", k.first.Message, k.count-1)
		} else if k.count == 1 {
			r.Problems = append(r.Problems, k.first)
		}
	}
	if r.Behind > 0 {
		r.note(Behind, "%d of its databases are not known to be saved up to %v ago", r.Behind, MaxLag)
	}
}

// takesOver reports whether a database's lag may be long only because the node has just begun to lead it.
func (s *Saver) takesOver(d *database) bool {
	unread := d.plan.doneAt.IsZero()
	switch {
	case time.Since(d.since) >= handoverTime, !s.mayWrite():
		return false
	case d.since.Sub(s.started) > handoverTime:
		return unread || d.base == soundBase || !d.tenant()
	}
	// The node has just started, perhaps again and again, so it waits for no other's pack. A new archive has nothing yet.
	return s.restarted && (unread || d.has(d.inherited) && d.document.Key != "")
}
