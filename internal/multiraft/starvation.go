package multiraft

import (
	"time"

	"github.com/flotilla-db/flotilla/internal/format"
	"github.com/flotilla-db/flotilla/internal/multiraft/load"
	"github.com/flotilla-db/flotilla/internal/multiraft/wire"
)

// A node that is starved of CPU (see [load.Starvation]) hands its busy groups over, and to its peers it is one with
// a slow disk: they give it no leaderships, and do not wait for its acknowledgements.

// NoteHeldUp tells the engine whether, since the last call, the node has had work throughout and little of its CPU.
func (e *Engine) NoteHeldUp(heldUp bool) {
	was := e.Starved()
	peersWouldSay := e.allowed >= format.Fourth
	e.starvation.Note(e.loop.Now(), load.Sample{
		HeldUp: heldUp, Alone: peersWouldSay && e.peers.AnyBusy() && !e.peers.AnySays(wire.FlagHeldUp),
	})
	if was || !e.Starved() {
		return
	}
	e.loop.Logger.Warn("this node gets little of its CPU, and leaves its busy databases to the others")
	e.eachDirty(func(g *group) {
		if g.lead != nil && g.active() {
			g.sched.wake()
		}
	})
}

// NoteWork is [peers.Table.NoteWork].
func (e *Engine) NoteWork(took time.Duration) { e.peers.NoteWork(took) }

// Starved reports whether the node should be spared all the work that others can do.
func (n *node) Starved() bool { return n.starvation.Starved(n.loop.Now()) }

func (n *node) starvationFlags() wire.Flags {
	return wire.FlagHeldUp.If(n.allowed >= format.Fourth && n.starvation.HeldUp(n.loop.Now())) | wire.FlagSlow.If(n.Starved())
}
