package record

import (
	"cmp"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io/fs"
	"slices"

	"github.com/flotilla-db/flotilla/internal/disk"
)

// DeletionsFile holds the latest deletions that the node has heard of. It is a ring of slots, each
// with a checksum, so a torn write or rot can lose some but make none up.
const DeletionsFile = "deletions"

const (
	// MaxDeletions is how many it holds.
	MaxDeletions = 4096
	slotSize     = 32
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

// ReadDeletions returns those that are intact, oldest first.
func ReadDeletions(fsys disk.FS) (all []Deletion, _ error) {
	b, err := disk.ReadFile(fsys, DeletionsFile)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for slot := range slices.Chunk(b, slotSize) {
		var d Deletion
		if _, err := binary.Decode(slot, binary.LittleEndian, &d); err == nil &&
			slices.Equal(d.encode(), slot) {
			all = append(all, d)
		}
	}
	slices.SortFunc(all, func(a, b Deletion) int { return cmp.Compare(a.Number, b.Number) })
	return all, err
}

// WriteDeletions puts some in the place of the oldest. It syncs them, since the power cut that
// takes the other nodes for good may take this one for a while.
func WriteDeletions(fsys disk.FS, news []Deletion) error {
	f, err := fsys.Open(DeletionsFile, disk.Create)
	if err != nil {
		return err
	}
	for _, d := range news {
		if _, err = f.WriteAt(d.encode(), int64(d.Number%MaxDeletions)*slotSize); err != nil {
			break
		}
	}
	return errors.Join(err, f.Sync(), f.Close(), fsys.SyncDir("."))
}

// ReserveDeletions takes the room for all of them, since databases are deleted most of all when the
// disk is full.
func ReserveDeletions(fsys disk.FS) error {
	f, err := fsys.Open(DeletionsFile, disk.Create)
	if err != nil {
		return err
	}
	return errors.Join(f.Allocate(MaxDeletions*slotSize), f.Close())
}
