package peers

import "github.com/flotilla-db/flotilla/internal/multiraft/wire"

// keptBuffer is the largest outbox whose memory is kept for the next round.
const keptBuffer = 4 << 20

// outbox holds this round's items for one peer.
type outbox struct {
	items []byte
	// ping sends a frame even if there are none.
	ping bool
}

// Send queues an item. One for a peer out of reach is dropped.
func (p *Peer) Send(it wire.Item) {
	if p.view.Reachable {
		p.items = it.Append(p.items)
	}
}

// Ping has this round send the peer a frame, even an empty one.
func (p *Peer) Ping() { p.ping = true }

// Flush sends each peer what has been queued for it. The flags and usage describe this node.
func (t *Table) Flush(flags wire.Flags, usage wire.Usage) {
	if t.Retiring() {
		return
	}
	flags |= wire.FlagResting.If(t.nextPing-t.loop.Now() > pingEvery)
	for _, p := range t.list {
		if len(p.items) == 0 && !p.ping {
			continue
		}
		h := wire.Header{
			Flags:  flags | wire.FlagHearsYou.If(p.heard) | wire.FlagWatching.If(p.watched()),
			Sender: t.self.Standing, Remembered: p.witnessed, Vouched: p.vouched, Usage: usage,
		}
		t.header = h.Append(t.header[:0])
		t.node.Send(p.name, t.header, p.items)
		p.items, p.ping = p.items[:0], false
		if cap(p.items) > keptBuffer {
			p.items = nil
		}
	}
}
