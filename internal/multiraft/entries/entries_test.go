package entries

import (
	"math"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/flotilla-db/flotilla/internal/pages"
)

func pieceOf(term uint64, kind Kind, number uint64, data string) *pb.Entry {
	return New(0, term, pb.EntryNormal, AppendPiece(nil, kind, number, time.Time{}, []byte(data)))
}

func TestAssembler(t *testing.T) {
	type log = []*pb.Entry
	begun, config := pieceOf(1, More, 0, "a"), New(0, 1, pb.EntryConfChangeV2, []byte("?"))
	mark := pieceOf(1, Mark, 0, "")
	for name, c := range map[string]struct {
		log        log
		want       string
		unfinished bool
	}{
		"one piece":   {log{pieceOf(1, Last, 0, "a")}, "a;", false},
		"three":       {log{begun, pieceOf(1, More, 1, "b"), pieceOf(1, Last, 2, "c")}, "abc;", false},
		"unfinished":  {log{begun, config}, "", true},
		"marked":      {log{begun, mark, pieceOf(1, Last, 1, "b")}, "mark;ab;", false},
		"begun again": {log{begun, pieceOf(1, Last, 0, "x")}, "x;", false},
		"new leader":  {log{begun, New(0, 2, pb.EntryNormal, nil)}, "", false},
		"other term":  {log{begun, pieceOf(2, Last, 1, "b")}, "error;", false},
		"gap":         {log{begun, pieceOf(1, Last, 2, "c")}, "error;", true},
		"no piece":    {log{pieceOf(1, Mark+1, 0, "")}, "error;", false},
	} {
		var a Assembler
		var got string
		for _, entry := range c.log {
			switch delta, mark, err := a.Add(entry); {
			case err != nil:
				got += "error;"
			case mark:
				got += "mark;"
			case len(delta.First) > 0:
				got += string(delta.First) + string(slices.Concat(delta.Rest...)) + ";"
			}
		}
		if got != c.want || a.InUnit() != c.unfinished {
			t.Errorf("%s: got %q and unfinished is %v", name, got, a.InUnit())
		}
	}
}

// run returns the entries in [lo, hi), each of size bytes.
func run(lo, hi, term uint64, size int) (entries []*pb.Entry) {
	for index := lo; index < hi; index++ {
		entries = append(entries, New(index, term, pb.EntryNormal, make([]byte, size)))
	}
	return entries
}

func TestOverwritingLeavesSlicesAlone(t *testing.T) {
	var tail Tail
	tail.Append(run(5, 9, 2, 10), 1)
	held := tail.Slice(5, 9, math.MaxUint64)
	tail.Append(run(7, 8, 3, 1), 2)
	if held[2].GetTerm() != 2 {
		t.Error("a slice changed after it was handed out")
	}
	if tail.Len() != 3 || tail.Bytes() != 21 || tail.Term(0) != 1 || tail.Term(3) != 3 {
		t.Errorf("after overwriting the end: %+v", tail)
	}
	if tail.Append(run(4, 5, 4, 2), 0); tail.Len() != 1 || tail.Bytes() != 2 || tail.Term(0) != 0 {
		t.Errorf("after overwriting all: %+v", tail)
	}
}

func TestSliceHasAtLeastOneEntry(t *testing.T) {
	var tail Tail
	tail.Append(run(1, 5, 1, 10), 0)
	for most, want := range map[uint64]int{0: 1, 19: 1, 20: 2, 100: 3} {
		if got := tail.Slice(2, 5, most); len(got) != want || got[0].GetIndex() != 2 {
			t.Errorf("within %d bytes: %v", most, got)
		}
	}
}

func TestTrim(t *testing.T) {
	var tail Tail
	tail.Append(run(1, 11, 2, 10), 1)
	if tail.Trim(10, 8); tail.Len() != 8 || tail.Term(0) != 2 {
		t.Errorf("kept %d for 8, after term %d", tail.Len(), tail.Term(0))
	}
	if tail.Trim(5, 0); tail.Len() != 5 {
		t.Errorf("kept %d of the 5 entries after the index", tail.Len())
	}
	tail.Append(run(11, 14, 2, 1<<20), 2)
	if tail.Trim(13, 100); tail.Len() != 1 || tail.Bytes() != 1<<20 {
		t.Errorf("kept %d large entries, %d bytes", tail.Len(), tail.Bytes())
	}
}

func TestFreeSparesWhatOthersMayHaveKept(t *testing.T) {
	large := string(make([]byte, pages.MaxCopied+1))
	for name, entry := range map[string]*pb.Entry{
		"first piece": pieceOf(1, More, 0, "a"),
		"last piece":  pieceOf(1, Last, 1, "a"),
		"mark":        pieceOf(1, Mark, 0, ""),
		"large":       pieceOf(1, Last, 0, large),
		"empty":       New(0, 1, pb.EntryNormal, nil),
		"config":      New(0, 1, pb.EntryConfChangeV2, pieceOf(1, Last, 0, "a").Data),
	} {
		if Free(entry); entry.Term == nil {
			t.Errorf("%s was freed", name)
		}
	}
}

func TestAFreedEntryCannotBeApplied(t *testing.T) {
	entry := pieceOf(1, Last, 0, "a")
	Free(entry)
	defer func() {
		if recover() == nil {
			t.Error("it was taken for an empty one")
		}
	}()
	new(Assembler).Add(entry)
}
