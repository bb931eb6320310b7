package restore

import (
	"context"
	"fmt"
	"time"

	"github.com/flotilla-db/flotilla/internal/backup"
	"github.com/flotilla-db/flotilla/internal/cluster/outcome"
)

// An archive that has lost its newest objects looks like one whose cluster was lost earlier. Two things can tell a recovery
// otherwise: the beat, unless that is lost too, and the operator, who knows until when the cluster ran.

// silenceAllowed is how long before its loss a cluster may last have beaten, given an election and clocks that differ.
const silenceAllowed = 3 * beatEvery

// A Request asks for a recovery.
type Request struct {
	From string `json:"from"`
	// At is a time, or empty for the latest state.
	At string `json:"at"`
	// LostAt, unless empty, is a time until which the archive's cluster is known to have run.
	LostAt string `json:"lost_at,omitempty"`
	// KeepTokens is the operator's word that nothing was restricted after the cluster had left the archive.
	KeepTokens bool `json:"keep_tokens,omitempty"`
}

// times returns At and LostAt.
func (q Request) times() (at backup.At, lostAt time.Time, err error) {
	if at, err = parseAt(q.At); err == nil && at.Bookmark.Group != 0 {
		err = fmt.Errorf("%w at: a bookmark is one database's; give a time", outcome.ErrInvalid)
	}
	if err != nil {
		return at, lostAt, err
	}
	lost, err := backup.ParseAt(q.LostAt)
	if err != nil || lost.Bookmark.Group != 0 {
		return at, lostAt, fmt.Errorf("%w lost_at: give a time with its zone, such as 2027-01-31T17:00:00Z", outcome.ErrInvalid)
	}
	return at, lost.Time, nil
}

// checkEnding reads the beat, and notes if the archive ends before its cluster did.
func (r *recovery) checkEnding(ctx context.Context, lists []*backup.List) (err error) {
	if r.beat, err = r.from.LastBeat(ctx); err != nil {
		return err
	}
	r.listed = time.Now()
	view, err := r.from.packs.View(ctx, r.listed)
	if err != nil {
		return err
	}
	last := r.beat.LastAlive(view)
	for _, l := range lists {
		last = max(last, l.Time)
	}
	alive, needed := time.UnixMicro(last).UTC(), r.lostAt
	if r.beat.Count > 0 { // or else an idle cluster has left no sign
		r.update(func() { r.Alive = alive })
	}
	if !r.at.Latest() && r.at.Time.Before(needed) {
		needed = r.at.Time
	}
	if needed.Sub(alive) > silenceAllowed {
		r.note("the archive has nothing from after %s, though its cluster ran until %s, so any write in between is missing: "+
			"the bucket was away, or has been rolled back", alive.Format(time.RFC3339), r.lostAt.UTC().Format(time.RFC3339))
	}
	return nil
}

// endsBeforeBeat reports whether the archive has lost a database's changes that the beat knows to have been saved.
func (r *recovery) endsBeforeBeat(l *backup.Life) bool {
	return l.Newest().Index < r.beat.Saved[l.Group] && !l.Passes(r.at)
}
