package multiraft

import (
	"fmt"
	"time"

	"github.com/flotilla-db/flotilla/internal/multiraft/peers"
	"github.com/flotilla-db/flotilla/internal/multiraft/wire"
)

// A file takes only entries that its replica knows to be committed, and followers hear of a commit
// after the client does. So a node that stops goes on voting and logging for a moment: until it has
// told its followers of its last commits, and has heard those of its leaders. Only then does it
// write its files. ends.go has the evidence on which it calls them complete.

const (
	// commitWait is how long that may take.
	commitWait = 3 * time.Second
	// leavingPeerWait is how long it waits for a peer that is stopping too, and is still finishing
	// the calls that it has accepted.
	leavingPeerWait = 20 * time.Second
	// flapWait is how long such a peer may be out of reach. Nodes that are short of CPU often are.
	flapWait = 1500 * time.Millisecond
	// reviewEvery is how often it then looks at its replicas while it waits only for their files to be read. Among
	// many that takes longer than a tick, and would leave each tick time for one file.
	reviewEvery = time.Second

	// maxNamed bounds the warnings about single files.
	maxNamed = 20
)

// stop carries out [Engine.Shutdown].
type stop struct {
	n *node
	// done is called once all work has finished, and drained says that it has.
	done    func()
	drained bool
	// The node began to give its leaderships away at leftAt, and has taken no calls since then.
	leftAt, since time.Duration
	// told says that the node has no more commits to tell of. That last changed at toldAt.
	told   bool
	toldAt time.Duration
	// Until reviewAt it waits only for the files to be read.
	reviewAt time.Duration
	// behind counts the files that it has waited for in vain.
	behind int
	// restart says that it is to write no file: see restart.go.
	restart bool
	pace    handOverPace
}

// final is one replica's part in a stop: what it waits for, and whether its file is then complete.
type final struct {
	g *group
	// last and term are its last entry and its term when the node began to stop.
	last, term uint64
	// unjudged says that the file was of no use as the node ceased to log, so that nobody has vouched for it.
	unjudged bool
}

// Shutdown stops serving, writes all committed entries into their files and then calls done.
func (e *Engine) Shutdown(done func()) {
	if e.stop.done = done; e.closing {
		return
	}
	e.Leave()
	e.closing, e.stop.since = true, e.loop.Now()
	e.all.Each(func(g *group) { g.final.begin() })
	if !e.stop.restart && e.identity.Admitted() {
		e.files.CheckAgain()
	}
	e.stop.tick()
}

// begin ends the calls that have not been proposed.
func (f *final) begin() {
	g := f.g
	defer g.contain()
	if g.requests.fail(&NotLeaderError{}); g.state > restarting {
		return
	}
	if f.last, f.term = g.log.Last(), g.log.Hard().Term; g.state != running {
		return
	}
	if g.lead != nil {
		g.lead.endProposer()
	}
	f.hurryElection()
}

// hurryElection ends a backoff, which could outlast the stop's wait, if the file needs a leader.
func (f *final) hurryElection() {
	g := f.g
	if g.lead == nil && g.follower.believed() == nil && f.undecided(f.last, f.term) {
		g.follower.election.StartOver()
		g.sched.wake()
	}
}

// undecided reports whether writes may have committed of which the replica has not heard: up to an
// entry that it has, or that another voter has, or before a term that has found no leader.
// A new group that has had none as far as it knows is left to the other replicas, since this one does
// not campaign for a while.
func (f *final) undecided(last, term uint64) bool {
	g := f.g
	committedIn, _ := g.log.StoredTerm(g.log.Commit())
	return g.log.Commit() < min(last, g.log.Last()) || f.trails() ||
		committedIn < term && g.log.Last() > 1 && g.lead == nil && g.follower.believed() == nil
}

// isMissing reports whether a replica's node has said that it has none. If a majority has, the group
// was deleted or has moved away unknown to this replica, and there is nothing to wait for.
func (f *final) isMissing(m *member) bool { return m.absent || f.g.lead == nil && m.denied }

func (f *final) answers(m *member) bool { return m.healthy() && !f.isMissing(m) }

// mayAnswer reports whether a stop can still hear from a replica. One that is stopping too is likely
// to be back from a stalled disk or a moment out of reach, unless it has ceased to serve.
func (f *final) mayAnswer(m *member) bool {
	return f.answers(m) || m.peer != nil && !f.isMissing(m) && m.held() &&
		!m.peer.Says(wire.FlagStarting) && m.peer.Says(wire.FlagLeaving) &&
		(m.reachable() || f.g.now()-m.peer.ViewSince() < flapWait)
}

// outgoing reports whether only its removal is left of a replica's move. From then on it is sent no
// entries, so that it cannot tell a quiet group from one that has gone on without it.
func (f *final) outgoing(m *member) bool {
	return (m == nil || m.Learner && !f.g.wants(m.Node)) && !f.g.config.Deleted
}

