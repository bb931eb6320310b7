// Package receipts lets a leader tell what became of a call whose answer was lost, without a row in its database.
//
// Each attempt at a call has a [Ticket]. If it writes, its entry carries a receipt, and every replica keeps the
// receipts of the entries that it applies, in memory and for a while. The attempt has not been applied, and never
// will be, if all of these hold at a leader:
//
//  1. It can no longer run: the leader's term is beyond the ticket's, or the same and a [Fence] has the ticket.
//  2. The replica has applied all that was proposed before that.
//  3. It has seen every entry after the ticket's index, has forgotten no receipt as new as the ticket, and has none for it.
//
// A serial comes from a clock only so that those of different nodes are alike. A wrong clock costs proofs, and
// makes no false one. See journal/decisions/receipts.md.
package receipts

import (
	"encoding/binary"
	"iter"
	"sync"
	"sync/atomic"

	"github.com/flotilla-db/flotilla/internal/multiraft/codec"
)

// An ID names one attempt.
type ID struct {
	Origin uint64 // random, and one process's
	Serial uint64 // rises with each of its attempts, from above zero
}

// A Position is a leader's term, and an entry that was committed by then.
type Position struct{ Term, Index uint64 }

// A Ticket lets an attempt run in Term or an earlier one. Index was committed before the attempt was made.
// The zero Ticket is none.
type Ticket struct {
	ID
	Position
}

var le = binary.LittleEndian

const idSize = 16

// Append adds a receipt to a list: origin(8) serial(8) length(varint) answer.
func Append(list []byte, id ID, answer []byte) []byte {
	return codec.AppendBytes(le.AppendUint64(le.AppendUint64(list, id.Origin), id.Serial), answer)
}

func all(list []byte) iter.Seq2[ID, []byte] {
	return func(yield func(ID, []byte) bool) {
		for len(list) > idSize {
			id, d := ID{le.Uint64(list), le.Uint64(list[8:])}, codec.NewDecoder(list[idSize:])
			if answer := d.View(); !yield(id, answer) {
				return
			}
			list = d.Rest()
		}
	}
}

// maxFenced bounds a Fence. Beyond it, the outcome of an attempt in the present term stays unknown.
// It has room for all the calls that a database may have under way, several times over.
const maxFenced = 8192

// A Fence has the attempts that may no longer run in a leader's term. It is safe for concurrent use.
type Fence struct {
	any atomic.Bool
	mu  sync.Mutex
	ids map[ID]bool
}

// Add reports whether it had room.
func (f *Fence) Add(id ID) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if !f.any.Swap(true) {
		f.ids = map[ID]bool{}
	}
	if len(f.ids) < maxFenced {
		f.ids[id] = true
	}
	return f.ids[id]
}

// Empty reports whether none was added.
func (f *Fence) Empty() bool { return !f.any.Load() }

// Has reports whether the attempt was added.
func (f *Fence) Has(id ID) bool {
	if !f.any.Load() {
		return false
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.ids[id]
}
