package migrate

import (
	"context"
	"fmt"
	"slices"

	"github.com/flotilla-db/flotilla/internal/cluster"
	"github.com/flotilla-db/flotilla/internal/cluster/directory"
	"github.com/flotilla-db/flotilla/internal/cluster/systemsql"
	"github.com/flotilla-db/flotilla/internal/hrana"
)

// createHistory makes the root database's list of migrations. Ids are never reused, and only a
// row's stage ever changes.
const createHistory = `CREATE TABLE IF NOT EXISTS migrations (
	id INTEGER PRIMARY KEY AUTOINCREMENT, name TEXT NOT NULL UNIQUE, stage TEXT NOT NULL,
	sql TEXT NOT NULL
)`

// A stage says who may have a migration. The values are stored.
type stage string

const (
	onTrial  stage = "trial"    // a few databases, once all before it are released
	paused   stage = "paused"   // nobody, until an operator acts
	released stage = "released" // every database, now and in future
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

// history reads the history, linearizably. It fetches only the SQL that it has not seen.
func (m *Migrator) history(ctx context.Context) (history, error) {
	known := *m.known.Load()
	results, err := m.cluster.Root(ctx, hrana.SQL(
		`SELECT id, stage, name, iif(id > ?, sql, NULL) FROM migrations ORDER BY id`,
		known.lastID()))
	if lacksTable(err) {
		return nil, nil
	} else if err != nil {
		return nil, systemsql.Harmless(err)
	}
	h := make(history, len(results[0].Rows))
	for i, row := range results[0].Rows {
		h[i] = record{id: row[0].Int, stage: stage(row[1].Text())}
		if k := known.indexOfID(h[i].id); k >= 0 {
			h[i].script = known[k].script
		} else if h[i].script, err = (Migration{row[2].Text(), row[3].Text()}).parse(); err != nil {
			return nil, err
		}
	}
	m.known.Store(&h)
	return h, nil
}

// historyTo returns the history up to and including a migration.
func (m *Migrator) historyTo(ctx context.Context, name string) (history, error) {
	h, err := m.history(ctx)
	if err != nil {
		return nil, err
	}
	i := h.index(name)
	if i < 0 {
		return nil, fmt.Errorf("migration %q %w", name, cluster.ErrNotFound)
	}
	return h[:i+1], nil
}

// restage moves a migration from one stage to another, if it is still in the first.
func (m *Migrator) restage(ctx context.Context, id int64, from, to stage) error {
	_, err := m.cluster.Root(ctx, hrana.SQL(
		`UPDATE migrations SET stage = ? WHERE id = ? AND stage = ?`, string(to), id, string(from)))
	return err
}

// The states of a migration.
const (
	StateRunning = "running"
	StatePaused  = "paused"
	StateDone    = "done" // every database has it or has failed; a new one may undo this briefly
)

// Status is the progress of one migration over the databases that exist now.
type Status struct {
	Name   string `json:"name"`
	State  string `json:"state"`
	Done   int    `json:"done"`
	Failed int    `json:"failed"` // databases that refused it or an earlier one
	Total  int    `json:"total"`
	// WaitsFor names the earlier migration whose pause holds this one.
	WaitsFor string `json:"waits_for,omitempty"`

	refusedBy int // databases that refused this very one
}

// statuses returns the Status of each migration, given a census of the directory.
func (h history) statuses(census map[directory.Schema]int) []Status {
	statuses := make([]Status, len(h))
	waitsFor := ""
	for i, r := range h {
		s := Status{Name: r.name, State: StateRunning, WaitsFor: waitsFor}
		for schema, n := range census {
			s.Total += n
			if schema.Migrated >= r.id {
				s.Done += n
			} else if h[:i+1].indexOfID(schema.Refused) >= 0 {
				s.Failed += n
			}
			if schema.Refused == r.id {
				s.refusedBy += n
			}
		}
		if r.stage == paused {
			waitsFor = r.name
		}
		if waitsFor != "" {
			s.State = StatePaused
		} else if r.stage == released && s.Done+s.Failed == s.Total {
			s.State = StateDone
		}
		statuses[i] = s
	}
	return statuses
}

func (m *Migrator) statuses(ctx context.Context, h history) ([]Status, error) {
	if len(h) == 0 {
		return []Status{}, nil
	}
	census, err := m.cluster.Directory().Census(ctx)
	return h.statuses(census), err
}

// A Submission adds a migration to the end of the history.
type Submission struct {
	Migration
	// After, unless empty, names the migration that must come just before.
	After string `json:"after,omitempty"`
}

// place returns the part of h that a new migration follows. That is all of it, but for a migration
// that has stalled without changing any database: unless the new one claims to follow it, it is
// taken to be the correction of it, and the stalled one goes with those queued behind it.
func (h history) place(s Submission, statuses []Status) (history, error) {
	stalled := slices.IndexFunc(statuses, func(s Status) bool {
		return s.State != StateRunning && s.Done == 0 && s.refusedBy > 0
	})
	if stalled >= 0 && h.index(s.After) < stalled {
		h = h[:stalled]
	}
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

// Submit stores a migration for the cluster to apply. Submitting it again changes nothing.
func (m *Migrator) Submit(ctx context.Context, s Submission) error {
	parsed, err := s.parse()
	if err != nil {
		return err
	}
	h, err := m.history(ctx)
	if err != nil {
		return err
	}
	if i := h.index(s.Name); i >= 0 && h[i].checksum == parsed.checksum {
		return nil
	}
	statuses, err := m.statuses(ctx, h)
	if err != nil {
		return err
	}
	kept, err := h.place(s, statuses)
	if err != nil {
		return err
	}
	// The history's last id grows with every change, so it serves for a compare-and-swap.
	const unchanged = `(SELECT coalesce(max(id), 0) FROM migrations)`
	results, err := m.cluster.Root(ctx, hrana.SQL(createHistory),
		hrana.SQL(`DELETE FROM migrations WHERE id > ? AND `+unchanged+` = ?`,
			kept.lastID(), h.lastID()),
		hrana.SQL(`INSERT INTO migrations (name, stage, sql)
			SELECT ?, ?, ? WHERE `+unchanged+` = ?`,
			s.Name, string(onTrial), s.SQL, kept.lastID()))
	if err == nil && results[2].AffectedRows == 0 {
		return m.Submit(ctx, s) // another got in first, or an earlier try of this one did
	}
	return err
}
