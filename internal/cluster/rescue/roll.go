package rescue

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster/env"
	"github.com/flotilla-db/flotilla/internal/cluster/outcome"
	"github.com/flotilla-db/flotilla/internal/cluster/proof"
	"github.com/flotilla-db/flotilla/internal/cluster/remote"
	"github.com/flotilla-db/flotilla/internal/cluster/systemsql"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/cluster/work"
)

// rollLasts is how long a roll is acted on without asking again. It outlasts one with silent nodes.
const rollLasts = remote.InventoryWait + 2*time.Second

// rescue is one call of Rescue, RescueAll or Remove.
type rescue struct {
	*Operator
	lost []string // as the operator has named them
	from string   // the node whose copy to keep; empty for the best
	// withoutDamaged is [WithoutDamaged].
	withoutDamaged bool
	// keepsTokens is [KeepTokens].
	keepsTokens bool
	// roll is the inventory of the system databases, for which every member was asked.
	roll *remote.Inventory
	// disks has the identities that the nodes of the roll have ever had, once they are needed.
	disks      *remote.Inventory
	disksAsked sync.Once
	// rolledAt is when the roll was begun, or last found to be true.
	rolledAt time.Time
	// missing are the identities that it goes on without.
	missing []topology.Identity
	// savedOf asks the backup, and is nil if that is left out. archiveFailed is its first failure.
	savedOf       func(ctx context.Context, name string, group uint64) (Saved, error)
	archiveFailed atomic.Pointer[error]
}

func beginRescue(ctx context.Context, op *Operator, lost []string, options ...Option) (_ *rescue, err error) {
	r := &rescue{Operator: op, lost: lost, rolledAt: time.Now(), withoutDamaged: slices.Contains(options, WithoutDamaged)}
	r.keepsTokens = slices.Contains(options, KeepTokens)
	if op.archive != nil && !slices.Contains(options, WithoutBackup) {
		r.savedOf = op.archive.Consult()
	}
	if r.roll, err = takeRoll(ctx, op, lost); err == nil && !slices.Contains(options, LostAreOff) {
		err = r.requireFence(ctx)
	}
	return r, err
}

// checkRoll refuses to act on a roll that is no longer true. While the call was held up, by a cut or
// a pause, nodes that it takes for gone may have returned.
func (r *rescue) checkRoll(ctx context.Context) error {
	if time.Since(r.rolledAt) < rollLasts {
		return nil
	}
	r.rolledAt = time.Now()
	now, err := takeRoll(ctx, r.Operator, r.lost)
	if err == nil && !topology.SameSet(now.Answering(), r.roll.Answering()) {
		return fmt.Errorf("%w: nodes have come or gone since they were asked; try again",
			outcome.ErrNotApplied)
	}
	return err
}

// takeRoll asks every member for its replicas of system databases. It refuses to take a node for
// lost that any of them still hears.
func takeRoll(ctx context.Context, op *Operator, lost []string) (*remote.Inventory, error) {
	if err := op.members.Check(); err != nil {
		return nil, err
	}
	v, q := op.members.View(), remote.Selection{Lost: lost, Waits: true}
	for _, node := range lost {
		if v.Node(node) == nil {
			return nil, fmt.Errorf("node %q %w", node, outcome.ErrNotFound)
		}
	}
	for group := range v.ByGroup {
		q.Groups = append(q.Groups, group)
	}
	roll := op.groups.Inventory(v, q)
	roll.Ask(ctx, topology.Names(v.Members()))
	for _, node := range lost {
		switch hearer := roll.Hearer(node); hearer {
		case "":
		case node:
			return nil, fmt.Errorf("%w: %s answers, so it is not lost; leave it out",
				outcome.ErrRefused, node)
		default:
			return nil, fmt.Errorf("%w: %s still hears %s, so it is not lost; mend the network, "+
				"or stop it", outcome.ErrRefused, hearer, node)
		}
	}
	if roll.Version > v.Version {
		// Without the root, the newest topology is the one that any node has.
		if op.members.Pull(ctx, roll.Ahead); op.members.View() != v {
			return takeRoll(ctx, op, lost)
		}
	}
	return roll, systemsql.Harmless(ctx.Err())
}

