package directory

import (
	"context"
	"strings"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/hrana"
)

// StepPatience bounds each step of a split. The whole has no bound, since it would begin again.
const StepPatience = time.Minute

func (d *Directory) step(ctx context.Context, s topology.System, stmts ...hrana.Statement) (
	[]hrana.Result, error) {
	ctx, cancel := context.WithTimeout(ctx, StepPatience)
	defer cancel()
	return d.write(ctx, s, stmts...)
}

// CopyToHeir moves the hashes of a shard from its Cut on to its heir. From its start until the topology names
// the heir, nobody answers for those names: lookups wait, and cached routes keep working.
//
// It may be run again after a crash, or by two nodes at once. The parent stops writing before the
// copy starts, so all copies are alike; and the heir takes none once it has a span, so a straggler
// cannot bring back a row that has changed since.
func (d *Directory) CopyToHeir(ctx context.Context, s topology.Shard) error {
	if _, err := d.step(ctx, *s.Heir, schema...); err != nil {
		return err
	}
	// Nobody waits for this, which may be most of the shard.
	catchUpUsage, err := d.copyUsageAhead(ctx, s)
	if err != nil {
		return err
	}
	span, err := d.step(ctx, s.System, serialSchema, termsSchema, recoveredSchema, shrinkSpan(s.Cut),
		hrana.SQL(`SELECT not_before, `+lastSerial+` FROM span`))
	if err != nil {
		return err
	}
	if err := d.copyTable(ctx, s, "databases", "name", ""); err != nil {
		return err
	}
	if err := d.copyTable(ctx, s, "deletions", "id", 0); err != nil {
		return err
	}
	if err := d.copyTable(ctx, s, "terms", "key", ""); err != nil {
		return err
	}
	if err := d.copyTable(ctx, s, "recovered", "name", ""); err != nil {
		return err
	}
	if err := catchUpUsage(); err != nil {
		return err
	}
	if err := d.copyGaps(ctx, s); err != nil {
		return err
	}
	last := span[len(span)-1].Rows[0]
	_, err = d.step(ctx, *s.Heir, raiseSerial(uint64(last[1].Int)), openSpan(s.To, last[0].Int))
	return err
}

// copyTable copies the heir's part of a table whose first column is its key, from after a value.
func (d *Directory) copyTable(ctx context.Context, s topology.Shard, table, key string,
	after any) error {
	for {
		results, err := d.step(ctx, s.System, hrana.SQL(`SELECT * FROM `+table+`
			WHERE `+key+` > ? AND hash >= ? AND hash < ? ORDER BY 1 LIMIT ?`,
			after, s.Cut, s.To, batch))
		if err != nil || len(results[0].Rows) == 0 {
			return err
		}
		stmts := inserts(table, results[0].Rows)
		if _, err := d.step(ctx, *s.Heir, stmts...); err != nil {
			return err
		}
		after = stmts[len(stmts)-1].Args[0]
	}
}

func inserts(table string, rows [][]hrana.Value) []hrana.Statement {
	sql := `INSERT OR IGNORE INTO ` + table + ` SELECT ?` + strings.Repeat(", ?", len(rows[0])-1) +
		` WHERE NOT EXISTS (SELECT 1 FROM span)`
	stmts := make([]hrana.Statement, len(rows))
	for i, row := range rows {
		args := make([]any, len(row))
		for j, v := range row {
			switch v.Type {
			case hrana.Integer:
				args[j] = v.Int
			case hrana.Text:
				args[j] = v.Text()
			case hrana.Blob:
				args[j] = v.Bytes
			}
		}
		stmts[i] = hrana.SQL(sql, args...)
	}
	return stmts
}

// Prune drops the rows that s copied to its heir, once the topology names its heir. Skipping it wastes
// space and nothing else.
func (d *Directory) Prune(ctx context.Context, s topology.Shard) error {
	_, err := d.write(ctx, s.System, prune(s.Cut)...)
	return err
}

func prune(from uint64) (stmts []hrana.Statement) {
	stmts = append(stmts, recoveredSchema)
	for _, table := range []string{"databases", "deletions", "terms", "recovered"} {
		stmts = append(stmts, hrana.SQL(`DELETE FROM `+table+` WHERE hash >= ?`, from))
	}
	return stmts
}
