package wal

import (
	"bytes"
	"errors"
	"slices"
	"syscall"
	"testing"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/multiraft/entries"
	"github.com/flotilla-db/flotilla/internal/multiraft/loop"
	"github.com/flotilla-db/flotilla/internal/multiraft/loop/looptest"
	"github.com/flotilla-db/flotilla/internal/multiraft/wire"
	"github.com/flotilla-db/flotilla/internal/raftlog"
)

var options = raftlog.Options{SegmentSize: 32 << 10, MaxSize: 2 << 20}

// rig is a writer, and all that is around it.
type rig struct {
	*Writer
	t          *testing.T
	clock      *looptest.Loop
	mem        *disk.Mem
	away, full bool
	// released has the Index of each message that has come back.
	released []uint64
}

func (r *rig) Free() int64           { return 1 << 40 }
func (r *rig) BeforeSeal(bool)       {}
func (r *rig) Urgent() bool          { return false }
func (r *rig) AfterSync()            {}
func (r *rig) AnyAway() bool         { return r.away }
func (r *rig) Full() bool            { return r.full }
func (r *rig) NearlyExhausted() bool { return false }

func (r *rig) Release(_ *raft.RawNode, m *pb.Message) { r.released = append(r.released, m.GetIndex()) }

func (r *rig) Synced(last uint64) { r.released = append(r.released, last) }

func openLog(t *testing.T, mem *disk.Mem) *raftlog.Log {
	log, err := raftlog.Open(mem, "log", options)
	if err != nil {
		t.Fatal(err)
	}
	return log
}

func newRig(t *testing.T) *rig {
	r := &rig{t: t, clock: looptest.New(1), mem: disk.NewMem(looptest.Rand(1))}
	r.Writer = NewWriter(r.clock.Loop, openLog(t, r.mem), r, r)
	r.clock.Pass(time.Hour) // no follower has lagged lately
	return r
}

func (r *rig) stream(group uint64) *Stream {
	s := r.NewStream(group, r)
	s.Restore(raftlog.Base{Index: 1, Term: 1})
	r.sync()
	return s
}

func (r *rig) sync() {
	r.Write(true)
	r.clock.Env.Settle()
}

// afterPowerLoss returns the first stream as a restart would find it.
func (r *rig) afterPowerLoss() *raftlog.Stream { return openLog(r.t, r.mem.Synced()).Streams()[0] }

// churn has a stream that keeps up with its checkpoints write a share of the log's capacity.
func (r *rig) churn(s *Stream, share float64) {
	for end := r.totals.Bytes + r.budget.share(share); r.totals.Bytes < end; r.sync() {
		add(s, 8<<10)
		s.SaveBase(s.Last(), nil)
	}
}

func (r *rig) wantReleased(when string, want ...uint64) {
	r.t.Helper()
	if !slices.Equal(r.released, want) {
		r.t.Fatalf("%s: released %v, want %v", when, r.released, want)
	}
}

func add(s *Stream, size int) {
	s.Save([]*pb.Entry{entries.New(s.Last()+1, 1, pb.EntryNormal, make([]byte, size))}, false)
}

func hold(s *Stream, number uint64) { s.Hold(nil, &pb.Message{Index: &number}) }

func TestMessagesWaitForTheirOwnStreamsLastWriteAndKeepTheirOrder(t *testing.T) {
	r := newRig(t)
	s, other := r.stream(1), r.stream(2)
	add(s, 10)
	hold(s, 1)
	r.Write(false)
	add(other, 10)
	hold(s, 2)
	add(s, 10)
	hold(s, 3)
	hold(other, 4)
	r.Write(false)
	r.wantReleased("while the first batch is written")

	r.clock.Env.Settle()
	r.wantReleased("after it", 1, 2)
	if s.Saved() || r.afterPowerLoss().Last() != 2 {
		t.Error("the first batch must hold exactly the first entry")
	}
	r.sync()
	if r.wantReleased("after the second", 1, 2, 3, 4); !s.Saved() || !r.Settled() {
		t.Error("something still waits")
	}
}

