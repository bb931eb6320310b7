package migrate

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/flotilla-db/flotilla/internal/auth"
	"github.com/flotilla-db/flotilla/internal/cluster"
	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// A retired name is stored as a withdrawn migration without SQL, so copies, backups and rescues keep it as they do those.

// MaxRetired bounds the names of one Retirement.
const MaxRetired = 1000

// A Retirement declares that migrations which databases have had elsewhere are no longer in force.
type Retirement struct {
	Names []string `json:"names"` // oldest first
}

// Retire lets the databases that have had those migrations get further ones, and refuses any file of such a name,
// for good. It changes nothing if one of them is in force. It may be repeated.
func (m *Migrator) Retire(ctx context.Context, r Retirement) error {
	if len(r.Names) == 0 || len(r.Names) > MaxRetired {
		return fmt.Errorf("%w names: give from 1 to %d", cluster.ErrInvalid, MaxRetired)
	}
	for _, name := range r.Names {
		if !validName.MatchString(name) {
			return fmt.Errorf("%w migration's name %.130q", cluster.ErrInvalid, name)
		}
	}
	if err := auth.Standing(ctx); err != nil {
		return err
	}
	const inForce = `SELECT name FROM migrations WHERE stage != 'withdrawn' AND name IN (SELECT value FROM json_each(?1))`
	names, _ := json.Marshal(r.Names)
	results, err := m.store.write(ctx,
		hrana.SQL(`INSERT OR IGNORE INTO migrations (id, name, stage, sql)
			SELECT max(?2, (SELECT coalesce(max(seq), 0) FROM sqlite_sequence)) + ?3 + key, value, 'withdrawn', ''
			FROM json_each(?1) WHERE NOT EXISTS (`+inForce+`)`,
			string(names), int64(m.cluster.Rescues())*idsPerRescue, 1+rand.Int64N(maxIDStep)),
		hrana.SQL(inForce, string(names)))
	if err != nil {
		return err
	}
	if rows := results[len(results)-1].Rows; len(rows) > 0 {
		return fmt.Errorf("%w: migration %q is in force here, so no name was retired; leave it out, or see --withdraw",
			cluster.ErrRefused, rows[0][0].Text())
	}
	m.log.Warn("retired the names of migrations", "migrations", r.Names)
	return m.spreadWithdrawal(ctx, r.Names[0])
}

// Unretired returns those of some names that the cluster has not withdrawn.
func (l Listing) Unretired(names []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return slices.Contains(l.Withdrawn, name) })
}

// ReadWithdrawn returns the names of those migrations, oldest first, from a copy of the root database.
func ReadWithdrawn(root *sqlite.Conn) (names []string, _ error) {
	err := root.Query(`SELECT name FROM migrations WHERE stage = 'withdrawn' ORDER BY id`, nil, func(row *sqlite.Stmt) {
		names = append(names, row.Text(0))
	})
	if lacksTable(err) {
		return nil, nil
	}
	return names, err
}
