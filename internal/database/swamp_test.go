package database

import (
	"testing"
	"testing/synctest"
)

type swampedHost struct{ *fakeHost }

func (swampedHost) Swamped() bool { return true }

// No call waits for its turn here. They all wait for the rounds to commit them.
func TestASwampedNodeRefusesAllButEachDatabasesShare(t *testing.T) {
	const databases, each = 8, 2 * swampedCalls / 8
	for swamped, want := range map[bool]int{false: 0, true: swampedCalls} {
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

func TestADatabasesShareFillsItsTurnsUnlessThereAreMany(t *testing.T) {
	for databases, want := range map[int64]int64{1: 512, 8: 64, 80: 16, 400: 3, 1200: 1, 6000: 1} {
		if got := shareOf(512, databases); got != want {
			t.Errorf("each of %d may have %d calls, want %d", databases, got, want)
		}
	}
}
