package identity

import (
	"errors"
	"maps"
	"slices"

	"github.com/flotilla-db/flotilla/internal/multiraft/datadir"
	"github.com/flotilla-db/flotilla/internal/multiraft/witness"
)

// An operator who confirms a disk may be wrong. Its groups then go on without writes that the silent
// disks have, and Raft would overwrite those when they return. So the check is put off, not dropped.
//
// The confirmed disk declares a mark: the position that it started from. Every node that stores its
// standing stores that too, and shows it to each other disk before it listens to that one. A disk fails
// the mark if it has seen the confirmed one beyond that position, but never the mark. It belongs to the
// history that was given up, and retires, which sets all its replicas aside by a rename.

// errMarked is the reason for which such a disk retires. It begins as that of any copy which may alone have
// some acknowledged writes, so that only an operator purges its replicas.
var errMarked = errors.New(datadir.Forked + ": its groups have gone on with an older disk, which an operator confirmed")

// maxMarks bounds those that a disk declares. The oldest goes first.
const maxMarks = 32

// marks are those that this disk declares.
type marks struct {
	s   *Self
	own []witness.Mark
	// sharedAt is the position at which the last of them was declared to be shared, in this boot.
	sharedAt uint64
}

func (ms *marks) add() {
	from := witness.Standing{Incarnation: ms.s.Incarnation(), Boot: ms.s.boot, Position: ms.s.history.Position}
	ms.own = append(ms.own[max(0, len(ms.own)+1-maxMarks):], witness.Mark{Standing: from})
	ms.s.changed = true
}

// Confirmation returns the boot of the disk's last mark, or zero, and whether that is this boot.
func (s *Self) Confirmation() (boot uint64, current bool) {
	if own := s.marks.own; len(own) > 0 {
		boot = own[len(own)-1].Boot
	}
	return boot, boot == s.boot
}

func hasMark(marks []witness.Mark, m witness.Mark) bool {
	return slices.ContainsFunc(marks, func(other witness.Mark) bool { return other.Standing == m.Standing })
}

// share takes the last position that the keepers have, and returns the last that may count.
//
// A mark is shared, and so binds others, only once the keepers have it. Or this disk could be restored to
// before it unnoticed, and one node that had heard of it would retire all the rest. Nothing that follows a
// mark counts until they have that news too.
func (ms *marks) share(kept uint64) uint64 {
	if len(ms.own) == 0 || ms.s.keepers.need(ms.s.keepers.list) == 0 {
		return kept
	}
	for i := range ms.own {
		if m := &ms.own[i]; !m.Shared && kept > m.Position {
			m.Shared, ms.s.changed, ms.sharedAt = true, true, ms.s.sealed.Position+1
			ms.s.recheck(func(other *Peer) bool { return !other.checked })
		}
	}
	if kept < ms.sharedAt {
		return 0
	}
	return kept
}

// outranks reports whether an objection must pass this disk's marks before it counts. Until another disk
// has gone along with it, this one gives way: to confirm one node by mistake must not retire all others.
func (ms *marks) outranks() bool {
	return slices.ContainsFunc(ms.own, func(m witness.Mark) bool { return m.Shared })
}

// recheck stops listening to some peers until they have answered a frame that has all marks in it.
func (s *Self) recheck(which func(*Peer) bool) {
	for _, p := range s.peers {
		if which(p) {
			p.checked, p.nonce, p.ping = false, s.draw(), true
		}
	}
}

// held returns those that a disk must pass before this node listens to it.
func (ms *marks) held() (marks []witness.Mark) {
	marks = slices.Clone(ms.own)
	for _, p := range ms.s.peers {
		for _, incarnation := range slices.Sorted(maps.Keys(p.declared)) {
			marks = append(marks, p.declared[incarnation].Marks...)
		}
	}
	marks = slices.DeleteFunc(marks, func(m witness.Mark) bool { return !m.Shared })
	return marks
}

// fails is the check that was skipped.
func (s *Self) fails(m witness.Mark) bool {
	return slices.ContainsFunc(s.peers, func(p *Peer) bool {
		seen := p.declared[m.Incarnation].Marks
		dropped := len(seen) == maxMarks && seen[0].Position > m.Position
		return p.record.Of(m.Incarnation).Position > m.Position && !hasMark(seen, m) && !dropped
	})
}

// contests reports whether this disk fails one of a sender's marks, but has followed another confirmation of the
// same disk, which the sender may fail in its turn. Of two such histories, the one that is being served stays.
func (s *Self) contests(shown []witness.Mark) bool {
	return slices.ContainsFunc(shown, func(m witness.Mark) bool {
		rival := func(own witness.Mark) bool { return own.Position >= m.Position || own.Shared && !hasMark(shown, own) }
		return s.fails(m) && slices.ContainsFunc(s.peers, func(p *Peer) bool {
			return slices.ContainsFunc(p.declared[m.Incarnation].Marks, rival)
		})
	})
}
