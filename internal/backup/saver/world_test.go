package saver

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/flotilla-db/flotilla/internal/backup"
	"github.com/flotilla-db/flotilla/internal/backup/store"
	"github.com/flotilla-db/flotilla/internal/commit"
	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/multiraft/membership"
	"github.com/flotilla-db/flotilla/internal/pages"
)

// A world has real savers, deltas and files, on a simulated clock and a model of replication.
type world struct {
	t   *testing.T
	rng *rand.Rand
	dir string
	// routes has a link to dir for each node that may lose it alone.
	routes  map[int]string
	archive *backup.Archive

	mu              sync.Mutex
	groups          []*group
	nodes           []*node
	pins            int
	keep            time.Duration
	ahead           time.Duration // of the clock that stamps changes
	unsound         bool          // every drill finds that
	ended           bool          // the directory has no database
	spare           int64         // on each disk
	cells           bool          // each node is a cell of its own
	seenUp, removed string        // a node each; the others seem down
	stuck           bool          // no file or log can be read
	barred          bool          // savers begin so
	oldLeaders      bool
	fifth           bool          // the cluster has that version
	mendTime        time.Duration // that each read of a log takes, which counts as part of its upload
	planTime        time.Duration // that each look at a chain takes
}

// A group is one database, which every node has.
type group struct {
	backup.Database
	store  *pages.Store
	head   *pages.Head
	leader int
	at     commit.Position
	// changes are all that there have been. The log has those after checkpoint.
	changes    []commit.Change
	checkpoint commit.Position
	elections  map[uint64]uint64 // the term that began at each index
	forgotten  uint64            // the entries that a rollback has taken, which the store still counts
	// moved says that only its leader's log is so short.
	moved bool
}

