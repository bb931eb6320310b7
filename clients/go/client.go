// Package flotilla is the Go client of Flotilla: a driver for database/sql that applies every
// write once, through any failover, and needs no load balancer.
//
//	db, err := sql.Open("flotilla", "https://a:8080/db/acme/?authToken=T&node=https://b:8080")
//
// A [Client] serves any number of databases over one pool of network connections.
//
// A statement outside a transaction, and a [Batch], is sent again under one key until its answer
// is definite, and so is a COMMIT. A transaction is lost if its leader changes, and [Transact],
// [Once] and [Retry] then run it again. An [Error] says what became of the call.
package flotilla

import (
	"cmp"
	"context"
	"crypto/tls"
	"database/sql"
	"database/sql/driver"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// DefaultTimeout outlasts a call that waits for the write lock and then uses all of its time. It
// is well under the ten minutes for which a node keeps the result of a key.
const DefaultTimeout = time.Minute

// Config describes a cluster. Only Nodes is required.
type Config struct {
	// Nodes are the URLs of some nodes, or of a load balancer, such as "https://a:8080".
	Nodes []string
	// OnlyGivenNodes keeps all calls at those URLs. Otherwise the client goes straight to each
	// database's leader if it can reach that, which saves a hop. Set it if the addresses that the
	// nodes advertise lead somewhere else from here, or if no call may pass the balancer by.
	// journal/decisions/go-client.md has what the hop costs.
	OnlyGivenNodes bool

	// Token is sent for every database, unless there is a TokenFor.
	Token string
	// TokenFor returns a database's token. It is asked before each call, so it should cache.
	TokenFor func(ctx context.Context, database string) (string, error)

	// Timeout bounds a call, with its retries, whose context has no deadline. Zero is [DefaultTimeout].
	Timeout time.Duration
	// RetryFor, if it is not zero, has a call give up once its attempts have failed for so long, whatever time it has left.
	// That tells a person early that the cluster is away. It is off because a failover could then reach the program as an
	// error. Set it in a shell, whose statements need a long Timeout. See journal/decisions/go-client.md.
	RetryFor time.Duration

	// TLS may be nil, and the system's authorities are then trusted.
	TLS *tls.Config
	// WrapTransport, if set, can watch or change each HTTP request. It must not repeat any.
	WrapTransport func(http.RoundTripper) http.RoundTripper
}

// A Client serves the databases of one cluster. It is safe for concurrent use.
type Client struct {
	config        Config
	pools         *pools
	nodes         *nodes
	places, spare chan struct{} // see line.go
	overload      pile
	outage        pile

	mu   sync.Mutex
	open map[string]*sql.DB
}

// NewClient checks the configuration, and makes no request.
func NewClient(config Config) (*Client, error) {
	if config.Timeout = cmp.Or(config.Timeout, DefaultTimeout); config.Timeout < 0 {
		return nil, errors.New("flotilla: the timeout must be positive")
	}
	dialer := newDialer(config.TLS)
	transport := &http.Transport{
		Proxy:                 http.ProxyFromEnvironment,
		DialContext:           dialer.dial,
		DialTLSContext:        dialer.dialTLS,
		TLSClientConfig:       dialer.tls, // through a proxy
		TLSHandshakeTimeout:   handshakeTimeout,
		ExpectContinueTimeout: time.Second, // for a proxy that does not know it
		DisableCompression:    true,
		MaxIdleConnsPerHost:   maxIdle,
		IdleConnTimeout:       90 * time.Second,
		Protocols:             new(http.Protocols),
	}
	transport.Protocols.SetHTTP1(true) // in HTTP/2, Go repeats some requests unasked
	pools := &pools{common: transport, spare: map[string][]*http.Transport{}}
	var wrapped http.RoundTripper = pools
	if config.WrapTransport != nil {
		wrapped = config.WrapTransport(pools)
	}
	nodes, err := newNodes(config.Nodes, !config.OnlyGivenNodes, wrapped)
	if err != nil {
		return nil, err
	}
	return &Client{
		places: make(chan struct{}, commonPlaces), spare: make(chan struct{}, sparePlaces),
		config: config, pools: pools, nodes: nodes, open: map[string]*sql.DB{},
	}, nil
}

// DB returns the handle of a database, the same one until that is closed. It makes no request.
// Its "connections" are sessions, which hold no socket and cost the cluster nothing while idle.
func (c *Client) DB(name string) *sql.DB {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.open[name] == nil {
		forget := func() {
			c.mu.Lock()
			defer c.mu.Unlock()
			delete(c.open, name)
		}
		c.open[name] = sql.OpenDB(&database{client: c, name: name, closed: sync.OnceFunc(forget)})
	}
	return c.open[name]
}

// Close closes every handle that DB has returned, and the idle network connections.
func (c *Client) Close() (err error) {
	c.mu.Lock()
	open := slices.Collect(maps.Values(c.open))
	c.mu.Unlock()
	for _, db := range open {
		err = errors.Join(err, db.Close())
	}
	c.pools.closeIdle()
	return err
}

// A database is the connector behind one sql.DB.
type database struct {
	client              *Client
	name                string
	closed              func()
	leader              atomic.Pointer[node]          // as the last answer named it, or nil
	served              atomic.Bool                   // some call has had its answer
	scout               atomic.Pointer[chan struct{}] // see scout.go
	lockers             line
	readPace, writePace pace
	home                string // its cluster, as the last answer at a given address named it; guarded by nodes.mu
}

var databaseName = regexp.MustCompile(`^[a-z0-9][a-z0-9_-]{0,62}$`)

func (d *database) Connect(context.Context) (driver.Conn, error) {
	if !databaseName.MatchString(d.name) {
		return nil, misuse("%.70q is not a database name: names match %s", d.name, databaseName)
	}
	return &conn{database: d, settings: map[string]int64{}}, nil
}

func (d *database) Driver() driver.Driver { return Driver{d.client.config.Timeout} }

func (d *database) Close() error {
	d.closed()
	return nil
}

func (d *database) token(ctx context.Context) (token string, err error) {
	if token = d.client.config.Token; d.client.config.TokenFor != nil {
		if token, err = d.client.config.TokenFor(ctx, d.name); err != nil {
			return "", fmt.Errorf("getting the token of %s: %w", d.name, err)
		}
	}
	if token = strings.TrimSpace(token); !fitsHeader(token) {
		return "", errors.New("the token has characters that no token has")
	}
	return token, nil
}

// fitsHeader reports whether HTTP carries s unchanged.
func fitsHeader(s string) bool {
	return s == strings.TrimSpace(s) && !strings.ContainsFunc(s, func(r rune) bool { return r < ' ' || r > '~' })
}
