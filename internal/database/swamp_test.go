package database

import (
	"testing"
	"testing/synctest"

	"github.com/flotilla-db/flotilla/internal/overload"
)

type swampedHost struct{ *fakeHost }

func (swampedHost) Swamped() bool { return true }

// No call waits for its turn here. They all wait for the rounds to commit them.
func TestASwampedNodeRefusesAllButEachDatabasesShare(t *testing.T) {
	const databases, each = 8, 2 * overload.SwampedCalls / 8
	for swamped, want := range map[bool]int{false: 0, true: overload.SwampedCalls} {
		synctest.Test(t, func(t *testing.T) {
			h := newFake(t, Options{})
			if swamped {
				h.putBehind(swampedHost{h})
			}
			h.set(func() { h.paused = true })
			refused := func(group uint64) bool {
				before := h.m.Overloads()
				h.submit(Call{Group: group, Body: body("", "CREATE TABLE IF NOT EXISTS t(a)", closeStream)})
				synctest.Wait()
				return h.m.Overloads() > before
			}
			got := 0
			for i := range uint64(databases * each) {
				if refused(1 + i%databases) {
					got++
				}
			}
			if got != want {
				t.Errorf("swamped %v: %d calls were refused, want %d", swamped, got, want)
			}
			if refused(databases + 1) {
				t.Errorf("swamped %v: a quiet database was refused", swamped)
			}
			h.set(func() { h.paused = false })
		})
	}
}
