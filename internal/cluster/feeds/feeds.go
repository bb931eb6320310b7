// Package feeds is the cluster's side of the change feed: it turns that on, reads it, and tells consumers which databases
// are worth reading. Package feed owns what a database records.
//
// It keeps nothing for a consumer, and a database that has not changed is neither woken nor billed.
package feeds

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/flotilla-db/flotilla/internal/auth"
	"github.com/flotilla-db/flotilla/internal/cluster/env"
	"github.com/flotilla-db/flotilla/internal/cluster/members"
	"github.com/flotilla-db/flotilla/internal/cluster/outcome"
	"github.com/flotilla-db/flotilla/internal/cluster/remote"
	"github.com/flotilla-db/flotilla/internal/cluster/systemsql"
	"github.com/flotilla-db/flotilla/internal/cluster/tenants"
	"github.com/flotilla-db/flotilla/internal/cluster/work"
	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/internal/database/feed"
	"github.com/flotilla-db/flotilla/internal/format"
	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/internal/route"
)

const (
	// Beyond these bounds, reads queue at the node. A large one can take 40 MB until it has its entry.
	maxReads, maxLargeReads = 64, 2
	// maxRoutes bounds those that are remembered.
	maxRoutes = 1 << 17
	// revertPatience outlasts a check of a large database's foreign keys, but not a client's timeout.
	revertPatience = 45 * time.Second
)

// Feeds is one node's part. It is safe for concurrent use.
type Feeds struct {
	*env.Env
	members *members.Members
	groups  *remote.Groups
	clock   *Clock
	running Activities
	ledger  ledger

	reads, largeReads work.Slots
	// awaits are this node's calls that wait at a leader, and awaited those that wait here.
	awaits, awaited work.Slots
	held            shares

	mu     sync.Mutex
	routes map[string]route.Route // by name, until a call fails
}

// Activities is what Feeds needs of a *database.Manager.
type Activities interface {
	Activities(longerThan time.Duration) []database.Activity
}

// New returns a node's part, which answers other nodes from now on. changed is the node's own list of changed groups.
func New(m *members.Members, groups *remote.Groups, clock *Clock, running Activities, changed func(all bool) (groups []uint64, every bool)) *Feeds {
	f := &Feeds{
		Env: m.Env, members: m, groups: groups, clock: clock, running: running, routes: map[string]route.Route{},
		reads: make(work.Slots, maxReads), largeReads: make(work.Slots, maxLargeReads),
		awaits: make(work.Slots, maxAwaits), awaited: make(work.Slots, maxAwaited),
	}
	f.ledger.start(m.Env.Host, changed)
	callChanged.Handle(f.Peers, f.changedHere)
	callAwait.Handle(f.Peers, f.awaitHere)
	callTell.Handle(f.Peers, f.tellHere)
	callSettle.Handle(f.Peers, f.settleHere)
	return f
}

// All returns the setting for all databases, as this node knows it.
func (f *Feeds) All() feed.Setting {
	if v := f.members.View(); v != nil {
		return v.Feed
	}
	return feed.Setting{}
}

func (f *Feeds) check() error {
	if err := f.members.Check(); err != nil {
		return err
	} else if !f.members.View().Allows(format.Fourth) {
		return fmt.Errorf("%w: the change feed needs `flotilla cluster upgrade` first", outcome.ErrRefused)
	}
	return nil
}

// refresh is check for a request that changes a setting, and so must know the latest.
func (f *Feeds) refresh(ctx context.Context, s feed.Setting) error {
	if err := s.Check(); err != nil {
		return fmt.Errorf("%w setting: %w", outcome.ErrInvalid, err)
	} else if err := f.members.Check(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, env.Patience)
	defer cancel()
	if _, err := f.members.ReadRoot(ctx); err != nil {
		return err
	}
	return f.check()
}

// Set gives a setting to one database.
func (f *Feeds) Set(ctx context.Context, db tenants.Ref, s feed.Setting, actor string) error {
	if err := f.refresh(ctx, s); err != nil {
		return err
	}
	r, err := f.resolve(ctx, db)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, env.Patience)
	defer cancel()
	return systemsql.Retry(ctx, func() error { return f.order(ctx, db.Name, r, feed.Order{Set: &s}, actor) })
}

// Revert takes back the commit that a cursor follows, or with dryRun only finds out whether it could.
func (f *Feeds) Revert(ctx context.Context, db tenants.Ref, c feed.Cursor, dryRun bool, actor string) error {
	if err := f.check(); err != nil {
		return err
	}
	r, err := f.resolve(ctx, db)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, revertPatience)
	defer cancel()
	if err = f.order(ctx, db.Name, r, feed.Order{Revert: &c, DryRun: dryRun}, actor); dryRun && errors.Is(err, outcome.ErrUnknown) {
		return systemsql.Harmless(err)
	}
	return err
}

func (f *Feeds) resolve(ctx context.Context, db tenants.Ref) (route.Route, error) {
	r, err := f.groups.Locate(ctx, db.Name)
	if err == nil {
		err = db.Check(r.Group)
	}
	return r, err
}

// order waits its turn for the write lock, as any transaction does.
func (f *Feeds) order(ctx context.Context, name string, r route.Route, o feed.Order, actor string) error {
	if err := auth.Standing(ctx); err != nil {
		return err
	}
	o.Fleet = f.All()
	db := systemsql.DB(func(c database.Call, done func(database.Reply)) {
		c.FeedOrder, c.Actor, c.Token = o.Encode(), actor, auth.Caller(ctx)
		f.Router.SubmitTo(r, c, done)
	})
	_, err := db.Steps(ctx, hrana.SQL("BEGIN IMMEDIATE"), hrana.SQL("COMMIT"))
	if errors.Is(err, systemsql.ErrNoDatabase) {
		return errMoved(name)
	} else if errors.Is(err, outcome.ErrNotApplied) { // as when the leader has found that the token has ended
		return cmp.Or(auth.Standing(ctx), err)
	}
	return refusalOf(err)
}

func errMoved(name string) error {
	return fmt.Errorf("%w: %q is being moved or deleted", outcome.ErrNotApplied, name)
}

// refusalOf gives SQLite's errors their outcome.
func refusalOf(err error) error {
	if e, ok := errors.AsType[*hrana.Error](err); ok {
		return fmt.Errorf("%w: %s", outcome.ErrRefused, e.Message)
	}
	return err
}
