package raftlog

import (
	"bytes"
	"sort"
)

// Entry is one Raft entry.
type Entry struct {
	Index, Term uint64
	Type        uint8
	Data        []byte
}

// State is what Raft must remember besides its entries.
type State struct{ Term, Vote, Commit uint64 }

// Base says that the group's own file is durable through Index, so that the log need not keep
// the entries up to there. Data is the caller's, and should be small.
type Base struct {
	Index, Term uint64
	Data        []byte
}

// nowhere is the position of something that is not in the log.
const nowhere = -1

// Stream is one group's part of the log. What it reports includes the open batch.
//
//	First()-1 <= Base().Index <= Last()
type Stream struct {
	log     *Log
	group   uint64
	removed bool
	state   State

	base    Base
	basePos int64 // the batch that holds the latest base record

	first      uint64     // the index of entries[0]
	termBefore uint64     // the term of entry first-1
	entries    []entryRef // positions ascend, because an append replaces all that follows it
	// The entries from latestFrom on, unless that is zero, are of latestTerm. That spares Term a cache miss.
	latestFrom, latestTerm uint64
	// spill, if set, has some of the entries, and at least one above the base. Their positions here
	// may have been freed, and are nowhere after a restart.
	spill *spillFile

	rot      error // see Rot
	listedIn int64 // the start of the last span that lists this stream
	retained
}

// An entryRef is all that memory holds of an entry.
type entryRef struct {
	pos  int64 // of its CRC, which its data follows
	term uint64
	size uint32
	kind uint8
}

func (e entryRef) end() int64 { return e.pos + crcSize + int64(e.size) }

// Group returns the id that the stream was created with.
func (s *Stream) Group() uint64 { return s.group }

// Rot describes the last entry above the base that Open found rotted, or is nil.
func (s *Stream) Rot() error { return s.rot }

// NoteRot records what a Read has found that Open, which need not read entries, has not.
func (s *Stream) NoteRot(index uint64) { s.rot = &Rot{s.group, index} }

// State returns the latest state.
func (s *Stream) State() State { return s.state }

// Base returns the latest base. The caller must not change its Data.
func (s *Stream) Base() Base { return s.base }

// First returns the oldest readable index. Entries at or below the base stay readable until
// [Log.Maintain] needs their space.
func (s *Stream) First() uint64 { return s.first }

// Last returns the newest index, or First()-1 if there are no entries.
func (s *Stream) Last() uint64 { return s.first + uint64(len(s.entries)) - 1 }

// Term returns the term of entry i, which is known from First()-1 to Last().
func (s *Stream) Term(i uint64) (uint64, bool) {
	switch {
	case i == s.first-1:
		return s.termBefore, true
	case i < s.first || i > s.Last():
		return 0, false
	case s.latestFrom != 0 && i >= s.latestFrom:
		return s.latestTerm, true
	}
	return s.entries[i-s.first].term, true
}

// Type returns the type of entry i, which must be readable.
func (s *Stream) Type(i uint64) uint8 { return s.entries[i-s.first].kind }

// Bytes returns the size of the data of the readable entries in [lo, hi).
func (s *Stream) Bytes(lo, hi uint64) int64 {
	var total int64
	for i := max(lo, s.first); i < min(hi, s.Last()+1); i++ {
		total += int64(s.entries[i-s.first].size)
	}
	return total
}

// Age returns how far the log has grown since the oldest entry that the stream needs of it, or zero
// if there is none. The stream keeps that much of the log from being freed.
//
// A span is freed whole, and one large batch can make it most of the log. A log that is full does
// not grow, so there the streams of the oldest span count from its start.
func (s *Stream) Age() int64 {
	l, oldest := s.log, s.oldestNeeded()
	if l.Full(0) && l.vacated+1 < len(l.spans) && oldest < l.spans[l.vacated+1].start {
		oldest = l.neededFrom()
	}
	return l.end() - oldest
}

// oldestNeeded returns the position of the first entry that is above the base and not spilled, or
// else the end of the log.
func (s *Stream) oldestNeeded() int64 {
	index := s.base.Index + 1
	if s.spill.has(index) {
		index = s.spill.last + 1
	}
	if index > s.Last() {
		return s.log.end()
	}
	return s.entries[index-s.first].pos
}

