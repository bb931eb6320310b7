package transport

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/flotilla-db/flotilla/internal/transport/template"
)

// A sender writes a peer's queue to one link, until the link breaks or is no longer needed.
//
// TCP takes minutes to give up on a path that swallows packets, and never notices a paused
// process or a stuck proxy. So a link in use asks for an acknowledgement now and then, and is
// dropped if none comes. A link not in use costs nothing.
type sender struct {
	*peer
	conn         net.Conn
	ours, theirs hello         // as the link was opened
	outboundConn *outboundConn // below conn

	// writing guards the next four. Only while run waits for work, with all written, does it let go.
	writing sync.Mutex
	taken   [channelCount][]byte // swapped with the peer's queue
	written [channelCount]int    // how much of taken has been put into frames
	probed  time.Time
	calls   template.Encoder

	probing atomic.Bool // a probe is unanswered, and the read deadline is set
	ended   chan error  // why watch returned
}

func newSender(p *peer, conn net.Conn, out *outboundConn, ours, theirs hello) *sender {
	out.framed = true
	return &sender{peer: p, conn: conn, outboundConn: out, ours: ours, theirs: theirs, ended: make(chan error, 1)}
}

// run returns nil if the link was closed in good order, with nothing lost.
func (s *sender) run() error {
	defer closeFirstAtDeath(s.outboundConn.Conn)()
	defer s.conn.Close()
	defer context.AfterFunc(s.t.stopped, func() { s.conn.Close() })()
	s.t.others.Go(s.watch)
	s.writing.Lock() // for good, once the link has ended
	s.link.Store(s)
	defer s.link.Store(nil)

	// The first frame makes this link replace the last one at the other end.
	if err := s.write(frame{}); err != nil {
		return err
	}
	idle := time.NewTicker(s.t.limits.idle)
	defer idle.Stop()
	for {
		if s.outdated() {
			// The peer must hear of that before what is queued, which waits for the next link.
			return s.lastFrame(flagIdle)
		}
		if err := s.drain(); err != nil {
			return err
		}
		s.writing.Unlock()
		last, err := s.await(idle.C)
		s.writing.Lock()
		if err != nil {
			return err
		} else if last != 0 {
			return s.hangUp(last)
		}
	}
}

func (s *sender) outdated() bool {
	card := s.t.cardFor(s.name)
	return card.Yours != s.ours.Card.Yours || card.Templates != s.ours.Card.Templates
}

// await returns when there may be work, with the flag of the last frame if the link is to end.
func (s *sender) await(idle <-chan time.Time) (last uint32, err error) {
	select {
	case <-s.flushed:
	case err = <-s.ended:
	case <-s.retire:
		last = flagIdle
	case <-s.t.leaving.Done():
		last = flagLeaving
	case <-idle:
		if time.Since(time.Unix(0, s.used.Load())) >= s.t.limits.idle {
			last = flagIdle
		}
	}
	return last, err
}

// writeNow sends a frame on the caller's goroutine, and reports whether that leaves run nothing to do.
func (s *sender) writeNow() bool {
	if !s.writing.TryLock() {
		return false
	}
	defer s.writing.Unlock()
	if s.outdated() || !s.outboundConn.drained() {
		return false
	}
	f, size, more := s.nextFrame()
	if size > 0 && s.write(f) != nil {
		s.conn.Close() // which watch reports
	}
	return !more && s.outboundConn.drained()
}

// drain writes frames until one has taken all that was queued.
func (s *sender) drain() error {
	for more := true; ; {
		if err := s.outboundConn.drain(s.t.limits.silence); err != nil || !more {
			return err
		}
		f, size, rest := s.nextFrame()
		if more = rest; size == 0 {
			return nil
		}
		if err := s.write(f); err != nil {
			return err
		}
	}
}

func (s *sender) nextFrame() (f frame, size int, more bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for ch := range channelCount {
		if s.written[ch] == len(s.taken[ch]) {
			s.taken[ch], s.queue[ch], s.written[ch] = s.queue[ch], recycle(s.taken[ch]), 0
			if ch == Bulk {
				s.taken[ch] = s.bulk.appendParts(s.taken[ch])
				s.unsent[ch] = len(s.taken[ch])
			}
		}
		rest := s.taken[ch][s.written[ch]:]
		n := min(len(rest), maxSlice)
		f.slices[ch] = rest[:n]
		s.written[ch] += n
		s.unsent[ch] -= n
		size += n
	}
	return f, size, s.anyUnsent()
}

func (s *sender) write(f frame) error {
	if err := s.t.meet(s.theirs); err != nil {
		return err
	}
	now := time.Now()
	s.used.Store(now.UnixNano())
	if now.Sub(s.probed) >= s.t.limits.probe && !s.probing.Swap(true) {
		f.flags |= flagProbe
		s.probed = now
		s.conn.SetReadDeadline(now.Add(s.t.limits.silence))
	}
	if s.theirs.Card.Templates {
		short := takeScratch()
		defer short.free()
		short.b = f.shorten(&s.calls, short.b)
	}
	encoded := takeScratch()
	defer encoded.free()
	encoded.b = f.encode(encoded.b)
	_, err := s.conn.Write(encoded.b)
	s.t.metrics.frames.Inc()
	s.t.metrics.sent.Add(float64(len(encoded.b)))
	return err
}

// watch takes acknowledgements, and learns at once of a peer that was killed.
func (s *sender) watch() {
	var b [1]byte
	for {
		_, err := io.ReadFull(s.conn, b[:])
		if err == nil && b[0] == flagProbe {
			s.conn.SetReadDeadline(time.Time{})
			s.probing.Store(false)
			continue
		}
		s.ended <- cmp.Or(err, errFarewell)
		s.conn.Close() // ends a write that is stuck
		return
	}
}

var errFarewell = errors.New("the peer closed the link")

// hangUp ends the link once all that is queued has been written.
func (s *sender) hangUp(flag uint32) error {
	if err := s.drain(); err != nil {
		return err
	}
	return s.lastFrame(flag)
}

// lastFrame waits for the other end to confirm that it has read everything, so that the next link's
// messages cannot overtake this one's.
func (s *sender) lastFrame(flag uint32) error {
	if err := cmp.Or(s.write(frame{flags: flag}), s.outboundConn.drain(s.t.limits.silence)); err != nil {
		return err
	}
	select {
	case err := <-s.ended:
		if err == errFarewell {
			return nil
		}
		return err
	case <-time.After(s.t.limits.silence):
		return os.ErrDeadlineExceeded
	}
}
