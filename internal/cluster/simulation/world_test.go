package simulation

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/flotilla-db/flotilla/internal/auth"
	"github.com/flotilla-db/flotilla/internal/cluster"
	"github.com/flotilla-db/flotilla/internal/cluster/record"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/cluster/work"
	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/migrate"
	"github.com/flotilla-db/flotilla/internal/multiraft"
	"github.com/flotilla-db/flotilla/internal/route"
	"github.com/flotilla-db/flotilla/internal/transport"
)

const (
	latency = 250 * time.Microsecond // one way
	// detection is how long a node takes to notice that a peer has come or gone.
	detection = 400 * time.Millisecond
	deadAfter = 40 * time.Second
)

// A world is the machines, their network, and the truth about every group.
type world struct {
	slowExports sync.Map // the groups whose exports last until their callers leave

	secret      string // its fingerprint, for the nodes that start from now on
	unknownCall string // no node serves it, as if they ran an earlier build

	t        *testing.T
	began    time.Time
	founders int
	hurry    atomic.Bool // clients call ten times as often
	seed     *machine    // for new nodes to join through, if the founders may be lost
	// strangers has a node know no identities but those of its cell, as if cells had never shared a group.
	strangers bool
	// unfenced says that most of a cell runs on by itself, after a rescue has given it up.
	unfenced bool
	// rescuesBehindACut says that they are running even while the rescue gives them up.
	rescuesBehindACut bool
	// tenantsRunSQL is for migrations, whose calls to a tenant cannot be opaque.
	tenantsRunSQL bool
	// slowSQL, if set, says how long a call takes to reach its database.
	slowSQL atomic.Pointer[func(body []byte) time.Duration]

	mu       sync.Mutex // guards all below, and every machine, process and group
	rand     *rand.Rand
	machines []*machine
	byName   map[string]*machine // and by address
	groups   map[uint64]*group
	history  []string
	// sizes and loads are of the databases that have any, by name.
	sizes map[string]int64
	loads map[string]float64
	// beforeTombstone, if set, holds up deletions until it is closed.
	beforeTombstone chan struct{}
	// loses, if set, says whether a control call fails to arrive.
	loses func(from, to *machine) bool
	// observes, if set, is told of each control call that arrives.
	observes func(from, to *machine, path string)
	// detains, if set, says whether a control call is kept on its way while its caller gives up.
	// Each function in detained delivers one.
	detains  func(path string) bool
	detained []func()
	// dropped counts the replicas that the control plane destroyed, and copied those of tenants that
	// were moved.
	dropped, copied int
}

// A machine outlives its processes.
type machine struct {
	name, address string
	zone          string
	side          int      // of a cut in the network
	earlier       []uint64 // other disks of it that its peers know
	changed       time.Time
	process       *process // nil while it is down
	last          *process
	ahead         atomic.Int64 // its wall clock, in microseconds

	fs          disk.FS
	cluster     string
	incarnation uint64
	replicas    map[uint64]*replica
	aside       []asideCopy
	retired     bool // its identity has been given up
	// awaited are the disks that it waits for. Meanwhile its replicas take no part in their groups.
	awaited []multiraft.PeerDisk
	// asksUntil is when it begins to say so.
	asksUntil time.Time
	// keeperWasSilent is said of its starts.
	keeperWasSilent bool
	// startsIn is how long it is down when it retires.
	startsIn time.Duration

	cost cost
}

// cost is what a node has sent and received for the control plane and the router.
type cost struct {
	peers        map[string]bool
	calls, bytes int
}

// A process is one run of a node. It is the node's engine and transport too.
type process struct {
	*machine
	w       *world
	ctx     context.Context
	stop    func()
	ended   chan struct{}
	revoked auth.Revocations
	node    *cluster.Cluster
	router  *route.Router
	mux     *http.ServeMux
	roster  transport.Roster
	linksIn string // the cluster that its transport has been given
	inbox   chan message
	receive func(from string, msg []byte)
	broke   func(node string)
	called  map[*process]bool // those that have sent it messages

	events     multiraft.Events
	ledgerGone func(group uint64, name string)
	watched    []string
	shares     map[string]bool // nodes with which it has had a group
	named      map[string]bool // those, and any that its groups have wanted
}

