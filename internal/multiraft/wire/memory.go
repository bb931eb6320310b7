package wire

import (
	"sync"

	pb "go.etcd.io/raft/v3/raftpb"
)

// maxKeptItems is the size of the largest frame whose memory is used again.
const maxKeptItems = 1024

var frames = sync.Pool{New: func() any { return new(Frame) }}

// Free lets the memory of a decoded frame be used again, and that of its appends, its heartbeats and the
// responses to those. Their entries and contexts stay, and so does every other item's body. It is optional.
func (f *Frame) Free() {
	clear(f.Items)
	clear(f.boxes)
	if *f = (Frame{Items: f.Items[:0], boxes: f.boxes[:0]}); cap(f.Items) <= maxKeptItems {
		frames.Put(f)
	}
}

// A box is a message and all that its fields point to.
type box struct {
	message                                      pb.Message
	from, to, term, logTerm, index, commit, hint uint64
	kind                                         pb.MessageType
	reject                                       bool
}

func (b *box) fill(kind pb.MessageType, from, to, term uint64) *pb.Message {
	b.kind, b.from, b.to, b.term = kind, from, to, term
	m := &b.message
	m.Type, m.From, m.To, m.Term = &b.kind, &b.from, &b.to, &b.term
	m.LogTerm, m.Index, m.Commit = &b.logTerm, &b.index, &b.commit
	m.Reject, m.RejectHint = &b.reject, &b.hint
	return m
}

// NewMessage makes a message in one allocation.
func NewMessage(kind pb.MessageType, from, to, term uint64) *pb.Message {
	return new(box).fill(kind, from, to, term)
}

func (f *Frame) newMessage(kind pb.MessageType, from, to, term uint64) *pb.Message {
	if !isAnswered(kind) && kind != pb.MsgAppResp && kind != pb.MsgHeartbeatResp {
		return NewMessage(kind, from, to, term)
	}
	if len(f.boxes) == cap(f.boxes) { // those in use stay where they are
		f.boxes = make([]box, 0, 2*cap(f.boxes)+1)
	}
	f.boxes = f.boxes[:len(f.boxes)+1]
	return f.boxes[len(f.boxes)-1].fill(kind, from, to, term)
}

// Keep lets what Raft keeps of a message outlast its frame: it addresses its answer with the pointer to the sender.
func Keep(m *pb.Message) {
	if isAnswered(m.GetType()) {
		m.From = new(m.GetFrom())
	}
}

func isAnswered(kind pb.MessageType) bool { return kind == pb.MsgApp || kind == pb.MsgHeartbeat }

// A Scratch is the memory of one message at a time.
type Scratch struct{ box box }

// Reset is [NewMessage] in that memory.
func (s *Scratch) Reset(kind pb.MessageType, from, to, term uint64) *pb.Message {
	s.box = box{}
	return s.box.fill(kind, from, to, term)
}
