package pages

import (
	"bytes"
	"errors"
	"hash/crc32"
	"io/fs"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/flotilla-db/flotilla/internal/disk"
)

// The sidecar is a header, a [checkpoint], and then the hash of each block, 8 bytes each.
// The hashes need no checksum, since they must add up to the version. It is written only by Sync:
// after a crash, the deltas that repair the file repair it too.
const (
	sidecarName   = "hashes"
	sidecarFormat = "flh\x03"
	sheetSlots    = blockSize / 8
	// firstSlot is that of the first hash. All before it is in one sector, and so is never torn.
	firstSlot = 5
)

// sidecarHeader is four bytes that name a format and their checksum, to tell a new one from rot.
func sidecarHeader(format []byte) []byte {
	return le.AppendUint32(slices.Clip(format), crc32.ChecksumIEEE(format))
}

// A checkpoint is where a file stood when it was last synced. Its index is zero for a staged copy.
// It shows when a file and a log are not from the same time, as after restoring only one of them.
type checkpoint struct {
	index   uint64
	version Version
}

func (c checkpoint) encode() []byte {
	b := le.AppendUint64(le.AppendUint64(le.AppendUint64(nil, c.index), uint64(c.version.Size)), c.version.Sum)
	return le.AppendUint64(b, xxh3.Hash(b))
}

func decodeCheckpoint(b []byte) (c checkpoint, intact bool) {
	c = checkpoint{le.Uint64(b), Version{int64(le.Uint64(b[8:])), le.Uint64(b[16:])}}
	return c, bytes.HasPrefix(b, c.encode())
}

// hashes is a sidecar in memory.
type hashes struct {
	found checkpoint // when it was read; zero for a file that has yet to be synced
	of    []uint64   // by block number
	dirty []bool     // by 4 KiB sheet of the sidecar; nil if the sidecar is up to date
}

func (h *hashes) clean() bool { return h.dirty == nil }

func (h *hashes) get(no int64) uint64 {
	if no >= int64(len(h.of)) {
		return 0
	}
	return h.of[no]
}

func (h *hashes) set(no int64, hash uint64) {
	h.of[no] = hash
	h.touch(firstSlot + no)
}

func (h *hashes) touch(slot int64) {
	sheet := int(slot / sheetSlots)
	if sheet >= len(h.dirty) {
		h.dirty = append(h.dirty, make([]bool, sheet+1-len(h.dirty))...)
	}
	h.dirty[sheet] = true
}

// resize drops the hashes from block n on, or adds those of empty blocks up to it.
func (h *hashes) resize(n int64) {
	if n < int64(len(h.of)) {
		h.of = h.of[:n]
		h.touch(firstSlot + n - 1)
	}
	for int64(len(h.of)) < n {
		h.of = append(h.of, 0)
		h.touch(firstSlot + int64(len(h.of)) - 1)
	}
}

// sumFrom adds up the hashes from a block on.
func (h *hashes) sumFrom(no int64) (sum uint64) {
	for _, hash := range h.of[no:] {
		sum ^= hash
	}
	return sum
}

// readHashes reads the hashes of the first n blocks. A blurred sidecar may be too short, and that of
// an empty file may be missing or blank.
func readHashes(fsys disk.FS, path string, n int64) (*hashes, error) {
	h := &hashes{of: make([]uint64, n)}
	f, err := fsys.Open(path, disk.Existing)
	if n == 0 && errors.Is(err, fs.ErrNotExist) {
		return h, nil
	} else if err != nil {
		return nil, err
	}
	defer f.Close()
	buf := make([]byte, 8*(firstSlot+n))
	if err := readPadded(f, buf, 0); err != nil {
		return nil, err
	}
	named := bytes.Equal(buf[:8], sidecarHeader(buf[:4]))
	switch found, intact := decodeCheckpoint(buf[8:]); {
	case named && string(buf[:4]) != sidecarFormat:
		return nil, unknown("%s", path)
	case named && intact:
		h.found = found
	case n > 0:
		return nil, damaged("the header of %s fails its checksum", path)
	}
	for i := range h.of {
		h.of[i] = le.Uint64(buf[8*(firstSlot+i):])
	}
	return h, nil
}

// write brings the sidecar up to date, durably but for its name.
func (h *hashes) write(fsys disk.FS, path string, at checkpoint) error {
	f, err := fsys.Open(path, disk.Create)
	if err != nil {
		return err
	}
	defer f.Close()
	h.touch(0)
	slots := firstSlot + len(h.of)
	buf := make([]byte, 0, blockSize)
	for sheet, dirty := range h.dirty {
		first := sheet * sheetSlots
		if !dirty || first >= slots {
			continue
		}
		buf = buf[:0]
		if sheet == 0 {
			buf = append(buf, sidecarHeader([]byte(sidecarFormat))...)
			buf = append(buf, at.encode()...)
		}
		for _, hash := range h.of[max(first, firstSlot)-firstSlot : min(first+sheetSlots, slots)-firstSlot] {
			buf = le.AppendUint64(buf, hash)
		}
		if _, err := f.WriteAt(buf, int64(sheet)*blockSize); err != nil {
			return err
		}
	}
	if err := f.Truncate(8 * int64(slots)); err != nil {
		return err
	}
	// Survives a power loss after the log has dropped the deltas that carried these hashes.
	if err := f.Sync(); err != nil {
		return err
	}
	h.dirty = nil
	return nil
}
