package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/flotilla-db/flotilla/internal/backup"
	"github.com/flotilla-db/flotilla/internal/cluster/outcome"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/cluster/work"
)

// An archive says up to when it is whole, but not whether its cluster went on after that. Only the operator knows.

// silenceAllowed is how long before its loss a cluster may last have been known to be saved, given an election and
// clocks that differ.
const silenceAllowed = 3 * beatEvery

// LostAtUnknown is the [Request.LostAt] that takes the archive's last sign of life for the time of the loss.
const LostAtUnknown = "unknown"

// A Request asks for a recovery.
type Request struct {
	From string `json:"from"`
	// At is a time, or empty for the latest state.
	At string `json:"at"`
	// LostAt is a time until which the archive's cluster is known to have run, or LostAtUnknown. Without it or At, a
	// recovery is Complete only beside a cluster that is alive.
	LostAt string `json:"lost_at,omitempty"`
	// KeepTokens is the operator's word that nothing was restricted after the cluster had left the archive.
	KeepTokens bool `json:"keep_tokens,omitempty"`
}

// times returns At and LostAt.
func (q Request) times() (at backup.At, lostAt time.Time, err error) {
	if at, err = parseAt(q.At); err == nil && at.Bookmark.Group != 0 {
		err = fmt.Errorf("%w at: a bookmark is one database's; give a time", outcome.ErrInvalid)
	}
	if err != nil || q.LostAt == LostAtUnknown {
		return at, lostAt, err
	}
	lost, err := backup.ParseAt(q.LostAt)
	if err != nil || lost.Bookmark.Group != 0 {
		return at, lostAt, fmt.Errorf("%w lost_at: give a time with its zone, such as 2027-01-31T17:00:00Z, or %q",
			outcome.ErrInvalid, LostAtUnknown)
	}
	return at, lost.Time, nil
}

// awaitRecord returns the archive's, once a cluster that may be alive has had the time to cover a moment.
func (r *recovery) awaitRecord(ctx context.Context, t time.Time) (*backup.Record, error) {
	for {
		record, err := r.from.Record(ctx)
		if err != nil || !record.MayYetCover(t) {
			return record, err
		} else if !work.Sleep(ctx, lookEvery) {
			return nil, ctx.Err()
		}
	}
}

// checkTimeOfLoss notes that it is lacking, unless the cluster is seen to be alive, as in a rehearsal.
func (r *recovery) checkTimeOfLoss(ctx context.Context) error {
	if !r.at.Latest() || r.request.LostAt != "" {
		return nil
	}
	now, err := r.awaitRecord(ctx, r.listed)
	if err == nil && !now.Latest().After(r.record.Latest()) {
		r.note("it is not known until when the cluster ran, and its last writes may be missing; repeat this with "+
			"--lost-at TIME, or with --lost-at %s to take the archive as it is", LostAtUnknown)
	}
	return err
}

// checkEnding settles up to when the databases must be saved, and notes what keeps the archive from showing that they are.
// It is given the lists of the recovery's time, and the latest.
func (r *recovery) checkEnding(ctx context.Context, lists, latest []*backup.List) error {
	view, err := r.from.packs.View(ctx, r.listed)
	if err != nil {
		return err
	}
	if !r.lostAt.IsZero() {
		r.record.EndsBy(r.lostAt.Add(silenceAllowed))
	}
	last := max(r.record.Beat.LastAlive(view), r.record.Latest().UnixMicro())
	for _, l := range latest {
		last = max(last, l.Time)
	}
	alive, whole := time.UnixMicro(last).UTC(), r.record.WholeUpTo(0, backup.Hashes)
	if r.record.Beat.Count > 0 { // or else an idle cluster has left no sign
		r.update(func() { r.Alive = alive })
	}
	if r.record.Kept {
		r.update(func() { r.Whole = whole })
	}
	switch r.needed = r.at.Time; {
	case !r.lostAt.IsZero() && (r.at.Latest() || r.lostAt.Before(r.at.Time)):
		r.needed = r.lostAt.Add(-silenceAllowed)
	case r.at.Latest() && r.record.Kept:
		r.needed = r.record.LastAlive(view).Add(-silenceAllowed)
	}
	switch needed := r.needed.UTC().Format(time.RFC3339Nano); {
	case !whole.Before(r.needed):
	case r.record.Kept:
		r.note("the archive is only known to be whole up to %s, so writes and databases from then until %s may be missing: "+
			"the cluster could not save them or had left the archive, or the bucket has been rolled back",
			whole.Format(time.RFC3339Nano), needed)
	default:
		r.note("the archive is from before cluster version 5, so it cannot show that it is whole up to %s; it last "+
			"heard from its cluster at %s", needed, alive.Format(time.RFC3339))
	}
	r.checkLists(lists, latest)
	if r.record.Contested {
		r.note("%v", ErrContested)
	}
	return nil
}