func TestCommitIndexIsWrittenOnlyWhenItIsNeeded(t *testing.T) {
	r := newRig(t)
	s := r.stream(1)
	add(s, 10)
	r.Write(false)
	s.SetHard(raftlog.State{Term: 1, Commit: 2})
	r.clock.Env.Settle()
	r.sync()
	s.SaveCommit(2)
	if r.Write(false); s.DurableCommit() != 1 {
		t.Error("it counts as durable before its sync")
	}
	if r.clock.Env.Settle(); s.DurableCommit() != 2 || r.afterPowerLoss().State().Commit != 2 {
		t.Error("it is not durable")
	}
	s.SaveCommit(2)
	r.SetMeta("nobody waits", []byte{1})
	if r.Write(false); !r.Idle() {
		t.Error("a write that nobody needs has not waited for a tick")
	}
}

func TestFullDiskDelaysABatchAndAFailedSyncEndsIt(t *testing.T) {
	for op, cause := range map[disk.Op]error{disk.OpWrite: syscall.ENOSPC, disk.OpSync: syscall.EIO} {
		r := newRig(t)
		s := r.stream(1)
		r.mem.SetFault(func(got disk.Op, _ string) error { return map[disk.Op]error{op: cause}[got] })
		add(s, 10)
		hold(s, 1)
		r.sync()
		r.sync()
		r.wantReleased("while the disk fails")
		r.mem.SetFault(nil)
		if r.sync(); op == disk.OpWrite {
			r.wantReleased("once there is room", 1)
		} else if r.wantReleased("after a failed sync"); !errors.Is(r.clock.Err(), disk.ErrSync) {
			t.Errorf("stopped by %v", r.clock.Err())
		}
	}
}

func TestOnlyTheDisksOwnDelayStallsTheNode(t *testing.T) {
	r := newRig(t)
	add(r.stream(1), 10)
	r.Write(false)
	if r.clock.Pass(2 * time.Second); r.Stalled() {
		t.Error("a loop that has had no round blames the disk")
	}
	for range 3 {
		r.clock.BeginRound()
	}
	if r.Flags()&wire.FlagStalled == 0 {
		t.Error("a hung sync is not reported")
	}
	if r.Excuse(2 * time.Second); r.Flags() != 0 {
		t.Error("a pause of the process counts against the disk")
	}
}

func TestRestoreKeepsTheEntriesThatFollowTheCopy(t *testing.T) {
	for _, c := range []struct {
		about             string
		forgotten         bool
		index, term, last uint64
	}{
		{"within the log", false, 3, 1, 5},
		{"within what is only in memory", true, 3, 1, 5},
		{"of another term", false, 3, 2, 3},
		{"beyond the log", false, 9, 1, 9},
	} {
		r := newRig(t)
		s := r.stream(1)
		for range 4 {
			add(s, 10)
		}
		if r.sync(); c.forgotten {
			s.SaveBase(5, nil)
			s.Forget(5)
		}
		s.Restore(raftlog.Base{Index: c.index, Term: c.term})
		r.sync()
		got := r.afterPowerLoss()
		if got.Base().Index != c.index || got.Last() != c.last || s.FirstInMemory() > c.index+1 ||
			got.State() != (raftlog.State{Term: c.term, Commit: c.index}) {
			t.Errorf("a copy %s: base %d, last %d, %+v", c.about, got.Base().Index, got.Last(), got.State())
		}
	}
}

