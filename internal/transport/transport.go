// Package transport owns a node's peer port: messages between nodes, and HTTP for control calls
// and file streams, under one mutual TLS, or else under checksums.
//
// Send only queues. Flush, called once a round, turns all that is queued for a peer into one
// frame and one write. On each channel messages arrive in order and at most once. If any may have
// been lost, the sender's OnBreak subscribers hear of it. [Transport.SendFor] promises less.
//
// A link carries messages one way, from the node that dialled it. So neither side has to agree on
// whose connection to keep, and a node is only ever reached at the address given for it.
package transport

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"fmt"
	"log/slog"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/flotilla-db/flotilla/internal/machine"
	"github.com/flotilla-db/flotilla/internal/machine/poll"
)

// A Channel is an ordered stream of messages. A large message delays only its own channel.
type Channel uint8

const (
	Raft  Channel = iota // consensus and liveness
	Calls                // forwarded calls and their replies
	Bulk                 // those that are large
	channelCount
)

// MaxMessage is the size of the largest message: 64 MiB, and room for its sender's header.
const MaxMessage = 65 << 20

// Options configure a Transport.
type Options struct {
	Name       string
	Listen     string      // HOST:PORT
	Advertise  string      // where peers reach this node; the listening address if empty
	TLS        *tls.Config // for both ends of a connection; nil means none
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// limits holds the bounds and delays that tests shorten.
type limits struct {
	// queued bounds the unsent bytes for one peer on one channel. Beyond it Send fails.
	queued int
	// links bounds the links that this node dials. Beyond it the least recently used is closed.
	// Replies need links too, and a directory shard's leader may be answering every node.
	links int
	// handshakes bounds the connections that have not yet said who they are. Beyond it the oldest
	// is closed, so that strangers who hold connections open cannot lock members out.
	handshakes int
	// inbound bounds the links that others dial. Beyond it they are refused.
	inbound int

	// flushed bounds the bytes for one link that Flush writes itself. More are left to the link's goroutine.
	flushed int

	handshake time.Duration // for a connection to be made and greeted
	probe     time.Duration // between requests for an acknowledgement, on a link in use
	silence   time.Duration // without that acknowledgement, before the link counts as broken
	idle      time.Duration // without a message, before a link is closed
	persist   time.Duration // without a Send, before a peer that is down is left alone
	linger    time.Duration // for Close to deliver what is queued
}

// flushLimit is what takes about as long to write as a goroutine does to wake, if that has a CPU of its own.
func flushLimit() int {
	if machine.ManyCPUs() {
		return 8 << 10
	}
	return math.MaxInt
}

var defaultLimits = limits{
	queued:     MaxMessage + 15<<20,
	links:      1024,
	handshakes: 256,
	inbound:    1024,
	flushed:    flushLimit(),
	handshake:  2 * time.Second,
	probe:      time.Second,
	silence:    3 * time.Second,
	idle:       30 * time.Second,
	persist:    2 * time.Second,
	linger:     time.Second,
}

// A Transport is one node's end of all its links. It is safe for concurrent use.
type Transport struct {
	name, advertise string
	process         string // drawn at random, to tell this one from a namesake
	displaced       chan error
	tls             *tls.Config
	log             *slog.Logger
	limits          limits
	metrics         metrics
	listener        net.Listener
	control         *control
	intake          intake

	cluster  atomic.Pointer[string]
	roster   atomic.Pointer[Roster]
	handlers [channelCount]atomic.Pointer[func(from string, msg []byte)]
	onVacant atomic.Pointer[func(node string)]
	onLink   atomic.Pointer[func(node string)]

	leaving context.Context // cancelled when Close begins: deliver what is queued, then hang up
	leave   context.CancelFunc
	stopped context.Context // cancelled when that is done, or has taken too long
	stop    context.CancelFunc
	senders sync.WaitGroup // one for each running peer
	others  sync.WaitGroup

	// mu is taken before a peer's mutex, never after.
	mu       sync.RWMutex
	closed   bool
	peers    map[string]*peer // every node whose address is known
	running  map[*peer]struct{}
	dirty    []*peer // peers that were sent to since the last Flush
	greeting []net.Conn
	inbound  map[string]*receiver
	onBreak  []func(node string)
}

// Listen opens the peer port.
func Listen(o Options) (*Transport, error) { return listen(o, defaultLimits) }

func listen(o Options, l limits) (*Transport, error) {
	listener, err := net.Listen("tcp", o.Listen)
	if err != nil {
		return nil, fmt.Errorf("open peer port: %w", err)
	}
	t := &Transport{
		name:      o.Name,
		advertise: o.Advertise,
		process:   rand.Text(),
		displaced: make(chan error, 1),
		tls:       o.TLS,
		log:       o.Logger,
		limits:    l,
		listener:  listener,
		peers:     map[string]*peer{},
		running:   map[*peer]struct{}{},
		inbound:   map[string]*receiver{},
	}
	if t.advertise == "" {
		t.advertise = t.Addr()
	}
	if t.log == nil {
		t.log = slog.New(slog.DiscardHandler)
	}
	t.intake.receivers = map[int]*receiver{}
	if t.intake.service, err = poll.NewService(&t.intake); err != nil {
		listener.Close()
		return nil, err
	}
	t.intake.service.Start(intakePeriod)
	t.leaving, t.leave = context.WithCancel(context.Background())
	t.stopped, t.stop = context.WithCancel(context.Background())
	t.metrics = newMetrics(t, o.Registerer)
	t.control = newControl(t)
	t.others.Go(t.control.serve)
	t.others.Go(t.accept)
	return t, nil
}

// Addr returns the address on which the transport listens.
func (t *Transport) Addr() string { return t.listener.Addr().String() }

// Advertised returns the address that this node gives to its peers.
func (t *Transport) Advertised() string { return t.advertise }

// SetCluster names the cluster. Until then only HTTP is served, and nothing can be sent.
func (t *Transport) SetCluster(id string) { t.cluster.Store(&id) }

func (t *Transport) clusterID() string {
	if id := t.cluster.Load(); id != nil {
		return *id
	}
	return ""
}

// SetAddress says where to dial a node. It wins over what the node says of itself when it dials
// us. A link that works is kept.
func (t *Transport) SetAddress(node, addr string) {
	p := t.peerNamed(node)
	p.mu.Lock()
	defer p.mu.Unlock()
	changed := p.addr != addr
	p.addr, p.pinned = addr, true
	if changed {
		p.revive()
	}
}

// Address returns where a node is dialled, or "" if that is not known.
func (t *Transport) Address(node string) string {
	p := t.lookup(node)
	if p == nil {
		return ""
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.addr
}

// Handle sets the receiver of a channel's messages; until then they are dropped. It runs in the
// turns of [Transport.Intake], and msg is valid only during the call.
func (t *Transport) Handle(ch Channel, handler func(from string, msg []byte)) {
	t.handlers[ch].Store(&handler)
}

// OnBreak subscribes to the news that messages to or from a node may have been lost: a link broke
// or could not be made. Further failed dials, which lose nothing, are not reported, and nor is
// the closing of an idle link. f must not block.
func (t *Transport) OnBreak(f func(node string)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.onBreak = append(t.onBreak, f)
}

// Send copies the parts, as one message, into the node's next frame. It never blocks. False means
// that the message will certainly not arrive: the node's queue is full, its link is known to be
// down, or its address is unknown.
func (t *Transport) Send(node string, ch Channel, parts ...[]byte) bool {
	return t.send(node, ch, nobody, parts)
}

// SendFor is Send on Bulk, for one of many owners who take turns and share the queue. The message may
// overtake any but its owner's. While an earlier one of those still waits, it may be dropped without a
// break, to make room for an owner with less. So may a large one, by a node that is out of memory.
func (t *Transport) SendFor(node string, owner uint64, parts ...[]byte) bool {
	return t.send(node, Bulk, owner, parts)
}

func (t *Transport) send(node string, ch Channel, owner uint64, parts [][]byte) bool {
	p := t.lookup(node)
	if p == nil || t.clusterID() == "" {
		return false
	}
	queued, first, start := p.enqueue(ch, owner, parts)
	if !queued {
		t.metrics.refused.Inc()
	}
	if !first && !start {
		return queued
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if first {
		t.dirty = append(t.dirty, p)
	}
	if start && !t.closed {
		t.makeRoom()
		t.running[p] = struct{}{}
		t.senders.Go(p.run)
	}
	return queued
}

// Flush writes what Send has queued, or leaves it to the link's goroutine. It never blocks.
func (t *Transport) Flush() {
	t.mu.Lock()
	dirty := append(make([]*peer, 0, 16), t.dirty...)
	t.dirty = t.dirty[:0]
	t.mu.Unlock()
	for _, p := range dirty {
		p.dirty.Store(false)
		if s := p.link.Load(); s == nil || p.leavesToLink() || !s.writeNow() {
			signal(p.flushed)
		}
	}
}

// Close delivers what is queued, if that takes less than a second, and then closes every
// connection. Peers see a broken link. No handler runs after Close returns.
func (t *Transport) Close() error {
	t.mu.Lock()
	again := t.closed
	t.closed = true
	t.mu.Unlock()
	if again {
		return nil
	}
	t.leave()
	late := time.AfterFunc(t.limits.linger, t.stop)
	t.senders.Wait()
	late.Stop()
	t.stop()
	t.Vacate()
	t.control.close()
	t.others.Wait()
	t.intake.service.Close()
	return nil
}

// lookup returns nil for a node whose address is unknown, and for all once Close has begun.
func (t *Transport) lookup(node string) *peer {
	t.mu.RLock()
	defer t.mu.RUnlock()
	if t.closed {
		return nil
	}
	return t.peers[node]
}

func (t *Transport) peerNamed(node string) *peer {
	t.mu.Lock()
	defer t.mu.Unlock()
	p := t.peers[node]
	if p == nil {
		p = newPeer(t, node)
		t.peers[node] = p
	}
	return p
}

// makeRoom retires the least recently used link if there are too many. t.mu is held.
func (t *Transport) makeRoom() {
	if len(t.running) < t.limits.links {
		return
	}
	var oldest *peer
	for p := range t.running {
		if oldest == nil || p.used.Load() < oldest.used.Load() {
			oldest = p
		}
	}
	oldest.touch() // so that the next newcomer picks another
	signal(oldest.retire)
}

func (t *Transport) broke(node string, cause error) {
	t.mu.RLock()
	subscribers, closed := t.onBreak, t.closed
	t.mu.RUnlock()
	if closed {
		return
	}
	t.metrics.breaks.Inc()
	t.log.Debug("peer link broke", "peer", node, "cause", cause)
	for _, f := range subscribers {
		f(node)
	}
}

// dial connects to a peer port, through TLS if the cluster uses it.
func (t *Transport) dial(ctx context.Context, addr string, k net.KeepAliveConfig) (
	net.Conn, *outboundConn, error) {
	ctx, cancel := context.WithTimeout(ctx, t.limits.handshake)
	defer cancel()
	dialer := net.Dialer{KeepAliveConfig: k}
	raw, err := dialer.DialContext(ctx, "tcp", addr)
	if err != nil {
		return nil, nil, err
	}
	conn := &outboundConn{Conn: raw}
	if t.tls == nil {
		return &checkedConn{Conn: conn}, conn, nil
	}
	secured, err := secure(ctx, conn, t.tls, tls.Client)
	if err != nil {
		conn.Close()
		return nil, nil, err
	}
	return secured, conn, nil
}

// keepAlive ends a connection whose other end vanished while we were only waiting to read.
var keepAlive = net.KeepAliveConfig{
	Enable: true, Idle: 5 * time.Second, Interval: time.Second, Count: 5,
}

// linkKeepAlive does the same for a link, but only after its dialler should have closed it as idle.
// Links in use have their own probes, and a node may have a thousand that are not in use.
var linkKeepAlive = net.KeepAliveConfig{
	Enable: true, Idle: 3 * defaultLimits.idle, Interval: time.Second, Count: 5,
}

// signal wakes the reader of a channel of capacity one.
func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
