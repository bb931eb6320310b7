package pages

import (
	"encoding/binary"
	"iter"
	"math/bits"
	"slices"
	"sync/atomic"
	"unsafe"

	"github.com/flotilla-db/flotilla/internal/offheap"
)

// A commit is a delta, and the index of the entry that completed it.
type commit struct {
	index uint64
	delta []byte
	// rest continues a delta that came in pieces. They are never joined.
	rest [][]byte
}

func newCommit(index uint64, delta []byte, rest [][]byte) commit {
	// Whoever reads the header finds it in one piece.
	for len(delta) < maxHeader && len(rest) > 0 {
		delta, rest = slices.Concat(delta, rest[0]), rest[1:]
	}
	return commit{index, delta, rest}
}

// A delta is bulk work if it rewrites more than minBulk. An overloaded leader seals dozens of small writes together,
// whose pages are hot already. To weigh those by their pages would hurry checkpoints just when the CPU is short.
const minBulk = 2 << 20

// weight is the memory that it takes, and for a large one the work that it makes for a checkpoint.
func (c commit) weight() int64 {
	if c.moves() {
		return planPerMove * c.size()
	}
	if rewrites := Rewrites(c.delta); rewrites > minBulk {
		return max(c.size(), rewrites)
	}
	return c.size()
}

func (c commit) size() int64 {
	size := len(c.delta)
	for _, piece := range c.rest {
		size += len(piece)
	}
	return int64(size)
}

const (
	minChunk, maxChunk = offheap.MinSize, offheap.MaxSize
	// MaxCopied is the largest delta that is worth a copy.
	MaxCopied = maxChunk / 2
)

// A queue is commits in order. They wait for minutes, so small ones are packed into chunks outside Go's
// heap. No byte changes once it is in, so a clone of the queue stays as it was.
//
// A chunk is freed by the last queue that drops or releases it. So every clone must be released, and a
// commit, or a plan that has it, may be used only while the queue that it came from still has it.
type queue struct {
	arena  *offheap.Arena
	chunks []chunk
	// Those up to dropped may still be in the first chunk.
	dropped, last uint64
	weight        int64
	// unstaged follows the last commit that was not a step of a staged unit. Those that come after it show nothing.
	unstaged Position
}

// A chunk is one large commit, or else a count of references(4) and many of: index(varint) length(varint) delta.
type chunk struct {
	packed []byte
	large  *commit
	last   uint64
}

const chunkHeader = 4

func (k *chunk) refs() *atomic.Int32 { return (*atomic.Int32)(unsafe.Pointer(&k.packed[0])) }

func (q *queue) add(c commit) {
	q.last, q.weight = c.index, q.weight+c.weight()
	if h, _, _ := parseHeader(c.delta); !c.isStep() {
		q.unstaged = Position{c.index, h.version}
	}
	if len(c.rest) > 0 || len(c.delta) > MaxCopied {
		q.chunks = append(q.chunks, chunk{large: &commit{c.index, c.delta, c.rest}, last: c.index})
		return
	}
	need, n := 2*binary.MaxVarintLen64+len(c.delta), len(q.chunks)
	if n == 0 || cap(q.chunks[n-1].packed)-len(q.chunks[n-1].packed) < need {
		// A quiet store gets small chunks, since its last stays partly empty.
		size := max(chunkHeader+need, int(min(max(q.weight/6, minChunk), maxChunk)))
		packed := q.arena.Alloc(1 << bits.Len(uint(size-1)))
		q.chunks, n = append(q.chunks, chunk{packed: packed[:chunkHeader]}), n+1
		q.chunks[n-1].refs().Store(1)
	}
	k := &q.chunks[n-1]
	k.packed = binary.AppendUvarint(binary.AppendUvarint(k.packed, c.index), uint64(len(c.delta)))
	k.packed, k.last = append(k.packed, c.delta...), c.index
}

func (q *queue) empty() bool { return len(q.chunks) == 0 }

// size returns the memory that it keeps.
func (q *queue) size() (bytes int64) {
	for _, k := range q.chunks {
		if bytes += int64(cap(k.packed)); k.large != nil {
			bytes += k.large.size()
		}
	}
	return bytes
}

func (q *queue) clone() queue {
	clone := *q
	clone.chunks = slices.Clone(q.chunks)
	for _, k := range q.chunks {
		if k.packed != nil {
			k.refs().Add(1)
		}
	}
	return clone
}

// cloneThrough is clone without the commits after an index, which must be one that it has.
func (q *queue) cloneThrough(index uint64) queue {
	part := *q
	part.last = index
	part.chunks = q.chunks[:1+slices.IndexFunc(q.chunks, func(k chunk) bool { return k.last >= index })]
	part = part.clone()
	part.chunks[len(part.chunks)-1].last = index
	return part
}

// release forgets all commits. It may be repeated.
func (q *queue) release() { q.drop(q.last, 0) }

// through yields the commits up to an index.
func (q *queue) through(index uint64) iter.Seq[commit] {
	return func(yield func(commit) bool) {
		for _, k := range q.chunks {
			if k.large != nil && (k.last > index || !yield(*k.large)) {
				return
			}
			for rest := k.packed[min(chunkHeader, len(k.packed)):]; len(rest) > 0; {
				at, n := binary.Uvarint(rest)
				length, m := binary.Uvarint(rest[n:])
				delta := rest[n+m:][:length:length]
				if rest = rest[n+m+len(delta):]; at > index || at > q.dropped && !yield(commit{at, delta, nil}) {
					return
				}
			}
		}
	}
}

// between yields the commits after one index, up to another.
func (q *queue) between(after, upTo uint64) iter.Seq[commit] {
	rest := *q
	for len(rest.chunks) > 0 && rest.chunks[0].last <= after {
		rest.chunks = rest.chunks[1:]
	}
	rest.dropped = max(rest.dropped, after)
	return rest.through(upTo)
}

// drop forgets the commits up to an index, which weigh so much.
func (q *queue) drop(index uint64, weight int64) {
	q.chunks = slices.DeleteFunc(q.chunks, func(k chunk) bool {
		if k.last <= index && k.packed != nil && k.refs().Add(-1) <= 0 {
			q.arena.Free(k.packed)
		}
		return k.last <= index
	})
	if q.dropped, q.weight = index, q.weight-weight; q.empty() {
		q.chunks = nil
	}
}
