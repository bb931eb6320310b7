package salvage

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/flotilla-db/flotilla/internal/commit"
	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/multiraft"
	"github.com/flotilla-db/flotilla/internal/multiraft/datadir"
	"github.com/flotilla-db/flotilla/internal/multiraft/membership"
	"github.com/flotilla-db/flotilla/internal/pages"
	"github.com/flotilla-db/flotilla/internal/raftlog"
)

// logKept is how long the log of a node that has retired stays in memory, where it serves all its copies.
// That of a single copy is not kept, since there may be thousands.
const logKept = 5 * time.Minute

// A Shelf reads the copies that a running node has set aside, for a rescue or the backup. It is safe for concurrent use.
type Shelf struct {
	salvager

	mu   sync.Mutex
	sets map[string]*shelved
}

// shelved is the log of one set.
type shelved struct {
	read   func() (map[string]replica, error) // by directory
	expiry *time.Timer
}

// NewShelf reads the data directory at the root of data, and makes its temporary files in a folder of that.
func NewShelf(data disk.FS, temp string) *Shelf {
	return &Shelf{
		salvager: salvager{from: data, out: &output{fs: data, work: temp, temporary: true}},
		sets:     map[string]*shelved{},
	}
}

// Describe returns what a copy would say of itself in service. One without a sound log is Damaged.
func (s *Shelf) Describe(c multiraft.SetAsideCopy) (multiraft.Status, error) {
	status := multiraft.Status{Group: c.Group, Replica: c.Replica, Size: c.Size}
	r, err := s.find(c)
	if errors.Is(err, multiraft.ErrDamaged) {
		status.Config.Name, status.Damaged = c.Name, true
		return status, nil
	} else if err != nil {
		return status, err
	}
	status.Config, status.Unpublished, status.Damaged = r.base.Config, r.base.Unpublished, r.base.Damaged
	m := r.membership(status.Config)
	status.Config.Terms, status.Commit, status.CommitTerm = m.Terms, m.Commit, m.CommitTerm
	status.LastIndex = r.stream.Last()
	status.LastTerm, _ = r.stream.Term(status.LastIndex)
	return status, nil
}

// Rebuild lends use the database and its settings as a copy's log leaves them. Their Origin says at which
// entry that is. It stops before any entry that the group's committed history rules out. The error is
// multiraft.ErrDamaged unless the file passes its checksum.
func (s *Shelf) Rebuild(c multiraft.SetAsideCopy, history []membership.TermStart,
	use func(file *io.SectionReader, settings multiraft.Settings) error) error {
	return s.rebuild(c, history, func(file *io.SectionReader, at commit.Position, config multiraft.Config) error {
		config.Settings.Origin = membership.Origin{Group: c.Group, Term: at.Term, Index: at.Index}
		return use(file, config.Settings)
	})
}

// Last is Rebuild for the copy of a deleted database, with the position of its file and the settings as they were.
func (s *Shelf) Last(c multiraft.SetAsideCopy, use func(*io.SectionReader, commit.Position, multiraft.Settings) error) error {
	return s.rebuild(c, nil, func(file *io.SectionReader, at commit.Position, config multiraft.Config) error {
		if !config.Deleted {
			return fmt.Errorf("%w: its log ends before the deletion", multiraft.ErrDamaged)
		}
		return use(file, at, config.Settings)
	})
}

