package pages

import (
	"bytes"
	"hash/crc32"
	"slices"

	"github.com/flotilla-db/flotilla/internal/disk"
)

// The sidecar is a header and then the hash of each block, 8 bytes each. The hashes need no
// checksum, since they must add up to the version. It is written only by Sync: after a crash, the
// deltas that repair the file repair it too.
const (
	sidecarName   = "hashes"
	sidecarFormat = "flh\x02"
	sheetSlots    = blockSize / 8
)

// sidecarHeader is four bytes that name a format and their checksum, to tell a new one from rot.
func sidecarHeader(format []byte) []byte {
	return le.AppendUint32(slices.Clip(format), crc32.ChecksumIEEE(format))
}

// hashes is a sidecar in memory.
type hashes struct {
	of    []uint64 // by block number
	dirty []bool   // by 4 KiB sheet of the sidecar; nil if the sidecar is up to date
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
	h.touch(no + 1)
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
		h.touch(n)
	}
	for int64(len(h.of)) < n {
		h.of = append(h.of, 0)
		h.touch(int64(len(h.of)))
	}
}

// sumFrom adds up the hashes from a block on.
func (h *hashes) sumFrom(no int64) (sum uint64) {
	for _, hash := range h.of[no:] {
		sum ^= hash
	}
	return sum
}

// readHashes reads the hashes of the first n blocks. A blurred sidecar may be too short.
func readHashes(fsys disk.FS, path string, n int64) (*hashes, error) {
	h := &hashes{of: make([]uint64, n)}
	if n == 0 {
		return h, nil
	}
	f, err := fsys.Open(path, disk.Existing)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	buf := make([]byte, 8*(n+1))
	if err := readPadded(f, buf, 0); err != nil {
		return nil, err
	}
	if !bytes.Equal(buf[:8], sidecarHeader(buf[:4])) {
		return nil, damaged("the header of %s fails its checksum", path)
	} else if string(buf[:4]) != sidecarFormat {
		return nil, unknown("%s", path)
	}
	for i := range h.of {
		h.of[i] = le.Uint64(buf[8+8*i:])
	}
	return h, nil
}

// write brings the sidecar up to date, durably but for its name.
func (h *hashes) write(fsys disk.FS, path string) error {
	f, err := fsys.Open(path, disk.Create)
	if err != nil {
		return err
	}
	defer f.Close()
	slots := len(h.of) + 1
	buf := make([]byte, 0, blockSize)
	for sheet, dirty := range h.dirty {
		first := sheet * sheetSlots
		if !dirty || first >= slots {
			continue
		}
		buf = buf[:0]
		if sheet == 0 {
			buf = append(buf, sidecarHeader([]byte(sidecarFormat))...)
		}
		for _, hash := range h.of[max(first, 1)-1 : min(first+sheetSlots, slots)-1] {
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
