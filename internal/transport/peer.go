package transport

import (
	"cmp"
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// The wait between dials doubles from minBackoff to maxBackoff. It can stay short because a
// refused dial costs little and an unanswered one is slow by itself.
const (
	minBackoff = 5 * time.Millisecond
	maxBackoff = 100 * time.Millisecond
)

// A peer is the sending side of our dealings with one node: its queue, and while there is
// anything to send, a goroutine that keeps a link open.
type peer struct {
	t    *Transport
	name string

	flushed chan struct{}          // there is something to write
	retire  chan struct{}          // there are too many links
	dirty   atomic.Bool            // listed in Transport.dirty
	link    atomic.Pointer[sender] // the latest
	used    atomic.Int64           // when it last wrote, in Unix nanoseconds

	mu      sync.Mutex
	addr    string
	process string // the last that was heard under this name
	pinned  bool   // addr came from SetAddress
	running bool   // holds whenever anything is queued
	down    bool   // the last link or dial failed; nothing is queued, and running holds
	wanted  bool   // Send was called since run last looked
	hurry   context.CancelFunc
	queue   [channelCount][]byte // messages that the sender has not taken yet
	unsent  [channelCount]int    // those, and what it took but has not written
	bulk    bulkQueue            // in place of queue[Bulk], and not in unsent until the sender takes its parts
}

func newPeer(t *Transport, name string) *peer {
	return &peer{t: t, name: name, flushed: make(chan struct{}, 1), retire: make(chan struct{}, 1)}
}

func (p *peer) touch() { p.used.Store(time.Now().UnixNano()) }

// enqueue reports whether the message was taken, whether it is the first since a Flush, and
// whether the caller must start run.
func (p *peer) enqueue(ch Channel, owner uint64, parts [][]byte) (queued, first, start bool) {
	size := 0
	for _, part := range parts {
		size += len(part)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.wanted = true
	if p.down || size > MaxMessage || !p.add(ch, owner, parts, size) {
		return false, false, false
	}
	if start = !p.running; start {
		p.running = true
		p.touch()
	}
	return true, !p.dirty.Swap(true), start
}

func (p *peer) add(ch Channel, owner uint64, parts [][]byte, size int) bool {
	if ch == Bulk {
		return p.bulk.add(owner, parts, size, p.t.limits.queued)
	}
	if p.unsent[ch]+messageHeader+size > p.t.limits.queued {
		return false
	}
	q := le.AppendUint32(grow(p.queue[ch], messageHeader+size), uint32(size))
	for _, part := range parts {
		q = append(q, part...)
	}
	p.queue[ch] = q
	p.unsent[ch] += messageHeader + size
	return true
}

// leavesToLink reports whether more is queued than Flush should write.
func (p *peer) leavesToLink() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	queued := p.bulk.bytes
	for _, bytes := range p.unsent {
		queued += bytes
	}
	return queued > p.t.limits.flushed
}

// anyUnsent and dropUnsent need p.mu.
func (p *peer) anyUnsent() bool { return p.unsent != [channelCount]int{} || p.bulk.bytes > 0 }

func (p *peer) dropUnsent() {
	p.queue, p.unsent = [channelCount][]byte{}, [channelCount]int{}
	p.bulk.clear()
}

// revive acts on a sign that a peer which was down can be reached again: messages are taken, and
// it is dialled at once. Replies to a restarted node would otherwise be refused. p.mu is held.
func (p *peer) revive() {
	if p.down {
		p.down = false
		if p.hurry != nil {
			p.hurry()
		}
	}
}

// run keeps a link open for as long as the peer is in use.
func (p *peer) run() {
	var (
		backoff    time.Duration
		lastWanted = time.Now()
		complaint  refusal
	)
	for {
		s, err := p.connect(backoff)
		if p.t.noteDial(p.name, err); err == nil {
			p.t.linked(p.name)
			opened := time.Now()
			err = s.run()
			if complaint = ""; time.Since(opened) > maxBackoff {
				backoff = 0
			}
		}
		if r, ok := errors.AsType[refusal](err); ok && r != complaint {
			complaint = r
			p.t.log.Warn("cannot link to peer", "peer", p.name, "reason", r)
		}
		if err == nil || errors.Is(err, context.Canceled) {
			backoff = 0
		} else {
			backoff = min(max(2*backoff, minBackoff), maxBackoff)
			p.fail(err)
		}
		if p.rest(&lastWanted) {
			return
		}
	}
}

// connect waits, dials and greets. It returns context.Canceled if revive or Close cut it short.
func (p *peer) connect(wait time.Duration) (*sender, error) {
	ctx, cancel := context.WithCancel(p.t.stopped)
	defer cancel()
	p.mu.Lock()
	p.hurry = cancel
	addr, down := p.addr, p.down
	p.mu.Unlock()
	if down {
		// With nothing queued there is nothing for Close to wait for.
		defer context.AfterFunc(p.t.leaving, cancel)()
		select {
		case <-time.After(wait):
		case <-ctx.Done():
		}
	}
	conn, out, err := p.t.dial(ctx, addr, linkKeepAlive)
	var ours, theirs hello
	if err == nil {
		ours = p.t.hello(p.name)
		theirs, err = p.greet(ctx, conn, ours)
	}
	if err != nil {
		return nil, cmp.Or(ctx.Err(), err)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.down = false
	return newSender(p, forFrames(conn), out, ours, theirs), nil
}

// greet closes conn if it fails.
func (p *peer) greet(ctx context.Context, conn net.Conn, ours hello) (theirs hello, _ error) {
	ctx, cancel := context.WithTimeout(ctx, p.t.limits.handshake)
	defer cancel()
	keep := context.AfterFunc(ctx, func() { conn.Close() })
	err := writeHello(conn, ours)
	if err == nil {
		theirs, err = readHello(conn)
	}
	if err == nil {
		err = p.t.meet(theirs)
	}
	switch {
	case !keep():
		return theirs, ctx.Err()
	case err != nil:
	case theirs.Namesake != "":
		err = p.t.displace(theirs.Namesake)
	case theirs.Refusal != "":
		err = refusal(theirs.Refusal)
	case theirs.Cluster != ours.Cluster || theirs.From != ours.To:
		err = errMalformed
	default:
		return theirs, nil
	}
	conn.Close()
	return theirs, err
}

// fail drops the queue, and reports the break if this is the first failure since Send took
// messages.
func (p *peer) fail(cause error) {
	p.mu.Lock()
	news := !p.down
	p.down = true
	p.dropUnsent()
	p.mu.Unlock()
	if news {
		p.t.broke(p.name, cause)
	}
}

// rest reports whether run should end: nothing is queued, and if the peer is down, nobody has
// asked for it lately. The next Send then starts afresh.
func (p *peer) rest(lastWanted *time.Time) bool {
	p.t.mu.Lock()
	defer p.t.mu.Unlock()
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.wanted {
		p.wanted, *lastWanted = false, time.Now()
	}
	queued := p.anyUnsent() && p.t.stopped.Err() == nil
	persisting := p.down && !p.t.closed && time.Since(*lastWanted) < p.t.limits.persist
	if queued || persisting {
		return false
	}
	p.running, p.down, p.hurry = false, false, nil
	p.dropUnsent()
	delete(p.t.running, p)
	return true
}
