package main

import (
	"context"
	"fmt"
	"sync"

	"github.com/flotilla-db/flotilla/internal/client"
)

// A copySummary counts what became of the databases of an export or import.
type copySummary struct {
	Copied  int   `json:"copied"`
	Present int   `json:"present"` // an earlier run had copied them
	Skipped int   `json:"skipped"`
	Unknown int   `json:"unknown"` // they may have been copied
	Failed  int   `json:"failed"`  // they were not copied, whether tried or not
	Bytes   int64 `json:"bytes"`
}

// copyAll copies databases a few at a time. The summary is exact also when there is an error.
func (r *remote) copyAll(
	ctx context.Context, label string, names []string, parallel int,
	copyOne func(ctx context.Context, name string) (copySummary, error),
) (copySummary, error) {
	var mu sync.Mutex
	var s copySummary
	failed, err := fleetJob[struct{}]{
		label: label, parallel: parallel,
		// Counting is not left to collect, which misses the work under way when a job stops.
		work: func(ctx context.Context, name string) (struct{}, error) {
			one, err := copyOne(ctx, name)
			mu.Lock()
			defer mu.Unlock()
			if err == nil {
				s.Copied += one.Copied
				s.Present += one.Present
				s.Skipped += one.Skipped
				s.Bytes += one.Bytes
			} else if client.Uncertain(err) {
				s.Unknown++
			}
			return struct{}{}, err
		},
		collect: func(string, struct{}) error { return nil },
	}.run(ctx, r, names)
	s.Failed = len(names) - s.Copied - s.Present - s.Skipped - s.Unknown
	if err == nil {
		return s, someFailed(failed, len(names))
	}
	if s.Unknown > 0 && !client.Uncertain(err) { // the job stopped at another database than those
		err = fmt.Errorf("%w\nOUTCOME_UNKNOWN: %s may have been copied",
			err, plural(s.Unknown, "database"))
	}
	return s, err
}

// sentence returns a sentence about some databases to append to a summary, unless there are none.
func sentence(databases int, format string) string {
	if databases == 0 {
		return ""
	}
	return " " + fmt.Sprintf(format, plural(databases, "database")) + "."
}
