package pages

import (
	"slices"

	"github.com/flotilla-db/flotilla/internal/prefetch"
)

// A plan is a sequence of deltas regrouped by block, so that each block is visited once.
type plan struct {
	to Version
	// Blocks below floor start from the file. The others start from zeros: the file never had
	// them, or some delta cut them off, even if a later one grew the file again.
	floor   int64
	patches []patch
	keys    []key // ascending
	spare   []key // for sorting
}

// A key is a block number and a position in plan.patches, packed so that keys sort fast, and the
// patches of a block stay in log order.
type key uint64

func (k key) block() int64 { return int64(k >> 32) }

// build plans the way from a version through some commits. It reuses p's memory.
func (p *plan) build(from Version, commits []commit) error {
	p.to, p.floor, p.patches, p.keys = from, blocksIn(from.Size), p.patches[:0], p.keys[:0]
	for i, c := range commits {
		if i+1 < len(commits) { // they have waited for seconds
			next := commits[i+1].delta
			prefetch.Slice(next[:min(len(next), 16<<10)])
		}
		if c.delta == nil {
			continue
		}
		if err := p.add(c); err != nil {
			return err
		}
	}
	p.sort()
	return nil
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

func (p *plan) add(c commit) error {
	v, first, err := parseHeader(c.delta)
	if err != nil {
		return err
	}
	if v.Size-p.to.Size > maxDelta {
		return unknown("a delta that grows the file from %d to %d bytes", p.to.Size, v.Size)
	}
	end := blocksIn(v.Size)
	if v.Size < p.to.Size {
		p.floor = min(p.floor, end)
		p.keys = slices.DeleteFunc(p.keys, func(k key) bool { return k.block() >= end })
	}
	p.to = v
	records := pieces{first, c.rest}
	for no := int64(0); records.more(); no++ {
		skipped, patch, err := records.next()
		if err != nil {
			return err
		}
		if no += skipped; no >= end {
			return unknown("a delta that changes block %d of %d", no, end)
		}
		p.keys = append(p.keys, key(no)<<32|key(len(p.patches)))
		p.patches = append(p.patches, patch)
	}
	return nil
}

// A change is the keys of one block.
type change []key

func (c change) block() int64 { return c[0].block() }

// firstChange splits off the keys of the first block.
func firstChange(keys []key) (change, []key) {
	n := 1
	for n < len(keys) && keys[n].block() == keys[0].block() {
		n++
	}
	return keys[:n], keys[n:]
}

// changes yields the change of each block in turn.
func (p *plan) changes(yield func(change) bool) {
	for keys := p.keys; len(keys) > 0; {
		var c change
		if c, keys = firstChange(keys); !yield(c) {
			return
		}
	}
}

// from returns the keys from a block on.
func (p *plan) from(no int64) []key {
	i, _ := slices.BinarySearch(p.keys, key(no)<<32)
	return p.keys[i:]
}

// find returns a block's change, or nil.
func (p *plan) find(no int64) change {
	keys := p.from(no)
	if len(keys) == 0 || keys[0].block() != no {
		return nil
	}
	c, _ := firstChange(keys)
	return c
}

// hash returns what a block must hash to after its change.
func (p *plan) hash(c change) uint64 { return p.patches[uint32(c[len(c)-1])].hash }

func (p *plan) apply(c change, block *[blockSize]byte) error {
	for _, k := range c {
		if err := p.patches[uint32(k)].apply(block); err != nil {
			return err
		}
	}
	return nil
}
