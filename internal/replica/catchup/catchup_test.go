package catchup

import (
	"errors"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/flotilla-db/flotilla/internal/multiraft/datadir"
	"github.com/flotilla-db/flotilla/internal/multiraft/entries"
	"github.com/flotilla-db/flotilla/internal/multiraft/identity"
	"github.com/flotilla-db/flotilla/internal/multiraft/loop"
	"github.com/flotilla-db/flotilla/internal/multiraft/peers"
	"github.com/flotilla-db/flotilla/internal/multiraft/wire"
	"github.com/flotilla-db/flotilla/internal/replica/files"
	"github.com/flotilla-db/flotilla/internal/replica/files/filestest"
)

const chunk = filestest.Chunk

// end is a node at one end of a link.
type end struct {
	*filestest.Node
	table *peers.Table
	peer  *peers.Peer
	sent  [][]byte
}

func (e *end) Send(_ string, parts ...[]byte)      { e.sent = append(e.sent, slices.Concat(parts...)) }
func (e *end) Activity() peers.Activity            { return peers.Busy }
func (e *end) DiskUnstable() bool                  { return false }
func (e *end) PeerSlowed()                         {}
func (e *end) ViewChanged(*peers.Peer, peers.View) {}
func (e *end) StateChanged(string, bool)           {}
func (e *end) Meta(string) []byte                  { return nil }
func (e *end) MetaKeys() []string                  { return nil }
func (e *end) SetMeta(string, []byte)              {}

func newEnd(t *testing.T) (*end, Options) {
	e := &end{Node: filestest.New(t)}
	self := identity.New(e.Loop.Loop, e.Check)
	e.table = peers.NewTable(e.Loop.Loop, self, e, 1<<20)
	e.Check(self.Boot(e, nil))
	e.table.Watch([]string{"other"})
	e.peer = e.table.Get("other")
	return e, Options{
		Loop: e.Loop.Loop, Peers: e.table, Log: e.Log, Files: e.Files, Space: e.Space, Load: e.Load,
		Chunk: chunk, Segment: filestest.Segment,
	}
}

// leader is replica 2 of its group, and follower replica 1.
type leader struct {
	*filestest.Replica
	history   *filestest.History
	retention *Retention
	// unconfirmed says that no quorum would acknowledge it.
	unconfirmed bool
}

func (l *leader) Retention() *Retention { return l.retention }
func (l *leader) Sent(uint64)           {}

func (l *leader) AwaitFile(confirmed bool, done func(error)) {
	if confirmed && l.unconfirmed {
		done(errors.New("deposed"))
	} else {
		done(nil)
	}
}

func (l *leader) write(times, size int) {
	for range times {
		l.Commit(l.history.Write(size))
	}
}

type follower struct{ *filestest.Replica }

func (f follower) Append(_ *peers.Peer, m *pb.Message) bool {
	if len(m.Entries) > 0 && m.GetIndex() == f.Log().Last() {
		f.Commit(m.Entries...)
	}
	return true
}

// link joins a node that leads to one that follows.
type link struct {
	t        *testing.T
	from, to *end
	sender   *Sender
	receiver *Receiver
	leaders  map[uint64]*leader
	// carry returns what arrives in place of an item.
	carry func(wire.Item) []wire.Item
	// installing is called as a copy becomes a replica's file.
	installing func()
	// logPieces and filePieces count those that were sent.
	logPieces, filePieces int
}

func newLink(t *testing.T) *link {
	k := &link{t: t, leaders: map[uint64]*leader{}, installing: func() {}}
	var sending, receiving Options
	k.from, sending = newEnd(t)
	k.to, receiving = newEnd(t)
	k.sender, k.receiver = NewSender(sending), NewReceiver(receiving, k)
	k.carry = func(it wire.Item) []wire.Item { return []wire.Item{it} }
	k.run(time.Second)
	return k
}

func (k *link) Follower(group uint64) Follower {
	if r := k.to.Replicas[group]; r != nil {
		return follower{r}
	}
	return nil
}

func (k *link) Install(group, replica uint64, of wire.FileCopy, c *files.Copy, done func()) bool {
	r := k.to.Replicas[group]
	if r == nil {
		r = k.to.Add(group, replica)
	}
	r.File().Install(c, of.Index, of.Term, false, done)
	k.installing()
	return true
}

