package janitor

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/flotilla-db/flotilla/internal/cluster/directory"
	"github.com/flotilla-db/flotilla/internal/cluster/env"
	"github.com/flotilla-db/flotilla/internal/cluster/proof"
	"github.com/flotilla-db/flotilla/internal/cluster/remote"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/cluster/work"
	"github.com/flotilla-db/flotilla/internal/multiraft"
	"github.com/flotilla-db/flotilla/internal/route"
)

// Why the janitor sets a replica aside, as operators read it.
const (
	asideDropped  = "a rescue went on without this replica"
	asideReleased = "the database was deleted while none of its replicas could be found"
	asideUnlisted = "the directory does not list this database, and has no record of its deletion"
	asideSystem   = "the topology no longer lists this part of the directory"
)

// audit is one check of some of this node's replicas. It gathers the evidence, and package proof
// judges it.
type audit struct {
	*Janitor
	entries   map[string]directory.Entry    // of the names whose shard has answered
	deletions map[uint64]directory.Deletion // of the groups that those do not list
	inventory *remote.Inventory             // of those groups and their rivals, if need be
}

// audit checks replicas. Their statuses were taken before the directory is read, so the directory
// knows of each, unless it was rescued: a name is reserved before its first replica is made.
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
			err = j.Host.SetAside(ctx, s.Group, s.Replica, reason)
			j.review()
		case proof.Wait:
			if reason == asideUnlisted && !s.Unpublished {
				err = errUnlisted
			}
		}
		if err != nil {
			troubles[i] = fmt.Errorf("%s: %w", s.Config.Name, err)
		}
		if err != nil || verdict == proof.Wait || verdict == proof.Relist {
			j.schedule(s.Group, probation, doubted)
		}
	})
	if n := destroyed.Load(); n > 0 {
		j.Log.Debug("dropped replicas that were deleted, replaced or never finished", "replicas", n)
	}
	j.Upkeep.Note("checking replicas against the directory",
		j.chores.note(chores, replicas, troubles))
}

var errUnlisted = errors.New("the directory has forgotten it, and cannot list it again until its " +
	"nodes answer or 'flotilla db rescue --all' is run")

func (a *audit) gather(ctx context.Context, tenants []multiraft.Status) {
	ctx, cancel := context.WithTimeout(ctx, 3*env.Patience)
	defer cancel()
	names := make([]string, len(tenants))
	for i, s := range tenants {
		names[i] = s.Config.Name
	}
	a.entries = a.directory.GetMany(ctx, names)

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
			e := a.entries[s.Name]
			q.Groups, nodes = append(q.Groups, s.Group, e.Group), append(nodes, a.Self.Name)
			nodes = append(nodes, e.Nodes...)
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
		a.memory.remember(ctx, s.Group, deletion.Tombstone)
		return proof.ByTombstone(deletion.Tombstone, &s.Config, s.Replica), asideDropped
	case deletion.Deleted:
		return proof.SetAside, asideReleased
	case s.Config.Deleted && standing.Config == nil:
		return proof.Wait, ""
	case s.Config.Deleted && proof.Rank(standing.Config) > proof.Rank(&s.Config):
		return proof.SetAside, asideDropped // the group was rescued from before the deletion
	}
	verdict := a.Relist(ctx, a.inventory, s.Group, e)
	switch verdict {
	case proof.Relist:
		a.schedule(s.Group, 0, true)
	case proof.RescueFirst:
		verdict = proof.Wait
	}
	return verdict, asideUnlisted
}

// Relist judges a group whose name has the row e, which does not list it. If the verdict is Relist,
// that has been tried. No name leads to a group before that refuses the tokens of later databases.
func (j *Janitor) Relist(ctx context.Context, inv *remote.Inventory, group uint64,
	e directory.Entry) proof.Verdict {
	v, standing := j.members.View(), inv.Standing(group, nil)
	recalling := slices.ContainsFunc(inv.Copies[group],
		func(c proof.Copy) bool { return slices.Contains(v.Recalling, c.Node) })
	var rival *proof.Rival
	if e.State == directory.Live && e.Group != group {
		rival = &proof.Rival{
			Standing: inv.Standing(e.Group, e.Nodes), Inherited: e.Rescues < v.Rescues, Revived: recalling,
		}
	}
	verdict := proof.Unlisted(standing, rival)
	if verdict == proof.SetAside && rival != nil && rival.HasMajority() {
		// Its replicas may have a tombstone that they have yet to apply.
		if _, _, err := j.groups.Confirm(ctx,
			route.Route{Group: e.Group, Nodes: e.Nodes}); err != nil {
			return proof.Wait
		}
	}
	if verdict != proof.Relist {
		return verdict
	}
	claim := remote.HintOf(&multiraft.Status{Group: group, Config: *standing.Config})
	claim.NotBefore = standing.Config.Settings.NotBefore
	sharesFloor := recalling && e.Group != 0 && claim.NotBefore < v.Floor
	if e.Group != group && (e.NotBefore > claim.NotBefore || sharesFloor) {
		// The name has been a later database's, whose tokens this one would take for its own. Or an
		// earlier one, to which old routes still lead, would take this one's.
		if !standing.HasMajority() {
			return proof.RescueFirst
		}
		r := route.Route{Group: group, Nodes: claim.Nodes}
		claim.NotBefore = j.groups.NextEpoch(e.NotBefore)
		if j.groups.RaiseCutoff(ctx, r, claim.NotBefore) != nil {
			return proof.Wait
		}
		j.Log.Warn("revoking the tokens of a database whose name has since been another's",
			"database", e.Name)
	}
	if now, err := j.directory.Relist(ctx, claim, e); err == nil && now.Group == group {
		j.Router.Forget(e.Name)
		j.Log.Warn("listed a database again that a rescued directory had forgotten",
			"database", e.Name)
	}
	return verdict
}

func (a *audit) judgeSystem(ctx context.Context, s *multiraft.Status, doubted bool) (
	_ proof.Verdict, reason string) {
	v := a.members.View()
	switch system, ok := v.ByGroup[s.Group]; {
	case ok:
		return a.judgeMember(ctx, s,
			directory.Entry{Nodes: system.Nodes, NodesAt: system.Index}, doubted)
	case !v.Stillborn(s.Config.Name):
		return proof.Wait, ""
	case s.Unpublished:
		return proof.Destroy, "" // it was founded empty, and has never been used
	}
	return proof.SetAside, asideSystem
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
	// A rescue or a revocation may have got no further than the directory.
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
