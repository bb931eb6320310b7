package rescue

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster/env"
	"github.com/flotilla-db/flotilla/internal/cluster/outcome"
	"github.com/flotilla-db/flotilla/internal/cluster/proof"
	"github.com/flotilla-db/flotilla/internal/cluster/remote"
	"github.com/flotilla-db/flotilla/internal/cluster/rpc"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/cluster/work"
	"github.com/flotilla-db/flotilla/internal/multiraft"
)

// A node that waits for a disk which is gone may itself be an old copy, and its replicas would make
// majorities that have forgotten writes, revocations and deletions. So a rescue never ends a wait. It has
// the node retire instead: that sets all its replicas aside, where they are sources like any other.

const (
	// returnPatience is how long a node may take to retire and start again.
	returnPatience = 6 * env.Patience
	// lastWord lets a node answer before it retires.
	lastWord = 250 * time.Millisecond
)

// ErrRestarting ends a rescue through a node that must itself retire. It can be run again once that is back.
var ErrRestarting = errors.New("it is setting its replicas aside, and starts again; then repeat the rescue")

// waitingAmong returns those of some nodes that speak for no replica, for want of other disks' word.
func (r *rescue) waitingAmong(nodes []string) []string {
	return slices.DeleteFunc(slices.Sorted(slices.Values(nodes)), func(node string) bool {
		return len(r.roll.Awaited[node]) == 0
	})
}

// inTheWay returns the waiting nodes that have a copy of a group, unless it has a majority without them.
func (r *rescue) inTheWay(p *target) []string {
	if waiting := r.waitingAmong(p.holders()); !p.HasMajorityWithout(waiting) {
		return waiting
	}
	return nil
}

func (r *rescue) checkNotWaiting(p *target) error {
	waiting := r.inTheWay(p)
	if len(waiting) == 0 {
		return nil
	} else if silent := r.silent(); len(silent) > 0 {
		return unproven(p.name, silent)
	}
	return fmt.Errorf("%w: %q has no majority while %s waits for other disks; unless that node was restored "+
		"from a copy, run 'flotilla node confirm %[3]s', or else rescue that first, as "+
		"'flotilla db rescue --all' does",
		outcome.ErrRefused, p.name, waiting[0])
}

// retireWaiting has some waiting nodes retire, and takes the roll again once they are back. It does
// nothing while any node is silent.
func (r *rescue) retireWaiting(ctx context.Context, nodes []string) error {
	if len(nodes) == 0 || len(r.silent()) > 0 {
		return nil // what it waits for may yet return
	}
	for _, node := range nodes {
		if i := slices.IndexFunc(r.roll.Awaited[node], r.answers); i >= 0 {
			return fmt.Errorf("%w: %s has yet to hear from %s, which is running; try again",
				outcome.ErrNotApplied, node, r.roll.Awaited[node][i].Node)
		}
	}
	if err := r.checkRoll(ctx); err != nil {
		return err
	}
	r.Log.Warn("retiring nodes that wait for disks which are gone", "peers", strings.Join(nodes, ","))
	// This node goes last, or the repeated call could find the others still starting, and refuse.
	others := slices.DeleteFunc(slices.Clone(nodes), func(node string) bool { return node == r.Self.Name })
	if err := r.retireOthers(ctx, others); err != nil || len(others) == len(nodes) {
		return err
	}
	r.retireSoon(r.roll.Nodes[r.Self.Name].Incarnation)
	return fmt.Errorf("%w: %s waited for disks that are gone, so %w", outcome.ErrUnknown, r.Self.Name, ErrRestarting)
}

func (r *rescue) retireOthers(ctx context.Context, nodes []string) error {
	before := r.roll.Nodes
	asking, cancel := context.WithTimeout(ctx, returnPatience)
	defer cancel()
	err := work.Parallel(nodes, 64, func(_ int, node string) error {
		_, err := callRetire.Call(asking, r.Peers, node, before[node].Incarnation)
		return err
	})
	// One that is still stopping shows no wait, and all its replicas.
	away := func(node string) bool {
		n := r.roll.Nodes[node]
		return n.Presence != proof.Answering || n.Incarnation == before[node].Incarnation ||
			len(r.roll.Awaited[node]) > 0
	}
	for err == nil && slices.ContainsFunc(nodes, away) {
		work.Sleep(asking, lastWord)
		r.rolledAt = time.Now()
		r.roll, err = takeRoll(asking, r.Operator, r.lost)
	}
	if err != nil {
		return fmt.Errorf("%w: nodes that waited may have set their replicas aside; run the rescue again: %v",
			outcome.ErrUnknown, err)
	}
	return nil
}

func (op *Operator) retireHere(_ context.Context, incarnation uint64) (rpc.None, error) {
	op.retireSoon(incarnation)
	return rpc.None{}, nil
}

// retireSoon gives up an identity of this node, if that still waits a moment later.
func (op *Operator) retireSoon(incarnation uint64) {
	time.AfterFunc(lastWord, func() {
		ctx, cancel := context.WithTimeout(context.Background(), env.Patience)
		defer cancel()
		if op.Host.Stats().Unchecked && op.Host.Incarnation() == incarnation {
			// That fails only if the engine is stopping, and the rescue then finds the node as it was.
			_ = op.Host.Retire(ctx, "it waited for disks that are gone, and a rescue went on without them")
		}
	})
}

// goneKeepers returns the disks that are gone, and without which nodes that have kept running can commit
// nothing. Those nodes were checked when they started, so their replicas are as good as ever.
func (r *rescue) goneKeepers() []topology.Identity {
	return slices.DeleteFunc(slices.Clone(r.roll.Needed), func(id topology.Identity) bool {
		return r.answers(id) || r.roll.Nodes[id.Node].Presence == proof.Silent
	})
}

// freeRunning gives some of those up, so that the root and the directory answer. One may be a volume that is
// only not mounted, so this must follow every refusal that needs neither.
func (r *rescue) freeRunning(ctx context.Context, keepers []topology.Identity) error {
	if r.missing = distinct(keepers); len(r.missing) == 0 || len(r.silent()) > 0 {
		return nil
	}
	return r.giveUp(ctx, r.requireSystems(r.members.View().Root.Group) == nil)
}

// forgoReplaced gives up the keepers for which this running node waits, if their nodes run on other disks, all
// nodes answer, and every group has its majority without them. It reports whether it has tried.
func (op *Operator) forgoReplaced(ctx context.Context) (tried bool, _ error) {
	if slices.ContainsFunc(op.Host.Stats().Awaited, func(disk multiraft.PeerDisk) bool {
		return slices.Index(op.Host.Incarnations(disk.Node), disk.Incarnation) <= 0
	}) {
		return false, nil
	}
	r, err := beginRescue(ctx, op, nil, WithoutBackup)
	if err != nil || len(r.silent()) > 0 {
		return false, nil
	}
	gone := distinct(r.goneKeepers())
	for _, id := range gone {
		inv := r.groups.Inventory(r.members.View(), remote.Selection{Member: id.Node})
		inv.Ask(ctx, r.roll.Answering())
		if len(inv.Silent(r.roll.Answering())) > 0 {
			return false, nil
		}
		for group := range inv.Copies {
			if s := inv.Standing(group, nil); s.Prospect() != proof.Unneeded {
				return false, nil
			}
		}
	}
	// Three could have had all replicas of a database, of which no other node would tell.
	if len(gone) == 0 || len(gone) >= r.members.View().Replicas {
		return false, nil
	}
	return true, r.freeRunning(ctx, gone)
}
