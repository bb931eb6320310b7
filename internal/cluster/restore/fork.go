package restore

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/flotilla-db/flotilla/internal/backup"
	"github.com/flotilla-db/flotilla/internal/cluster/directory"
	"github.com/flotilla-db/flotilla/internal/cluster/env"
	"github.com/flotilla-db/flotilla/internal/cluster/outcome"
	"github.com/flotilla-db/flotilla/internal/cluster/systemsql"
	"github.com/flotilla-db/flotilla/internal/cluster/tenants"
	"github.com/flotilla-db/flotilla/internal/cluster/work"
	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/internal/database/door"
	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/multiraft"
)

// A Copy asks for a new database with a state that another has had.
type Copy struct {
	Name string `json:"name"`
	At   string `json:"at"`
	// Migrate allows a state that lacks some of the cluster's migrations, which it then gets.
	Migrate bool `json:"migrate"`
	// SourceID is the [tenants.Ref.ID] of the name whose state is asked for. It travels in the request's query.
	SourceID uint64 `json:"-"`
	// freeID is the one that Name had when the request began. A copy that is held up revives no name that was deleted since.
	freeID uint64
}

// Restored says which state a new database has. A fork of the present has no bookmark.
type Restored struct {
	Name string `json:"name"`
	backup.Mark
}

// unreadable gives an error of the archive its outcome. Nothing has changed in the cluster.
func unreadable(err error) error {
	switch {
	case err == nil, errors.Is(err, backup.ErrNotRestorable):
		return err
	case errors.Is(err, backup.ErrNoDatabase):
		return fmt.Errorf("%v, so it is %w", err, outcome.ErrNotFound)
	case errors.Is(err, backup.ErrDamaged), errors.Is(err, disk.ErrUnknownFormat):
		return fmt.Errorf("%w: %v", outcome.ErrRefused, err)
	}
	return fmt.Errorf("%w: reading the backup: %v", outcome.ErrNotApplied, err)
}

func taken(e directory.Entry) bool { return e.State == directory.Live }

// check refuses at once what would be refused after a long download.
func (b *Backup) check(ctx context.Context, c *Copy) (backup.At, error) {
	at, err := parseAt(c.At)
	if err != nil {
		return at, err
	}
	switch _, err := b.o.Groups.Locate(ctx, c.Name); {
	case err == nil:
		return at, fmt.Errorf("database %q %w", c.Name, outcome.ErrExists)
	case !errors.Is(err, outcome.ErrNotFound):
		return at, err
	}
	ctx, cancel := context.WithTimeout(ctx, env.Patience)
	defer cancel()
	e, err := b.Directory().Identify(ctx, c.Name)
	c.freeID = e.ID()
	return at, err
}

func parseAt(text string) (backup.At, error) {
	at, err := backup.ParseAt(text)
	if err == nil {
		err = at.CheckPast()
	}
	if err != nil {
		return at, fmt.Errorf("%w at: %w", outcome.ErrInvalid, err)
	}
	return at, nil
}

// Fork makes a new database, with the limits of another and its own tokens. One of the present needs no backup.
func (b *Backup) Fork(ctx context.Context, source string, c Copy) (Restored, error) {
	at, err := b.check(ctx, &c)
	if err != nil {
		return Restored{}, err
	}
	if at.Latest() {
		return b.forkPresent(ctx, source, c)
	}
	return b.copyPast(ctx, source, at, c)
}

// undelete is Fork from the last database to have had the name, which must be free.
func (b *Backup) undelete(ctx context.Context, c Copy) (Restored, error) {
	at, err := b.check(ctx, &c)
	if err != nil {
		return Restored{}, err
	}
	return b.copyPast(ctx, c.Name, at, c)
}