// found makes a group with a file of some size. With both, the follower has that too.
func (k *link) found(group uint64, size int, both bool) *leader {
	h := filestest.NewHistory(size)
	k.leaders[group] = &leader{Replica: k.from.Found(group, h), history: h, retention: &Retention{}}
	if both {
		k.to.Found(group, h)
	}
	return k.leaders[group]
}

func (k *link) offer(group uint64, priority wire.Priority) {
	k.receiver.Offer(k.to.peer, wire.Item{Group: group, From: 2, To: 1}, wire.Offer{Term: 1, Priority: priority})
}

func (k *link) run(d time.Duration) {
	for ; d > 0; d -= loop.Tick {
		k.sender.Tick()
		k.receiver.Run()
		k.pass(k.to, k.from)
		k.pass(k.from, k.to)
	}
}

// pass has one end do its round, and gives the other what it sends.
func (k *link) pass(from, to *end) {
	from.table.Tick()
	from.Round()
	from.table.Flush(0, wire.Usage{})
	for _, encoded := range from.sent {
		frame, err := wire.Decode(encoded)
		to.Check(err)
		frame.Header.Flags &^= wire.FlagStarting // these ends go through no start
		to.table.Hear(to.peer, &frame.Header)
		for _, sent := range frame.Items {
			for _, it := range k.carry(sent) {
				k.receive(to.peer, it)
			}
		}
	}
	from.sent = nil
}

func (k *link) receive(p *peers.Peer, it wire.Item) {
	switch body := it.Body.(type) {
	case wire.Pull:
		if l := k.leaders[it.Group]; l != nil {
			k.sender.Pull(l, p, it, body)
		}
	case wire.LogPiece:
		k.logPieces++
		k.receiver.LogPiece(it.Group, p, body)
	case wire.FilePiece:
		k.filePieces++
		k.receiver.FilePiece(it.Group, body)
	case wire.Decline:
		k.receiver.Decline(it.Group, body)
	}
}

// recover offers group 1 a recovery, and lets it run to its end.
func (k *link) recover() {
	k.t.Helper()
	k.offer(1, wire.PriorityQuiet)
	for end := k.to.Loop.Now() + 2*pullWait; !k.receiver.Idle(); k.run(loop.Tick) {
		if k.to.Loop.Now() > end {
			k.t.Fatalf("it does not end: %+v", k.receiver.byGroup[1])
		}
	}
}

func (k *link) wantLevel() {
	k.t.Helper()
	if k.to.Replicas[1] == nil {
		k.t.Fatal("the follower has no replica")
	}
	k.to.WantContent(k.to.Replicas[1], k.leaders[1].history.Content())
}

// wantNoTrace checks that a recovery has left nothing at either end.
func (k *link) wantNoTrace() {
	k.t.Helper()
	k.run(transferWait + time.Second)
	staged := slices.ContainsFunc(k.to.Disk.Files(),
		func(path string) bool { return strings.HasPrefix(path, datadir.Replicas) })
	if staged || k.to.Replicas[1] != nil || !k.sender.Idle() || !k.receiver.Idle() {
		k.t.Fatalf("%d transfers, %+v, and %v", len(k.sender.transfers), k.receiver.Progress(), k.to.Disk.Files())
	}
}

func TestTheCheaperOfLogAndFileIsSent(t *testing.T) {
	for _, c := range []struct {
		about        string
		size, writes int
		forgets      bool
		wantFile     bool
	}{
		{"a few entries", 10 * chunk, 8, false, false},
		{"entries that outweigh the file", chunk, 20, false, true},
		{"entries that the log has freed", 10 * chunk, 8, true, true},
	} {
		k := newLink(t)
		l := k.found(1, c.size, true)
		l.write(c.writes, chunk/2)
		if k.run(loop.Tick); c.forgets {
			k.run(10 * time.Second)
			l.Log().Forget(l.Log().Base())
		}
		k.recover()
		if k.wantLevel(); (k.filePieces > 0) != c.wantFile || !c.wantFile && k.logPieces < c.writes/2 {
			t.Errorf("%s: %d pieces of the log, and %d of the file", c.about, k.logPieces, k.filePieces)
		}
	}
}

