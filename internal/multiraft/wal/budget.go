package wal

import (
	"math"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/multiraft/entries"
	"github.com/flotilla-db/flotilla/internal/overload"
)

// A stream is one replica's part of the log. It needs the entries above its base, up to which the
// replica's file is durable. Its age is how far the log has grown since the oldest of those.
//
// The log is freed from its old end, after every sync and on every tick (reclaim), as far as no
// stream needs it. Some more is kept in case a follower lags (toKeep), but not at a clean stop with
// no peer away ([Writer.Shrink]). So is what a backup has yet to save (toHold). One rule keeps the streams young:
//
//	A stream that is too old is checkpointed: its file is synced, and its base moves up to that.
//	If it cannot be, its entries are spilled to a file of their own.
//
// A base moves without a checkpoint only if the entries did not change the file, if a copy replaces
// the file, or if the file is unusable and a majority with usable ones has those entries.
//
// A restart replays all that streams need, so ages are measured against a span that may be much less than the
// log's capacity. These are the marks, as shares of the span.
const (
	// minSpan leaves the oldest stream an age that a cloud's default volume reads in three or four seconds. But
	// a checkpoint writes much the same however many entries it has, so a log that grows faster would spend
	// the disk on them. The span is then what it grows in spanTime, up to maxSpan or what [Writer.AllowSpan] says.
	// It shrinks by spanDecay a second, or the files would all come due at once.
	minSpan, maxSpan, spanDecay = 600 << 20, 1200 << 20, 4 << 20
	spanTime                    = 80 * time.Second
	// spanWindow is how long the log's growth is measured for.
	spanWindow = 8 * time.Second

	// oldAt: a base that can move without I/O moves, and a stream that cannot be checkpointed spills.
	oldAt = 1.0 / 4
	// dueAt: busy files are checkpointed in turn, at a pace that reaches each by this age. One that
	// must be replayed first no longer waits for anything.
	dueAt = 0.6
	// overdueAt: the node takes no leadership from another that is in the same trouble.
	overdueAt = 3.0 / 4

	// These marks are shares of the capacity.

	// From tightAt on, the oldest files are checkpointed before those that hold most memory.
	tightAt = 11.0 / 16
	// shortAt: the node refuses writes, and pulls little for recoveries.
	shortAt = overload.LogShortAt
	// A write of more than hugeAbove is spilled rather than waited for.
	hugeAbove = 1.0 / 8
	// What no stream needs is kept up to keptForLag while a follower is away or behind, and otherwise
	// up to keptAlways, and no more than mostKeptAlways bytes.
	keptAlways, keptForLag = 1.0 / 8, 7.0 / 8
	mostKeptAlways         = 512 << 20
)

// Urgency is the last of the marks that a stream's age has passed.
type Urgency uint8

const (
	Young Urgency = iota
	Old
	Due
	Overdue
)

const (
	// maxUnsynced bounds the open batch. Beyond it a leader refuses writes and a follower drops
	// appends, which the leader sends again.
	maxUnsynced = 64 << 20
	// spillAfter is how long a stream must go without a new entry before the rest is not waited for.
	spillAfter = time.Second
	// What was kept for a follower is given back lagMemory after it is level, over shrinkTime.
	lagMemory, shrinkTime = 5 * time.Second, 30 * time.Second
)

type budget struct {
	capacity int64
	span     span
	// owed is the age of the oldest entry that was last seen waiting for a checkpoint.
	owed int64
	// incoming is the entries that Raft has been handed in this round, and the log not yet.
	incoming int
	// lagSeenAt is when a follower was last known to need old entries, and kept how much of the log
	// was last kept for it.
	lagSeenAt time.Duration
	kept      int64
	consumer
}

// Capacity returns how many bytes of entries the log may hold.
func (w *Writer) Capacity() int64 { return w.budget.capacity }

func (b *budget) share(of float64) int64 { return int64(of * float64(b.capacity)) }

func (b *budget) age(mark float64) int64 {
	return int64(mark * float64(min(b.capacity, minSpan+b.span.extra)))
}

// span is how far that is beyond minSpan, and how far it should be.
type span struct {
	extra, wanted int64
	allowed       int64 // in all, if that is more than maxSpan
	// The log had grown by logged when the window began.
	logged       int64
	windowAt, at time.Duration
}

// AllowSpan is for a node with memory for the deltas of a longer one. Its log may grow many times as fast as a small
// node's, and it would checkpoint every file every few seconds.
func (w *Writer) AllowSpan(bytes int64) { w.budget.span.allowed = bytes }

func (s *span) note(now time.Duration, logged int64) {
	if elapsed := now - s.windowAt; elapsed >= spanWindow {
		grows := int64(float64(logged-s.logged) * float64(spanTime) / float64(elapsed))
		s.wanted, s.logged, s.windowAt = min(max(grows, minSpan), max(maxSpan, s.allowed))-minSpan, logged, now
	}
	s.extra, s.at = max(s.wanted, s.extra-int64(spanDecay*(now-s.at).Seconds())), now
}

