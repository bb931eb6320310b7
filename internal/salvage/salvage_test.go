package salvage

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/multiraft/datadir"
	"github.com/flotilla-db/flotilla/internal/multiraft/entries"
	"github.com/flotilla-db/flotilla/internal/pages"
	"github.com/flotilla-db/flotilla/internal/raftlog"
)

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func newMem(seed uint64) *disk.Mem { return disk.NewMem(rand.New(rand.NewPCG(seed, 0))) }

// A node writes a data directory as the engine does, one step at a time.
type node struct {
	mem  *disk.Mem
	rng  *rand.Rand
	log  *raftlog.Log
	pool *pages.Pool
}

func newNode(seed uint64) *node {
	n := &node{mem: newMem(seed), rng: rand.New(rand.NewPCG(seed, 1))}
	n.log = must(raftlog.Open(n.mem, datadir.Log, raftlog.Options{SegmentSize: 32 << 10}))
	n.pool = pages.NewPool(n.mem, pages.Options{})
	return n
}

func (n *node) sync() {
	if b := n.log.Seal(); b != nil {
		check(b.Write())
		n.log.Done(b)
	}
	if c := n.log.Maintain(0); c != nil {
		check(c.Run())
		n.log.Finish(c)
	}
}

func (n *node) random(size int) []byte {
	b := make([]byte, size)
	for i := range b {
		b[i] = byte(1 + n.rng.IntN(255))
	}
	return b
}

type db struct {
	*node
	dir     string
	base    datadir.Base
	stream  *raftlog.Stream
	store   *pages.Store
	head    *pages.Head
	term    uint64
	content []byte
	states  map[uint64][]byte // by the index of a unit's last entry
	deltas  map[uint64][]byte
}

// stage leaves the first file under its temporary name.
func (n *node) stage(group uint64, name string, size int) *db {
	d := &db{node: n, term: 1, content: n.random(size), deltas: map[uint64][]byte{}}
	d.base = datadir.Base{Replica: 1, Generation: n.rng.Uint32(), Unpublished: true}
	d.base.Config.Name, d.dir = name, datadir.Replica(group, 1, d.base.Generation)
	if size > 0 {
		stage := must(n.pool.Stage(d.dir))
		must(stage.Write(d.content))
		d.base.Version = must(stage.Finish())
	}
	d.states = map[uint64][]byte{1: slices.Clone(d.content)}
	d.stream = n.log.Create(group, raftlog.Base{Index: 1, Term: 1, Data: d.base.Encode()},
		raftlog.State{Term: 1, Commit: 1})
	n.sync()
	return d
}

func (n *node) create(group uint64, name string, size int) *db {
	d := n.stage(group, name, size)
	check(n.pool.Install(d.dir, name, d.base.Version))
	d.base.Unpublished = false
	d.saveBase(1)
	d.store = n.pool.Store(d.dir, name, pages.Position{Index: 1, Version: d.base.Version})
	d.head = d.store.Head()
	return d
}

func (d *db) saveBase(index uint64) {
	term, _ := d.stream.Term(index)
	d.stream.SetBase(raftlog.Base{Index: index, Term: term, Data: d.base.Encode()})
	d.sync()
}

func (d *db) append(kind entries.Kind, number int, data []byte) {
	piece := entries.AppendPiece(nil, kind, uint64(number), time.Time{}, data)
	d.stream.Append([]raftlog.Entry{{Index: d.stream.Last() + 1, Term: d.term, Data: piece}})
	d.sync()
}

// write logs a change, in pieces, and returns the index of the last.
func (d *db) write() uint64 {
	if d.rng.IntN(4) == 0 {
		d.content = d.content[:d.rng.IntN(len(d.content)+1)]
		check(d.head.Truncate(int64(len(d.content))))
	}
	at, data := d.rng.IntN(len(d.content)+1), d.random(1000+d.rng.IntN(9000))
	must(d.head.WriteAt(data, int64(at)))
	d.content = slices.Concat(d.content[:at], data, d.content[min(at+len(data), len(d.content)):])
	delta := d.head.Seal()
	pieces := slices.Collect(slices.Chunk(delta, 3000))
	for i, piece := range pieces[:len(pieces)-1] {
		d.append(entries.More, i, piece)
	}
	d.append(entries.Last, len(pieces)-1, pieces[len(pieces)-1])
	last := d.stream.Last()
	d.states[last], d.deltas[last] = slices.Clone(d.content), delta
	return last
}

