package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster/tenants"
	"github.com/flotilla-db/flotilla/internal/multiraft"
)

// An operator who sees three voters may stop one.
func TestOnlyAReplicaThatVotesIsDescribedAsAFollower(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(*replica){
		"an earlier replica has come back with its volume": func(r *replica) {
			r.config = r.config.Clone()
			r.config.Member(r.id).Replica += 100
			r.id += 100
		},
		"it has not heard of its promotion": func(r *replica) {
			r.config = r.config.Clone()
			r.config.Member(r.id).Learner = true
		},
	} {
		simulate(t, 1, 5, func(w *world) {
			p := w.any()
			group := p.create("acme")
			w.settle()
			var at *machine
			var was replica
			w.locked(func() {
				g := w.groups[group]
				i := slices.IndexFunc(g.config.Members, func(m multiraft.Member) bool { return m.Node != g.leader.name })
				at = w.byName[g.config.Members[i].Node]
				was = *at.replicas[group]
				change(at.replicas[group])
			})
			d, err := p.node.Describe(p.ctx, "acme")
			w.locked(func() { *at.replicas[group] = was })
			if err != nil || len(d.Replicas) != 3 || slices.ContainsFunc(d.Replicas, func(r tenants.Replica) bool {
				return (r.Role == tenants.RoleLearner) != (r.Node == at.name)
			}) {
				t.Errorf("%s at %s: %+v, %v", name, at.name, d, err)
			}
		})
	}
}

// A leader that sleeps does not notice that its followers are gone.
func TestADatabaseWithoutAMajorityIsDescribedWithoutALeader(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 5, func(w *world) {
		group := w.any().create("acme")
		w.settle()
		var leader *machine
		var nodes []string
		w.locked(func() { leader, nodes = w.groups[group].leader, w.groups[group].config.Nodes() })
		p, dead := w.running(leader), 0
		w.locked(func() { leader.replicas[group].deposed = true })
		for _, node := range nodes {
			if node == leader.name {
				continue
			}
			w.kill(w.byName[node])
			dead++
			if d, err := p.node.Describe(p.ctx, "acme"); err != nil || (d.Leader == "") != (dead == 2) {
				t.Errorf("with %d followers dead: %+v, %v", dead, d, err)
			}
		}
	})
}

func TestAReplicaIsNoFollowerUntilItsDiskIsAdmitted(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 3, func(w *world) {
		w.settle()
		p, starting := w.running(w.machines[0]), w.machines[2]
		p.create("acme")
		w.kill(starting)
		w.locked(func() { starting.awaited = []multiraft.PeerDisk{{Node: p.name, Incarnation: 1}} })
		w.start(starting)
		time.Sleep(10 * time.Second)
		d, err := p.node.Describe(p.ctx, "acme")
		must(t, err)
		for _, r := range d.Replicas {
			if (r.Role == tenants.RoleUnreachable) != (r.Node == starting.name) {
				t.Errorf("%s is shown as %s", r.Node, r.Role)
			}
		}
	})
}
