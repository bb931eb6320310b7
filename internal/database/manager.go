// Package database runs tenants' SQL on the databases that this node leads. It owns their queues,
// connections, transactions, idempotency keys and limits.
//
//	Submit ─▶ a database's queue ─▶ its turn in the lane ─▶ one delta ─▶ Commit ─▶ replies
//	                                       └─▶ long reads: a snapshot and a thread of their own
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
	"bytes"
	"cmp"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/flotilla-db/flotilla/internal/multiraft"
)

// Options configure a Manager. Zero means the default.
type Options struct {
	// BatonKey signs batons. It must be the same on every node.
	BatonKey []byte
	// KeyLifetime is how long idempotency keys last at least (10 minutes).
	KeyLifetime time.Duration
	// TempDir takes the files of large sorts and of VACUUM (the system's). It must exist.
	TempDir string

	// MaxSize is the size limit of databases that have none of their own (4 GiB).
	MaxSize int64
	// MaxResultSize bounds a response; the statement that would exceed it fails (32 MiB).
	MaxResultSize int
	// MaxMemory bounds a connection, changed pages included (512 MiB; readers get a quarter).
	MaxMemory int64
	// MaxCallTime bounds the statements of one call together (30 s).
	MaxCallTime time.Duration
	// TransactionTimeout is how long a transaction may sit idle while a writer waits for it
	// (5 s). Otherwise it gets six times as long. Writers wait for three times as long.
	TransactionTimeout time.Duration
	// IdleTimeout is how long an unused database keeps its connection and tenure (3 s).
	IdleTimeout time.Duration

	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

func (o Options) withDefaults() Options {
	o.KeyLifetime = cmp.Or(o.KeyLifetime, 10*time.Minute)
	o.MaxSize = cmp.Or(o.MaxSize, 4<<30)
	o.MaxResultSize = cmp.Or(o.MaxResultSize, 32<<20)
	o.MaxMemory = cmp.Or(o.MaxMemory, 512<<20)
	o.MaxCallTime = cmp.Or(o.MaxCallTime, 30*time.Second)
	o.TransactionTimeout = cmp.Or(o.TransactionTimeout, 5*time.Second)
	o.IdleTimeout = cmp.Or(o.IdleTimeout, 3*time.Second)
	o.Logger = cmp.Or(o.Logger, slog.Default())
	return o
}

func (o *Options) maxWait() time.Duration     { return 3 * o.TransactionTimeout }
func (o *Options) abandonment() time.Duration { return 6 * o.TransactionTimeout }

// suspicion is how much of its wait for the lock counts as a new transaction's idle time. The
// longer it waited, the likelier that its client has given up. If each of those got the full
// timeout, the clients behind them would give up too, and the queue would never drain.
func (o *Options) suspicion(waited time.Duration) time.Duration {
	return min(2*waited, o.TransactionTimeout*9/10)
}

// The bounds of admission. A call that would pass one is refused at once with NotApplied.
const (
	// Unanswered calls of one database, and their bodies. Its first call may be of any size.
	maxCalls     = 2048
	maxCallBytes = 64 << 20
	// Once the node has this much in bodies, each database may have only its fair share.
	maxNodeBytes   = 256 << 20
	fairShareBytes = 256 << 10

	// When databases wait this long for their turn, each may have only one call waiting.
	shedLag = 80 * time.Millisecond
	// When they wait this long, none may add any.
	maxLag = time.Second

	// Above idealTenants, opening a database closes an idle one.
	idealTenants = 512
	maxTenants   = 4096
)

const sweepInterval = 250 * time.Millisecond

// A Manager serves all databases of one node. It is safe for concurrent use.
type Manager struct {
	host    host
	options Options
	metrics *metrics
	born    time.Time
	boot    uint32 // tells this Manager's clock from any other's

	readerSlots chan struct{}
	roundTimer  *time.Timer // RunRound's
	goroutines  sync.WaitGroup
	callBytes   counter // bodies of unanswered calls
	readers     counter // open ones

	mu        sync.Mutex
	tenants   map[uint64]*tenant
	ready     queue[*tenant] // waiting for a turn, each at most once
	worker    *worker        // the one that has the lane
	executors map[*executor]struct{}
	sweeping  bool // a sweep is scheduled
	closed    bool
}

// NewManager returns a Manager for the groups of host, which must call RunRound.
func NewManager(host *multiraft.Host, o Options) *Manager { return newManager(raftHost{host}, o) }

func newManager(h host, o Options) *Manager {
	m := &Manager{
		host:        h,
		options:     o.withDefaults(),
		born:        time.Now(),
		boot:        rand.Uint32(),
		readerSlots: make(chan struct{}, maxRunningReaders),
		roundTimer:  time.NewTimer(roundWait),
		tenants:     map[uint64]*tenant{},
		executors:   map[*executor]struct{}{},
	}
	m.roundTimer.Stop()
	m.metrics = newMetrics(m, o.Registerer)
	m.mu.Lock()
	defer m.mu.Unlock()
	m.startWorker()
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
	t.callBytes.Add(int64(len(c.Body)))
	m.callBytes.Add(int64(len(c.Body)))
	t.inbox = append(t.inbox, &job{Call: c, done: done, arrived: now})
	t.usedAt = now
	m.schedule(t, now)
	m.mu.Unlock()
	m.host.Kick()
}

// admit returns the tenant that will take the call, or else the refusal.
func (m *Manager) admit(c *Call, now time.Duration) (*tenant, Reply) {
	if m.closed {
		return nil, Reply{Status: NotLeader}
	}
	var lag time.Duration
	if m.ready.len() > 0 {
		lag = now - m.ready.peek().readyAt
	}
	t := m.tenants[c.Group]
	if lag > maxLag || t == nil && len(m.tenants) >= maxTenants {
		return nil, notApplied(nodeOverloaded)
	}
	if t == nil {
		t = m.open(c.Group, now)
	}
	calls, size := t.calls.Load(), t.callBytes.Load()+int64(len(c.Body))
	switch {
	case t.inTransaction && calls < 2*maxCalls && size < 2*maxCallBytes && hasBaton(c.Body):
		// The calls that wait for a transaction must not keep it from ending.
	case calls >= maxCalls || calls > 0 && size > maxCallBytes:
		return nil, notApplied(databaseOverloaded)
	case lag > shedLag && len(t.inbox)+t.backlog > 0,
		size > fairShareBytes && m.callBytes.Load() > maxNodeBytes:
		return nil, notApplied(nodeOverloaded)
	}
	return t, Reply{}
}

// hasBaton guesses without decoding.
func hasBaton(body []byte) bool {
	_, rest, found := bytes.Cut(body, []byte(`"baton"`))
	return found && bytes.HasPrefix(bytes.TrimLeft(rest, ": \t\r\n"), []byte(`"`))
}

func (m *Manager) open(group uint64, now time.Duration) *tenant {
	if len(m.tenants) >= idealTenants {
		m.evict(now)
	}
	t := &tenant{m: m, group: group, usedAt: now}
	m.tenants[group] = t
	if !m.sweeping {
		m.sweeping = true
		time.AfterFunc(sweepInterval, m.sweep)
	}
	return t
}

// evict retires the longest unused of a few idle tenants, by making it seem older still.
func (m *Manager) evict(now time.Duration) {
	var oldest *tenant
	samples := 16
	for _, t := range m.tenants {
		if t.state == resting && t.unused() && (oldest == nil || t.usedAt < oldest.usedAt) {
			oldest = t
		}
		if samples--; samples == 0 {
			break
		}
	}
	if oldest != nil {
		oldest.usedAt -= m.options.IdleTimeout
		m.schedule(oldest, now)
	}
}

// sweep gives a turn to each tenant that may have a timeout to act on. It stops when there are no
// tenants, so an idle node has no timer.
func (m *Manager) sweep() {
	now := m.now()
	m.mu.Lock()
	for _, t := range m.tenants {
		if t.inTransaction || len(t.parked) > 0 || t.idle(now) {
			m.schedule(t, now)
		}
	}
	if m.sweeping = len(m.tenants) > 0 && !m.closed; m.sweeping {
		time.AfterFunc(sweepInterval, m.sweep)
	}
	kick := m.ready.len() > 0
	m.mu.Unlock()
	if kick {
		m.host.Kick()
	}
}

// Close interrupts what is running, answers what is queued with NotLeader, and releases every
// tenure. Replies that wait for a commit are still answered when the host ends it.
func (m *Manager) Close() {
	m.mu.Lock()
	if !m.closed {
		m.closed = true
		for x := range m.executors {
			x.interrupt()
		}
		for _, t := range m.tenants {
			m.schedule(t, m.now())
		}
		m.worker.rouse()
	}
	m.mu.Unlock()
	m.goroutines.Wait()
}
