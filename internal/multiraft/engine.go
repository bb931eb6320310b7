package multiraft

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"runtime/debug"
	"sync/atomic"
	"syscall"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/multiraft/datadir"
	"github.com/flotilla-db/flotilla/internal/multiraft/digest"
	"github.com/flotilla-db/flotilla/internal/multiraft/health"
	"github.com/flotilla-db/flotilla/internal/multiraft/rate"
	"github.com/flotilla-db/flotilla/internal/multiraft/roster"
	"github.com/flotilla-db/flotilla/internal/multiraft/wire"
	"github.com/flotilla-db/flotilla/internal/pages"
	"github.com/flotilla-db/flotilla/internal/raftlog"
)

// Env is the world around an [Engine]. "The loop" is whatever calls the engine's methods, one at
// a time.
type Env interface {
	// Send passes a frame, the concatenation of parts, to a node. It must copy them. Frames may be
	// lost, repeated, delayed and reordered.
	Send(node string, parts ...[]byte)
	// Go runs work, which may block on the disk, away from the loop, and then done on the loop.
	Go(work, done func())
	// Post runs f on the loop, after the current call into the engine and in the order of posting.
	// It is the only method that is also called from outside the loop.
	Post(f func())
}

// These are part of the engine's interface.
type (
	Config   = roster.Config
	Member   = roster.Member
	Settings = roster.Settings
)

// Options configure an [Engine].
type Options struct {
	// Name is the node's name, which outlasts its incarnations.
	Name   string
	FS     disk.FS
	Limits Limits
	// Rand is the engine's only source of chance. No two boots may share its seed.
	Rand   *rand.Rand
	Logger *slog.Logger
	// Pacer, if set, may hold up the jobs on files, as far as [Engine.Patience] allows.
	Pacer pages.Pacer
}

// Events are called on the loop. Any of them may be nil.
type Events struct {
	// Peer reports that a watched node went up or down.
	Peer func(node string, up bool)
	// Config reports that a group led by this node has applied a new configuration.
	Config func(Status)
	// Doubt reports a replica that is tombstoned or unknown to its peers. Whether its group still
	// exists is for the directory to say.
	Doubt func(group uint64)
	// Broken reports that a bug has taken one replica out of service.
	Broken func(group uint64, err error)
}

// Engine runs all the replicas of one node. Its driver calls Advance, then any other methods, then
// Round; and again no later than Deadline. It is not safe for concurrent use.
type Engine struct {
	name   string
	env    Env
	fs     disk.FS
	limits Limits
	rand   *rand.Rand
	logger *slog.Logger
	events []Events

	dir   *datadir.Dir
	log   *raftlog.Log
	pool  *pages.Pool
	pacer pages.Pacer
	self  identity

	// now never goes back. wall may jump, and is only ever recorded.
	now      time.Duration
	wall     time.Time
	nextTick time.Duration

	groups map[uint64]*group
	// Every group is in all. touched ones may have output; awake ones are ticked; dirty ones have
	// entries beyond their checkpoint or an open file; a request waits for a hurried one's file.
	// A quiet group is only in all.
	all, touched, awake, dirty, hurried groupSet
	// backlog queues sleeping groups with something to do that can wait. Each is in it once.
	backlog []reminder
	// founding holds the groups whose first file is being staged.
	founding map[uint64]bool

	peers      peerTable
	writer     logWriter
	health     health.Disk
	files      fileScheduler
	recoveries recoveryQueue
	supplies   []*supply
	digests    *digest.Queue
	counters   counters
	replays    rate.Pace

	// queuedBytes is the size of all deltas that wait to be proposed or committed.
	queuedBytes int64
	// overloaded and full are the engine's word to Tenure.Admit, which runs off the loop.
	overloaded, full atomic.Bool

	scratch []byte
	// spent are the entries that followers' tails have dropped in this round. They are applied, so
	// Raft holds them only in messages that it has yet to hand over, and then the group is touched,
	// or frozen and never to use that RawNode again. The log and the frames hold copies.
	spent []*pb.Entry

	// leaving is set once the node gives its leaderships away, closed once it serves nothing more.
	leaving bool
	closed  func()
	// drained is set once it has then finished all its work.
	drained bool
	// err is why the engine has stopped. From then on it sends nothing.
	err error
}

// Subscribe adds a listener.
func (e *Engine) Subscribe(events Events) { e.events = append(e.events, events) }

// Err returns why the engine has stopped, or nil. Its driver must then drop it.
func (e *Engine) Err() error { return e.err }

// Advance tells the engine the time: now since it was opened, and wall by the calendar.
func (e *Engine) Advance(now time.Duration, wall time.Time) {
	if late := now - max(e.now, e.peers.nextPing); late > pingEvery {
		e.peers.excuse(late)
		e.writer.sealedAt += late // nor is a pause the fault of the disk
	}
	e.now, e.wall = now, wall
}

// Deadline returns the time by which Round must be called again.
func (e *Engine) Deadline() time.Duration {
	switch {
	case len(e.touched.groups) > 0:
		return e.now
	case len(e.awake.groups)+len(e.dirty.groups)+len(e.backlog)+len(e.supplies) > 0,
		len(e.recoveries.byGroup) > 0, !e.writer.idle(), e.self.unsaved:
		return e.nextTick
	}
	return max(e.nextTick, e.peers.nextPing)
}

// Busy reports whether so many groups are being written that it pays to space the rounds out.
func (e *Engine) Busy() bool { return e.counters.busy() }

