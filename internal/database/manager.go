// Package database runs tenants' SQL on the databases that this node leads. It owns their queues,
// connections, transactions and limits. Package scheduler gives them their turns, and package keys remembers what they have applied.
//
//	Submit ─▶ a database's queue ─▶ its turn on a worker ─▶ one delta ─▶ Commit ─▶ replies
//	                                       └─▶ long reads: a snapshot, a thread, and what is left of the CPU
//
// It guarantees:
//
//  1. No reply shows what is not committed, or what a deposed leader believed: replies are held
//     until the commit that ends their turn.
//  2. All that a call commits is in one delta, and a call that is refused leaves nothing in it.
//  3. A database waits for no other for more than a few milliseconds at a time.
//  4. A stream outside a transaction lives in its baton alone, and an idle database nowhere.
package database

import (
	"cmp"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/flotilla-db/flotilla/internal/auth"
	"github.com/flotilla-db/flotilla/internal/database/feed"
	"github.com/flotilla-db/flotilla/internal/database/keys"
	"github.com/flotilla-db/flotilla/internal/database/scheduler"
	"github.com/flotilla-db/flotilla/internal/database/spool"
	"github.com/flotilla-db/flotilla/internal/database/staged"
	"github.com/flotilla-db/flotilla/internal/format"
	"github.com/flotilla-db/flotilla/internal/host"
	"github.com/flotilla-db/flotilla/internal/machine"
	"github.com/flotilla-db/flotilla/internal/memory"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// Options configure a Manager. Zero means the default.
type Options struct {
	// Node is this node's name.
	Node string
	// BatonKey signs batons. Every node must have it, if only as OtherBatonKey, which may be nil.
	BatonKey, OtherBatonKey []byte
	// Revocations has the floor under the epochs of tokens (none).
	Revocations *auth.Revocations
	// RecordTerms returns nil once no rescue would bring back what a group has overwritten. It may block,
	// and may be nil.
	RecordTerms func(group uint64) error
	// KeyLifetime is how long the results of idempotency keys last (10 minutes).
	KeyLifetime time.Duration
	// TempDir takes the files of large sorts and of VACUUM (the system's). It must exist.
	TempDir string
	// TempSpace bounds them all together, if it is set.
	TempSpace *sqlite.TempSpace

	// Workers is how many databases may run short calls at once (two for every three CPUs).
	Workers int

	// MaxSize is the size limit of databases that have none of their own (4 GiB).
	MaxSize int64
	// MaxResultSize bounds a response; the statement that would exceed it fails (32 MiB).
	MaxResultSize int
	// MaxMemory bounds a connection, changed pages included (512 MiB; readers get a quarter).
	MaxMemory int64
	// MayStage reports whether the disk may take writes that are too large for one delta, and
	// cursors that are too large for one response (never).
	MayStage func() bool
	// Allows reports whether the cluster has a version (always).
	Allows func(format.Version) bool
	// FleetFeed returns the setting of the change feed for all databases, which is not nil and is never changed (none).
	FleetFeed func() *feed.Setting
	// FeedClock is [feed.Database.Now] (the wall clock).
	FeedClock func() (_ time.Time, sure bool)
	// MaxCallTime bounds the statements of one call together (30 s).
	MaxCallTime time.Duration
	// TransactionTimeout is how long a transaction may sit idle while a writer waits for it
	// (5 s). Otherwise it gets six times as long. Writers wait for three times as long, and
	// for memory twice as long.
	TransactionTimeout time.Duration
	// MaxTransactionTime is how long after it began a transaction may still hold the write lock
	// (DefaultMaxTransactionTime). A client that has lost track of one may never let it go idle.
	MaxTransactionTime time.Duration
	// IdleTimeout is how long databases stay open once no client calls any of them (3 s).
	IdleTimeout time.Duration
	// OpenMemory bounds what open databases keep between their calls (a twelfth of the machine's).
	OpenMemory int64
	// OnSlow is told of each statement that has taken SlowStatement or longer (never). It must not block.
	OnSlow        func(Activity)
	SlowStatement time.Duration

	Logger     *slog.Logger
	Registerer prometheus.Registerer

	// Tests have small ones.
	pool          *sqlite.Pool
	betweenMemory int64
	// A database of largeDatabase bytes is ready for those. It stages any write of more than spillAfter.
	largeDatabase int64
	spillAfter    int
	// readPatience is how long a turn may keep reads waiting before the next call or sweep ends that.
	readPatience time.Duration
	crowded      func() bool
	noBursts     bool
	// A patient Manager refuses no call for the time that calls have to wait, which in a test is the machine's doing.
	patient bool
	// So many longWrites run at once, and each may wait for the processor for writePatience in all.
	longWrites    int
	writePatience time.Duration
}

const defaultMaxMemory = 512 << 20

// DefaultMaxTransactionTime is the default of [Options.MaxTransactionTime].
const DefaultMaxTransactionTime = 5 * time.Minute

const defaultKeyLifetime = 10 * time.Minute

func (o Options) withDefaults() Options {
	o.Revocations = cmp.Or(o.Revocations, new(auth.Revocations))
	o.KeyLifetime = cmp.Or(o.KeyLifetime, defaultKeyLifetime)
	o.Workers = cmp.Or(o.Workers, scheduler.DefaultWorkers())
	o.MaxSize = cmp.Or(o.MaxSize, 4<<30)
	o.MaxResultSize = cmp.Or(o.MaxResultSize, 32<<20)
	o.MaxMemory = cmp.Or(o.MaxMemory, defaultMaxMemory)
	o.MaxCallTime = cmp.Or(o.MaxCallTime, DefaultMaxCallTime)
	o.TransactionTimeout = cmp.Or(o.TransactionTimeout, 5*time.Second)
	o.MaxTransactionTime = cmp.Or(o.MaxTransactionTime, DefaultMaxTransactionTime)
	o.IdleTimeout = cmp.Or(o.IdleTimeout, 3*time.Second)
	o.OpenMemory = cmp.Or(o.OpenMemory, memory.BudgetOf(machine.Memory()).OpenDatabases)
	o.pool = cmp.Or(o.pool, sqlite.ProcessPool)
	o.betweenMemory = cmp.Or(o.betweenMemory, memory.BudgetOf(machine.Memory()).Transactions)
	o.readPatience = cmp.Or(o.readPatience, 100*time.Millisecond)
	o.longWrites, o.writePatience = cmp.Or(o.longWrites, scheduler.ReaderThreads()), cmp.Or(o.writePatience, 30*time.Second)
	if o.crowded == nil {
		o.crowded = machine.Crowded
	}
	o.largeDatabase, o.spillAfter = cmp.Or(o.largeDatabase, staged.LargeDatabase), cmp.Or(o.spillAfter, 64<<20)
	if o.Allows == nil {
		o.Allows = func(format.Version) bool { return true }
	}
	if o.FleetFeed == nil {
		none := new(feed.Setting)
		o.FleetFeed = func() *feed.Setting { return none }
	}
	if o.FeedClock == nil {
		o.FeedClock = func() (time.Time, bool) { return time.Now(), true }
	}
	if o.MayStage == nil {
		o.MayStage = func() bool { return false }
	}
	o.Logger = cmp.Or(o.Logger, slog.Default())
	return o
}

func (o *Options) maxWait() time.Duration    { return 3 * o.TransactionTimeout }
func (o *Options) memoryWait() time.Duration { return 2 * o.TransactionTimeout }
func (o *Options) maxIdle() time.Duration    { return 6 * o.TransactionTimeout }

// idlePenalty is how much of its wait for the lock counts as a new transaction's idle time, if
// another timed out meanwhile. The longer it waited, the likelier that its client has given up. If
// each of those got the full timeout, the clients behind them would give up too, and the queue
// would never drain.
func (o *Options) idlePenalty(waited time.Duration) time.Duration {
	return min(2*waited, o.TransactionTimeout*9/10)
}

const (
	sweepInterval = 250 * time.Millisecond
	closeTimeout  = 3 * time.Second
)

// A Manager serves all databases of one node. It is safe for concurrent use.
type Manager struct {
	outgrownAt sync.Map // by group: see large.go
	spool      spool.Files

	host    engine
	options Options
	metrics *metrics
	born    time.Time
	keys    keys.Options

	goroutines sync.WaitGroup
	closing    chan struct{}
	calls      counter // unanswered ones
	callBytes  counter // their bodies
	readers    counter // open ones
	between    counter // see keepBetween
	written    written
	retrials   retrials

	mu        machine.Mutex
	tenants   map[uint64]*tenant
	losses    losses
	clients   closedClients
	overloads uint64
	residence residence
	scheduler *scheduler.Scheduler[*tenant, *job] // which shares mu
	executors map[*executor]struct{}
	listed    map[*job]uint64  // the calls that were, with their ids, until they are answered
	usage     map[uint64]Usage // by group, until it is taken
	sweeping  bool             // a sweep is scheduled
	closed    bool
}

// NewManager returns a Manager for the groups of h, which must call RunRound.
func NewManager(h *host.Host, o Options) *Manager { return newManager(raftHost{h}, o) }

func newManager(h engine, o Options) *Manager {
	m := &Manager{
		host:      h,
		clients:   closedClients{},
		options:   o.withDefaults(),
		born:      time.Now(),
		closing:   make(chan struct{}),
		tenants:   map[uint64]*tenant{},
		listed:    map[*job]uint64{},
		usage:     map[uint64]Usage{},
		executors: map[*executor]struct{}{},
	}
	m.keys = keys.Options{
		Now: m.now, Boot: rand.Uint32(), Lifetime: m.options.KeyLifetime, MaxResultSize: m.options.MaxResultSize,
		AllowsFourth: func() bool { return m.options.Allows(format.Fourth) }, Spare: m.options.forWriter(),
	}
	m.residence.limit, m.residence.node = m.options.OpenMemory, m.options.pool.Node
	m.metrics = newMetrics(m, o.Registerer)
	m.scheduler = m.newScheduler()
	return m
}

// now reads a clock that never jumps.
func (m *Manager) now() time.Duration { return time.Since(m.born) }

// Submit queues a call and returns at once. It calls done exactly once, on any goroutine, and
// done must not block.
func (m *Manager) Submit(c Call, done func(Reply)) {
	now := m.now()
	m.mu.Lock()
	t, refused := m.admit(&c, now)
	if t == nil {
		m.mu.Unlock()
		m.metrics.calls[refused.Status].Inc()
		done(refused)
		return
	}
	t.calls.Add(1)
	m.calls.Add(1)
	t.callBytes.Add(int64(len(c.Body)))
	m.callBytes.Add(int64(len(c.Body)))
	j := newJob(&c, done, now)
	if t.usedAt = now; c.Stage == Visiting {
		m.goroutines.Go(func() { t.attend(j, func() { t.visit(j) }) })
		m.mu.Unlock()
		return
	}
	if c.System { // clients' calls may be waiting for it
		t.slot.Expedite()
	}
	m.scheduler.Enqueue(&t.slot, j, scheduler.Arrival{Overlaps: t.calls.Load() > 1, InTransaction: t.inTransaction})
	t.considerOvertaking(now)
	if t.inTransaction && c.Finishes() {
		m.host.Hurry()
	}
	m.mu.Unlock()
	m.host.Kick()
}

// sweep gives a turn to each tenant that may have a timeout to act on. It stops when there are no
// tenants, so an idle node has no timer.
func (m *Manager) sweep() {
	m.written.fade()
	m.mu.Lock()
	now := m.now()
	m.endCallsOfEndedTokens()
	m.forgetAnswered()
	for _, t := range m.tenants {
		t.considerOvertaking(now)
		if t.inTransaction || t.awaitsGrant || len(t.snapshots.byTxn) > 0 || t.idle(now) {
			m.schedule(t, now)
		}
	}
	m.evict(now)
	if m.sweeping = len(m.tenants) > 0 && !m.closed; m.sweeping {
		time.AfterFunc(sweepInterval, m.sweep)
	}
	kick := m.scheduler.Stats().Ready > 0
	m.mu.Unlock()
	if kick {
		m.host.Kick()
	}
}

// Close interrupts what is running, answers what is queued with NotLeader, and releases every
// leadership. Replies that wait for a commit are still answered when the host ends it.
func (m *Manager) Close() {
	m.mu.Lock()
	if !m.closed {
		m.closed = true
		close(m.closing)
		for x := range m.executors {
			x.interrupt()
		}
		var slots []*slot
		for _, t := range m.tenants {
			slots = append(slots, &t.slot)
		}
		m.scheduler.Close(slots...)
	}
	m.mu.Unlock()

	// A statement cannot be interrupted while it waits for a disk that hangs.
	stopped := make(chan struct{})
	go func() {
		m.goroutines.Wait()
		close(stopped)
	}()
	select {
	case <-stopped:
	case <-time.After(closeTimeout):
		m.options.Logger.Warn("leaving behind a statement that does not stop")
	}
}
