package raftlog

import (
	"bytes"
	"errors"
	"fmt"
	"path"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/flotilla-db/flotilla/internal/disk"
)

// A batch takes a whole block, however little it holds, and a start, an election or a peer's position
// is many batches of a few bytes. A log that can neither grow nor be freed would soon have no block
// left for them. So such a log makes the open batch durable without closing it, for as long as it fits
// one block: a draft of it overwrites the older of two slots, in a file that is made with the log.
//
//   - A draft is laid out as a batch, with its number where the hash of the outline would be. It has all
//     that the draft before it had, so a torn one loses only what nobody was told of.
//   - It counts while its position is the end of the log. The batch itself is written there in the end.
//   - Drafts follow only a batch that has a recordDrafts. So Open knows when the file must be there, and
//     a build that would overlook it refuses the log.
//   - A draft's trailer is the same draft in the other slot.
//
// A node-wide record that keeps its size is overwritten within the open batch, so positions take no room
// at all, however long the log stays full.
const slotsName = "slots"

// SlotsSize is the size of that file, which [Options.MaxSize] does not include.
const SlotsSize = 2 * blockSize

// drafts is the state of the slots.
type drafts struct {
	// usable says that the file exists, and number is that of the newest draft in it.
	usable bool
	number uint64
	// wanted is what [Log.Conserve] was last told, and allowed whether drafts may follow the last batch.
	wanted, allowed bool
	// durable is the last draft that is Done, if the batch at Log.synced has one. It is never changed.
	durable []byte
}

// Conserve says whether the log is so short of room that small batches should share a block.
func (l *Log) Conserve(short bool) { l.drafts.wanted = short && l.drafts.usable }

// sealDraft returns a draft of the open batch, or nil if the batch must be closed.
func (l *Log) sealDraft() *Batch {
	// Only a closed batch lets a spill file go, and that frees no less than the batch takes.
	freesSpill := func(f *spillFile) bool { return f.namedUntil == l.openAt }
	d := &l.drafts
	if !d.wanted || !d.allowed || len(l.open) >= blockSize || slices.ContainsFunc(l.staleSpills, freesSpill) {
		return nil
	}
	d.number++
	return &Batch{data: append(disk.Aligned(blockSize)[:0], l.open...), draft: d.number}
}

func (s *segments) slotsPath() string { return path.Join(s.dir, slotsName) }

// MakeSlots makes the file that [Log.Conserve] needs, unless the log has it. It does its own I/O.
func (l *Log) MakeSlots() error {
	if l.drafts.usable {
		return nil
	}
	// Both get a draft of no batch, so that from now on one of them is always intact.
	files, both := l.segments, make([]byte, SlotsSize)
	for number := range uint64(2) {
		header{nowhere, headerSize, xxh3.Hash(nil), number}.put(both[number*blockSize:], files.id)
	}
	err := disk.Publish(files.fs, files.slotsPath(), path.Join(files.dir, tempName), func(f disk.File) error {
		_, err := f.WriteAt(both, 0)
		return err
	})
	if isFull(err) {
		return nil // a log from before there were slots does without, until a start finds room
	}
	l.drafts = drafts{usable: err == nil, number: 1}
	return err
}

// writeDraft puts one block in its slot, durably.
func (s *segments) writeDraft(block []byte, number uint64) error {
	f, err := s.fs.Open(s.slotsPath(), disk.Direct)
	if err != nil {
		return err
	}
	if _, err = f.WriteAt(block, int64(number%2)*blockSize); err == nil {
		err = f.Sync() // in place of the batch's own
	}
	return errors.Join(err, f.Close())
}

// A slot is an intact draft, as Open finds it. The zero value is none.
type slot struct {
	pos    int64
	number uint64
	data   []byte
	twice  bool // the other slot has the same records
}

// newestSlot reads the file, if it is among the names that are present.
func (s *segments) newestSlot(present []string) (newest slot, err error) {
	if !slices.Contains(present, slotsName) {
		return newest, nil
	}
	both, err := s.readFile(s.slotsPath())
	if errors.Is(err, ErrDamaged) {
		return newest, nil
	} else if err != nil || len(both) != SlotsSize {
		return newest, err
	}
	for block := range slices.Chunk(both, blockSize) {
		h, ok := parseHeader(block, int64(le.Uint64(block)), s.id)
		if !ok || h.length > blockSize || xxh3.Hash(block[headerSize:h.length]) != h.hash {
			continue
		}
		newest.twice = newest.data != nil && h.pos == newest.pos &&
			bytes.Equal(newest.data[headerSize:], block[headerSize:h.length])
		if h.outline >= newest.number {
			newest.pos, newest.number, newest.data = h.pos, h.outline, block[:h.length]
		}
	}
	return newest, nil
}

// resumeDraft is called at the end of the log. If the batch there has a draft, that is the open batch again.
func (r *recovery) resumeDraft() error {
	l, s := r.log, r.slot
	if s.data == nil && l.drafts.allowed {
		return fmt.Errorf("%w: %s is missing or unreadable", ErrDamaged, l.segments.slotsPath())
	}
	// A torn batch begins as its successor would. Further drafts could be hidden if a second torn write
	// happened to complete it.
	_, torn, err := r.scan.header(l.openAt)
	allowed := l.drafts.allowed
	l.drafts = drafts{usable: s.data != nil, number: s.number, wanted: allowed, allowed: allowed && !torn}
	if err != nil || s.data == nil || s.pos != l.openAt {
		return err
	}
	d := newDecoder(s.data[headerSize:], s.pos+headerSize)
	d.seen = []entryRef{}
	if l.replay(d); d.bad {
		return fmt.Errorf("%s is intact, but %w", l.segments.slotsPath(), disk.ErrUnknownFormat)
	}
	l.open, l.openEntries = append(disk.Aligned(blockSize)[:0], s.data...), d.seen
	l.drafts.durable, l.exposed = s.data, len(s.data) > headerSize && !s.twice
	return nil
}

// syncSlots is [scanner.sync] for a draft.
func (s *segments) syncSlots() error {
	f, err := s.fs.Open(s.slotsPath(), disk.Existing)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

// A draftReader is a source whose bytes from some position on are a draft.
type draftReader struct {
	source
	from  int64
	draft []byte
}

func (r draftReader) readAt(buf []byte, pos int64) error {
	before := min(max(r.from-pos, 0), int64(len(buf)))
	copy(buf[before:], r.draft[max(pos-r.from, 0):])
	return r.source.readAt(buf[:before], pos)
}
