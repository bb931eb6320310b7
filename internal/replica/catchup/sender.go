package catchup

import (
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/flotilla-db/flotilla/internal/multiraft/entries"
	"github.com/flotilla-db/flotilla/internal/multiraft/membership"
	"github.com/flotilla-db/flotilla/internal/multiraft/peers"
	"github.com/flotilla-db/flotilla/internal/multiraft/wal"
	"github.com/flotilla-db/flotilla/internal/multiraft/wire"
	"github.com/flotilla-db/flotilla/internal/pages"
	"github.com/flotilla-db/flotilla/internal/replica/files"
)

// longestPass is the stretch of the log beyond which pages are sent in place of entries: two minutes of month end. The
// entries would by then be half as many bytes, and the receiver writes them to its log before it writes the same pages.
const longestPass = 768 << 20

// Leader is a replica that is asked for what another lacks. It may not lead.
type Leader interface {
	Log() *wal.Stream
	File() *files.File
	Config() *membership.Config
	// Retention returns that of the term in which it leads, or nil if it does not.
	Retention() *Retention
	// AwaitFile calls done once the file can be pinned. With confirmed, that is also once a quorum
	// has acknowledged the leader after the call.
	AwaitFile(confirmed bool, done func(error))
	// Sent reports that a follower has been sent entries.
	Sent(replica uint64)
	// Doubt reports that a file cannot be sent before the group is known to exist.
	Doubt()
}

// transfer is a file that is being sent.
type transfer struct {
	id       uint64
	from     Leader
	to       *laggard
	file     wire.FileCopy
	snapshot *pages.Snapshot
	pulledAt time.Duration
	// sent says that its last piece may have left. That may be lost, so it lasts until the follower goes on.
	sent bool
}

// Sender answers the pulls of other nodes.
type Sender struct {
	o           Options
	transfers   []*transfer
	held        []heldGroup
	pass        pass
	longestPass int64 // less in tests
	// spare are the buffers of pieces that have been sent. Left to the collector, they would be most of the
	// node's garbage.
	spare [][]byte
}

// NewSender returns one that is sending nothing.
func NewSender(o Options) *Sender { return &Sender{o: o, pass: pass{o: &o}, longestPass: longestPass} }

// Idle reports whether nothing is being sent.
func (s *Sender) Idle() bool { return len(s.transfers) == 0 && !s.pass.busy }

// Cost returns the bytes that a replica with the entries up to after would be sent.
func (s *Sender) Cost(l Leader, after uint64, needsFile bool) int64 {
	if !needsFile && s.logIsCheaper(l, after) && !s.scattered(l, after) {
		return l.Log().Bytes(after+1, l.Log().Last()+1)
	}
	return l.File().Size()
}

// SendsFile reports whether that would be the file, or some of its pages.
func (s *Sender) SendsFile(l Leader, after uint64, needsFile bool) bool {
	return (needsFile || !s.logIsCheaper(l, after) || s.scattered(l, after)) &&
		(!l.File().Unusable() || l.File().Forgone())
}

// logIsCheaper reports whether a replica that has the entries up to after should be sent the rest,
// rather than the file. A file stands only for whole units: what follows them has to be sent anyway,
// and may be all that is lacking.
func (s *Sender) logIsCheaper(l Leader, after uint64) bool {
	log, file := l.Log(), l.File()
	if after+1 < log.First() || after > log.Last() {
		return false
	}
	inFile, cost := file.Whole(), s.costOf(file)
	return file.Unusable() || inFile <= after || log.Bytes(after+1, inFile+1) <= cost
}

// mustKeepLog reports whether a follower's log, which a copy would replace, may have changes that await their
// release. It can have more than it knows to be committed.
func mustKeepLog(l Leader, after uint64) bool {
	log := l.Log()
	return !l.Config().System() && log.First() <= after+1 && after <= log.Last() && log.AwaitsRelease(after+1)
}

func (s *Sender) costOf(file *files.File) int64 {
	return file.Size() + min(fileCost, s.o.Log.Capacity()/16)
}

// scattered reports whether the entries that follow after are spread over too much of the log, and would take more
// reading than the whole file.
func (s *Sender) scattered(l Leader, after uint64) bool {
	log, file, chunk := l.Log(), l.File(), int64(s.o.Chunk)
	last := min(file.Whole(), log.FirstInMemory()-1)
	if last <= after || file.Unusable() || file.Unpublished() {
		return false
	}
	from, begins := log.Position(after + 1)
	to, ends := log.Position(last)
	return begins && ends && to-from > s.longestPass && min(to-from, int64(last-after)*chunk) > s.costOf(file)
}

