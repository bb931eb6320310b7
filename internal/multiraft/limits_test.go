package multiraft

import (
	"testing"

	"github.com/flotilla-db/flotilla/internal/memory"
)

// Loans stay, however much the other shares grow afterwards, and pending changes stay for a while. So these must fit,
// whichever come first.
func TestTheEnginesSharesFitTheNodeBesideAllThatItLends(t *testing.T) {
	const node, largestWrite = 3 << 30, 768 << 20
	l := Limits{Memory: node}.withDefaults(1 << 40)
	for first := int64(0); first <= l.Pending; first += l.Pending / 16 {
		account := memory.NewAccount(node)
		account.SetPending(first)
		for account.Borrow(0, 64<<10) {
		}
		_, hard := account.SetPending(first)
		pending := max(first, min(max(hard, l.Pending/2), l.Pending))
		if shares := pending + l.Queued + l.Kept + account.Entries()[0] + largestWrite; shares > node {
			t.Errorf("after %d MiB were pending they come to %d MiB, on a node of %d", first>>20, shares>>20, node>>20)
		}
	}
}
