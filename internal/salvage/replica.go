package salvage

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strings"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/multiraft/datadir"
	"github.com/flotilla-db/flotilla/internal/multiraft/entries"
	"github.com/flotilla-db/flotilla/internal/multiraft/membership"
	"github.com/flotilla-db/flotilla/internal/pages"
	"github.com/flotilla-db/flotilla/internal/raftlog"
)

// salvage makes the copies of one replica. Its errors are those of the output.
func (s *salvager) salvage(r replica) ([]Copy, error) {
	blank := Copy{SetAside: r.setAside, Forked: r.forked, Source: r.dir, Checksum: Unchecked, Integrity: Unchecked}
	blank.fault(r.doubt)
	files, err := pages.Find(s.from, r.dir)
	if !errors.Is(err, fs.ErrNotExist) {
		blank.fault(err)
	}
	if r.stream == nil {
		if len(files) == 0 && len(blank.Problems) > 1 {
			return []Copy{s.asFound(blank, pages.Found{})}, nil
		}
		return s.copyAsFound(blank, files)
	}
	blank.Name, blank.Group = fileName(r.base.Config.Name), r.stream.Group()
	blank.Rescues, blank.LastIndex = r.base.Config.Rescue.Count, r.stream.Last()
	blank.Origin = r.base.Config.Settings.Origin.Group
	blank.LastTerm, _ = r.stream.Term(blank.LastIndex)
	ahead := s.checkNotAhead(r)
	blank.fault(ahead)
	copies, err := s.rebuild(r, blank, files)
	if err == nil && blank.Sound() && !blank.isSystem() && (copies[0].Checksum == Failed || copies[0].Kind == Quarantined) {
		err = s.keepChanges(r, copies)
	}
	if err != nil || len(files) == 0 {
		return copies, err
	}
	// A log that ends early can make a file worse than it was.
	if ahead != nil || copies[0].Checksum == Failed && copies[0].Index > r.stream.Base().Index {
		blank.fault(errors.New("this is the file without its log, which did not fit it"))
	} else {
		blank.fault(errUnnamed)
		files = files[1:]
	}
	more, err := s.copyAsFound(blank, files)
	return append(copies, more...), err
}

func (s *salvager) checkNotAhead(r replica) error {
	if at, _ := pages.Checkpointed(s.from, r.dir, r.logged()); at.Index > r.committed() {
		return errors.New("its file is newer than its log")
	}
	return nil
}

// committed returns the last entry that the log knows to be committed.
func (r replica) committed() uint64 { return max(r.stream.Base().Index, r.stream.State().Commit) }

// logged returns where the log has the replica's file.
func (r replica) logged() pages.Position {
	return pages.Position{Index: r.stream.Base().Index, Version: r.base.Version}
}

// fileName keeps a name from leading out of its folder.
func fileName(name string) string { return strings.ReplaceAll(name, "/", "-") }

func (s *salvager) asFound(c Copy, file pages.Found) Copy {
	c.Kind, c.Name = AsFound, cmp.Or(c.Name, file.Name, path.Base(c.Source))
	at, _ := pages.Checkpointed(s.from, c.Source, pages.Position{})
	c.Group, c.Index = datadir.GroupOf(path.Base(c.Source)), at.Index
	c.Problems = slices.Clone(c.Problems)
	return c
}

func (s *salvager) copyAsFound(blank Copy, files []pages.Found) (copies []Copy, _ error) {
	for _, file := range files {
		c := s.asFound(blank, file)
		c.Staged = blank.Name == "" && file.Name == ""
		f, err := s.begin(&c, s.from, file.Path, pages.Position{})
		if err != nil {
			return nil, err
		}
		found, err := pages.Measure(f)
		if at, err := pages.Checkpointed(s.from, c.Source, pages.Position{}); err == nil {
			c.Checksum = verdict(found == at.Version)
		}
		if err := errors.Join(err, s.end(&c, f, found), f.Close()); err != nil {
			return nil, err
		}
		copies = append(copies, c)
	}
	return copies, nil
}

