package pages

import (
	"slices"
	"unsafe"
)

// A plan is a sequence of deltas regrouped by block, so that each block is visited once.
type plan struct {
	to      Position
	patches []patch // in log order
	keys    []key   // ascending, once it is sorted
	spare   []key   // for sorting
	// highest is the most blocks that the database has had.
	highest int64
	// changed has the blocks with a patch, and exchanging those that are in some exchange.
	changed, exchanging blockSet
}

// A patch is a record in its place.
type patch struct {
	record
	no uint32
	// partner is the position of the next patch in its exchange, which makes a ring, or else its own.
	partner uint32
	// staged is the block that takes this one's place, or zero: see staging.go.
	staged uint32
	// fresh says that the block starts from zeros, since the version before did not have it.
	fresh bool
}

// A key is a block number and a position in plan.patches, packed so that keys sort fast, and the
// patches of a block stay in log order.
type key uint64

func (k key) block() int64     { return int64(k >> 32) }
func (k key) position() uint32 { return uint32(k) }

// reset empties the plan, and keeps its memory.
func (p *plan) reset(from Position) {
	clear(p.patches)
	p.to, p.highest, p.patches, p.keys = from, blocksIn(from.Version.Size), p.patches[:0], p.keys[:0]
	p.changed.reset()
	p.exchanging.reset()
}

// reserve makes room for the patches of a queue's small deltas. To grow into that would allocate
// five times as much.
func (p *plan) reserve(q *queue) {
	const perPatch, most = 48, 1 << 18
	bytes := 0
	for _, k := range q.chunks {
		bytes += len(k.packed)
	}
	n := min(bytes/perPatch, most)
	p.patches, p.keys = slices.Grow(p.patches, n), slices.Grow(p.keys, n)
}

// memory returns what it takes, beside the deltas themselves.
func (p *plan) memory() int64 {
	const patchSize, keySize = int64(unsafe.Sizeof(patch{})), int64(unsafe.Sizeof(key(0)))
	return int64(cap(p.patches))*patchSize + int64(cap(p.keys)+cap(p.spare))*keySize
}

// noRuns is the record of a block of zeros that stays so.
var noRuns = make(record, recordHeader)

// add takes the next delta.
func (p *plan) add(c commit) error {
	h, first, err := parseHeader(c.delta)
	if err != nil {
		return err
	}
	from := p.to.Version
	if h.version.Size-from.Size > maxDelta {
		return unknown("a delta that grows the file from %d to %d bytes", from.Size, h.version.Size)
	}
	had, end := blocksIn(from.Size), blocksIn(h.version.Size)
	// What was cut off must not come back, even where the delta has nothing to put in its place.
	for no := had; no < min(end, p.highest); no++ {
		p.append(noRuns, no, true)
	}
	var rings [maxExchanging]uint32 // a position in each, plus one
	exchanging, firstPatch := 0, len(p.patches)
	records := pieces{first, c.rest}
	for no := int64(0); records.more(); no++ {
		skipped, r, err := records.next()
		if err != nil {
			return err
		}
		if no += skipped; no >= end {
			return unknown("a delta that changes block %d of %d", no, end)
		}
		at := p.append(r, no, false)
		number, ok := r.exchange()
		if !ok {
			continue
		}
		if exchanging++; number >= maxExchanging || exchanging > maxExchanging {
			return unknown("a delta with too large an exchange")
		}
		if other := rings[number]; other != 0 {
			p.patches[at].partner, p.patches[other-1].partner = p.patches[other-1].partner, at
		}
		rings[number] = at + 1
		p.exchanging.add(no)
	}
	if c.moves() {
		if err := p.markMoves(firstPatch, h, had); err != nil {
			return err
		}
	}
	p.to, p.highest = Position{c.index, h.version}, max(p.highest, end)
	return nil
}

func (p *plan) append(r record, no int64, fresh bool) uint32 {
	at := uint32(len(p.patches))
	p.keys = append(p.keys, key(no)<<32|key(at))
	p.patches = append(p.patches, patch{r, uint32(no), at, 0, fresh})
	p.changed.add(no)
	return at
}

// sort orders the keys by block. They were made in log order, so a stable radix sort need look at
// nothing else, and for most files at only two bytes of that.
func (p *plan) sort() {
	var used key
	for _, k := range p.keys {
		used |= k
	}
	for shift := 32; shift < 64 && used>>shift != 0; shift += 8 {
		var next [256]int // where the next key with each digit goes
		for _, k := range p.keys {
			next[byte(k>>shift)]++
		}
		at := 0
		for digit, n := range next {
			next[digit], at = at, at+n
		}
		sorted := slices.Grow(p.spare[:0], at)[:at]
		for _, k := range p.keys {
			sorted[next[byte(k>>shift)]] = k
			next[byte(k>>shift)]++
		}
		p.keys, p.spare = sorted, p.keys
	}
}

// keysOf returns the keys of one block.
func (p *plan) keysOf(no int64) []key {
	if !p.changed.has(no) {
		return nil
	}
	first, _ := slices.BinarySearch(p.keys, key(no)<<32)
	n, _ := slices.BinarySearch(p.keys[first:], key(no+1)<<32)
	return p.keys[first:][:n]
}

// hashes yields each block that the plan changes and the last version has, and what it must hash to.
func (p *plan) hashes(yield func(no int64, hash uint64) bool) {
	end := blocksIn(p.to.Version.Size)
	for i, k := range p.keys {
		if i+1 < len(p.keys) && p.keys[i+1].block() == k.block() {
			continue
		}
		if k.block() >= end || !yield(k.block(), p.patches[k.position()].hash()) {
			return
		}
	}
}

// follows reports whether the plan was made from a checkpoint's version.
func (p *plan) follows(m *manifest) bool {
	sum := m.sumBelow(blocksIn(p.to.Version.Size))
	for no, hash := range p.hashes {
		sum ^= m.hash(no) ^ hash
	}
	return sum == p.to.Version.Sum
}

// A blockSet has a bit for each block.
type blockSet struct {
	words []uint64
	len   int64
}

func (s *blockSet) reset() { s.words, s.len = s.words[:0], 0 }

func (s *blockSet) has(no int64) bool {
	return no/64 < int64(len(s.words)) && s.words[no/64]&(1<<(no%64)) != 0
}

func (s *blockSet) add(no int64) {
	if s.has(no) {
		return
	}
	if missing := int(no/64) + 1 - len(s.words); missing > 0 {
		s.words = append(s.words, make([]uint64, missing)...)
	}
	s.words[no/64] |= 1 << (no % 64)
	s.len++
}
