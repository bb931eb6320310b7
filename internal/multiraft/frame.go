package multiraft

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/flotilla-db/flotilla/internal/pages"
)

const frameFormat = 1

// Frame is all that one node says to another in one round: a header about the two nodes, then
// items about groups. A frame without items is a ping.
type Frame struct {
	header header
	items  []item
}

type header struct {
	flags flags
	// sender is where the sender's log stands on disk.
	sender standing
	// remembered is the last standing of the receiver that the sender has witnessed.
	remembered standing
	// vouched is the receiver's memory of the sender, which the sender has found in its history.
	vouched standing
	usage   usage
}

// usage is how hard a node has been working in the last moments.
type usage struct {
	cpu   uint64 // percent
	calls uint64 // a second, in the groups that it leads
}

type flags uint64

const (
	flagHearsYou flags = 1 << iota // the receiver's frames arrive
	flagWatching                   // the sender wants pings
	flagStarting                   // it is still asking its peers what they remember
	flagStalled                    // its log write has hung
	flagLeaving                    // it is giving its leaderships away
	flagFull                       // its disk is nearly full
	flagBusy                       // it serves enough writes for recovery to hold back
	flagSlow                       // its disk is slow, or has just been
	flagResting                    // its next ping is further off than usual
	flagJammed                     // its log has no room for entries
)

// item is a message from one replica to another.
type item struct {
	group, from, to uint64
	body            body
}

type body interface {
	// append encodes the body, starting with its kind.
	append(b []byte) []byte
}

const (
	kindRaft = iota + 1
	kindAbsent
	kindRemoved
	kindProbe
	kindLed
	kindOffer
	kindPull
	kindLogPiece
	kindFilePiece
	kindDecline
	kindStranded
	kindCommitted
	kindBridge
)

type (
	// raftMessage is Raft's own. The engine adds two things to a heartbeat's response: Commit is
	// the follower's commit index, and Reject says that its file is damaged.
	raftMessage struct{ *pb.Message }
	// absent answers for a replica that the node does not have.
	absent struct{}
	// removed tells a replica that a committed configuration no longer has it.
	removed struct{}
	// probe asks for a sign of the leader, on behalf of a replica that cannot campaign.
	probe struct{}
	// led turns a pre-vote down because the sender still hears the leader.
	led struct{ leader uint64 }
	// stranded frees a follower to vote for others: its leader cannot reach a quorum.
	stranded struct{}
	// committed is the sender's last committed entry, for those that have no leader to tell them.
	committed struct{ term, index, indexTerm uint64 }
	// bridge asks a follower whether it reaches a voter that the leader does not. An echo says yes.
	bridge struct{ to uint64 }

	// offer tells a replica that the leader cannot bring it level from memory.
	offer struct {
		term     uint64
		priority priority
		bytes    int64
	}
	// pull asks for the next piece of a recovery: entries after an index, or the file at offset.
	pull struct {
		id       uint64
		after    uint64
		needFile bool
		// blank says that the sender has no replica yet.
		blank  bool
		offset int64
	}
	logPiece struct {
		id      uint64
		left    int64
		message raftMessage
	}
	filePiece struct {
		id     uint64
		copy   fileCopy
		offset int64
		data   []byte
	}
	// decline ends a recovery that the sender cannot serve.
	decline struct{ id uint64 }
)

// fileCopy describes a replica's file at a committed entry that is not inside a unit.
type fileCopy struct {
	index, term uint64
	version     pages.Version
	config      Config
}

func (absent) append(b []byte) []byte    { return appendUints(b, kindAbsent) }
func (removed) append(b []byte) []byte   { return appendUints(b, kindRemoved) }
func (probe) append(b []byte) []byte     { return appendUints(b, kindProbe) }
func (stranded) append(b []byte) []byte  { return appendUints(b, kindStranded) }
func (l led) append(b []byte) []byte     { return appendUints(b, kindLed, l.leader) }
func (r bridge) append(b []byte) []byte  { return appendUints(b, kindBridge, r.to) }
func (d decline) append(b []byte) []byte { return appendUints(b, kindDecline, d.id) }

func (f committed) append(b []byte) []byte {
	return appendUints(b, kindCommitted, f.term, f.index, f.indexTerm)
}

func (o offer) append(b []byte) []byte {
	return appendUints(b, kindOffer, o.term, uint64(o.priority), uint64(o.bytes))
}

func (p pull) append(b []byte) []byte {
	return appendUints(b, kindPull, p.id, p.after, bit(p.needFile), bit(p.blank), uint64(p.offset))
}

func (p logPiece) append(b []byte) []byte {
	return p.message.append(appendUints(b, kindLogPiece, p.id, uint64(p.left)))
}

func (p filePiece) append(b []byte) []byte {
	b = appendUints(b, kindFilePiece, p.id, uint64(p.offset), p.copy.index, p.copy.term)
	b = p.copy.config.append(appendVersion(b, p.copy.version))
	return appendBytes(b, p.data)
}

