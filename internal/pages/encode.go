package pages

import (
	"encoding/binary"
	"math/bits"
)

// A runWriter appends the runs of one record.
type runWriter struct {
	out    []byte
	done   int // the end of the last run
	copies bool
}

func (w *runWriter) begin(at, length, kind int) {
	skipped, n := shortUvarint(at - w.done)
	code, m := shortUvarint(length<<2 | kind)
	w.out = le.AppendUint64(w.out, skipped|code<<(8*n))[:len(w.out)+n+m]
	w.done = at + length
}

// shortUvarint returns the bytes of a varint below 1<<21, and their number. It has no branch, since
// the processor could not predict one.
func shortUvarint(v int) (uint64, int) {
	second, third := uint64(1<<7-1-v)>>63, uint64(1<<14-1-v)>>63
	return uint64(v&0x7f|v<<1&0x7f00|v<<2&0x7f0000) | second<<7 | third<<15, int(1 + second + third)
}

func (w *runWriter) literal(now *[blockSize]byte, start, end int) {
	if start < end {
		w.begin(start, end-start, runLiteral)
		w.out = append(w.out, now[start:end]...)
	}
}

func (w *runWriter) copy(at, length, from int) {
	w.begin(at, length, runCopy)
	w.out, w.copies = binary.AppendVarint(w.out, int64(from-at)), true
}

func (w *runWriter) copyFrom(no int64, at, length, from int) {
	w.begin(at, length, runSwitch)
	w.out, w.copies = binary.AppendVarint(binary.AppendUvarint(w.out, uint64(no)), int64(from-at)), true
}

// diff finds what has changed word by word, and trims the ends to the byte. It is quick, and is all
// that a block needs which has gained or lost a few rows. It leaves the words that differ in changed.
func (w *runWriter) diff(old, now *[blockSize]byte, changed *wordSet) {
	var same, zero, endsZeros, endsBytes wordSet
	compare(old, now, &same, &zero)
	for k := range same {
		changed[k], endsZeros[k], endsBytes[k] = ^same[k], ^zero[k], same[k]|zero[k]
	}
	difference := func(i int) uint64 { return word(old, i) ^ word(now, i) }
	for i := changed.next(0); i < blockWords; i = changed.next(i) {
		start := 8*i + bits.TrailingZeros64(difference(i))/8
		if word(now, i) == 0 {
			i = endsZeros.next(i)
			w.begin(start, 8*i-start, runZeros)
		} else {
			i = endsBytes.next(i)
			w.shifted(old, now, start, 8*i-bits.LeadingZeros64(difference(i-1))/8)
		}
	}
}

// A page's array of pointers to its cells moves by two bytes for each cell that comes or goes.
var shifts = [...]int{-2, 2, -4, -6, -8}

// minShifted is the least that is worth a run which copies.
const minShifted = 12

// shifted writes a stretch of changed bytes, as a copy as far as its end has only been shifted.
func (w *runWriter) shifted(old, now *[blockSize]byte, start, end int) {
	if end-start < minShifted {
		w.literal(now, start, end)
		return
	}
	for _, shift := range shifts {
		if end+shift < minShifted || end+shift > blockSize ||
			le.Uint64(now[end-8:]) != le.Uint64(old[end+shift-8:]) {
			continue
		}
		if n := commonSuffix(now[start:end], old[:end+shift]); n >= minShifted {
			w.shifted(old, now, start, end-n)
			w.copy(end-n, n, end-n+shift)
			return
		}
	}
	w.literal(now, start, end)
}

// An edit is the change of one block, on its way to being a record.
type edit struct {
	no       int64
	hash     uint64
	old, now *[blockSize]byte
	changed  wordSet
	// Its runs are encoder.runs[start:end].
	start, end int
	copies     bool
	// exchange is the position, among the edits in the dictionary, of one in the same exchange, or its
	// own. exchanges says whether there is any other.
	exchange  uint8
	exchanges bool
}