// Urgency returns how badly the log needs the stream to let go.
func (s *Stream) Urgency() Urgency {
	switch b, age := &s.w.budget, s.Age(); {
	case age > b.age(overdueAt):
		return Overdue
	case age > b.age(dueAt):
		return Due
	case age > b.age(oldAt):
		return Old
	}
	return Young
}

// MustSpill reports whether a stream that cannot be checkpointed is too old. One that is still being
// written may take what it needs for itself: copying it would be in vain.
func (s *Stream) MustSpill() bool {
	excess := s.Age() - s.w.budget.age(oldAt)
	return excess > 0 && (s.w.loop.Since(s.wroteAt) > spillAfter ||
		excess > s.Bytes(s.Base()+1, s.Last()+1))
}

// AwaitCommit reports whether a stream that must spill for want of a commit gets a moment more. A
// follower hears of one late, and a small log can go round meanwhile. It waits at most spillAfter for
// each base, and not at all for a huge write, so that neither holds up the writes of others.
func (s *Stream) AwaitCommit() bool {
	if s.awaited != s.Base()+1 {
		s.awaited, s.awaitedFrom = s.Base()+1, s.wroteAt
	}
	return s.w.loop.Since(s.awaitedFrom) <= spillAfter &&
		s.Bytes(s.Base()+1, s.Last()+1) <= s.w.budget.share(hugeAbove)
}

// Spill copies the stream's entries to a file of their own, so that the log can be freed without
// them. It reports whether there were any, and if so calls done later.
func (s *Stream) Spill(done func(error)) bool {
	spill := s.stored.Spill()
	if spill == nil {
		return false
	}
	s.w.loop.Go(spill.Run, func(err error) {
		s.w.log.FinishSpill(spill)
		done(err)
	})
	return true
}

// SpillsFull reports whether the spills are as large as the log itself may be. Nothing is dropped for
// that: the groups that would add to them refuse writes.
func (w *Writer) SpillsFull() bool { return w.log.SpilledSize() >= w.budget.capacity }

// Cycle returns the age by which each stream should have been checkpointed.
func (w *Writer) Cycle() int64 { return w.budget.age(dueAt) }

// SetOwed records the age of the oldest entry that waits for a checkpoint.
func (w *Writer) SetOwed(age int64) {
	w.budget.owed = age
	w.budget.span.note(w.loop.Now(), w.totals.Bytes)
}

func (w *Writer) owedShare() float64 { return float64(w.budget.owed) / float64(w.budget.capacity) }

// Stores returns the log's part of them. It goes by what the files need, since the rest is kept only in case a follower should.
func (w *Writer) Stores() overload.Stores {
	return overload.Stores{Owed: w.budget.owed, Span: w.budget.age(1), Capacity: w.budget.capacity}
}

// Patience is [overload.Rations.Patience] by the log alone.
func (w *Writer) Patience() float64 { return overload.Ration(w.Stores()).Patience }

// Starved reports whether the disk is so full that no checkpoint can wait.
func (w *Writer) Starved() bool { return w.space.Full() || w.log.Starved() }

// On a disk without a free block the log lives on the files that it has, and cannot free those that
// hold entries for which there is no checkpoint. A start and an election must still be written. So
// tenants' writes are refused at once, and the last two files are kept from what an idle node writes,
// and from writes that were accepted elsewhere.

// MostFree bounds the disk's free space, if the log has just failed to make a file.
func (w *Writer) MostFree() int64 {
	if w.log.Starved() {
		return w.log.SegmentSize()
	}
	return math.MaxInt64
}

// cannotGrow asks the disk too, since a log at its limit does not try to.
func (w *Writer) cannotGrow() bool { return w.log.Starved() || w.space.Free() < w.log.SegmentSize() }

// keptForStarts is more if the files are tiny: a start and an election take about a dozen blocks.
func (w *Writer) keptForStarts() int64 { return max(2*w.log.SegmentSize(), 16*disk.Alignment) }

// LogLow reports whether the log is down to those two.
func (w *Writer) LogLow() bool { return w.cannotGrow() && w.log.Left() < w.keptForStarts() }

// OutOfRoom reports whether it is that, or full. It should then take no record that another node can.
func (w *Writer) OutOfRoom() bool { return w.LogLow() || w.log.Full(0) }

// Exhausts reports whether some entries would take more than a quarter of them. They get that much,
// since their database cannot be read until they commit.
func (w *Writer) Exhausts(added []*pb.Entry) bool {
	return w.cannotGrow() &&
		w.log.Left() < int64(w.budget.incoming+entries.DataBytes(added))+w.keptForStarts()*3/4
}

