package pages

import (
	"encoding/binary"

	"github.com/flotilla-db/flotilla/internal/format"
)

// A unit that is too large for one delta is staged in the file itself, past its end, where its reader does not look:
//
//	before    | old blocks          |
//	staged    | old blocks          | added blocks | new images of old blocks |
//	after     | old and new blocks  | added blocks |
//
// Many small deltas append to the file, and change no byte that it had. One last delta moves the new images into
// their places, and cuts them off the end. That one is the unit. Since it follows the others in the log, a replica
// that has it has them too, so nothing else in the node need know of staging. If it never comes, the file is the old
// one with a tail, which the next leader cuts off.
//
// All have format.StagedDelta. One that rewrites blocks is such a last delta: its records have no runs, and take in
// order the last blocks of the version before.

const (
	// A checkpoint is due once stagedMemory has been staged, since waiting would save no write. Beyond
	// maxStagedMemory, staging waits for it.
	stagedMemory, maxStagedMemory = 32 << 20, 128 << 20
	// planPerMove is how many times its own size a last delta takes in a plan.
	planPerMove = 6
)

// A Staging makes the deltas of a draft.
type Staging struct {
	draft *Draft
	// at is the version that those so far lead to, and to the draft's.
	at, to Version
	// moved lists the old blocks that change. Their images are staged from the block called tail on.
	moved []uint32
	tail  int64
	encoder
}

// Seal ends the draft's writes, and adds those that the head has not sealed. It closes the head, whose next delta
// could not follow. The draft must stay open until the last delta has been made.
func (d *Draft) Seal() (*Staging, error) {
	defer d.head.Close()
	old, err := d.absorb()
	if err != nil {
		return nil, err
	}
	s := &Staging{draft: d, at: d.head.sealed, to: Version{Size: d.size}}
	s.tail = blocksIn(max(s.at.Size, s.to.Size))
	for no := range blocksIn(d.size) {
		b, had := d.block(no), no < int64(len(old))
		if had && b.slot == 0 && no < blocksIn(d.shown) {
			b.hash = old[no]
		}
		if s.to.Sum ^= b.hash; had && b.hash != old[no] {
			s.moved = append(s.moved, uint32(no))
		}
	}
	return s, nil
}

// absorb copies the head's unsealed blocks, and returns the hashes of its sealed version.
func (d *Draft) absorb() ([]uint64, error) {
	h := d.head
	defer h.unlock()
	if !h.lock() {
		return nil, ErrClosed
	}
	for _, b := range h.dirty {
		if b.no < blocksIn(d.shown) && d.block(b.no).slot == 0 {
			if err := d.write(b.no, b.image()); err != nil {
				return nil, err
			}
		}
	}
	c, err := h.open()
	if err != nil {
		return nil, h.store.report(err)
	}
	defer h.pool.release(c)
	hashes := make([]uint64, blocksIn(h.sealed.Size))
	for no := range int64(len(hashes)) {
		if b := h.blocks.get(no); b != nil {
			hashes[no] = b.hash
		} else if no < blocksIn(h.replay.to.Version.Size) {
			hashes[no] = h.replay.hash(c, no)
		}
	}
	if h.closed.Load() {
		return nil, ErrClosed // the checkpoint may have another leader's deltas
	} else if !(&manifest{version: h.sealed, hashes: hashes}).addsUp() {
		panic("pages: a head's hashes do not add up") // and every replica would be damaged by what followed
	}
	return hashes, nil
}

// Left returns the bytes that have yet to be staged.
func (s *Staging) Left() int64 {
	return (s.tail + int64(len(s.moved)) - blocksIn(s.at.Size)) * blockSize
}

// Ahead reports whether the next delta should wait for a checkpoint.
func (s *Staging) Ahead() bool { return s.draft.head.store.StagedAhead() }

// StagedAhead reports whether staged deltas take so much memory that no more should come before a checkpoint.
func (s *Store) StagedAhead() bool { return s.Pending() > maxStagedMemory && s.OwesMemory() }

