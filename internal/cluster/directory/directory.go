// Package directory maps names to databases. It is the truth about which databases exist, and a
// hint about where they are.
//
// The rows live in Flotilla's own replicated databases, sharded by the hash of the name. Every
// read is linearizable. Every write is a compare-and-swap on the row's group id, so it may be
// repeated, and is until it is answered or its context ends.
//
// A name's row goes round Creating, Live, Gone. The row is written before any replica is made, and
// group ids are never reused. So a group that is not listed will not serve again. But only a tombstone
// in its [Deletion] proves that its replicas are garbage, since a rebuilt shard may have missed it.
package directory

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/flotilla-db/flotilla/internal/cluster/systemsql"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/format"
	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/internal/multiraft/membership"
)

// schema is that of every shard. span holds one row, the end of the hashes that the shard answers
// for. It only ever shrinks, and it fences off nodes whose topology predates a split. Its
// not_before is the highest of the rows that were dropped. freed numbers the rows that are Gone.
var schema = []hrana.Statement{
	hrana.SQL(`CREATE TABLE IF NOT EXISTS span (
		one PRIMARY KEY CHECK (one = 1), below INTEGER, not_before INTEGER NOT NULL)`),
	hrana.SQL(`CREATE TABLE IF NOT EXISTS databases (
		name       TEXT PRIMARY KEY,
		hash       INTEGER NOT NULL,
		id         INTEGER NOT NULL,
		state      INTEGER NOT NULL,
		nodes      TEXT NOT NULL,
		nodes_at   INTEGER NOT NULL DEFAULT 0,
		owner      TEXT NOT NULL,
		not_before INTEGER NOT NULL DEFAULT 0,
		migrated   INTEGER NOT NULL DEFAULT 0,
		refused    INTEGER NOT NULL DEFAULT 0,
		refusal    TEXT NOT NULL DEFAULT '',
		rescues    INTEGER NOT NULL DEFAULT 0,
		freed      INTEGER NOT NULL DEFAULT 0,
		noted      INTEGER NOT NULL DEFAULT 0
	) WITHOUT ROWID`),
	hrana.SQL(`CREATE INDEX IF NOT EXISTS creating ON databases (name) WHERE state = 1`),
	hrana.SQL(`CREATE INDEX IF NOT EXISTS gone ON databases (freed) WHERE state = 0`),
	hrana.SQL(deletionsSchema),
	hrana.SQL(`CREATE INDEX IF NOT EXISTS in_order ON deletions (number)`),
	serialSchema,
	termsSchema,
	recoveredSchema,
}

// owned is the condition under which a shard answers for a row. Every statement on a table of
// rows needs it: other rows have moved to an heir.
const owned = `hash < (SELECT below FROM span)`

// within stands for owned in a statement on all of a shard's rows.
func within(s topology.Shard) string { return fmt.Sprint("hash < ", s.To) }

// State is where a name is in its life.
type State int

// The states of a name. The values are stored.
const (
	Gone State = iota // or never used
	Creating
	Live
)

// Entry is a name's row.
type Entry struct {
	Name  string
	Group uint64
	State State
	Nodes []string
	// NodesAt is the rank of the configuration that Nodes is from. An older hint never replaces a
	// newer.
	NodesAt uint64
	// Owner is the node that is creating the database, or marks the call that deleted it.
	Owner string
	// NotBefore revokes the tokens issued before it, in Unix microseconds. It only ever rises, also
	// when the name passes to another database.
	NotBefore int64
	Schema    Schema
	// Noted changes whenever Schema is written, so that a note from before then can be told.
	Noted int64
	// Rescues is the topology's count when the group got the name. While that stays the same, the row
	// has missed no revocation.
	Rescues int
	// Serial is for a group that is about to be founded, and is set only by the calls that precede that.
	Serial uint64
}

// ID identifies what has the name: a database, or else the vacancy that the last one has left. It
// is never zero, and never returns once a database has been published or deleted.
func (e Entry) ID() uint64 {
	if e.State == Live {
		return e.Group
	}
	return uint64(e.NotBefore) + 1 // each publication raises it, and no failed creation does
}

const columns = `name, id, state, nodes, nodes_at, owner, not_before, migrated, refused, refusal,
	rescues, noted`

func entries(r hrana.Result) []Entry {
	es := make([]Entry, len(r.Rows))
	for i, row := range r.Rows {
		es[i] = Entry{
			Name: row[0].Text(), Group: uint64(row[1].Int), State: State(row[2].Int),
			Nodes: strings.Fields(row[3].Text()), NodesAt: uint64(row[4].Int),
			Owner: row[5].Text(), NotBefore: row[6].Int,
			Schema: Schema{row[7].Int, row[8].Int, row[9].Text()}, Rescues: int(row[10].Int),
			Noted: row[11].Int,
		}
	}
	return es
}

