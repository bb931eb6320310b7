package multiraft

import (
	"slices"

	"github.com/flotilla-db/flotilla/internal/multiraft/peers"
)

// Most of a node's groups have a replica on any one peer, and each must hear when the view of that peer
// changes. Those that are in use hear at once. A sweep tells the quiet ones, a few in each round: a loop that
// stood still for them all would itself be taken for down, which has every other node do the same.

// sweptPerRound takes a round about 0.2 ms.
const sweptPerRound = 256

// peerNews is what has happened to a peer, in one change of the view or in several. A group may be told
// late, and twice.
type peerNews struct {
	peer *peers.Peer
	// restarted says that it has, lost that it has gone out of reach, and found that it has come into it.
	restarted, lost, found bool
}

// sweep is the news that is on its way through the groups.
type sweep struct {
	// news has at most one piece for each peer.
	news []peerNews
	// left is how many of all groups it has yet to pass. It goes from last to first, so that a removal
	// cannot make it miss one. leftDormant is the same for the dormant replicas, which come after.
	left, leftDormant int
	// changes counts those of any peer's view. A group that has the same count has heard of them all.
	changes uint32
}

func (s *sweep) going() bool { return s.left+s.leftDormant > 0 }

// viewChanged tells the groups that are in use, and starts the sweep over.
func (n *node) viewChanged(p *peers.Peer, was peers.View) {
	s, now := &n.sweep, p.View()
	latest := peerNews{p, was.Boot != now.Boot, was.Reachable && !now.Reachable, !was.Reachable && now.Reachable}
	if i := slices.IndexFunc(s.news, func(old peerNews) bool { return old.peer == p }); i >= 0 {
		old := s.news[i]
		s.news[i] = peerNews{p, latest.restarted || old.restarted, latest.lost || old.lost, latest.found || old.found}
	} else {
		s.news = append(s.news, latest)
	}
	s.changes, s.left, s.leftDormant = s.changes+1, n.all.Len(), n.dormancy.all.Len()
	tell := func(g *group) {
		if g.viewChanges+1 == s.changes {
			s.tell(g, latest)
		} else {
			s.tell(g, s.news...)
		}
	}
	n.queue.awake.Each(tell)
	n.eachDirty(func(g *group) {
		if g.active() || g.lead != nil && g.lead.proposer != nil {
			tell(g)
		}
	})
}

func (s *sweep) tell(g *group, news ...peerNews) {
	if g.viewChanges == s.changes {
		return
	}
	g.viewChanges = s.changes
	for _, piece := range news {
		g.peerChanged(piece)
	}
	g.n.tally.markActive(g)
	g.n.tally.count(g)
}

// sweepOn tells the next groups. A stop looks at every group anyway, and goes by what they have heard.
func (n *node) sweepOn() {
	s := &n.sweep
	for told := 0; s.going() && (told < sweptPerRound || n.closing); told++ {
		if s.left == 0 {
			if s.leftDormant--; s.leftDormant < n.dormancy.all.Len() {
				n.dormancy.all.Members()[s.leftDormant].hear(n)
			}
		} else if s.left--; s.left < n.all.Len() {
			s.tell(n.all.Members()[s.left], s.news...)
		}
	}
	if !s.going() {
		s.news = s.news[:0]
	}
}