func verdict(passed bool) Verdict {
	if passed {
		return Passed
	}
	return Failed
}

// begin gives c a file, which is the last checkpoint of another unless that has no name.
func (s *salvager) begin(c *Copy, from disk.FS, name string, logged pages.Position) (disk.File, error) {
	f, err := s.out.create(c)
	if err != nil || name == "" {
		return f, err
	}
	if err := copyFile(f, from, name); errors.Is(err, errUnreadable) {
		c.fault(err)
	} else if err != nil {
		return nil, errors.Join(err, f.Close())
	}
	if err := pages.FoldInto(f, from, path.Dir(name), logged); errors.Is(err, pages.ErrUnreadable) {
		c.fault(err)
	} else if err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return f, nil
}

// end checks c's file, and makes it durable.
func (s *salvager) end(c *Copy, f disk.File, found pages.Version) error {
	if c.Size, c.Sum = found.Size, found.Sum; c.Size == 0 && c.Checksum != Passed {
		c.temp = "" // an empty database would pass for a salvaged one
		return nil
	}
	if c.Size == 0 {
		if _, err := f.WriteAt(s.Empty, 0); err != nil {
			return err
		}
	}
	if s.Check != nil {
		err := s.Check(c.temp)
		c.Integrity = verdict(err == nil)
		c.fault(err)
	}
	if s.out.temporary {
		return nil
	}
	// The operator may wipe the node next, and a power loss must not then take the only copy.
	return f.Sync()
}

// rebuild returns the committed state of a replica, and then the unconfirmed one if that differs.
func (s *salvager) rebuild(r replica, blank Copy, files []pages.Found) (copies []Copy, _ error) {
	switch blank.Kind = Committed; {
	case r.base.Config.Deleted:
		blank.Kind = Deleted
	case r.base.Damaged && !r.base.Forgone:
		blank.Kind = Quarantined
		blank.fault(errors.New("the node had found this file damaged"))
	case r.base.Unpublished:
		blank.Kind = Unpublished
	}
	first, source := s.replayOf(r, files)
	commit := r.committed()
	c, second := blank, first
	if err := first.build(&c, source, commit); err != nil {
		return nil, err
	}
	copies = append(copies, c)
	if c.Kind == Deleted || first.fed < commit {
		return copies, nil
	}
	// Reading on tells whether a second copy is worth its space.
	delta, err := first.next(r.stream.Last())
	if delta.First == nil && err == nil {
		return copies, nil
	}
	copies[0].LastIndex, copies[0].LastTerm = c.Index, c.Term
	c = blank
	c.Kind = Unconfirmed
	err = second.build(&c, source, r.stream.Last())
	return append(copies, c), err
}

// replayOf returns a replay from a replica's last checkpoint, and the file that has that, if any.
func (s *salvager) replayOf(r replica, files []pages.Found) (_ replay, source string) {
	start := r.logged()
	if len(files) > 0 {
		source = files[0].Path
		// The file is synced before the log says so, and may be further.
		if at, _ := pages.Checkpointed(s.from, r.dir, start); start.Index < at.Index && at.Index <= r.committed() {
			start = at
		}
	}
	return replay{
		salvager: s, replica: r, start: start, fed: start.Index, whole: start.Index, config: r.base.Config,
	}, source
}

// readBytes bounds one read of the log.
const readBytes = 4 << 20

// A replay turns a stream's entries into deltas.
type replay struct {
	*salvager
	replica
	start pages.Position
	// fed is the last entry taken in, and whole the last of them that is not inside a unit.
	fed, whole uint64
	// changed is the last of them that has changed the file, or zero.
	changed uint64
	unit    entries.Assembler
	ahead   []raftlog.Entry // those after fed that have been read
	// config is as of fed, or later. The base has only what the replica had applied.
	config membership.Config
}