func (b *Backup) forkPresent(ctx context.Context, source string, c Copy) (Restored, error) {
	restored := Restored{c.Name, backup.Mark{Time: time.Now().UTC()}}
	r, err := b.o.Groups.Locate(ctx, source)
	if err == nil {
		err = tenants.Ref{Name: source, ID: c.SourceID}.Check(r.Group)
	}
	if err != nil {
		return restored, err
	}
	config, _, err := b.o.Groups.Confirm(ctx, r)
	if err != nil {
		return restored, fmt.Errorf("%w: %v", outcome.ErrNotApplied, err)
	}
	return restored, b.withFileIn(ctx, b.View().HomeOf(c.Name), func(f *scratch) error {
		export, _, err := b.o.Tenants.Export(ctx, tenants.Ref{Name: source, ID: r.Group})
		if err != nil {
			return err
		}
		_, err = io.Copy(io.NewOffsetWriter(f, 0), export)
		if export.Close(); err != nil {
			return fmt.Errorf("%w: copying %q: %v", outcome.ErrNotApplied, source, err)
		}
		if size, _ := f.Size(); size > 0 { // which has the feed's cursor
			if err := database.EditImport(f.Temp, door.Leave); err != nil {
				return unreadable(err)
			}
		}
		return b.createCopy(ctx, source, c, f, multiraft.Settings{MaxSize: config.Settings.MaxSize}, nil)
	})
}

func (b *Backup) copyPast(ctx context.Context, source string, at backup.At, c Copy) (restored Restored, _ error) {
	a, err := b.open(ctx)
	if err != nil {
		return restored, err
	}
	h, since, err := b.historyUpTo(ctx, a, source, at)
	// An id never returns, so the name has stood for the same all the while.
	if err = cmp.Or(b.checkID(ctx, tenants.Ref{Name: source, ID: c.SourceID}), err); err != nil {
		return restored, err
	}
	last, err := a.lastHeir(ctx, h.Database)
	if err != nil {
		return restored, err
	} else if last == nil || !last.Described {
		last = h
	}
	settings := multiraft.Settings{MaxSize: last.Settings.MaxSize}
	var founded func(context.Context, uint64) error
	if source == c.Name { // it is undeleted
		settings.Suspension, settings.SuspensionVersion = last.Settings.Suspension, last.Settings.SuspensionVersion
		founded = func(ctx context.Context, group uint64) error {
			if err := b.checkID(ctx, tenants.Ref{Name: source, ID: c.SourceID}); err != nil { // which the reservation now keeps
				return err
			}
			return b.noteRevival(ctx, a, backup.Database{Name: c.Name, Group: group}, h.Group)
		}
	}
	err = b.withFileIn(ctx, b.View().HomeOf(c.Name), func(f *scratch) error {
		reached, err := b.fetch(ctx, a, h, at, since, f)
		if err != nil {
			return err
		}
		if source != c.Name {
			err = f.leave(ctx, b.o.TempDir)
		} else if f.bookmark = reached.Bookmark; !at.Latest() {
			how := door.Replacement{Keys: b.carrying(h.Group, last.Group)}
			err = f.takePlaceOfDeleted(ctx, b, a, last.Database, since, how, receipt{Order: rand.Text(), Mark: reached})
		}
		if err != nil {
			return err
		}
		restored = Restored{c.Name, reached}
		f.life = heirOf(ctx, b, a, h.Database, cmp.Or(at.Time, reached.Time), since)
		return b.createCopy(ctx, source, c, f, settings, founded)
	})
	return restored, err
}

// noteRevival follows an undelete's reservation of its name. An erasure looks for that after it has left its marks, so
// one of the two sees the other.
func (b *Backup) noteRevival(ctx context.Context, a *reader, db backup.Database, from uint64) error {
	erased, err := a.Erased(ctx)
	if err != nil {
		return unreadable(err)
	} else if erased[from] {
		return fmt.Errorf("database %q has just been erased, so it is %w", db.Name, outcome.ErrNotFound)
	}
	if b.View().Backup.Conflict == "" && (b.isAdmitted(a.Location().String()) || b.compareBeat(ctx, a) == nil) {
		a.PutRevival(ctx, db, from) // or else its past takes a bookmark
	}
	return nil
}

// lastHeir returns the last life that rescues and undeletes have made from a group, or its own, or nil if it has none.
func (a *reader) lastHeir(ctx context.Context, db backup.Database) (last *backup.Life, _ error) {
	lives, err := a.Lives(ctx, db.Name, new(backup.PackView))
	var lineage []*backup.Life
	for _, l := range lives {
		if l.Group == db.Group || slices.ContainsFunc(lineage, l.Continues) {
			lineage, last = append(lineage, l), l
		}
	}
	return last, unreadable(err)
}

func (b *Backup) checkID(ctx context.Context, db tenants.Ref) error {
	if db.ID == 0 {
		return nil
	}
	e, err := b.entry(ctx, db.Name)
	if err == nil && !taken(e) && e.ID() != db.ID {
		return outcome.NoDatabase(db.Name)
	}
	return cmp.Or(err, db.Check(e.ID()))
}

