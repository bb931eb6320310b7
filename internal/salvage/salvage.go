// Package salvage turns a stopped node's data directory into plain SQLite files, whatever state the
// directory is in. It never changes the directory, and never replaces a file.
//
// A replica's file is copied, the deltas in its log are applied to the copy, and the result is
// hashed and compared with the checksum in the last of them. Only a copy that passes, from a sound
// log, lies at the top of the output. All others lie in folders that say what they are.
package salvage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"sync"

	"github.com/flotilla-db/flotilla/internal/disk"
)

// Options adds what only SQLite knows. The zero value takes databases for plain bytes.
type Options struct {
	// Empty is what to write for a database of no bytes.
	Empty []byte
	// Check judges the contents of a file, given its path in the output.
	Check func(path string) error
	// Holds reads them from a copy of the root database, given its path in the output.
	Holds func(path string) ([]string, error)
	// Withdrawn does the same for the names of those migrations.
	Withdrawn func(path string) ([]string, error)
	// Shards does the same for the groups of the directory's parts.
	Shards func(path string) ([]uint64, error)
	// NotesPasts reads from it whether those note every database whose past is unknown.
	NotesPasts func(path string) (bool, error)
	// Listing reads a copy of one of those.
	Listing func(path string) (Listing, error)
	// Workers is how many replicas are worked on at once. With zero, no goroutine is started.
	Workers int
	// Progress is called after each replica, one call at a time.
	Progress func(done, total int)
}

// Run salvages the data directory at the root of from into to, which must be empty but for what an
// interrupted run has left. What is wrong with the data is in the report.
// An error means that there is no output to speak of.
func Run(ctx context.Context, from, to disk.FS, o Options) (*Report, error) {
	found, err := surveyOf(from)
	if err != nil {
		return nil, err
	}
	out, err := newOutput(to)
	if err != nil {
		return nil, err
	}
	s := &salvager{Options: o, from: from, out: out}
	copies, err := s.all(ctx, found.replicas)
	if err != nil {
		return nil, errors.Join(err, to.RemoveAll(workDir))
	}
	s.readSystem(copies)
	markDeleted(copies)
	report := &Report{Copies: name(copies), Problems: found.problems}
	root := chooseRoot(report.roots(Input{}))
	report.Holds, report.Withdrawn = root.Holds, root.Withdrawn
	report.markKnownPasts(*report)
	return report, out.finish(report)
}

type salvager struct {
	Options
	from disk.FS
	out  *output
	// logs is held to prepare a read, since a log belongs to one goroutine at a time.
	logs sync.Mutex
}

func (s *salvager) all(ctx context.Context, replicas []replica) ([]Copy, error) {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	copies := make([][]Copy, len(replicas))
	var mu sync.Mutex
	next, done := 0, 0
	work := func() {
		mu.Lock()
		defer mu.Unlock()
		for next < len(replicas) && ctx.Err() == nil {
			i := next
			next++
			mu.Unlock()
			var err error
			if copies[i], err = s.salvage(replicas[i]); err != nil {
				stop(fmt.Errorf("writing a copy of %s: %w", replicas[i].dir, err))
			}
			mu.Lock()
			if done++; s.Progress != nil {
				s.Progress(done, len(replicas))
			}
		}
	}
	var wg sync.WaitGroup
	for range s.Workers - 1 {
		wg.Go(work)
	}
	work()
	wg.Wait()
	return slices.Concat(copies...), context.Cause(ctx)
}

// name gives each copy a path of its own, and sorts them by it.
func name(copies []Copy) []Copy {
	plain := func(c *Copy) string { return path.Join(c.folder(), c.Name+suffix) }
	published := map[[2]string]bool{}
	for _, c := range copies {
		if c.Kind == Committed || c.Kind == Quarantined {
			published[[2]string{c.SetAside, c.Name}] = true
		}
	}
	claims := map[string]int{}
	for i := range copies {
		c := &copies[i]
		if c.Kind == Unpublished && !published[[2]string{c.SetAside, c.Name}] {
			c.Kind, c.Presumed = Committed, true // the client may well have been told that it exists
		}
		claims[plain(c)]++
	}
	for i := range copies {
		c := &copies[i]
		if c.tempChanges != "" {
			c.Changes = path.Join(c.SetAside, changesFolder, path.Base(c.Source))
		}
		switch {
		case c.temp == "":
		case claims[plain(c)] == 1:
			c.Path = plain(c)
		default:
			if c.Kind == Committed || c.Kind == Unconfirmed {
				c.fault(errors.New("another database here has its name; one of them was deleted"))
			}
			c.Path = path.Join(c.folder(), fmt.Sprint(path.Base(c.Source), ".", i), c.Name+suffix)
		}
	}
	slices.SortStableFunc(copies, func(a, b Copy) int {
		return cmp.Or(strings.Compare(a.folder(), b.folder()), strings.Compare(a.Name, b.Name))
	})
	return copies
}
