// Package filestest is a node without Raft, for tests: a log and files on a disk in memory. The test
// says which entries are committed.
package filestest

import (
	"bytes"
	"io"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/multiraft/datadir"
	"github.com/flotilla-db/flotilla/internal/multiraft/entries"
	"github.com/flotilla-db/flotilla/internal/multiraft/load"
	"github.com/flotilla-db/flotilla/internal/multiraft/loop"
	"github.com/flotilla-db/flotilla/internal/multiraft/loop/looptest"
	"github.com/flotilla-db/flotilla/internal/multiraft/membership"
	"github.com/flotilla-db/flotilla/internal/multiraft/wal"
	"github.com/flotilla-db/flotilla/internal/pages"
	"github.com/flotilla-db/flotilla/internal/raftlog"
	"github.com/flotilla-db/flotilla/internal/replica/files"
	"github.com/flotilla-db/flotilla/internal/replica/space"
)

// The node's limits are small, so that tests reach them soon.
const (
	Chunk   = 16 << 10
	Segment = 32 << 10
	Pending = 1 << 20
)

// Node is one boot of a node.
type Node struct {
	T        testing.TB
	Loop     *looptest.Loop
	Disk     *disk.Mem
	Log      *wal.Writer
	Load     *load.Meter
	Space    *space.Ledger
	Files    *files.Scheduler
	Replicas map[uint64]*Replica

	// Busy says that clients keep some other node busy.
	Busy bool
	// LogDamage is what the files have reported of the log.
	LogDamage error
	// Occupied counts the slices of work that have waited their turn among the checkpoints, and Supplied those that have gone ahead.
	Occupied, Supplied int
}

type pacer struct {
	pages.FlatOut
	n *Node
}

func (p pacer) Occupy(work func() error) error {
	p.n.Occupied++
	return work()
}

func (p pacer) Supply(read func() error) error {
	p.n.Supplied++
	return read()
}

// around is all that is around the node's parts.
type around struct{ *Node }

func (a around) AnyBusy() bool        { return a.Busy }
func (a around) Urgent() bool         { return false }
func (a around) AnyAway() bool        { return false }
func (a around) AfterSync()           {}
func (a around) LogDamaged(why error) { a.LogDamage = why }

// BeforeSeal adds a record, as the node's standing is added, so that no awaited batch is empty.
func (a around) BeforeSeal(aboutGroups bool) {
	if aboutGroups {
		a.Log.SetMeta("standing", []byte{1})
	}
}

// New returns a node with an empty disk.
func New(t testing.TB) *Node { return Open(t, disk.NewMem(looptest.Rand(1))) }

// Open starts a node on a disk.
func Open(t testing.TB, mem *disk.Mem) *Node {
	t.Helper()
	n := &Node{T: t, Loop: looptest.New(uint64(mem.Used())), Disk: mem, Replicas: map[uint64]*Replica{}}
	log, err := raftlog.Open(mem, datadir.Log, raftlog.Options{SegmentSize: Segment, MaxSize: 32 * Segment})
	n.Check(err)
	pool := pages.NewPool(mem, pages.Options{Pacer: pacer{n: n}})
	n.Space, err = space.Open(n.Loop.Loop, mem, log, 0)
	n.Check(err)
	n.Log, n.Load = wal.NewWriter(n.Loop.Loop, log, around{n}, n.Space), load.NewMeter(n.Loop.Loop, around{n})
	n.Files = files.NewScheduler(files.Options{
		Loop: n.Loop.Loop, Node: around{n}, Log: n.Log, Load: n.Load, Space: n.Space,
		FS: mem, Dir: datadir.New(mem, pool), Pool: pool, Limits: files.Limits{Pending: Pending, Cache: 4 * Pending, Chunk: Chunk},
	})
	var loaded []*files.File
	for _, stream := range log.Streams() {
		base, err := datadir.DecodeBase(stream.Base().Data)
		n.Check(err)
		r := &Replica{Membership: base.Config}
		r.log, err = n.Log.LoadStream(stream, r, 0)
		n.Check(err)
		r.file = n.Files.LoadFile(stream.Group(), base, r.log, r)
		n.Replicas[stream.Group()], loaded = r, append(loaded, r.file)
	}
	n.Check(n.Files.Reconcile(loaded, log.MetaKeys()))
	n.Files.Run(false) // as when the node has been admitted
	n.Loop.Env.Settle()
	return n
}

