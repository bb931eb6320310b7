package sim

import (
	"slices"
	"time"

	"github.com/zeebo/xxh3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/flotilla-db/flotilla/internal/multiraft/wire"
)

const maxNodes = 8

type network struct {
	links [maxNodes][maxNodes]link
	// Each is the odds, one in so many, of what happens to a frame. Zero is never.
	drop, repeat, delay int
}

// link is one direction between two nodes.
type link struct {
	// A cut link loses frames. A clogged one holds them back, as TCP would, until it is mended.
	cut, clogged bool
	held         []packet
	// rejects has a cut link turn dials away, as a firewall may.
	rejects bool
	// rate is the bytes that it carries in a second. Zero is any number.
	rate int
	// busyUntil is when the last frame arrives. Only a delayed one does not wait its turn.
	busyUntil time.Duration
	unsent    []departure
	bytes     int // sent so far
	// latest is when the latest frame that has arrived was sent, and echo the highest packet.echo.
	latest, echo time.Duration
	// watch, if set, is shown each frame that arrives.
	watch func(frame string)
	// drops, if set, picks frames to lose as they arrive.
	drops func(frame string) bool
	// strips picks the items that are lost out of frames that arrive.
	strips func(wire.Item) bool
}

// A departure is when a frame leaves a link's queue.
type departure struct {
	at   time.Duration
	size int
}

// A packet is a frame on its way.
type packet struct {
	data   []byte
	sentAt time.Duration
	// echo is when the receiver sent the latest frame that the sender had had from it.
	echo time.Duration
}

func (w *world) link(from, to *node) *link { return &w.links[from.index][to.index] }

func (w *world) send(from, to *node, parts [][]byte) {
	frame := packet{slices.Concat(parts...), w.now, w.link(to, from).latest}
	w.absorb(xxh3.Hash(frame.data))
	w.link(from, to).bytes += len(frame.data)
	from.process.checkSent(to, frame.data)
	exposed := from != w.sheltered && to != w.sheltered
	switch l := w.link(from, to); {
	case len(frame.data) > w.largestFrame:
		w.failf("bounds: %s sent a frame of %d bytes", from.name, len(frame.data))
	case l.cut && l.rejects:
		w.after(w.latency, func() { from.call(func(p *process) { p.engine.Vacant(to.name) }) })
	case l.cut:
	case l.queued(w.now)+len(frame.data) > w.linkQueue:
		w.marks["frame refused by a full queue"]++
	case l.clogged:
		l.held = append(l.held, frame)
	case exposed && w.oneIn(w.drop):
		w.marks["frame lost"]++
	case exposed && w.oneIn(w.delay):
		w.marks["frame overtaken"]++
		w.deliver(from, to, frame, w.aroundMillis(20, 1000))
	default:
		w.transmit(from, to, frame)
		if w.oneIn(w.repeat) {
			w.marks["frame repeated"]++
			w.deliver(from, to, frame, w.aroundMillis(2, 1000))
		}
	}
}

func (w *world) transmit(from, to *node, frame packet) {
	l := w.link(from, to)
	l.busyUntil = max(l.busyUntil, w.now+w.around(w.latency))
	if l.rate > 0 {
		l.busyUntil += time.Duration(len(frame.data)) * time.Second / time.Duration(l.rate)
	}
	l.unsent = append(l.unsent, departure{l.busyUntil, len(frame.data)})
	w.deliver(from, to, frame, l.busyUntil-w.now)
}

// queued returns the bytes that are held back or on their way.
func (l *link) queued(now time.Duration) (bytes int) {
	for len(l.unsent) > 0 && l.unsent[0].at <= now {
		l.unsent = l.unsent[1:]
	}
	for _, d := range l.unsent {
		bytes += d.size
	}
	for _, frame := range l.held {
		bytes += len(frame.data)
	}
	return bytes
}

// deliver hands a frame to whatever process runs on the node by then, even a later one.
func (w *world) deliver(from, to *node, sent packet, delay time.Duration) {
	w.after(delay, func() {
		frame, err := wire.Decode(sent.data)
		if err != nil {
			w.failf("wire: %s sent a frame that does not decode: %v", from.name, err)
			return
		}
		if drops := w.link(from, to).drops; drops != nil && drops(frame.String()) {
			return
		}
		if strips := w.link(from, to).strips; strips != nil {
			frame.Items = slices.DeleteFunc(frame.Items, strips)
		}
		if watch := w.link(from, to).watch; watch != nil {
			watch(frame.String())
		}
		if back := w.link(to, from); to.process == nil && !back.cut && !back.clogged {
			from.call(func(p *process) { p.engine.Vacant(to.name) })
		}
		to.call(func(p *process) {
			if w.trace != nil {
				w.tracef("%s>%s %v", from.name, to.name, frame)
			}
			l := w.link(from, to)
			l.latest, l.echo = max(l.latest, sent.sentAt), max(l.echo, sent.echo)
			if w.mixedBuilds {
				if frame, err = to.lacks.decode(sent.data); err != nil {
					w.marks["frame not understood"]++
					p.engine.Unreadable(from.name, err)
					return
				}
			}
			p.provokePanic(frame)
			p.noteReceived(frame)
			p.engine.Receive(from.name, frame)
			frame.Free()
		})
	})
}

// raftMessageIn returns the message that an item carries, or nil.
func raftMessageIn(it wire.Item) *pb.Message {
	if piece, ok := it.Body.(wire.LogPiece); ok {
		return piece.Message.Message
	}
	m, _ := it.Body.(wire.RaftMessage)
	return m.Message
}

// cut loses everything between a and each of the others, both ways.
func (w *world) cut(a *node, others ...*node) {
	for _, b := range others {
		w.tracef("cut %s-%s", a.name, b.name)
		w.link(a, b).cut, w.link(b, a).cut = true, true
	}
}

func (w *world) mend(a *node, others ...*node) {
	for _, b := range others {
		w.mendOneWay(a, b)
		w.mendOneWay(b, a)
	}
}

func (w *world) mendOneWay(from, to *node) {
	l := w.link(from, to)
	if l.cut || l.clogged || l.rate > 0 {
		w.tracef("mend %s>%s", from.name, to.name)
	}
	l.rate = 0
	for _, frame := range l.held {
		w.transmit(from, to, frame)
	}
	l.cut, l.clogged, l.held = false, false, nil
}

// resetLink tells a node that its connection to another broke.
func (w *world) resetLink(at, peer *node) {
	w.after(w.around(w.latency), func() {
		at.call(func(p *process) { p.engine.LinkBroke(peer.name) })
	})
}
