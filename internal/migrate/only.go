package migrate

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/flotilla-db/flotilla/internal/cluster"
	"github.com/flotilla-db/flotilla/internal/cluster/directory"
	"github.com/flotilla-db/flotilla/internal/cluster/systemsql"
	"github.com/flotilla-db/flotilla/internal/hrana"
)

// An operator may choose the databases that try a migration. It is then paused from the start, and
// only a resumption releases it.

// maxChosen bounds the databases that each status of such a migration looks up.
const maxChosen = 100

const (
	createChosen = `CREATE TABLE IF NOT EXISTS chosen (
		migration INTEGER, database TEXT, PRIMARY KEY (migration, database)
	) WITHOUT ROWID`
	dropEndedChoices = `DELETE FROM chosen WHERE migration NOT IN
		(SELECT id FROM migrations WHERE stage = 'paused')`
)

// A Request is a Submission that may be for a few databases at first.
type Request struct {
	Submission
	Only []string `json:"only,omitzero"`
	// MayBeBlank allows SQL that lacks even a comment, which is otherwise taken for a mistake.
	MayBeBlank bool `json:"blank,omitempty"`
}

// checkChosen keeps a misspelt name, or an empty list, from passing for a trial.
func (m *Migrator) checkChosen(ctx context.Context, only []string) error {
	if only != nil && len(only) == 0 || len(only) > maxChosen {
		return fmt.Errorf("%w only: name from 1 to %d databases", cluster.ErrInvalid, maxChosen)
	}
	for _, name := range only {
		if _, err := m.find(ctx, name); err != nil {
			return err
		}
	}
	return nil
}

// choosing adds databases to the paused migration that has this name and SQL.
func choosing(s Migration, only []string) hrana.Statement {
	list, _ := json.Marshal(only)
	return hrana.SQL(`INSERT OR IGNORE INTO chosen SELECT migrations.id, value
		FROM migrations, json_each(?) WHERE name = ? AND sql = ? AND stage = 'paused'`,
		string(list), s.Name, s.SQL)
}

// chooseMore gives further databases a migration that the cluster has already. One whose trial has yet
// to begin, behind another that is paused, is paused for that.
func (m *Migrator) chooseMore(ctx context.Context, r record, only []string) error {
	if only == nil || r.stage == released {
		return nil
	}
	list, _ := json.Marshal(only)
	chose, err := m.store.change(ctx,
		hrana.SQL(`UPDATE migrations SET stage = 'paused' WHERE id = ?1 AND stage = 'trial'
			AND EXISTS (SELECT 1 FROM migrations WHERE id < ?1 AND stage = 'paused')`, r.id),
		hrana.SQL(`INSERT OR REPLACE INTO chosen SELECT ?1, value FROM json_each(?2)
			WHERE (SELECT stage FROM migrations WHERE id = ?1) = 'paused'`, r.id, string(list)))
	if err == nil && !chose {
		return fmt.Errorf("%w: migration %q is already on its way to every database",
			cluster.ErrRefused, r.name)
	}
	return err
}

// A choice has the ids of the migrations for which each database was chosen.
type choice map[string][]int64

func (m *Migrator) choice(ctx context.Context, h history) (choice, error) {
	if !slices.ContainsFunc(h, func(r record) bool { return r.stage == paused }) {
		return nil, nil
	}
	results, err := m.store.root(ctx, hrana.SQL(`SELECT database, migration FROM chosen`))
	if lacksTable(err) {
		return nil, nil
	} else if err != nil {
		return nil, systemsql.Harmless(err)
	}
	c := choice{}
	for _, row := range results[0].Rows {
		c[row[0].Text()] = append(c[row[0].Text()], row[1].Int)
	}
	return c, nil
}

// dueTo returns the part of h that is released, or that a name was chosen for.
func (c choice) dueTo(name string, h history) history {
	n := len(h.released())
	for n < len(h) && slices.Contains(c[name], h[n].id) {
		n++
	}
	return h[:n]
}

// A chosenDatabase comes with the migrations that it is to have for now.
type chosenDatabase struct {
	directory.Entry
	chosenFor []int64
	due       history
}

// lacks reports whether the job has yet to bring it the migration with an id.
func (db chosenDatabase) lacks(id int64) bool {
	return db.due.indexOfID(id) >= 0 && db.Schema.Migrated < id && db.due.indexOfID(db.Schema.Refused) < 0
}

// chosen returns those of the chosen databases that still exist.
func (m *Migrator) chosen(ctx context.Context, c *catalog, h history, choice choice) (all []chosenDatabase, _ error) {
	for _, name := range slices.Sorted(maps.Keys(choice)) {
		entry, err := m.find(ctx, name)
		if errors.Is(err, cluster.ErrNotFound) {
			continue
		} else if err != nil {
			return nil, err
		}
		due := choice.dueTo(name, h)
		if c.holds(name) {
			due = h.released()
		}
		all = append(all, chosenDatabase{entry, choice[name], due})
	}
	return all, nil
}

// visitChosen takes each chosen database as far as it was chosen to go.
func (m *Migrator) visitChosen(ctx context.Context, c *catalog) error {
	all, err := within(ctx, func(ctx context.Context) ([]chosenDatabase, error) {
		choice, err := m.choice(ctx, c.history)
		if err != nil {
			return nil, err
		}
		return m.chosen(ctx, c, c.history, choice)
	})
	behind := map[int][]directory.Entry{} // by the length of what is due
	for _, db := range all {
		if len(db.due) > len(c.released()) && db.lacks(db.due.lastID()) {
			behind[len(db.due)] = append(behind[len(db.due)], db.Entry)
		}
	}
	for n, entries := range behind {
		m.visitAll(ctx, c.history[:n], entries)
	}
	return err
}

// countChosen completes the statuses of h. A migration is running until it has reached its choice.
func (h history) countChosen(statuses []Status, choice choice, all []chosenDatabase) {
	for _, id := range slices.Concat(slices.Collect(maps.Values(choice))...) {
		if i := h.indexOfID(id); i >= 0 && statuses[i].refusedBy == 0 {
			statuses[i].Replaceable = false // no failure has paused it
		}
	}
	for _, db := range all {
		for i, r := range h {
			if r.stage != paused || !slices.Contains(db.chosenFor, r.id) {
				continue
			}
			s := &statuses[i]
			if s.Only++; db.Schema.Migrated >= r.id {
				s.OnlyDone++
			} else if db.lacks(r.id) {
				s.State, s.Replaceable = StateRunning, false
			}
		}
	}
}
