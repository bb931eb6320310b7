package multiraft

import (
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/flotilla-db/flotilla/internal/multiraft/codec"
	"github.com/flotilla-db/flotilla/internal/multiraft/roster"
	"github.com/flotilla-db/flotilla/internal/pages"
	"github.com/flotilla-db/flotilla/internal/raftlog"
)

// logWriter keeps one batch on its way to disk while the next one fills.
type logWriter struct {
	// Batches are numbered from one. Those up to synced are durable, and sealed is being written
	// if it is above synced. The open batch is sealed+1.
	synced, sealed uint64
	sealedAt       time.Duration
	sealedIn       uint64 // the round
	open, writing  sequel
	// retry writes the sealed batch again, after a full disk.
	retry func()

	// incoming is the entries that Raft has been handed in this round, and the log not yet.
	incoming int

	tending bool
	// lagSeenAt is when a follower was last known to need old entries, and kept how much of the log
	// was last kept for it.
	lagSeenAt time.Duration
	kept      int64
	entries   []raftlog.Entry
}

// sequel is what happens once a batch is durable.
type sequel struct {
	// aboutGroups is set if forgetting the batch could break a group's promises.
	aboutGroups bool
	commits     []savedCommit
	messages    []heldMessage
	calls       []func()
}

type savedCommit struct {
	g     *group
	index uint64
}

type heldMessage struct {
	g *group
	// raft is the RawNode that the message came from. If g has another by now, it is void.
	raft    *raft.RawNode
	message *pb.Message
}

// baseRecord is what the log keeps about a replica besides its entries and its vote.
type baseRecord struct {
	replica uint64
	// generation names the copy of the file that the entries after the base apply to.
	generation uint32
	flags      uint64
	version    pages.Version
	// config may be from an entry after the base.
	config Config
}

const baseFormat = 1

// The flags of a base record.
const (
	baseDamaged = 1 << iota
	baseUnpublished
)

func decodeBase(b []byte) (baseRecord, error) {
	d := codec.NewDecoder(b)
	d.ExpectFormat(baseFormat)
	record := baseRecord{d.Uint(), uint32(d.Uint()), d.Uint(), d.Version(), roster.Decode(&d)}
	return record, d.Err()
}

func (g *group) base(index, term uint64) raftlog.Base {
	flags := baseDamaged*codec.Bit(g.file.damaged) | baseUnpublished*codec.Bit(g.file.unpublished)
	b := codec.AppendUints(nil, baseFormat, g.replica, uint64(g.file.generation), flags)
	b = g.config.Append(codec.AppendVersion(b, g.file.version))
	return raftlog.Base{Index: index, Term: term, Data: b}
}

// saveBase records that the file is durable through index, and lets the log free what is before.
func (e *Engine) saveBase(g *group, index uint64) {
	term, ok := g.log.Term(index)
	if !ok {
		panic(fmt.Sprintf("base %d is outside the log", index))
	}
	g.log.SetBase(g.base(index, term))
	e.saveState(g)
}

// saveState writes the term, the vote and the commit index. A commit index alone is not worth a
// write until the file needs it.
func (e *Engine) saveState(g *group) {
	g.log.SetState(g.hard)
	open := &e.writer.open
	open.aboutGroups = true
	open.commits = append(open.commits, savedCommit{g, g.hard.Commit})
}

func (e *Engine) saveEntries(g *group, entries []*pb.Entry) {
	if len(entries) > 0 {
		e.appendToLog(g, entries)
		g.remember(entries)
		e.dirty.add(g)
		if last := entries[len(entries)-1]; last.GetType() == pb.EntryNormal && len(last.Data) > 0 {
			e.counters.note(g, e.now)
		}
	}
	e.saveState(g)
	g.lastBatch = e.writer.sealed + 1
}

func (e *Engine) appendToLog(g *group, entries []*pb.Entry) {
	converted := e.writer.entries[:0]
	for _, entry := range entries {
		converted = append(converted, raftlog.Entry{
			Index: entry.GetIndex(), Term: *entry.Term, // panics if it was freed
			Type: uint8(entry.GetType()), Data: entry.Data,
		})
	}
	g.log.Append(converted)
	clear(converted)
	e.writer.entries = converted
}

// whenSaved delivers messages, in order, once the group's votes and entries so far are durable.
func (e *Engine) whenSaved(g *group, messages ...*pb.Message) {
	w := &e.writer
	for _, m := range messages {
		switch held := (heldMessage{g, g.raft, m}); {
		case g.lastBatch > w.sealed:
			w.open.messages = append(w.open.messages, held)
		case g.lastBatch > w.synced:
			w.writing.messages = append(w.writing.messages, held)
		default:
			e.deliver(g, m)
		}
	}
}