// ErrContested is what [backup.Record.Contested] means to an operator.
var ErrContested = errors.New("two clusters have written to this archive, of which one was started from copies of the other's " +
	"disks, so a database may have either's writes; use the archive that the real one has begun since, or check the data")

func (r *recovery) checkLists(lists, latest []*backup.List) {
	if share := backup.Unlisted(lists); share > 0 {
		r.note("the archive has no list for %.3g%% of all names, so any number of databases may be missing", 100*share)
	}
	if slices.ContainsFunc(latest, func(l *backup.List) bool { return l.Parts == nil && r.record.LostSuccessor(l) }) {
		r.note("the bucket has lost the last list of some names, so a database that was never saved may be missing unnoticed")
	}
	if r.record.Unread != nil {
		r.note("the loss of a database's last writes would not show, since %v", r.record.Unread)
	}
}

// checkSequels notes that the cluster has gone on in another archive, if the recovery needs any of that.
func (r *recovery) checkSequels() {
	for _, s := range r.sequels {
		if s.own && !s.parted && (r.at.Latest() || r.at.Time.After(s.Started)) {
			r.note("since %s the cluster has saved to %s, which this archive lacks; recover that one, or give an earlier --at",
				s.Started.Format(time.RFC3339), s.Location())
			return
		}
	}
}

// lacks returns why a life may be short of the recovery's state, or nil. It leaves out what is noted of all.
func (r *recovery) lacks(l *backup.Life) error {
	if err := r.record.Lost(l.History, r.at); err != nil || r.record.Latest().Before(r.needed) {
		return err
	}
	return r.record.Unsaved(l, topology.Hash(l.Name), r.needed)
}

// lacksEnd returns why a database may have been deleted, though the bucket has lost every object that said so.
func (r *recovery) lacksEnd(h *backup.Holding) error {
	l, hash := h.Lives[0], topology.Hash(h.Name)
	if !r.at.Latest() || h.Listed != 0 || len(l.Documents) == 0 {
		return nil
	}
	if listedBy := time.UnixMicro(l.Documents[0].To.Time).Add(beatEvery); listedBy.Before(r.record.WholeUpTo(hash, hash+1)) {
		return errors.New("the last list of names lacks it, so it may have been deleted")
	}
	return nil
}

// JudgeLatest returns up to when an archive is whole for a database, if it says, and why its cluster may have had
// later writes of it than the usual last seconds.
func JudgeLatest(ctx context.Context, a *backup.Archive, found backup.Finding) (whole time.Time, short error) {
	record, hash := found.Record, topology.Hash(found.Name)
	if record.Kept {
		alive := record.LastAlive(new(backup.PackView))
		whole, short = record.WholeUpTo(hash, hash+1), record.Unsaved(found.Life, hash, alive.Add(-silenceAllowed))
	}
	left, err := a.Catalog().Left(ctx)
	if left {
		err = errors.New("its cluster has left this archive")
	}
	return whole, cmp.Or(err, short, record.Unread)
}