const (
	// Edits whose diff takes more than searchAbove bytes are searched for bytes that have moved among them.
	searchAbove = 256
	// A block that has lost no more than minLost words has only been added to.
	minLost = 6
	// minForeign is the least that is copied from another block, which ties the two together.
	minForeign = 16
	// everyOther selects the words that can be found. All of them would make deltas 1% smaller.
	everyOther     = 0x5555555555555555
	dictionaryBits = 12
	// A slot has the number of a word among the sources' blocks, and above placeBits more bits of its hash.
	placeBits = 15
)

// An encoder makes the records of a few edits at a time, and finds the bytes that they have moved.
type encoder struct {
	edits []edit
	runs  []byte
	// sources are the edits whose lost words are in the dictionary. That gives, for the hash of a word,
	// a position among them and an offset. Slots left from earlier deltas are harmless.
	sources    []*edit
	dictionary [1 << dictionaryBits]uint32
}

func (e *encoder) add(no int64, hash uint64, old, now *[blockSize]byte) {
	w := runWriter{out: e.runs}
	e.edits = append(e.edits, edit{no: no, hash: hash, old: old, now: now, start: len(e.runs)})
	d := &e.edits[len(e.edits)-1]
	w.diff(old, now, &d.changed)
	d.end, d.copies, e.runs = len(w.out), w.copies, w.out
}

// addWhole is for a block whose old image is not known.
func (e *encoder) addWhole(no int64, hash uint64, now *[blockSize]byte) {
	w := runWriter{out: e.runs}
	if now == &zeros {
		w.begin(0, blockSize, runZeros)
	} else {
		w.literal(now, 0, blockSize)
	}
	e.edits = append(e.edits, edit{no: no, hash: hash, start: len(e.runs), end: len(w.out)})
	e.runs = w.out
}

func (e *encoder) slot(word uint64) (_ *uint32, tag uint32) {
	hash := word * 0x9e3779b97f4a7c15
	return &e.dictionary[hash>>(64-dictionaryBits)], uint32(hash>>(32-dictionaryBits)) >> placeBits << placeBits
}

// candidate passes the words that are certainly new. It returns where the next begins, and its place if it has one.
func (e *encoder) candidate(d *edit, at, literal int) (int, int) {
	for now, old := d.now, d.old; uint(at) <= blockSize-8; at += stepAfter(at - literal) {
		next := le.Uint64(now[at : at+8])
		slot, tag := e.slot(next)
		if place := *slot ^ tag; place < 1<<placeBits || next == 0 || next == le.Uint64(old[at:at+8]) {
			return at, int(place%(1<<placeBits)) * 8
		}
	}
	return blockSize, 0
}

// stepAfter passes new bytes, such as those of a blob, ever faster. An odd step meets every offset.
func stepAfter(unmatched int) int { return 1 + unmatched>>6<<1 }

// findMoves encodes the large edits again, where copying makes them shorter.
func (e *encoder) findMoves() {
	var losers [256]bool // by the first byte, which tells the kinds of a B-tree's pages apart
	for i := range e.edits {
		d := &e.edits[i]
		if d.end-d.start <= searchAbove || len(e.sources) == maxExchanging {
			continue
		}
		if e.addSource(d) > minLost {
			losers[d.old[0]], losers[d.now[0]] = true, true
		}
	}
	for own, d := range e.sources {
		if !losers[d.now[0]] {
			continue
		}
		w := runWriter{out: e.runs}
		used := e.search(&w, d) &^ (1 << own)
		if len(w.out)-len(e.runs) >= d.end-d.start {
			continue
		}
		d.start, d.end, d.copies, e.runs = len(e.runs), len(w.out), w.copies, w.out
		for ; used != 0; used &= used - 1 {
			e.join(d, e.sources[bits.TrailingZeros64(used)])
		}
	}
}

