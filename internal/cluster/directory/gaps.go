package directory

import (
	"context"
	"slices"

	"github.com/flotilla-db/flotilla/internal/cluster/systemsql"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/cluster/work"
	"github.com/flotilla-db/flotilla/internal/hrana"
)

// Every shard lists the days on which counts may have been lost, so that a report needs no other cell.

var gapsSchema = hrana.SQL(`CREATE TABLE IF NOT EXISTS usage_gaps (day INTEGER PRIMARY KEY)`)

func addGap(day Day) hrana.Statement {
	return hrana.SQL(`INSERT OR IGNORE INTO usage_gaps VALUES (?)`, int64(day))
}

// RecordGap tries each shard once, and returns those that may lack the day.
func (d *Directory) RecordGap(ctx context.Context, day Day) []topology.Shard {
	return work.Failing(d.shards(), fanOut, func(_ int, s topology.Shard) error {
		_, err := d.OnShard(ctx, s, gapsSchema, addGap(day))
		return err
	})
}

// Gaps returns those days of a period, in order, that the shard of a name lists, or with no name any shard.
// With an error it returns what the others have.
func (d *Directory) Gaps(ctx context.Context, name string, p Period) (days []Day, _ error) {
	found, err := d.readEach(ctx, func(s topology.Shard) hrana.Statement {
		if hash := topology.Hash(name); name != "" && (hash < s.From || hash >= s.To) {
			return hrana.Statement{}
		}
		return hrana.SQL(`SELECT day FROM usage_gaps WHERE day BETWEEN ? AND ?`, int64(p.From), int64(p.To))
	})
	for _, row := range found.Rows {
		days = append(days, Day(row[0].Int))
	}
	slices.Sort(days)
	return slices.Compact(days), err
}

func (d *Directory) copyGaps(ctx context.Context, s topology.Shard) error {
	results, err := d.step(ctx, s.System, gapsSchema, hrana.SQL(`SELECT json_group_array(day) FROM usage_gaps`))
	if err == nil {
		_, err = d.step(ctx, *s.Heir, gapsSchema,
			hrana.SQL(`INSERT OR IGNORE INTO usage_gaps SELECT value FROM json_each(?)`, results[1].Rows[0][0].Text()))
	}
	return err
}

// addAllGaps lists every day that a report may cover, up to one.
func addAllGaps(today Day) []hrana.Statement {
	writes := []hrana.Statement{gapsSchema}
	for day := today - DaysKept; day <= today; day++ {
		writes = append(writes, addGap(day))
	}
	return writes
}

// DoubtUsage lists every day up to one. The survivor may have missed tallies and gaps of any of them, since a node
// that was away writes its own when it returns.
func (dr *Draft) DoubtUsage(ctx context.Context, today Day) error {
	_, err := dr.directory.step(ctx, dr.shard.System, addAllGaps(today)...)
	return err
}

// DoubtUsage has every shard list every day up to one, for databases that arrive without their counts.
func (d *Directory) DoubtUsage(ctx context.Context, today Day) error {
	return work.Parallel(d.shards(), fanOut, func(_ int, s topology.Shard) error {
		return systemsql.Retry(ctx, func() error {
			_, err := d.OnShard(ctx, s, addAllGaps(today)...)
			return err
		})
	})
}
