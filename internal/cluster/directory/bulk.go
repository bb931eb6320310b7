package directory

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/flotilla-db/flotilla/internal/cluster/systemsql"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/cluster/work"
	"github.com/flotilla-db/flotilla/internal/hrana"
)

const (
	// fanOut bounds the shards that one call talks to at once; the rest wait.
	fanOut = 32
	// batch bounds the names in one transaction, which holds up the shard's lookups.
	batch = 500
	// availableWithin outlasts an election.
	availableWithin = 4 * time.Second
)

// onEach runs an idempotent statement on every shard, given the condition for its rows, and returns
// each shard's results. Together the shards answered for every name exactly once.
func (d *Directory) onEach(ctx context.Context, build func(own string) hrana.Statement) (
	results [][]hrana.Result, err error) {
	err = systemsql.Retry(ctx, func() error {
		shards := d.shards()
		results = make([][]hrana.Result, len(shards))
		var g errgroup.Group
		g.SetLimit(fanOut)
		for i, s := range shards {
			g.Go(func() (err error) {
				stmts := []hrana.Statement{build(within(s))}
				if results[i], err = d.try(ctx, s, s.To-1, stmts); err != nil {
					return fmt.Errorf("the directory in cell %d: %w", s.Cell, err)
				}
				return nil
			})
		}
		return g.Wait()
	})
	return results, err
}

// Shards returns the shards, as this node now knows them.
func (d *Directory) Shards() []topology.Shard { return d.shards() }

// InShard returns a client whose lists and counts cover only the names that stay with one shard.
func (d *Directory) InShard(s topology.Shard) *Directory {
	inShard := d.limited(func(other topology.Shard) bool { return other.Group == s.Group })
	inShard.staying = true
	return inShard
}

// OnShard runs one transaction on tables that another package keeps in a shard. It fails unless the
// shard still answers for all of the names that s gives it. A split copies no such table.
func (d *Directory) OnShard(ctx context.Context, s topology.Shard, stmts ...hrana.Statement) (
	[]hrana.Result, error) {
	return d.try(ctx, s, s.To-1, stmts)
}

// List returns the first limit Live entries whose names follow after, and whether there are more.
func (d *Directory) List(ctx context.Context, after string, limit int) ([]Entry, bool, error) {
	return d.listWhere(ctx, "true", after, limit)
}

// ListAvailable is List for the shards that answer now. It also returns the others.
func (d *Directory) ListAvailable(ctx context.Context, after string, limit int) (
	_ []Entry, more bool, silent []topology.Shard, _ error) {
	shards := d.shards()
	failed := make([]bool, len(shards))
	work.Each(shards, len(shards), func(i int, s topology.Shard) {
		ctx, cancel := context.WithTimeout(ctx, availableWithin)
		defer cancel()
		failed[i] = d.probe(ctx, s) != nil
	})
	for i, s := range shards {
		if failed[i] {
			silent = append(silent, s)
		}
	}
	entries, more, err := d.limited(func(s topology.Shard) bool {
		return !slices.ContainsFunc(silent, func(other topology.Shard) bool {
			return other.From <= s.From && s.From < other.To
		})
	}).List(ctx, after, limit)
	return entries, more, silent, err
}

// probe returns nil once all of a shard's names are answered for, be it by the shards that it has split into.
func (d *Directory) probe(ctx context.Context, whole topology.Shard) error {
	parts := d.limited(func(s topology.Shard) bool { return whole.From <= s.From && s.From < whole.To })
	_, err := parts.onEach(ctx, func(string) hrana.Statement { return hrana.SQL(`SELECT 1`) })
	return err
}

// On is List for the databases that are hinted to be on a node.
func (d *Directory) On(ctx context.Context, node, after string, limit int) ([]Entry, bool, error) {
	word := fmt.Sprintf("CAST(x'%x' AS TEXT)", " "+node+" ")
	return d.listWhere(ctx, "instr(' ' || nodes || ' ', "+word+")", after, limit)
}

