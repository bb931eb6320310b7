// Package entries owns a group's log entries while they are in memory: the pieces into which a
// delta is cut, the [Assembler] that joins them again, and the [Tail] that Raft reads.
//
// A delta comes out of the assembler whole or not at all, and a slice that the tail has handed out
// never changes, though an entry that it has dropped may be freed.
package entries

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/flotilla-db/flotilla/internal/buffers"
	"github.com/flotilla-db/flotilla/internal/multiraft/codec"
	"github.com/flotilla-db/flotilla/internal/pages"
	"github.com/flotilla-db/flotilla/internal/raftlog"
)

// New makes an entry and all that its fields point to in one allocation.
func New(index, term uint64, kind pb.EntryType, data []byte) *pb.Entry {
	box := &struct {
		entry       pb.Entry
		index, term uint64
		kind        pb.EntryType
	}{index: index, term: term, kind: kind}
	entry := &box.entry
	entry.Index, entry.Term, entry.Type, entry.Data = &box.index, &box.term, &box.kind, data
	return entry
}

// Compact returns entries with the same data, made by [New]. Those that Raft makes are four objects
// each, and a collection costs by the object.
func Compact(entries []*pb.Entry) []*pb.Entry {
	compact := make([]*pb.Entry, len(entries))
	for i, entry := range entries {
		compact[i] = New(entry.GetIndex(), entry.GetTerm(), entry.GetType(), entry.Data)
	}
	return compact
}

// Data decodes the data of an entry into memory that [Free] can take back.
func Data(d *codec.Decoder) []byte {
	if data := d.View(); len(data) > 0 {
		return buffers.Clone(data)
	}
	return nil
}

// Free lets an entry's data be used again, unless an [Assembler] or a [pages.Store] may have kept
// it. The caller must hold the only other reference. The entry is left without its term, so that an
// attempt to send, log or apply it panics.
func Free(entry *pb.Entry) {
	if entry.GetType() != pb.EntryNormal || len(entry.Data) > pages.MaxCopied {
		return
	}
	if p, err := decodePiece(entry.Data); err == nil && p.kind == Last && p.number == 0 {
		buffers.Free(entry.Data)
		entry.Term, entry.Data = nil, nil
	}
}

// DataBytes sums the sizes of the entries' data.
func DataBytes(entries []*pb.Entry) (n int) {
	for _, entry := range entries {
		n += len(entry.Data)
	}
	return n
}

// A Demand is what some deltas ask of the disk: the largest size that one gives its file, and the most
// that one needs beside that, for the pages that it rewrites.
type Demand struct{ Size, Rewrites int64 }

// DemandOf returns that of the deltas which begin in the entries, if any does.
func DemandOf(entries []*pb.Entry) (d Demand, found bool) {
	for _, entry := range entries {
		if entry.GetType() != pb.EntryNormal || len(entry.Data) == 0 {
			continue
		}
		if p, err := decodePiece(entry.Data); err == nil && p.number == 0 && len(p.data) > 0 {
			after, ok := pages.SizeAfter(p.data)
			d, found = Demand{max(d.Size, after), max(d.Rewrites, pages.Rewrites(p.data))}, found || ok
		}
	}
	return d, found
}

// FromLog converts what was read from the log.
func FromLog(entries []raftlog.Entry) []*pb.Entry {
	converted := make([]*pb.Entry, len(entries))
	for i, entry := range entries {
		converted[i] = New(entry.Index, entry.Term, pb.EntryType(entry.Type), entry.Data)
	}
	return converted
}