type message struct {
	due  time.Time
	from string
	body []byte // nil for a broken link
}

// simulate runs a scenario in a world whose founders are ready.
func simulate(t *testing.T, seed uint64, founders int, scenario func(*world)) {
	simulateIn(t, seed, make([]string, founders), scenario)
}

// simulateIn is simulate with a founder in each of some zones.
func simulateIn(t *testing.T, seed uint64, zones []string, scenario func(*world)) {
	synctest.Test(t, func(t *testing.T) {
		w := &world{
			t: t, began: time.Now(), rand: rand.New(rand.NewPCG(seed, 0)),
			byName: map[string]*machine{}, groups: map[uint64]*group{},
		}
		defer w.close()
		first := w.running(w.addIn(zones...)[0])
		if _, err := first.node.Init(first.ctx); err != nil {
			t.Fatal(err)
		}
		w.awaitReady(w.machines)
		scenario(w)
	})
}

func (w *world) close() {
	w.mu.Lock()
	if w.t.Failed() {
		w.t.Log("\n" + strings.Join(w.history[max(0, len(w.history)-300):], "\n"))
	}
	w.mu.Unlock()
	w.kill(w.machines...)
	time.Sleep(10 * time.Minute) // for the calls that outlive their callers
	for _, g := range w.groups {
		g.closeSQL()
	}
}

// note adds to the history. w.mu is held.
func (w *world) note(format string, args ...any) {
	w.history = append(w.history,
		fmt.Sprintf("%8.3f ", time.Since(w.began).Seconds())+fmt.Sprintf(format, args...))
}

func (w *world) locked(f func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	f()
}

// add starts new machines. The first call's are the founders.
func (w *world) add(count int) []*machine { return w.addIn(make([]string, count)...) }

// addIn is add with a machine in each of some zones.
func (w *world) addIn(zones ...string) []*machine {
	first := len(w.machines)
	w.locked(func() {
		for _, zone := range zones {
			name := fmt.Sprintf("n%04d", len(w.byName)/2)
			m := &machine{name: name, address: name + ":1", zone: zone, cost: cost{peers: map[string]bool{}}}
			w.format(m)
			w.machines, w.byName[name], w.byName[m.address] = append(w.machines, m), m, m
		}
	})
	if first == 0 {
		w.founders = len(zones)
	}
	w.start(w.machines[first:]...)
	return w.machines[first:]
}

// format gives a machine an empty disk.
func (w *world) format(m *machine) {
	m.fs, m.cluster, m.retired = disk.NewMem(nil), "", false
	m.incarnation, m.replicas, m.aside = w.rand.Uint64(), map[uint64]*replica{}, nil
}

func (w *world) start(machines ...*machine) {
	for _, m := range machines {
		if m.last != nil {
			<-m.last.ended
		}
		w.startOne(m)
	}
}