// Pull answers a pull.
func (s *Sender) Pull(l Leader, p *peers.Peer, it wire.Item, request wire.Pull) {
	s.o.Log.NoteLag()
	answer := func(b wire.Body) { p.Send(it.Reply(b)) }
	s.end(func(t *transfer) bool {
		return t.sent && t.from == l && t.to.replica == it.From && t.id != request.ID
	})
	at := slices.IndexFunc(s.transfers,
		func(t *transfer) bool { return t.id == request.ID && t.from == l })
	// With no file to be had, a replica whose own is unusable still gets the entries. Its file may be
	// the only one that they can bring level. So does one that is inside a unit and gets none from
	// memory: it may be needed to end that unit, and until then the file may be too old for its log.
	inUnit := l.File().Whole() < request.After && request.After+1 < l.Log().FirstInMemory()
	entriesWillDo := !request.Blank && (l.File().Unusable() || inUnit) && request.After < l.Log().Last()
	switch {
	case at >= 0 && request.NeedFile:
		s.sendFile(s.transfers[at], request, answer)
	case l.Config().Member(it.From) == nil || request.Offset != 0:
		answer(wire.Decline{ID: request.ID})
	case l.Retention() == nil:
		s.standIn(l, p, it, request, answer)
	case (!request.NeedFile && !s.scattered(l, request.After) || entriesWillDo) && s.logIsCheaper(l, request.After),
		!request.NeedFile && mustKeepLog(l, request.After):
		s.sendLog(l, p, s.judge(l, it.From, request), it, request, answer)
	default:
		s.startTransfer(l, s.judge(l, it.From, request), request, answer)
	}
}

// standIn answers for a leader that lacks what is wanted. It sends only what was committed by that
// leader's term, and so is part of that leader's history.
func (s *Sender) standIn(l Leader, p *peers.Peer, it wire.Item, request wire.Pull, answer func(wire.Body)) {
	log, file, to := l.Log(), l.File(), &laggard{replica: it.From}
	hasFile := file.Readable(log.Applied()) && !file.Unpublished() || file.Forgone()
	switch {
	case request.Blank || request.Term != log.Hard().Term:
		answer(wire.Decline{ID: request.ID})
	case !request.NeedFile && request.After < log.Applied() && s.logIsCheaper(l, request.After):
		s.sendLog(l, p, to, it, request, answer)
	case hasFile && len(s.transfers) < maxTransfers:
		s.sendFile(s.pin(l, to, request.ID), request, answer)
	default:
		answer(wire.Decline{ID: request.ID, Lacking: true})
	}
}

// sendLog answers with an ordinary append, as Raft would if it had the entries in memory.
func (s *Sender) sendLog(l Leader, p *peers.Peer, to *laggard, it wire.Item, request wire.Pull,
	answer func(wire.Body)) {
	log, retention, next := l.Log(), l.Retention(), request.After+1
	afterTerm, _ := log.Term(request.After)
	last := log.Last
	if retention == nil {
		last = log.Applied
	}
	term := log.Hard().Term
	send := func(sent []*pb.Entry) {
		m := wire.NewMessage(pb.MsgApp, it.To, it.From, log.Hard().Term)
		*m.Index, *m.LogTerm, *m.Commit = request.After, afterTerm, log.Commit()
		m.Entries = sent
		piece := wire.LogPiece{ID: request.ID, Message: wire.RaftMessage{Message: m}}
		if rest := next + uint64(len(sent)); rest <= last() {
			piece.Left = 1 + log.Bytes(rest, last()+1)
		}
		answer(piece)
		s.earn(to, entries.DataBytes(sent), 0)
		if retention != nil {
			l.Sent(it.From)
		}
	}
	if next >= log.FirstInMemory() {
		send(log.Slice(next, last()+1, uint64(s.most(request))))
		return
	}
	pull := logPull{
		from: l, peer: p, next: next, most: s.most(request), send: send,
		current: func() bool { return l.Retention() == retention && log.Hard().Term == term },
		decline: func() { answer(wire.Decline{ID: request.ID}) },
	}
	if retention == nil {
		s.pass.readAlone(pull, last())
	} else {
		s.pass.add(pull)
	}
}

