// Package driver owns the benchmark's side of Flotilla's public interface. It stands in for many
// clients behind a plain load balancer: each call goes to a random ready node, over HTTP/1.1 with
// keep-alive and no pipelining, and is never sent twice. With [Client] it stands in for one application instead.
package driver

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/flotilla-db/flotilla/internal/auth"
	"github.com/flotilla-db/flotilla/internal/bench/ledger"
	"github.com/flotilla-db/flotilla/internal/bench/load"
)

// The ways of choosing a node for a call.
const (
	AnyNode = "any"
	Cell    = "cell"   // any node of the database's cell
	Leader  = "leader" // the node that the last reply named
	Client  = "client" // as the Go client does, with its retries; reports go to any node
)

// Probe is how often the benchmark's rules have /readyz polled.
const Probe = 250 * time.Millisecond

// Options say how to reach a cluster.
type Options struct {
	URLs        []string
	Secret      *auth.Secret // signs an admin token, with which each database gets a token of its own
	Token       string       // without Secret: an admin token, used for everything
	TLS         *tls.Config
	Routing     string
	Connections int           // at most this many to one node
	Probe       time.Duration // between polls of /readyz
}

// A Driver sends calls and administrative requests to a cluster. It is safe for concurrent use.
type Driver struct {
	// ForMigrations has imports say that their files have had none, or else migrations leave them alone. That adds a table to each.
	ForMigrations bool

	o      Options
	client *http.Client // for all but the calls of the load
	nodes  atomic.Pointer[[]*endpoint]
	routes sync.Map     // *ledger.Firm → *route, for each firm that was ever called
	app    *application // nil unless it routes by Client
}

// A route is what the driver knows about one database.
type route struct {
	head   []byte      // of every call: the request line and the token
	cell   []*endpoint // set by Prepare, for cell routing
	leader atomic.Pointer[endpoint]
}

const tokenLife = 24 * time.Hour

// New returns a driver that is already watching the nodes.
func New(o Options) (d *Driver, err error) {
	if len(o.URLs) == 0 || !slices.Contains([]string{AnyNode, Cell, Leader, Client}, o.Routing) {
		return nil, errors.New("a driver needs a URL, and routing by any, cell, leader or client")
	}
	if o.Secret != nil {
		if o.Token, err = o.Secret.Sign(auth.Claims{Admin: true}, tokenLife); err != nil {
			return nil, err
		}
	}
	d = &Driver{o: o, client: &http.Client{Transport: &http.Transport{
		TLSClientConfig: o.TLS, MaxIdleConns: 2048, MaxIdleConnsPerHost: 64,
		WriteBufferSize: 64 << 10, DisableCompression: true,
	}}}
	// A redirected PUT or DELETE would become a GET, and seem to succeed.
	d.client.CheckRedirect = func(*http.Request, []*http.Request) error {
		return http.ErrUseLastResponse
	}
	if o.Routing == Client {
		if d.app, err = newApplication(o); err != nil {
			return nil, err
		}
	}
	d.nodes.Store(new([]*endpoint))
	for _, u := range o.URLs {
		if err := d.Add(u); err != nil {
			d.Close()
			return nil, err
		}
	}
	return d, nil
}

// Add puts a node behind the balancer. Add and Remove must not run concurrently.
func (d *Driver) Add(rawURL string) error {
	u, err := url.Parse(rawURL)
	if err != nil || u.Port() == "" || u.Scheme != "http" && u.Scheme != "https" {
		return fmt.Errorf("%q is not a URL such as http://HOST:PORT", rawURL)
	}
	nodes := append(slices.Clone(*d.nodes.Load()), newEndpoint(d, u))
	d.nodes.Store(&nodes)
	return nil
}

// Remove takes a node away. Calls that it already has may still finish.
func (d *Driver) Remove(url string) {
	nodes := slices.DeleteFunc(slices.Clone(*d.nodes.Load()), func(e *endpoint) bool {
		if e.url == url {
			e.close()
		}
		return e.url == url
	})
	d.nodes.Store(&nodes)
}

// Close stops watching the nodes and closes idle connections.
func (d *Driver) Close() {
	for _, e := range *d.nodes.Load() {
		e.close()
	}
	if d.app != nil {
		d.app.client.Close()
	}
	d.client.CloseIdleConnections()
}

