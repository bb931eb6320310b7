package multiraft

import (
	"crypto/sha256"
	"errors"
	"io"
	"math"
	"slices"
	"time"

	"github.com/flotilla-db/flotilla/internal/pages"
)

const (
	// digestJobs is how many files are hashed at once.
	digestJobs = 2
	// maxDigests bounds the marks remembered, hashed or not. The oldest finished one makes room;
	// if there is none, the new mark is ignored.
	maxDigests = 1024
	// markWait is how long Digest waits for a replica to reach the mark.
	markWait = 5 * time.Second
)

var errUnreadable = errors.New("a page failed its hash or could not be read")

// mark is a log entry at which every replica hashes its file.
type mark struct{ group, index uint64 }

type digest struct {
	mark
	since time.Duration
	// snapshot is set from when the replica reaches the mark until its hash is begun.
	snapshot      *pages.Snapshot
	reached, over bool
	sum           [sha256.Size]byte
	err           error
	waiters       []func([sha256.Size]byte, error)
}

type digestQueue struct {
	byMark  map[mark]*digest
	list    []*digest
	running int
	// expireAt is no later than the first time that a wait for a mark runs out.
	expireAt time.Duration
}

// Export pins a group's file, linearizably. The caller must close the snapshot.
func (e *Engine) Export(id uint64, done func(*pages.Snapshot, error)) {
	e.awaitCurrent(id, needFile, func(g *group, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		done(e.store(g).Pin(), nil)
	})
}

// Mark commits an entry at which every replica hashes its file, and returns its index.
func (e *Engine) Mark(id uint64, done func(uint64, error)) {
	e.await(id, needFile, 0, func(g *group, err error) {
		if err == nil && !e.proposePiece(g, pieceMark, 0, nil) {
			err = &NotLeaderError{}
		}
		if err != nil {
			done(0, err)
			return
		}
		index := g.lead.last + 1
		e.awaitEntry(g, func(err error) { done(index, err) })
	})
}

// Digest returns the SHA-256 of this replica's file at a recent mark.
func (e *Engine) Digest(id, index uint64, done func([sha256.Size]byte, error)) {
	g, d := e.groups[id], e.digests.byMark[mark{id, index}]
	if d == nil && g != nil && g.file.fed < index && !g.file.damaged {
		d = e.addDigest(mark{id, index})
	}
	switch {
	case g == nil:
		done([sha256.Size]byte{}, ErrNoGroup)
	case d == nil:
		done([sha256.Size]byte{}, ErrNoDigest)
	case d.over:
		done(d.sum, d.err)
	default:
		d.waiters = append(d.waiters, done)
	}
}

func (e *Engine) addDigest(m mark) *digest {
	q := &e.digests
	if len(q.list) >= maxDigests {
		oldest := slices.IndexFunc(q.list, func(d *digest) bool { return d.over })
		if oldest < 0 {
			return nil
		}
		delete(q.byMark, q.list[oldest].mark)
		q.list = slices.Delete(q.list, oldest, oldest+1)
	}
	d := &digest{mark: m, since: e.now}
	q.expireAt = min(q.expireAt, e.now+markWait)
	q.byMark[m], q.list = d, append(q.list, d)
	return d
}

// startDigest is called as the file passes a mark.
func (e *Engine) startDigest(g *group, index uint64) {
	d := e.digests.byMark[mark{g.id, index}]
	if d == nil {
		d = e.addDigest(mark{g.id, index})
	}
	if d != nil && !d.reached && !d.over && e.closed == nil {
		d.reached, d.snapshot = true, e.store(g).Pin()
		e.runDigests()
	}
}

func (e *Engine) runDigests() {
	q := &e.digests
	for _, d := range q.list {
		snapshot := d.snapshot
		if snapshot == nil || q.running >= digestJobs {
			continue
		}
		d.snapshot = nil
		q.running++
		hash := sha256.New()
		e.background(func() error {
			defer snapshot.Close()
			buffer := make([]byte, min(snapshot.Size()+1, 256<<10))
			_, err := io.CopyBuffer(hash, io.NewSectionReader(snapshot, 0, snapshot.Size()), buffer)
			return err
		}, func(err error) {
			q.running--
			hash.Sum(d.sum[:0])
			d.finish(err)
			e.runDigests()
		})
	}
}

func (d *digest) finish(err error) {
	if errors.Is(err, pages.ErrDamaged) {
		err = ErrDamaged
	} else if err != nil {
		err = ErrNoDigest
	}
	d.over, d.err = true, err
	for _, done := range d.waiters {
		done(d.sum, err)
	}
	d.waiters = nil
}

// expireDigests gives up on marks that a replica has not reached in time, or has passed blurred.
func (e *Engine) expireDigests() {
	q := &e.digests
	if e.now < q.expireAt {
		return
	}
	q.expireAt = math.MaxInt64
	for _, d := range q.list {
		switch {
		case d.reached || d.over:
		case e.now-d.since >= markWait:
			d.finish(ErrNoDigest)
		default:
			q.expireAt = min(q.expireAt, d.since+markWait)
		}
	}
}