// startTransfer pins the file.
func (s *Sender) startTransfer(l Leader, to *laggard, request wire.Pull, answer func(wire.Body)) {
	file := l.File()
	if file.Unpublished() {
		l.Doubt() // a copy would get the name, so find out first
	}
	forgone := file.Forgone() && !request.Blank
	if file.Unpublished() || file.Unusable() && !forgone || len(s.transfers) >= maxTransfers {
		answer(wire.Decline{ID: request.ID, Lacking: file.Unusable()})
		return
	}
	start := func(err error) {
		if err != nil || l.Config().Member(to.replica) == nil || len(s.transfers) >= maxTransfers {
			answer(wire.Decline{ID: request.ID})
			return
		}
		s.sendFile(s.pin(l, to, request.ID), request, answer)
	}
	if forgone {
		start(nil) // it will get no further
		return
	}
	// A deposed leader must not bring back to life, with nothing in its memory, a replica that has
	// since voted and been removed. Any other may be the very one that the quorum depends on.
	l.AwaitFile(request.Blank, start)
}

func (s *Sender) pin(l Leader, to *laggard, id uint64) *transfer {
	snapshot, index := l.File().Pin()
	term, _ := l.Log().StoredTerm(index)
	t := &transfer{id: id, from: l, to: to, snapshot: snapshot.ForSupply(), file: wire.FileCopy{
		Index: index, Term: term, Version: snapshot.Version(), Config: *l.Config(), Changed: l.File().Changed(),
	}}
	s.transfers = append(s.transfers, t)
	to.after, to.goal, to.cost, to.copying = index, index, t.file.Version.Size, true
	return t
}

// most returns the size of the piece that answers a pull.
func (s *Sender) most(request wire.Pull) int {
	if request.Most <= 0 {
		return s.o.Chunk
	}
	return int(min(request.Most, int64(s.o.Chunk)))
}

func (s *Sender) sendFile(t *transfer, request wire.Pull, answer func(wire.Body)) {
	size, offset, now := t.file.Version.Size, request.Offset, s.o.Loop.Now()
	most, ranges := int64(s.most(request)), request.Ranges
	switch {
	case request.Hashes:
		most = max(most-most%pages.HashSize, pages.HashSize)
		ranges = []pages.Range{{Offset: offset, Length: t.file.Version.HashesSize() - offset}}
	case ranges == nil:
		ranges = []pages.Range{{Offset: offset, Length: size - offset}}
	}
	var length int64
	for i, r := range ranges {
		if r.Offset < 0 || r.Length < 0 {
			return
		}
		ranges[i].Length = min(r.Length, most-length)
		length += ranges[i].Length
	}
	t.pulledAt = now
	t.to.advance(now)
	data := s.buffer()[:length]
	s.earn(t.to, len(data), size)
	s.o.Loop.Go(func() error {
		if request.Hashes {
			return t.snapshot.ReadHashes(data, offset)
		}
		return t.snapshot.ReadRanges(data, ranges)
	}, func(err error) {
		defer func() { s.spare = append(s.spare, data) }()
		if err != nil {
			t.to.unreadable = true
			answer(wire.Decline{ID: t.id})
			s.end(func(other *transfer) bool { return other == t })
			return
		}
		answer(wire.FilePiece{ID: t.id, Copy: t.file, Offset: offset, Hashes: request.Hashes, Data: data})
		t.sent = t.sent || request.Hashes || offset+int64(len(data)) == size
	})
}

func (s *Sender) buffer() []byte {
	last := len(s.spare) - 1
	if last < 0 {
		return make([]byte, max(s.o.Chunk, pages.HashSize))
	}
	b := s.spare[last]
	s.spare = s.spare[:last]
	return b
}

// Tick ends the transfers that nobody pulls any more.
func (s *Sender) Tick() {
	if s.dropReleased(); s.Idle() {
		s.spare = nil
	}
	if !s.pass.busy && s.o.Loop.Since(s.pass.usedAt) > pullWait {
		s.pass.buffer = nil
	}
	s.end(func(t *transfer) bool { return s.o.Loop.Since(t.pulledAt) > transferWait })
}

// Cancel ends those from one replica.
func (s *Sender) Cancel(l Leader) { s.end(func(t *transfer) bool { return t.from == l }) }

// Close ends them all.
func (s *Sender) Close() { s.end(func(*transfer) bool { return true }) }

func (s *Sender) end(ends func(*transfer) bool) {
	s.transfers = slices.DeleteFunc(s.transfers, func(t *transfer) bool {
		if !ends(t) {
			return false
		}
		t.snapshot.Close()
		return true
	})
}
