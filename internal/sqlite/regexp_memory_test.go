package sqlite

import (
	"strings"
	"testing"

	"github.com/flotilla-db/flotilla/internal/memory"
)

func TestALargePatternBorrowsItsMemory(t *testing.T) {
	node := memory.NewAccount(3 << 30)
	c, err := Open(new(memFile), Options{MemoryLimit: 64 << 20, Pool: &Pool{Size: 1 << 30, Node: node}})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	large := "SELECT 'a' REGEXP '" + strings.Repeat("(?:a?){1000}", 9) + "'"
	if run(t, c, large) != 1 || node.Entries()[0] != 0 {
		t.Errorf("it does not match, or %d bytes stay lent", node.Entries()[0])
	}
	node.Book(1 << 30)
	run(t, c, `SELECT 'a' REGEXP '^[\pL.+-]{1,64}@[\w.-]{1,255}$'`)
	if err := c.Query(large, nil, nil); err != ErrNoMemory {
		t.Errorf("without room it got %v", err)
	}
}
