package pages

import (
	"io"

	"github.com/flotilla-db/flotilla/internal/disk"
)

// Remains are the files in a store's directory, in whatever state. Only blocks that match a hash are taken from them.
type Remains struct {
	pool *Pool
	// manifest is nil if it is lost. Otherwise hot is the file that it begins.
	manifest *manifest
	hot      disk.File
	data     []disk.File
}

// Remains opens what it can of them. The result must be closed.
func (p *Pool) Remains(dir string, logged Position) *Remains {
	r := &Remains{pool: p}
	if m, hot, err := findManifest(p.fs, dir, logged); err == nil {
		r.manifest, r.hot = m, hot
	}
	found, _ := Find(p.fs, dir)
	for _, file := range found {
		if f, err := p.fs.Open(file.Path, disk.Existing); err == nil {
			r.data = append(r.data, f)
		}
	}
	return r
}

// Close ends their use.
func (r *Remains) Close() { closeFiles(append(r.data, r.hot)...) }

func (r *Remains) read(b BlockHash, block *[blockSize]byte) bool {
	if r.manifest != nil {
		slot, hot := r.manifest.slot(b.No)
		if hot && readPadded(r.hot, block[:], r.manifest.slotOffset(slot)) == nil && b.Matches(block[:]) {
			return true
		}
	}
	return b.find(r.data, block)
}

// Matches reports whether some bytes are that block.
func (b BlockHash) Matches(data []byte) bool {
	return len(data) == blockSize && hashBlock(b.No, (*[blockSize]byte)(data)) == b.Hash
}

// Block returns one, or nil if they do not have it.
func (r *Remains) Block(b BlockHash) []byte {
	if block := new([blockSize]byte); r.read(b, block) {
		return block[:]
	}
	return nil
}

// Lacks returns the blocks of a version that they do not have. It fails if its hashes are lost, or those are too many.
func (r *Remains) Lacks(v Version, most int) (lacking []BlockHash, _ error) {
	m := r.manifest
	if m == nil || m.version != v || !m.addsUp() {
		return nil, damaged("its hashes are lost")
	}
	var block [blockSize]byte
	for first := int64(0); first < m.blocks(); first += spanBlocks {
		if err := r.pool.options.Pacer.Occupy(func() error {
			for no := first; no < min(first+spanBlocks, m.blocks()); no++ {
				if b := (BlockHash{no, m.hashes[no]}); !r.read(b, &block) {
					lacking = append(lacking, b)
				}
			}
			if len(lacking) > most {
				return damaged("over %d of its blocks are wrong", most)
			}
			return nil
		}); err != nil {
			return nil, err
		}
	}
	return lacking, nil
}

// With returns that version, given those blocks by number.
func (r *Remains) With(v Version, blocks map[int64][]byte) io.Reader {
	return io.LimitReader(&mendedReader{Remains: r, given: blocks}, v.Size)
}

type mendedReader struct {
	*Remains
	given map[int64][]byte
	next  int64
	block [blockSize]byte
	rest  []byte
}

func (r *mendedReader) Read(p []byte) (int, error) {
	if len(r.rest) == 0 {
		if r.rest = r.given[r.next]; r.rest == nil {
			if r.manifest == nil || !r.read(BlockHash{r.next, r.manifest.hash(r.next)}, &r.block) {
				return 0, damaged("block %d has gone bad too", r.next)
			}
			r.rest = r.block[:]
		}
		r.next++
	}
	n := copy(p, r.rest)
	r.rest = r.rest[n:]
	return n, nil
}
