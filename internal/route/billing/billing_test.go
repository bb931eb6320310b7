package billing

import (
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/database"
)

// BenchmarkAnswered has a node forward 10,000 calls a second.
func BenchmarkAnswered(b *testing.B) {
	var book Book
	reply := database.Reply{Bill: database.Bill{Due: true, RowsWritten: 2}}
	for i := uint64(0); b.Loop(); i++ {
		book.Answered(database.Origin{Node: "n1", Attempt: i}, 1, &reply, time.Duration(i)*100*time.Microsecond)
	}
}

func TestAVerdictOutlastsARestartOfBothNodes(t *testing.T) {
	restart := func(b *Book) *Book {
		next := new(Book)
		if err := next.Load(b.Save()); err != nil {
			t.Fatal(err)
		}
		return next
	}
	leader, entry := new(Book), new(Book)
	lost := database.Reply{Status: database.Unknown, Bill: database.Bill{Due: true, RowsWritten: 2}}
	leader.Answered(database.Origin{Node: "entry", Attempt: 7}, 1, &lost, time.Hour)
	entry.Owe("leader", Verdict{Attempt: 7, Stands: true})
	leader, entry = restart(leader), restart(entry)
	leader.Hear("entry", entry.Owed()["leader"])
	if got := leader.TakeCorrections()[1]; got != (database.Usage{RowsWritten: 2}) {
		t.Errorf("it counts %+v", got)
	}
}
