package raftlog

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"github.com/flotilla-db/flotilla/internal/disk"
)

// A batch starts on a block boundary, so that writing it never touches a synced sector, and runs
// on across segments as far as it needs:
//
//	| position 8 | length 8 | hashes of: records 8, outline 8, these four 8 | records | zeros |
//
// The position tells it from what a recycled file held before. The header's hash is seeded with
// the log's random id, so that no tenant can plant a header in its data. And since a batch is
// written only after the one before was synced, any header proves that all before it was durable.
//
// The outline is the records without their entries' data, which has checksums of its own. While it
// is intact, rot costs only the entries that it hit.
const (
	headerSize = 40
	blockSize  = disk.Alignment

	// maxKeptBuffer bounds the two buffers that batches take turns with. A larger one is dropped.
	maxKeptBuffer = 4 << 20
)

var le = binary.LittleEndian

func roundUp(n int64) int64 { return (n + blockSize - 1) &^ (blockSize - 1) }

type header struct {
	pos, length   int64 // length includes the header, not the padding
	hash, outline uint64
}

func (h header) put(b []byte, id uint64) {
	le.PutUint64(b, uint64(h.pos))
	le.PutUint64(b[8:], uint64(h.length))
	le.PutUint64(b[16:], h.hash)
	le.PutUint64(b[24:], h.outline)
	le.PutUint64(b[32:], xxh3.HashSeed(b[:32], id))
}

// parseHeader reports whether b starts with a header that this log wrote at pos.
func parseHeader(b []byte, pos int64, id uint64) (header, bool) {
	h := header{int64(le.Uint64(b)), int64(le.Uint64(b[8:])), le.Uint64(b[16:]), le.Uint64(b[24:])}
	return h, h.pos == pos && h.length >= headerSize &&
		le.Uint64(b[32:]) == xxh3.HashSeed(b[:32], id)
}

// hashOutline adds b to a hash, without the data of the entries in it. b begins at start.
func hashOutline(hash *xxh3.Hasher, b []byte, start int64, entries []entryRef) *xxh3.Hasher {
	outlineOf(b, start, entries, func(part []byte) { _, _ = hash.Write(part) }) // which cannot fail
	return hash
}

// Batch is a set of changes on its way to the disk.
type Batch struct {
	segments *segments
	pos      int64
	data     []byte // without the padding, for which it has the capacity
	entries  []entryRef
	valuable bool
	trim     int64  // once the batch is durable, the log before this position is not needed
	draft    uint64 // its number, if it is only a draft
}

// Seal returns the changes since the last call, or nil if there are none. The previous Batch must be Done.
func (l *Log) Seal() *Batch {
	if !l.changed {
		return nil
	}
	assert(l.writing == nil, "a batch is still being written")
	pos, b := l.openAt, l.sealDraft()
	if b == nil {
		b = l.closeBatch()
	}
	b.segments, b.pos, b.valuable, b.trim = l.segments, pos, l.valuable, l.spans[0].start
	l.writing, l.changed, l.valuable = b, false, false
	return b
}

// closeBatch returns the open batch, and opens the next.
func (l *Log) closeBatch() *Batch {
	l.valuable = l.valuable || len(l.drafts.durable) > headerSize
	if l.drafts.allowed = l.drafts.wanted; l.drafts.allowed {
		l.reserve(1)
		l.open = append(l.open, recordDrafts)
	}
	b := &Batch{data: l.open, entries: l.openEntries}
	l.open, l.openEntries, l.spare = l.spare.data, l.spare.entries, Batch{}
	l.startBatch(l.openAt + int64(b.Size()))
	return b
}

// Size returns the bytes that the batch takes on the disk.
func (b *Batch) Size() int { return int(roundUp(int64(len(b.data)))) }

// Entries returns the number of Raft entries in the batch.
func (b *Batch) Entries() int { return len(b.entries) }

// Write makes the batch durable. disk.ErrSync ends the log. After any other error, such as a full
// disk when it needs a new segment, it may be called again.
func (b *Batch) Write() error {
	if b.draft != 0 {
		return b.segments.writeDraft(b.stamp(), b.draft)
	}
	return b.segments.write(b.stamp(), b.pos)
}

// Done tells the log that b's Write succeeded.
func (l *Log) Done(b *Batch) {
	assert(l.writing == b, "not the batch being written")
	l.writing, l.exposed, l.trimmed, l.idleCalls = nil, b.valuable, b.trim, 0
	if b.draft != 0 {
		l.drafts.durable = b.data
		return
	}
	l.synced, l.drafts.durable = b.pos+int64(b.Size()), nil
	h, _ := parseHeader(b.data, b.pos, l.segments.id)
	l.noteOutline(h, b.data[headerSize:], b.entries)
	if cap(b.data) <= maxKeptBuffer {
		l.spare = Batch{data: b.data[:0], entries: b.entries[:0]}
	}
}

// reserve makes room for n more bytes in the open batch, keeping it aligned for direct I/O.
func (l *Log) reserve(n int) {
	used := max(len(l.open), headerSize)
	if used+n > cap(l.open) {
		grown := disk.Aligned(int(roundUp(int64(max(used+n, 2*cap(l.open))))))
		copy(grown, l.open)
		l.open = grown
	}
	l.open, l.changed = l.open[:used], true
}