func (w *world) startOne(m *machine) {
	p := &process{
		machine: m, w: w, ended: make(chan struct{}), mux: http.NewServeMux(),
		inbox: make(chan message, 4096), called: map[*process]bool{}, shares: map[string]bool{}, named: map[string]bool{},
	}
	p.ctx, p.stop = context.WithCancel(context.Background())
	log := slog.New(slog.NewTextHandler(historian{w, m.name},
		&slog.HandlerOptions{Level: slog.LevelWarn}))
	saved, err := record.Read(m.fs, m.name, log)
	if err != nil {
		w.t.Fatal(err)
	}
	o := cluster.Options{
		Name: m.name, Zone: m.zone, HTTP: m.name, DeadAfter: deadAfter, FS: sizedDisk{m.fs, p}, Record: saved.Topology,
		Host: p, Shelf: p, Transport: p, Logger: log, Overloads: func() uint64 { return 0 },
	}
	o.Wall = func() time.Time { return time.Now().Add(time.Duration(m.ahead.Load()) * time.Microsecond) }
	o.Revocations, o.Presumed, o.Secret = &p.revoked, saved.Presumed, w.secret
	founders := map[string]string{}
	for _, f := range w.machines[:w.founders] {
		founders[f.name], o.Seeds = f.address, append(o.Seeds, f.address)
	}
	if w.seed != nil {
		o.Seeds = append(o.Seeds, w.seed.address)
	}
	if founders[m.name] != "" {
		o.Founders, o.Seeds = founders, nil
	}
	p.router = route.New(route.Options{Name: m.name, Host: p, Databases: p, Transport: p})
	o.Router = p.router
	p.node = cluster.New(o)
	p.node.SetCPUClock(p.cpuClock())
	p.router.SetDirectory(p.node)
	migrator := migrate.New(p.node.Fleet(), log)
	p.node.OnCreate(migrator.CatchUp)
	w.locked(func() {
		if m.retired {
			w.retire(m)
		}
		for _, r := range m.replicas {
			p.share(r)
		}
		m.process, m.last = p, p
		w.note("%s starts", m.name)
		w.changed(m)
	})
	go p.deliver()
	go migrator.Run(p.ctx)
	go func() {
		defer close(p.ended)
		switch err := p.node.Run(p.ctx); {
		case err == nil || p.ctx.Err() != nil || errors.Is(err, cluster.ErrRemoved):
		case errors.Is(err, cluster.ErrJoinAnew):
			go func() {
				w.kill(m)
				w.start(m)
			}()
		default:
			w.t.Errorf("%s has stopped: %v", m.name, err)
		}
		p.router.Close()
	}()
}

type historian struct {
	w    *world
	node string
}

func (h historian) Write(line []byte) (int, error) {
	_, text, _ := strings.Cut(strings.TrimSpace(string(line)), "msg=")
	h.w.locked(func() { h.w.note("%s: %s", h.node, text) })
	return len(line), nil
}

func (w *world) kill(machines ...*machine) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, m := range machines {
		if p := m.process; p != nil {
			w.note("%s is killed", m.name)
			p.stop()
			m.process = nil
			for other := range p.called {
				other.post(message{from: m.name})
			}
			w.changed(m)
		}
	}
}

// cut puts machines on a side of the network. All begin on side 0.
func (w *world) cut(side int, machines ...*machine) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, m := range machines {
		if m.side != side {
			w.note("%s is on side %d", m.name, side)
			m.side = side
			w.changed(m)
		}
	}
}

// changed has a machine's peers and groups notice that it has come or gone.
func (w *world) changed(m *machine) {
	m.changed = time.Now()
	time.AfterFunc(detection, func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		for _, other := range w.machines {
			for _, pair := range [][2]*machine{{m, other}, {other, m}} {
				if p := pair[0].process; p != nil && other != m && p.watches(pair[1].name) {
					p.events.Peer(pair[1].name, connected(m, other))
				}
			}
		}
		for _, g := range w.groups {
			if g.config.MemberAt(m.name) != nil || slices.Contains(g.config.Want, m.name) {
				g.wake()
			}
		}
	})
}

// watches reports whether a node is in the process's cell, or is named by one of its replicas. As in
// the engine, either is enough.
func (p *process) watches(node string) bool {
	if !p.named[node] { // which spares a thousand nodes most of the search
		return slices.Contains(p.watched, node)
	}
	for _, r := range p.replicas {
		if r.config.MemberAt(node) != nil || slices.Contains(r.config.Want, node) {
			return true
		}
	}
	return slices.Contains(p.watched, node)
}

func connected(a, b *machine) bool {
	return a.process != nil && b.process != nil && a.side == b.side && a.process.meets(b.process)
}

// meets has two processes show each other their cards, and reports whether both go on.
func (p *process) meets(other *process) bool {
	ours, theirs := p.roster.CardFor(other.name), other.roster.CardFor(p.name)
	if p.linksIn != other.linksIn {
		ours, theirs = transport.Card{}, transport.Card{}
	}
	return cmp.Or(other.roster.Meet(p.name, p.address, ours),
		p.roster.Meet(other.name, other.address, theirs)) == nil
}