// Cluster is what the directory needs of the node it runs on.
type Cluster interface {
	// Topology returns the node's copy of the topology.
	Topology() *topology.Topology
	// Outdated reports that the copy has led to the wrong shard. It does not block.
	Outdated()
	// Open returns a way to run SQL on a system database.
	Open(topology.System) systemsql.DB
}

// Directory is a client of all shards. It keeps no state.
type Directory struct {
	cluster Cluster
	// only, if set, limits the calls that go to every shard.
	only func(topology.Shard) bool
	// staying limits them to the part of each that is not being handed to an heir.
	staying bool
	// remembered is rememberedEnds, except in tests.
	remembered int
}

// New returns a directory client.
func New(c Cluster) *Directory { return &Directory{cluster: c, remembered: rememberedEnds} }

// InCell returns a client whose lists and counts cover only the names of one cell. It leaves out
// those that a split is handing over, so that it goes on working if the split stalls.
func (d *Directory) InCell(cell int) *Directory {
	inCell := d.limited(func(s topology.Shard) bool { return s.Cell == cell })
	inCell.staying = true
	return inCell
}

func (d *Directory) limited(only func(topology.Shard) bool) *Directory {
	limited := *d
	limited.only = only
	return &limited
}

func (d *Directory) shards() []topology.Shard {
	all := d.cluster.Topology().Shards
	if d.only == nil {
		return all
	}
	all = slices.DeleteFunc(slices.Clone(all), func(s topology.Shard) bool { return !d.only(s) })
	for i, s := range all {
		if d.staying && s.Heir != nil {
			all[i].To = s.Cut
		}
	}
	return all
}

// Init makes a new shard ready for use. It may be repeated.
func (d *Directory) Init(ctx context.Context, s topology.Shard) error {
	_, err := d.write(ctx, s.System, append(slices.Clip(schema), openSpan(s.To, 0))...)
	return err
}

func openSpan(below uint64, notBefore int64) hrana.Statement {
	return hrana.SQL(`INSERT OR IGNORE INTO span VALUES (1, ?, ?)`, below, notBefore)
}

func shrinkSpan(below uint64) hrana.Statement {
	return hrana.SQL(`UPDATE span SET below = min(below, ?)`, below)
}

var (
	errMoved    = fmt.Errorf("%w: that part of the directory is moving", systemsql.ErrNotApplied)
	errNoAnswer = fmt.Errorf("%w: the directory does not answer", systemsql.ErrNotApplied)
)

// try runs a transaction on a shard once, and checks that the shard answers for the hash last. If not, the
// results come with errMoved.
func (d *Directory) try(ctx context.Context, s topology.Shard, last uint64,
	stmts []hrana.Statement) ([]hrana.Result, error) {
	results, err := d.cluster.Open(s.System).Transaction(ctx,
		append([]hrana.Statement{hrana.SQL(`SELECT below FROM span`)}, stmts...)...)
	if err != nil {
		return nil, err
	}
	if span := results[0].Rows; len(span) == 0 || uint64(span[0][0].Int) <= last {
		d.cluster.Outdated()
		return results[1:], errMoved
	}
	return results[1:], nil
}

// OnShardOf runs idempotent statements as one transaction on the shard that holds a name.
func (d *Directory) OnShardOf(ctx context.Context, name string, stmts ...hrana.Statement) (
	results []hrana.Result, err error) {
	err = systemsql.Retry(ctx, func() error {
		results, err = d.try(ctx, d.cluster.Topology().ShardFor(name), topology.Hash(name), stmts)
		return err
	})
	return results, err
}

// change runs writes on a name's row, and returns the row as they left it.
func (d *Directory) change(ctx context.Context, name string, writes ...hrana.Statement) (
	Entry, error) {
	results, err := d.OnShardOf(ctx, name, append(writes, readRow(name))...)
	if err != nil {
		return Entry{}, err
	}
	return entryOf(name, results[len(writes)]), nil
}

func readRow(name string) hrana.Statement {
	return hrana.SQL(`SELECT `+columns+` FROM databases WHERE name = ?`, name)
}

func entryOf(name string, row hrana.Result) Entry {
	if found := entries(row); len(found) > 0 {
		return found[0]
	}
	return Entry{Name: name}
}

// Get returns a name's row. A name that was never used, or not for long, is Gone with Group 0.
func (d *Directory) Get(ctx context.Context, name string) (Entry, error) {
	e, err := d.change(ctx, name)
	return e, systemsql.Harmless(err)
}

// Find is Get for a caller that may as well go by a cache. So it takes a Live row from a shard that has
// begun to hand it over, and no call on a database waits for a split.
func (d *Directory) Find(ctx context.Context, name string) (e Entry, err error) {
	err = systemsql.Retry(ctx, func() error {
		results, err := d.try(ctx, d.cluster.Topology().ShardFor(name), topology.Hash(name), []hrana.Statement{readRow(name)})
		if results != nil {
			if e = entryOf(name, results[0]); e.State == Live {
				return nil
			}
		}
		return err
	})
	return e, systemsql.Harmless(err)
}