// answers reports whether a node has answered under an identity.
func (r *rescue) answers(id topology.Identity) bool {
	n := r.roll.Nodes[id.Node]
	return n.Presence == proof.Answering && n.Incarnation == id.Incarnation
}

// silent returns the members that neither answer nor are lost.
func (r *rescue) silent() []string { return r.roll.Silent(topology.Names(r.members.View().Members())) }

// silentNear returns those of them that the loss of some nodes may concern, or a tenant's rescue in some cells.
// That leaves out one in each other cell: it keeps none of those disks, and had a database gone there, another
// node of that cell would tell of it.
func (r *rescue) silentNear(nodes []string, cells ...int) []string {
	v, silent, count := r.members.View(), r.silent(), map[int]int{}
	for _, name := range slices.Concat(nodes, r.lost) {
		if n := v.Node(name); n != nil {
			cells = append(cells, n.Cell)
		}
	}
	cellOf := func(name string) int { return cmp.Or(v.Node(name), new(topology.Node)).Cell }
	for _, name := range silent {
		count[cellOf(name)]++
	}
	return slices.DeleteFunc(silent, func(name string) bool {
		// A node that has been removed is in cell 0, and may have been in any.
		return count[cellOf(name)] == 1 && !slices.Contains(cells, cellOf(name)) && !slices.Contains(cells, 0)
	})
}

func bringBack(silent []string) string {
	return "bring them back, or if they are gone for good, name them with --lost " +
		strings.Join(silent, ",")
}

// requireNeighbours refuses to give a disk up while a node near it is silent, which would go on listening to it.
func (r *rescue) requireNeighbours(gone []topology.Identity) error {
	var nodes []string
	for _, id := range gone {
		nodes = append(nodes, id.Node)
	}
	v, silent := r.members.View(), r.silentNear(nodes)
	i := slices.IndexFunc(gone, func(id topology.Identity) bool { return !v.Disowns(id) })
	if i < 0 || len(silent) == 0 {
		return nil
	}
	return fmt.Errorf("%w: a disk of %s is not given up while other nodes do not answer, since they "+
		"must refuse it; %s", outcome.ErrRefused, gone[i].Node, bringBack(silent))
}

// giveUp has the nodes stop listening to the missing identities, and records them if the root can.
func (r *rescue) giveUp(ctx context.Context, rootServes bool) error {
	if err := cmp.Or(r.checkRoll(ctx), r.requireNeighbours(r.missing)); err != nil {
		return err
	}
	// The nodes go first: those of the root may be unable to commit while they count on the lost.
	err := r.disown(ctx, r.missing)
	if err == nil && rootServes {
		err = r.members.Amend(ctx, func(t *topology.Topology) error {
			t.GiveUp(r.missing, r.lost)
			return nil
		})
	}
	if err == nil && rootServes && len(r.lost) > 0 {
		// Nodes of other cells have routes to the lost ones, and must stop using them before a successor serves.
		err = r.members.Spread(ctx, r.roll.Answering())
	}
	if err != nil {
		return fmt.Errorf("%w: run the rescue again: %v", outcome.ErrUnknown, err)
	}
	return nil
}

// disown has the nodes that answered stop listening to some identities.
func (r *rescue) disown(ctx context.Context, ids []topology.Identity) error {
	if len(ids) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, env.Patience)
	defer cancel()
	return work.Parallel(r.roll.Answering(), 64, func(_ int, node string) error {
		_, err := callFence.Call(ctx, r.Peers, node, ids)
		return err
	})
}

func distinct(identities []topology.Identity) []topology.Identity {
	slices.SortFunc(identities, func(a, b topology.Identity) int {
		return cmp.Or(cmp.Compare(a.Node, b.Node), cmp.Compare(a.Incarnation, b.Incarnation))
	})
	return slices.Compact(identities)
}