func TestNewReplicaGetsTheFileAndThenWhatWasWrittenMeanwhile(t *testing.T) {
	for _, size := range []int{0, 1, 5 * chunk, 5*chunk + 1} {
		k := newLink(t)
		l := k.found(1, size, false)
		k.carry = func(it wire.Item) []wire.Item {
			if _, ok := it.Body.(wire.FilePiece); ok {
				l.write(1, 100)
				if kept := k.sender.Retain(l.retention, l.history.Last, 0); kept != 1 {
					t.Errorf("the leader would drop its entries up to %d", kept)
				}
			}
			return []wire.Item{it}
		}
		k.recover()
		if k.wantLevel(); !k.sender.Idle() {
			t.Error("the file is still pinned")
		}
	}
}

func TestOnlyABusyFileIsRepairedFromItsLastCheckpoint(t *testing.T) {
	for priority, want := range map[wire.Priority]uint64{wire.PriorityBusy: 1, wire.PriorityQuiet: 2} {
		k := newLink(t)
		l, behind := k.found(1, 4*chunk, true), k.to.Replicas[1]
		both := l.history.Write(100)
		l.Commit(entries.New(both.GetIndex(), both.GetTerm(), both.GetType(), slices.Clone(both.Data)))
		behind.Commit(both)
		l.write(20, chunk/2)
		var base uint64
		k.carry = func(it wire.Item) []wire.Item {
			if pull, ok := it.Body.(wire.Pull); ok && pull.Hashes {
				base = behind.Log().Base()
			}
			return []wire.Item{it}
		}
		k.receiver.Offer(k.to.peer, wire.Item{Group: 1, From: 2, To: 1}, wire.Offer{Term: 1, Priority: priority, File: true})
		k.recover()
		if k.wantLevel(); base != want {
			t.Errorf("at priority %d it was repaired from entry %d", priority, base)
		}
	}
}

func TestFollowerWithAnUnusableFileGetsAnother(t *testing.T) {
	k := newLink(t)
	l := k.found(1, chunk, true)
	entry, r := l.history.Write(100), k.to.Replicas[1]
	l.Commit(entry)
	r.Commit(entry)
	k.to.Fail(datadir.Replicas, syscall.EIO)
	k.run(10 * time.Second)
	k.to.Fail(datadir.Replicas, nil)
	r.BeingReplaced = true
	k.recover()
	k.wantLevel()
}

// The follower has skipped into a unit that only it can help to end. The leader's file stands before
// that unit, and after a restart its entries are not in memory.
func TestFollowerWithoutAFileGetsTheRestOfAUnitFirst(t *testing.T) {
	k := newLink(t)
	l := k.found(1, chunk, false)
	for number := range uint64(4) {
		piece := entries.AppendPiece(nil, entries.More, number, time.Time{}, []byte("piece"))
		l.Commit(entries.New(l.Log().Last()+1, l.history.Term, pb.EntryNormal, piece))
	}
	k.run(loop.Tick)
	l.Log().Trim(l.Log().Last(), 0, false)
	k.receive(k.from.peer, wire.Item{
		Group: 1, From: 1, To: 2, Body: wire.Pull{ID: 1, NeedFile: true, After: l.Log().Last() - 2},
	})
	if k.run(time.Second); k.logPieces != 1 || k.filePieces != 0 {
		t.Errorf("%d pieces of the log, and %d of the file", k.logPieces, k.filePieces)
	}
}

// Each message in turn is lost, or comes twice. A second offer is all that it takes.
func TestLostAndRepeatedMessages(t *testing.T) {
	for _, times := range []int{0, 2} {
		for odd, count := 0, 1; odd < count; odd++ {
			k := newLink(t)
			k.found(1, 3*chunk, false)
			count = 0
			k.carry = func(it wire.Item) []wire.Item {
				if count++; count == odd+1 {
					return slices.Repeat([]wire.Item{it}, times)
				}
				return []wire.Item{it}
			}
			if k.recover(); times == 0 {
				k.recover()
			}
			k.wantLevel()
			k.run(transferWait + time.Second)
			if dirs, _ := k.to.Disk.List(datadir.Replicas); len(dirs) != 1 || !k.sender.Idle() {
				t.Fatalf("message %d came %d times, and left %v", odd, times, dirs)
			}
		}
	}
}

