package cluster

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster/directory"
	"github.com/flotilla-db/flotilla/internal/cluster/systemsql"
	"github.com/flotilla-db/flotilla/internal/multiraft"
	"github.com/flotilla-db/flotilla/internal/route"
)

// A database's tokens are judged by one number, its cut-off (NotBefore): the moment at which it was
// created or last had its tokens revoked.
//
//  1. The group's settings hold it, and the leader checks every call against them.
//  2. It strictly rises with each creation and revocation, whatever the clocks say.
//  3. The directory has it before the group does. So the directory's is never the lower, unless the
//     directory was itself rescued.
//  4. A rescued replica may have missed a revocation. It takes no token until it has caught up with
//     the directory. If that was ever rescued too, all tokens are revoked.

const (
	// clockPatience bounds the wait for another node's time.
	clockPatience = time.Second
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
func (c *Cluster) cutoff(ctx context.Context, name string) (route.Route, int64, error) {
	r, err := c.locate(ctx, name)
	if err != nil {
		return r, 0, err
	}
	config, _, err := c.confirm(ctx, r)
	return r, config.Settings.NotBefore, c.deleted(ctx, name, r, err)
}

// TokenEpoch returns what binds a token to a database as it is now. No other database has the same,
// and nor has this one once its tokens are revoked.
func (c *Cluster) TokenEpoch(ctx context.Context, name string) (int64, error) {
	_, cutoff, err := c.cutoff(ctx, name)
	return cutoff, err
}

// Revoke makes every token issued so far for a database useless.
func (c *Cluster) Revoke(ctx context.Context, name string) error {
	r, old, err := c.cutoff(ctx, name)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, 2*patience)
	defer cancel()
	e, err := c.directory.Revoke(ctx, name, r.Group, c.nextCutoff(ctx, old, r.Nodes))
	if err != nil {
		return err
	}
	if e.Group != r.Group || e.State != directory.Live {
		return notFound(name)
	}
	if err := c.raiseCutoff(ctx, r, e.NotBefore); err != nil {
		// It is not NOT_APPLIED, since a rescue would take it from the directory.
		return fmt.Errorf("%w: the tokens of %q may still work; revoke them again: %v",
			ErrUnknown, name, err)
	}
	return nil
}

func (c *Cluster) raiseCutoff(ctx context.Context, r route.Route, cutoff int64) error {
	_, _, err := atLeader(ctx, c, r, callConfigure, setting{Group: r.Group, NotBefore: cutoff})
	return err
}

// cutoffChecks are the replicas that take no token until they have the directory's cut-off.
type cutoffChecks struct {
	started func() // ends the suspension of all replicas with which a node starts
	wake    bell

	mu      sync.Mutex
	pending map[uint64]func() // for each group, what ends its suspension
}

func (k *cutoffChecks) init(r *route.Router) {
	k.started = r.SuspendTokens(route.EveryGroup)
	k.wake, k.pending = newBell(), map[uint64]func(){}
}

func (k *cutoffChecks) add(group uint64, resume func()) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if earlier := k.pending[group]; earlier != nil {
		earlier()
	}
	k.pending[group] = resume
	k.wake.ring()
}

func (k *cutoffChecks) take() (pending map[uint64]func()) {
	k.mu.Lock()
	defer k.mu.Unlock()
	pending, k.pending = k.pending, map[uint64]func(){}
	return pending
}

// rescueReplica runs rescue, which makes this node's replica the whole of its group, so that no
// revoked token works at any moment afterwards.
func (c *Cluster) rescueReplica(ctx context.Context, group uint64, rescue func() error) error {
	s, ok := c.host.Status(group)
	if !ok || isSystem(s.Config.Name) {
		return rescue()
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
	if _, err := c.directory.Rescuing(ctx, s.Config.Name, group, cutoff); err != nil {
		return systemsql.Harmless(err)
	}
	resume := c.o.Router.SuspendTokens(group)
	err := rescue()
	if err == nil && c.checkCutoff(ctx, group) == nil {
		resume()
	} else {
		c.cutoffs.add(group, resume) // a rescue that reports an error may still have happened
	}
	return err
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

// checkCutoff raises the cut-off of a group that has a replica here to the directory's.
func (c *Cluster) checkCutoff(ctx context.Context, group uint64) error {
	s, ok := c.host.Status(group)
	if !ok || s.Config.Deleted {
		return nil
	}
	if err := c.member(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	e, err := c.directory.Get(ctx, s.Config.Name)
	if err != nil || e.NotBefore <= s.Config.Settings.NotBefore {
		return err
	}
	return c.raiseCutoff(ctx, route.Route{Group: group, Nodes: nodesOf(&s.Config)}, e.NotBefore)
}

// checkCutoffs finishes the checks that a rescue could not, or that the node did not live to make.
func (c *Cluster) checkCutoffs(ctx context.Context) {
	for _, s := range c.host.Groups() {
		if !isSystem(s.Config.Name) && justRescued(&s.Config) {
			c.cutoffs.add(s.Group, c.o.Router.SuspendTokens(s.Group))
		}
	}
	c.cutoffs.started()
	for c.cutoffs.wake.wait(ctx, forever) {
		pending := c.cutoffs.take()
		errs := parallel(slices.Collect(maps.Keys(pending)), 16, func(_ int, group uint64) error {
			err := c.checkCutoff(ctx, group)
			if err == nil {
				pending[group]()
			} else {
				c.cutoffs.add(group, pending[group])
			}
			return err
		})
		if errs != nil && c.Served() && ctx.Err() == nil {
			c.log.Warn("rescued databases take no tokens without the directory", "error", errs)
		}
		if errs != nil {
			sleep(ctx, time.Second)
		}
	}
}

// justRescued reports whether a group has one voter and wants more, as only a rescue leaves it.
func justRescued(config *multiraft.Config) bool {
	voters := 0
	for _, m := range config.Members {
		if !m.Learner {
			voters++
		}
	}
	return voters == 1 && len(config.Want) > 1
}
