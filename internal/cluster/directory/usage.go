package directory

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster/systemsql"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/cluster/work"
	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/internal/hrana"
)

// DaysKept is of how many days, on which any of its databases was used, a shard keeps the usage. They are
// counted, so that a clock that is far ahead removes nothing.
const DaysKept = 90

// maxShardPages is the size, 2 GiB, from which a shard gives up its oldest day to keep room for names.
const maxShardPages = 1 << 19

// usedDays selects the days that have rows, with one seek for each. The key begins with the day, so
// that a minute's writes touch few pages, and so a name's rows are found day by day.
const usedDays = `WITH RECURSIVE days(d) AS (SELECT min(day) FROM usage
	UNION ALL SELECT (SELECT min(day) FROM usage WHERE day > d) FROM days WHERE d NOTNULL)
	SELECT d FROM days WHERE d NOTNULL`

// countChange lets a split tell which days have changed since it copied them.
const countChange = `INSERT INTO usage_changes VALUES (new.day, 1) ON CONFLICT DO UPDATE SET number = number + 1;`

// usageSchema comes with a shard's first use of it. The triggers work under builds that know nothing of usage, too.
var usageSchema = []hrana.Statement{
	gapsSchema,
	hrana.SQL(`CREATE TABLE IF NOT EXISTS usage (day INTEGER, name TEXT, id INTEGER, tally INTEGER, hash INTEGER,
		size INTEGER, calls INTEGER, written INTEGER, returned INTEGER, cpu INTEGER,
		PRIMARY KEY (day, name, id, tally)) WITHOUT ROWID`),
	hrana.SQL(`CREATE TABLE IF NOT EXISTS sizes (name TEXT PRIMARY KEY, size INTEGER NOT NULL) WITHOUT ROWID`),
	hrana.SQL(`CREATE TRIGGER IF NOT EXISTS usage_rescued AFTER UPDATE OF id ON databases
		WHEN old.state = 2 AND new.state = 2 AND old.id != new.id BEGIN
		UPDATE OR IGNORE usage SET id = new.id WHERE day IN (` + usedDays + `) AND name = old.name AND id = old.id; END`),
	hrana.SQL(`CREATE TABLE IF NOT EXISTS usage_changes (day INTEGER PRIMARY KEY, number INTEGER NOT NULL)`),
	hrana.SQL(`CREATE TRIGGER IF NOT EXISTS usage_added AFTER INSERT ON usage BEGIN ` + countChange + ` END`),
	hrana.SQL(`CREATE TRIGGER IF NOT EXISTS usage_changed AFTER UPDATE ON usage BEGIN ` + countChange + ` END`),
	hrana.SQL(`CREATE TRIGGER IF NOT EXISTS size_ended AFTER UPDATE OF id, state ON databases BEGIN
		DELETE FROM sizes WHERE name = old.name; END`),
	hrana.SQL(`CREATE TRIGGER IF NOT EXISTS size_moved AFTER DELETE ON databases BEGIN
		DELETE FROM sizes WHERE name = old.name; END`),
}

// A Day is one of UTC, counted from 1970.
type Day int64

const secondsPerDay = 24 * 60 * 60

// DayOf returns the day of a moment.
func DayOf(t time.Time) Day { return Day(t.Unix() / secondsPerDay) }

func (d Day) String() string { return time.Unix(int64(d)*secondsPerDay, 0).UTC().Format(time.DateOnly) }

// A Period includes both of its days.
type Period struct{ From, To Day }

func (p Period) condition() string {
	return fmt.Sprintf("day IN (%s AND d BETWEEN %d AND %d)", usedDays, p.From, p.To)
}

// A Tally is what one process has counted of a database on a day. It only grows, so it may be
// recorded any number of times and in any order.
type Tally struct {
	Day   Day
	Name  string
	Group uint64
	// ID is random, and tells it from the others of that database and day.
	ID uint32
	// Size is the largest that was seen.
	Size int64
	database.Usage
}

func (t Tally) row() []any {
	return []any{t.Day, t.Name, t.Group, t.ID, topology.Hash(t.Name), t.Size, t.Calls, t.RowsWritten, t.RowsReturned, t.CPU}
}