func (d *db) commit(index uint64) uint64 {
	d.stream.SetState(raftlog.State{Term: d.term, Commit: index})
	d.sync()
	for _, i := range slices.Sorted(maps.Keys(d.deltas)) {
		if i <= index {
			d.store.Commit(i, d.deltas[i])
			delete(d.deltas, i)
		}
	}
	return index
}

// flush makes a checkpoint that the log does not know of.
func (d *db) flush() (index uint64) {
	out := must(d.store.Checkpoint(d.stream.State().Commit, pages.CacheAll))
	if d.rng.IntN(3) == 0 {
		must(d.store.Fold())
	}
	d.base.Version = out.Version
	return out.Index
}

func (d *db) checkpoint() { d.saveBase(d.flush()) }

func (d *db) file() string { return path.Join(d.dir, d.base.Config.Name+".db") }

type result struct {
	*Report
	t   *testing.T
	out *disk.Mem
}

// run also checks that the source is only read, and that the output is durable.
func run(t *testing.T, mem *disk.Mem, fault func(disk.Op, string) error) result {
	mem, out := mem.Clone(), newMem(0)
	mem.SetFault(func(op disk.Op, name string) error {
		if op != disk.OpOpen && op != disk.OpRead && op != disk.OpList {
			t.Errorf("%s %s", op, name)
		} else if fault != nil {
			return fault(op, name)
		}
		return nil
	})
	before := mem.Files()
	report := must(Run(context.Background(), mem, out, Options{Empty: []byte("empty"), Workers: 3}))
	if !slices.Equal(before, mem.Files()) || mem.OpenFiles()+out.OpenFiles() > 0 {
		t.Error("a file was made in the source, or left open")
	}
	out.PowerLoss()
	return result{report, t, out}
}

// want takes all the files that there should be. Nil stands for any contents.
func (r result) want(complete bool, files map[string][]byte) {
	r.t.Helper()
	names := append(slices.Collect(maps.Keys(files)), ReportName)
	for _, c := range r.Copies {
		if c.Changes != "" && !slices.Contains(names, c.Changes) {
			names = append(names, c.Changes)
		}
	}
	if slices.Sort(names); !slices.Equal(names, r.out.Files()) || r.Complete() != complete {
		r.t.Fatalf("got %q, want %q and complete %v: %+v", r.out.Files(), names, complete, r.Report)
	}
	for name, want := range files {
		if want != nil && !bytes.Equal(must(disk.ReadFile(r.out, name)), want) {
			r.t.Fatalf("%s has other contents: %+v", name, r.Report)
		}
	}
}

// Files are left ahead of their log by power losses, entries are spilled, and the commit index lies inside units.
func TestEveryCrashIsSalvaged(t *testing.T) {
	for seed := range uint64(25) {
		n := newNode(seed)
		d, busy := n.create(1, "acme", int(seed%3)*20_000), n.create(2, "busy", 100)
		for range 20 {
			switch last := d.write(); n.rng.IntN(6) {
			case 0:
				d.commit(max(last-1, d.stream.State().Commit))
			case 1:
				d.commit(last)
				d.checkpoint()
			case 2, 3:
				d.commit(last)
				version := d.base.Version
				d.flush()
				d.base.Version = version
			case 4:
				if spill := d.stream.Spill(); spill != nil {
					check(spill.Run())
					n.log.FinishSpill(spill)
				}
			}
			busy.commit(busy.write())
			busy.checkpoint()

			want, index := map[string][]byte{"busy.db": busy.content}, d.stream.State().Commit
			for _, whole := d.states[index]; !whole; _, whole = d.states[index] {
				index--
			}
			if want["acme.db"] = d.states[index]; len(d.states[index]) == 0 {
				want["acme.db"] = []byte("empty")
			}
			if index < d.stream.Last() {
				want["unconfirmed/acme.db"] = d.content
			}
			crashed := n.mem.Clone()
			crashed.PowerLoss()
			r := run(t, crashed, nil)
			if r.want(true, want); r.Copies[0].Index != index || r.Copies[0].Checksum != Passed {
				t.Fatalf("got %+v, want index %d", r.Copies[0], index)
			}
		}
	}
}

