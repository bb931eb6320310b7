package restore

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/flotilla-db/flotilla/internal/backup"
	"github.com/flotilla-db/flotilla/internal/cluster/directory"
	"github.com/flotilla-db/flotilla/internal/cluster/env"
)

// A recovery may be repeated after an interruption, but also after the archive has grown, or from another archive. So
// the directory keeps what each database was made from, and a repeat names whatever it would now make otherwise.

// A provenance is what a recovery has made a database from. It is stored.
type provenance struct {
	Archive string `json:"archive"`
	Group   uint64 `json:"id,string"`
	// Reached is the index of its state, and Newest that of the archive's last at the time.
	Reached uint64 `json:"reached"`
	Newest  uint64 `json:"newest"`
	// Settled says that the archive went on past the recovery's time, so that no later upload matters.
	Settled bool   `json:"settled,omitempty"`
	Access  access `json:"access"`
	Problem string `json:"problem,omitempty"`
}

const replaceIt = "; delete it and repeat the recovery, or start an empty cluster"

// compare returns the problem of a database whose name is taken, given what this run would make it from.
func (r *recovery) compare(ctx context.Context, e directory.Entry, l *backup.Life, want provenance) (string, error) {
	reading, cancel := context.WithTimeout(ctx, env.Patience)
	defer cancel()
	group, text, err := r.Directory().Source(reading, e.Name)
	if err != nil {
		return "", err
	}
	var made provenance
	// A rescue gives it another group, but only a recovery gives a database the epoch that another has had.
	if json.Unmarshal([]byte(text), &made) != nil || e.Group != group && e.NotBefore != made.Access.Epoch {
		return "left alone: the name is taken by a database that is not known to be from this archive" + replaceIt, nil
	}
	if made.Archive != want.Archive {
		return fmt.Sprintf("left alone: it was recovered from another archive, %s%s", made.Archive, replaceIt), nil
	}
	newest := l.Newest()
	grown := !made.Settled && newest.Index > made.Newest && (newest.Changed == 0 || newest.Changed > made.Reached)
	if grown && !r.at.Latest() { // perhaps only by what came after that time
		err = r.withFile(ctx, func(f *scratch) error {
			reached, err := r.rebuild(ctx, l.Database, f, new(Recovered))
			grown = reached.Index > made.Reached && reached.Changed > made.Reached
			return err
		})
	}
	switch {
	case made.Group != want.Group || grown:
		return "left alone: the archive has a later state than the one that was recovered earlier" + replaceIt, err
	case made.Access != want.Access:
		return "left alone: its tokens, limit or suspension have changed in the archive since it was recovered" + replaceIt, err
	}
	return made.Problem, err
}

// noteSurplus names the databases that an earlier run has made, and this one would not.
func (r *recovery) noteSurplus(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 6*env.Patience)
	defer cancel()
	names, err := r.Directory().Recovered(ctx)
	for _, name := range slices.Sorted(slices.Values(names)) {
		if _, wanted := slices.BinarySearch(r.census.Names, name); !wanted {
			r.note("%s is left from an earlier recovery, and this archive has deleted it or never had it; delete it", name)
		}
	}
	return err
}

// erasedHere reports whether what an earlier run has made under a name has been erased since.
func (r *recovery) erasedHere(ctx context.Context, name string) (bool, error) {
	reading, cancel := context.WithTimeout(ctx, env.Patience)
	defer cancel()
	made, _, err := r.Directory().Source(reading, name)
	if err != nil || made == 0 {
		return false, err
	}
	past, err := r.pastLives(ctx, name)
	return slices.ContainsFunc(past, func(life directory.PastLife) bool { return life.Mark == directory.Erased }), err
}
