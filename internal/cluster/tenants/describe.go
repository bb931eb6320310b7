package tenants

import (
	"context"
	"encoding/hex"
	"errors"
	"slices"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster/remote"
	"github.com/flotilla-db/flotilla/internal/cluster/systemsql"
	"github.com/flotilla-db/flotilla/internal/cluster/work"
	"github.com/flotilla-db/flotilla/internal/multiraft"
	"github.com/flotilla-db/flotilla/internal/multiraft/membership"
	"github.com/flotilla-db/flotilla/internal/route"
)

// mark is a point in a group's log at which its replicas can be compared.
type mark struct{ Group, Index uint64 }

// Describe asks each replica of a database about itself. It wakes the database only if it has no
// leader, or most do not answer. The name may be that of a system database.
func (t *Tenants) Describe(ctx context.Context, name string) (Database, error) {
	r, err := t.groups.LocateAny(ctx, name)
	if err != nil {
		return Database{}, err
	}
	words, best := t.groups.AskReplicas(ctx, r)
	// Without a majority it is described as having no leader, although one that sleeps never resigns.
	led := best.Leading && majorityAnswers(words, &best.Config)
	if !led {
		electing, cancel := context.WithTimeout(ctx, 2*time.Second)
		_, _, err := t.groups.Confirm(electing, r)
		cancel()
		words, best = t.groups.AskReplicas(ctx, r)
		led = err == nil || majorityAnswers(words, &best.Config)
	}
	if best.Config.Deleted {
		return Database{}, t.janitor.Deleted(ctx, name, r, multiraft.ErrDeleted)
	}
	d := Database{Name: name, ID: r.Group, Size: best.Size, MaxSize: best.Config.Settings.MaxSize}
	suspension := best.Config.Settings.Suspension
	d.Suspended, d.WritesOnly = suspension != membership.NotSuspended, suspension == membership.WritesSuspended
	nodes := best.Config.Nodes()
	if len(nodes) == 0 {
		nodes = r.Nodes
	}
	for _, node := range nodes {
		w := words[node]
		replica := Replica{Node: node, Role: RoleLearner, Applied: w.Applied, Damaged: w.Damaged}
		switch {
		case w.Err != nil && !errors.Is(w.Err, multiraft.ErrNoGroup), w.Unadmitted:
			replica.Role = RoleUnreachable
		case led && w.Leading && w.Term == best.Term:
			replica.Role, d.Leader = RoleLeader, node
		case w.Err == nil && votes(&w.Status, &best.Config):
			replica.Role = RoleFollower
		}
		d.Replicas = append(d.Replicas, replica)
		if n := t.members.View().Node(node); n != nil && (d.Cell == 0 || node == d.Leader) {
			d.Cell = n.Cell
		}
	}
	return d, nil
}

// majorityAnswers reports whether most of a group's voters have told of their replicas.
func majorityAnswers(words map[string]remote.Word, group *multiraft.Config) bool {
	return group.Quorum(func(m multiraft.Member) bool {
		return words[m.Node].Err == nil && words[m.Node].Replica == m.Replica
	})
}

// votes reports whether a replica is a voter of its group, and knows it. A node whose volume has come
// back may hold an earlier replica than the one that the group counts on.
func votes(s *multiraft.Status, group *multiraft.Config) bool {
	theirs, own := group.Member(s.Replica), s.Config.Member(s.Replica)
	return theirs != nil && !theirs.Learner && own != nil && !own.Learner
}

// Verify has every replica hash its real bytes at one log index. Replicas are identical only if all
// of them answered. Damage that this finds is repaired meanwhile, and reported all the same.
func (t *Tenants) Verify(ctx context.Context, name string) (v Verification, err error) {
	r, err := t.groups.LocateAny(ctx, name)
	if err != nil {
		return v, err
	}
	// Hashing shows only the damage that it is the first to meet, so the replicas are asked too.
	var damaged []string
	noteDamage := func() {
		words, _ := t.groups.AskReplicas(ctx, r)
		for node, w := range words {
			if w.Damaged {
				damaged = append(damaged, node)
			}
		}
	}
	noteDamage()
	// A replica may miss the mark because it is just arriving or leaving.
	for attempt, again := 1, true; again && attempt <= 3; attempt++ {
		work.Sleep(ctx, time.Duration(attempt-1)*500*time.Millisecond)
		if v, again, err = t.compare(ctx, r); err != nil {
			return v, t.janitor.Deleted(ctx, name, r, err)
		}
		if damaged = append(damaged, v.Damaged...); again {
			noteDamage()
		}
	}
	v.Damaged = slices.Compact(slices.Sorted(slices.Values(damaged)))
	return v, nil
}

func (t *Tenants) compare(ctx context.Context, r route.Route) (
	v Verification, again bool, _ error) {
	config, _, err := t.groups.Confirm(ctx, r)
	if err != nil {
		return v, false, err
	}
	index, _, err := remote.AtLeader(ctx, t.groups, r, callMark, r.Group)
	if err != nil {
		return v, false, systemsql.Harmless(err)
	}
	nodes := config.Nodes()
	v.Replicas = make([]ReplicaDigest, len(nodes))
	damaged := make([]bool, len(nodes))
	work.Each(nodes, len(nodes), func(i int, node string) {
		v.Replicas[i] = ReplicaDigest{Node: node, Index: index}
		sum, err := callDigest.CallAround(ctx, t.Peers, node, nodes, mark{r.Group, index})
		if err != nil {
			v.Replicas[i].Error, damaged[i] = err.Error(), errors.Is(err, multiraft.ErrDamaged)
		} else {
			v.Replicas[i].SHA256 = hex.EncodeToString(sum[:])
		}
	})
	v.Identical = true
	for i, d := range v.Replicas {
		if damaged[i] {
			v.Damaged = append(v.Damaged, d.Node)
		}
		v.Identical = v.Identical && d.Error == "" && d.SHA256 == v.Replicas[0].SHA256
		again = again || d.Error != "" && !t.Down(d.Node)
	}
	return v, again, nil
}
