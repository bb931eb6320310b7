package multiraft

import (
	"errors"
	"slices"
	"time"

	"github.com/flotilla-db/flotilla/internal/multiraft/load"
	"github.com/flotilla-db/flotilla/internal/multiraft/peers"
	"github.com/flotilla-db/flotilla/internal/multiraft/wire"
)

// A node that is about to start again stops as any other, but writes no file. A fold takes minutes, and
// scatters the very pages that the node needs first when it is back. Instead it replays its log then, and
// until it has, it says that it is cold and is given leaderships last.

// A node is cold while more than coldFiles of its files are, or within coldStart of its start any.
const coldFiles, coldStart = 16, time.Minute

// ErrRestart is the end of such a stop.
var ErrRestart = errors.New("stopped for a restart, so the databases are not plain files; " +
	"nothing is lost, and the next start or `flotilla salvage` finishes them")

// PrepareRestart makes [Engine.Shutdown] such a stop. It reports whether the node should serve on for
// now, because a peer that would take its leaderships is cold, or has yet to get its own back. It shares only
// half of them with that one, so the rest would go to three nodes that already do the work of four.
func (e *Engine) PrepareRestart() (wait bool) {
	e.stop.restart = true
	return e.load.CellBusy() && slices.ContainsFunc(e.peers.All(), func(p *peers.Peer) bool {
		idle := p.Mate && e.loop.Since(p.ViewSince()) < coldStart && 4*p.Usage().Calls < 3*e.load.Usage().Calls
		return p.View().Reachable && (p.Says(wire.FlagCold) || idle) && !p.Says(wire.FlagLeaving)
	})
}

func (e *Engine) cold() bool {
	files := e.files.Unready()
	return files > coldFiles || files > 0 && e.loop.Now() < coldStart
}

// Newcomer reports whether calls had better go to the peers of a node that has just started: see [load.Debut].
func (e *Engine) Newcomer() bool { return !e.debut.Over() && e.peersAreAtWork() }

// peersAreAtWork reports whether some are busy, and none has just started too.
func (e *Engine) peersAreAtWork() bool { return e.peers.AnyBusy() && !e.peers.AnySays(wire.FlagCold) }

// tickDebut also ends it if the node has had to take calls, or all that started together would turn them away together.
func (e *Engine) tickDebut() {
	e.debut.Note(e.loop.Now(), e.serving(), load.Spare(e.load.Usage()) || !e.peersAreAtWork())
}

// adviceFlags tell the peers what work this node had better be spared.
func (e *Engine) adviceFlags() wire.Flags {
	return e.starvationFlags() | e.warmingFlag() | wire.FlagCold.If(e.cold())
}

// tickRestart ends the stop once the log is at rest.
func (s *stop) tickRestart() {
	if s.restart && len(s.n.ends.unanswered) == 0 && s.n.wal.Settled() {
		s.n.loop.Stop(ErrStopped)
		s.done()
	}
}
