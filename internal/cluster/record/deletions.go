package record

import (
	"cmp"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"io/fs"
	"slices"

	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/multiraft/datadir"
)

// DeletionsFile holds every deletion that the node has heard of, in 32 MB for a million. None makes way, since
// a disk that is restored may bring back a copy of any age. Each has a slot with a checksum, so a torn write
// or rot can lose some but make none up. Readers take the slots in any order.
const DeletionsFile = datadir.Deletions

const (
	// SpareDeletions is how many more it keeps room for, since databases are deleted most of all when the
	// disk is full.
	SpareDeletions = 4096
	slotSize       = 32
)

// A Deletion says that a group has committed its tombstone.
type Deletion struct {
	Number  uint64 // counts those that this node has heard of
	Group   uint64
	Rescues uint64 // how often the group had been rescued by then
}

func (d Deletion) encode() []byte {
	b, _ := binary.Append(nil, binary.LittleEndian, d)
	return binary.LittleEndian.AppendUint64(b, uint64(crc32.ChecksumIEEE(b)))
}

// ScanDeletions visits those that are intact.
func ScanDeletions(fsys disk.FS, visit func(Deletion)) error {
	f, err := fsys.Open(DeletionsFile, disk.Existing)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer f.Close() // it is only read
	b := make([]byte, SpareDeletions*slotSize)
	for at := int64(0); err == nil; at += int64(len(b)) {
		var n int
		n, err = f.ReadAt(b, at)
		for slot := range slices.Chunk(b[:n], slotSize) {
			var d Deletion
			if _, err := binary.Decode(slot, binary.LittleEndian, &d); err == nil &&
				slices.Equal(d.encode(), slot) {
				visit(d)
			}
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// ReadDeletions returns those that are intact, oldest first: all, or those of some groups.
func ReadDeletions(fsys disk.FS, groups ...uint64) (all []Deletion, _ error) {
	groups = slices.Sorted(slices.Values(groups))
	err := ScanDeletions(fsys, func(d Deletion) {
		if _, found := slices.BinarySearch(groups, d.Group); found || len(groups) == 0 {
			all = append(all, d)
		}
	})
	slices.SortFunc(all, func(a, b Deletion) int { return cmp.Compare(a.Number, b.Number) })
	return all, err
}

// WriteDeletions puts some into the slots of their numbers. It syncs them, since the power cut that
// takes the other nodes for good may take this one for a while.
func WriteDeletions(fsys disk.FS, news []Deletion) error {
	f, err := fsys.Open(DeletionsFile, disk.Create)
	if err != nil {
		return err
	}
	var run []byte // of slots that follow each other
	for i := 0; i < len(news) && err == nil; i++ {
		run = append(run, news[i].encode()...)
		if end := news[i].Number + 1; i+1 == len(news) || news[i+1].Number != end {
			_, err = f.WriteAt(run, int64(end)*slotSize-int64(len(run)))
			run = run[:0]
		}
	}
	return errors.Join(err, f.Sync(), f.Close(), fsys.SyncDir("."))
}

// ReserveDeletions takes the room for SpareDeletions from a number on.
func ReserveDeletions(fsys disk.FS, next uint64) error {
	f, err := fsys.Open(DeletionsFile, disk.Create)
	if err != nil {
		return err
	}
	return errors.Join(f.Allocate(int64(next+SpareDeletions)*slotSize), f.Close())
}