func TestEachKindOfReplicaHasItsPlace(t *testing.T) {
	n := newNode(1)
	staged := n.stage(1, "staged", 5000)
	empty := n.stage(2, "empty", 0)
	root := n.create(3, "_root", 100)
	gone := n.create(4, "acme", 100)
	gone.base.Config.Deleted = true
	gone.saveBase(1)
	failed, acme := n.stage(5, "acme", 100), n.create(6, "acme", 100)
	acme.commit(acme.write())
	acme.append(entries.More, 0, []byte("a unit that was never finished"))
	want := map[string][]byte{
		"staged.db": staged.content, "empty.db": []byte("empty"), "acme.db": acme.content,
		"system/_root.db": root.content, "deleted/acme.db": gone.content,
		"unpublished/acme.db": failed.content,
	}
	run(t, n.mem, nil).want(true, want)

	// An identity is set aside in steps, and a crash may follow any.
	check(n.pool.Quarantine(acme.dir))
	check(n.mem.MkdirAll("set-aside/1"))
	check(n.mem.Rename("db", "set-aside/1/db"))
	run(t, n.mem, nil).want(true, want)
	check(n.mem.Rename("log", "set-aside/1/log"))
	aside := map[string][]byte{}
	for name, content := range want {
		aside["set-aside/1/"+name] = content
	}
	run(t, n.mem, nil).want(false, aside)

	// From then on, a copy without a directory is one that was purged.
	check(n.mem.MkdirAll(path.Join("set-aside/1", empty.dir)))
	check(must(raftlog.Open(n.mem, datadir.Log, raftlog.Options{SegmentSize: 4096})).Close())
	run(t, n.mem, nil).want(true, aside)
	check(n.mem.RemoveAll(path.Join("set-aside/1", staged.dir)))
	delete(aside, "set-aside/1/staged.db")
	run(t, n.mem, nil).want(true, aside)
}

// Its replica had no room for it to grow, and went on logging. The last write may be acknowledged.
func TestAForgoneFileIsAsSoundAsAnyOther(t *testing.T) {
	d := newNode(1).create(1, "acme", 20_000)
	d.commit(d.write())
	d.checkpoint()
	d.base.Damaged, d.base.Forgone = true, true
	d.saveBase(d.stream.Base().Index)
	committed := d.states[d.commit(d.write())]
	d.write()
	run(t, d.mem, nil).want(true, map[string][]byte{"acme.db": committed, "unconfirmed/acme.db": d.content})
}

func TestTwoDatabasesOfOneNameAreBothKept(t *testing.T) {
	n := newNode(1)
	n.create(1, "acme", 100)
	n.create(2, "acme", 100)
	r := run(t, n.mem, nil)
	if files := r.out.Files(); r.Complete() || len(files) != 3 || slices.Contains(files, "acme.db") {
		t.Fatalf("got %q", files)
	}
}

// flipIn flips a bit of some bytes, wherever they are in the log.
func (n *node) flipIn(some []byte) {
	for _, name := range n.mem.Files() {
		if at := bytes.Index(must(disk.ReadFile(n.mem, name)), some); at >= 0 && path.Dir(name) == "log" {
			check(n.mem.FlipBit(name, 8*int64(at)))
			check(n.mem.FlipBit(name, 8*int64(at)+1)) // a log would mend one
		}
	}
}

