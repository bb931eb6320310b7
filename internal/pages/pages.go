// Package pages owns a replica's file: the deltas that change it, the hashes that guard it, and
// the views of it that run ahead of the disk or stay behind it.
//
//	Head ──Seal──▶ delta ──(Raft)──▶ Store.Commit ──Flush──▶ name.db ──Sync──▶ checkpoint
//
// A file is a sequence of 4 KiB blocks, whatever SQLite's page size, and reads as zeros past its
// end. The package guarantees:
//
//  1. Deltas only overwrite and truncate. Replaying them from a checkpoint repairs any mixture of
//     later versions that a crash left behind (a blur), so the file needs no journal.
//  2. No block from the file reaches a reader, or goes back to the file, unless it matches its
//     hash. The hashes in turn must add up to the [Version] that the log recorded.
//  3. Nothing that the engine's loop calls does I/O on the data or waits for someone who does.
//
// There are no goroutines and no clock here, and the order of I/O never depends on a map.
package pages

import (
	"errors"
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/flotilla-db/flotilla/internal/disk"
)

const (
	blockSize = 4096
	// maxDelta bounds one delta, and how much it may grow the file.
	maxDelta = 256 << 20
	// maxSize keeps block numbers within 32 bits.
	maxSize = blockSize << 31
	// writeBlocks bounds one write. The kernel caches a file in folios as large as the writes
	// that made it, and every later 4 KiB write pays for its whole folio.
	writeBlocks = 8
)

var (
	// ErrDamaged means that a file fails its hashes or has the wrong size, or that a delta was made
	// from another version. The replica must be rebuilt. An I/O error, even for a missing file, says
	// nothing about the data and is returned as it is. Deltas come with a checksum, so one that
	// cannot be parsed is disk.ErrUnknownFormat.
	ErrDamaged = errors.New("replica is damaged")
	// ErrAhead and ErrStale mean that a file and its log are from different times. Neither is damaged,
	// and the one that fits may yet be put back, so the file is left as it is.
	ErrAhead = errors.New("a file is newer than the log")
	ErrStale = errors.New("a file is older than the log says")
	// ErrClosed means that the store, or the head behind a view, was closed.
	ErrClosed = errors.New("replica is closed")
	// ErrTooOld means that the file has changed too much since a snapshot was pinned.
	ErrTooOld = errors.New("snapshot is too old")
	// ErrTooLarge means that the writes since the last Seal would not fit in one delta.
	ErrTooLarge = errors.New("transaction changes more than 256 MiB")

	errNegative = errors.New("negative offset")
)

// Version identifies a file's contents. The zero value is the empty file.
type Version struct {
	Size int64
	Sum  uint64 // XOR of the hashes of all blocks
}

// blocksIn returns how many blocks hold size bytes.
func blocksIn(size int64) int64 { return (size + blockSize - 1) / blockSize }

var (
	zeros     [blockSize]byte
	zerosHash = xxh3.Hash(zeros[:])
)

// hashBlock hashes a block together with its number, so that a misplaced block is caught. A block
// of zeros hashes to 0 wherever it is, so holes need no bookkeeping.
func hashBlock(no int64, data *[blockSize]byte) uint64 {
	h := xxh3.Hash(data[:])
	if h == zerosHash {
		return 0
	}
	h += uint64(no) * 0x9e3779b97f4a7c15
	h = (h ^ h>>32) * 0xd6e8feb86659fd93
	return h ^ h>>32
}

func unknown(what string, args ...any) error {
	return fmt.Errorf("%s is %w", fmt.Sprintf(what, args...), disk.ErrUnknownFormat)
}

func damaged(format string, args ...any) error {
	return fmt.Errorf("%w: %w", ErrDamaged, fmt.Errorf(format, args...))
}