// Next returns a delta that stages about so many bytes, of those that are Left. After an error it can be called again.
func (s *Staging) Next(bytes int) ([]byte, error) {
	d, first := s.draft, blocksIn(s.at.Size)
	end := first + blocksIn(min(int64(bytes), s.Left()))
	to, block := Version{end * blockSize, s.at.Sum}, new([blockSize]byte)
	d.file.awaitBudget()
	for at := first; at < end; at++ {
		no, image := at, &zeros
		if at >= s.tail {
			no = int64(s.moved[at-s.tail])
		}
		if d.block(no).hash != 0 {
			if err := d.readOwn(no, block); err != nil {
				s.appendRecords(nil, 0)
				return nil, err
			}
			image = block
		}
		hash := hashBlock(at, image)
		to.Sum ^= hash
		s.addWhole(at, hash, image)
	}
	s.at = to
	delta, _ := s.appendRecords(stagedHeader(header{version: to}, int(end-first)*maxRecord), 0)
	return delta, nil
}

// Last returns the delta with which the unit takes effect, once nothing is Left.
func (s *Staging) Last() []byte {
	delta, next := stagedHeader(header{s.to, int64(len(s.moved))}, len(s.moved)*(1+recordHeader)), uint32(0)
	for _, no := range s.moved {
		delta = le.AppendUint64(binary.AppendUvarint(delta, uint64(no-next)), s.draft.block(int64(no)).hash)
		delta, next = le.AppendUint16(delta, 0), no+1
	}
	return delta
}

func stagedHeader(h header, room int) []byte {
	delta := appendHeader(make([]byte, 0, maxHeader+room), h)
	delta[0] = format.StagedDelta
	return delta
}

// moves reports whether a commit is the last delta of a staged unit, and moves any block.
func (c commit) moves() bool {
	if len(c.delta) == 0 || c.delta[0] != format.StagedDelta {
		return false
	}
	h, _, _ := parseHeader(c.delta)
	return h.rewritten > 0
}

// isStep reports whether a commit is one of the deltas that only append to the file.
func (c commit) isStep() bool {
	h, records, err := parseHeader(c.delta)
	return err == nil && c.delta[0] == format.StagedDelta && h.rewritten == 0 && len(records)+len(c.rest) > 0
}

// PinUnstaged is [Store.Pin] for a reader that does not look past the end of the database. It leaves out the steps of a
// unit that is being staged, which it would otherwise keep in memory after their checkpoint.
func (s *Store) PinUnstaged() *Snapshot {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.pool.mu.Lock()
	c := s.latest
	s.pool.mu.Unlock()
	v, at := new(Snapshot), s.pending.unstaged
	switch {
	case at.Index == s.pending.last || c == nil || !c.isOpen.Load() || c.index > max(at.Index, s.base.Index): // as after a crash
		v.version, v.pending = s.version, s.pending.clone()
	case at.Index > s.base.Index:
		v.version, v.pending = at.Version, s.pending.cloneThrough(at.Index)
	default:
		v.version = s.base.Version
	}
	return s.pin(v)
}

// noteStaged follows the commit of a staged delta. It needs s.mu.
func (s *Store) noteStaged(c commit) {
	if s.staged += c.size(); s.staged >= stagedMemory || c.moves() {
		s.staged, s.dueAt = 0, c.index
	}
}

// markMoves tells the last patches of a plan where their blocks are staged, in a version of so many blocks.
func (p *plan) markMoves(from int, h header, had int64) error {
	first := had - h.rewritten
	if int64(len(p.patches)-from) != h.rewritten || first < blocksIn(h.version.Size) {
		return unknown("a delta that moves blocks which were not staged")
	}
	for i := range p.patches[from:] {
		p.patches[from+i].staged = uint32(first) + uint32(i)
	}
	return nil
}

// readStaged fills a block with the one that was staged for the patch at a position. That was written whole, so its
// last record is all that counts. It lies beyond the block, so a [Patcher] has not overwritten it yet.
func (r *replay) readStaged(at uint32, block *[blockSize]byte, load loader) error {
	no := int64(r.patches[at].staged)
	keys := r.keysOf(no)
	for len(keys) > 0 && keys[len(keys)-1].position() > at {
		keys = keys[:len(keys)-1]
	}
	if len(keys) == 0 {
		return load(no, block)
	}
	return r.patches[keys[len(keys)-1].position()].apply(block, nil, nil)
}

// replaced reports whether some keys begin with a move, so that their block need not be read.
func (p *plan) replaced(keys []key) bool {
	return len(keys) > 0 && p.patches[keys[0].position()].staged != 0
}