func TestDamageIsLabelled(t *testing.T) {
	type files = map[string][]byte
	type scene struct {
		*db
		other          []byte
		synced, middle []byte
		lastDelta      []byte
		fault          func(disk.Op, string) error
	}
	for name, harm := range map[string]func(*scene) files{
		"a rotten page": func(s *scene) files {
			s.checkpoint()
			check(s.mem.FlipBit(s.file(), 8))
			s.content[1] ^= 1
			return files{"other.db": s.other, "unverified/acme.db": s.content}
		},
		"a page that the node found rotten": func(s *scene) files {
			s.base.Damaged = true
			s.saveBase(s.stream.Base().Index)
			check(s.pool.Quarantine(s.dir))
			return files{"other.db": s.other, "quarantined/acme.db": s.content}
		},
		"a file that cannot be read": func(s *scene) files {
			s.checkpoint()
			s.fault = func(op disk.Op, name string) error {
				if op == disk.OpRead && name == s.file() {
					return syscall.EIO
				}
				return nil
			}
			return files{"other.db": s.other, "unverified/acme.db": nil}
		},
		"a missing file": func(s *scene) files {
			s.checkpoint()
			check(s.mem.RemoveAll(s.dir))
			return files{"other.db": s.other}
		},
		"a rotten entry": func(s *scene) files {
			s.flipIn(s.lastDelta[100:132])
			return files{"other.db": s.other, "unverified/acme.db": s.middle}
		},
		"a rotten entry that had reached the file": func(s *scene) files {
			s.flush()
			s.flipIn(s.lastDelta[100:132])
			return files{"other.db": s.other, "acme.db": s.content}
		},
		"a hole in the log": func(s *scene) files {
			s.log.SetMeta("key", []byte("some node-wide record"))
			s.sync()
			s.flipIn([]byte("some node-wide record"))
			s.commit(s.write())
			return files{"unverified/other.db": s.other, "unverified/acme.db": s.content}
		},
		"no log": func(s *scene) files {
			check(s.mem.RemoveAll("log"))
			return files{"as-found/other.db": s.other, "as-found/acme.db": s.synced}
		},
		"a log of another build": func(s *scene) files {
			check(disk.WriteFile(s.mem, "log/0.v99", nil))
			return files{"as-found/other.db": s.other, "as-found/acme.db": s.synced}
		},
		"an entry of another build": func(s *scene) files {
			s.append(entries.Last, 0, []byte("\x7fa delta of a later format"))
			s.commit(s.stream.Last())
			return files{"other.db": s.other, "unverified/acme.db": s.content}
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNode(3)
			s := &scene{db: n.create(1, "acme", 50_000), other: n.create(2, "other", 100).content}
			s.commit(s.write())
			s.checkpoint()
			s.synced = slices.Clone(s.content)
			s.middle = s.states[s.commit(s.write())]
			last := s.write()
			s.lastDelta = s.deltas[last]
			s.commit(last)
			want := harm(s)
			check(n.log.Close())
			run(t, n.mem, s.fault).want(want["acme.db"] != nil, want)
		})
	}
}

func TestOutputIsWholeOrPlainlyNot(t *testing.T) {
	n := newNode(1)
	for group := range uint64(3) {
		n.create(group, fmt.Sprint("db", group), 10_000).write()
	}
	ctx := context.Background()
	for calls := 0; ; calls++ {
		out, left := newMem(0), calls
		out.SetFault(func(disk.Op, string) error {
			if left--; left == -1 {
				return syscall.ENOSPC
			}
			return nil
		})
		report, err := Run(ctx, n.mem, out, Options{})
		if left >= 0 {
			if _, err := Run(ctx, n.mem, out, Options{}); err == nil {
				t.Fatal("it wrote among existing files")
			}
			return
		}
		if err == nil && (!report.Complete() || len(out.Files()) != 7) ||
			err != nil && !errors.Is(err, syscall.ENOSPC) {
			t.Fatalf("call %d failed: %v, %+v", calls, err, report)
		}
	}
}

// The longer log is of no use beyond its rotten entry.
func TestChooseGoesByWhatACopyHolds(t *testing.T) {
	a, b := newNode(1), newNode(1)
	longer, whole := a.create(1, "acme", 100), b.create(1, "acme", 100)
	whole.write()
	rotten := longer.deltas[longer.write()][100:132]
	longer.write()
	a.flipIn(rotten)
	chooseFrom(t, a, b).want(false, map[string][]byte{"unverified/acme.db": whole.content})
}

