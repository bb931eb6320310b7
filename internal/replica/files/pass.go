package files

import (
	"math"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/flotilla-db/flotilla/internal/buffers"
	"github.com/flotilla-db/flotilla/internal/multiraft/entries"
	"github.com/flotilla-db/flotilla/internal/overload"
	"github.com/flotilla-db/flotilla/internal/raftlog"
)

// After a start, every busy file needs its entries since its checkpoint, and those of all lie mixed in the
// log. File by file, the first would wait for the whole log, and each entry would take a system call. So
// while many are behind, one pass over the log feeds them all, a window at a time. It is only a shortcut:
// whatever it cannot read is left to the files' own replays, which also deal with errors.

const (
	// minPassFiles is how many files make a pass worth while.
	minPassFiles = 8
	// A window is so many times Limits.Chunk, which the loop feeds in about two milliseconds.
	passChunks = 2
	// A node that joins a busy cell leaves its first settleTime to the clients that connect to it, and to
	// the entries that it has missed.
	settleTime = 2500 * time.Millisecond
)

type pass struct {
	s *Scheduler
	// files are those that the last survey found behind.
	files   []*File
	running bool
	// retryAt is when there may be another, after one has failed.
	retryAt time.Duration
	buffer  []byte
}

// position returns where the next entry of a file is in the log, if a pass can feed it.
func (p *pass) position(f *File) (pos int64, ok bool) {
	if f.s.loop.Now() < p.retryAt || !f.running() || f.state > recovering || f.failures > 0 || !f.behind() ||
		f.fed+1 >= f.log.FirstInMemory() || !f.mayFeed() || f.tooLarge() || f.awaitsRepair() {
		return 0, false
	}
	return f.log.Position(f.fed + 1)
}

// spares reports whether a file's checkpoint should wait for the rest of its entries. It would write all
// its hot pages for the few that it has so far, and slow the pass down. So to wait is the quickest way to free
// even a tight log, until that has no room left.
func (p *pass) spares(f *File) bool {
	return len(p.files) > 0 && f.behind() && !f.s.rushing() && overload.Ration(f.s.log.Stores()).Own > 0
}

// settling reports whether work that nobody waits for is put off.
func (s *Scheduler) settling() bool {
	return s.loop.Now() < settleTime && s.load.CellBusy() && s.hurried.Len() == 0 && !s.rushing() && !s.log.Tight()
}

// plan takes the files that a pass will feed out of the survey's queues.
func (p *pass) plan() {
	p.files = nil
	for _, c := range p.s.replays {
		if _, ok := p.position(c.file); ok {
			p.files = append(p.files, c.file)
		}
	}
	if len(p.files) < minPassFiles {
		p.files, p.buffer = nil, nil
		return
	}
	p.s.replays = slices.DeleteFunc(p.s.replays, func(c candidate) bool {
		_, ok := p.position(c.file)
		return ok && !c.file.recovered()
	})
	spared := func(c candidate) bool { return p.spares(c.file) }
	p.s.checkpoints, p.s.spares = slices.DeleteFunc(p.s.checkpoints, spared), slices.DeleteFunc(p.s.spares, spared)
}

// next reads the window that begins with the oldest entry that any file lacks.
func (p *pass) next() {
	if p.running || len(p.files) == 0 || p.s.settling() {
		return
	}
	if p.s.earnReplay(); !p.s.replayPace.HasCredit() && p.s.Patience() > 0 {
		return
	}
	from, positions := int64(math.MaxInt64), make([]int64, 0, len(p.files))
	p.files = slices.DeleteFunc(p.files, func(f *File) bool {
		pos, ok := p.position(f)
		if ok {
			from, positions = min(from, pos), append(positions, pos)
		}
		return !ok
	})
	var window raftlog.Window
	var shares []passShare
	for i, f := range p.files {
		if before := from + int64(passChunks*p.s.limits.Chunk); positions[i] < before {
			f.log.AddTo(&window, f.fed+1, f.log.Applied()+1, before)
			shares = append(shares, passShare{file: f, generation: f.generation})
		}
	}
	if len(shares) > 0 {
		p.readWindow(&window, shares)
	}
}

// passShare is what one window has for a file.
type passShare struct {
	file       *File
	generation *generation
	entries    []*pb.Entry
}

func (p *pass) readWindow(window *raftlog.Window, shares []passShare) {
	buffer := slices.Grow(p.buffer, window.Size())
	p.running, p.buffer = true, buffer
	p.s.jobs[passJob]++
	p.s.loop.Go(func() error {
		read, err := window.Run(buffer, p.s.InBackground)
		for i, stored := range read {
			for j := range stored {
				if stored[j].Data != nil {
					stored[j].Data = buffers.Clone(stored[j].Data)
				}
			}
			shares[i].entries = entries.FromLog(stored)
		}
		return err
	}, func(error) {
		p.s.jobs[passJob]--
		p.running, p.s.changed = false, true
		for _, share := range shares {
			if len(share.entries) == 0 {
				p.retryAt = p.s.loop.Now() + retryAfter
			}
			share.feed()
		}
	})
}

func (share passShare) feed() {
	f := share.file
	defer f.owner.Contain()
	if f.generation != share.generation || !f.fedOn() || !f.running() {
		return
	}
	feedMissed(f, share.entries)
	for _, entry := range share.entries {
		entries.Free(entry)
	}
	if f.workable() && f.behind() && !f.recovered() && f.fed+1 >= f.log.FirstInMemory() && f.mayFeed() {
		f.replay() // by the next survey, those would have left memory too
	}
	f.owner.Progressed()
}

// feedMissed gives a file those of some entries that it does not have yet.
func feedMissed(f *File, missed []*pb.Entry) {
	for len(missed) > 0 && missed[0].GetIndex() <= f.fed {
		missed = missed[1:]
	}
	f.s.replayPace.Pay(entries.DataBytes(missed))
	f.Space.PromiseFor(missed)
	for _, entry := range missed {
		if entry.GetIndex() == f.fed+1 {
			f.feed(entry)
		}
	}
}

// InBackground runs a read of the log in its turn among the work on files. It is called off the loop.
func (s *Scheduler) InBackground(read func() error) error { return s.pool.Pacer().Occupy(read) }

// Supply is InBackground for a read that another node has asked for.
func (s *Scheduler) Supply(read func() error) error { return s.pool.Pacer().Supply(read) }
