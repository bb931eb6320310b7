// Package usage keeps what each database has used, by day, and ranks databases.
//
// Each node counts the calls that it runs, in memory. Every minute, when it stops, and when someone asks
// for usage, it writes the tallies that have changed to the directory. A tally is a total, so a repeat counts
// nothing twice, and a change of leader needs no hand-over. A crash loses what was not yet written, so a
// bill errs low. No tenant's database is read, written or woken.
package usage

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/flotilla-db/flotilla/internal/cluster/directory"
	"github.com/flotilla-db/flotilla/internal/cluster/env"
	"github.com/flotilla-db/flotilla/internal/cluster/members"
	"github.com/flotilla-db/flotilla/internal/cluster/rpc"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/cluster/work"
	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/format"
	"github.com/flotilla-db/flotilla/internal/multiraft"
)

const (
	// collectEvery is short, since only a replica that is still here can name its group.
	collectEvery = 2 * time.Second
	flushEvery   = time.Minute

	// File has the tallies that a stop could not write to the directory, as when all nodes stop together.
	File = "usage.json"
)

// callFlush is [Ledger.Flush] at another node.
const callFlush rpc.Method[uint64, rpc.None] = "usage-flush"

// EveryGroup is for [Ledger.Flush].
const EveryGroup = 0

// A Ledger is one node's part. It is safe for concurrent use.
type Ledger struct {
	*env.Env
	members   *members.Members
	directory *directory.Directory
	take      func() map[uint64]database.Usage
	sizing    singleflight.Group

	mu sync.Mutex
	// today has the tallies that still grow, by group. It is emptied when the day changes.
	today map[uint64]directory.Tally
	day   directory.Day
	// unwritten has the tallies, and resized the sizes by group, that the directory may lack.
	unwritten map[tallyKey]directory.Tally
	resized   map[uint64]directory.Score
}

type tallyKey struct {
	group uint64
	id    uint32
}

// New returns a Ledger for what take hands over, which answers other nodes from now on.
func New(m *members.Members, take func() map[uint64]database.Usage) *Ledger {
	l := &Ledger{
		Env: m.Env, members: m, directory: m.Directory(), take: take, day: -1,
		unwritten: map[tallyKey]directory.Tally{}, resized: map[uint64]directory.Score{},
	}
	if err := l.load(); err != nil && !errors.Is(err, fs.ErrNotExist) {
		l.Log.Warn("the usage that the last stop had left is lost", "error", err)
	}
	callFlush.Handle(l.Peers, func(ctx context.Context, group uint64) (rpc.None, error) {
		return rpc.None{}, l.Flush(ctx, group)
	})
	callSizes.Handle(l.Peers, l.sizesHere)
	return l
}

// Run collects and writes until ctx ends, and then saves what is left.
func (l *Ledger) Run(ctx context.Context) {
	first := flushEvery - rand.N(flushEvery/2) // so that nodes which start together do not write together
	for due, saved := time.Now().Add(first), true; work.Sleep(ctx, collectEvery); {
		if time.Now().Before(due) {
			l.collect()
			continue
		}
		flushing, cancel := context.WithTimeout(ctx, env.Patience)
		if l.Flush(flushing, EveryGroup) == nil && saved { // what fails stays for the next time
			saved = false
			_ = l.FS.RemoveAll(File) // if it stays, its tallies are only written once more
		}
		cancel()
		due = time.Now().Add(flushEvery)
	}
	if err := l.save(); err != nil {
		l.Log.Warn("the last minute's usage is lost", "error", err)
	}
}

func (l *Ledger) collect() {
	l.mu.Lock()
	defer l.mu.Unlock()
	used, before := l.take(), l.today
	if day := directory.DayOf(l.Wall()); day != l.day {
		l.today, l.day = map[uint64]directory.Tally{}, day
	}
	l.Host.EachStatus(slices.Collect(maps.Keys(used)), func(group uint64, s *multiraft.Status) {
		t, counted := l.today[group]
		if !counted {
			t = directory.Tally{Day: l.day, Name: before[group].Name, Group: group, ID: rand.Uint32()}
		}
		if s != nil {
			t.Name, t.Size = s.Config.Name, max(t.Size, s.Size)
		}
		if !topology.ValidName(t.Name) {
			return
		}
		if s != nil {
			l.resized[group] = directory.Score{Name: t.Name, Group: group, Value: s.Size}
		}
		if u := used[group]; u != (database.Usage{}) {
			t.Usage = t.Plus(u)
			l.today[group], l.unwritten[tallyKey{group, t.ID}] = t, t
		}
	})
}

var errUnwritten = errors.New("the directory has not taken all of this node's usage")

// Flush writes to the directory what this node has counted so far, of one group or of [EveryGroup].
func (l *Ledger) Flush(ctx context.Context, group uint64) error {
	if err := l.members.Check(); err != nil {
		return err
	}
	l.collect()
	tallies, sizes := l.pending(group)
	// In order of name, a batch changes few pages.
	slices.SortFunc(tallies, func(a, b directory.Tally) int { return cmp.Compare(a.Name, b.Name) })
	slices.SortFunc(sizes, func(a, b directory.Score) int { return cmp.Compare(a.Name, b.Name) })
	written, sized := l.directory.RecordUsage(ctx, tallies), l.directory.RecordSizes(ctx, sizes)

	l.mu.Lock()
	defer l.mu.Unlock()
	for _, t := range written {
		if key := (tallyKey{t.Group, t.ID}); l.unwritten[key] == t {
			delete(l.unwritten, key)
		}
	}
	for _, s := range sized {
		if l.resized[s.Group].Value == s.Value {
			delete(l.resized, s.Group)
		}
	}
	if len(written) < len(tallies) || len(sized) < len(sizes) {
		return errUnwritten
	}
	return nil
}

func (l *Ledger) pending(group uint64) (tallies []directory.Tally, sizes []directory.Score) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, t := range l.unwritten {
		if group == EveryGroup || t.Group == group {
			tallies = append(tallies, t)
		}
	}
	if group == EveryGroup {
		sizes = slices.Collect(maps.Values(l.resized))
	}
	return tallies, sizes
}

func (l *Ledger) save() error {
	l.collect()
	tallies, _ := l.pending(EveryGroup)
	// An earlier build refuses a data directory with a file that it does not know.
	if v := l.members.View(); len(tallies) == 0 || v == nil || !v.Allows(format.Second) {
		return nil
	}
	text, _ := json.Marshal(tallies) // of numbers and strings
	return disk.WriteFile(l.FS, File, text)
}

func (l *Ledger) load() error {
	var tallies []directory.Tally
	text, err := disk.ReadFile(l.FS, File)
	if err == nil {
		err = json.Unmarshal(text, &tallies)
	}
	if err != nil {
		return err
	}
	for _, t := range tallies {
		l.unwritten[tallyKey{t.Group, t.ID}] = t
	}
	return nil
}
