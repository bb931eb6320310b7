// Package digest owns the hashing of replicas' files at a mark, by which they are compared.
//
// Few files are hashed at once, few results are kept, and nobody waits long for a mark.
package digest

import (
	"crypto/sha256"
	"errors"
	"io"
	"math"
	"slices"
	"time"
)

const (
	// jobs is how many files are hashed at once.
	jobs = 2
	// maxDigests bounds the marks remembered, hashed or not. The oldest finished one makes room;
	// if there is none, the new mark is ignored.
	maxDigests = 1024
	// markWait is how long Await waits for a replica to reach the mark.
	markWait = 5 * time.Second
)

// ErrMissed means that the file was not hashed at the mark, or that its sum has been forgotten.
var ErrMissed = errors.New("the file was not hashed at that mark")

// Mark is a log entry at which every replica hashes its file.
type Mark struct {
	Group, Index uint64
	// Rescue tells the group's histories apart, since a rescue has it use the same indexes again.
	Rescue uint64
}

// Sum is the SHA-256 of a file.
type Sum = [sha256.Size]byte

// File is a file pinned at a mark.
type File interface {
	io.ReaderAt
	Size() int64
	Close()
}

type digest struct {
	mark  Mark
	since time.Duration
	// file is set from when the replica reaches the mark until its hash is begun.
	file          File
	reached, over bool
	sum           Sum
	err           error
	waiters       []func(Sum, error)
}

// Queue holds one node's recent marks. It is not safe for concurrent use.
type Queue struct {
	background func(work func() error, done func(error))

	byMark  map[Mark]*digest
	list    []*digest
	running int
	// expireAt is no later than the first time that a wait for a mark runs out.
	expireAt time.Duration
}

// NewQueue returns a queue that has background run its work, and call done on the queue's own
// goroutine.
func NewQueue(background func(work func() error, done func(error))) *Queue {
	return &Queue{background: background, byMark: map[Mark]*digest{}}
}

// Await calls done with the sum at a mark. ahead says that the replica may yet reach it.
func (q *Queue) Await(now time.Duration, m Mark, ahead bool, done func(Sum, error)) {
	d := q.byMark[m]
	if d == nil && ahead {
		d = q.add(now, m)
	}
	switch {
	case d == nil:
		done(Sum{}, ErrMissed)
	case d.over:
		done(d.sum, d.err)
	default:
		d.waiters = append(d.waiters, done)
	}
}

// Reach is called as a file passes a mark. If its sum is wanted, the file is pinned at once.
func (q *Queue) Reach(now time.Duration, m Mark, pin func() File) {
	d := q.byMark[m]
	if d == nil {
		d = q.add(now, m)
	}
	if d != nil && !d.reached && !d.over {
		d.reached, d.file = true, pin()
		q.run()
	}
}

// Expire gives up on marks that a replica has not reached in time, or has passed while recovering.
func (q *Queue) Expire(now time.Duration) {
	if now < q.expireAt {
		return
	}
	q.expireAt = math.MaxInt64
	for _, d := range q.list {
		switch {
		case d.reached || d.over:
		case now-d.since >= markWait:
			d.finish(ErrMissed)
		default:
			q.expireAt = min(q.expireAt, d.since+markWait)
		}
	}
}

// Close gives up on every mark whose hash has not begun, and unpins its file.
func (q *Queue) Close() {
	for _, d := range q.list {
		if d.file != nil {
			d.file.Close()
			d.file, d.reached = nil, false
		}
		if !d.reached && !d.over {
			d.finish(ErrMissed)
		}
	}
}

func (q *Queue) add(now time.Duration, m Mark) *digest {
	if len(q.list) >= maxDigests {
		oldest := slices.IndexFunc(q.list, func(d *digest) bool { return d.over })
		if oldest < 0 {
			return nil
		}
		delete(q.byMark, q.list[oldest].mark)
		q.list = slices.Delete(q.list, oldest, oldest+1)
	}
	d := &digest{mark: m, since: now}
	q.expireAt = min(q.expireAt, now+markWait)
	q.byMark[m], q.list = d, append(q.list, d)
	return d
}

func (q *Queue) run() {
	for _, d := range q.list {
		file := d.file
		if file == nil || q.running >= jobs {
			continue
		}
		d.file = nil
		q.running++
		hash := sha256.New()
		q.background(func() error {
			defer file.Close()
			buffer := make([]byte, min(file.Size()+1, 256<<10))
			_, err := io.CopyBuffer(hash, io.NewSectionReader(file, 0, file.Size()), buffer)
			return err
		}, func(err error) {
			q.running--
			hash.Sum(d.sum[:0])
			d.finish(err)
			q.run()
		})
	}
}

func (d *digest) finish(err error) {
	d.over, d.err = true, err
	for _, done := range d.waiters {
		done(d.sum, err)
	}
	d.waiters = nil
}