func tallies(r hrana.Result) []Tally {
	ts := make([]Tally, len(r.Rows))
	for i, v := range r.Rows {
		ts[i] = Tally{Day(v[0].Int), v[1].Text(), uint64(v[2].Int), uint32(v[3].Int), v[5].Int, database.Usage{
			Calls: v[6].Int, RowsWritten: v[7].Int, RowsReturned: v[8].Int, CPU: time.Duration(v[9].Int),
		}}
	}
	return ts
}

// jsonRows is an argument for json_each.
func jsonRows[T any](items []T, row func(T) []any) string {
	rows := make([][]any, len(items))
	for i, item := range items {
		rows[i] = row(item)
	}
	text, _ := json.Marshal(rows) // of numbers and strings
	return string(text)
}

// heirOfTally is the group that has the tally's usage now. If its own was rescued, that is the name's next one that
// was not.
const heirOfTally = `coalesce((SELECT coalesce(
		(SELECT id FROM deletions WHERE hash = old.hash AND number > old.number AND mark != old.mark ORDER BY number),
		(SELECT id FROM databases WHERE name = j.value->>1))
	FROM deletions old WHERE old.id = j.value->>2 AND old.mark = '` + Rescued + `'), j.value->>2)`

func mergeTallies(ts []Tally) hrana.Statement {
	return hrana.SQL(`INSERT INTO usage SELECT value->>0, value->>1, `+heirOfTally+`, value->>3, value->>4,
		value->>5, value->>6, value->>7, value->>8, value->>9 FROM json_each(?) j WHERE true
		ON CONFLICT DO UPDATE SET size = max(size, excluded.size), calls = max(calls, excluded.calls),
			written = max(written, excluded.written), returned = max(returned, excluded.returned),
			cpu = max(cpu, excluded.cpu)`, jsonRows(ts, Tally.row))
}

// expireUsage removes more rows than a batch adds, if there are any to remove.
var expireUsage = hrana.SQL(`DELETE FROM usage WHERE (day, name, id, tally) IN (
	SELECT day, name, id, tally FROM usage WHERE day = (SELECT min(d) FROM (`+usedDays+`) HAVING count(*) > ?1
		OR count(*) > 2 AND (SELECT page_count - freelist_count FROM pragma_page_count, pragma_freelist_count) > ?2)
	LIMIT ?3)`, DaysKept, maxShardPages, 4*batch)

// RecordUsage tries each shard once, and returns the tallies that it is sure to have recorded.
func (d *Directory) RecordUsage(ctx context.Context, ts []Tally) (recorded []Tally) {
	inBatches(ctx, d, ts, func(t Tally) string { return t.Name },
		func(ts []Tally) []hrana.Statement {
			return append(slices.Clip(usageSchema), mergeTallies(ts), expireUsage)
		},
		func(ts []Tally, _ []hrana.Result) { recorded = append(recorded, ts...) })
	return recorded
}

// A Score is a database, and the number by which it is ranked.
type Score struct {
	Name  string
	Group uint64
	Nodes []string
	Value int64
}

// RecordSizes tries each shard once, and returns the sizes that it is sure to have recorded.
func (d *Directory) RecordSizes(ctx context.Context, sizes []Score) (recorded []Score) {
	inBatches(ctx, d, sizes, func(s Score) string { return s.Name },
		func(sizes []Score) []hrana.Statement {
			return append(slices.Clip(usageSchema), hrana.SQL(`INSERT INTO sizes
				SELECT name, j.value->>2 FROM json_each(?) j CROSS JOIN databases d
				WHERE name = j.value->>0 AND d.id = j.value->>1 AND state = 2
				ON CONFLICT DO UPDATE SET size = excluded.size`,
				jsonRows(sizes, func(s Score) []any { return []any{s.Name, s.Group, s.Value} })))
		},
		func(sizes []Score, _ []hrana.Result) { recorded = append(recorded, sizes...) })
	return recorded
}