// build makes c the state at an index, or as near to it as the log allows.
func (r *replay) build(c *Copy, source string, upTo uint64) error {
	c.Problems = slices.Clone(c.Problems)
	f, err := r.begin(c, r.from, source, r.logged())
	if err != nil {
		return err
	}
	defer f.Close() // it is synced by then
	patcher := pages.NewPatcher(f, r.start)
	patcher.Follow(r.from, r.dir, r.logged())
	want, err := r.patch(c, patcher, upTo)
	if errors.Is(err, disk.ErrUnknownFormat) {
		c.fault(err)
	} else if err != nil {
		return err
	}
	found, err := pages.Measure(f)
	if err != nil {
		return err
	}
	c.Index, c.Checksum, c.version = r.whole, verdict(found == want), found
	c.Term, _ = r.stream.Term(r.whole)
	c.Membership = r.membership(r.config)
	c.Suspension, c.SuspensionVersion = r.config.Settings.Suspension, r.config.Settings.SuspensionVersion
	switch {
	case found == want && r.base.Damaged && !r.base.Forgone && source != "":
		// It is not sound, but the log has replaced its bad pages, so it is as good as one that is mended.
		c.Flaws = &pages.Flaws{Size: want.Size, Sum: want.Sum, Index: r.surelyHas(want)}
	case found == want:
	case source == "":
		c.fault(errors.New("its file is missing, and only the pages in the log are here"))
	default:
		c.fault(errors.New("it fails its checksum, so some pages are wrong"))
		if c.Flaws, err = patcher.Flaws(); err != nil {
			return err
		} else if c.Flaws != nil {
			c.Flaws.Index = r.surelyHas(want)
		}
	}
	return r.end(c, f, found)
}

// surelyHas returns an entry that the version which the replay has reached is known to have. The base
// of a damaged file may have moved past entries that never got into it.
func (r *replay) surelyHas(v pages.Version) uint64 {
	if !r.base.Damaged || v != r.start.Version {
		return r.whole
	}
	at, _ := pages.Checkpointed(r.from, r.dir, r.logged())
	return at.Index
}

func (r *replay) patch(c *Copy, p *pages.Patcher, upTo uint64) (pages.Version, error) {
	for {
		before := r.whole
		delta, err := r.next(upTo)
		if c.fault(err); delta.First == nil {
			return p.Flush()
		}
		if err := p.Add(r.fed, delta.First, delta.Rest...); errors.Is(err, disk.ErrUnknownFormat) {
			c.fault(lacks(before+1, upTo, err))
			r.fed, r.whole = before, before
			return p.Flush()
		} else if err != nil {
			return pages.Version{}, err
		}
		r.changed = r.fed
	}
}

func lacks(first, last uint64, why error) error {
	return fmt.Errorf("it lacks entries %d to %d: %w", first, last, why)
}

// next returns the next delta that is whole by an index. It is empty if there is none.
func (r *replay) next(upTo uint64) (entries.Unit, error) {
	for r.fed < upTo {
		if len(r.ahead) == 0 {
			var err error
			if r.ahead, err = r.read(); len(r.ahead) == 0 {
				return entries.Unit{}, lacks(r.fed+1, upTo, err)
			}
		}
		entry := entries.FromLog(r.ahead[:1])[0]
		delta, _, err := r.unit.Add(entry)
		if err == nil && entry.GetType() != pb.EntryNormal {
			err = r.reconfigure(entry)
		}
		if err != nil {
			return entries.Unit{}, lacks(r.fed+1, upTo, err)
		}
		if r.fed, r.ahead = r.fed+1, r.ahead[1:]; !r.unit.InUnit() {
			r.whole = r.fed
		}
		if len(delta.First) > 0 {
			return delta, nil
		}
	}
	return entries.Unit{}, nil
}

func (r *replay) reconfigure(entry *pb.Entry) error {
	next, _, err := membership.FromEntry(entry)
	if err == nil && next.Index >= r.config.Index {
		r.config, r.config.Index = next, entry.GetIndex()
	}
	return err
}

func (r *replay) read() ([]raftlog.Entry, error) {
	r.logs.Lock()
	read := r.stream.Read(r.fed+1, r.stream.Last()+1, readBytes)
	r.logs.Unlock()
	if read == nil {
		return nil, errors.New("they are not in the log")
	}
	return read.Run()
}