type node struct {
	*world
	*Saver
	number    int
	buffer    *commit.Buffer
	spool     string
	dead      bool
	left      bool // every group has moved away
	retention commit.Retention
	released  uint64 // of group 1
	// believes, unless it is nil, is what it takes its replicas to be.
	believes []Replica
	stop     func()
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// newWorld must run in a bubble of package synctest.
func newWorld(t *testing.T, seed uint64, nodes, groups int) *world {
	w := &world{t: t, rng: rand.New(rand.NewPCG(seed, 0)), dir: t.TempDir(), spare: 1 << 40, keep: 30 * day}
	t.Cleanup(synctest.Wait) // a job may still be writing when its saver has stopped
	bucket, err := store.Parse("file://" + w.dir)
	must(t, err)
	w.archive, err = backup.Create(t.Context(), bucket, nil)
	must(t, err)
	fs := disk.NewMem(nil)
	pool := pages.NewPool(fs, pages.Options{})
	for i := range groups {
		name := fmt.Sprint("db", i)
		must(t, fs.MkdirAll(name))
		stage, err := pool.Stage(name)
		must(t, err)
		version, err := stage.Finish()
		must(t, err)
		must(t, pool.Install(name, name, version))
		g := &group{Database: backup.Database{Name: name, Group: uint64(i + 1)}, store: pool.Store(name, name, pages.Position{})}
		g.head, g.elections = g.store.Head(), map[uint64]uint64{}
		w.groups = append(w.groups, g)
		w.elect(g, i%nodes)
	}
	w.nodes = make([]*node, nodes)
	for i := range nodes {
		w.start(i)
	}
	time.Sleep(time.Second)
	return w
}

func (w *world) start(number int) *node { return w.startWith(number, w.t.TempDir()) }

func (w *world) startWith(number int, spoolDir string) *node {
	n := &node{world: w, number: number, spool: spoolDir}
	spool, err := disk.NewOS(n.spool)
	must(w.t, err)
	location, err := store.Parse(strings.Replace(w.archive.Location().String(), w.dir, cmp.Or(w.routes[number], w.dir), 1))
	must(w.t, err)
	n.Saver = New(Options{
		Archive: location, Node: fmt.Sprint("n", number), Source: (*nodeSource)(n), Log: slog.New(slog.DiscardHandler),
		SpoolLimit: 1 << 20, Spare: (*nodeSource)(n).spare, Barred: w.barred, OldLeaders: (*nodeSource)(n).hasOldLeaders,
		AllowsFifth: (*nodeSource)(n).allowsFifth,
		Spool:       backup.SpoolDisk{FS: spool, Pacer: pages.FlatOut{}, Guard: func(w io.Writer) io.Writer { return w }},
	})
	ctx, cancel := context.WithCancel(w.t.Context())
	done := make(chan struct{})
	n.stop = func() { cancel(); <-done }
	w.t.Cleanup(n.stop)
	w.mu.Lock()
	defer w.mu.Unlock()
	w.nodes[number] = n
	go func() { n.Run(ctx); close(done) }()
	return n
}

// crash loses a node's buffer and spool, passes its databases on, and starts it again.
func (w *world) crash(number int) {
	n := w.nodes[number]
	w.mu.Lock()
	n.dead = true
	w.mu.Unlock()
	n.Saver.buffer.Take()
	must(w.t, os.Rename(n.spool, filepath.Join(w.t.TempDir(), "lost")))
	n.stop()
	for _, g := range w.groups {
		if g.leader == number {
			w.elect(g, (number+1)%len(w.nodes))
		}
	}
	w.start(number)
}

func (w *world) elect(g *group, leader int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	g.leader, g.at.Term, g.at.Index = leader, g.at.Term+1, g.at.Index+1
	g.elections[g.at.Index] = g.at.Term
}

// write changes some bytes, and lets a moment pass on either side.
func (w *world) write(g *group, size int) {
	data := make([]byte, size)
	for i := range data {
		data[i] = byte(w.rng.Uint32())
	}
	w.writeAt(g, data, w.rng.Int64N(20_000))
}

func (w *world) writeAt(g *group, data []byte, offset int64) {
	time.Sleep(time.Millisecond)
	defer time.Sleep(time.Millisecond)
	w.mu.Lock()
	defer w.mu.Unlock()
	_, err := g.head.WriteAt(data, offset)
	must(w.t, err)
	from, c := g.at, commit.Change{Delta: bytes.Clone(g.head.Seal())}
	g.store.Commit(g.forgotten+g.at.Index+1, c.Delta)
	g.at.Index, g.at.Time, g.at.File = g.at.Index+1, time.Now().Add(w.ahead).UnixMicro(), g.store.Version()
	g.at.Changed = g.at.Index
	c.Position = g.at
	g.changes = append(g.changes, c)
	if b := w.nodes[g.leader].buffer; b != nil {
		b.Add(g.Group, g.Name, from, c)
	}
}

func (w *world) freeLog(g *group) {
	w.mu.Lock()
	defer w.mu.Unlock()
	g.checkpoint = g.at
}

// outage takes the store away until the result is called.
func (w *world) outage() (end func()) {
	must(w.t, os.Rename(w.dir, w.dir+".away"))
	return func() { must(w.t, os.Rename(w.dir+".away", w.dir)) }
}

// state returns the worst of the nodes' states, and their reports summed up.
func (w *world) state() (worst State, sum Report) {
	worst = OK
	for _, n := range w.nodes {
		r := n.Report(w.t.Context())
		sum.Lag, sum.Gaps, sum.Problems = max(sum.Lag, r.Lag), sum.Gaps+r.Gaps, append(sum.Problems, r.Problems...)
	}
	for _, p := range sum.Problems {
		if p.State.Compare(worst) > 0 {
			worst = p.State
		}
	}
	return worst, sum
}

func (w *world) want(state State) Report {
	w.t.Helper()
	got, r := w.state()
	if got != state {
		w.t.Fatalf("the backup is %s, want %s: %+v", got, state, r)
	}
	return r
}

// restorable reports whether a state can be restored, and fails the test if it is restored wrongly.
func (w *world) restorable(packs *backup.Packs, g *group, at backup.At, want pages.Version) bool {
	w.t.Helper()
	f, err := disk.NewMem(nil).Open("file", disk.Create)
	must(w.t, err)
	if _, err = packs.Restore(w.t.Context(), g.Database, at, time.Time{}, f); errors.As(err, new(*backup.Gap)) {
		return false
	}
	must(w.t, err)
	if got, _ := pages.Measure(f); got != want {
		w.t.Fatalf("%s at %+v is %+v, want %+v", g.Name, at, got, want)
	}
	return true
}

// audit restores every state that a database has had, by time and by bookmark, and counts those that cannot be.
func (w *world) audit(g *group) (missing int) {
	w.t.Helper()
	packs := w.archive.Packs(nil)
	for _, c := range g.changes {
		byTime := w.restorable(packs, g, backup.At{Time: time.UnixMicro(c.Time)}, c.File)
		if !w.restorable(packs, g, backup.At{Bookmark: backup.Bookmark{Group: g.Group, Index: c.Index}}, c.File) || !byTime {
			missing++
		}
	}
	if !w.restorable(packs, g, backup.At{}, g.at.File) {
		w.t.Fatalf("the latest state of %s cannot be restored", g.Name)
	}
	return missing
}

// nodeSource is a node as its saver sees it.
type nodeSource node

var errNotLeader = errors.New("not the leader")

func (n *nodeSource) lock() (unlock func()) {
	n.world.mu.Lock()
	return n.world.mu.Unlock
}

func (n *nodeSource) spare() int64 {
	defer n.lock()()
	return n.world.spare
}

func (n *nodeSource) hasOldLeaders() bool {
	defer n.lock()()
	return n.oldLeaders
}

func (n *nodeSource) allowsFifth() bool {
	defer n.lock()()
	return n.fifth
}

func (n *nodeSource) Near(node string) bool {
	defer n.lock()()
	return !n.cells || node == n.o.Node
}

func (n *nodeSource) leads(g *group) bool { return g.leader == n.number && !n.dead }

func (n *nodeSource) Replicas() (replicas []Replica) {
	defer n.lock()()
	if n.believes != nil || n.left {
		return n.believes
	}
	for _, g := range n.groups {
		r := Replica{Database: g.Database, Current: n.leads(g), Applied: g.at.Index}
		if r.Current {
			r.Position = g.at
			r.Time = time.Now().UnixMicro()
		}
		replicas = append(replicas, r)
	}
	return replicas
}

func (n *nodeSource) Retain(r commit.Retention) {
	defer n.lock()()
	n.retention = r
}

func (n *nodeSource) AskForKey(_ context.Context, answer func([]byte)) {
	unlock := n.lock()
	other := n.nodes[(n.number+1)%len(n.nodes)]
	unlock()
	if sealed := other.SealedKey(); sealed != nil {
		answer(sealed)
	}
}

func (n *nodeSource) Release(indexes map[uint64]uint64) {
	n.set(func() { n.released = max(n.released, indexes[1]) })
}

func (n *nodeSource) AskLeaders(_ context.Context, q Question, answer func(map[uint64]uint64)) {
	unlock := n.lock()
	nodes := slices.Clone(n.nodes)
	unlock()
	for _, other := range nodes {
		answer(other.Answer(q))
	}
}

func (n *nodeSource) Tap(b *commit.Buffer) {
	defer n.lock()()
	n.buffer = b
}

func (n *nodeSource) Pin(_ context.Context, id uint64) (Snapshot, commit.Position, error) {
	defer n.lock()()
	g := n.groups[id-1]
	if !n.leads(g) || n.stuck {
		return nil, g.at, errNotLeader
	}
	at := g.at
	at.Time, n.pins = time.Now().UnixMicro(), n.pins+1
	return g.store.Pin(), at, nil
}

func (n *nodeSource) ReadChanges(ctx context.Context, id, after uint64, _ int) (*commit.Run, error) {
	var takes time.Duration
	if n.set(func() { takes = n.mendTime }); takes > 0 && !sleep(ctx, takes) {
		return nil, ctx.Err()
	}
	defer n.lock()()
	g := n.groups[id-1]
	if n.dead || n.stuck || n.left {
		return nil, errNotLeader
	}
	run := commit.NewRun(id, g.Name, commit.Position{Index: after, Term: g.elections[after]})
	if i := slices.IndexFunc(g.changes, func(c commit.Change) bool { return c.Index == after }); i >= 0 {
		run = commit.NewRun(id, g.Name, g.changes[i].Position)
	}
	if after < g.checkpoint.Index && (!g.moved || n.leads(g)) {
		run = commit.NewRun(id, g.Name, g.checkpoint)
	}
	for _, c := range g.changes {
		if c.Index > run.From.Index {
			run.Add(c)
		}
	}
	return run, nil
}

func (n *nodeSource) MendElsewhere(ctx context.Context, id uint64, head backup.Point) *backup.Object {
	unlock := n.lock()
	other := n.nodes[(n.number+1)%len(n.nodes)]
	left := other.left
	if unlock(); left {
		return nil
	}
	if o, err := other.MendFrom(ctx, id, head); err == nil {
		return o
	}
	return nil
}

func (n *nodeSource) MendFromFormer(ctx context.Context, id uint64, head backup.Point) *backup.Object {
	unlock := n.lock()
	former := slices.DeleteFunc(slices.Clone(n.nodes), func(other *node) bool { return other == nil || !other.left })
	unlock()
	for _, other := range former {
		if o, err := other.MendFrom(ctx, id, head); o != nil && err == nil {
			return o
		}
	}
	return nil
}

func (n *nodeSource) Confirm(_ context.Context, id uint64) error {
	defer n.lock()()
	if !n.leads(n.groups[id-1]) {
		return errNotLeader
	}
	return nil
}

func (n *nodeSource) Document(_ context.Context, db backup.Database) (any, error) {
	return &backup.Settings{Name: db.Name, Config: backup.EncodeSettings(membership.Settings{})}, nil
}

// Keep is asked in the course of each plan.
func (n *nodeSource) Keep() time.Duration {
	var takes time.Duration
	if n.set(func() { takes = n.planTime }); takes > 0 {
		sleep(n.t.Context(), takes)
	}
	defer n.lock()()
	return n.keep
}

func (n *nodeSource) Drill(_ context.Context, fill func(disk.File) error) error {
	f, _ := disk.NewMem(nil).Open("file", disk.Create)
	err := fill(f)
	defer n.lock()()
	if n.unsound {
		return ErrUnsound
	}
	return err
}

func (n *nodeSource) Ended(context.Context, backup.Database) (bool, error) {
	defer n.lock()()
	return n.ended, nil
}

func (n *nodeSource) Standing(node string) (up, removed bool) {
	defer n.lock()()
	return node == n.seenUp, node == n.removed
}

func (n *nodeSource) Conflict(error) {}
func (n *nodeSource) Steward() bool {
	defer n.lock()()
	return n.cells || n.number == 0
}

func (n *nodeSource) Ends(context.Context, uint64, int64) ([]backup.Epitaph, int64, error) {
	return nil, 0, nil
}

func (n *nodeSource) Remains() []Remains { return nil }
