package sim

import (
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/flotilla-db/flotilla/internal/multiraft"
	"github.com/flotilla-db/flotilla/internal/multiraft/datadir"
	"github.com/flotilla-db/flotilla/internal/multiraft/wire"
	"github.com/flotilla-db/flotilla/internal/raftlog"
)

// Some bugs reach a client only after several more strokes of bad luck. These checks catch the
// first step: a node that says something for which it has no grounds.

// acksPerCheck spares most acknowledgements the cost of reading the log. Every vote is checked.
const acksPerCheck = 200

// An inquiry is something that a leader may answer only once a majority has heard from it since.
type inquiry struct {
	db     *database
	at     time.Duration
	config multiraft.Config
}

func (p *process) inquire(db *database) inquiry {
	s, _ := p.engine.Status(db.id)
	return inquiry{db, p.node.w.now, s.Config}
}

// heardQuorum reports whether frames have been to a majority and back since the inquiry. If the
// members have changed meanwhile, it cannot tell which majority was due.
func (p *process) heardQuorum(q inquiry) bool {
	n, w := p.node, p.node.w
	if s, ok := p.engine.Status(q.db.id); w.outcomesOnly || !ok || s.Config.Index != q.config.Index {
		return true
	}
	return q.config.Quorum(func(m multiraft.Member) bool {
		peer := w.node(m.Node)
		return peer == n || w.link(peer, n).echo >= q.at
	})
}

func (p *process) noteReceived(frame *wire.Frame) {
	if p.shown == nil {
		p.shown = map[shownEntry]uint64{}
	}
	for _, it := range frame.Items {
		if pull, ok := it.Body.(wire.Pull); ok && pull.Blank && p.blankPulls[pull.ID].db == nil {
			p.blankPulls[pull.ID] = p.inquire(p.node.w.databases[it.Group-1])
		}
		if m := raftMessageIn(it); m.GetType() == pb.MsgApp {
			term := m.GetLogTerm()
			if n := len(m.Entries); n > 0 {
				term = m.Entries[n-1].GetTerm()
			}
			p.shown[shownEntry{it.Group, m.GetTerm(), m.GetIndex() + uint64(len(m.Entries))}] = term
		}
	}
}

// A shownEntry is a place in the log of one term's leader.
type shownEntry struct{ group, leaderTerm, index uint64 }

// checkAgreement makes sure that a follower acknowledges only an entry that is committed, or that its leader has shown it.
// Any other may be a deposed leader's, and the leader would count it for its own.
func (p *process) checkAgreement(it wire.Item, m *pb.Message) {
	w := p.node.w
	if m.GetType() != pb.MsgAppResp || m.GetReject() || w.outcomesOnly {
		return
	}
	s, _ := p.engine.Status(it.Group)
	if s.Replica != it.From || s.Term != m.GetTerm() || m.GetIndex() <= s.Commit {
		return
	}
	w.marks["acknowledgement compared with the leader's log"]++
	if term, shown := p.shown[shownEntry{it.Group, m.GetTerm(), m.GetIndex()}]; !shown || m.GetIndex() == s.LastIndex && term != s.LastTerm {
		w.failf("agreement: %s acknowledges entry %d of db%d, which the leader of term %d has not shown it",
			p.node.name, m.GetIndex(), it.Group, m.GetTerm())
	}
}

// checkSent sees each frame as it leaves.
func (p *process) checkSent(to *node, encoded []byte) {
	n, w := p.node, p.node.w
	frame, err := wire.Decode(encoded)
	if err != nil {
		w.failf("wire: %s sent a frame that does not decode: %v", n.name, err)
		return
	}
	if real := n.real; real != nil && frame.Header.Sender.Incarnation == real.incarnation &&
		frame.Header.Flags&wire.FlagStarting == 0 {
		real.superseded = true
	}
	n.checkAdmission(&frame.Header)
	n.forgetTails()
	for _, it := range frame.Items {
		switch body := it.Body.(type) {
		case wire.RaftMessage:
			n.served = include(n.served, replicaID{it.Group, it.From})
			p.checkDurable(it, body.Message)
			p.checkAgreement(it, body.Message)
		case wire.FilePiece:
			// A deposed leader could bring back a replica that has since voted and been removed.
			if q, blank := p.blankPulls[body.ID]; blank && !p.heardQuorum(q) {
				w.failf("quorum: %s supplies %s with a new replica of %s on its own word",
					n.name, to.name, q.db.name)
			}
		}
	}
}

// checkDurable makes sure that no power loss could take back a vote or an acknowledgement.
func (p *process) checkDurable(it wire.Item, m *pb.Message) {
	var what string
	var saved func(*raftlog.Stream) bool
	switch {
	case m.GetReject():
		return
	case m.GetType() == pb.MsgVote:
		what, saved = "own vote", func(s *raftlog.Stream) bool { return s.State().Vote == it.From }
	case m.GetType() == pb.MsgVoteResp:
		what, saved = "vote", func(s *raftlog.Stream) bool { return s.State().Vote == it.To }
	case m.GetType() == pb.MsgAppResp && m.GetIndex() > 0:
		if p.acks++; p.acks%acksPerCheck != 1 {
			return
		}
		what, saved = "entry", func(s *raftlog.Stream) bool { return s.Last() >= m.GetIndex() }
	default:
		return
	}
	n, w := p.node, p.node.w
	s, _ := p.engine.Status(it.Group)
	if w.outcomesOnly || s.Replica != it.From || n.logRotted && n.forgetful {
		return
	}
	w.marks["promise compared with the disk"]++
	stream := n.syncedStream(w.databases[it.Group-1])
	if stream == nil || stream.State().Term < m.GetTerm() ||
		stream.State().Term == m.GetTerm() && !saved(stream) {
		w.failf("durability: %s's %s in term %d of db%d is not on its disk",
			n.name, what, m.GetTerm(), it.Group)
	}
}

// syncedStream returns what any power loss would leave of a database in the node's log, or nil.
func (n *node) syncedStream(db *database) *raftlog.Stream {
	stream, err := n.readSynced(db)
	if err != nil {
		n.w.failf("durability: a power loss would leave %s with no log: %v", n.name, err)
	}
	return stream
}

func (n *node) readSynced(db *database) (*raftlog.Stream, error) {
	synced := n.disk.Synced()
	synced.SetCapacity(diskSize)
	log, err := raftlog.Open(synced, datadir.Log, raftlog.Options{})
	if err != nil {
		return nil, err
	}
	for _, s := range log.Streams() {
		if s.Group() == db.id {
			return s, nil
		}
	}
	return nil, nil
}
