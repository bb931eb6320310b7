package bootstrap

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster/members"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/cluster/work"
)

// A blank node knows only the addresses on its command line, and those nodes may have left the
// cluster or be blank too. So the cluster looks for it: members invite the cell mates that are down.
const (
	// inviteEvery is the pause while a mate's port refuses, which is how it looks just before the
	// node starts. A mate that is silent, or has a cluster, is asked every inviteSeldom.
	inviteEvery  = 250 * time.Millisecond
	inviteSeldom = 2 * time.Second
	// inviteWait is how long a founder listens for an invitation before it calls itself blank.
	inviteWait = time.Second
	// inviteLasts lets a node forget a cluster that has stopped asking for it.
	inviteLasts = 5 * time.Second
)

// invitations is what a node without a cluster has heard from members of one.
type invitations struct {
	mu    sync.Mutex
	since time.Time // when it began to listen, or zero
	from  string    // the peer address of the last to invite it
	at    time.Time
}

func (in *invitations) listen() {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.since = time.Now()
}

func (in *invitations) note(from string) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.from, in.at = from, time.Now()
}

// latest returns the address of a member that is asking for this node, or "".
func (in *invitations) latest() string {
	in.mu.Lock()
	defer in.mu.Unlock()
	if time.Since(in.at) > inviteLasts {
		return ""
	}
	return in.from
}

// none reports whether a cluster that counts this node as a member would have said so by now.
func (in *invitations) none() bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	return !in.since.IsZero() && time.Since(in.since) > inviteWait && time.Since(in.at) > inviteLasts
}

// InviteMates runs for as long as the node is a member, and costs nothing while all mates are up.
// It ends early if most of them have gone over to another cluster.
func (b *Bootstrap) InviteMates(ctx context.Context) error {
	var seeking sync.WaitGroup // apart, since a silent seed must not delay invitations
	defer seeking.Wait()
	due := map[string]time.Time{}
	var seedsDue time.Time
	for pause := time.Duration(0); b.mateDown.Wait(ctx, pause); {
		v := b.members.View()
		down := slices.DeleteFunc(slices.Clone(v.Mates),
			func(mate string) bool { return !b.Down(mate) })
		outnumbered, err := b.rivals.judge(down, len(v.Mates)+1)
		if outnumbered {
			return fmt.Errorf("most of this node's cell has left cluster %s: %w", v.Cluster, err)
		}
		b.Upkeep.Note("reaching the other nodes", err)
		if pause = work.Forever; len(down) > 0 {
			pause = inviteEvery
		}
		if len(down) > 0 && time.Now().After(seedsDue) {
			seeds := b.unaccountedSeeds(v)
			seeking.Go(func() {
				answers, _ := b.greet(ctx, seeds, inviteWait)
				for _, g := range answers {
					b.heard(g)
				}
			})
			seedsDue = time.Now().Add(inviteSeldom)
		}
		down = slices.DeleteFunc(down, func(mate string) bool { return time.Now().Before(due[mate]) })
		seldom := make([]bool, len(down))
		work.Each(down, len(down), func(i int, mate string) {
			ctx, cancel := context.WithTimeout(ctx, inviteWait/2)
			defer cancel()
			g, err := callInvite.Call(ctx, b.Peers, mate, b.greeting())
			if err != nil && ctx.Err() == nil {
				// A node of another cluster takes no call by name.
				g, _ = callGreet.Call(ctx, b.Peers, v.Node(mate).Peer, b.greeting())
			}
			b.heard(g)
			seldom[i] = g.Cluster != "" || ctx.Err() != nil
		})
		for i, mate := range down {
			if seldom[i] {
				due[mate] = time.Now().Add(inviteSeldom)
			}
		}
	}
	return ctx.Err()
}

// unaccountedSeeds returns the addresses on the command line that the topology has for no node, or
// for one that is down. If both a mate and this node have moved, only those lead to it.
func (b *Bootstrap) unaccountedSeeds(v *members.View) []string {
	return slices.DeleteFunc(b.seeds(), func(seed string) bool {
		return slices.ContainsFunc(v.Nodes, func(n topology.Node) bool {
			return n.Peer == seed && n.State != topology.Removed && !b.Down(n.Name)
		})
	})
}
