package raftlog

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"path"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/flotilla-db/flotilla/internal/disk"
)

// Damage outside the data of entries costs the node all its replicas. If it is one flipped bit, the hashes
// say which, since no other gives them back. That is mended in memory only, at each Open until it is freed.

// mendBudget is how many bytes one Open may hash for that: a few seconds' worth.
const mendBudget = 32 << 30

// maxMendedLast keeps the search short after a power loss, which tears the last batch far more often than it rots.
const maxMendedLast = 4 * blockSize

// flipUntil leaves the one bit of b flipped with which ok holds, and reports whether there is one.
func flipUntil(b []byte, ok func() bool) bool {
	for bit := range 8 * len(b) {
		if b[bit/8] ^= 1 << (bit % 8); ok() {
			return true
		}
		b[bit/8] ^= 1 << (bit % 8)
	}
	return false
}

// mendHeader returns the header of pos from which b differs in one bit, or zero.
func mendHeader(b []byte, pos int64, id uint64) (h header) {
	if bits.OnesCount64(le.Uint64(b)^uint64(pos)) > 1 {
		return header{}
	}
	b = slices.Clone(b[:headerSize])
	if !flipUntil(b, func() (ok bool) { h, ok = parseHeader(b, pos, id); return ok }) {
		return header{}
	}
	return h
}

// mendOutline returns a copy of b that has a hash, or nil. d has read b, and seen some entries. It was
// right up to the bit, which is thus ahead of the first that fails its checksum, and of where d went bad.
func (s *segments) mendOutline(b []byte, d *decoder, entries []entryRef, hash uint64) []byte {
	mended, start := slices.Clone(b), d.end-int64(len(b))
	suspect, found := mended[:len(b)-max(d.unread-binary.MaxVarintLen64, 0)], false
	if i := slices.IndexFunc(entries, func(e entryRef) bool { return e.end() > d.end || !e.intact(b, start) }); i >= 0 {
		suspect, entries = suspect[:min(entries[i].pos+crcSize-start, int64(len(suspect)))], entries[:i]
	}
	outlineOf(suspect, start, entries, func(part []byte) {
		for i := 0; i < len(part) && !found && s.hashedToMend < mendBudget; i++ {
			s.hashedToMend += 8 * int64(len(b))
			found = flipUntil(part[i:i+1], func() bool { return xxh3.Hash(mended) == hash })
		}
	})
	if !found {
		return nil
	}
	return mended
}

// mend returns the batch at pos, which is not as it was written, if all can be had of it but the data of some
// entries. It notes those. Otherwise the records are nil. The last may be torn, and so must come out whole.
func (r *recovery) mend(pos int64, last bool) (h header, records []byte, _ error) {
	files := r.log.segments
	b, err := r.scan.peek(pos, headerSize)
	if err != nil {
		return h, nil, err
	}
	h, intact := parseHeader(b, pos, files.id)
	if !intact {
		if h = mendHeader(b, pos, files.id); h.length == 0 {
			return h, nil, nil
		}
	}
	if last && intact && h.length > maxMendedLast {
		return h, nil, nil
	}
	if b, err = r.scan.peek(pos, h.length); err != nil {
		return h, nil, err
	}
	stored, start := b[headerSize:], pos+headerSize
	records = stored
	d, ok := r.rehearse(h, records)
	if !ok {
		if records = files.mendOutline(stored, d, d.seen, h.hash); records == nil {
			return h, nil, nil
		}
		d, _ = r.rehearse(h, records)
	}
	accounted := xxh3.Hash(records) == h.hash
	for _, e := range d.seen {
		if !e.intact(stored, start) {
			if last {
				return h, nil, nil
			}
			r.rotten[e.pos], accounted = true, true
		}
	}
	if !accounted {
		return h, nil, nil
	}
	if !intact || !ok {
		r.harmless = fmt.Errorf("%w: a bit has flipped in the batch at %d", ErrDamaged, pos)
	}
	return h, records, nil
}

// rehearse reads a batch to no effect, and reports whether its outline is intact.
func (r *recovery) rehearse(h header, records []byte) (_ *decoder, intact bool) {
	scratch, start := newLog(r.log.segments), h.pos+headerSize
	scratch.startBatch(h.pos)
	d := newDecoder(records, start)
	d.seen = []entryRef{}
	scratch.replay(d)
	return d, !d.bad && hashOutline(xxh3.New(), records, start, d.seen).Sum64() == h.outline
}

// badSector is [disk.BadSector], if the log's other files can be read. A disk that fails every read may come back whole.
func (s *segments) badSector(err error, again func() error) bool {
	if !disk.BadSector(err, again) {
		return false
	}
	if !s.someReadable {
		names, _ := s.fs.List(s.dir)
		s.someReadable = slices.ContainsFunc(names, func(name string) bool {
			f, err := s.fs.Open(path.Join(s.dir, name), disk.Direct)
			if err != nil {
				return false
			}
			defer f.Close()
			return readPart(f, disk.Aligned(blockSize), 0) == nil
		})
	}
	return s.someReadable
}

// readFile reads one of the log's small files. A bad sector in it is ErrDamaged.
func (s *segments) readFile(name string) ([]byte, error) {
	b, err := disk.ReadFile(s.fs, name)
	if s.badSector(err, func() error { _, err := disk.ReadFile(s.fs, name); return err }) {
		return nil, fmt.Errorf("%w: %v", ErrDamaged, err)
	}
	return b, err
}