func chooseFrom(t *testing.T, a, b *node) result {
	out := newMem(0)
	inputs := []Input{{"a", run(t, a.mem, nil).out}, {"b", run(t, b.mem, nil).out}}
	return result{must(Choose(context.Background(), inputs, out)), t, out}
}

func TestChooseGoesByTermAndThenByIndex(t *testing.T) {
	a, b := newNode(1), newNode(2)
	want := map[string][]byte{"only.db": b.create(1, "only", 100).content}

	a.create(2, "longer", 100).write()
	longer := b.create(2, "longer", 100)
	longer.commit(longer.write())
	for range 5 {
		longer.write()
	}
	want["longer.db"] = longer.content

	later, stale := a.create(3, "later", 100), b.create(3, "later", 100)
	later.term++
	later.write()
	for range 5 {
		stale.write()
	}
	want["later.db"] = later.content

	// Only a has heard that the first database with this name was deleted.
	gone := a.create(4, "again", 100)
	gone.base.Config.Deleted = true
	gone.saveBase(1)
	b.create(4, "again", 100).write()
	want["again.db"] = a.create(5, "again", 100).content

	chooseFrom(t, a, b).want(true, want)

	a.create(6, "unsure", 100)
	b.create(7, "unsure", 100)
	r := chooseFrom(t, a, b)
	if r.want(false, want); !strings.Contains(fmt.Sprint(r.Copies), "a/unsure.db b/unsure.db") {
		t.Fatalf("got %+v", r.Copies)
	}

	// One cause has damaged both logs.
	for _, n := range []*node{a, b} {
		n.log.SetMeta("key", []byte("some node-wide record"))
		check(n.log.Close())
		n.flipIn([]byte("some node-wide record"))
	}
	unverified := map[string][]byte{}
	for name, content := range want {
		unverified["unverified/"+name] = content
	}
	chooseFrom(t, a, b).want(false, unverified)
}

func TestADeletionThatARescueHasUndoneIsOnlyADoubt(t *testing.T) {
	lost, survivor := newNode(1), newNode(1)
	gone, rescued := lost.create(1, "acme", 100), survivor.create(1, "acme", 100)
	gone.base.Config.Deleted, rescued.base.Config.Rescue.Count = true, 1
	gone.saveBase(1)
	rescued.saveBase(1)
	rescued.commit(rescued.write())
	chooseFrom(t, lost, survivor).want(false, map[string][]byte{"unverified/acme.db": rescued.content})

	gone.base.Config.Rescue.Count = 1 // the deletion came after the rescue
	gone.saveBase(1)
	chooseFrom(t, lost, survivor).want(true, map[string][]byte{})
}

// An operator has moved a retired node's files back to db/, and left their log where it was.
func TestALogThatIsSetAsideFindsItsFilesElsewhere(t *testing.T) {
	n := newNode(1)
	d := n.create(1, "acme", 30000)
	d.commit(d.write())
	check(n.log.Close())
	check(n.mem.MkdirAll("set-aside/1"))
	check(n.mem.Rename(datadir.Log, "set-aside/1/log"))
	check(must(raftlog.Open(n.mem, datadir.Log, raftlog.Options{SegmentSize: 32 << 10})).Close())
	run(t, n.mem, nil).want(true, map[string][]byte{"set-aside/1/acme.db": d.content})
}

// outrunLog returns a node whose file has a write that its log lacks.
func outrunLog() (*node, *db) {
	n := newNode(1)
	d := n.create(1, "acme", 30000)
	old := n.mem.Clone()
	d.commit(d.write())
	d.checkpoint()
	check(n.mem.RemoveAll(datadir.Log))
	check(n.mem.MkdirAll(datadir.Log))
	for _, name := range must(old.List(datadir.Log)) {
		name = path.Join(datadir.Log, name)
		check(disk.WriteFile(n.mem, name, must(disk.ReadFile(old, name))))
	}
	return n, d
}

