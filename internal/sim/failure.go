package sim

import (
	"errors"
	"slices"
	"strings"
	"syscall"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/multiraft/wire"
)

// Calls that go on failing, and code that panics, destroy nothing. So they excuse no damage and no
// new identity. While they concern one replica they excuse no stop of the process either.

// failure makes some calls on some paths fail, for as long as it is a node's.
type failure struct {
	ops   []disk.Op
	under string
	err   error
}

// errPanic, as a failure's error, panics in the background job that makes the call.
var errPanic = errors.New("a planted panic")

var (
	needDescriptor = []disk.Op{disk.OpOpen, disk.OpList}
	needPermission = []disk.Op{
		disk.OpOpen, disk.OpList, disk.OpRename, disk.OpRemove, disk.OpMkdir,
	}
	needMedium = append([]disk.Op{disk.OpRead, disk.OpWrite, disk.OpTruncate, disk.OpAllocate},
		needPermission...)
)

// drawFailure returns one for the paths under a prefix. None fails a sync.
func (w *world) drawFailure(under string) *failure {
	f := pick(w.rng,
		failure{needDescriptor, under, syscall.EMFILE},
		failure{needPermission, under, syscall.EACCES},
		failure{needMedium, under, syscall.EIO},
		failure{[]disk.Op{pick(w.rng, needMedium...)}, under, syscall.EIO})
	if strings.HasPrefix(under, "db/") && w.oneIn(6) { // somebody has moved the files away
		f = failure{[]disk.Op{disk.OpOpen}, under, syscall.ENOENT}
	}
	return &f
}

func (w *world) lastingError() func(*node) {
	one := w.anyDatabase().dir()
	f := w.drawFailure(pick(w.rng, "", "log", "db", "set-aside", one, one))
	if f.err == syscall.EIO && w.oneIn(6) {
		f.ops = append(slices.Clone(f.ops), disk.OpSync, disk.OpSyncDir)
	}
	restart := w.oneIn(3) // which closes the files that are open
	return func(n *node) {
		if n.failFor(f); restart {
			n.crash(false)
			n.boot()
		}
	}
}

func (w *world) panicInJobs() func(*node) {
	ops := pick(w.rng, needMedium, []disk.Op{pick(w.rng, needMedium...)})
	f := &failure{ops, w.anyDatabase().dir(), errPanic}
	return func(n *node) { n.failFor(f) }
}

// failFor gives the node a failure until it is repaired.
func (n *node) failFor(f *failure) {
	n.w.tracef("%s fails %v under %q with: %v", n.name, f.ops, f.under, f.err)
	n.failure = f
	n.w.repair(func() {
		if n.failure == f {
			n.failure = nil
		}
	})
}

// troubles is what has been made to fail in one process.
type troubles struct {
	// faulty has the errors of calls on each database's files.
	faulty map[*database][]error
	// panicked has the last replica of each database that has met a panic.
	panicked map[*database]uint64
	// shared are the errors of calls on what all replicas need.
	shared []error
	// failedAt is when a call last failed with each error.
	failedAt map[error]time.Duration
	// failures counts the failed calls, of which the first was at failingSince.
	failures     int
	failingSince time.Duration
	// latest is the failure that the last of them met, and that was first met at latestSince.
	latest      *failure
	latestSince time.Duration
	// warned is set once the process has logged a warning.
	warned bool
}

// fail decides the fate of one call.
func (p *process) fail(f *failure, op disk.Op, path string) error {
	w := p.node.w
	if f == nil || !strings.HasPrefix(path, f.under) || !slices.Contains(f.ops, op) {
		return nil
	}
	if f.err == errPanic {
		if p.inJob {
			w.mark("a job panicked")
			p.notePanic(w.ownerOf(path))
			panic(errPanic)
		}
		return nil
	}
	w.marks["call met a lasting error"]++
	if p.failures++; p.failures == 1 {
		p.failingSince = w.now
	}
	if p.latest != f {
		p.latest, p.latestSince = f, w.now
	}
	if p.noteFailed(path, f.err); !p.warned && p.failures > 10 && w.now > p.failingSince+5*time.Second {
		p.demandWarning(op, path)
	}
	return f.err
}

// noticeWithin is how long a process has to warn of a failure that it has only just met.
const noticeWithin = 250 * time.Millisecond

// demandWarning fails the run unless there is one by then, even if no further call fails.
func (p *process) demandWarning(op disk.Op, path string) {
	n := p.node
	check := func() {
		if !p.warned && n.process == p {
			n.w.failf("silence: %s has not said that it fails to %s %s", n.name, op, path)
		}
	}
	if left := p.latestSince + noticeWithin - n.w.now; left > 0 {
		n.w.after(left, check)
	} else {
		check()
	}
}

