// Package commit is a committed change to a database, as its consumers see it: whole, and without the
// entries that carried it or those that changed no byte.
//
// A change is joined to the one before it, and not to the entry before it. So an election, which takes an
// index, leaves nothing for a consumer to keep.
package commit

import (
	"bufio"
	"encoding/binary"
	"io"
	"iter"
	"net"
	"slices"

	"github.com/flotilla-db/flotilla/internal/buffers"
	"github.com/flotilla-db/flotilla/internal/pages"
)

// A Position is an entry of a group's log, and the file as that leaves it.
type Position struct {
	Term, Index uint64
	// Time is a leader's clock as it applied the entry, in Unix microseconds, or zero. For one that is read
	// from a log it is the entry's own stamp: the millisecond in which the round that proposed it began.
	Time int64
	File pages.Version
	// Changed is the index of the last change up to here. File alone would hide changes that undo each
	// other. It is zero if there has been none since the group was founded, or none that was recorded.
	Changed uint64
}

// A Change is all that one call has committed.
type Change struct {
	// Position is that of the entry which completed it.
	Position
	// Delta is for package pages. Rest continues one that came in pieces.
	Delta []byte
	Rest  [][]byte
}

// A Run is changes to one database, each made to the file that the one before has left. It is encoded as
//
//	for each change: term, index, time and the delta's length (varints), then the delta
type Run struct {
	Group uint64
	Name  string
	// From is where it starts, and To the position of its last change.
	From, To Position
	// Size is the length of its encoding.
	Size int64

	closed [][]byte
	open   []byte
	// own is the memory of those that it has copied into.
	own [][]byte
}

// chunk is the most that a run sets aside for changes to come.
const chunk = 32 << 10

// NewRun returns a run with no changes yet.
func NewRun(group uint64, name string, from Position) *Run {
	return &Run{Group: group, Name: name, From: from, To: from}
}

// Add appends a change. Like a pages.Store it copies a small delta, and keeps the memory of a large one.
func (r *Run) Add(c Change) {
	size := len(c.Delta)
	for _, piece := range c.Rest {
		size += len(piece)
	}
	copied := len(c.Rest) == 0 && size <= pages.MaxCopied
	need := 4 * binary.MaxVarintLen64
	if copied {
		need += size
	}
	if cap(r.open)-len(r.open) < need { // append would copy all that is there, again and again
		r.closed, r.open = append(r.closed, r.open), buffers.Make(max(need, int(min(r.Size, chunk))))
		r.own = append(r.own, r.open)
	}
	before := len(r.open)
	for _, n := range [...]uint64{c.Term, c.Index, uint64(c.Time), uint64(size)} {
		r.open = binary.AppendUvarint(r.open, n)
	}
	r.To, r.Size = c.Position, r.Size+int64(len(r.open)-before+size)
	if copied {
		r.open = append(r.open, c.Delta...)
	} else {
		r.closed, r.open = append(append(r.closed, r.open, c.Delta), c.Rest...), nil
	}
}

// Free gives up the changes, whose memory would be a third of a busy leader's garbage. No Reader may be used afterwards.
func (r *Run) Free() {
	for _, b := range r.own {
		buffers.Free(b)
	}
	r.closed, r.open, r.own = nil, nil, nil
}

// Reader returns the run's encoding.
func (r *Run) Reader() io.Reader {
	return new(net.Buffers(append(slices.Clone(r.closed), r.open)))
}

// Decode yields the changes of an encoded run, which the caller may keep. It trusts its input, and stops
// after the first error.
func Decode(encoded io.Reader) iter.Seq2[Change, error] {
	return func(yield func(Change, error) bool) {
		for r := bufio.NewReader(encoded); ; {
			if _, err := r.Peek(1); err == io.EOF {
				return
			}
			if c, err := decodeChange(r); !yield(c, err) || err != nil {
				return
			}
		}
	}
}

func decodeChange(r *bufio.Reader) (c Change, err error) {
	var time, size uint64
	for _, n := range [...]*uint64{&c.Term, &c.Index, &time, &size} {
		if *n, err = binary.ReadUvarint(r); err != nil {
			return c, err
		}
	}
	c.Time, c.Changed, c.Delta = int64(time), c.Index, make([]byte, size)
	if _, err = io.ReadFull(r, c.Delta); err == nil {
		c.File, err = pages.VersionAfter(c.Delta, nil)
	}
	return c, err
}