func (p *process) alive() bool { return p.machine.process == p }

// charge counts a message between two nodes.
func charge(from, to *machine, calls, bytes int) {
	for _, pair := range [][2]*machine{{from, to}, {to, from}} {
		if c := &pair[0].cost; from != to {
			c.peers[pair[1].name], c.calls, c.bytes = true, c.calls+calls, c.bytes+bytes
		}
	}
}

// The transport, as the cluster and the router see it.

func (p *process) SetRoster(r transport.Roster) { p.roster = r }
func (p *process) SetCluster(id string)         { p.w.locked(func() { p.linksIn = id }) }
func (p *process) SetAddress(_, _ string)       {}
func (p *process) Advertised() string           { return p.address }
func (p *process) Client() *http.Client         { return &http.Client{Transport: p} }
func (p *process) Mux() *http.ServeMux          { return p.mux }
func (p *process) Flush()                       {}
func (p *process) OnBreak(f func(node string))  { p.broke = f }

func (p *process) Handle(_ transport.Channel, f func(from string, msg []byte)) { p.receive = f }

func (p *process) SendFor(node string, _ uint64, parts ...[]byte) bool {
	return p.Send(node, transport.Bulk, parts...)
}

func (p *process) Send(node string, _ transport.Channel, parts ...[]byte) bool {
	p.w.mu.Lock()
	defer p.w.mu.Unlock()
	to := p.w.byName[node]
	if !p.alive() || to.process == nil {
		return false
	}
	if connected(p.machine, to) { // else it is lost
		body := slices.Concat(parts...)
		charge(p.machine, to, 1, len(body))
		to.process.called[p] = true
		to.process.post(message{time.Now().Add(latency), p.name, body})
	}
	return true
}

func (p *process) post(m message) {
	select {
	case p.inbox <- m:
	default: // as on a link that is full
	}
}

func (p *process) deliver() {
	for {
		select {
		case <-p.ctx.Done():
			return
		case m := <-p.inbox:
			if time.Sleep(time.Until(m.due)); m.body == nil {
				p.broke(m.from)
			} else {
				p.receive(m.from, m.body)
			}
		}
	}
}

// RoundTrip carries a control call. A cut is silent, and a dead node refuses.
func (p *process) RoundTrip(r *http.Request) (*http.Response, error) {
	w := p.w
	var to *process
	var reached bool
	reach := func(calls, bytes int) {
		time.Sleep(latency)
		w.mu.Lock()
		defer w.mu.Unlock()
		if to == nil {
			to = w.byName[r.URL.Host].process
		}
		reached = to != nil && to.alive() && p.alive() && p.side == to.side &&
			(calls == 0 || w.loses == nil || !w.loses(p.machine, to.machine))
		if reached {
			if charge(p.machine, to.machine, calls, bytes); calls > 0 && w.observes != nil {
				w.observes(p.machine, to.machine, r.URL.Path)
			}
		}
	}
	if reach(1, int(r.ContentLength)); !reached {
		if to != nil {
			work.Sleep(r.Context(), 2*time.Second)
		}
		return nil, cmp.Or[error](r.Context().Err(),
			&net.OpError{Op: "dial", Err: errors.New("no route")})
	}
	if !read(p, func() bool { return p.meets(to) }) && !p.roster.Exempts(r.URL.Path) {
		return nil, &net.OpError{Op: "dial", Err: errors.New("refused")}
	}
	if read(p, func() bool { return w.unknownCall != "" && strings.HasSuffix(r.URL.Path, w.unknownCall) }) {
		return &http.Response{StatusCode: http.StatusNotFound, Body: http.NoBody}, nil
	}
	if w.detain(to, r) {
		work.Sleep(r.Context(), 10*time.Second)
		return nil, errors.New("there was no answer")
	}
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	defer context.AfterFunc(to.ctx, cancel)()
	answer, served := httptest.NewRecorder(), make(chan struct{})
	go func() {
		defer close(served)
		to.mux.ServeHTTP(answer, r.Clone(ctx))
	}()
	select {
	case <-served:
	case <-ctx.Done():
		return nil, errors.New("the connection was closed")
	}
	if reach(0, answer.Body.Len()); !reached {
		work.Sleep(ctx, 10*time.Second)
		return nil, errors.New("the answer was lost")
	}
	return answer.Result(), nil
}

