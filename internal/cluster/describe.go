package cluster

import (
	"context"
	"encoding/hex"
	"errors"
	"slices"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster/systemsql"
	"github.com/flotilla-db/flotilla/internal/multiraft"
	"github.com/flotilla-db/flotilla/internal/route"
)

// Describe asks each replica of a database about itself. It wakes the database only if it has no
// leader. The name may be that of a system database.
func (c *Cluster) Describe(ctx context.Context, name string) (Database, error) {
	r, err := c.locateAny(ctx, name)
	if err != nil {
		return Database{}, err
	}
	words, best := c.askReplicas(ctx, r)
	if !best.Leading {
		electing, cancel := context.WithTimeout(ctx, 2*time.Second)
		c.confirm(electing, r) // without a majority, it is described as having no leader
		cancel()
		words, best = c.askReplicas(ctx, r)
	}
	if best.Config.Deleted {
		return Database{}, c.deleted(ctx, name, r, multiraft.ErrDeleted)
	}
	d := Database{Name: name, ID: r.Group, Size: best.Size, MaxSize: best.Config.Settings.MaxSize}
	nodes := best.Config.Nodes()
	voters, _ := c.voters(&best)
	if len(nodes) == 0 {
		nodes = r.Nodes
	}
	for _, node := range nodes {
		w := words[node]
		replica := Replica{Node: node, Role: RoleFollower, Applied: w.Applied, Damaged: w.Damaged}
		switch {
		case w.err != nil && !errors.Is(w.err, multiraft.ErrNoGroup):
			replica.Role = RoleUnreachable
		case w.Leading && w.Term == best.Term:
			replica.Role, d.Leader = RoleLeader, node
		case w.err != nil || !slices.Contains(voters, node):
			replica.Role = RoleLearner
		}
		d.Replicas = append(d.Replicas, replica)
		if n := c.view().Node(node); n != nil && (d.Cell == 0 || node == d.Leader) {
			d.Cell = n.Cell
		}
	}
	return d, nil
}

// word is a node's answer about its replica.
type word struct {
	multiraft.Status
	err error
}

// askReplicas asks the route's nodes, and then any others that they name. It also returns the
// status that knows most: the leader's, if there is one.
func (c *Cluster) askReplicas(ctx context.Context, r route.Route) (
	map[string]word, multiraft.Status) {
	words := map[string]word{}
	var best multiraft.Status
	for nodes := r.Nodes; len(nodes) > 0; {
		answers := make([]word, len(nodes))
		each(nodes, len(nodes), func(i int, node string) {
			ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
			defer cancel()
			answers[i].Status, answers[i].err = callStatus.Call(ctx, c.peers, node, r.Group)
		})
		for i, w := range answers {
			words[nodes[i]] = w
			if w.err == nil && (w.Term > best.Term || w.Term == best.Term && !best.Leading &&
				(w.Leading || w.Applied >= best.Applied)) {
				best = w.Status
			}
		}
		nodes = slices.DeleteFunc(best.Config.Nodes(), func(node string) bool {
			_, asked := words[node]
			return asked
		})
	}
	return words, best
}

// Verify has every replica hash its real bytes at one log index. Replicas are identical only if all
// of them answered. Damage that this finds is repaired meanwhile, and reported all the same.
func (c *Cluster) Verify(ctx context.Context, name string) (v Verification, err error) {
	r, err := c.locateAny(ctx, name)
	if err != nil {
		return v, err
	}
	// Hashing shows only the damage that it is the first to meet, so the replicas are asked too.
	var damaged []string
	noteDamage := func() {
		words, _ := c.askReplicas(ctx, r)
		for node, w := range words {
			if w.Damaged {
				damaged = append(damaged, node)
			}
		}
	}
	noteDamage()
	// A replica may miss the mark because it is just arriving or leaving.
	for attempt, again := 1, true; again && attempt <= 3; attempt++ {
		sleep(ctx, time.Duration(attempt-1)*500*time.Millisecond)
		if v, again, err = c.compare(ctx, r); err != nil {
			return v, c.deleted(ctx, name, r, err)
		}
		if damaged = append(damaged, v.Damaged...); again {
			noteDamage()
		}
	}
	v.Damaged = slices.Compact(slices.Sorted(slices.Values(damaged)))
	return v, nil
}

func (c *Cluster) compare(ctx context.Context, r route.Route) (
	v Verification, again bool, _ error) {
	config, _, err := c.confirm(ctx, r)
	if err != nil {
		return v, false, err
	}
	index, _, err := atLeader(ctx, c, r, callMark, r.Group)
	if err != nil {
		return v, false, systemsql.Harmless(err)
	}
	nodes := config.Nodes()
	v.Replicas = make([]ReplicaDigest, len(nodes))
	damaged := make([]bool, len(nodes))
	each(nodes, len(nodes), func(i int, node string) {
		v.Replicas[i] = ReplicaDigest{Node: node, Index: index}
		if sum, err := callDigest.Call(ctx, c.peers, node, mark{r.Group, index}); err != nil {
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
		again = again || d.Error != "" && !c.down(d.Node)
	}
	return v, again, nil
}
