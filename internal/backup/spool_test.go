package backup

import (
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/flotilla-db/flotilla/internal/backup/store"
	"github.com/flotilla-db/flotilla/internal/commit"
	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/pages"
)

type countsListings struct {
	store.Store
	listings int
}

func (c *countsListings) List(ctx context.Context, prefix string) ([]store.Item, error) {
	c.listings++
	return c.Store.List(ctx, prefix)
}

func newSpool(a Catalog) *Spool {
	return a.Spool("n1", SpoolDisk{FS: disk.NewMem(nil), Pacer: pages.FlatOut{}, Guard: func(w io.Writer) io.Writer { return w }})
}

func TestABacklogTakesOneListing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newCatalog(t)
		counted := &countsListings{Store: a.store}
		a.store = counted
		s := newSpool(a)
		var backlog []*Pack
		for range 5 {
			p, err := s.Add(nil)
			must(t, err)
			backlog = append(backlog, p)
			time.Sleep(4 * time.Second)
		}
		for _, p := range backlog {
			_, err := s.Upload(t.Context(), p)
			must(t, err)
		}
		if counted.listings != 1 {
			t.Errorf("it took %d", counted.listings)
		}
	})
}

// packOf makes one with a change of each group from 1 to count.
func packOf(t *testing.T, s *Spool, count uint64) *Pack {
	var runs []*commit.Run
	for group := uint64(1); group <= count; group++ {
		run := commit.NewRun(group, fmt.Sprint("db", group), commit.Position{Index: 1})
		run.Add(commit.Change{Position: commit.Position{Index: 2, Changed: 2}, Delta: []byte{1}})
		runs = append(runs, run)
	}
	p, err := s.Add(runs)
	must(t, err)
	return p
}

func TestANewPackLeavesOutWhatWasErasedWhileItsNodeWasPaused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newCatalog(t)
		s := newSpool(a)
		_, err := s.Upload(t.Context(), packOf(t, s, 2))
		must(t, err)
		must(t, a.markErased(t.Context(), a.nameDigest("db1"), 1))
		time.Sleep(time.Second)
		sent, err := s.Upload(t.Context(), packOf(t, s, 2))
		if must(t, err); sent.Sections() != 1 {
			t.Errorf("it has %d databases", sent.Sections())
		}
	})
}

// throttles fails every tenth upload of a log.
type throttles struct {
	store.Store
	tried, taken atomic.Int64
}

func (s *throttles) Put(ctx context.Context, key string, r io.Reader) error {
	if strings.HasSuffix(key, ".log") {
		if s.tried.Add(1)%10 == 0 {
			return store.ErrBusy
		}
		s.taken.Add(1)
	}
	return s.Store.Put(ctx, key, r)
}

func TestARepeatedRegroupingDoesOnlyWhatHasFailed(t *testing.T) {
	const databases = 100
	a := newCatalog(t)
	throttled := &throttles{Store: a.store}
	a.store = throttled
	s := newSpool(a)
	packs := []*Pack{packOf(t, s, databases)}
	for attempts := 1; s.Regroup(t.Context(), packs) != nil; attempts++ {
		if attempts == 4 {
			t.Fatal("it does not end")
		}
	}
	if got := throttled.taken.Load(); got != databases {
		t.Errorf("it has uploaded %d logs", got)
	}
}

// countsReads counts the bytes that are read from a spool.
type countsReads struct {
	disk.FS
	read *atomic.Int64
}

type countedFile struct {
	disk.File
	read *atomic.Int64
}

func (c countsReads) Open(path string, mode disk.Mode) (disk.File, error) {
	f, err := c.FS.Open(path, mode)
	return countedFile{f, c.read}, err
}

func (f countedFile) ReadAt(p []byte, offset int64) (int, error) {
	f.read.Add(int64(len(p)))
	return f.File.ReadAt(p, offset)
}

// busyRuns are those of a busy leader: some 100 kB of small changes to each of 40 databases.
func busyRuns(after uint64) (runs []*commit.Run) {
	delta := make([]byte, 1000)
	for group := range uint64(40) {
		run := commit.NewRun(group+1, fmt.Sprint("db", group), commit.Position{Index: after})
		for index := after + 1; index <= after+100; index++ {
			rand.Read(delta)
			run.Add(commit.Change{Position: commit.Position{Index: index, Changed: index}, Delta: delta})
		}
		runs = append(runs, run)
	}
	return runs
}

func TestARegroupingReadsEachByteOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, read := newSpool(newCatalog(t)), new(atomic.Int64)
		s.FS = countsReads{s.FS, read}
		p, err := s.Add(busyRuns(1))
		must(t, err)
		if must(t, s.Regroup(t.Context(), []*Pack{p})); read.Load() > p.Size {
			t.Errorf("it has read %d bytes of a pack of %d", read.Load(), p.Size)
		}
	})
}
