// Package sharding keeps each cell's share of the names in step with its share of the nodes. It
// carries out the handovers and the exchanges of nodes that the topology asks for, and moves no database:
// the keepers do that once a name or a node has another cell.
package sharding

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster/directory"
	"github.com/flotilla-db/flotilla/internal/cluster/env"
	"github.com/flotilla-db/flotilla/internal/cluster/members"
	"github.com/flotilla-db/flotilla/internal/cluster/remote"
	"github.com/flotilla-db/flotilla/internal/cluster/survey"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/cluster/work"
	"github.com/flotilla-db/flotilla/internal/multiraft"
	"github.com/flotilla-db/flotilla/internal/route"
)

// Balancer hands names over only on the node that leads the root.
type Balancer struct {
	*env.Env
	members   *members.Members
	directory *directory.Directory
	groups    *remote.Groups
	survey    *survey.Survey
	wake      work.Bell
}

// New returns a balancer, which does nothing until Run.
func New(m *members.Members, g *remote.Groups, sv *survey.Survey) *Balancer {
	b := &Balancer{
		Env: m.Env, members: m, directory: m.Directory(), groups: g, survey: sv, wake: work.NewBell(),
	}
	m.Subscribe(members.Events{Changed: func(_, _ *members.View) { b.wake.Ring() }})
	return b
}

const (
	// splitsAtOnce bounds the part of the directory that a crash of the splitting node keeps waiting.
	splitsAtOnce = 32
	// lull is how long the nodes must have stayed the same. Planning after each of many joins would
	// cut the hashes into needless pieces.
	lull = time.Second
)

// Run does the work whenever this node leads the root, until ctx ends.
func (b *Balancer) Run(ctx context.Context) {
	const job = "sharing the names among the cells"
	var watching sync.WaitGroup
	defer watching.Wait()
	watching.Go(func() { b.watchPressure(ctx) })
	for pause := time.Duration(0); b.wake.Wait(ctx, pause); {
		before := b.members.View()
		if !work.Sleep(ctx, lull) {
			return
		}
		v := b.members.View()
		if pause = 0; !slices.Contains(v.Root.Nodes, b.Self.Name) || !hasWork(v) {
			pause = work.Forever
		}
		if _, ok := b.members.Coordinator(); !ok || pause == work.Forever {
			b.Upkeep.Note(job, nil)
			continue
		}
		err := b.finishSplits(ctx)
		if slices.Equal(before.Nodes, v.Nodes) {
			// A split that is stuck must not hold up other cells.
			err = errors.Join(err, b.mendZones(ctx), b.handOver(ctx, b.members.View()))
		}
		if ctx.Err() != nil || errors.Is(err, members.ErrOvertaken) {
			continue
		}
		if b.Upkeep.Note(job, err); err != nil {
			work.Sleep(ctx, env.Patience/2)
		}
	}
}

// hasWork is asked at all of the root's nodes, since any may come to lead it without a new version.
func hasWork(v *members.View) bool {
	_, due := v.NextHandover(nil)
	return due || len(splitting(v)) > 0 || len(v.Clone().MendZones(nil)) > 0
}

func splitting(v *members.View) []topology.Shard {
	return slices.DeleteFunc(slices.Clone(v.Shards), func(s topology.Shard) bool {
		return s.Heir == nil
	})
}

// A step is a handover, with its heir if it needs one.
type step struct {
	topology.Handover
	heir  topology.System
	sites []remote.Site // in the cell that takes it
}

// handOver takes the next few steps, and lists them in the version after v or not at all.
func (b *Balancer) handOver(ctx context.Context, v *members.View) error {
	steps, skipped := b.plan(ctx, v)
	if len(steps) == 0 {
		return skipped
	}
	err := work.Parallel(steps, splitsAtOnce, func(_ int, s step) error {
		if s.Whole() {
			return nil
		}
		config := multiraft.Config{Name: topology.ShardGroupName(v.Version, s.heir.Group)}
		f := remote.Founding{Group: s.heir.Group, Config: config, Campaign: true}
		return b.groups.Found(ctx, f, s.sites, nil)
	})
	if err != nil {
		return err
	}
	err = b.members.Amend(ctx, func(t *topology.Topology) error {
		if t.Version != v.Version {
			return members.ErrOvertaken
		}
		for _, s := range steps {
			t.Hand(s.Handover, s.heir)
		}
		return nil
	})
	if err != nil {
		return err
	}
	b.Log.Info("names are changing cells", "handovers", len(steps))
	return cmp.Or(b.finishSplits(ctx), skipped)
}

// plan leaves out the cells that cannot do their part now, and returns why for one of them.
func (b *Balancer) plan(ctx context.Context, v *members.View) (steps []step, skipped error) {
	next := v.Clone()
	var silent []int
	for splits := 0; splits < splitsAtOnce && ctx.Err() == nil; {
		h, ok := next.NextHandover(silent)
		if !ok {
			break
		}
		s, cell, err := b.prepare(ctx, h)
		if err != nil {
			silent, skipped = append(silent, cell), fmt.Errorf("cell %d: %w", cell, err)
			continue
		}
		if !h.Whole() {
			splits++
		}
		next.Hand(h, s.heir)
		steps = append(steps, s)
	}
	return steps, skipped
}

// prepare checks that both cells can do their part, or else returns the one that cannot. A shard that
// is split stops answering for its upper names until the heir has them, so both must work.
func (b *Balancer) prepare(ctx context.Context, h topology.Handover) (_ step, cell int, _ error) {
	ctx, cancel := context.WithTimeout(ctx, env.Patience/2)
	defer cancel()
	choices, err := b.survey.ChooseIn(ctx, h.Cell, survey.Order{Databases: 1, System: true})
	if err != nil {
		return step{}, h.Cell, err
	}
	s := step{Handover: h, sites: choices[0]}
	if !h.Whole() {
		s.heir = topology.System{Group: remote.NewID(), Nodes: remote.SiteNames(s.sites)}
		_, _, err = b.groups.Confirm(ctx, route.Route{Group: h.Shard.Group, Nodes: h.Shard.Nodes})
	}
	return s, h.Shard.Cell, err
}

// finishSplits completes the splits that the topology lists, whoever began them.
func (b *Balancer) finishSplits(ctx context.Context) error {
	return work.Parallel(splitting(b.members.View()), splitsAtOnce,
		func(_ int, s topology.Shard) error {
			if err := b.directory.CopyToHeir(ctx, s); err != nil {
				return err
			}
			err := b.members.Amend(ctx, func(t *topology.Topology) error {
				if t.System(s.Heir.Group) == nil {
					return members.ErrOvertaken // a rescue has replaced it, and the next needs the rows
				}
				t.Inherit(s.Heir.Group)
				return nil
			})
			if err != nil {
				return err
			}
			ctx, cancel := context.WithTimeout(ctx, directory.StepPatience)
			defer cancel()
			// Nodes that outlived the root without this version would begin the split again, from no rows.
			if err := b.members.Spread(ctx, slices.DeleteFunc(slices.Clone(s.Nodes), b.Down)); err != nil {
				return err
			}
			return b.directory.Prune(ctx, s)
		})
}
