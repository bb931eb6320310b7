package database

import "testing"

type interactiveHost struct{ engine }

func (interactiveHost) Interactive() bool { return true }

func TestRoundsAreBriefBesideATransactionUntilTurnsRunLate(t *testing.T) {
	plain, beside := &Manager{host: new(fakeHost)}, &Manager{host: interactiveHost{}}
	if plain.inlineTimeAt(0) != inlineTime || beside.inlineTimeAt(0) != briefInlineTime || beside.inlineTimeAt(promptLag) != inlineTime {
		t.Error(plain.inlineTimeAt(0), beside.inlineTimeAt(0), beside.inlineTimeAt(promptLag))
	}
}
