package multiraft

import (
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
)

const entryFormat = 1

// piece is the content of an ordinary log entry. A delta is a unit of one or more pieces,
// numbered from zero, so that a large one blocks neither the log nor a link.
type piece struct {
	kind   pieceKind
	number uint64
	// wall is the leader's clock, in Unix milliseconds. Nothing may depend on it being right.
	wall int64
	data []byte
}

type pieceKind uint64

const (
	pieceMore pieceKind = iota // more of the unit follows
	pieceLast                  // the unit takes effect
	pieceMark                  // not part of any unit: every replica hashes its file here
)

func appendPiece(b []byte, kind pieceKind, number uint64, wall time.Time, data []byte) []byte {
	b = appendUints(b, entryFormat, uint64(kind), number, uint64(wall.UnixMilli()))
	return append(b, data...)
}

func decodePiece(b []byte) (piece, error) {
	d := decoder{rest: b}
	d.expectFormat(entryFormat)
	p := piece{kind: pieceKind(d.uint()), number: d.uint(), wall: d.int()}
	if p.kind > pieceMark {
		d.fail(errMalformed)
	}
	p.data = d.rest
	return p, d.err
}

// unit is a delta as its entries carried it. Joining a large one would hold up the loop.
type unit struct {
	first []byte
	rest  [][]byte
}

// assembler turns committed entries back into deltas.
type assembler struct {
	// pieces is the unfinished unit, all from term. Its leader either finishes it or starts
	// another; an entry of a later term shows that it never will.
	pieces [][]byte
	term   uint64
	// entries are all those since the unit began, of whatever kind.
	entries []*pb.Entry
}

func (a *assembler) inUnit() bool { return len(a.pieces) > 0 }

// add takes the next entry. It returns the delta that the entry completes, if any, and whether
// the entry is a mark.
func (a *assembler) add(entry *pb.Entry) (delta unit, mark bool, err error) {
	delta, mark, err = a.assemble(entry)
	if a.inUnit() {
		a.entries = append(a.entries, entry)
	} else {
		a.entries = nil
	}
	return delta, mark, err
}

func (a *assembler) assemble(entry *pb.Entry) (delta unit, mark bool, err error) {
	if entry.GetTerm() != a.term {
		*a = assembler{term: entry.GetTerm()}
	}
	if entry.GetType() != pb.EntryNormal || len(entry.Data) == 0 {
		return unit{}, false, nil
	}
	p, err := decodePiece(entry.Data)
	if err != nil || p.kind == pieceMark {
		return unit{}, err == nil, err
	}
	if p.number == 0 {
		a.pieces = nil
	}
	switch {
	case p.number != uint64(len(a.pieces)):
		return unit{}, false, errMalformed
	case p.kind == pieceMore:
		a.pieces = append(a.pieces, p.data)
		return unit{}, false, nil
	case p.number == 0:
		return unit{first: p.data}, false, nil
	}
	delta = unit{a.pieces[0], append(a.pieces[1:], p.data)}
	a.pieces = nil
	return delta, false, nil
}
