package janitor

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/flotilla-db/flotilla/internal/cluster/directory"
	"github.com/flotilla-db/flotilla/internal/cluster/env"
	"github.com/flotilla-db/flotilla/internal/cluster/members"
	"github.com/flotilla-db/flotilla/internal/cluster/proof"
	"github.com/flotilla-db/flotilla/internal/cluster/remote"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/cluster/work"
	"github.com/flotilla-db/flotilla/internal/multiraft"
	"github.com/flotilla-db/flotilla/internal/multiraft/datadir"
	"github.com/flotilla-db/flotilla/internal/route"
)

// Why a replica is set aside, as operators read it.
const (
	AsideRescued  = "a rescue has made its database anew, or has begun to"
	asideDropped  = "a rescue went on without this replica"
	asideReleased = "the database was deleted while none of its replicas could be found"
	asideUnlisted = "the directory does not list this database, and has no record of its deletion"
	asideSystem   = "the topology no longer lists this part of the directory"
)

// Unwanted reports whether a copy was set aside because its name no longer led to its database.
func Unwanted(reason string) bool { return reason == asideReleased || reason == asideUnlisted }

// audit is one check of some of this node's replicas. It gathers the evidence, and package proof
// judges it.
type audit struct {
	*Janitor
	entries   map[string]directory.Entry    // of the names whose shard has answered
	deletions map[uint64]directory.Deletion // of the groups that those do not list
	inventory *remote.Inventory             // of those groups, if need be
}

// audit checks replicas. Their statuses were taken before the directory is read, so the directory
// knows of each that may yet serve: a name is reserved before its first replica is made, and a rescue's
// successor names the group that it is to replace.
func (j *Janitor) audit(ctx context.Context, replicas []multiraft.Status, chores map[uint64]chore) {
	a := &audit{Janitor: j}
	a.gather(ctx, slices.DeleteFunc(slices.Clone(replicas), func(s multiraft.Status) bool {
		return topology.IsSystem(s.Config.Name)
	}))
	var destroyed atomic.Int64
	troubles := make([]error, len(replicas))
	work.Each(replicas, 16, func(i int, s multiraft.Status) {
		ctx, cancel := context.WithTimeout(ctx, env.Patience/2)
		defer cancel()
		judge, doubted := a.judgeTenant, chores[s.Group].doubted
		if topology.IsSystem(s.Config.Name) {
			judge = a.judgeSystem
		}
		var err error
		verdict, reason := judge(ctx, &s, doubted)
		switch verdict {
		case proof.Destroy:
			if err = j.Host.Destroy(ctx, s.Group, s.Replica, s.Config.Rescue.Count); err == nil {
				destroyed.Add(1)
			}
		case proof.SetAside:
			err = j.setAside(ctx, &s, reason)
			j.review()
		}
		if err != nil {
			troubles[i] = fmt.Errorf("%s: %w", s.Config.Name, err)
		}
		if err != nil || verdict == proof.Wait {
			j.schedule(s.Group, probation, doubted)
		}
	})
	if n := destroyed.Load(); n > 0 {
		j.Log.Debug("dropped replicas that were deleted, replaced or never finished", "replicas", n)
	}
	j.Upkeep.Note("checking replicas against the directory",
		j.chores.note(chores, replicas, troubles))
}

func (a *audit) gather(ctx context.Context, tenants []multiraft.Status) {
	ctx, cancel := context.WithTimeout(ctx, 3*env.Patience)
	defer cancel()
	names := make([]string, len(tenants))
	for i, s := range tenants {
		names[i] = s.Config.Name
	}
	a.Router.NoteListed(func() map[string]uint64 {
		a.entries = a.directory.GetMany(ctx, names)
		groups := make(map[string]uint64, len(tenants))
		for i, name := range names {
			if listed(a.entries[name], &tenants[i]) {
				groups[name] = tenants[i].Group
			}
		}
		return groups
	})

	var suspects []directory.Entry
	for _, s := range tenants {
		if e, ok := a.entries[s.Config.Name]; ok && !listed(e, &s) && !awaited(e, &s) {
			suspects = append(suspects, remote.HintOf(&s))
		}
	}
	// After the rows, since one transaction frees a name and records why.
	a.deletions = a.directory.Deletions(ctx, suspects)

	var q remote.Selection
	var nodes []string
	for _, s := range suspects {
		if d, ok := a.deletions[s.Group]; ok && d.Tombstone == nil {
			q.Groups, nodes = append(q.Groups, s.Group), []string{a.Self.Name}
		}
	}
	a.inventory = a.groups.Inventory(a.members.View(), q)
	a.inventory.Follow(ctx, nodes)
}

// listed reports whether a name's row and a replica agree that its database exists.
func listed(e directory.Entry, s *multiraft.Status) bool {
	return e.Group == s.Group && e.State == directory.Live && !s.Config.Deleted
}

// awaited reports whether they agree that it is being created.
func awaited(e directory.Entry, s *multiraft.Status) bool {
	return e.Group == s.Group && e.State == directory.Creating && s.Unpublished
}

