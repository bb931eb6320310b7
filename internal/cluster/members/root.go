package members

import (
	"context"
	"fmt"

	"github.com/flotilla-db/flotilla/internal/cluster/record"
	"github.com/flotilla-db/flotilla/internal/cluster/systemsql"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/hrana"
)

// WriteRoot puts a topology into the root that it names, unless that has the same version or a later one.
func (m *Members) WriteRoot(ctx context.Context, t *topology.Topology) error {
	return systemsql.Retry(ctx, func() error {
		_, err := m.Open(t.Root).Transaction(ctx, rootSchema,
			hrana.SQL(`INSERT INTO topology VALUES (1, ?1, ?2)
				ON CONFLICT DO UPDATE SET version = ?1, document = ?2 WHERE version < ?1`,
				t.Version, string(t.Encode())))
		return err
	})
}

var rootSchema = hrana.SQL(`CREATE TABLE IF NOT EXISTS topology (
	one PRIMARY KEY CHECK (one = 1), version INTEGER NOT NULL, document TEXT NOT NULL)`)

// ReplaceRoot makes a group the root, if the group old still is, and edits the topology in the same step.
// The new root may begin as a copy of the old. No root can decide this, so all who might do it must ask the
// same node: it takes effect when that has it in its record.
func (m *Members) ReplaceRoot(ctx context.Context, old uint64, root topology.System,
	edit func(*topology.Topology)) error {
	if err := m.rooting.Take(ctx); err != nil {
		return err
	}
	defer m.rooting.Free()
	base := m.View().Topology
	if base.Root.Group != old {
		return ErrOvertaken
	}
	var results []hrana.Result
	err := systemsql.Retry(ctx, func() (err error) {
		results, err = m.Open(root).Transaction(ctx, rootSchema,
			hrana.SQL(`SELECT document FROM topology WHERE version != ?`, base.Version))
		return err
	})
	if err != nil {
		return err
	}
	for _, row := range results[1].Rows {
		switch kept, err := topology.Decode(row[0].Bytes); {
		case err != nil:
			return err
		case kept.Version > base.Version: // whoever committed that may have told nobody
			base = kept
		case kept.PartsFrom(base):
			base = ahead(kept, base)
		}
	}
	t := base.Clone()
	t.Root = root
	edit(t)
	t.Outrun()
	t.Succeed(base)
	if err := m.WriteRoot(ctx, t); err != nil {
		return err
	}
	m.saving <- struct{}{}
	defer m.saving.Free()
	if err := m.write(t); err != nil {
		return fmt.Errorf("writing %s: %w", record.File, err)
	}
	m.Adopt(t)
	return nil
}