// listWhere is List for the entries that meet an SQL condition.
func (d *Directory) listWhere(ctx context.Context, condition, after string, limit int) (
	[]Entry, bool, error) {
	// Names fall on shards at random, so a little over its share from each is nearly always enough.
	each := min(limit+1, 2*limit/max(len(d.shards()), 1)+16)
	var page []Entry
	for {
		shards, err := d.onEach(ctx, func(own string) hrana.Statement {
			return hrana.SQL(`SELECT `+columns+` FROM databases
				WHERE name > ? AND state = 2 AND `+condition+` AND `+own+`
				ORDER BY name LIMIT ?`, after, each)
		})
		if err != nil {
			return nil, false, systemsql.Harmless(err)
		}
		var found []Entry
		horizon := "" // no shard has kept back a name up to here; "" if none has kept back any
		for _, results := range shards {
			es := entries(results[0])
			found = append(found, es...)
			if len(es) == each && (horizon == "" || es[each-1].Name < horizon) {
				horizon = es[each-1].Name
			}
		}
		found = slices.DeleteFunc(found, func(e Entry) bool {
			return horizon != "" && e.Name > horizon
		})
		slices.SortFunc(found, func(a, b Entry) int { return cmp.Compare(a.Name, b.Name) })
		page = append(page, found...)
		if len(page) > limit || horizon == "" {
			return page[:min(limit, len(page))], len(page) > limit, nil
		}
		after, each = horizon, min(limit+1, 2*each) // some shard is wider than the rest
	}
}

// Reservations returns the names that are being created, up to a batch from each shard.
func (d *Directory) Reservations(ctx context.Context) ([]Entry, error) {
	shards, err := d.onEach(ctx, func(own string) hrana.Statement {
		return hrana.SQL(`SELECT `+columns+` FROM databases
			WHERE state = 1 AND `+own+` LIMIT ?`, batch)
	})
	if err != nil {
		return nil, err
	}
	var found []Entry
	for _, results := range shards {
		found = append(found, entries(results[0])...)
	}
	return found, nil
}

// GetMany returns the rows of names. It tries each shard once, and leaves out the names of those
// that did not answer.
func (d *Directory) GetMany(ctx context.Context, names []string) map[string]Entry {
	found := make(map[string]Entry, len(names))
	inBatches(ctx, d, names, func(name string) string { return name },
		func(names []string) []hrana.Statement {
			list, _ := json.Marshal(names)
			return []hrana.Statement{hrana.SQL(`SELECT `+columns+` FROM databases
				WHERE name IN (SELECT value FROM json_each(?))`, string(list))}
		},
		func(names []string, results []hrana.Result) {
			for _, name := range names {
				found[name] = Entry{Name: name}
			}
			for _, e := range entries(results[0]) {
				found[e.Name] = e
			}
		})
	return found
}

// Hint records where groups live: the Nodes and NodesAt of each entry. It tries each shard once.
// For each group whose shard answered, it returns the nodes that were hinted before.
func (d *Directory) Hint(ctx context.Context, hints []Entry) map[uint64][]string {
	const row = ` WHERE name = ?1 AND id = ?2 AND state = 2 AND nodes_at <= ?3 AND ` + owned
	before := make(map[uint64][]string, len(hints))
	inBatches(ctx, d, hints, func(e Entry) string { return e.Name },
		func(hints []Entry) (stmts []hrana.Statement) {
			for _, e := range hints {
				stmts = append(stmts,
					hrana.SQL(`SELECT nodes FROM databases`+row, e.Name, e.Group, e.NodesAt),
					hrana.SQL(`UPDATE databases SET nodes_at = ?3, nodes = ?4`+row,
						e.Name, e.Group, e.NodesAt, strings.Join(e.Nodes, " ")))
			}
			return stmts
		},
		func(hints []Entry, results []hrana.Result) {
			for i, e := range hints {
				before[e.Group] = nil
				for _, row := range results[2*i].Rows {
					before[e.Group] = strings.Fields(row[0].Text())
				}
			}
		})
	return before
}

// inBatches sorts items by shard, runs a transaction for each batch of them, and passes those that
// were answered to done. It is for background work, and runs one transaction at a time.
func inBatches[T any](ctx context.Context, d *Directory, items []T, name func(T) string,
	build func([]T) []hrana.Statement, done func([]T, []hrana.Result)) {
	t := d.cluster.Topology()
	byEnd := map[uint64][]T{}
	for _, item := range items {
		s := t.ShardFor(name(item))
		// The names that stay with a shard must not wait for its split.
		if s.Heir != nil && topology.Hash(name(item)) < s.Cut {
			s.To = s.Cut
		}
		byEnd[s.To] = append(byEnd[s.To], item)
	}
	for end, items := range byEnd {
		s := t.ShardFor(name(items[0]))
		for part := range slices.Chunk(items, batch) {
			results, err := d.try(ctx, s, end-1, build(part))
			if err != nil {
				break
			}
			done(part, results)
		}
	}
}