// Check ends the test on an error.
func (n *Node) Check(err error) {
	n.T.Helper()
	if err != nil {
		n.T.Fatal(err)
	}
}

// Round lets a tick pass, and finishes the work that it starts. It reports whether the node has drained.
func (n *Node) Round() (drained bool) {
	n.Loop.Pass(loop.Tick)
	n.Load.Tick()
	n.Files.Tick()
	drained = n.Files.Run(true)
	n.Space.Review()
	n.Log.Write(true)
	n.Loop.Env.Settle()
	return drained
}

// Run has rounds for a while.
func (n *Node) Run(d time.Duration) {
	for ; d > 0; d -= loop.Tick {
		n.Round()
	}
}

// Until has rounds until something is so.
func (n *Node) Until(what string, is func() bool) {
	n.T.Helper()
	for end := n.Loop.Now() + time.Minute; !is(); n.Round() {
		if n.Loop.Now() > end {
			n.T.Fatalf("a minute was not enough until %s", what)
		}
	}
}

// Fail has every call on the paths with a prefix fail. A nil error ends that.
func (n *Node) Fail(prefix string, err error) {
	n.Disk.SetFault(func(_ disk.Op, path string) error {
		if strings.HasPrefix(path, prefix) {
			return err
		}
		return nil
	})
}

// Replica owns a file.
type Replica struct {
	Membership membership.Config
	// These are its answers to the file.
	Acts files.Role
	// Third says that it is not the heir.
	Third         bool
	BeingReplaced bool
	Wanted        bool
	// OutOfUse is what the file has told it last, and Bug the panic that it has contained.
	OutOfUse bool
	Bug      any

	log  *wal.Stream
	file *files.File
}

// Add returns a replica that has no file yet.
func (n *Node) Add(group, replica uint64) *Replica {
	r := &Replica{Membership: membership.Config{Name: "books", Members: []membership.Member{{Replica: 1}, {Replica: 2}}}}
	r.log = n.Log.NewStream(group, r)
	r.file = n.Files.NewFile(group, replica, r.log, r)
	n.Replicas[group] = r
	return r
}

// Found returns replica 1 of a group, with a history's file.
func (n *Node) Found(group uint64, h *History) *Replica {
	r := n.Add(group, 1)
	n.Install(r, h)
	return r
}

// Install gives a replica a history's file, as of its last entry.
func (n *Node) Install(r *Replica, h *History) {
	c, done := n.Files.NewCopy(r.file.Group(), 1, h.head.Size()), false
	c.Fill(bytes.NewReader(h.Content()), func(err error) {
		n.Check(err)
		r.file.Install(c, h.Last, h.Term, false, func() { done = true })
	})
	n.Until("the file is installed", func() bool { return done })
}

// Commit logs entries, and applies them.
func (r *Replica) Commit(added ...*pb.Entry) {
	last := added[len(added)-1]
	r.log.SetHard(raftlog.State{Term: last.GetTerm(), Commit: last.GetIndex()})
	r.log.Save(added, false)
	for _, entry := range added {
		r.log.SetApplied(entry.GetIndex())
		r.file.Apply(entry)
	}
	r.log.Trim(r.file.Whole(), 0, false)
	r.file.Watch()
}

// Read returns the content of a readable file.
func (r *Replica) Read() ([]byte, error) {
	snapshot, _ := r.file.Pin()
	defer snapshot.Close()
	return io.ReadAll(io.NewSectionReader(snapshot, 0, snapshot.Size()))
}

