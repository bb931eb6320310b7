// Package usage keeps what each database has used, by day, and ranks databases.
//
// Each node counts the calls that it runs, in memory. Every minute, when it stops, and when someone asks
// for usage, it writes the tallies that have changed to the directory. A tally is a total, so a repeat counts
// nothing twice, and a change of leader needs no hand-over. In between, it keeps them on its own disk. A crash
// loses the last seconds, so a bill errs low, and reports then say so. No tenant's database is read, written or woken.
//
// A count stays with the node that did the work until it is written, whatever becomes of the replica. Package
// billing corrects it if the call took several attempts.
package usage

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/flotilla-db/flotilla/internal/cluster/directory"
	"github.com/flotilla-db/flotilla/internal/cluster/env"
	"github.com/flotilla-db/flotilla/internal/cluster/members"
	"github.com/flotilla-db/flotilla/internal/cluster/outcome"
	"github.com/flotilla-db/flotilla/internal/cluster/rpc"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/cluster/work"
	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/multiraft"
)

const (
	// collectEvery is how late a call can be given to its day, and a verdict to its node.
	collectEvery = 2 * time.Second
	flushEvery   = time.Minute
	// keepPause is how long each tally in [File] delays the next writing of that, which bounds the cost.
	keepPause = time.Millisecond

	// File has the tallies that the directory may lack.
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
	router    Router
	former    *env.FormerNames
	gaps      gaps
	sizing    singleflight.Group

	mu sync.Mutex
	// today has the tallies that still grow, by group. It is emptied when the day changes.
	today map[uint64]directory.Tally
	day   directory.Day
	// unwritten has the tallies, and resized the sizes by group, that the directory may lack.
	unwritten map[tallyKey]directory.Tally
	resized   map[uint64]directory.Score
	// unkept says that a tally has changed since [File] was written.
	unkept atomic.Bool
}

type tallyKey struct {
	group uint64
	id    uint32
}

// New returns a Ledger for what take hands over, which answers other nodes from now on.
func New(m *members.Members, router Router, take func() map[uint64]database.Usage) *Ledger {
	l := &Ledger{
		Env: m.Env, members: m, directory: m.Directory(), router: router, take: take, day: -1,
		former:    m.WatchFormerNames(),
		unwritten: map[tallyKey]directory.Tally{}, resized: map[uint64]directory.Score{},
	}
	for _, err := range []error{l.load(), l.loadBook()} {
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			l.Log.Warn("the usage that the last stop had left is lost", "error", err)
		}
	}
	if err := l.loadGaps(); err != nil {
		l.Log.Warn("a crash would lose usage unnoticed", "error", err)
	}
	callFlush.Handle(l.Peers, func(ctx context.Context, group uint64) (rpc.None, error) {
		return rpc.None{}, l.Flush(ctx, group)
	})
	callSizes.Handle(l.Peers, l.sizesHere)
	l.serveVerdicts()
	return l
}

// Run collects and writes until ctx ends, and then saves what is left.
func (l *Ledger) Run(ctx context.Context) {
	first := flushEvery - rand.N(flushEvery/2) // so that nodes which start together do not write together
	var keepAt time.Time
	for due, saved := time.Now().Add(first), true; work.Sleep(ctx, collectEvery); {
		l.watchMates()
		_ = l.markToday() // the next time tries again
		if l.collect(); time.Now().After(keepAt) && l.unkept.Swap(false) {
			kept, err := l.save()
			if keepAt, saved = time.Now().Add(time.Duration(kept)*keepPause), true; err != nil {
				l.unkept.Store(true)
			}
		}
		if l.tell(ctx); time.Now().Before(due) {
			continue
		}
		flushing, cancel := context.WithTimeout(ctx, env.Patience)
		if today := directory.DayOf(l.Wall()); l.Flush(flushing, EveryGroup) == nil { // what fails stays for the next time
			if l.unmark(today); saved {
				saved = false
				_ = l.FS.RemoveAll(File) // if it stays, its tallies are only written once more
			}
		}
		cancel()
		due = time.Now().Add(flushEvery)
	}
	l.collect()
	l.giveUpOn(func(node string, _ time.Duration) bool { return node == l.Self.Name }) // no other node will judge those
	_, err := l.save()
	if err = cmp.Or(err, l.saveBook()); err != nil {
		l.Log.Warn("the last minute's usage is lost", "error", err)
	} else {
		l.unmark(math.MaxInt64)
	}
}

