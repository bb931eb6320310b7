package pages

import (
	"bytes"
	"hash/crc32"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/format"
)

// A manifest describes one checkpoint. It is the beginning of the hot file, or all of the file
// called hashes if no block is hot. It never changes.
//
//	format(4)  its CRC(4)  index(8)  size(8)  sum(8)  hot blocks(8)  checksum(8)
//	for each hot block: number(4) age(1);  checksum(8)
//	for each block: hash(8)
//	the hot blocks, in order, from the next multiple of 4 KiB
//
// The hashes need no checksum, since they must add up to the sum.
type manifest struct {
	// index is that of the last delta in it, or zero for a copy that was staged. It shows when a file
	// and a log are not from the same time, as after restoring only one of them.
	index   uint64
	version Version
	hashes  []uint64
	// hot lists the blocks that are in the hot file. Their ages count the checkpoints since each changed.
	hot  []uint32
	ages []uint8
}

const (
	hotName, hashesName = "hot", "hashes"
	// tempName is either of those until it is complete.
	tempName = "checkpoint.tmp"

	manifestFormat = "flh" + string(rune(format.Manifest))
	manifestHeader = 48
)

// formatTag is four bytes that name a format and their checksum, to tell a new one from rot.
func formatTag(name []byte) []byte {
	return le.AppendUint32(slices.Clip(name), crc32.ChecksumIEEE(name))
}

// isOtherFormat reports whether a tag is that of another version of the manifest. The checksum
// alone does not show it: four bytes of 0xff, as erased flash reads, are their own.
func isOtherFormat(tag []byte) bool {
	return bytes.Equal(tag, formatTag(tag[:4])) &&
		string(tag[:3]) == manifestFormat[:3] && tag[3] != manifestFormat[3]
}

func (m *manifest) blocks() int64 { return blocksIn(m.version.Size) }

func (m *manifest) hash(no int64) uint64 {
	if no >= m.blocks() {
		return 0
	}
	return m.hashes[no]
}

// slot returns where a block is among the hot ones, if it is.
func (m *manifest) slot(no int64) (int, bool) { return slices.BinarySearch(m.hot, uint32(no)) }

// readsData reports whether the checkpoint has a block in name.db.
func (m *manifest) readsData(no int64) bool {
	_, hot := m.slot(no)
	return no < m.blocks() && !hot
}

func manifestSize(hot, blocks int64) int64 { return manifestHeader + 5*hot + 8 + 8*blocks }

// slotOffset returns where in the hot file a slot begins.
func (m *manifest) slotOffset(slot int) int64 {
	return (blocksIn(manifestSize(int64(len(m.hot)), m.blocks())) + int64(slot)) * blockSize
}

// fileName returns the name of the file that it begins.
func (m *manifest) fileName() string {
	if len(m.hot) > 0 {
		return hotName
	}
	return hashesName
}

// stale reports whether it is from before a position that the log has recorded as durable.
func (m *manifest) stale(logged Position) bool {
	return m.index <= logged.Index && m.version != logged.Version
}

// sumBelow returns the sum that it would have without the blocks from a number on.
func (m *manifest) sumBelow(end int64) uint64 {
	sum := m.version.Sum
	for no := end; no < m.blocks(); no++ {
		sum ^= m.hashes[no]
	}
	return sum
}

func (m *manifest) addsUp() bool {
	var sum uint64
	for _, hash := range m.hashes {
		sum ^= hash
	}
	return sum == m.version.Sum
}

// encode returns the file up to its first block.
func (m *manifest) encode() []byte {
	b := append(make([]byte, 0, m.slotOffset(0)), formatTag([]byte(manifestFormat))...)
	for _, n := range []uint64{m.index, uint64(m.version.Size), m.version.Sum, uint64(len(m.hot))} {
		b = le.AppendUint64(b, n)
	}
	b = le.AppendUint64(b, xxh3.Hash(b))
	for i, no := range m.hot {
		b = append(le.AppendUint32(b, no), m.ages[i])
	}
	b = le.AppendUint64(b, xxh3.Hash(b))
	for _, hash := range m.hashes {
		b = le.AppendUint64(b, hash)
	}
	if len(m.hot) > 0 {
		return b[:cap(b)]
	}
	return b
}

// firstRead is enough for the manifest of a database of 25 MB.
const firstRead = 64 << 10

// openManifest returns a manifest and its file. It checks all but the hashes, without which salvage
// can still find the blocks.
func openManifest(fsys disk.FS, name string) (*manifest, disk.File, error) {
	f, err := fsys.Open(name, disk.Scattered)
	if err != nil {
		return nil, nil, err
	}
	m, err := readManifest(f, name)
	if err != nil {
		closeFiles(f)
		return nil, nil, err
	}
	return m, f, nil
}

// sealedAt reports whether the checksum at an offset is that of all before it.
func sealedAt(b []byte, at int64) bool { return le.Uint64(b[at:]) == xxh3.Hash(b[:at]) }

// decodeManifestHeader returns a manifest with only its index and version.
func decodeManifestHeader(b []byte, name string) (*manifest, error) {
	if isOtherFormat(b[:8]) {
		return nil, unknown("%s", name)
	}
	if !sealedAt(b, manifestHeader-8) {
		return nil, damaged("the header of %s fails its checksum", name)
	}
	return &manifest{index: le.Uint64(b[8:]), version: Version{int64(le.Uint64(b[16:])), le.Uint64(b[24:])}}, nil
}

func readManifest(f disk.File, name string) (*manifest, error) {
	size, err := f.Size()
	if err != nil {
		return nil, err
	}
	b := make([]byte, max(min(size, firstRead), manifestHeader))
	if err := readPadded(f, b, 0); err != nil {
		return nil, err
	}
	m, err := decodeManifestHeader(b, name)
	if err != nil {
		return nil, err
	}
	hot := int64(le.Uint64(b[32:]))
	if uint64(m.version.Size) > maxSize || uint64(hot) > uint64(m.blocks()) {
		return nil, unknown("%s", name)
	}
	if have := int64(len(b)); manifestSize(hot, m.blocks()) > have {
		b = append(b, make([]byte, manifestSize(hot, m.blocks())-have)...)
		if err := readPadded(f, b[have:], have); err != nil {
			return nil, err
		}
	}
	if !sealedAt(b, manifestHeader+5*hot) {
		return nil, damaged("the list of blocks in %s fails its checksum", name)
	}
	m.hot, m.ages, m.hashes = make([]uint32, hot), make([]uint8, hot), make([]uint64, m.blocks())
	b = b[manifestHeader:]
	for i := range m.hot {
		m.hot[i], m.ages[i], b = le.Uint32(b), b[4], b[5:]
	}
	for i := range m.hashes {
		m.hashes[i] = le.Uint64(b[8+8*i:])
	}
	return m, nil
}