// Round acts on everything that has happened since the last one. It starts at most one log write
// and sends at most one frame to each peer.
func (e *Engine) Round() {
	if e.err != nil {
		return
	}
	e.counters.rounds++
	ticked := e.now >= e.nextTick
	if ticked {
		e.nextTick = e.now + tick
		e.tick()
	}
	for len(e.touched.groups) > 0 {
		e.touched.each(e.process)
	}
	e.freeSpent()
	e.writer.incoming = 0
	e.scheduleFiles(ticked)
	e.scheduleRecoveries()
	e.writeLog(ticked)
	e.watchLogRoom()
	e.overloaded.Store(e.log.Buffered() > maxUnsynced || e.logShort() ||
		e.files.pending > 3*e.limits.Pending || e.queuedBytes > maxQueuedBytes)
	if e.err == nil {
		e.sendFrames()
	}
}

func (e *Engine) tick() {
	e.counters.tick(e.now)
	e.tickPeers()
	if e.serving() {
		e.drainBacklog()
	}
	e.awake.each(e.tickGroup)
	e.expireSupplies()
	e.digests.Expire(e.now)
	e.watchSpace()
}

// serving reports whether the node takes part in its groups.
func (e *Engine) serving() bool { return e.self.admitted && e.closed == nil && e.err == nil }

// Receive takes a frame from another node.
func (e *Engine) Receive(node string, frame *wire.Frame) {
	if node == e.name || e.err != nil {
		return
	}
	p := e.peer(node)
	if !e.hear(p, frame.Header) {
		return
	}
	// A replica that was absent when an overtaken frame left may have become a voter since.
	overtaken := frame.Header.Sender.Position < p.witnessed.Position
	for _, it := range frame.Items {
		if _, isAbsent := it.Body.(wire.Absent); e.serving() && !(isAbsent && overtaken) {
			e.receiveItem(p, it)
		}
	}
}

func (e *Engine) receiveItem(p *peer, it wire.Item) {
	g := e.groups[it.Group]
	if g != nil {
		defer e.contain(g)
	}
	// These also concern replicas that do not exist yet.
	switch body := it.Body.(type) {
	case wire.Offer:
		e.receiveOffer(p, it, body)
		return
	case wire.FilePiece:
		e.receiveFilePiece(it, body)
		return
	case wire.Decline:
		e.receiveDecline(it, body)
		return
	}
	if _, ok := it.Body.(wire.Removed); ok && g != nil && g.replica == it.To {
		e.destroy(g, nil)
		g = nil
	}
	if g == nil || g.replica != it.To || g.broken {
		if _, ok := it.Body.(wire.Absent); !ok && !e.founding[it.Group] {
			e.reply(p, it, wire.Absent{})
		}
		return
	}
	if g.frozen {
		return
	}
	switch body := it.Body.(type) {
	case wire.RaftMessage:
		e.receiveRaft(g, p, body.Message)
	case wire.Absent:
		e.receiveAbsent(g, it.From)
	case wire.Probe:
		e.forgetLeader(g, it.From)
		if !e.evict(g, p, it.From) {
			e.reassure(g, it.From)
		}
	case wire.Stranded:
		e.forgetLeader(g, it.From)
	case wire.Committed:
		e.receiveCommitted(g, it.From, body)
	case wire.Led:
		e.receiveLed(g, body)
	case wire.Bridge:
		e.receiveBridge(g, it.From, body)
	case wire.Pull:
		e.receivePull(g, p, it, body)
	case wire.LogPiece:
		e.receiveLogPiece(g, p, body)
	}
}

// contain, deferred, keeps a bug that hits one group from taking the others down. The replica
// then answers as if it were absent, so that its group replaces it.
func (e *Engine) contain(g *group) {
	cause := recover()
	if cause == nil {
		return
	}
	err := fmt.Errorf("%v\n%s", cause, debug.Stack())
	e.logger.Error("a replica is out of service", "database", g.config.Name, "error", err)
	g.broken = true
	e.halt(g, &NotLeaderError{})
	for _, m := range g.members {
		e.send(g, m.Replica, wire.Absent{})
	}
	for _, events := range e.events {
		if events.Broken != nil {
			events.Broken(g.id, err)
		}
	}
}

// background runs work off the loop, then done with its error. A failed sync stops the engine.
func (e *Engine) background(work func() error, done func(error)) {
	var err error
	e.env.Go(func() { err = work() }, func() {
		if errors.Is(err, disk.ErrSync) {
			e.stop(err)
		}
		if e.err == nil {
			done(err)
		}
	})
}

func (e *Engine) stop(err error) {
	if e.err == nil {
		e.err = err
	}
}

// Shutdown stops serving, writes all committed entries into their files and then calls done.
func (e *Engine) Shutdown(done func()) {
	e.closed = done
	if e.err != nil {
		return
	}
	e.awake.each(func(g *group) { e.resign(g, &NotLeaderError{}) })
	e.dirty.each(func(g *group) {
		e.resign(g, &NotLeaderError{})
		g.file.retryAt = 0 // a job that failed gets its last chance
	})
	e.endRecoveries()
	e.files.changed = true
}

// Close answers every caller that still waits, and closes the files. No work that the engine has
// started may still be running.
func (e *Engine) Close() error {
	e.stop(ErrStopped)
	e.all.each(func(g *group) {
		e.halt(g, &NotLeaderError{})
		e.closeStore(g.file)
	})
	// After a clean stop the log is of use only to a peer that is away. The rest would just make
	// the next start slow.
	var err error
	if e.drained && !e.anyAway() {
		if err = e.log.Shrink(e.pacer.Occupy); errors.Is(err, syscall.ENOSPC) {
			err = nil
		}
	}
	return errors.Join(err, e.log.Close())
}
