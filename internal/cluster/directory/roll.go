package directory

import (
	"context"
	"strings"

	"github.com/flotilla-db/flotilla/internal/cluster/systemsql"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/hrana"
)

// Sum returns how many Live databases a shard lists, and the sum of their masked group ids.
func (d *Directory) Sum(ctx context.Context, s topology.Shard, mask int64) (count, sum int64,
	err error) {
	result, err := d.read(ctx, s, hrana.SQL(`SELECT count(*), coalesce(sum(id & ?), 0)
		FROM databases WHERE state = 2 AND `+within(s), mask))
	if err != nil {
		return 0, 0, err
	}
	return result.Rows[0][0].Int, result.Rows[0][1].Int, nil
}

// Locations returns the Name, Group, Nodes and NodesAt of every Live database that a shard lists.
func (d *Directory) Locations(ctx context.Context, s topology.Shard) (all []Entry, _ error) {
	for after := ""; ; after = all[len(all)-1].Name {
		result, err := d.read(ctx, s, hrana.SQL(`SELECT name, id, nodes, nodes_at, min(migrated, 0) FROM databases
			WHERE name > ? AND state = 2 AND `+within(s)+` ORDER BY name LIMIT ?`, after, batch))
		if err != nil {
			return nil, err
		}
		for _, row := range result.Rows {
			all = append(all, Entry{
				Name: row[0].Text(), Group: uint64(row[1].Int), State: Live,
				Nodes: strings.Fields(row[2].Text()), NodesAt: uint64(row[3].Int), Schema: Schema{Migrated: row[4].Int},
			})
		}
		if len(result.Rows) < batch {
			return all, nil
		}
	}
}

func (d *Directory) read(ctx context.Context, s topology.Shard, query hrana.Statement) (
	result hrana.Result, _ error) {
	err := systemsql.Retry(ctx, func() error {
		results, err := d.try(ctx, s, s.To-1, []hrana.Statement{query})
		if err == nil {
			result = results[0]
		}
		return err
	})
	return result, systemsql.Harmless(err)
}
