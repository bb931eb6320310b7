package sqlite

// #include "bridge.h"
import "C"

import (
	"encoding/binary"

	"github.com/flotilla-db/flotilla/internal/sqlite/trailer"
)

// A file's header names the version of SQLite that wrote it last, and SQLite never reads that. We put
// a number there that no release has, since stock 3.55.0 can spoil an index that we would not: see
// schema/smallest.go. Any other SQLite replaces it with its first write.

const versionOffset = 96

var ourVersion = uint32(C.sqlite3_libversion_number()) + 900

// The versions that earlier nodes wrote, whose exports must import.
const (
	versionOfFirstRelease  = 3_055_000 // d1d15c9
	versionOfSecondRelease = 3_054_001 // e15158e
)

// sign is given the first page on its way to the file.
func sign(page []byte) { binary.BigEndian.PutUint32(page[versionOffset:], ourVersion) }

// writtenBy returns the version of SQLite that was the last to write a file, or zero.
func writtenBy(source Source) uint32 {
	var version [4]byte
	if _, err := source.ReadAt(version[:], versionOffset); err != nil {
		return 0
	}
	trailer.Unmark(version[:], versionOffset)
	return binary.BigEndian.Uint32(version[:])
}

// IsForeign reports whether another SQLite was the last to write a file.
func IsForeign(source Source) bool {
	version := writtenBy(source)
	return version != 0 && version != ourVersion
}

func isOfEarlierRelease(source Source) bool {
	version := writtenBy(source)
	return version == versionOfFirstRelease || version == versionOfSecondRelease
}