func TestLateAnswersAreIgnored(t *testing.T) {
	k := newLink(t)
	k.found(1, 3*chunk, false)
	answers := []wire.Item{{Group: 1, Body: wire.Decline{ID: 2}}} // to an earlier recovery
	k.carry = func(it wire.Item) []wire.Item {
		if _, ok := it.Body.(wire.Pull); ok {
			return []wire.Item{it}
		}
		answers = append(answers, it)
		return answers
	}
	k.recover()
	k.wantLevel()
}

func TestFailedTransferLeavesNoTrace(t *testing.T) {
	for about, trouble := range map[string]func(*link, wire.FilePiece){
		"a piece is corrupted":  func(_ *link, piece wire.FilePiece) { piece.Data[0]++ },
		"the receiver cancels":  func(k *link, _ wire.FilePiece) { k.receiver.Cancel(1) },
		"the sender cancels":    func(k *link, _ wire.FilePiece) { k.sender.Cancel(k.leaders[1]) },
		"the sender's I/O ends": func(k *link, _ wire.FilePiece) { k.from.Fail(datadir.Replicas, syscall.EIO) },
		"the sender goes mute":  func(k *link, _ wire.FilePiece) { delete(k.leaders, 1) },
	} {
		t.Run(about, func(t *testing.T) {
			k := newLink(t)
			k.found(1, 4*chunk, false)
			k.carry = func(it wire.Item) []wire.Item {
				if piece, ok := it.Body.(wire.FilePiece); ok && piece.Offset == chunk {
					trouble(k, piece)
				}
				return []wire.Item{it}
			}
			k.recover()
			k.wantNoTrace()
		})
	}
}

// A replica that hits a bug as it installs a file cancels its recovery.
func TestCancellingSparesACopyThatIsBeingInstalled(t *testing.T) {
	k := newLink(t)
	k.found(1, chunk, false)
	k.installing = func() { k.receiver.Cancel(1) }
	k.recover()
	k.run(time.Second)
	k.wantLevel()
}

func TestWhoIsDeclined(t *testing.T) {
	for about, change := range map[string]func(*leader){
		"anyone, by a replica that does not lead": func(l *leader) { l.retention = nil },
		"a replica that is no member":             func(l *leader) { l.Membership.Members = l.Membership.Members[1:] },
		"a blank one, without a quorum's word":    func(l *leader) { l.unconfirmed = true },
	} {
		t.Run(about, func(t *testing.T) {
			k := newLink(t)
			change(k.found(1, chunk, false))
			k.offer(1, wire.PriorityQuiet)
			if k.run(2 * loop.Tick); !k.receiver.Idle() {
				t.Error("the receiver has not been told")
			}
			k.wantNoTrace()
		})
	}
}

func TestFileStandsInForEntriesThatCannotBeRead(t *testing.T) {
	k := newLink(t)
	k.found(1, 10*chunk, true).write(2, 100)
	k.run(10 * time.Second)
	k.from.Fail(datadir.Log, syscall.EIO)
	k.recover()
	k.recover()
	k.wantLevel()
}

func TestSlots(t *testing.T) {
	for _, c := range []struct {
		cellBusy      bool
		offered, want [3]int // by priority: endangered, busy, quiet
	}{
		{false, [3]int{0, 0, 50}, [3]int{0, 0, slots}},
		{false, [3]int{0, 50, 50}, [3]int{0, slots - 1, 1}},
		{true, [3]int{0, 0, 50}, [3]int{0, 0, slots / 2}},
		{true, [3]int{0, 50, 50}, [3]int{0, slots / 2, slots / 2}},
		{true, [3]int{50, 50, 50}, [3]int{2 * slots, 0, 0}},
	} {
		k, group := newLink(t), uint64(0)
		k.to.Busy = c.cellBusy
		for priority, n := range slices.Backward(c.offered[:]) {
			for range n {
				group++
				k.offer(group, wire.PriorityQuiet)
				k.offer(group, wire.Priority(priority))
			}
		}
		k.run(time.Second)
		var got [3]int
		for _, r := range k.receiver.running {
			got[r.priority]++
		}
		if got != c.want || k.receiver.Progress().Replicas != int(group) {
			t.Errorf("%+v: %v run", c, got)
		}
	}
}

