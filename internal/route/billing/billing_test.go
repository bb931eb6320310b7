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
