package upkeep

import (
	"errors"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyFailuresThatLastAreLoggedAndShown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log strings.Builder
		tracker := NewTracker(slog.New(slog.NewTextHandler(&log, nil)))
		fail := func(d time.Duration) {
			for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(time.Second) {
				tracker.Note("sweeping", errors.New("no broom"))
			}
		}
		want := func(warnings int, shown ...string) {
			t.Helper()
			if got := tracker.Failures(); !slices.Equal(got, shown) ||
				strings.Count(log.String(), "WARN") != warnings {
				t.Fatalf("it shows %q, and logged:\n%s", got, &log)
			}
		}
		for range 3 {
			fail(grace)
			want(0)
			tracker.Note("sweeping", nil)
		}
		fail(2 * grace)
		want(1, "sweeping: no broom")
		fail(logEvery)
		want(2, "sweeping: no broom")
		tracker.Note("sweeping", nil)
		want(2)
	})
}