// movedAway reports whether this replica is outgoing, and has a file that would pass for a tenant's.
func (f *final) movedAway() bool {
	g := f.g
	return f.outgoing(g.members.find(g.replica)) && !g.config.System() && !g.file.Unusable()
}

// hurryRemovals has the files of removed replicas go before their nodes stop. Both sides speak, since
// a replica may have missed its demotion, and a new leader knows nothing of earlier removals.
func (f *final) hurryRemovals() {
	g := f.g
	if g.lead != nil {
		g.lead.notifyEvicted()
	} else if f.movedAway() {
		g.broadcast(wire.Probe{})
	}
}

// hasMoreToTell reports whether a peer, which may be nil, was in the middle of a stop when last heard.
func hasMoreToTell(p *peers.Peer) bool {
	return p != nil && p.Says(wire.FlagLeaving) && !p.Says(wire.FlagToldAll)
}

// tick begins to write the files once there is nothing more to wait for.
func (s *stop) tick() {
	if s.n.tickEnds(); !s.n.closing {
		return
	}
	if s.n.loop.Draining() {
		s.n.sayGoodbye()
		s.tickRestart()
		return
	}
	if !s.n.identity.Admitted() && !s.n.stopping() && !s.n.identity.Waiting() {
		s.since = s.n.loop.Now() // it hears nothing until its start is over, which is soon
		return
	}
	if s.n.loop.Now() < s.reviewAt && s.n.files.Checking() {
		return
	}
	var telling, peerLeaving bool
	listening := s.n.dormancy.review(s.n.loop.Since(s.since) > commitWait/2)
	for _, g := range s.n.all.Members() {
		if g.state != running || !s.n.serving() {
			listening = listening || g.state == restarting // which takes a few syncs
			continue
		}
		if g.final.unproven() && g.final.outlived() {
			g.setAside("the nodes of its other replicas have none any more", nil)
			continue
		}
		g.final.hurryRemovals()
		listening = listening || g.final.unproven()
		if g.members.quorum(g.final.mayAnswer) {
			// A replica that is undecided may yet come to lead, and have news for the others.
			telling = telling || g.lead != nil && g.lead.hasNews() ||
				g.final.undecided(g.final.last, g.log.Hard().Term)
			listening = listening || g.log.Applied() < min(g.final.last, g.log.Last()) || g.final.movedAway()
		}
		peerLeaving = peerLeaving || g.members.any(func(m *member) bool {
			return hasMoreToTell(m.peer) && (m.reachable() || g.final.mayAnswer(m))
		})
	}
	waited := s.n.loop.Since(s.since)
	told := !telling || waited > commitWait
	if told {
		s.markLeftBehind()
	}
	if told != s.told {
		s.told, s.toldAt = told, s.n.loop.Now()
		for _, p := range s.n.peers.All() {
			if p.View().Reachable {
				p.Ping()
			}
		}
		s.n.peers.PingSoon()
	}
	if s.n.loop.Now() == s.toldAt {
		return // a node with no file to write ends in the round in which it drains, and sends nothing
	}
	if (telling || listening) && waited <= commitWait || peerLeaving && waited <= leavingPeerWait {
		return
	}
	if !s.restart && s.n.identity.Admitted() && s.n.files.Checking() {
		s.n.files.HurryChecks() // a file may have been put back while the node was down
		if waited > commitWait {
			s.reviewAt = s.n.loop.Now() + reviewEvery
		}
		return
	}
	s.drain()
}

// markLeftBehind has each peer told whether it lacks commits that this node has made. The flag that
// says so travels with FlagToldAll, and so reaches even one that is sent no entries any more.
func (s *stop) markLeftBehind() {
	for _, p := range s.n.peers.All() {
		p.LeaveBehind(false)
	}
	for _, g := range s.n.all.Members() {
		// Of a group that no client has used, a leader may just not have asked yet.
		if g.state != running || g.lead == nil || g.activeAt < 0 {
			continue
		}
		for _, ms := range []members{g.members, g.lead.evicted} {
			for i := range ms {
				m := &ms[i]
				if m.lacks(g.log.Commit()) && (!m.Learner || g.final.outgoing(m)) && !m.absent && m.held() {
					m.peer.LeaveBehind(true)
				}
			}
		}
	}
}

// lacks reports whether a follower's file is not known to get the entries up to an index.
func (m *member) lacks(index uint64) bool {
	return m.peer != nil && !m.damaged && min(m.commit, m.matched) < index
}

// hasNews reports whether a follower has yet to hear of a commit, made or to come, or of its removal.
func (l *leader) hasNews() bool {
	g := l.g
	return g.proposals.unproposed > 0 || g.log.Applied() < l.last || l.evicted.any(g.final.mayAnswer) ||
		g.members.any(func(m *member) bool { return (m.lacks(l.last) || g.final.outgoing(m)) && g.final.mayAnswer(m) })
}

