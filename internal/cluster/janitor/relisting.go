package janitor

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster/env"
	"github.com/flotilla-db/flotilla/internal/cluster/members"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/cluster/work"
	"github.com/flotilla-db/flotilla/internal/multiraft"
)

// A rescued directory may have forgotten databases, which janitors then list again. Until a node has
// found all of its own listed, the topology names it in Relisting, and no name is given out or said
// to be free without asking it: see [remote.Groups.CheckNotForgotten].

// forgetReplacedShards drops the routes that came from shards which have since started empty. Their
// names may pass to new databases with no tombstone in the old ones, whose nodes may yet return.
func (j *Janitor) forgetReplacedShards(old, v *members.View) {
	replaced := func(s topology.Shard) bool { return v.ByGroup[s.Group] == nil }
	if slices.ContainsFunc(old.Shards, replaced) {
		j.Router.ForgetWhere(func(name string) bool { return replaced(old.ShardFor(name)) })
	}
}

// finishRelisting takes this node off that list whenever it can.
func (j *Janitor) finishRelisting(ctx context.Context) {
	for pause := time.Duration(0); j.relisting.Wait(ctx, pause); {
		v := j.members.View()
		// The next rescue would put every node back on the list.
		if pause = work.Forever; !slices.Contains(v.Relisting, j.Self.Name) || v.AwaitsRescue() {
			continue
		}
		// The janitor goes first, and the nodes do not all turn to the root at once.
		pause = probation / 2
		if !work.Sleep(ctx, sweepDelay/3+rand.N(time.Duration(len(v.Nodes))*20*time.Millisecond)) ||
			slices.Contains(v.Recalling, j.Self.Name) && !j.buryRevived(ctx) || !j.allListed(ctx) {
			continue
		}
		j.Upkeep.Note("reporting that this node's databases are listed",
			j.members.Amend(ctx, func(t *topology.Topology) error {
				if t.Rescues == v.Rescues {
					t.Relisted(j.Self.Name)
				}
				return nil
			}))
	}
}

// allListed reports whether the directory knows every database that is in use on this node.
func (j *Janitor) allListed(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, env.Patience)
	defer cancel()
	tenants := slices.DeleteFunc(j.Host.Groups(), func(s multiraft.Status) bool {
		return topology.IsSystem(s.Config.Name) || s.Config.Deleted
	})
	names := make([]string, len(tenants))
	for i, s := range tenants {
		names[i] = s.Config.Name
	}
	entries := j.directory.GetMany(ctx, names)
	// A host that has stopped shows no replicas, which must not pass for having none.
	return j.Host.Err() == nil && !slices.ContainsFunc(tenants, func(s multiraft.Status) bool {
		// A row that only reserves the name for a group in use may be abandoned by the next creation.
		e := entries[s.Config.Name]
		return !listed(e, &s) && !awaited(e, &s)
	})
}