func (w *world) detain(to *process, r *http.Request) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.detains == nil || !w.detains(r.URL.Path) {
		return false
	}
	body, _ := io.ReadAll(r.Body)
	kept := r.Clone(to.ctx)
	kept.Body = io.NopCloser(bytes.NewReader(body))
	w.detained = append(w.detained, func() { to.mux.ServeHTTP(httptest.NewRecorder(), kept) })
	return true
}

// eventually waits for a condition, in simulated time.
func (w *world) eventually(what string, check func() error) {
	w.t.Helper()
	for deadline := time.Now().Add(10 * time.Minute); ; time.Sleep(time.Second) {
		err := check()
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			w.t.Fatalf("%s: %v", what, err)
		}
	}
}

func (w *world) awaitReady(machines []*machine) {
	w.t.Helper()
	w.eventually("the nodes are ready", func() error {
		for _, m := range machines {
			if !w.running(m).node.Ready() {
				return fmt.Errorf("%s is not", m.name)
			}
		}
		return nil
	})
}

// running returns a machine's last process, which may be dead.
func (w *world) running(m *machine) (p *process) {
	w.locked(func() { p = m.last })
	return p
}

// any returns a process that is alive, if there is one.
func (w *world) any() *process {
	w.mu.Lock()
	defer w.mu.Unlock()
	for range 100 {
		if p := w.machines[w.rand.IntN(len(w.machines))].process; p != nil {
			return p
		}
	}
	return w.machines[0].last
}

// topology returns the newest that any node has had.
func (w *world) topology() (t *topology.Topology) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, m := range w.machines {
		if v := m.last.node.Fleet().View(); v != nil && (t == nil || v.Version > t.Version) {
			t = v.Topology
		}
	}
	return t
}

// cell returns the machines of a cell.
func (w *world) cell(cell int) (machines []*machine) {
	for _, n := range w.topology().Cell(cell) {
		machines = append(machines, w.byName[n.Name])
	}
	return machines
}

// write commits one entry in a database, through the process's router.
func (p *process) write(name string) database.Status {
	done := make(chan database.Status, 1)
	p.router.Submit(name, database.Call{Body: []byte("write")},
		func(r database.Reply) { done <- r.Status })
	return <-done
}

// atRest checks that every group is whole, on the right number of nodes of its own cell, and that no
// node has any other replica.
func (w *world) atRest() error {
	t := w.topology()
	if _, due := t.NextHandover(nil); due {
		return errors.New("the cells' shares are not fair")
	}
	homes := map[uint64]int{}
	for _, s := range t.Systems() {
		homes[s.Group] = s.Cell
	}
	if len(homes) != 1+len(t.Shards) {
		return errors.New("a shard is being split")
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, m := range w.machines {
		if m.process == nil || m.process.node.Fleet().View() == nil ||
			m.process.node.Fleet().View().Version != t.Version {
			return fmt.Errorf("%s lacks version %d", m.name, t.Version)
		}
		for id, r := range m.replicas {
			g, home := w.groups[id], homes[id]
			if !g.config.System() {
				home = t.CellFor(g.config.Name)
			}
			if g.config.Deleted || r.unpublished || g.config.Member(r.id) == nil ||
				!g.config.Placed() || len(g.config.Members) < 3 ||
				len(g.reachable(m)) < len(g.config.Members) ||
				t.Node(m.name).Cell != home {
				return fmt.Errorf("%s in cell %d has replica %d (unpublished: %v) of %+v, which belongs in cell %d",
					m.name, t.Node(m.name).Cell, r.id, r.unpublished, g.config, home)
			}
		}
	}
	return nil
}