// staysOn reports whether another replica's node answers, and is not stopping. If a majority does, the
// database goes on, and its file here cannot have more than the writes from before the signal.
func (f *final) staysOn(m *member) bool {
	return m.peer != nil && f.answers(m) && !m.peer.Says(wire.FlagLeaving)
}

// waitedInVain reports whether the stop of a node that began to leave then has not heard all that it
// should have. Of a peer that was out of reach before, nothing is expected.
func (f *final) waitedInVain(leftAt time.Duration) bool {
	g := f.g
	if g.file.Unusable() {
		return false
	}
	inTouch := func(p *peers.Peer) bool { return p.View().Reachable || p.ViewSince() >= leftAt }
	if g.members.any(func(m *member) bool {
		return m.peer != nil && m.peer.Says(wire.FlagLeftBehind) && inTouch(m.peer)
	}) {
		return true
	}
	if g.lead != nil && g.lead.established() {
		// A majority that it has lost in the middle of their stops may have gone on without it.
		return g.members.quorum(func(m *member) bool {
			return hasMoreToTell(m.peer) && inTouch(m.peer) && !m.peer.View().Reachable
		})
	}
	leader := g.follower.leader.peer
	return f.undecided(f.last, f.term) && g.members.quorum(f.answers) && !g.members.quorum(f.staysOn) ||
		hasMoreToTell(leader) && inTouch(leader)
}

// whyBehind says why the file may lack writes as its node ceases to log, or "".
func (f *final) whyBehind(leftAt time.Duration) string {
	switch {
	case f.movedAway():
		return "its replica is moving away; use the files of the other nodes"
	case f.unproven():
		return "too few other replicas have confirmed that it has them"
	case f.waitedInVain(leftAt):
		return "this node has not heard of its last commits in time"
	}
	return ""
}

// drain takes the node out of its groups, and has the files written.
func (s *stop) drain() {
	if s.n.loop.Drain(); s.n.loop.Err() != nil {
		return
	}
	resign := func(g *group) { g.resign(&NotLeaderError{}) }
	if s.restart {
		s.n.files.Halt()
	} else {
		s.judgeFiles()
	}
	s.n.queue.awake.Each(resign)
	s.n.eachDirty(resign)
	s.n.receiver.CancelAll()
	s.n.files.Drain()
	s.n.beginGoodbye()
	s.n.sayGoodbye()
}

// judgeFiles counts and names those that may lack writes.
func (s *stop) judgeFiles() {
	inDoubt, unproven := 0, s.n.dormancy.finish()
	for _, g := range s.n.all.Members() {
		if g.final.unjudged = g.state != running || g.file.Unusable() || g.file.Unpublished(); g.state != running {
			continue
		}
		inDoubt += bit(g.log.Commit() < min(g.final.last, g.log.Last()) || s.n.receiver.Has(g.id))
		if why := g.final.whyBehind(s.leftAt); why != "" {
			if s.behind++; s.behind <= maxNamed {
				s.n.loop.Logger.Warn("a file here may lack the latest writes", "database", g.config.Name, "why", why)
			}
		}
	}
	if s.behind += unproven; inDoubt > 0 {
		s.n.loop.Logger.Warn("some files may lack their latest writes, of which this node has not "+
			"heard in time; `flotilla salvage` finds all that its log has", "databases", inDoubt)
	}
}

// namedUnjudged reports whether a file that was not judged has a tenant's name after all.
func (f *final) namedUnjudged() bool {
	g := f.g
	return f.unjudged && !g.config.System() && !g.file.Damaged() && !g.file.Unpublished()
}

// Unfinished returns an error if a shutdown has left files that it could not bring up to date.
func (e *Engine) Unfinished() error {
	if e.stop.restart {
		return ErrRestart
	}
	if e.loop.Draining() && e.identity.Waiting() {
		return fmt.Errorf("%w (the node was still waiting for its peers, so they are as it found them)",
			ErrFilesBehind)
	}
	if n := e.files.Unwritable(); n > 0 && e.stop.drained {
		return fmt.Errorf("%w (%d of them are missing, old or could not be written: the node's log has their "+
			"latest writes, and the warnings above say why)", ErrFilesBehind, n)
	}
	if e.files.HasStrays() && e.stop.drained {
		return fmt.Errorf("%w (some that are out of use could not be deleted, and the warnings above say why)",
			ErrFilesBehind)
	}
	behind, damaged := e.stop.behind, 0
	for _, g := range e.all.Members() {
		if g.ended() || g.final.namedUnjudged() {
			behind++ // it is out of use, but whoever finds it there takes it for a replica
		} else if g.file.Damaged() {
			damaged++
		}
	}
	if damaged > 0 && e.stop.drained {
		return fmt.Errorf("%w (databases: %d, of which %d are damaged or had no room, and so need another "+
			"node's sound copy)", ErrFilesBehind, behind+damaged, damaged)
	}
	if behind > 0 && e.stop.drained {
		return fmt.Errorf("%w (databases: %d)", ErrFilesBehind, behind)
	}
	return nil
}
