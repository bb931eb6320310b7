package route

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/internal/multiraft"
	"github.com/flotilla-db/flotilla/internal/transport"
)

const latency = time.Millisecond

// A world is real Routers on a fake network, over fake replicas, in fake time. Database "db" is
// group 1, on nodes a, b and c, and a leads it. Node x has no replica.
type world struct {
	t     *testing.T
	nodes map[string]*node
	ended chan struct{}

	mu        sync.Mutex // guards all below, and the nodes
	routes    map[string]Route
	groups    map[uint64]*group
	links     map[[2]string]linkState
	lookupErr error
	lookupLag time.Duration // between reading the directory and answering
	lookups   int
	// losses is that of the latest map, which has a, b and c as the one cell.
	losses uint64
}

type group struct {
	name    string
	nodes   []string
	leader  string
	deleted bool
	applied map[string]int    // by body
	keys    map[string][]byte // stored results
}

type linkState int

const (
	working linkState = iota
	refusing
	swallowing
)

type delivery struct {
	from string
	msg  []byte
	due  time.Time
}

type node struct {
	*Router
	w        *world
	name     string
	inbox    chan delivery
	handler  func(string, []byte)
	onBreak  func(string)
	registry *prometheus.Registry

	unfit bool // in the eyes of the others' engines
	calls int
	delay time.Duration // between running a call and answering it
	// script, if set, answers in the replica's stead.
	script func(database.Call) database.Reply
}

func simulate(t *testing.T, test func(w *world)) {
	synctest.Test(t, func(t *testing.T) {
		w := &world{
			t:      t,
			nodes:  map[string]*node{},
			ended:  make(chan struct{}),
			routes: map[string]Route{},
			groups: map[uint64]*group{},
			links:  map[[2]string]linkState{},
		}
		w.create("db", 1, "a", "b", "c")
		for _, name := range []string{"a", "b", "c", "x"} {
			n := &node{w: w, name: name, inbox: make(chan delivery, 1<<16)}
			n.boot()
			w.nodes[name] = n
			go n.deliver()
		}
		defer func() {
			for _, n := range w.nodes {
				n.Close()
			}
			close(w.ended)
		}()
		test(w)
	})
}

func (n *node) boot() {
	n.registry = prometheus.NewRegistry()
	n.Router = New(Options{Name: n.name, Host: n, Databases: replicas{n}, Transport: n, Registerer: n.registry})
	n.withoutTickets = true
	n.SetDirectory(n.w)
}

// change alters the world at a moment when nothing is running.
func (w *world) change(f func()) {
	synctest.Wait()
	w.mu.Lock()
	defer w.mu.Unlock()
	f()
}

func (w *world) create(name string, id uint64, nodes ...string) {
	w.routes[name] = Route{Group: id, Nodes: nodes}
	w.groups[id] = &group{
		name: name, nodes: nodes, leader: nodes[0], applied: map[string]int{}, keys: map[string][]byte{},
	}
}

func (w *world) elect(leader string) { w.change(func() { w.groups[1].leader = leader }) }

func (w *world) applied(body string) (n int) {
	w.change(func() {
		for _, g := range w.groups {
			n += g.applied[body]
		}
	})
	return n
}

func (w *world) link(a, b string, s linkState) {
	w.change(func() { w.links[[2]string{a, b}], w.links[[2]string{b, a}] = s, s })
	if s == refusing {
		w.nodes[a].onBreak(b)
		w.nodes[b].onBreak(a)
	}
}

func (w *world) isolate(name string, s linkState) {
	for _, other := range []string{"a", "b", "c", "x"} {
		if other != name {
			w.link(name, other, s)
		}
	}
}

func (w *world) Lookup(ctx context.Context, name string) (Route, error) {
	w.mu.Lock()
	w.lookups++
	route, ok := w.routes[name]
	err, lag := w.lookupErr, w.lookupLag
	w.mu.Unlock()
	select {
	case <-after(lag):
	case <-ctx.Done():
		return Route{}, ctx.Err()
	}
	if err == nil && !ok {
		err = ErrNotFound
	}
	return route, err
}

func (n *node) FlushSoon() {}
func (n *node) Hurry()     {}
func (n *node) Flush()     {}

func (n *node) Peer(name string) multiraft.PeerState {
	n.w.mu.Lock()
	defer n.w.mu.Unlock()
	if n.w.nodes[name].unfit {
		return multiraft.PeerDown
	}
	return multiraft.PeerUnknown
}