// historyUpTo makes sure that the archive has all of a database's writes up to a state. Alone it cannot tell
// a database that was idle from one whose last writes are still on their way.
func (b *Backup) historyUpTo(ctx context.Context, a *reader, name string, at backup.At) (*backup.Life, time.Time, error) {
	for began := time.Now(); ; {
		h, since, err := b.tryHistoryUpTo(ctx, a, name, at)
		early, ok := errors.AsType[tooEarly](err)
		if !ok {
			return h, since, err
		} else if time.Since(began) > takeoverPatience || !work.Sleep(ctx, takeoverPause) {
			return nil, since, early.Gap
		}
	}
}

// A leader that has just started, or got its database from another cell, takes a moment to find what is saved.
const takeoverPatience, takeoverPause = 10 * time.Second, 250 * time.Millisecond

// tooEarly is a gap that a leader may yet show to be none.
type tooEarly struct{ *backup.Gap }

func (b *Backup) tryHistoryUpTo(ctx context.Context, a *reader, name string, at backup.At) (
	_ *backup.Life, since time.Time, _ error) {
	var now saved
	r, err := b.o.Groups.Locate(ctx, name)
	switch {
	case err != nil && !errors.Is(err, outcome.ErrNotFound):
		return nil, since, err
	case err == nil && (!at.Time.IsZero() || at.Bookmark.Group == r.Group):
		now = b.awaitSaved(ctx, r, at.Time)
	}
	choose := func() (*backup.Life, error) {
		since = time.Now()
		return b.choose(ctx, a, backup.Database{Name: name, Group: r.Group}, at, since)
	}
	h, err := choose()
	if err != nil && (errors.Is(err, backup.ErrNoDatabase) || errors.Is(err, backup.ErrNotRestorable)) ||
		err == nil && h.Group != r.Group && !h.Passes(at) && !(h.EndKnown() && h.Lacks(at) == nil) {
		if failed := b.flushCellOf(ctx, name, flush{name}); failed == nil { // it has no leader to ask any more
			h, err = choose()
		} else if !errors.Is(err, backup.ErrNotRestorable) {
			return nil, since, failed
		}
	}
	if err != nil {
		return nil, since, unreadable(err)
	}
	if h.Group != r.Group && !h.Passes(at) && len(h.Finals) == 0 && r.Group == 0 { // its mark is on its way
		return nil, since, h.EndedUnsaved()
	}
	vouched := now.Enough && h.Newest().Reaches(now.Head) || now.Present.Index != 0 && h.Newest().Lasts(now.Present)
	switch {
	case h.Group != r.Group || h.Passes(at) || at.Time.IsZero() || vouched:
		return h, since, nil
	case now.Enough || now.Stalled:
		return nil, since, h.Unsaved()
	}
	return nil, since, tooEarly{h.Unsaved()}
}

// choose is [backup.Catalog.Choose], given the group that has the name now, if any. The directory says which database
// was the name's last, since the archive may have nothing of that one yet.
func (b *Backup) choose(ctx context.Context, a *reader, now backup.Database, at backup.At, since time.Time) (
	*backup.Life, error) {
	view, err := a.packs.View(ctx, since)
	if err != nil {
		return nil, err
	}
	lives, err := a.Lives(ctx, now.Name, view)
	if err != nil {
		return nil, err
	}
	if at.Bookmark.Group != 0 || len(lives) == 0 {
		return a.Choose(ctx, now.Name, lives, at)
	} else if i := backup.IndexOf(lives, now.Group); i >= 0 {
		return a.Choose(ctx, now.Name, lives[:i+1], at)
	}
	past, err := b.pastLives(ctx, now.Name)
	if err != nil {
		return nil, err
	}
	last := lives[len(lives)-1]
	ends := slices.IndexFunc(past, func(p directory.PastLife) bool { return p.Group == last.Group })
	replaced := slices.ContainsFunc(past[ends+1:], func(p directory.PastLife) bool {
		return p.Mark != directory.Rescued && (p.Tombstone == nil || backup.CompareLives(p.Tombstone.Settings, last.Settings) > 0)
	})
	l, err := a.Choose(ctx, now.Name, lives, at)
	gap := last.Unsaved()
	switch gap.Namesake = replaced || now.Group != 0 && (ends < 0 || past[ends].Mark != directory.Rescued); {
	case gap.Namesake:
		gap.Cause = errors.New("nothing is saved yet of the last database to have that name; see `flotilla backup status`")
	case now.Group == 0 || err != nil || l.Passes(at):
		return l, err
	}
	return nil, gap
}