func (s *Shelf) rebuild(c multiraft.SetAsideCopy, history []membership.TermStart,
	use func(*io.SectionReader, commit.Position, multiraft.Config) error) error {
	r, err := s.find(c)
	if err != nil {
		return err
	}
	files, err := pages.Find(s.from, r.dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	end := membership.Origin{Group: c.Group, Index: r.lastAllowed(history)}
	end.Term, _ = r.stream.Term(end.Index)

	var rebuilt Copy
	rebuilt.fault(s.checkNotAhead(r))
	replay, source := s.replayOf(r, files)
	err = replay.build(&rebuilt, source, end.Index)
	if rebuilt.temp != "" {
		defer s.from.RemoveAll(rebuilt.temp) // the next start empties the folder too
	}
	if err != nil {
		return err
	} else if !rebuilt.Sound() {
		return fmt.Errorf("%w: %s", multiraft.ErrDamaged, strings.Join(rebuilt.Problems, "; "))
	}
	f, err := s.from.Open(rebuilt.temp, disk.Existing)
	if err != nil {
		return err
	}
	defer f.Close() // it is only read
	checked, err := disk.Check(f)
	if err != nil {
		return err
	}
	if found, err := pages.Measure(checked); err != nil || found != rebuilt.version {
		return cmp.Or(err, disk.ErrRot)
	}
	at := commit.Position{Term: end.Term, Index: end.Index, File: rebuilt.version, Changed: max(r.base.Changed, replay.changed)}
	if replay.start.Index > r.logged().Index { // the file had some entries already, and any may have changed it
		at.Changed = max(at.Changed, replay.start.Index)
	}
	return use(io.NewSectionReader(checked, 0, rebuilt.Size), at, replay.config)
}

// lastAllowed returns the last entry that a group cannot have overwritten before the latest of some terms.
// A leader remembers only a few, so an entry of a term whose end is not among them is left out too.
func (r replica) lastAllowed(history []membership.TermStart) uint64 {
	known, last := membership.Lineage{Terms: history}, r.committed()
	for index := last + 1; index <= r.stream.Last(); index++ {
		term, _ := r.stream.Term(index)
		if known.Contradicts(membership.Lineage{}, index, term) {
			break
		}
		ended := slices.ContainsFunc(history, func(s membership.TermStart) bool { return s.Term > term })
		if !ended || slices.ContainsFunc(history, func(s membership.TermStart) bool { return s.Before == term }) {
			last = index
		}
	}
	return last
}

func (s *Shelf) find(c multiraft.SetAsideCopy) (replica, error) {
	root, dir := c.Place()
	// A set that was purged may have left its number to another, so a miss reads it again.
	for range 2 {
		set := s.set(root)
		replicas, err := set.read()
		r, ok := replicas[dir]
		if !ok || len(replicas) == 1 {
			s.forget(root, set)
		}
		if ok || err != nil {
			return r, err
		}
	}
	return replica{}, fmt.Errorf("%w: %w", multiraft.ErrDamaged, errUnnamed)
}

func (s *Shelf) set(root string) *shelved {
	s.mu.Lock()
	defer s.mu.Unlock()
	set := s.sets[root]
	if set == nil {
		set = &shelved{read: sync.OnceValues(func() (map[string]replica, error) { return s.readSet(root) })}
		s.sets[root] = set
		set.expiry = time.AfterFunc(logKept, func() { s.forget(root, set) })
	}
	return set
}

func (s *Shelf) forget(root string, set *shelved) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if set.expiry.Stop(); s.sets[root] == set {
		delete(s.sets, root)
	}
}

func (s *Shelf) readSet(root string) (map[string]replica, error) {
	streams, err := raftlog.Inspect(s.from, path.Join(root, datadir.Log))
	isDamage := func(e error) bool { return errors.Is(err, e) && !errors.Is(err, raftlog.ErrUnread) }
	damaged := slices.ContainsFunc([]error{raftlog.ErrDamaged, fs.ErrNotExist}, isDamage)
	if err != nil && !damaged {
		return nil, err
	}
	replicas := map[string]replica{}
	for _, stream := range streams {
		base, err := datadir.DecodeBase(stream.Base().Data)
		if err != nil {
			return nil, err
		}
		// A damaged log may hold writes that failed, or lack its end.
		base.Damaged = base.Damaged || damaged
		dir := datadir.Replica(stream.Group(), base.Replica, base.Generation)
		replicas[dir] = replica{setAside: root, dir: path.Join(root, dir), stream: stream, base: base}
	}
	return replicas, nil
}