// Reserve takes a free name for a group that owner is about to create. It returns the row, which
// names another group if the name was not free.
func (d *Directory) Reserve(ctx context.Context, name string, group uint64, owner string) (
	Entry, error) {
	t := d.cluster.Topology()
	return d.draw(ctx, name, hrana.SQL(`
		INSERT INTO databases (name, hash, id, state, nodes, owner, rescues, not_before)
		SELECT * FROM (SELECT ?1, ?2 AS hash, ?3, 1, '', ?4, ?5,
			coalesce((SELECT not_before FROM databases WHERE name = ?1), (SELECT not_before FROM span)))
		WHERE `+owned+` AND NOT EXISTS
			(SELECT 1 FROM databases WHERE name = ?1 AND (state != 0 OR id = ?3))
		ON CONFLICT DO UPDATE SET id = ?3, state = 1, nodes = '', nodes_at = 0, owner = ?4,
			migrated = 0, refused = iif(?6, `+lastUnmigrated+`, 0), refusal = '', rescues = ?5`,
		name, topology.Hash(name), group, owner, t.Rescues, t.Allows(format.Fourth)))
}

// Restart passes a reservation from a group whose creation failed to another.
func (d *Directory) Restart(ctx context.Context, name string, old, group uint64) (Entry, error) {
	return d.draw(ctx, name, hrana.SQL(
		`UPDATE databases SET id = ? WHERE name = ? AND id = ? AND state = 1 AND `+owned,
		group, name, old))
}

// Publish makes a reserved group Live, unless the reservation was abandoned. Unless migrated is zero, it is that of its [Schema].
func (d *Directory) Publish(ctx context.Context, name string, group uint64, nodes []string,
	notBefore, migrated int64) (Entry, error) {
	return d.change(ctx, name, hrana.SQL(`UPDATE databases
		SET state = 2, nodes = ?, owner = '', refused = 0, not_before = max(not_before, ?),
			migrated = coalesce(nullif(?, 0), migrated)
		WHERE name = ? AND id = ? AND state = 1 AND `+owned,
		strings.Join(nodes, " "), notBefore, migrated, name, group))
}

// Revoke raises the NotBefore of a Live group, provided that it is still old or that old is zero.
func (d *Directory) Revoke(ctx context.Context, name string, group uint64, old, notBefore int64) (
	Entry, error) {
	return d.change(ctx, name, hrana.SQL(`UPDATE databases SET not_before = max(not_before, ?)
		WHERE name = ? AND id = ? AND state = 2 AND ? IN (0, not_before) AND `+owned,
		notBefore, name, group, old))
}

// Abandon frees a name that is still reserved for the group. Anyone may, at any time: the creator
// finds out when it publishes.
func (d *Directory) Abandon(ctx context.Context, name string, group uint64) (Entry, error) {
	return d.end(ctx, name, hrana.SQL(`UPDATE databases SET state = 0, owner = '', freed = `+lastFreed+` + 1
		WHERE name = ? AND id = ? AND state = 1 AND `+owned, name, group))
}

// Free releases the name of a group, and records its [Deletion]. The first caller with a mark leaves
// it there, and in Owner while the name stays free, so that of several deletions one succeeds.
func (d *Directory) Free(ctx context.Context, name string, group uint64, tombstone *membership.Config,
	notBefore int64, mark string) (Entry, error) {
	writes := free(name, group, tombstone, notBefore, mark)
	e, err := d.end(ctx, name, writes...)
	if LacksTable(err) { // a CREATE has every statement compiled anew, even if the table exists
		e, err = d.end(ctx, name, append([]hrana.Statement{termsSchema}, writes...)...)
	}
	return e, err
}

// free needs termsSchema.
func free(name string, group uint64, tombstone *membership.Config, notBefore int64,
	mark string) []hrana.Statement {
	return []hrana.Statement{
		recordDeletion(name, group, tombstone, mark), forgetTerms(group),
		hrana.SQL(`UPDATE databases
			SET state = 0, nodes = '', owner = ?, not_before = max(not_before, ?), freed = `+lastFreed+` + 1
			WHERE name = ? AND id = ? AND owner = '' AND `+owned, mark, notBefore, name, group),
	}
}

// write runs idempotent statements on a system database whatever its span.
func (d *Directory) write(ctx context.Context, s topology.System, stmts ...hrana.Statement) (
	results []hrana.Result, err error) {
	err = systemsql.Retry(ctx, func() error {
		results, err = d.cluster.Open(s).Transaction(ctx, stmts...)
		return err
	})
	return results, err
}