func (l *Ledger) collect() {
	l.mu.Lock()
	defer l.mu.Unlock()
	used, corrections, before := l.take(), l.router.Book().TakeCorrections(), l.today
	for group, change := range corrections {
		used[group] = used[group].Plus(change)
	}
	if day := directory.DayOf(l.Wall()); day != l.day {
		l.today, l.day = map[uint64]directory.Tally{}, day
	}
	l.Host.EachStatus(slices.Collect(maps.Keys(used)), func(group uint64, s *multiraft.Status) {
		t, counted := l.today[group]
		if !counted {
			t = directory.Tally{Day: l.day, Group: group, ID: rand.Uint32()}
			t.Name = cmp.Or(before[group].Name, l.former.Of(group))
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
		switch u := used[group]; {
		case min(u.Calls, u.RowsWritten, u.RowsReturned) < 0: // a tally cannot shrink, so this is one of its own
			t.ID, t.Usage = rand.Uint32(), u
			l.unwritten[tallyKey{group, t.ID}] = t
			l.unkept.Store(true)
		case u != database.Usage{}:
			t.Usage = t.Plus(u)
			l.today[group], l.unwritten[tallyKey{group, t.ID}] = t, t
			l.unkept.Store(true)
		}
	})
}

// Leave writes what it can before the node stops. The rest waits on disk for the next start.
func (l *Ledger) Leave(ctx context.Context) {
	l.tell(ctx)
	_ = l.Flush(ctx, EveryGroup)
}

var errUnwritten = fmt.Errorf("%w: the directory has not taken all of the node's usage", outcome.ErrNotApplied)

// SaveBeforeRemoval has a node write what it has counted, which it cannot once it is no member.
// The node has just answered. So if it is unreachable, it has stopped or is of a release without usage.
func SaveBeforeRemoval(ctx context.Context, p *rpc.Peers, node string) error {
	ctx, cancel := context.WithTimeout(ctx, env.Patience)
	defer cancel()
	_, err := callFlush.Call(ctx, p, node, EveryGroup)
	if errors.Is(err, outcome.ErrNotApplied) || errors.Is(err, rpc.ErrBroken) {
		return fmt.Errorf("%w: %s has not saved the usage that it counted; try again", outcome.ErrNotApplied, node)
	}
	return nil
}

// Flush writes to the directory what this node has counted so far, of one group or of [EveryGroup].
func (l *Ledger) Flush(ctx context.Context, group uint64) error {
	if err := l.members.Check(); err != nil {
		return err
	}
	l.watchMates()
	uncounted := l.awaitsVerdicts(ctx) || l.router.Uncounted()
	l.collect()
	tallies, sizes := l.pending(group)
	// In order of name, a batch changes few pages.
	slices.SortFunc(tallies, func(a, b directory.Tally) int { return cmp.Compare(a.Name, b.Name) })
	slices.SortFunc(sizes, func(a, b directory.Score) int { return cmp.Compare(a.Name, b.Name) })
	written, sized := l.directory.RecordUsage(ctx, tallies), l.directory.RecordSizes(ctx, sizes)
	unrecorded := l.recordGaps(ctx) != nil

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
	if uncounted || unrecorded || len(written) < len(tallies) || len(sized) < len(sizes) {
		return errUnwritten
	}
	return nil
}

// pending has, for one group, also the tallies of any that a rescue may have made it from.
func (l *Ledger) pending(group uint64) (tallies []directory.Tally, sizes []directory.Score) {
	s, _ := l.Host.Status(group)
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, t := range l.unwritten {
		if group == EveryGroup || t.Group == group || t.Name == s.Config.Name || l.former.Of(t.Group) != "" {
			tallies = append(tallies, t)
		}
	}
	if group == EveryGroup {
		sizes = slices.Collect(maps.Values(l.resized))
	}
	return tallies, sizes
}

// save returns how many tallies it has put into [File].
func (l *Ledger) save() (int, error) {
	tallies, _ := l.pending(EveryGroup)
	if len(tallies) == 0 || l.members.View() == nil {
		return 0, nil
	}
	text, _ := json.Marshal(tallies) // of numbers and strings
	return len(tallies), disk.WriteFile(l.FS, File, text)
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