func (p *process) noteFailed(path string, err error) {
	if p.failedAt == nil {
		p.failedAt = map[error]time.Duration{}
	}
	p.failedAt[err] = p.node.w.now
	if db := p.node.w.ownerOf(path); db != nil {
		p.faulty[db] = include(p.faulty[db], err)
	} else {
		p.shared = include(p.shared, err)
	}
}

func include[T comparable](set []T, member T) []T {
	if slices.Contains(set, member) {
		return set
	}
	return append(set, member)
}

// ownerOf returns the database of whose live files path is one, or nil.
func (w *world) ownerOf(path string) *database {
	for _, db := range w.databases {
		if strings.HasPrefix(path, db.dir()) {
			return db
		}
	}
	return nil
}

// mayStopFor reports whether err is one that was put in the way of the whole node.
func (t *troubles) mayStopFor(err error) bool {
	return isAny(err, t.shared)
}

func isAny(err error, causes []error) bool {
	return slices.ContainsFunc(causes, func(cause error) bool { return errors.Is(err, cause) })
}

// notePanic allows for the replica's being out of service until a restart. A group that can
// replace it has to.
func (p *process) notePanic(db *database) {
	s, _ := p.node.status(db)
	if last, before := p.panicked[db]; !before || last != s.Replica {
		db.needsRestart = db.needsRestart || !p.node.w.survives(db, p.node)
		p.panicked[db], db.hurt = s.Replica, true
		// The group may drop it on the word of a voter whose log has rotted unseen. That is two lost.
		db.doomed = db.doomed || slices.ContainsFunc(p.node.w.nodes, func(other *node) bool {
			_, held := other.status(db)
			return other != p.node && held && other.forgetful && other.logRotted
		})
	}
}

// needsRestart reports whether some group may have no majority without a replica that has panicked.
func (p *process) needsRestart() bool {
	return p.node.w.any(func(db *database) bool { return db.needsRestart && p.hasPanicked(db) })
}

func (t *troubles) hasPanicked(db *database) bool {
	_, ok := t.panicked[db]
	return ok
}

// hasBroken reports whether a panic has taken a replica out of service.
func (n *node) hasBroken(db *database, replica uint64) bool {
	return n.process != nil && n.process.panicked[db] == replica
}

func (w *world) panicOnLoop() func(*node) {
	db := w.anyDatabase()
	return func(n *node) { n.panicsIn = db }
}

// provokePanic turns an append for the node's chosen group into one that Raft panics at: it
// contradicts an entry that is committed.
func (p *process) provokePanic(frame *wire.Frame) {
	n := p.node
	for _, it := range frame.Items {
		m := raftMessageIn(it)
		if n.panicsIn != nil && it.Group == n.panicsIn.id &&
			m.GetType() == pb.MsgApp && len(m.GetEntries()) > 0 {
			*m.Entries[0].Index, *m.Entries[0].Term = 1, 0
			p.notePanic(n.panicsIn)
			n.panicsIn = nil
		}
	}
}

// panicInCallback does for a leader what provokePanic does for a follower.
func (p *process) panicInCallback(db *database) {
	if n := p.node; n.panicsIn == db && p.inRound {
		n.panicsIn = nil
		p.notePanic(db)
		panic(errPanic)
	}
}

// progressBeside checks that one replica in lasting trouble holds neither its node's log nor any
// group, its own included.
func (w *world) progressBeside(n *node, db *database) {
	if _, held := n.status(db); !held || !db.living() || !w.survives(db, n) {
		return
	}
	other := w.found([]*node{n})
	w.eventually("a founding neither ends nor fails", func() bool { return other.founded || other.gone })
	if w.oneIn(3) {
		n.panicsIn = db
	} else if n.failure = w.drawFailure(db.dir()); w.oneIn(4) {
		n.failure.err = errPanic
	}
	w.tracef("%s has trouble with %s: %v", n.name, db.name, n.failure)
	// Each write takes a block of the log at least.
	for i := int64(0); i < 2*w.limits.Log/disk.Alignment && other.living() && w.err == nil; i++ {
		if i%32 == 0 {
			w.awaitWrite(db)
		}
		w.awaitWrite(other)
	}
	w.eventually(n.name+"'s log is held by a replica in trouble", func() bool {
		return n.process != nil && n.stats().LogBytes <= n.stats().LogLimit
	})
	w.mark("progress beside a replica in trouble")
	n.failure, n.panicsIn = nil, nil
}
