package migrate

import (
	"context"
	"fmt"
	"slices"

	"github.com/flotilla-db/flotilla/internal/cluster"
	"github.com/flotilla-db/flotilla/internal/cluster/directory"
)

// A stage says who may have a migration. The values are stored.
type stage string

const (
	onTrial   stage = "trial"     // a few databases, once all before it are released
	paused    stage = "paused"    // nobody but chosen databases, until an operator acts
	released  stage = "released"  // every database, now and in future
	withdrawn stage = "withdrawn" // nobody, ever again
)

type record struct {
	id    int64
	stage stage
	script
}

// A history is the fleet's migrations in order. The released ones are a prefix of it.
type history []record

func (h history) released() history {
	if i := slices.IndexFunc(h, func(r record) bool { return r.stage != released }); i >= 0 {
		return h[:i]
	}
	return h
}

func (h history) index(name string) int {
	return slices.IndexFunc(h, func(r record) bool { return r.name == name })
}

func (h history) indexOfID(id int64) int {
	return slices.IndexFunc(h, func(r record) bool { return r.id == id })
}

func (h history) lastID() int64 {
	if len(h) == 0 {
		return 0
	}
	return h[len(h)-1].id
}

func (h history) ids() []int64 {
	ids := make([]int64, len(h))
	for i, r := range h {
		ids[i] = r.id
	}
	return ids
}

// The states of a migration.
const (
	StateRunning   = "running"
	StatePaused    = "paused"
	StateDone      = "done" // each database has it, has failed or is held, until one is created
	StateWithdrawn = "withdrawn"
)

// Status is the progress of one migration over the databases that exist now.
type Status struct {
	Name     string `json:"name"`
	State    string `json:"state"`
	Done     int    `json:"done"`
	Failed   int    `json:"failed"`         // databases that refused it or an earlier one
	Held     int    `json:"held,omitempty"` // databases that lack it and are held
	Total    int    `json:"total"`
	Checksum string `json:"checksum"` // the SHA-256 of its SQL
	// Replaceable says that it has stalled without changing any database.
	Replaceable bool `json:"replaceable,omitempty"`
	// InDoubt counts the databases of its trial that may have taken it, while none is known to.
	InDoubt int `json:"in_doubt,omitempty"`
	// WaitsFor names the earlier migration whose pause holds this one.
	WaitsFor string `json:"waits_for,omitempty"`
	// Only counts the databases that were chosen to get it ahead of the rest, and OnlyDone those of
	// them that have it.
	Only     int `json:"only,omitempty"`
	OnlyDone int `json:"only_done,omitempty"`

	refusedBy int // databases that refused this very one
}

// Remaining returns how many databases the job has yet to reach.
func (s Status) Remaining() int { return s.Total - s.Done - s.Failed - s.Held }

// Doubt says why a migration that is InDoubt cannot be replaced yet.
func (s Status) Doubt() error {
	return fmt.Errorf("%s failed its trial and is paused, and %d of the trial's databases may have "+
		"taken it; wait until they answer, or withdraw it", s.Name, s.InDoubt)
}

// statuses returns the Status of each migration, given a census of the directory.
func (h history) statuses(census map[directory.Class]int) []Status {
	statuses := make([]Status, len(h))
	waitsFor := ""
	for i, r := range h {
		s := Status{Name: r.name, State: StateRunning, Checksum: r.checksum, WaitsFor: waitsFor}
		for class, n := range census {
			s.Total += n
			if class.Migrated >= r.id {
				s.Done += n
			} else if h[:i+1].indexOfID(class.Refused) >= 0 {
				s.Failed += n
			} else if class.Held {
				s.Held += n
			}
			if class.Refused == r.id {
				s.refusedBy += n
			}
		}
		if r.stage == paused {
			waitsFor = r.name
		}
		if waitsFor != "" {
			s.State = StatePaused
		} else if r.stage == released && s.Remaining() == 0 {
			s.State = StateDone
		}
		// The refusal that has paused it goes with its database, and no recovery brings it back.
		s.Replaceable = s.State != StateRunning && s.Done == 0 && (s.refusedBy > 0 || r.stage == paused && s.WaitsFor == "")
		statuses[i] = s
	}
	return statuses
}

// statuses is for h, which is the first part of c.
func (m *Migrator) statuses(ctx context.Context, c *catalog, h history) ([]Status, error) {
	if len(h) == 0 {
		return []Status{}, nil
	}
	choice, err := m.choice(ctx, h)
	if err != nil {
		return nil, err
	}
	chosen, err := m.chosen(ctx, c, h, choice)
	if err != nil {
		return nil, err
	}
	// The census comes last, so that it counts whatever has ended the wait for the chosen.
	census, err := m.cluster.Directory().Census(ctx, c.held)
	statuses := h.statuses(census)
	h.countChosen(statuses, choice, chosen)
	for i, r := range h {
		if s := &statuses[i]; s.Done == 0 && s.State == StatePaused && c.tried[r.id] > 0 {
			s.InDoubt, s.Replaceable = c.tried[r.id], false
		}
	}
	return statuses, err
}

// A Submission adds a migration to the end of the history.
type Submission struct {
	Migration
	// After, unless empty, names the migration that must come just before.
	After string `json:"after,omitempty"`
}

// keptBy returns how many migrations remain ahead of a new one. That is all of them, but for one
// that is Replaceable: unless the new one claims to follow it, it is taken to be the correction of
// it, and the stalled one goes with those queued behind it.
func keptBy(statuses []Status, after string) int {
	stalled := slices.IndexFunc(statuses, func(s Status) bool { return s.Replaceable })
	if stalled < 0 || follows(statuses[stalled:], after) {
		return len(statuses)
	}
	return stalled
}

// checkSettled refuses while there is no telling whether a new migration is a correction.
func checkSettled(statuses []Status, after string) error {
	i := slices.IndexFunc(statuses, func(s Status) bool { return s.InDoubt > 0 })
	if i >= 0 && !follows(statuses[i:], after) {
		return fmt.Errorf("%w: %w", cluster.ErrNotApplied, statuses[i].Doubt())
	}
	return nil
}

func follows(statuses []Status, after string) bool {
	return slices.ContainsFunc(statuses, func(s Status) bool { return s.Name == after })
}

// place returns the part of h that a new migration follows.
func (h history) place(s Submission, statuses []Status) (history, error) {
	if err := checkSettled(statuses, s.After); err != nil {
		return nil, err
	}
	h = h[:keptBy(statuses, s.After)]
	switch {
	case h.index(s.Name) >= 0:
		return nil, fmt.Errorf("migration %q %w with other SQL; put the change in a new migration",
			s.Name, cluster.ErrExists)
	case s.After != "" && (len(h) == 0 || h[len(h)-1].name != s.After):
		return nil, fmt.Errorf("%w: migration %q is to follow %q, which is not the latest",
			cluster.ErrRefused, s.Name, s.After)
	}
	return h, nil
}