// whenSynced calls f once what has just been put in the open batch is durable.
func (e *Engine) whenSynced(f func()) {
	e.writer.open.aboutGroups = true
	e.writer.open.calls = append(e.writer.open.calls, f)
}

func (w *logWriter) idle() bool { return w.sealed == w.synced }

// writeLog starts the round's one write and sync, unless the last is still running.
func (e *Engine) writeLog(ticked bool) {
	w := &e.writer
	if e.err != nil {
		return
	}
	if ticked {
		e.tendLog()
		if retry := w.retry; retry != nil {
			w.retry = nil
			retry()
		}
	}
	if !w.idle() || !w.open.aboutGroups && !ticked {
		return
	}
	// A batch of nothing but witnessed standings does not move this node's own, or two idle nodes
	// would keep each other writing for ever.
	standing := e.self.Standing
	if w.open.aboutGroups {
		standing.Position++
		e.log.SetMeta(metaStanding, standing.Append(nil))
	}
	e.saveWitnessed()
	batch := e.log.Seal()
	if batch == nil {
		return
	}
	w.sealed, w.sealedAt, w.sealedIn = w.sealed+1, e.now, e.counters.rounds
	w.open, w.writing = w.writing, w.open
	e.writeBatch(batch, standing.Position)
}

func (e *Engine) writeBatch(batch *raftlog.Batch, position uint64) {
	e.background(batch.Write, func(err error) {
		switch {
		case errors.Is(err, syscall.ENOSPC) && e.closed == nil:
			// Nothing is lost by waiting: the node looks stalled, and its groups go on without it.
			e.writer.retry = func() { e.writeBatch(batch, position) }
		case err != nil:
			e.stop(fmt.Errorf("writing the log: %w", err))
		default:
			e.files.logged += int64(batch.Size())
			e.health.NoteSync(e.now, e.diskWait())
			e.counters.logSyncs++
			e.counters.logSyncTime += e.now - e.writer.sealedAt
			e.counters.logEntries += uint64(batch.Entries())
			e.log.Done(batch)
			e.self.Position = position
			e.batchSynced()
		}
	})
}

func (e *Engine) batchSynced() {
	w := &e.writer
	w.synced = w.sealed
	done := &w.writing
	for _, saved := range done.commits {
		saved.g.durableCommit = max(saved.g.durableCommit, saved.index)
	}
	for _, held := range done.messages {
		e.release(held)
	}
	for _, f := range done.calls {
		f()
	}
	clear(done.commits)
	clear(done.messages)
	*done = sequel{commits: done.commits[:0], messages: done.messages[:0]}
	e.files.changed = e.files.changed || e.files.awaitsLog
	e.tendLog()
}

func (e *Engine) release(held heldMessage) {
	defer e.contain(held.g)
	if !held.g.frozen && held.g.raft == held.raft {
		e.deliver(held.g, held.message)
	}
}

// tendLog lets the log free and prepare segments.
func (e *Engine) tendLog() {
	if e.writer.tending || e.closed != nil {
		return
	}
	chore := e.log.Maintain(e.logToKeep())
	if chore == nil {
		return
	}
	e.writer.tending = true
	e.background(chore.Run, func(error) {
		// Apart from a sync, a chore may fail without harm. It comes up again.
		e.writer.tending = false
		e.log.Finish(chore)
	})
}

func (e *Engine) anyAway() bool {
	return slices.ContainsFunc(e.peers.list,
		func(p *peer) bool { return p.groups > 0 && !p.view.healthy })
}

// logToKeep returns how much log is worth its space although the files no longer need it. While
// a follower is away or behind, that is as much as fits: entries are cheaper to send than files.
// Afterwards it is given back gradually, since a disk that discards a gigabyte at once stalls.
func (e *Engine) logToKeep() int64 {
	const lagMemory, shrinkTime = 5 * time.Second, 30 * time.Second
	w := &e.writer
	if e.anyAway() {
		w.lagSeenAt = e.now
	}
	most, since := e.limits.Log*7/8, e.now-w.lagSeenAt-lagMemory
	switch {
	case e.full.Load():
		return 0
	case since < 0:
		w.kept = min(e.log.Size(), most)
		return most
	}
	given := float64(e.limits.Log) * min(float64(since)/float64(shrinkTime), 1)
	return max(e.limits.Log/8, w.kept-int64(given))
}
