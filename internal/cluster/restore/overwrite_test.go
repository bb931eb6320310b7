package restore

import (
	"errors"
	"fmt"
	"testing"

	"github.com/flotilla-db/flotilla/internal/backup"
	"github.com/flotilla-db/flotilla/internal/cluster/outcome"
)

func TestAnOrderIsNeverMadeTwice(t *testing.T) {
	var last receipt
	first := order{ID: "0", Since: 9}
	for i := range uint64(2 * receiptsKept) {
		next := receipt{Order: fmt.Sprint(i), Undo: backup.Bookmark{Group: 1, Index: 9 + i}.String()}
		if _, made, _ := (order{ID: next.Order, Since: 9 + i}).madeBefore(last); made {
			t.Fatalf("order %d is new, and taken for made", i)
		}
		last = next.after(last)
		done, made, err := first.madeBefore(last)
		if known := i <= receiptsKept; !made || known != (done.Undo == "0000000000000001-9") || known == errors.Is(err, outcome.ErrUnknown) {
			t.Fatalf("the first order, after %d others: %+v, %v, %v", i, done, made, err)
		}
	}
}