func (a *audit) judgeTenant(ctx context.Context, s *multiraft.Status, doubted bool) (
	_ proof.Verdict, reason string) {
	e, ok := a.entries[s.Config.Name]
	switch {
	case !ok:
		return proof.Wait, ""
	case listed(e, s):
		return a.judgeMember(ctx, s, e, doubted)
	case awaited(e, s):
		if a.Reclaim(ctx, e) {
			a.schedule(s.Group, 0, doubted) // abandoned now, unless it was published first
		}
		return proof.Wait, ""
	case e.State == directory.Live && e.Group == s.Config.Settings.Origin.Group && s.Unpublished:
		return proof.Wait, "" // a rescue may be about to list it
	}
	deletion, ok := a.deletions[s.Group]
	if !ok {
		return proof.Wait, ""
	}
	standing := a.inventory.Standing(s.Group, nil)
	if tombstone := standing.Tombstone(); tombstone != nil && deletion.Tombstone == nil {
		// Whoever deleted it died before it had told the directory.
		r := route.Route{Group: s.Group, Nodes: tombstone.Nodes()}
		if _, err := a.Bury(ctx, s.Config.Name, r, tombstone, ""); err != nil {
			return proof.Wait, ""
		}
		deletion.Tombstone = tombstone
	}
	switch {
	case deletion.Tombstone != nil:
		a.memory.remember(ctx, deletionNotice{Group: s.Group, Tombstone: deletion.Tombstone}.deletions())
		verdict := proof.ByTombstone(deletion.Tombstone, &s.Config, s.Replica)
		if verdict == proof.Destroy && deletion.Mark != directory.Erased && a.keepsForBackup(deletion.Tombstone, s) {
			return proof.SetAside, datadir.Unsaved
		}
		return verdict, asideDropped
	case deletion.Mark == directory.Rescued:
		return proof.SetAside, asideDropped
	case deletion.Deleted:
		return proof.SetAside, asideReleased
	case s.Config.Deleted && standing.Config == nil:
		return proof.Wait, ""
	case s.Config.Deleted && proof.Rank(standing.Config) > proof.Rank(&s.Config):
		return proof.SetAside, asideDropped // the group was rescued from before the deletion
	}
	return proof.Unlisted(standing), asideUnlisted
}

func (a *audit) judgeSystem(ctx context.Context, s *multiraft.Status, doubted bool) (
	_ proof.Verdict, reason string) {
	v := a.members.View()
	switch system, ok := v.ByGroup[s.Group]; {
	case ok:
		return a.judgeMember(ctx, s,
			directory.Entry{Nodes: system.Nodes, NodesAt: system.Index}, doubted)
	case !v.Stillborn(s.Config.Name) || mayYetSucceed(v, &s.Config.Settings):
		return proof.Wait, ""
	case s.Unpublished:
		return proof.Destroy, "" // it has never been used
	}
	return proof.SetAside, asideSystem
}

// mayYetSucceed reports whether a system group is a rescue's, and a later topology than v may name it.
func mayYetSucceed(v *members.View, s *multiraft.Settings) bool {
	return s.Origin.Group != 0 && (v.Version <= s.Serial || v.ByGroup[s.Origin.Group] != nil)
}

// judgeMember decides whether a group that exists still wants this node's replica.
func (a *audit) judgeMember(ctx context.Context, s *multiraft.Status, hint directory.Entry,
	doubted bool) (_ proof.Verdict, reason string) {
	if s.Unpublished && a.Host.Publish(ctx, s.Group) != nil {
		return proof.Wait, ""
	}
	nodes := remote.NodesOf(&s.Config)
	if proof.Rank(&s.Config) > hint.NodesAt && !topology.SameSet(nodes, hint.Nodes) {
		a.hints.Add(*s)
	}
	r := route.Route{Group: s.Group, Nodes: topology.Union(hint.Nodes, nodes)}
	if hint.NodesAt > proof.Rank(&s.Config) && len(r.Nodes) > 1 {
		// The group has gone on without this replica, which may still take itself for the leader.
		r.Nodes = slices.DeleteFunc(r.Nodes, func(node string) bool { return node == a.Self.Name })
	}
	// A revocation may have got no further than the directory.
	if hint.NotBefore > s.Config.Settings.NotBefore &&
		a.groups.RaiseCutoff(ctx, r, hint.NotBefore) != nil {
		a.schedule(s.Group, probation, doubted)
	}
	// Being in the hint is not enough: it may be from the middle of a move that took us away.
	if !doubted && topology.SameSet(nodes, hint.Nodes) && slices.Contains(s.Config.Want, a.Self.Name) {
		return proof.Keep, ""
	}
	config, _, err := a.groups.Confirm(ctx, r)
	if errors.Is(err, multiraft.ErrDeleted) {
		a.Deleted(ctx, s.Config.Name, r, err) // which has this replica judged by the tombstone
	}
	if err != nil {
		return proof.Wait, ""
	}
	if why := s.WhyKept(&config); config.Removed(s.Replica) && why != "" {
		return proof.SetAside, why
	}
	return proof.ByConfig(&config, &s.Config, a.Self.Name, s.Replica), asideDropped
}