func TestLoadLeavesNewConfigurationsForRaftToApply(t *testing.T) {
	r := newRig(t)
	s := r.stream(1)
	add(s, 10)
	s.SetHard(raftlog.State{Term: 1, Commit: 3})
	s.Save([]*pb.Entry{entries.New(3, 1, pb.EntryConfChangeV2, nil)}, false)
	add(s, 10)
	r.sync()
	for configIndex, applied := range map[uint64]uint64{0: 2, 3: 3} {
		s, err := r.LoadStream(r.afterPowerLoss(), r, configIndex)
		if err != nil || s.Applied() != applied || s.FirstInMemory() != applied+1 {
			t.Fatalf("with the configuration of entry %d: %+v, %v", configIndex, s, err)
		}
		if _, err := (Storage{Stream: s}).Entries(applied, 5, 1<<20); err != raft.ErrCompacted {
			t.Errorf("Raft is given what is not in memory: %v", err)
		}
	}
}

func TestMarks(t *testing.T) {
	r := newRig(t)
	s, busy := r.stream(1), r.stream(2)
	add(s, 10)
	for _, c := range []struct {
		age                 float64
		urgency             Urgency
		patience            float64
		crowded, overloaded bool
	}{
		{0.22, Young, 1, false, false},
		{0.28, Old, 1, false, false},
		{0.57, Old, 0.6, false, false},
		{0.63, Due, 0.5, false, false},
		{0.78, Overdue, 0.15, true, false},
		{0.90, Overdue, 0, true, false},
		{0.95, Overdue, 0, true, true},
	} {
		for s.Age() < r.budget.share(c.age) {
			r.churn(busy, 0.001)
		}
		r.SetOwed(s.Age())
		crowded, off := r.Flags()&wire.FlagCrowded != 0, r.Patience()-c.patience
		if s.Urgency() != c.urgency || max(off, -off) > 0.05 || crowded != c.crowded ||
			r.Overloaded() != c.overloaded || r.Congested(false) {
			t.Errorf("%+v: urgency %d, patience %.2f, crowded %v, overloaded %v",
				c, s.Urgency(), r.Patience(), crowded, r.Overloaded())
		}
	}
	for !r.Congested(false) {
		r.churn(busy, 0.001)
	}
	if r.Congested(true) || r.Sizes().Disk > options.MaxSize {
		t.Errorf("a full log must be within its bound, and let a unit end: %+v", r.Sizes())
	}
	for _, canFree := range []bool{true, false} {
		if r.WatchRoom(func() bool { return canFree }); (r.Flags()&wire.FlagLogFull != 0) != canFree {
			t.Errorf("it asks to be left alone exactly if that would help, which is %v", canFree)
		}
	}
}

func TestSpillFreesTheLogAndKeepsTheEntries(t *testing.T) {
	r := newRig(t)
	s, busy := r.stream(1), r.stream(2)
	add(s, 10)
	if r.churn(busy, 0.2); s.MustSpill() {
		t.Error("a young stream must spill")
	}
	if r.churn(busy, 0.1); !s.MustSpill() || !s.Spill(func(error) {}) {
		t.Fatal("an old one need not")
	}
	r.churn(busy, 2)
	if got := r.afterPowerLoss(); s.MustSpill() || r.Overloaded() || got.First() != 2 || got.Last() != 2 {
		t.Errorf("%+v, entries %d to %d", r.Sizes(), got.First(), got.Last())
	}
}

func TestStreamThatFillsTheLogByItselfSpillsOnceItPauses(t *testing.T) {
	r := newRig(t)
	s := r.stream(1)
	for ; s.Urgency() < Due; r.sync() {
		add(s, 64<<10)
	}
	if s.MustSpill() {
		t.Error("it is still being written")
	}
	if r.clock.Pass(spillAfter + loop.Tick); !s.MustSpill() {
		t.Error("it has paused")
	}
}

func TestLogIsKeptForAFollowerAndGivenBackSlowly(t *testing.T) {
	r := newRig(t)
	s := r.stream(1)
	want := func(when string, share float64) {
		t.Helper()
		r.churn(s, 1)
		if got := float64(r.Sizes().Used) / float64(r.Capacity()); got < share-0.06 || got > share+0.06 {
			t.Errorf("%s: %.2f is kept, want %.2f", when, got, share)
		}
	}
	want("with all level", keptAlways)
	r.away = true
	want("with one away", keptForLag)
	r.away = false
	r.clock.Pass(lagMemory + shrinkTime/4)
	want("soon after its return", keptForLag-0.25)
	r.away, r.full = true, true
	want("on a full disk", 0)
}