// WantContent waits until a replica's file is readable, and compares it.
func (n *Node) WantContent(r *Replica, want []byte) {
	n.T.Helper()
	n.Until("the file is readable", func() bool { return r.file.Readable(r.log.Applied()) })
	if got, err := r.Read(); err != nil || !bytes.Equal(got, want) {
		n.T.Fatalf("the file is not as it should be: %v; %v", err, r.file)
	}
}

// Log returns the replica's stream, and File its file. The other methods implement [files.Owner]
// and [wal.Owner].
func (r *Replica) Log() *wal.Stream                   { return r.log }
func (r *Replica) File() *files.File                  { return r.file }
func (r *Replica) Config() *membership.Config         { return &r.Membership }
func (r *Replica) Role() files.Role                   { return r.Acts }
func (r *Replica) ActiveAt() time.Duration            { return -time.Hour }
func (r *Replica) Heir() bool                         { return r.Acts == files.Follower && !r.Third }
func (r *Replica) Awaited() bool                      { return r.Wanted }
func (r *Replica) InUse() bool                        { return false }
func (r *Replica) Sleep() bool                        { return r.log.Last() == r.log.Base() }
func (r *Replica) Replacing() bool                    { return r.BeingReplaced }
func (r *Replica) Settled()                           {}
func (r *Replica) Progressed()                        {}
func (r *Replica) Unusable()                          { r.OutOfUse = true }
func (r *Replica) Usable()                            { r.OutOfUse = false }
func (r *Replica) Doubt()                             {}
func (r *Replica) Release(*raft.RawNode, *pb.Message) {}

func (r *Replica) Synced(uint64) {}

// Contain ends the replica after a panic.
func (r *Replica) Contain() {
	if cause := recover(); cause != nil {
		r.Bug, r.Acts = cause, files.Ended
		r.file.Abandon()
	}
}

// History is a database as its leader writes it.
type History struct {
	// Last is its last entry, and Term that of the next.
	Last, Term uint64
	head       *pages.Head
}

// NewHistory returns one whose file has so many bytes at entry 1.
func NewHistory(size int) *History {
	pool := pages.NewPool(disk.NewMem(nil), pages.Options{})
	h := &History{Term: 1, head: pool.Store("d", "d", pages.Position{}).Head()}
	h.Write(size)
	return h
}

// Content returns the file as of the last entry.
func (h *History) Content() []byte {
	content := make([]byte, h.head.Size())
	_, _ = h.head.ReadAt(content, 0)
	return content
}

// Write returns the next entry, which changes the first size bytes.
func (h *History) Write(size int) *pb.Entry { return h.WriteIn(1, size)[0] }

// WriteIn does the same in a unit of several pieces.
func (h *History) WriteIn(pieces, size int) (unit []*pb.Entry) {
	data, rng := make([]byte, size), looptest.Rand(h.Last)
	for i := range data {
		data[i] = byte(rng.Uint32())
	}
	_, _ = h.head.WriteAt(data, 0)
	delta := h.head.Seal()
	for i := range pieces {
		kind, part := entries.More, delta[i*len(delta)/pieces:(i+1)*len(delta)/pieces]
		if i == pieces-1 {
			kind = entries.Last
		}
		h.Last++
		piece := entries.AppendPiece(nil, kind, uint64(i), looptest.Epoch, part)
		unit = append(unit, entries.New(h.Last, h.Term, pb.EntryNormal, piece))
	}
	return unit
}

// Elect returns the empty entry with which the next term begins.
func (h *History) Elect() *pb.Entry {
	h.Last, h.Term = h.Last+1, h.Term+1
	return entries.New(h.Last, h.Term, pb.EntryNormal, nil)
}

// Scatter returns the next entry, which changes size bytes in every other of the first blocks.
func (h *History) Scatter(blocks, size int) *pb.Entry {
	data, rng := make([]byte, size), looptest.Rand(h.Last)
	for no := 0; no < blocks; no += 2 {
		for i := range data {
			data[i] = byte(rng.Uint32())
		}
		_, _ = h.head.WriteAt(data, int64(no)*4096)
	}
	return h.Write(1)
}
