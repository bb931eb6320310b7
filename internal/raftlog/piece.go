package raftlog

import (
	"github.com/zeebo/xxh3"

	"github.com/flotilla-db/flotilla/internal/disk"
)

// maxPiece bounds what Piece hashes on its caller's goroutine.
const maxPiece = 1 << 20

// Piece returns what may be written and synced in place of calling Write, if that is all there is to do.
// It is, unless the batch begins a segment, is a draft, or has blank space to prepare.
func (b *Batch) Piece() (disk.Piece, bool) {
	s := b.segments
	offset := b.pos - s.writer.start
	if b.draft != 0 || b.Size() > maxPiece || s.writer.file == nil || offset < 0 || offset+int64(b.Size()) >= s.size {
		return disk.Piece{}, false
	}
	if b.Size() <= smallBatch && s.unprepared(b.pos+int64(b.Size())) {
		return disk.Piece{}, false
	}
	return disk.Piece{File: s.writer.file, Data: b.stamp(), Offset: offset}, true
}

// stamp returns the batch with its header and padding.
func (b *Batch) stamp() []byte {
	padded, records, outline := b.data[:b.Size()], b.data[headerSize:], b.draft
	clear(padded[len(b.data):])
	if b.draft == 0 {
		outline = hashOutline(xxh3.New(), records, b.pos+headerSize, b.entries).Sum64()
	}
	header{b.pos, int64(len(b.data)), xxh3.Hash(records), outline}.put(padded, b.segments.id)
	return padded
}
