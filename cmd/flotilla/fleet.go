package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"syscall"

	"github.com/flotilla-db/flotilla/internal/client"
)

// A fleetJob does one thing to many databases, a few at a time.
type fleetJob[T any] struct {
	label    string
	parallel int
	quiet    bool                                                  // no progress bar
	work     func(ctx context.Context, database string) (T, error) // runs concurrently
	collect  func(database string, result T) error                 // runs in order of names
}

// run names each database that fails and goes on with the rest. It returns how many failed, and
// an error only if the job had to stop.
func (j fleetJob[T]) run(ctx context.Context, r *remote, names []string) (failed int, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	pending := j.start(ctx, names)
	defer func() {
		cancel()
		for next := range pending {
			<-next // so that every worker has removed its partial file
		}
	}()
	bar := newProgress(r.errs)
	defer bar.clear()
	for i, name := range names {
		next, ok := <-pending
		if !ok {
			return failed, ctx.Err()
		}
		o := <-next
		if o.err == nil {
			o.err = j.collect(name, o.result)
		}
		if ctx.Err() != nil || failsEverywhere(o.err) {
			return failed, fmt.Errorf("stopped at %s, %s of %s: %w",
				name, formatCount(i+1), formatCount(len(names)), cmp.Or(o.err, ctx.Err()))
		}
		if o.err != nil {
			failed++
			bar.clear()
			fmt.Fprintf(r.errs, "%s: %s\n", name, printable(o.err.Error()))
		}
		if !j.quiet {
			bar.show(j.label, i+1, len(names))
		}
	}
	return failed, nil
}

type fleetOutcome[T any] struct {
	result T
	err    error
}

// start returns the outcomes to come, in order. Workers run a bounded way ahead of the reader.
func (j fleetJob[T]) start(ctx context.Context, names []string) <-chan chan fleetOutcome[T] {
	slots := make(chan struct{}, max(j.parallel, 1))
	pending := make(chan chan fleetOutcome[T], 4*cap(slots))
	go func() {
		defer close(pending)
		for _, name := range names {
			if ctx.Err() != nil {
				return
			}
			next := make(chan fleetOutcome[T], 1)
			pending <- next
			slots <- struct{}{}
			go func() {
				result, err := j.work(ctx, name)
				<-slots
				next <- fleetOutcome[T]{result, err}
			}()
		}
	}()
	return pending
}

func failsEverywhere(err error) bool {
	return errors.Is(err, syscall.ECONNREFUSED) || errors.Is(err, syscall.ENOSPC) ||
		errors.Is(err, client.ErrTimeout) ||
		client.HasStatus(err, http.StatusUnauthorized) ||
		client.HasStatus(err, http.StatusForbidden)
}

// someFailed turns a count of failed databases into the command's error.
func someFailed(failed, total int) error {
	if failed == 0 {
		return nil
	}
	return exitError{exitPartial,
		fmt.Errorf("%s of %s failed", formatCount(failed), plural(total, "database"))}
}

// allDatabases returns the name of every database, in order.
func (r *remote) allDatabases(ctx context.Context) ([]string, error) {
	entries, err := r.List(ctx)
	names := make([]string, len(entries))
	for i, entry := range entries {
		names[i] = entry.Name
	}
	return names, err
}