func (n *node) Look(id uint64, see func(multiraft.Status)) {
	go func() {
		var s multiraft.Status
		n.w.mu.Lock()
		if g := n.w.groups[id]; g != nil && slices.Contains(g.nodes, n.name) {
			s = multiraft.Status{Group: id, Leading: g.leader == n.name, Config: multiraft.Config{Name: g.name, Deleted: g.deleted}}
			for _, node := range g.nodes {
				s.Config.Members = append(s.Config.Members, multiraft.Member{Node: node})
			}
		}
		n.w.mu.Unlock()
		see(s)
	}()
}

func (n *node) PeersUp() (up []string) {
	n.w.mu.Lock()
	defer n.w.mu.Unlock()
	for name, other := range n.w.nodes {
		if other != n && !other.unfit && n.w.links[[2]string{n.name, name}] == working {
			up = append(up, name)
		}
	}
	return up
}

func (n *node) Handle(_ transport.Channel, h func(string, []byte)) { n.handler = h }
func (n *node) OnBreak(f func(string))                             { n.onBreak = f }

func (n *node) SendFor(to string, _ uint64, parts ...[]byte) bool {
	return n.Send(to, transport.Bulk, parts...)
}

func (n *node) Send(to string, _ transport.Channel, parts ...[]byte) bool {
	n.w.mu.Lock()
	defer n.w.mu.Unlock()
	state := n.w.links[[2]string{n.name, to}]
	if state == working {
		n.w.nodes[to].inbox <- delivery{n.name, bytes.Join(parts, nil), time.Now().Add(latency)}
	}
	return state != refusing
}

func (n *node) deliver() {
	for {
		select {
		case d := <-n.inbox:
			select {
			case <-after(time.Until(d.due)):
			case <-n.w.ended:
				return
			}
			n.w.mu.Lock()
			handler := n.handler
			n.w.mu.Unlock()
			handler(d.from, d.msg)
			clear(d.msg)
		case <-n.w.ended:
			return
		}
	}
}

// after is time.After without a timer that is due at once, which can crash the race detector in a bubble.
func after(d time.Duration) <-chan time.Time {
	if d > 0 {
		return time.After(d)
	}
	now := make(chan time.Time, 1)
	now <- time.Now()
	return now
}

type replicas struct{ *node }

func (n replicas) Submit(c database.Call, done func(database.Reply)) {
	n.w.mu.Lock()
	n.calls++
	reply, delay := n.run(c), n.delay
	n.w.mu.Unlock()
	if delay == 0 {
		done(reply)
		return
	}
	time.AfterFunc(delay, func() { done(reply) })
}

func (n *node) run(c database.Call) database.Reply {
	switch g := n.w.groups[c.Group]; {
	case n.script != nil:
		return n.script(c)
	case g == nil || !slices.Contains(g.nodes, n.name):
		return database.Reply{Status: database.NoGroup}
	case g.deleted:
		return database.Reply{Status: database.Deleted}
	case g.leader != n.name:
		return database.Reply{Status: database.NotLeader, Leader: g.leader}
	case c.ReadOnly:
		return database.Reply{Body: bytes.Clone(c.Body)}
	case g.keys[c.Key] != nil:
		return database.Reply{Body: bytes.Clone(g.keys[c.Key]), Recorded: true}
	default:
		g.applied[string(c.Body)]++
		if c.Key != "" {
			g.keys[c.Key] = bytes.Clone(c.Body)
		}
		return database.Reply{Body: bytes.Clone(c.Body), Recorded: c.Key != ""}
	}
}

var (
	write = database.Call{Body: []byte("write")}
	keyed = database.Call{Body: []byte("keyed"), Key: "k"}
	read  = database.Call{Body: []byte("read"), ReadOnly: true}
)

type outcome struct {
	t       *testing.T
	replies chan database.Reply
}

func (w *world) outcome() (outcome, func(database.Reply)) {
	o := outcome{w.t, make(chan database.Reply, 1)}
	var once sync.Mutex
	return o, func(reply database.Reply) {
		if !once.TryLock() {
			panic("a call was answered twice")
		}
		o.replies <- reply
	}
}

func (w *world) submit(at, name string, c database.Call) outcome {
	o, done := w.outcome()
	w.nodes[at].Submit(name, c, done)
	return o
}

func (o outcome) is(want database.Status) database.Reply {
	o.t.Helper()
	got := <-o.replies
	if got.Status != want {
		o.t.Fatalf("got %v (%s), want %v", got.Status, got.Message, want)
	}
	return got
}

// strand has a run the call from x, and leaves the reply a long time coming.
func (w *world) strand(c database.Call) outcome {
	w.change(func() { w.nodes["a"].delay = time.Minute })
	o := w.submit("x", "db", c)
	time.Sleep(10 * latency)
	return o
}
