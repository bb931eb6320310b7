package tenants

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/flotilla-db/flotilla/internal/auth"
	"github.com/flotilla-db/flotilla/internal/cluster/directory"
	"github.com/flotilla-db/flotilla/internal/cluster/env"
	"github.com/flotilla-db/flotilla/internal/cluster/outcome"
	"github.com/flotilla-db/flotilla/internal/cluster/remote"
	"github.com/flotilla-db/flotilla/internal/cluster/survey"
	"github.com/flotilla-db/flotilla/internal/cluster/systemsql"
	"github.com/flotilla-db/flotilla/internal/cluster/work"
	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/multiraft"
	"github.com/flotilla-db/flotilla/internal/multiraft/membership"
	"github.com/flotilla-db/flotilla/internal/route"
)

// Beyond these bounds for one cell, work queues at the node.
const (
	maxCreates   = 32 // empty databases being created through it
	maxImports   = 16 // files being uploaded to it, checked and sent on
	foundingRuns = 4  // sets of nodes that one creation tries before it gives up
)

// A creation reserves the name, founds the replicas, and publishes the name. A crash between those
// steps leaves a reservation that the next creation of that name, or the janitor of any replica,
// abandons. No file has the name until its node knows that it is published.
type creation struct {
	*Tenants
	entry directory.Entry        // the reservation
	sites []remote.Site          // where replicas of entry.Group may exist
	file  *disk.Temp             // nil for an empty database
	admit func(*disk.Temp) error // has the last word on the file; may be nil
	ids   []uint64               // every group id that it drew
	// restored is set if the file has been a database of Flotilla's, and has the settings to give it.
	restored *multiraft.Settings
	founded  func(ctx context.Context, group uint64) error // may be nil
	// migrated is the last migration of an empty database that was given all that were due, and stillAll is then set.
	migrated int64
	stillAll func(context.Context) bool
}

// Create makes a database: an empty one, or a copy of the SQLite file. When it returns nil the
// database is durable and usable at every node. The address is the best for its clients: that of its
// first leader, which is in its cell.
func (t *Tenants) Create(ctx context.Context, db Ref, file io.Reader) (address string, _ error) {
	return t.create(ctx, db, file, nil)
}

func (t *Tenants) create(ctx context.Context, db Ref, file io.Reader, admit func(*disk.Temp) error) (
	address string, _ error) {
	if err := t.groups.CheckName(db.Name); err != nil {
		return "", err
	}
	cr := &creation{Tenants: t, admit: admit}
	if err := cr.run(ctx, db, file); err != nil {
		// A sign-up takes this error for the success of its earlier attempt. To an import, any other would say that its file is there.
		if errors.Is(err, outcome.ErrExists) && file == nil && t.repeated != nil {
			err = cmp.Or(t.repeated(ctx, db.Name), err)
		}
		return "", err
	}
	// This mostly waits, so it holds no place in the queue.
	if level := cr.stillAll != nil && cr.stillAll(ctx); !level && t.created != nil {
		if err := t.created(ctx, db.Name); err != nil {
			return "", err
		}
	}
	return t.members.HTTPAddress(cr.sites[0].Node), nil
}

// CreateFrom is Create for a file that has been a database of Flotilla's, byte for byte. It is not checked,
// and no migration is run. The settings' NotBefore stays the epoch of its tokens, unless it is zero or the
// name has had a later one. Unless founded is nil, it must succeed before the database is published.
func (t *Tenants) CreateFrom(ctx context.Context, db Ref, file io.Reader, settings multiraft.Settings,
	founded func(ctx context.Context, group uint64) error) error {
	if err := t.groups.CheckName(db.Name); err != nil {
		return err
	}
	return (&creation{Tenants: t, restored: &settings, founded: founded}).run(ctx, db, file)
}