// Append copies consecutive entries into the open batch. They replace everything from the first
// one's index on, which must be above the base and leave no gap.
func (s *Stream) Append(es []Entry) {
	if len(es) == 0 {
		return
	}
	s.assertLive()
	assert(s.base.Index < es[0].Index, "append at or below the base")
	assert(es[0].Index <= s.Last()+1, "append leaves a gap")
	s.entries = s.entries[:es[0].Index-s.first]
	s.cutSpill(es[0].Index)
	s.dropSpentSpill()
	for _, e := range es {
		if e.Term != s.latestTerm || s.latestFrom == 0 || e.Index < s.latestFrom {
			s.latestFrom, s.latestTerm = e.Index, e.Term
		}
	}
	s.log.appendEntries(s, es)
	s.log.list(s)
}

// SetState records the Raft state.
func (s *Stream) SetState(state State) {
	s.assertLive()
	if state != s.state {
		s.state = state
		s.log.appendRecord(recordState, 0, s.group, state.Term, state.Vote, state.Commit)
	}
}

// SetBase records a base and keeps the entries. The base may move backwards, down to First()-1.
func (s *Stream) SetBase(b Base) {
	s.assertLive()
	term, ok := s.Term(b.Index)
	assert(ok, "base outside the stream")
	assert(term == b.Term, "base's term is not its entry's")
	if b.Index < s.base.Index {
		s.log.needAll()
	}
	s.setBase(Base{b.Index, b.Term, bytes.Clone(b.Data)})
	s.dropSpentSpill()
	s.log.appendBase(recordBase, s)
}

// Forget drops the entries up to an index, or up to the base if that is lower, so that First moves
// past them. It is the remedy for a Read of such entries that ended in ErrDamaged. It writes
// nothing: the next Open finds the damage for itself.
func (s *Stream) Forget(upTo uint64) {
	if upTo = min(upTo, s.base.Index); upTo >= s.first {
		s.drop(int(upTo + 1 - s.first))
	}
}

// Reset records a base and drops all entries.
func (s *Stream) Reset(b Base) {
	s.assertLive()
	s.setSpill(nil)
	s.setBase(Base{b.Index, b.Term, bytes.Clone(b.Data)})
	s.clear()
	s.log.appendBase(recordReset, s)
}

// Remove deletes the stream. It must not be changed afterwards.
func (s *Stream) Remove() {
	s.assertLive()
	s.setSpill(nil)
	s.unlink()
	s.log.appendRecord(recordRemove, 0, s.group)
}

func (s *Stream) assertLive() { assert(!s.removed, "the stream was removed") }

// footprint bounds the size of the stream's base record.
func (s *Stream) footprint() int64 {
	if s.basePos == nowhere {
		return 0
	}
	return int64(maxOverhead + len(s.base.Data))
}

func (s *Stream) setBase(b Base) {
	s.rememberBase(b.Index)
	s.log.permanent -= s.footprint()
	s.base, s.basePos = b, s.log.openAt
	s.pruneEarlier()
	s.log.permanent += s.footprint()
	s.log.list(s)
}

func (s *Stream) clear() {
	s.first, s.termBefore, s.entries, s.earlier = s.base.Index+1, s.base.Term, nil, nil
}

func (s *Stream) unlink() {
	s.log.permanent -= s.footprint()
	s.basePos, s.removed = nowhere, true
	s.clear()
	delete(s.log.streams, s.group)
}

// drop forgets the n oldest entries.
func (s *Stream) drop(n int) {
	if n == 0 {
		return
	}
	s.first, s.termBefore, s.entries = s.first+uint64(n), s.entries[n-1].term, s.entries[n:]
	if len(s.entries) == 0 {
		s.entries = nil // a quiet group keeps no array
	}
	s.pruneEarlier()
}

// dropBefore forgets the entries that will be gone with the log before pos.
func (s *Stream) dropBefore(pos int64) {
	if s.spillSpent() {
		s.setSpill(nil)
	}
	s.drop(sort.Search(len(s.entries), func(i int) bool {
		return s.entries[i].pos >= pos || s.spill != nil && s.first+uint64(i) >= s.spill.first
	}))
}

// settle joins the entries that replay found to the base it found, and reports whether they fit.
func (s *Stream) settle() bool {
	switch s.pruneEarlier(); {
	case s.basePos == nowhere:
		return false
	case len(s.entries) == 0:
		s.clear()
	case s.base.Index < s.first-1 || s.base.Index > s.Last():
		return false
	case s.base.Index == s.first-1:
		s.termBefore = s.base.Term
	case len(s.earlier) > 0 && s.earlier[0].Index == s.first-1:
		s.termBefore = s.earlier[0].Term
	default:
		s.drop(1) // the term before it may have been freed
	}
	return true
}