func (m raftMessage) append(b []byte) []byte {
	b = appendUints(b, kindRaft, uint64(m.GetType()), m.GetTerm(), m.GetLogTerm(), m.GetIndex(),
		m.GetCommit(), bit(m.GetReject()), m.GetRejectHint())
	b = appendUints(appendBytes(b, m.Context), uint64(len(m.Entries)))
	for _, entry := range m.Entries {
		b = appendBytes(appendUints(b, entry.GetTerm(), uint64(entry.GetType())), entry.Data)
	}
	return b
}

func (it item) append(b []byte) []byte {
	return it.body.append(appendUints(b, it.group, it.from, it.to))
}

func (h header) append(b []byte) []byte {
	b = appendUints(b, frameFormat, uint64(h.flags))
	b = h.vouched.append(h.remembered.append(h.sender.append(b)))
	return appendUints(b, h.usage.cpu, h.usage.calls)
}

// DecodeFrame decodes what an engine sent. The frame does not alias b.
func DecodeFrame(b []byte) (*Frame, error) {
	d := decoder{rest: b}
	d.expectFormat(frameFormat)
	f := &Frame{header: header{
		flags(d.uint()), d.standing(), d.standing(), d.standing(), usage{d.uint(), d.uint()},
	}}
	for len(d.rest) > 0 {
		it := item{group: d.uint(), from: d.uint(), to: d.uint()}
		it.body = d.body(it)
		f.items = append(f.items, it)
	}
	if d.err != nil {
		return nil, d.err
	}
	return f, nil
}

func (d *decoder) body(it item) body {
	switch d.uint() {
	case kindRaft:
		return d.raftMessage(it)
	case kindAbsent:
		return absent{}
	case kindRemoved:
		return removed{}
	case kindProbe:
		return probe{}
	case kindStranded:
		return stranded{}
	case kindCommitted:
		return committed{d.uint(), d.uint(), d.uint()}
	case kindBridge:
		return bridge{d.uint()}
	case kindLed:
		return led{d.uint()}
	case kindOffer:
		return offer{d.uint(), priority(min(d.uint(), uint64(priorityQuiet))), d.int()}
	case kindPull:
		return pull{d.uint(), d.uint(), d.bool(), d.bool(), d.int()}
	case kindLogPiece:
		p := logPiece{id: d.uint(), left: d.int()}
		d.expectFormat(kindRaft)
		p.message = d.raftMessage(it)
		return p
	case kindFilePiece:
		p := filePiece{id: d.uint(), offset: d.int()}
		p.copy = fileCopy{d.uint(), d.uint(), d.version(), d.config()}
		p.data = d.bytes()
		return p
	case kindDecline:
		return decline{d.uint()}
	}
	d.fail(errMalformed)
	return nil
}

func (d *decoder) raftMessage(it item) raftMessage {
	m := newMessage(pb.MessageType(d.uint()), it.from, it.to, d.uint())
	*m.LogTerm, *m.Index, *m.Commit = d.uint(), d.uint(), d.uint()
	*m.Reject, *m.RejectHint = d.bool(), d.uint()
	m.Context = d.bytes()
	if n := d.count(); n > 0 {
		m.Entries = make([]*pb.Entry, n)
	}
	for i := range m.Entries {
		m.Entries[i] = newEntry(*m.Index+1+uint64(i), d.uint(), pb.EntryType(d.uint()), d.bytes())
	}
	switch m.GetType() {
	case pb.MsgApp, pb.MsgAppResp, pb.MsgHeartbeat, pb.MsgHeartbeatResp, pb.MsgTimeoutNow,
		pb.MsgPreVote, pb.MsgPreVoteResp, pb.MsgVote, pb.MsgVoteResp:
	default:
		d.fail(errMalformed)
	}
	return raftMessage{m}
}

// newMessage makes a message and all that its fields point to in one allocation.
func newMessage(kind pb.MessageType, from, to, term uint64) *pb.Message {
	box := &struct {
		message                                      pb.Message
		from, to, term, logTerm, index, commit, hint uint64
		kind                                         pb.MessageType
		reject                                       bool
	}{kind: kind, from: from, to: to, term: term}
	m := &box.message
	m.Type, m.From, m.To, m.Term = &box.kind, &box.from, &box.to, &box.term
	m.LogTerm, m.Index, m.Commit = &box.logTerm, &box.index, &box.commit
	m.Reject, m.RejectHint = &box.reject, &box.hint
	return m
}

// newEntry does the same for an entry.
func newEntry(index, term uint64, kind pb.EntryType, data []byte) *pb.Entry {
	box := &struct {
		entry       pb.Entry
		index, term uint64
		kind        pb.EntryType
	}{index: index, term: term, kind: kind}
	entry := &box.entry
	entry.Index, entry.Term, entry.Type, entry.Data = &box.index, &box.term, &box.kind, data
	return entry
}