func (cr *creation) run(ctx context.Context, db Ref, file io.Reader) error {
	queue := cr.creates
	if file != nil {
		queue = cr.imports
	}
	cell := cr.members.View().HomeOf(db.Name)
	if err := queue.Take(ctx, cell); err != nil {
		return err
	}
	defer queue.Free(cell)
	defer cr.close()
	reserving, cancel := context.WithTimeout(ctx, env.Patience)
	defer cancel()
	if err := cr.reserve(reserving, db.Name); err != nil {
		if unanswered := reserving.Err() != nil && ctx.Err() == nil; unanswered {
			queue.TurnAway(cell, fmt.Errorf("%w: the directory of cell %d does not answer", outcome.ErrNotApplied, cell))
		}
		return err
	}
	err := db.Check(cr.entry.ID()) // the reservation keeps that from changing
	if err == nil {
		err = cr.receive(file)
	}
	if err == nil && cr.restored == nil && cr.migrations != nil {
		err = cr.migrate(ctx)
	}
	if err == nil {
		// From here on it does not matter whether the caller stays. Giving up on a node that is
		// making its replica would leave that replica to appear after it was destroyed.
		err = systemsql.Harmless(cr.found(context.WithoutCancel(ctx)))
	}
	if err == nil && cr.founded != nil {
		noting, cancel := context.WithTimeout(ctx, env.Patience)
		err = cr.founded(noting, cr.entry.Group)
		cancel()
	}
	if err == nil {
		err = auth.Standing(ctx)
	}
	// The caller may be gone, but the name must not be left reserved.
	ending, cancel := context.WithTimeout(context.WithoutCancel(ctx), env.Patience)
	defer cancel()
	if err != nil {
		// This call will never publish, so its replicas are garbage whatever the directory says.
		remote.Tell(ending, cr.groups, remote.CallAbandon, cr.entry.Group, remote.SiteNames(cr.sites))
		cr.directory.Abandon(ending, db.Name, cr.entry.Group)
		return err
	}
	return cr.publish(ending)
}

func (cr *creation) newGroup() uint64 {
	group := remote.NewID()
	cr.ids = append(cr.ids, group)
	cr.creating.Store(group, nil)
	return group
}

func (cr *creation) close() {
	for _, group := range cr.ids {
		cr.creating.Delete(group)
	}
	if cr.file != nil {
		cr.file.Close()
	}
}

func (cr *creation) reserve(ctx context.Context, name string) error {
	group := cr.newGroup()
	for {
		e, err := cr.directory.Reserve(ctx, name, group, cr.Self.Name)
		switch {
		case err != nil:
			return systemsql.Harmless(err)
		case e.State == directory.Live:
			return fmt.Errorf("database %q %w", name, outcome.ErrExists)
		case e.State == directory.Creating && e.Group == group:
			cr.entry = e
			return nil
		case e.State == directory.Gone || !cr.janitor.Reclaim(ctx, e):
			return beingCreated(name)
		}
	}
}

func beingCreated(name string) error {
	return fmt.Errorf("%w: database %q is being created; try again shortly", outcome.ErrNotApplied, name)
}

// receive spools an import to a temporary file and checks it.
func (cr *creation) receive(file io.Reader) (err error) {
	if file == nil {
		return nil
	}
	if cr.file, err = disk.NewTemp(cr.tempDir); err != nil {
		return systemsql.Harmless(err)
	}
	_, err = io.Copy(cr.space.Spool(io.NewOffsetWriter(cr.file, 0)), file)
	if _, local := errors.AsType[*os.PathError](err); local || errors.Is(err, multiraft.ErrDiskFull) {
		return systemsql.Harmless(err)
	}
	if err != nil {
		return fmt.Errorf("%w upload: %w", outcome.ErrInvalid, err)
	}
	if cr.restored != nil {
		return nil
	}
	err = database.CheckImport(cr.file, cr.checkTime)
	if _, bad := errors.AsType[*database.ImportError](err); bad {
		return fmt.Errorf("%w file: %w", outcome.ErrInvalid, err)
	} else if err != nil || cr.admit == nil {
		return systemsql.Harmless(err)
	}
	return cr.admit(cr.file)
}

