package tenants

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster/directory"
	"github.com/flotilla-db/flotilla/internal/cluster/env"
	"github.com/flotilla-db/flotilla/internal/cluster/outcome"
	"github.com/flotilla-db/flotilla/internal/cluster/remote"
	"github.com/flotilla-db/flotilla/internal/cluster/systemsql"
	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/internal/multiraft"
	"github.com/flotilla-db/flotilla/internal/route"
)

// A database's tokens are judged by one number, its epoch (NotBefore, and "cutoff" in the API). A
// token carries it, and is good only while the database has that very one.
//
//  1. The group's settings hold it, and the leader checks every call against them.
//  2. It strictly rises with each creation and revocation, by a random step: see [auth.NextEpoch].
//  3. The directory has it before the group does. So the directory's is never the lower, unless the
//     shard has been rebuilt.
//  4. A rescue founds the new group with the directory's, or with a new one if Flotilla's own databases
//     have been rescued since the old group got its name.
//  5. The topology's Floor, which an earlier release may have left, stands in for every lower one.

const (
	// writePatience outlasts a write that uses all of its time, but not a client's timeout.
	writePatience = 45 * time.Second
)

// cutoff returns a database's route and cut-off, linearizably. It first finishes a revocation that
// has got no further than the directory.
func (t *Tenants) cutoff(ctx context.Context, db Ref) (route.Route, int64, error) {
	e, err := t.groups.Entry(ctx, db.Name)
	if err == nil {
		err = db.Check(e.Group)
	}
	if err != nil {
		return route.Route{}, 0, err
	}
	return t.cutoffOf(ctx, e)
}

func (t *Tenants) cutoffOf(ctx context.Context, e directory.Entry) (route.Route, int64, error) {
	r := route.Route{Group: e.Group, Nodes: e.Nodes}
	config, _, err := t.groups.Confirm(ctx, r)
	if err == nil && config.Settings.NotBefore < e.NotBefore {
		if err = t.groups.RaiseCutoff(ctx, r, e.NotBefore); !errors.Is(err, multiraft.ErrDeleted) {
			err = systemsql.Harmless(err) // the change was another call's
		}
	}
	cutoff := max(config.Settings.NotBefore, e.NotBefore, t.members.View().Floor)
	return r, cutoff, t.janitor.Deleted(ctx, e.Name, r, err)
}

// TokenEpoch returns what binds a token to a database as it is now. No other database has the same,
// and nor has this one once its tokens are revoked.
//
// It does not wait for a split of the name's shard. The group has every revocation that has succeeded, and knows whether it
// has been deleted. Only then is the row asked for again, since the name may have passed on.
func (t *Tenants) TokenEpoch(ctx context.Context, name string) (int64, error) {
	e, err := t.groups.FindEntry(ctx, name)
	if err != nil {
		return 0, err
	}
	_, cutoff, err := t.cutoffOf(ctx, e)
	if errors.Is(err, outcome.ErrNotFound) || errors.Is(err, multiraft.ErrNoGroup) {
		_, cutoff, err = t.cutoff(ctx, Ref{Name: name})
	}
	return cutoff, err
}

// ErrRevokedSince refuses a revocation whose cutoff an earlier one has passed. That one is then complete.
var ErrRevokedSince = errors.New("have been revoked since")

// Revoke makes every token issued so far for a database useless. Once it has returned nil, no
// write with such a token commits any more. If it refuses because another revocation has come
// between, the same holds for that one, which may have been interrupted.
func (t *Tenants) Revoke(ctx context.Context, db Ref) error {
	name := db.Name
	r, old, err := t.cutoff(ctx, db)
	if err != nil {
		return err
	}
	// A caller that leaves must not part the directory from the group.
	raising, cancel := context.WithTimeout(context.WithoutCancel(ctx), 2*env.Patience)
	defer cancel()
	next := t.groups.NextEpoch(old)
	e, err := t.directory.Revoke(raising, name, r.Group, db.Cutoff, next)
	if err != nil {
		return err
	}
	if e.Group != r.Group || e.State != directory.Live {
		return outcome.NoDatabase(name)
	}
	if e.NotBefore <= db.Cutoff {
		return fmt.Errorf("%w: nothing was revoked, since the cutoff of %q has not reached %d; "+
			"read it again", outcome.ErrRefused, name, db.Cutoff)
	}
	if e.NotBefore > old {
		if err := t.groups.RaiseCutoff(raising, r, e.NotBefore); err != nil {
			// It is not NOT_APPLIED, since a rescue would take it from the directory.
			return fmt.Errorf("%w: the tokens of %q may still work; revoke them again: %v",
				outcome.ErrUnknown, name, err)
		}
	}
	t.tellEnd(End{Name: name, Route: r, Epoch: e.NotBefore})
	if err := AwaitWrites(ctx, t.groups, e); err != nil {
		return fmt.Errorf("%w: the tokens of %q are revoked, but a write that had begun may yet "+
			"commit; revoke them again: %v", outcome.ErrUnknown, name, err)
	}
	if db.Cutoff != 0 && e.NotBefore != next {
		return fmt.Errorf("%w: the tokens of %q %w its cutoff was %d", outcome.ErrRefused, name, ErrRevokedSince, db.Cutoff)
	}
	return nil
}

// AwaitWrites waits until every write that a database has begun is committed or lost. The leader
// answers a read of Flotilla's own only after all earlier writes. A client's may overtake them.
func AwaitWrites(ctx context.Context, groups *remote.Groups, db directory.Entry) error {
	ctx, cancel := context.WithTimeout(ctx, writePatience)
	defer cancel()
	return systemsql.Retry(ctx, func() error {
		_, err := groups.Exec(ctx, db, hrana.SQL("SELECT 1"))
		return err
	})
}

// An End is a committed change after which some of a database's running calls must not go on: those with
// tokens from before the Epoch, or all if it is Deleted.
type End struct {
	Name    string
	Route   route.Route
	Epoch   int64
	Deleted bool
}

// OnEnd sets who hears of each End that this node brings about. It must not block.
func (t *Tenants) OnEnd(f func(End)) { t.ended = f }

func (t *Tenants) tellEnd(e End) {
	if t.ended != nil {
		t.ended(e)
	}
}