// URLs returns the nodes behind the balancer.
func (d *Driver) URLs() (urls []string) {
	for _, e := range *d.nodes.Load() {
		urls = append(urls, e.url)
	}
	return urls
}

// Prepare readies the driver to send rate calls a second to these firms: it learns their cells
// if it routes by them, and opens the connections that such a load will need.
func (d *Driver) Prepare(ctx context.Context, firms []*ledger.Firm, rate float64) error {
	if d.app != nil {
		d.app.prepare(ctx, firms)
		return nil
	}
	used := *d.nodes.Load()
	if d.o.Routing == Cell {
		var err error
		if used, err = d.learnCells(ctx, firms); err != nil {
			return err
		}
	}
	const expectedLatency = 0.030 // seconds
	each := min(1+int(rate*expectedLatency)/max(1, len(used)), d.o.Connections)
	var wg sync.WaitGroup
	for _, e := range used {
		wg.Go(func() { e.warm(each) })
	}
	wg.Wait()
	return nil
}

func (d *Driver) learnCells(ctx context.Context, firms []*ledger.Firm) ([]*endpoint, error) {
	nodes, err := d.Nodes(ctx)
	if err != nil {
		return nil, err
	}
	cellOf, cells := map[string]int{}, map[int][]*endpoint{}
	for _, n := range nodes {
		cellOf[n.Name] = n.Cell
		if e := d.find(n.HTTP); e != nil {
			cells[n.Cell] = append(cells[n.Cell], e)
		}
	}
	var used []*endpoint
	for _, f := range firms {
		db, err := d.Describe(ctx, f.Name)
		if err != nil {
			return nil, err
		}
		cell := cells[cellOf[db.Leader]]
		if len(cell) == 0 {
			return nil, fmt.Errorf("no node of %s's cell advertises one of the URLs", f.Name)
		}
		if d.route(f).cell = cell; !slices.Contains(used, cell[0]) {
			used = append(used, cell...)
		}
	}
	return used, nil
}

func (d *Driver) find(address string) *endpoint {
	for _, e := range *d.nodes.Load() {
		if e.address == address || e.url == address {
			return e
		}
	}
	return nil
}

func (d *Driver) route(f *ledger.Firm) *route {
	if r, ok := d.routes.Load(f); ok {
		return r.(*route)
	}
	r, _ := d.routes.LoadOrStore(f, &route{head: requestHead(f.Name, d.o.Token)})
	return r.(*route)
}

// Authorize has the cluster make the token with which a firm's calls are sent, if the driver has the
// secret. It must precede them.
func (d *Driver) Authorize(ctx context.Context, f *ledger.Firm) error {
	if d.o.Secret == nil {
		return nil
	}
	var issued struct{ Token string }
	err := d.call(ctx, http.MethodPost, databases+f.Name+"/tokens", &issued)
	d.route(f).head = requestHead(f.Name, issued.Token)
	if d.app != nil {
		d.app.tokens.Store(f.Name, issued.Token)
	}
	return err
}

// Send implements load.Target.
func (d *Driver) Send(c *load.Call) {
	if d.app != nil && !c.Kind.Reports() {
		go d.app.send(c)
		return
	}
	d.send(request{Call: c, route: d.route(c.Firm)})
}

func (d *Driver) send(r request) {
	const attempts = 4 // at finding a node that takes connections
	if r.bounces >= attempts {
		d.giveUp(r, ledger.Dropped)
		return
	}
	e, nodes := r.route.leader.Load(), r.route.cell
	if nodes == nil {
		nodes = *d.nodes.Load()
	}
	if e == nil || !e.suits(r) {
		e = pick(nodes, func(e *endpoint) bool { return e.suits(r) })
	}
	e.send(r)
}

// pick returns a random node that suits, or any node if none does.
func pick(nodes []*endpoint, suits func(*endpoint) bool) (chosen *endpoint) {
	first := nodes[rand.IntN(len(nodes))]
	if suits(first) {
		return first
	}
	seen := 0
	for _, e := range nodes {
		if suits(e) {
			if seen++; rand.IntN(seen) == 0 {
				chosen = e
			}
		}
	}
	return cmp.Or(chosen, first)
}
