// Package sharding splits the shards of the directory as the cluster grows.
package sharding

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster/directory"
	"github.com/flotilla-db/flotilla/internal/cluster/env"
	"github.com/flotilla-db/flotilla/internal/cluster/members"
	"github.com/flotilla-db/flotilla/internal/cluster/remote"
	"github.com/flotilla-db/flotilla/internal/cluster/survey"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/cluster/work"
	"github.com/flotilla-db/flotilla/internal/multiraft"
)

// Balancer works only on the node that leads the root.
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

// splitsAtOnce bounds the part of the directory that a crash of the splitting node keeps waiting.
const splitsAtOnce = 32

// Run splits shards as the cluster grows, on the node that leads the root.
func (b *Balancer) Run(ctx context.Context) {
	const job = "splitting the directory"
	var pause time.Duration
	for b.wake.Wait(ctx, pause) && work.Sleep(ctx, time.Second) {
		v := b.members.View()
		wide := v.Outgrown()
		if pause = 0; len(wide) == 0 && len(splitting(v)) == 0 {
			pause = work.Forever
		}
		if _, ok := b.members.Coordinator(); !ok || pause == work.Forever {
			b.Upkeep.Note(job, nil)
			continue
		}
		err := b.finishSplits(ctx)
		// Any other change of the topology would undo the work, so wait for a lull.
		if err == nil && v == b.members.View() && time.Since(v.Since) > time.Second {
			if err = b.beginSplits(ctx, v, wide[:min(len(wide), splitsAtOnce)]); err == nil {
				err = b.finishSplits(ctx)
			}
		}
		if ctx.Err() != nil || errors.Is(err, members.ErrOvertaken) {
			continue
		}
		if b.Upkeep.Note(job, err); err != nil {
			work.Sleep(ctx, env.Patience/2)
		}
	}
}

func splitting(v *members.View) []topology.Shard {
	return slices.DeleteFunc(slices.Clone(v.Shards), func(s topology.Shard) bool {
		return s.Heir == nil
	})
}

// beginSplits founds an heir for each shard, and lists them in the version after v or not at all.
func (b *Balancer) beginSplits(ctx context.Context, v *members.View, shards []topology.Shard) error {
	next := v.Clone()
	heirs := make([]uint64, len(shards))
	for i, s := range shards {
		heirs[i] = remote.NewID()
		next.SetHeir(s.Group, topology.System{Group: heirs[i]})
	}
	err := work.Parallel(heirs, len(heirs), func(_ int, group uint64) error {
		heir := next.System(group)
		choices, err := b.survey.ChooseIn(ctx, heir.Cell, survey.Order{Databases: 1, System: true})
		if err != nil {
			return err
		}
		heir.Nodes = remote.SiteNames(choices[0])
		config := multiraft.Config{Name: topology.ShardGroupName(v.Version, group)}
		f := remote.Founding{Group: group, Config: config, Campaign: true}
		return b.groups.Found(ctx, f, choices[0], nil)
	})
	if err != nil {
		return err
	}
	return b.members.Amend(ctx, func(t *topology.Topology) error {
		if t.Version != v.Version {
			return members.ErrOvertaken
		}
		for i, s := range shards {
			t.SetHeir(s.Group, *next.System(heirs[i]))
		}
		return nil
	})
}

// finishSplits completes the splits that the topology lists, whoever began them.
func (b *Balancer) finishSplits(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 6*env.Patience)
	defer cancel()
	return work.Parallel(splitting(b.members.View()), splitsAtOnce,
		func(_ int, s topology.Shard) error {
			if err := b.directory.CopyToHeir(ctx, s); err != nil {
				return err
			}
			err := b.members.Amend(ctx, func(t *topology.Topology) error {
				t.Inherit(s.Heir.Group)
				return nil
			})
			if err != nil {
				return err
			}
			return b.directory.Prune(ctx, s)
		})
}
