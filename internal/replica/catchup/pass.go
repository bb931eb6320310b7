package catchup

import (
	"cmp"
	"slices"
	"sort"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/flotilla-db/flotilla/internal/multiraft/entries"
	"github.com/flotilla-db/flotilla/internal/multiraft/peers"
	"github.com/flotilla-db/flotilla/internal/raftlog"
)

// A node that returns lacks the same stretch of the log for each of its groups, whose entries lie mixed there. So a
// supplier answers the pulls that come together (see volley.go) from one window of its log, which begins with the
// oldest entry that any wants. A pull for later entries gets an empty piece, and comes again with the others. Each
// byte of the stretch is then read once, and in order.

const (
	// A window is so many times what one pull may bring.
	windowPieces = 16
	// A group that fills a piece within a window's length is dense. It would hold the others back, so it is read by
	// itself. A window goes with at most maxDense of those.
	maxDense = 4
	// So is a group that lacks less than one part in tinyShare of a chunk, such as the entry of an election, which would
	// drag the window back. But each entry that is read alone costs the disk as much as a part of a window, so
	// fewPulls that begin within one are worth it.
	tinyShare, fewPulls = 128, 16
)

// A logPull is a pull that waits for entries from the disk.
type logPull struct {
	from Leader
	peer *peers.Peer
	next uint64
	most int
	// current reports whether the replica is still in the term and the role in which it took the pull.
	current func() bool
	send    func([]*pb.Entry)
	decline func()
	// pos is where next is in the log, once the pull has its turn.
	pos int64
}

// pass serves one peer's pulls at a time.
type pass struct {
	o       *Options
	waiting []logPull
	// busy says that a window is about to be read, or is being read into buffer.
	busy   bool
	buffer []byte
	usedAt time.Duration
}

func tiny(bytes int64, chunk int) bool { return bytes <= int64(chunk/tinyShare) }

// add has a leader's pull answered, together with the others of its frame.
func (p *pass) add(pull logPull) {
	if p.waiting = append(p.waiting, pull); !p.busy {
		p.busy = true
		p.o.Loop.Post(p.advance)
	}
}

// advance serves those that have waited longest.
func (p *pass) advance() {
	for p.busy = false; !p.busy && len(p.waiting) > 0; {
		p.serve(p.take(p.waiting[0].peer))
	}
}

// take returns a peer's pulls that a window can serve, the oldest first, and answers its others.
func (p *pass) take(peer *peers.Peer) (taken []logPull) {
	p.waiting = slices.DeleteFunc(p.waiting, func(pull logPull) bool {
		if pull.peer != peer {
			return false
		}
		if !pull.current() {
			pull.decline()
		} else if pos, ok := pull.from.Log().Position(pull.next); ok {
			pull.pos = pos
			taken = append(taken, pull)
		} else {
			p.readAlone(pull, pull.from.Log().Last())
		}
		return true
	})
	slices.SortStableFunc(taken, func(a, b logPull) int { return cmp.Compare(a.pos, b.pos) })
	return taken
}

func (pull *logPull) windowEnd() int64 { return pull.pos + windowPieces*int64(pull.most) }

func (pull *logPull) dense() bool {
	log := pull.from.Log()
	within := sort.Search(int(log.Last()+1-pull.next), func(i int) bool {
		pos, synced := log.Position(pull.next + uint64(i))
		return !synced || pos >= pull.windowEnd()
	})
	return log.Bytes(pull.next, pull.next+uint64(within)) > int64(pull.most)
}

// stragglesAhead reports whether the first of some ascending pulls is not worth a window.
func (p *pass) stragglesAhead(pulls []logPull) bool {
	first, log := &pulls[0], pulls[0].from.Log()
	few := len(pulls) < fewPulls || pulls[fewPulls-1].pos >= first.windowEnd()
	return few && tiny(log.Bytes(first.next, log.Last()+1), p.o.Chunk)
}

func (p *pass) serve(pulls []logPull) {
	for ; len(pulls) > 0 && p.stragglesAhead(pulls); pulls = pulls[1:] {
		p.readAlone(pulls[0], pulls[0].from.Log().Last())
	}
	window, dense := raftlog.Window{Once: true}, 0
	var served []logPull
	for _, pull := range pulls {
		log := pull.from.Log()
		switch isDense := pull.dense(); {
		case isDense && dense < maxDense:
			dense++
			p.readAlone(pull, log.Last())
		case isDense, len(served) > 0 && pull.pos >= served[0].windowEnd():
			pull.send(nil)
		default:
			served = append(served, pull)
			log.AddTo(&window, pull.next, log.Last()+1, served[0].windowEnd())
		}
	}
	if len(served) == 0 {
		return
	}
	buffer := slices.Grow(p.buffer, window.Size())
	p.busy, p.buffer, p.usedAt = true, buffer, p.o.Loop.Now()
	var read [][]raftlog.Entry
	p.o.Loop.Go(func() (err error) {
		read, err = window.Run(buffer, p.o.Files.Supply)
		return err
	}, func(err error) {
		for i, pull := range served {
			switch {
			case !pull.current():
				pull.decline()
			case err != nil || len(read[i]) == 0:
				p.readAlone(pull, pull.from.Log().Last()) // which finds out whose trouble it is
			default:
				pull.send(entries.FromLog(read[i]))
			}
		}
		p.advance()
	})
}

// readAlone answers a pull with entries up to last, which it picks out of the log one by one.
func (p *pass) readAlone(pull logPull, last uint64) {
	log := pull.from.Log()
	read := log.Read(pull.next, last+1, pull.most)
	if read == nil {
		pull.decline()
		return
	}
	read.InBackground(p.o.Files.Supply)
	var stored []raftlog.Entry
	p.o.Loop.Go(func() (err error) {
		stored, err = read.Run()
		return err
	}, func(err error) {
		if err != nil {
			// Those that are kept only for followers are no loss: the file goes in their place. The
			// others become such entries with the next checkpoint.
			p.o.Loop.Fail("reading the log for a follower", err)
			log.Forget(log.Base())
		}
		if err != nil || !pull.current() {
			pull.decline()
		} else {
			pull.send(entries.FromLog(stored))
		}
	})
}
