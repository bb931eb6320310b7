package cluster

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster/directory"
	"github.com/flotilla-db/flotilla/internal/cluster/systemsql"
	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/internal/route"
)

// A database's tokens are judged by one number, its cut-off (NotBefore): the moment at which it was
// created or last had its tokens revoked.
//
//  1. The group's settings hold it, and the leader checks every call against them.
//  2. It strictly rises with each creation and revocation, whatever the clocks say.
//  3. The directory has it before the group does. So the directory's is never the lower, unless the
//     directory was itself rescued.
//  4. A rescued replica may have missed a revocation. It takes the directory's cut-off in the same
//     step as it is rescued. If that was ever rescued too, all tokens are revoked.

const (
	// clockPatience bounds the wait for another node's time.
	clockPatience = time.Second
	// writePatience outlasts a write that uses all of its time, but not a client's timeout.
	writePatience = 45 * time.Second
	// maxSkew is how far a node's clock may be from another's without a warning.
	maxSkew = time.Second
	// lostRevocations is more than a rescue can have lost. While the clocks are behind a cut-off,
	// each revocation raises it by one, and no value may come back.
	lostRevocations = 1000
)

// nextCutoff returns a cut-off above old, and no earlier than the clock of this node or of any of
// nodes that answers. A wrong clock thus refuses too many tokens rather than too few.
func (c *Cluster) nextCutoff(ctx context.Context, old int64, nodes []string) int64 {
	ctx, cancel := context.WithTimeout(ctx, clockPatience)
	defer cancel()
	began := time.Now()
	clocks := make([]int64, len(nodes))
	each(nodes, len(nodes), func(i int, node string) {
		if node == c.self.Name || c.down(node) {
			return
		}
		clock, err := callClock.Call(ctx, c.peers, node, none{})
		if err != nil {
			return
		}
		clocks[i] = clock
		if at := time.UnixMicro(clock); time.Until(at) > maxSkew || began.Sub(at) > maxSkew {
			c.log.Warn("clocks disagree, so new tokens may be refused; check the time service",
				"peer", node, "ahead", time.Until(at).Round(time.Millisecond))
		}
	})
	return slices.Max(append(clocks, old+1, time.Now().UnixMicro()))
}

// cutoff returns a database's route and cut-off, linearizably.
func (c *Cluster) cutoff(ctx context.Context, db Ref) (route.Route, int64, error) {
	r, err := c.resolve(ctx, db)
	if err != nil {
		return r, 0, err
	}
	config, _, err := c.confirm(ctx, r)
	return r, config.Settings.NotBefore, c.deleted(ctx, db.Name, r, err)
}

// TokenEpoch returns what binds a token to a database as it is now. No other database has the same,
// and nor has this one once its tokens are revoked.
func (c *Cluster) TokenEpoch(ctx context.Context, name string) (int64, error) {
	_, cutoff, err := c.cutoff(ctx, Ref{Name: name})
	return cutoff, err
}

// Revoke makes every token issued so far for a database useless. Once it has returned nil, no
// write with such a token commits any more.
func (c *Cluster) Revoke(ctx context.Context, db Ref) error {
	name := db.Name
	r, old, err := c.cutoff(ctx, db)
	if err != nil {
		return err
	}
	raising, cancel := context.WithTimeout(ctx, 2*patience)
	defer cancel()
	next := c.nextCutoff(raising, max(old, db.Cutoff), r.Nodes)
	e, err := c.directory.Revoke(raising, name, r.Group, db.Cutoff, next)
	if err != nil {
		return err
	}
	if e.Group != r.Group || e.State != directory.Live {
		return notFound(name)
	}
	if db.Cutoff != 0 && e.NotBefore != next {
		return fmt.Errorf("%w: the tokens of %q have been revoked since its cutoff was %d",
			ErrRefused, name, db.Cutoff)
	}
	if err := c.raiseCutoff(raising, r, e.NotBefore); err != nil {
		// It is not NOT_APPLIED, since a rescue would take it from the directory.
		return fmt.Errorf("%w: the tokens of %q may still work; revoke them again: %v",
			ErrUnknown, name, err)
	}
	if err := c.awaitWrites(ctx, e); err != nil {
		return fmt.Errorf("%w: the tokens of %q are revoked, but a write that had begun may yet "+
			"commit; revoke them again: %v", ErrUnknown, name, err)
	}
	return nil
}

// awaitWrites waits until every write that a database has begun is committed or lost. The leader
// checks a token only as a call begins, but it answers a read only after all earlier writes.
func (c *Cluster) awaitWrites(ctx context.Context, db directory.Entry) error {
	ctx, cancel := context.WithTimeout(ctx, writePatience)
	defer cancel()
	return systemsql.Retry(ctx, func() error {
		_, err := c.Exec(ctx, db, hrana.SQL("SELECT 1"))
		return err
	})
}

func (c *Cluster) raiseCutoff(ctx context.Context, r route.Route, cutoff int64) error {
	_, _, err := atLeader(ctx, c, r, callConfigure, setting{Group: r.Group, NotBefore: cutoff})
	return err
}

// rescueReplica makes this node's replica the whole of its group, so that no revoked token works at
// any moment afterwards.
func (c *Cluster) rescueReplica(ctx context.Context, group uint64) error {
	s, ok := c.host.Status(group)
	if !ok || isSystem(s.Config.Name) {
		return c.host.Rescue(ctx, group, 0)
	}
	var cutoff int64
	if c.directoryMayHaveForgotten(ctx) {
		e, err := c.directory.Get(ctx, s.Config.Name)
		if err != nil {
			return err
		}
		known := max(e.NotBefore, s.Config.Settings.NotBefore)
		cutoff = c.nextCutoff(ctx, known+lostRevocations, c.view().mates)
		c.log.Warn("revoking the tokens of a database that is being rescued, since the directory "+
			"cannot tell which were revoked", "database", s.Config.Name)
	}
	e, err := c.directory.Rescuing(ctx, s.Config.Name, group, cutoff)
	if err != nil {
		return systemsql.Harmless(err)
	}
	return c.host.Rescue(ctx, group, max(cutoff, e.NotBefore))
}

func (c *Cluster) directoryMayHaveForgotten(ctx context.Context) bool {
	if c.view().Rescues > 0 {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, patience/4)
	defer cancel()
	_, err := c.readRoot(ctx)
	return err != nil || c.view().Rescues > 0
}
