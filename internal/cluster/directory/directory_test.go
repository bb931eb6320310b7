package directory

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/flotilla-db/flotilla/internal/cluster/systemsql"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/host"
	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/internal/multiraft"
	"github.com/flotilla-db/flotilla/internal/multiraft/membership"
	"github.com/flotilla-db/flotilla/internal/transport"
)

// node is a cluster of one, with real shards. It loses every fifth answer.
type node struct {
	*Directory
	t         *testing.T
	host      *host.Host
	databases *database.Manager
	top       *topology.Topology
	calls     atomic.Int64
	outdated  func()
}

func (n *node) Topology() *topology.Topology { return n.top }
func (n *node) Outdated()                    { n.outdated() }

func (n *node) Open(s topology.System) systemsql.DB {
	return func(c database.Call, done func(database.Reply)) {
		c.Group = s.Group
		n.databases.Submit(c, func(r database.Reply) {
			if n.calls.Add(1)%5 == 0 && !c.ReadOnly {
				r = database.Reply{Status: database.Unknown}
			}
			done(r)
		})
		n.host.Kick()
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func start(t *testing.T) *node {
	quiet := slog.New(slog.DiscardHandler)
	link := must(transport.Listen(transport.Options{Name: "n", Listen: "127.0.0.1:0",
		Logger: quiet}))
	n := &node{t: t, top: topology.New("test", []topology.Node{{Name: "n"}})}
	n.Directory = New(n)
	n.host = must(host.Open(host.Options{
		Name: "n", FS: must(disk.NewOS(t.TempDir())), Transport: link, Logger: quiet,
	}))
	n.databases = database.NewManager(n.host,
		database.Options{BatonKey: []byte("key"), TempDir: t.TempDir(), Logger: quiet})
	n.host.Start(n.databases.RunRound)
	t.Cleanup(func() { n.databases.Close(); n.host.Close(); link.Close() })
	n.top.Lay(n.found)
	for _, s := range n.top.Shards {
		must(0, n.Init(t.Context(), s))
	}
	return n
}

func (n *node) found() uint64 {
	group := rand.Uint64() >> 1
	config := multiraft.Config{
		Name:    "_shard",
		Members: []multiraft.Member{{Replica: 1, Node: "n", Incarnation: n.host.Incarnation()}},
	}
	return must(group, n.host.Found(n.t.Context(), group, config, nil, true))
}

func (n *node) create(name string, group uint64) {
	must(n.Reserve(n.t.Context(), name, group, "n"))
	must(n.Publish(n.t.Context(), name, group, []string{"a", "b"}, 1, 0))
}

func TestLifeOfAName(t *testing.T) {
	n, ctx := start(t), t.Context()
	expect := func(what string, e Entry, group uint64, state State) Entry {
		t.Helper()
		if e.Group != group || e.State != state {
			t.Fatalf("%s: %+v", what, e)
		}
		return e
	}
	expect("unused", must(n.Get(ctx, "x")), 0, Gone)
	expect("reserved", must(n.Reserve(ctx, "x", 1, "n")), 1, Creating)
	expect("a rival", must(n.Reserve(ctx, "x", 2, "n")), 1, Creating)
	expect("restarted", must(n.Restart(ctx, "x", 1, 3)), 3, Creating)
	expect("a late publication", must(n.Publish(ctx, "x", 1, nil, 1, 0)), 3, Creating)
	expect("abandoned", must(n.Abandon(ctx, "x", 3)), 3, Gone)
	expect("its creator is fenced", must(n.Publish(ctx, "x", 3, nil, 1, 0)), 3, Gone)
	expect("a late reservation", must(n.Reserve(ctx, "x", 3, "n")), 3, Gone)

	n.create("x", 4)
	expect("a late abandonment", must(n.Abandon(ctx, "x", 4)), 4, Live)
	expect("freed by a janitor", must(n.Free(ctx, "x", 4, nil, 100, "")), 4, Gone)
	must(n.Free(ctx, "x", 4, nil, 90, "first"))
	if e := must(n.Free(ctx, "x", 4, nil, 110, "second")); e.Owner != "first" {
		t.Errorf("two deletions both succeeded: %+v", e)
	}
	e := expect("used again", must(n.Reserve(ctx, "x", 5, "n")), 5, Creating)
	if e.NotBefore != 100 {
		t.Errorf("old tokens would open the new database: %+v", e)
	}
	expect("a late deletion", must(n.Free(ctx, "x", 4, nil, 0, "third")), 5, Creating)
}

func (n *node) deletion(name string, group uint64) Deletion {
	d, ok := n.Deletions(n.t.Context(), []Entry{{Name: name, Group: group}})[group]
	if !ok {
		n.t.Fatal("the shard did not answer")
	}
	return d
}

func TestDeletionsOutliveTheName(t *testing.T) {
	n, ctx := start(t), t.Context()
	for group := range uint64(3) {
		n.create("x", group+1)
		must(n.Free(ctx, "x", group+1, nil, 0, ""))
	}
	must(n.Free(ctx, "x", 1, &membership.Config{Deleted: true, Index: 9}, 0, ""))
	must(n.Free(ctx, "x", 1, nil, 0, ""))
	if d := n.deletion("x", 1); !d.Deleted || d.Tombstone == nil || d.Tombstone.Index != 9 {
		t.Errorf("with a tombstone: %+v", d)
	}
	if d := n.deletion("x", 2); !d.Deleted || d.Tombstone != nil {
		t.Errorf("without one: %+v", d)
	}
	must(n.Reserve(ctx, "x", 4, "n"))
	if must(n.Abandon(ctx, "x", 4)); n.deletion("x", 4).Deleted {
		t.Error("an abandoned reservation counts as a deletion")
	}
}

func TestEndsAreRememberedWithinABound(t *testing.T) {
	n, ctx := start(t), t.Context()
	n.remembered = 5
	shard := n.top.Shards[0]
	var names []string
	for i := 0; len(names) < 31; i++ { // all in the half that a split moves
		name := fmt.Sprint("db", i)
		if hash := topology.Hash(name); middle(shard) <= hash && hash < shard.To {
			names = append(names, name)
		}
	}
	n.create(names[30], 99)
	for i, name := range names[:30] {
		if group := uint64(i + 1); i%3 == 1 {
			must(n.Reserve(ctx, name, group, "n"))
			must(n.Abandon(ctx, name, group))
		} else {
			n.create(name, group)
			must(n.Free(ctx, name, group, &membership.Config{Deleted: true}, int64(100-i), "mark"))
		}
	}
	for table, want := range map[string]int64{"deletions": 5, "databases": 6} {
		count := must(n.write(ctx, shard.System, hrana.SQL(`SELECT count(*) FROM `+table)))
		if got := count[0].Rows[0][0].Int; got != want {
			t.Errorf("%s has %d rows", table, got)
		}
	}
	if n.deletion(names[0], 1).Deleted || n.deletion(names[29], 30).Tombstone == nil ||
		must(n.Get(ctx, names[30])).State != Live {
		t.Error("the wrong rows were dropped")
	}

	heir := n.found()
	n.top.Hand(halve(shard), topology.System{Group: heir})
	must(0, n.CopyToHeir(ctx, n.top.Shards[0]))
	n.top.Inherit(heir)
	if e := must(n.Reserve(ctx, names[0], 77, "n")); e.NotBefore < 100 {
		t.Errorf("old tokens would open the new database: %+v", e)
	}
}

func TestOn(t *testing.T) {
	n := start(t)
	n.create("x", 1)
	for node, want := range map[string]int{"a": 1, "b": 1, "ab": 0, "'": 0} {
		if found, _, err := n.On(t.Context(), node, "", 10); err != nil || len(found) != want {
			t.Errorf("on %s: %v, %v", node, found, err)
		}
	}
}

func TestOldHintsLose(t *testing.T) {
	n := start(t)
	n.create("x", 1)
	for _, e := range []Entry{
		{Name: "x", Group: 1, Nodes: []string{"new"}, NodesAt: 9},
		{Name: "x", Group: 1, Nodes: []string{"old"}, NodesAt: 8},
		{Name: "x", Group: 2, Nodes: []string{"other"}, NodesAt: 10},
	} {
		n.Hint(t.Context(), []Entry{e})
	}
	if e := n.GetMany(t.Context(), []string{"x"})["x"]; !slices.Equal(e.Nodes, []string{"new"}) {
		t.Fatalf("%+v", e)
	}
}

func (n *node) list(limit int) (names []string) {
	for after := ""; ; after = names[len(names)-1] {
		page, more, err := n.List(n.t.Context(), after, limit)
		if must(0, err); len(page) > limit || more && len(page) < limit {
			n.t.Fatalf("a page of %d has %d", limit, len(page))
		}
		for _, e := range page {
			names = append(names, e.Name)
		}
		if !more {
			return names
		}
	}
}

// fill creates names that nearly all fall on the first shard, which is the hard case for List.
func (n *node) fill() (names []string) {
	for i := 0; len(names) < 120; i++ {
		if name := fmt.Sprint("db", i); n.top.ShardFor(name).From == 0 || i%40 == 0 {
			n.create(name, uint64(i+1))
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

func TestList(t *testing.T) {
	n := start(t)
	names := n.fill()
	must(n.Reserve(t.Context(), "unfinished", 1, "n"))
	for _, limit := range []int{1, 7, 60, 120, 1000} {
		if got := n.list(limit); !slices.Equal(got, names) {
			t.Errorf("in pages of %d: %v", limit, got)
		}
	}
}

func TestSplit(t *testing.T) {
	n, ctx := start(t), t.Context()
	names := n.fill()
	heir := n.found()
	n.top.Hand(halve(n.top.Shards[0]), topology.System{Group: heir})
	parent := n.top.Shards[0]
	moved := names[slices.IndexFunc(names, func(name string) bool {
		return topology.Hash(name) >= parent.Cut && topology.Hash(name) < parent.To
	})]
	group := must(n.Get(ctx, moved)).Group
	must(n.Free(ctx, moved, 999, &membership.Config{Deleted: true}, 0, "")) // an earlier one of that name
	must(0, n.CopyToHeir(ctx, parent))

	// A node that has not heard of the split can neither read nor write what has moved.
	stale, cancel := context.WithCancel(ctx)
	n.outdated = cancel
	if _, err := n.Get(stale, moved); !errors.Is(err, systemsql.ErrNotApplied) {
		t.Fatalf("the parent answered for a name that has moved: %v", err)
	}
	n.outdated = func() { n.top.Inherit(heir) }
	if e := must(n.Free(ctx, moved, group, nil, 1, "mark")); e.State != Gone {
		t.Fatalf("%+v", e)
	}

	// Nor can a second node that was finishing the same split bring the row back.
	must(0, n.CopyToHeir(ctx, parent))
	names = slices.DeleteFunc(names, func(name string) bool { return name == moved })
	for range 2 {
		if got := n.list(50); !slices.Equal(got, names) {
			t.Fatalf("after the split: %v", got)
		}
		if n.deletion(moved, 999).Tombstone == nil {
			t.Fatal("the split lost a tombstone")
		}
		must(0, n.Prune(ctx, parent))
	}
}

func middle(s topology.Shard) uint64 { return (s.From + s.To) / 2 }

func halve(s topology.Shard) topology.Handover {
	return topology.Handover{Shard: s, Cut: middle(s), Cell: s.Cell}
}

func TestAFreeNameKeepsItsIDWhileRowsAreDropped(t *testing.T) {
	n, ctx := start(t), t.Context()
	n.remembered = 8
	var names []string
	for i := 0; len(names) < 60; i++ {
		if name := fmt.Sprint("db", i); n.top.ShardFor(name).From == 0 {
			names = append(names, name)
		}
	}
	first := must(n.Identify(ctx, names[0])).ID()
	for i := 0; i < len(names); i += 2 {
		id, group := must(n.Identify(ctx, names[i])).ID(), uint64(i+1)
		n.create(names[i+1], group+1)
		must(n.Free(ctx, names[i+1], group+1, nil, int64(100+i), ""))
		if got := must(n.Reserve(ctx, names[i], group, "n")).ID(); got != id {
			t.Fatalf("after %d ends, a name that nobody used went from id %d to %d", i, id, got)
		}
		must(n.Publish(ctx, names[i], group, nil, int64(id), 0))
		must(n.Free(ctx, names[i], group, nil, 0, ""))
	}
	if must(n.Identify(ctx, names[0])).ID() == first {
		t.Error("a name has the id again that it had before it was used")
	}
}

func TestAStalledSplitStopsOnlyTheNamesThatMove(t *testing.T) {
	n := start(t)
	names := n.fill()
	n.top.Hand(halve(n.top.Shards[0]), topology.System{Group: n.found()})
	parent := n.top.Shards[0]
	must(n.write(t.Context(), parent.System, shrinkSpan(parent.Cut)))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	n.outdated = func() {}
	found := n.GetMany(ctx, names)
	n.outdated = cancel
	behind, _, err := n.InCell(parent.Cell).Behind(ctx, 1, nil, "", 1000)
	if err != nil {
		t.Error(err)
	}
	for _, name := range names {
		hash := topology.Hash(name)
		stays := hash < parent.Cut || hash >= parent.To
		_, read := found[name]
		listed := slices.ContainsFunc(behind, func(e Entry) bool { return e.Name == name })
		if read != stays || listed != stays {
			t.Fatalf("%s stays: %v, is read: %v, is listed: %v", name, stays, read, listed)
		}
	}
	if _, _, err := n.List(ctx, "", 1000); err == nil {
		t.Error("a list without the names that move passes for whole")
	}
}

func TestANoteFromBeforeARescueIsDropped(t *testing.T) {
	n, ctx := start(t), t.Context()
	n.create("x", 1)
	note := func(e Entry) int64 {
		e.Schema.Migrated = 7
		n.NoteSchemas(ctx, []Entry{e})
		return must(n.Get(ctx, "x")).Schema.Migrated
	}
	for range 2 {
		before := must(n.Draw(ctx, "x"))
		next := before
		next.Group++
		after := must(n.Succeed(ctx, before.Group, next))
		if note(before) != 0 {
			t.Fatal("the rescued database counts as migrated")
		}
		if note(after) != 7 {
			t.Fatal("a note from after the rescue was dropped")
		}
	}
}