// readUsage runs a query on a shard. The schema is not sent with it, which would keep a long one from running on a snapshot.
func (d *Directory) readUsage(ctx context.Context, s topology.Shard, query hrana.Statement) (hrana.Result, error) {
	results, err := d.OnShard(ctx, s, query)
	if LacksTable(err) {
		if _, err = d.OnShard(ctx, s, usageSchema...); err == nil {
			results, err = d.OnShard(ctx, s, query)
		}
	}
	if err != nil {
		return hrana.Result{}, fmt.Errorf("the directory in cell %d: %w", s.Cell, err)
	}
	return results[0], nil
}

// readEach returns the rows of each shard's query together. A query without SQL is not run.
func (d *Directory) readEach(ctx context.Context, query func(topology.Shard) hrana.Statement) (all hrana.Result, _ error) {
	var results []hrana.Result
	err := systemsql.Retry(ctx, func() error {
		shards := d.shards()
		results = make([]hrana.Result, len(shards))
		return work.Parallel(shards, fanOut, func(i int, s topology.Shard) (err error) {
			if q := query(s); q.SQL != "" {
				results[i], err = d.readUsage(ctx, s, q)
			}
			return err
		})
	})
	for _, r := range results {
		all.Rows = append(all.Rows, r.Rows...)
	}
	return all, systemsql.Harmless(err)
}

// Usage returns the sums of the tallies of each database that has any in a period: one for each day, in
// order, or else one for all days.
func (d *Directory) Usage(ctx context.Context, databases []Score, p Period, daily bool) (sums []Tally, _ error) {
	groups := "name, u.id"
	if daily {
		groups += ", day"
	}
	for some := range slices.Chunk(databases, batch) {
		found, err := d.readEach(ctx, func(s topology.Shard) hrana.Statement {
			own := slices.DeleteFunc(slices.Clone(some), func(e Score) bool {
				hash := topology.Hash(e.Name)
				return hash < s.From || hash >= s.To
			})
			if len(own) == 0 {
				return hrana.Statement{}
			}
			return hrana.SQL(`SELECT day, name, u.id, 0, 0, max(size), sum(calls), sum(written), sum(returned), sum(cpu)
				FROM json_each(?) j CROSS JOIN usage u
				WHERE `+p.condition()+` AND name = j.value->>0 AND u.id = j.value->>1
				GROUP BY `+groups+` ORDER BY `+groups, jsonRows(own, func(e Score) []any { return []any{e.Name, e.Group} }))
		})
		if err != nil {
			return nil, err
		}
		sums = append(sums, tallies(found)...)
	}
	return sums, nil
}

// A Measure is what databases can be ranked by.
type Measure string

// The measures.
const (
	BySize  Measure = "size"
	ByCalls Measure = "calls"
	ByCPU   Measure = "cpu"
)

func scores(r hrana.Result) []Score {
	found := make([]Score, len(r.Rows))
	for i, v := range r.Rows {
		found[i] = Score{v[0].Text(), uint64(v[1].Int), strings.Fields(v[2].Text()), v[3].Int}
	}
	return found
}

// Rank returns the first limit Live databases that follow after, the highest first and equal ones by name,
// and whether there are more. Each shard reads all of its names, on a snapshot.
func (d *Directory) Rank(ctx context.Context, by Measure, p Period, after Score, limit int) ([]Score, bool, error) {
	value := `SELECT size FROM sizes WHERE name = d.name`
	if by == ByCalls || by == ByCPU {
		value = `SELECT sum(` + string(by) + `) FROM usage WHERE ` + p.condition() + ` AND name = d.name AND id = d.id`
	}
	found, err := d.readEach(ctx, func(s topology.Shard) hrana.Statement {
		// The inner LIMIT has each value computed once.
		return hrana.SQL(`SELECT * FROM (SELECT name, id, nodes, coalesce((`+value+`), 0) AS score
			FROM databases d WHERE state = 2 AND `+within(s)+` LIMIT -1)
			WHERE score < ?1 OR score = ?1 AND name > ?2 ORDER BY score DESC, name LIMIT ?3`,
			after.Value, after.Name, limit+1)
	})
	ranked := scores(found)
	slices.SortFunc(ranked, func(a, b Score) int {
		return cmp.Or(cmp.Compare(b.Value, a.Value), cmp.Compare(a.Name, b.Name))
	})
	return ranked[:min(limit, len(ranked))], len(ranked) > limit, err
}