func TestAFileThatIsNewerThanItsLogIsKeptAsItIs(t *testing.T) {
	n, d := outrunLog()
	run(t, n.mem, nil).want(false, map[string][]byte{"unverified/acme.db": nil, "as-found/acme.db": d.content})
}

// The only sound copy is on a node that was behind.
func TestChooseWarnsOfANewerFileWithoutALog(t *testing.T) {
	a, _ := outrunLog()
	check(a.mem.RemoveAll(datadir.Log))
	b := newNode(1)
	behind := b.create(1, "acme", 30000)
	r := chooseFrom(t, a, b)
	r.want(false, map[string][]byte{"unverified/acme.db": behind.content})
	if !strings.Contains(fmt.Sprint(r.Copies), "a/as-found/acme.db") {
		t.Fatalf("got %+v", r.Copies)
	}
}

// A node that is killed while it receives a file leaves one that does not tell its name.
func TestAHalfReceivedFileIsNoDatabase(t *testing.T) {
	const known, unknown = 1, 2
	for _, c := range []struct {
		group         uint64
		whole, passes bool
	}{{known, false, true}, {known, true, true}, {unknown, false, true}, {unknown, true, false}} {
		a, b := newNode(1), newNode(2)
		acme := a.create(known, "acme", 30000)
		stage := must(b.pool.Stage(datadir.Replica(c.group, 2, 7)))
		must(stage.Write(acme.content))
		if c.whole {
			must(stage.Finish())
		}
		b.create(3, "other", 100)
		chooseFrom(t, a, b).want(c.passes, map[string][]byte{"acme.db": acme.content, "other.db": nil})
	}
}

// The machine stops at each call in turn, with or without a power loss.
func TestAnInterruptedRunCanBeRepeated(t *testing.T) {
	ctx, n := context.Background(), newNode(1)
	for group := range uint64(3) {
		n.create(group, fmt.Sprint("db", group), 10_000).write()
	}
	inputs := []Input{{"a", run(t, n.mem, nil).out}}
	for name, do := range map[string]func(disk.FS) (*Report, error){
		"salvage": func(out disk.FS) (*Report, error) { return Run(ctx, n.mem, out, Options{}) },
		"choose":  func(out disk.FS) (*Report, error) { return Choose(ctx, inputs, out) },
	} {
		whole := newMem(0)
		must(do(whole))
		for step, left := 0, -1; left < 0; step++ {
			out := newMem(uint64(step))
			left = step / 2
			out.SetFault(func(disk.Op, string) error {
				if left--; left < 0 {
					return syscall.EIO
				}
				return nil
			})
			do(out)
			if out.SetFault(nil); step%2 == 1 {
				out.PowerLoss()
			}
			files := func() []string {
				return slices.DeleteFunc(out.Files(),
					func(name string) bool { return path.Dir(name) == workDir })
			}
			if !slices.Contains(files(), ReportName) {
				if len(files()) > 0 && !slices.Contains(must(out.List(".")), workDir) {
					t.Fatalf("%s, step %d: nothing marks %q as unfinished", name, step, files())
				}
				foreign := out.Clone()
				check(foreign.MkdirAll("unconfirmed"))
				check(disk.WriteFile(foreign, "unconfirmed/mine.db", nil))
				before := foreign.Files()
				if _, err := do(foreign); err == nil || !slices.Equal(before, foreign.Files()) {
					t.Fatalf("%s, step %d: it ran beside a file of the operator's", name, step)
				}
				if _, err := do(out); err != nil {
					t.Fatalf("%s, step %d: %v", name, step, err)
				}
			}
			if !slices.Equal(files(), whole.Files()) {
				t.Fatalf("%s, step %d: got %q", name, step, files())
			}
		}
	}
}

func TestChooseRefusesAFileThatWasCutShort(t *testing.T) {
	n := newNode(1)
	d := n.create(1, "acme", 10_000)
	in := run(t, n.mem, nil).out
	check(disk.WriteFile(in, "acme.db", d.content[:4096]))
	if _, err := Choose(context.Background(), []Input{{"a", in}}, newMem(0)); err == nil {
		t.Error("it passed for whole")
	}
}
