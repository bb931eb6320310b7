package multiraft

import "github.com/flotilla-db/flotilla/internal/multiraft/peers"

// expectLoss acts on the first sign that a busy peer may be lost. Nothing here costs much if it was not.
func (n *node) expectLoss(p *peers.Peer) {
	if !n.serving() {
		return
	}
	n.hurry() // entries that it has not synced count only through the keepers
	n.eachDirty(func(g *group) {
		if f := &g.follower; f.leader.peer == p && f.heir == g.replica && g.active() {
			g.file.Level()
		}
	})
}

// LinkMade is [peers.Table.LinkMade].
func (e *Engine) LinkMade(node string) { e.peers.LinkMade(node) }

// leaveIfReplaying is for a leader that callers wait for. A node that has just started may have had to win, since its
// log is the longest. But it replays that for seconds, where a follower that has run all along can serve at once.
func (l *leader) leaveIfReplaying() {
	g := l.g
	replaying := g.now() < coldStart && !g.file.Readable(g.log.Applied())
	if !replaying || l.transfer.phase != noTransfer || !l.established() || !g.n.load.CellBusy() {
		return
	}
	if m := g.members.find(l.bestSuccessor()); m != nil && m.fitHeir() && g.wants(m.Node) {
		l.startTransfer(m.Replica)
	}
}