func TestSyncsKeepToTheirShareOfTheDiskButALoneOneDoesNotWait(t *testing.T) {
	r := newRig(t)
	s := r.stream(1)
	write := func() {
		s.SetHard(raftlog.State{Term: 1, Commit: 1})
		add(s, 10)
		r.Write(false)
		r.clock.Env.Settle()
		s.SaveBase(s.Last(), nil)
	}
	before := r.Totals().Syncs
	for range 10_000 {
		write()
		r.clock.Pass(100 * time.Microsecond)
	}
	if syncs := r.Totals().Syncs - before; syncs < 350 || syncs > 352+syncBurst {
		t.Errorf("%d syncs in a second", syncs)
	}
	write()
	write()
	at, held := r.Due()
	if !held || s.Saved() {
		t.Fatal("no batch is held back")
	}
	r.clock.Pass(at - r.clock.Now())
	r.Write(false)
	if r.clock.Env.Settle(); !s.Saved() {
		t.Error("the batch was not written when it was due")
	}
	r.clock.Pass(time.Second)
	for range syncBurst {
		add(s, 10)
		r.Write(false)
		if r.clock.Env.Settle(); !s.Saved() {
			t.Fatal("a write after a pause had to wait")
		}
	}
}

func TestSyncsDoNotWaitWhileTheBudgetHasAllowanceAndOweNothingForThat(t *testing.T) {
	r := newRig(t)
	s := r.stream(1)
	written := func() bool {
		add(s, 10)
		r.Write(false)
		r.clock.Env.Settle()
		return s.Saved()
	}
	r.clock.Env.DiskSpare = true
	for range 3 * syncBurst {
		if !written() {
			t.Fatal("a write waited for a disk with allowance left")
		}
	}
	if r.clock.Env.DiskSpare = false; written() {
		t.Fatal("a write went beyond both the budget and the log's share")
	}
	if r.clock.Pass(syncGap); !written() {
		t.Fatal("the log has lost its share")
	}
}

func TestAnOwnerIsToldOnceOfEachBatch(t *testing.T) {
	r := newRig(t)
	s, other := r.stream(1), r.stream(2)
	save := func(s *Stream) {
		add(s, 10)
		s.TellSynced()
	}
	save(s)
	add(other, 10)
	save(s)
	first := s.Last()
	r.Write(false)
	save(s) // while that batch is being written
	if r.clock.Env.Settle(); !slices.Equal(r.released, []uint64{first}) {
		t.Fatalf("after the batch up to %d, it was told of %v", first, r.released)
	}
	if r.sync(); !slices.Equal(r.released, []uint64{first, first + 1}) {
		t.Fatalf("after the next, it was told of %v", r.released)
	}
}

// A large log is opened without reading its entries, so the rot shows only now.
func TestRotInTheTailCostsOnlyItsStream(t *testing.T) {
	r := newRig(t)
	s, data := r.stream(1), []byte("the last write")
	s.Save([]*pb.Entry{entries.New(2, 1, pb.EntryNormal, nil), entries.New(3, 1, pb.EntryNormal, slices.Clone(data))}, false)
	r.sync()
	mem := r.mem.Synced()
	stored := openLog(t, mem).Streams()[0]
	name := mem.Files()[0]
	content, _ := disk.ReadFile(mem, name)
	if err := mem.FlipBit(name, 8*int64(bytes.Index(content, data))); err != nil {
		t.Fatal(err)
	}
	if _, err := r.LoadStream(stored, r, 0); err != nil || stored.Rot() == nil {
		t.Fatalf("it fails with %v, and the stream's rot is %v", err, stored.Rot())
	}
}