// Unsized returns up to limit Live databases of each shard whose size it has not been told. Their Value is -1.
func (d *Directory) Unsized(ctx context.Context, limit int) ([]Score, error) {
	found, err := d.readEach(ctx, func(s topology.Shard) hrana.Statement {
		return hrana.SQL(`SELECT name, id, nodes, -1 FROM databases
			WHERE state = 2 AND `+within(s)+` AND name NOT IN (SELECT name FROM sizes) LIMIT ?`, limit)
	})
	return scores(found), err
}

// Departed returns, in order of id, the first limit deleted databases after an id that were used in a period,
// and whether there are more. Each shard reads all of that period.
func (d *Directory) Departed(ctx context.Context, p Period, after uint64, limit int) ([]Score, bool, error) {
	found, err := d.readEach(ctx, func(s topology.Shard) hrana.Statement {
		// A tally that release 0.1.0 wrote after a rescue repeats what the successor has taken over.
		return hrana.SQL(`SELECT DISTINCT name, id, '', 0 FROM usage u
			WHERE `+p.condition()+` AND id > ? AND `+within(s)+`
			AND NOT EXISTS (SELECT 1 FROM databases WHERE name = u.name AND id = u.id AND state != 0)
			AND NOT EXISTS (SELECT 1 FROM deletions WHERE id = u.id AND mark = ?)
			ORDER BY id LIMIT ?`, after, Rescued, limit+1)
	})
	departed := scores(found)
	slices.SortFunc(departed, func(a, b Score) int { return cmp.Compare(a.Group, b.Group) })
	return departed[:min(limit, len(departed))], len(departed) > limit, err
}

// copyUsageAhead copies the heir's part of a shard's usage while that still changes. Once it no longer does, catchUp
// copies the rest.
func (d *Directory) copyUsageAhead(ctx context.Context, s topology.Shard) (catchUp func() error, _ error) {
	before, err := d.step(ctx, s.System,
		append(slices.Clip(usageSchema), hrana.SQL(`SELECT json_group_array(json_array(day, number)) FROM usage_changes`))...)
	if err != nil {
		return nil, err
	}
	return func() error {
		changed, err := d.step(ctx, s.System, hrana.SQL(`SELECT day FROM usage_changes
			WHERE (day, number) NOT IN (SELECT value->>0, value->>1 FROM json_each(?)) ORDER BY day LIMIT 1`,
			before[len(before)-1].Rows[0][0].Text()))
		if err != nil || len(changed[0].Rows) == 0 {
			return err
		}
		return d.copyUsage(ctx, s, Day(changed[0].Rows[0][0].Int))
	}, d.copyUsage(ctx, s, 0)
}

// copyUsage copies the heir's part of a shard's usage from a day on.
func (d *Directory) copyUsage(ctx context.Context, s topology.Shard, from Day) error {
	for last := (Tally{Day: from}); ; {
		results, err := d.step(ctx, s.System, hrana.SQL(`SELECT * FROM usage
			WHERE (day, name, id, tally) > (?, ?, ?, ?) AND hash >= ? AND hash < ? ORDER BY 1, 2, 3, 4 LIMIT ?`,
			int64(last.Day), last.Name, last.Group, int64(last.ID), s.Cut, s.To, batch))
		if LacksTable(err) {
			return nil
		} else if err != nil || len(results[0].Rows) == 0 {
			return err
		}
		ts := tallies(results[0])
		if _, err := d.step(ctx, *s.Heir, append(slices.Clip(usageSchema), mergeTallies(ts))...); err != nil {
			return err
		}
		last = ts[len(ts)-1]
	}
}

// LacksTable reports whether a statement has failed for want of a table that comes with its first use.
func LacksTable(err error) bool {
	e, ok := errors.AsType[*hrana.Error](err)
	return ok && strings.Contains(e.Message, "no such table")
}