// migrate gives the database its migrations, and for that a file if it has none.
func (cr *creation) migrate(ctx context.Context) (err error) {
	open := func() (_ *disk.Temp, err error) {
		if cr.file == nil {
			cr.file, err = disk.NewTemp(cr.tempDir)
		}
		return cr.file, err
	}
	if room := cr.space.Spool(io.Discard); cr.file == nil {
		cr.migrated, cr.stillAll, err = cr.migrations.PrepareEmpty(ctx, cr.entry.Name, open, room)
	} else {
		err = cr.migrations.Prepare(ctx, cr.entry.Name, open, room, "")
	}
	if err != nil || cr.file == nil {
		return err
	}
	if size, err := cr.file.Size(); err != nil || size > 0 {
		return systemsql.Harmless(err)
	}
	cr.file.Close() // it has refused the first
	cr.file = nil
	return nil
}

// found makes the replicas. A node is asked only once for a group, so after a failure it starts
// over with another group.
func (cr *creation) found(ctx context.Context) error {
	for run := 1; ; run++ {
		err := cr.foundOnce(ctx)
		if cr.file != nil && cr.file.Err() != nil {
			return cr.file.Err() // which other nodes would meet too
		}
		if err == nil || run == foundingRuns ||
			!work.Sleep(ctx, time.Duration(run)*100*time.Millisecond) {
			return err
		}
		if err := cr.restart(ctx); err != nil {
			return err
		}
	}
}

func (cr *creation) foundOnce(ctx context.Context) error {
	v := cr.members.View()
	cell, order := v.CellFor(cr.entry.Name), survey.Order{Databases: 1, Stays: v.Stays(cr.entry.Name)}
	choices, err := cr.survey.ChooseIn(ctx, cell, order)
	if err != nil && cell != v.Self.Cell {
		// Its shard has answered, so the name can be used. The keeper will take the database home.
		choices, err = cr.survey.Choose(ctx, order)
	}
	if err != nil {
		return err
	}
	cr.sites = choices[0]
	var settings multiraft.Settings
	if cr.restored != nil {
		settings = *cr.restored
	}
	if settings.NotBefore <= cr.entry.NotBefore {
		// No token that was made before now is for this database.
		settings.NotBefore = cr.groups.NextEpoch(cr.entry.NotBefore)
	}
	cr.entry.NotBefore, settings.Serial, settings.Origin = settings.NotBefore, cr.entry.Serial, membership.Origin{}
	f := remote.Founding{
		Group: cr.entry.Group, Campaign: true, Config: multiraft.Config{Name: cr.entry.Name, Settings: settings},
	}
	return cr.groups.Found(ctx, f, cr.sites, cr.file)
}

func (cr *creation) restart(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, env.Patience)
	defer cancel()
	remote.Tell(ctx, cr.groups, remote.CallAbandon, cr.entry.Group, remote.SiteNames(cr.sites))
	cr.sites = nil
	cr.survey.Refresh(ctx, 50*time.Millisecond) // a node has died, or has a new incarnation
	group := cr.newGroup()
	e, err := cr.directory.Restart(ctx, cr.entry.Name, cr.entry.Group, group)
	if err != nil {
		return err
	}
	if e.Group != group || e.State != directory.Creating {
		return errors.New("another node took this one for dead")
	}
	cr.entry = e
	return nil
}

func (cr *creation) publish(ctx context.Context) error {
	name, r := cr.entry.Name, route.Route{Group: cr.entry.Group, Nodes: remote.SiteNames(cr.sites)}
	e, err := cr.directory.Publish(ctx, name, r.Group, r.Nodes, cr.entry.NotBefore, cr.migrated)
	if err != nil {
		return err
	}
	if e.Group != r.Group || e.State != directory.Live {
		// Abandoned, or else published by an earlier attempt and deleted since.
		return fmt.Errorf("%w: the name was released while %q was being created",
			outcome.ErrUnknown, name)
	}
	return cr.groups.Publish(ctx, name, r)
}