// addSource enters the words that a block has lost, since only those can have moved. It returns how many are not zero.
func (e *encoder) addSource(d *edit) (lost int) {
	d.exchange = uint8(len(e.sources))
	e.sources = append(e.sources, d)
	old, first := d.old, uint32(d.exchange)*blockWords
	for k, part := range &d.changed {
		for part &= everyOther; part != 0; part &= part - 1 {
			i := (64*k + bits.TrailingZeros64(part)) & (blockWords - 1)
			w := word(old, i)
			slot, tag := e.slot(w)
			*slot = tag | (first + uint32(i))
			lost += int(1 - isZero(w))
		}
	}
	return lost
}

// offers reports whether addSource has entered a word, with that value.
func (d *edit) offers(i int, value uint64) bool {
	return d.changed[i/64]&everyOther>>(i%64)&1 != 0 && word(d.old, i) == value
}

// root returns the edit that gives its number to another's exchange.
func (e *encoder) root(d *edit) *edit {
	for e.sources[d.exchange] != d {
		d = e.sources[d.exchange]
	}
	return d
}

func (e *encoder) join(a, b *edit) {
	a.exchanges, b.exchanges = true, true
	e.root(a).exchange = e.root(b).exchange
}

// interior guesses whether a block begins one of a B-tree's inner pages. Those swap keys with all
// their leaves, so copying between the two kinds would make each block depend on every other.
func interior(block *[blockSize]byte) bool { return block[0] == 2 || block[0] == 5 }

// search writes the runs of an edit, and returns the set of sources that they switch to.
func (e *encoder) search(w *runWriter, d *edit) (used uint64) {
	now, current := d.now, d
	literal := 0 // where the bytes begin that nothing has matched yet
	for at, found := 0, 0; ; {
		if at, found = e.candidate(d, at, literal); at == blockSize {
			break
		}
		next := le.Uint64(now[at:])
		switch {
		case next == le.Uint64(d.old[at:]):
			w.literal(now, literal, at)
			at += commonPrefix(now[at:], d.old[at:])
			literal = at
			continue
		case next == 0:
			w.literal(now, literal, at)
			length := commonPrefix(now[at:], zeros[:])
			w.begin(at, length, runZeros)
			at += length
			literal = at
			continue
		}
		source, from := found/blockSize, found%blockSize
		if source < len(e.sources) && e.sources[source].offers(from/8, next) {
			s := e.sources[source]
			back := commonSuffix(now[literal:at], s.old[:from])
			length := back + commonPrefix(now[at:], s.old[from:])
			if s == d || length >= minForeign && interior(s.old) == interior(now) {
				at, from = at-back, from-back
				if w.literal(now, literal, at); s == current {
					w.copy(at, length, from)
				} else {
					w.copyFrom(s.no, at, length, from)
					used |= 1 << source
				}
				at += length
				literal, current = at, s
				continue
			}
		}
		at += stepAfter(at - literal) // as candidate does, so that a slot left from another delta changes nothing
	}
	if string(now[literal:]) != string(d.old[literal:]) {
		w.literal(now, literal, blockSize)
	}
	return used
}

// appendRecords appends and forgets the edits. next is the block after the last record in dst.
func (e *encoder) appendRecords(dst []byte, next int64) ([]byte, int64) {
	for i := range e.edits {
		d := &e.edits[i]
		flags := uint16(d.end - d.start)
		if d.copies {
			flags |= recordCopies
		}
		dst = le.AppendUint64(binary.AppendUvarint(dst, uint64(d.no-next)), d.hash)
		if d.exchanges {
			dst = append(le.AppendUint16(dst, flags|recordExchanges), e.root(d).exchange)
		} else {
			dst = le.AppendUint16(dst, flags)
		}
		dst, next = append(dst, e.runs[d.start:d.end]...), d.no+1
	}
	clear(e.edits)
	e.edits, e.sources, e.runs = e.edits[:0], e.sources[:0], e.runs[:0]
	return dst, next
}