// RoomForSystem reports whether the cluster's own databases may be written, through which space is freed.
// They get one file beyond a full log, and all but the last quarter of what is kept for starts. While the log is held
// for a backup they get only half, since it lets go in that quarter.
func (w *Writer) RoomForSystem() bool {
	kept := w.keptForStarts() / 4
	if w.log.Held() {
		kept *= 2
	}
	return w.log.Buffered() <= maxUnsynced && !w.log.Full(-int(w.log.SegmentSize())) &&
		(!w.cannotGrow() || w.log.Left() > kept)
}

// lacksRoom reports whether the log cannot take so many more bytes before some are freed.
func (w *Writer) lacksRoom(bytes int) bool { return w.log.Full(bytes) || w.log.Cramped(bytes) }

func (w *Writer) short() bool { return w.lacksRoom(0) || w.owedShare() > shortAt }

// Overloaded reports whether a leader must refuse new writes.
func (w *Writer) Overloaded() bool { return w.log.Buffered() > maxUnsynced || w.short() }

// Tight reports whether writes will soon be throttled if they go on as they are.
func (w *Writer) Tight() bool { return w.owedShare() > tightAt }

// RoomBehind returns how far the log may grow before a stream of some age makes it refuse all writes.
func (w *Writer) RoomBehind(age int64) int64 { return max(w.budget.share(shortAt)-age, 0) }

// Congested reports whether a follower must drop new entries. With finishing, they would end a unit
// behind which no more can be freed, and so are let into a full log.
func (w *Writer) Congested(finishing bool) bool {
	return w.log.Buffered() > maxUnsynced || w.lacksRoom(w.budget.incoming) && !finishing
}

// Expect counts entries that Raft has been handed, and will pass on later in this round.
func (w *Writer) Expect(bytes int) { w.budget.incoming += bytes }

// Jam asks the leaders to send no entries for a while.
func (w *Writer) Jam() { w.health.Jam(w.loop.Now()) }

// WatchRoom ends a round. canFree reports whether some checkpoint could free entries.
func (w *Writer) WatchRoom(canFree func() bool) {
	if !w.short() {
		w.health.NoteRoom(w.loop.Now())
	}
	switch {
	case !w.lacksRoom(0):
	case canFree():
		w.Jam()
	default:
		// Being left alone would not help. What remains can be freed only once a leader has sent
		// the rest of a unit, or the news of a commit.
		w.health.Unjam()
	}
}

// RoomToCatchUp reports whether the open batch can take entries that nobody waits for.
func (w *Writer) RoomToCatchUp() bool { return w.log.Buffered() < maxUnsynced/4 }

// NearlyFull reports whether what is left of the log should go to replicas that are level. Once it
// is full they fall behind too, and all that is pulled is dropped.
func (w *Writer) NearlyFull() bool { return w.log.Size() > w.budget.share(shortAt) }

// NoteLag reports that some replica needs old entries.
func (w *Writer) NoteLag() { w.budget.lagSeenAt = w.loop.Now() }

// toKeep returns how much log is worth its space although the files no longer need it. While
// a follower is away or behind, that is as much as fits: entries are cheaper to send than files.
// Afterwards it is given back gradually, since a disk that discards a gigabyte at once stalls.
func (w *Writer) toKeep() int64 {
	b := &w.budget
	if w.peers.AnyAway() {
		w.NoteLag()
	}
	most, since := b.share(keptForLag), w.loop.Since(b.lagSeenAt)-lagMemory
	switch {
	case w.space.Full():
		return 0
	case since < 0:
		b.kept = min(w.log.Size(), most)
		return most
	}
	given := float64(b.capacity) * min(float64(since)/float64(shrinkTime), 1)
	return max(min(b.share(keptAlways), mostKeptAlways), b.kept-int64(given))
}

// reclaim lets the log free and prepare segments.
func (w *Writer) reclaim() {
	if w.reclaiming || w.loop.Draining() {
		return
	}
	w.log.Hold(w.toHold(), w.Starved())
	w.log.KeepFewSpares(w.space.NearlyExhausted())
	chore := w.log.Maintain(w.toKeep())
	w.watchHold()
	if w.budget.capacity = w.log.Capacity(); chore == nil {
		return
	}
	w.reclaiming = true
	w.loop.Go(chore.Run, func(err error) {
		w.reclaiming = false
		if w.log.Finish(chore); err != nil {
			w.loop.Fail("reclaiming the log", err) // the chore comes up again
		}
	})
}

// Sizes describes the log on disk, in bytes.
type Sizes struct {
	// Used is the part that is in use, Disk all segments, and Limit the bound on those.
	Used, Disk, Limit int64
	// Spilled is what streams that are stuck keep beside those.
	Spilled int64
}

// Sizes returns them as they are now.
func (w *Writer) Sizes() Sizes {
	l := w.log
	return Sizes{Used: l.Size(), Disk: l.DiskSize(), Limit: l.MaxSize(), Spilled: l.SpilledSize()}
}