func (b *Backup) entry(ctx context.Context, name string) (directory.Entry, error) {
	ctx, cancel := context.WithTimeout(ctx, env.Patience)
	defer cancel()
	return b.Directory().Get(ctx, name)
}

func (b *Backup) pastLives(ctx context.Context, name string) ([]directory.PastLife, error) {
	ctx, cancel := context.WithTimeout(ctx, env.Patience)
	defer cancel()
	return b.Directory().PastLives(ctx, name)
}

// checkMigrations refuses a state that would get a migration unasked, which may be the very mistake.
func (b *Backup) checkMigrations(ctx context.Context, q Rewind, f *scratch) error {
	pending, err := b.o.Migrations.Pending(ctx, q.Name, f.Temp)
	if err != nil {
		return err
	}
	advice := "add --migrate to allow that, or first"
	if !q.Undo && slices.Contains(pending, q.BeforeMigration) { // it would only lose the writes since
		advice = fmt.Sprintf("first `flotilla migrate --withdraw %s` or", q.BeforeMigration)
	} else if len(pending) == 0 || q.Migrate {
		return nil
	}
	return fmt.Errorf("%w: that state lacks migrations that the cluster would run on it (%s); %s `flotilla migrate --hold %s`",
		outcome.ErrRefused, strings.Join(pending, ", "), advice, q.Name)
}

// createCopy makes a database with tokens of its own.
func (b *Backup) createCopy(ctx context.Context, source string, c Copy, f *scratch, settings multiraft.Settings,
	founded func(context.Context, uint64) error) error {
	if err := b.checkMigrations(ctx, Rewind{Copy: c}, f); err != nil {
		return err
	}
	if err := f.migrate(ctx, b.o.Migrations, source, c); err != nil {
		return err
	}
	if err := b.create(ctx, tenants.Ref{Name: c.Name, ID: c.freeID}, f, settings, founded); err != nil {
		return err
	}
	err := b.o.Migrations.CatchUp(ctx, c.Name)
	if !errors.Is(err, outcome.ErrUnknown) { // one that has failed a migration exists too
		b.AwaitSaved(ctx, c.Name) // or for a moment the backup would have only an earlier database of the name
	}
	return err
}

func (b *Backup) create(ctx context.Context, db tenants.Ref, f *scratch, settings multiraft.Settings,
	founded func(context.Context, uint64) error) error {
	size, err := f.Size()
	if err != nil {
		return unreadable(err)
	}
	var file io.Reader
	if size > 0 {
		file = io.NewSectionReader(f, 0, size)
	}
	return b.o.Tenants.CreateFrom(ctx, db, file, settings, func(ctx context.Context, group uint64) (err error) {
		if f.pastUnknown {
			err = systemsql.Harmless(b.Directory().NotePastUnknown(ctx, db.Name))
		}
		if err == nil && founded != nil {
			err = founded(ctx, group)
		}
		return err
	})
}

// A scratch is a temporary file that leaves the tenants their room on the disk.
type scratch struct {
	*disk.Temp
	room        io.Writer
	life        uint64 // the group of which it is a copy, if another may have its name
	bookmark    string // of its state, if the database that it becomes can be restored to that
	pastUnknown bool   // see [Migrations]
}

func (s *scratch) WriteAt(p []byte, off int64) (int, error) {
	if _, err := s.room.Write(p); err != nil {
		return 0, err
	}
	return s.Temp.WriteAt(p, off)
}

func (b *Backup) withFile(ctx context.Context, use func(*scratch) error) error {
	const noCell = -1
	return b.withFileIn(ctx, noCell, use)
}

// withFileIn is for a file that becomes a database in a cell, which may be down.
func (b *Backup) withFileIn(ctx context.Context, cell int, use func(*scratch) error) error {
	if err := b.restores.Take(ctx, cell); err != nil {
		return err
	}
	defer b.restores.Free(cell)
	f, err := disk.NewTemp(b.o.TempDir)
	if err != nil {
		return unreadable(err)
	}
	s := &scratch{Temp: f, room: b.space.Spool(io.Discard)}
	defer func() { s.Close() }() // which may be another file by then
	return use(s)
}