func TestOnlyAnEndangeredGroupIgnoresThePace(t *testing.T) {
	for priority, want := range map[wire.Priority]bool{wire.PriorityEndangered: true, wire.PriorityBusy: false} {
		k := newLink(t)
		k.found(1, 3*chunk, false)
		k.to.Busy = true
		k.receiver.pace.Pay(1 << 30)
		k.offer(1, priority)
		if k.run(time.Second); k.receiver.Idle() != want {
			t.Errorf("priority %d: %+v", priority, k.receiver.Progress())
		}
	}
}

// The link carries four pieces a second, so that it could answer only twelve pulls in time.
func TestRecoveriesEndOnASlowLink(t *testing.T) {
	const groups, pieces, perPiece = 2 * slots, 12, 250 * time.Millisecond
	k := newLink(t)
	for group := range uint64(groups) {
		k.found(group+1, pieces*chunk, false)
	}
	var queue []wire.Item
	k.carry = func(it wire.Item) []wire.Item {
		if _, large := it.Body.(wire.FilePiece); large {
			queue = append(queue, it)
			return nil
		}
		return []wire.Item{it}
	}
	for sent := 0; len(k.to.Replicas) < groups; sent++ {
		if sent > 3*groups*pieces/2 {
			t.Fatalf("%d of %d files have come, in %d pieces", len(k.to.Replicas), groups, sent)
		}
		for group := range uint64(groups) {
			if k.to.Replicas[group+1] == nil {
				k.offer(group+1, wire.PriorityQuiet)
			}
		}
		if k.run(perPiece); len(queue) > 0 {
			k.receive(k.to.peer, queue[0])
			queue = queue[1:]
		}
	}
}

// The link loses nothing, but takes longer over one piece than a pull waits.
func TestARecoveryEndsOnAVerySlowLink(t *testing.T) {
	const pieces, perPiece = 4, 4 * time.Second
	k := newLink(t)
	k.found(1, pieces*chunk, false)
	var queue []wire.Item
	k.carry = func(it wire.Item) []wire.Item {
		if _, large := it.Body.(wire.FilePiece); large {
			queue = append(queue, it)
			return nil
		}
		return []wire.Item{it}
	}
	sent := 0
	for turn := 0; turn < 50*pieces && k.to.Replicas[1] == nil; turn++ {
		k.offer(1, wire.PriorityQuiet)
		if k.run(perPiece); len(queue) > 0 {
			k.receive(k.to.peer, queue[0])
			queue, sent = queue[1:], sent+1
		}
	}
	if k.to.Replicas[1] == nil {
		t.Errorf("a file of %d pieces has not come, though %d were sent", pieces, sent)
	}
}

// Each piece is lost the first time, the last one too.
func TestAFileGoesOnFromWhereItWas(t *testing.T) {
	const size = 4 * chunk
	k := newLink(t)
	k.found(1, size, false)
	lost, arrived := map[int64]bool{}, 0
	k.carry = func(it wire.Item) []wire.Item {
		if piece, ok := it.Body.(wire.FilePiece); ok && !lost[piece.Offset] {
			lost[piece.Offset] = true
			return nil
		} else if ok {
			arrived += len(piece.Data)
		}
		return []wire.Item{it}
	}
	for turn := 0; turn < 2000 && k.to.Replicas[1] == nil; turn++ {
		k.offer(1, wire.PriorityQuiet)
		k.run(OfferEvery)
	}
	if k.wantLevel(); arrived != len(k.leaders[1].history.Content()) {
		t.Errorf("%d bytes have come for a file of %d", arrived, size)
	}
}

// slowLeader has its file awaited until the test says so.
type slowLeader struct {
	*leader
	waiting []func(error)
}

func (l *slowLeader) AwaitFile(_ bool, done func(error)) { l.waiting = append(l.waiting, done) }

