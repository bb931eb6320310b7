package cluster

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/multiraft"
	"github.com/flotilla-db/flotilla/internal/route"
)

const rootName, shardPrefix = topology.RootName, topology.ShardPrefix

func isSystem(name string) bool { return topology.IsSystem(name) }

// A shard's group is named for the version of the topology that it was made to succeed. If a later
// version does not list it, none ever will. The id keeps the names of a node's files distinct.
const shardGroupPrefix = "_directory-after-"

func shardName(version, group uint64) string {
	return fmt.Sprintf("%s%d-%016x", shardGroupPrefix, version, group)
}

// stillborn reports whether a system group that v does not list is garbage, rather than too new.
func (v *view) stillborn(name string) bool {
	version, _, _ := strings.Cut(strings.TrimPrefix(name, shardGroupPrefix), "-")
	after, _ := strconv.ParseUint(version, 10, 64)
	return v.Version > after
}

// locateAny is locate for calls that operators may also make on system databases.
func (c *Cluster) locateAny(ctx context.Context, name string) (route.Route, error) {
	if !isSystem(name) {
		return c.locate(ctx, name)
	}
	if err := c.member(); err != nil {
		return route.Route{}, err
	}
	v := c.view()
	s := v.Root
	if name != rootName {
		i, err := strconv.Atoi(strings.TrimPrefix(name, shardPrefix))
		if err != nil || i < 0 || i >= len(v.Shards) {
			return route.Route{}, fmt.Errorf("%w name: try %s, or %s0 to %s%d",
				ErrInvalid, rootName, shardPrefix, shardPrefix, len(v.Shards)-1)
		}
		s = v.Shards[i].System
	}
	return route.Route{Group: s.Group, Nodes: s.Nodes}, nil
}

// splitsAtOnce bounds the part of the directory that a crash of the splitting node keeps waiting.
const splitsAtOnce = 32

// growDirectory splits shards as the cluster grows, on the node that leads the root.
func (c *Cluster) growDirectory(ctx context.Context) {
	const job = "splitting the directory"
	var pause time.Duration
	for c.membership.changed.wait(ctx, pause) && sleep(ctx, time.Second) {
		v := c.view()
		wide := v.Outgrown()
		if pause = 0; len(wide) == 0 && len(v.splitting()) == 0 {
			pause = forever
		}
		if _, ok := c.Coordinator(); !ok || pause == forever {
			c.upkeep.Note(job, nil)
			continue
		}
		err := c.finishSplits(ctx)
		// Any other change of the topology would undo the work, so wait for a lull.
		if err == nil && v == c.view() && time.Since(v.since) > time.Second {
			if err = c.beginSplits(ctx, v, wide[:min(len(wide), splitsAtOnce)]); err == nil {
				err = c.finishSplits(ctx)
			}
		}
		if ctx.Err() != nil || errors.Is(err, errOvertaken) {
			continue
		}
		if c.upkeep.Note(job, err); err != nil {
			sleep(ctx, patience/2)
		}
	}
}

func (v *view) splitting() []topology.Shard {
	return slices.DeleteFunc(slices.Clone(v.Shards), func(s topology.Shard) bool {
		return s.Heir == nil
	})
}

var errOvertaken = errors.New("the topology changed meanwhile")

// beginSplits founds an heir for each shard, and lists them in the version after v or not at all.
func (c *Cluster) beginSplits(ctx context.Context, v *view, shards []topology.Shard) error {
	next := v.Clone()
	heirs := make([]uint64, len(shards))
	for i, s := range shards {
		heirs[i] = newGroup()
		next.SetHeir(s.Group, topology.System{Group: heirs[i]})
	}
	err := parallel(heirs, len(heirs), func(_ int, group uint64) error {
		heir := next.System(group)
		choices, err := c.chooseIn(ctx, heir.Cell, order{Databases: 1, System: true})
		if err != nil {
			return err
		}
		heir.Nodes = siteNames(choices[0])
		config := multiraft.Config{Name: shardName(v.Version, group)}
		f := founding{Group: group, Config: config, Campaign: true}
		return c.foundGroup(ctx, f, choices[0], nil)
	})
	if err != nil {
		return err
	}
	return c.amend(ctx, func(t *topology.Topology) error {
		if t.Version != v.Version {
			return errOvertaken
		}
		for i, s := range shards {
			t.SetHeir(s.Group, *next.System(heirs[i]))
		}
		return nil
	})
}

// finishSplits completes the splits that the topology lists, whoever began them.
func (c *Cluster) finishSplits(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 6*patience)
	defer cancel()
	return parallel(c.view().splitting(), splitsAtOnce, func(_ int, s topology.Shard) error {
		if err := c.directory.CopyToHeir(ctx, s); err != nil {
			return err
		}
		err := c.amend(ctx, func(t *topology.Topology) error {
			t.Inherit(s.Heir.Group)
			return nil
		})
		if err != nil {
			return err
		}
		return c.directory.Prune(ctx, s)
	})
}
