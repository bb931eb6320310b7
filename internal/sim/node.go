package sim

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/multiraft"
)

const diskSize = 1 << 30

var epoch = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

// node is a machine, which outlasts its processes and even its disks.
type node struct {
	w       *world
	name    string
	index   int
	disk    *disk.Mem
	process *process // nil while it is down
	running *process // the same, but set already while it starts
	skew    time.Duration

	paused, stalled, slow, full bool
	// trap, if set, sees each call to the disk before it happens.
	trap func(op disk.Op, path string) error
	// backup is a copy of the disk from some time ago.
	backup *disk.Mem

	// incarnation is the newest of the incarnations that the node has had. While forgetful, it has lost something of
	// that one's, and only then may it take a new one.
	incarnation  uint64
	incarnations []uint64
	forgetful    bool
	// logRotted is set once a bit has flipped in its log, and so perhaps in its backup.
	logRotted bool
}

func (w *world) addNode(name string) {
	n := &node{w: w, name: name, index: len(w.nodes), forgetful: true}
	w.nodes = append(w.nodes, n)
	n.disk = disk.NewMem(w.rng)
	w.after(0, n.boot)
}

func (w *world) node(name string) *node {
	for _, n := range w.nodes {
		if n.name == name {
			return n
		}
	}
	return nil
}

func (w *world) anyNode() *node { return pick(w.rng, w.nodes...) }

func (w *world) someNodes(count int) (nodes []*node) {
	for _, i := range w.rng.Perm(len(w.nodes))[:count] {
		nodes = append(nodes, w.nodes[i])
	}
	return nodes
}

func names(nodes []*node) (names []string) {
	for _, n := range nodes {
		names = append(names, n.name)
	}
	return names
}

// call runs f on the node's loop, and reports whether there is one.
func (n *node) call(f func(*process)) bool {
	p := n.process
	if p != nil {
		p.Post(func() { f(p) })
	}
	return p != nil
}

func (n *node) status(db *database) (multiraft.Status, bool) {
	if n.process == nil {
		return multiraft.Status{}, false
	}
	return n.process.engine.Status(db.id)
}

func (n *node) wall() time.Time { return epoch.Add(n.w.now + n.skew) }

// boot starts a process, unless one runs.
func (n *node) boot() {
	w := n.w
	if n.process != nil {
		return
	}
	w.tracef("%s boots", n.name)
	p := &process{
		node: n, disk: n.disk, bootedAt: w.now,
		sessions: map[*database]*session{}, blankPulls: map[uint64]inquiry{},
	}
	if !n.full {
		n.disk.SetCapacity(diskSize)
	}
	n.running, p.afterRot = p, n.logRotted
	n.disk.SetFault(p.intercept)
	engine, err := multiraft.OpenEngine(multiraft.Options{
		Name: n.name, FS: n.disk, Limits: w.limits, Logger: slog.New(logWatcher{n}),
		Rand: rand.New(rand.NewPCG(w.rng.Uint64(), 0)),
	}, p, n.wall())
	if p.wreck != nil || errors.Is(err, disk.ErrSync) || n.full && errors.Is(err, syscall.ENOSPC) {
		w.mark("start cut short")
		n.bury(p, true)
		n.bootSoon()
		return
	}
	if err != nil {
		w.failf("recovery: %s cannot start: %v", n.name, err)
		return
	}
	p.engine, n.process, n.paused = engine, p, false
	n.checkIdentity(engine.Incarnation())
	if !w.strangers {
		engine.Watch(names(w.nodes))
	}
	engine.Subscribe(multiraft.Events{
		Doubt:  func(group uint64) { w.resolveDoubt(n, w.databases[group-1]) },
		Config: w.noteConfig,
		Broken: func(group uint64, err error) {
			w.failf("bug: group %d on %s: %v", group, n.name, err)
		},
	})
	p.wakeIn(0)
}

func (n *node) bootSoon() { n.w.after(n.w.around(100*time.Millisecond), n.boot) }

// checkIdentity keeps a needless rebuild from hiding a bug in recovery.
func (n *node) checkIdentity(incarnation uint64) {
	if incarnation != n.incarnation && !n.forgetful {
		n.w.failf("identity: %s took a new identity although it had lost nothing", n.name)
	}
	if !slices.Contains(n.incarnations, incarnation) {
		n.incarnations = append(n.incarnations, incarnation)
		if n.incarnation != 0 {
			n.w.mark("new identity")
		}
		n.incarnation, n.forgetful = incarnation, false
	}
}

// crash ends the process at once, perhaps in the middle of some disk work.
func (n *node) crash(powerLoss bool) {
	w, p := n.w, n.process
	if p == nil {
		if powerLoss {
			n.disk.PowerLoss()
		}
		return
	}
	if len(p.jobs) > 0 && p.wreck == nil && !n.stalled {
		calls := w.rng.IntN(8)
		n.trap = func(disk.Op, string) error {
			if calls--; calls < 0 {
				w.mark("crash inside disk work")
				p.strike()
			}
			return nil
		}
		pick(w.rng, p.jobs...).work()
		n.trap = nil
	}
	n.bury(p, powerLoss)
}

// bury cleans up after a process that is gone.
func (n *node) bury(p *process, powerLoss bool) {
	w := n.w
	w.tracef("%s is down, power lost: %v", n.name, powerLoss)
	if p.wreck == nil {
		p.wreck = p.disk.Clone()
	}
	n.disk, n.process = p.wreck, nil
	if powerLoss {
		n.disk.PowerLoss()
		return
	}
	for _, peer := range w.nodes {
		if !w.link(n, peer).cut {
			w.resetLink(peer, n)
		}
	}
}

// stop has the process hand its groups over and exit.
func (n *node) stop() {
	if n.process != nil {
		n.process.stopping = true
	}
	n.call(func(p *process) {
		p.engine.Leave()
		p.engine.HandOver()
		n.w.after(n.w.around(100*time.Millisecond), func() {
			p.Post(func() { p.engine.Shutdown(func() {}) })
		})
	})
}

// logWatcher reads a node's log messages, as its operator would.
type logWatcher struct{ n *node }

func (l logWatcher) Enabled(context.Context, slog.Level) bool { return true }
func (l logWatcher) WithAttrs([]slog.Attr) slog.Handler       { return l }
func (l logWatcher) WithGroup(string) slog.Handler            { return l }

func (l logWatcher) Handle(_ context.Context, r slog.Record) error {
	w, attrs := l.n.w, map[string]string{}
	for attr := range r.Attrs {
		attrs[attr.Key] = attr.Value.String()
	}
	w.tracef("%s logs: %s %v", l.n.name, r.Message, attrs)
	switch {
	case strings.Contains(r.Message, "database file is damaged"):
		w.mark("damaged file noticed")
		// A rebuild would repair what a bug had done, and hide it.
		if db := w.database(attrs["database"]); !l.n.mayFindDamage(db) {
			w.failf("files: %s on %s is damaged, and not by a fault: %s",
				db.name, l.n.name, attrs["why"])
		}
	case strings.Contains(r.Message, "log is damaged"):
		w.mark("damaged log noticed")
	case strings.Contains(r.Message, "has lost data"):
		w.mark("identity retired")
	}
	return nil
}
