package pages

import (
	"encoding/binary"
	"sync"

	"github.com/flotilla-db/flotilla/internal/prefetch"
)

// A runList is the runs of a few deltas, with their addresses. It does what [record.apply] does, but in place and in two
// steps: while it is made, the memory that it will touch is on its way.
type runList struct {
	runs []placedRun
	// ends has the length of runs after each delta.
	ends []int
	// aside has the bytes that one delta copies, as they were before it.
	aside []byte
}

type placedRun struct {
	to, from []byte
	copies   bool // from is in a block
}

var runLists = sync.Pool{New: func() any { return new(runList) }}

// full reports whether it is long enough for the first misses to have ended.
func (w *runList) full() bool { return len(w.runs) >= 128 }

func (w *runList) endDelta() { w.ends = append(w.ends, len(w.runs)) }

func (w *runList) reset() {
	clear(w.runs)
	w.runs, w.ends = w.runs[:0], w.ends[:0]
}

// readShort is binary.Uvarint for one or two bytes, and small enough to be inlined. It reads none of a longer number.
func readShort(b []byte) (uint64, int) {
	if len(b) > 0 && b[0] < 0x80 {
		return uint64(b[0]), 1
	} else if len(b) > 1 && b[1] < 0x80 {
		return uint64(b[0]&0x7f) | uint64(b[1])<<7, 2
	}
	return 0, 0
}

// add takes the record of a block. It finds the others in an exchange in a follower.
func (w *runList) add(r record, block []byte, f *follower, cold bool) error {
	for at, runs, old := 0, r.runs(), block; len(runs) > 0; {
		skip, n := readShort(runs)
		code, m := readShort(runs[n:])
		if n == 0 || m == 0 {
			skip, n = binary.Uvarint(runs)
			code, m = binary.Uvarint(runs[max(n, 0):])
		}
		if n <= 0 || m <= 0 || skip > blockSize || skip+code>>2 > uint64(blockSize-at) {
			return unknown("a delta with a run outside its block")
		}
		at, runs = at+int(skip), runs[n+m:]
		length := int(code >> 2)
		w.runs = append(w.runs, placedRun{})
		run := &w.runs[len(w.runs)-1]
		run.to = block[at:][:length]
		switch code & 3 {
		case runLiteral:
			if len(runs) < length {
				return unknown("a delta that ends inside a run")
			}
			run.from, runs = runs[:length], runs[length:]
		case runZeros:
			run.from = zeros[:length]
		case runSwitch:
			no, n := binary.Uvarint(runs)
			other := f.blocks.get(int64(no))
			if n <= 0 || other == nil {
				return unknown("a delta that copies from outside its blocks")
			}
			old, runs = f.writable(other), runs[n:]
			fallthrough
		case runCopy:
			zigzag, n := readShort(runs)
			if n == 0 {
				zigzag, n = binary.Uvarint(runs)
			}
			source := at + (int(zigzag>>1) ^ -int(zigzag&1))
			if n <= 0 || zigzag > 2*blockSize || source < 0 || source+length > blockSize {
				return unknown("a delta that copies from outside its blocks")
			}
			run.from, run.copies, runs = old[source:][:length], true, runs[n:]
		}
		if cold {
			prefetch.Slice(run.to) // what it copies is mostly next to that
		}
		at += length
	}
	return nil
}

// apply changes the blocks, and empties the list.
func (w *runList) apply() {
	first := 0
	for _, end := range w.ends {
		runs, aside := w.runs[first:end], w.aside[:0]
		for i := range runs {
			if runs[i].copies {
				aside = append(aside, runs[i].from...)
			}
		}
		w.aside, first = aside, end
		for i := range runs {
			if run := &runs[i]; run.copies {
				aside = aside[copy(run.to, aside):]
			} else {
				copy(run.to, run.from)
			}
		}
	}
	w.reset()
}