// The first pull comes twice, and a write lands between the two files that it pins. The receiver
// begins with the later one, and the sender goes on with the earlier.
func TestARepeatedPullThatPinsTwoFilesDoesNotStallARecovery(t *testing.T) {
	k := newLink(t)
	l := &slowLeader{leader: k.found(1, 3*chunk, false)}
	repeated, lost := false, false
	k.carry = func(it wire.Item) []wire.Item {
		if _, ok := it.Body.(wire.FilePiece); ok && !lost {
			lost = true
			return nil
		}
		pull, ok := it.Body.(wire.Pull)
		if !ok {
			return []wire.Item{it}
		}
		if k.sender.Pull(l, k.from.peer, it, pull); !repeated {
			repeated = true
			k.sender.Pull(l, k.from.peer, it, pull)
		}
		for _, done := range l.waiting {
			done(nil)
			l.write(1, 10)
		}
		l.waiting = nil
		return nil
	}
	for range 60 {
		k.offer(1, wire.PriorityQuiet)
		k.run(OfferEvery)
	}
	k.wantLevel()
	k.run(transferWait + time.Second)
	if dirs, _ := k.to.Disk.List(datadir.Replicas); len(dirs) != 1 || !k.sender.Idle() {
		t.Errorf("%d transfers and %v are left", len(k.sender.transfers), dirs)
	}
}

func TestTheLargestBusyGroupsGoFirst(t *testing.T) {
	k := newLink(t)
	k.to.Busy = true
	const groups = 20
	for group := range uint64(groups) {
		k.receiver.Offer(k.receiver.o.Peers.All()[0], wire.Item{Group: group + 1, From: 1, To: 2},
			wire.Offer{Term: 1, Priority: wire.PriorityBusy, Bytes: int64(group * 7 % groups)})
	}
	k.run(time.Second)
	small := func(r *recovery) bool { return r.left < groups-slots/2 }
	if running := k.receiver.running; len(running) != slots/2 || slices.ContainsFunc(running, small) {
		t.Errorf("%d run, and not the largest", len(running))
	}
}

// The follower has got as far as the log went at its first pull, and lacks as much again.
func TestWritesAreHeldOnlyForAFollowerThatFailsTwiceToGain(t *testing.T) {
	k := newLink(t)
	l := k.found(1, 64*chunk, true)
	for pull, want := range []bool{false, false, true} {
		after := l.Log().Last()
		l.write(8, chunk/2)
		f := k.sender.judge(l, 1, wire.Pull{After: after})
		if f.outrun != want {
			t.Fatalf("after pull %d, writes are held: %v", pull, f.outrun)
		}
		if kept := k.sender.Retain(l.retention, l.Log().Last(), 0); pull > 0 && kept != after {
			t.Errorf("after pull %d, entries are kept from %d and not %d", pull, kept, after)
		}
	}
}

// The entries are a fraction of the file, but lie among forty times as much of another group's.
func TestPagesAreSentInPlaceOfEntriesThatLieFarApart(t *testing.T) {
	for writes, wantFile := range map[int]bool{40: false, 120: true} {
		k := newLink(t)
		k.sender.longestPass = 256 << 10
		l, other := k.found(1, 2*chunk, true), k.found(2, chunk, false)
		for range writes {
			k.from.Log.NoteLag()
			l.write(1, 20)
			other.write(1, 3<<10)
		}
		k.run(loop.Tick)
		k.recover()
		if k.wantLevel(); (k.filePieces > 0) != wantFile || l.Log().First() > 2 {
			t.Errorf("%d writes: %d pieces of the file, and the log begins at %d", writes, k.filePieces, l.Log().First())
		}
	}
}

func TestASupplierReadsAheadOfItsCheckpoints(t *testing.T) {
	k := newLink(t)
	k.found(1, 20*chunk, false)
	before := k.from.Occupied
	k.recover()
	k.wantLevel()
	if waited := k.from.Occupied - before; waited > 0 {
		t.Errorf("%d of its reads waited in their line", waited)
	}
}

func TestANodeThatIsShortOfCPUPullsFilesFasterThanEntries(t *testing.T) {
	const lasts = 2 * time.Second
	k := newLink(t)
	k.to.Busy = true
	k.to.Load.NoteCPU(1)
	k.run(welcomeTime)
	for group := range uint64(slots) {
		k.found(group+1, 20*chunk, false)
		k.offer(group+1, wire.PriorityBusy+wire.Priority(group%2))
	}
	k.run(lasts)
	if rate := float64(k.receiver.Progress().Pulled/chunk) / lasts.Seconds(); rate < 1.5*pullRate || rate > 3*pullRate {
		t.Errorf("it pulls %.0f chunks a second", rate)
	}
}
