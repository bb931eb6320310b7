// Package remote reaches Raft groups wherever they are: it finds them by name, founds them, calls
// their leaders, and asks nodes what they hold. It decides nothing about them.
package remote

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster/directory"
	"github.com/flotilla-db/flotilla/internal/cluster/env"
	"github.com/flotilla-db/flotilla/internal/cluster/members"
	"github.com/flotilla-db/flotilla/internal/cluster/rpc"
	"github.com/flotilla-db/flotilla/internal/cluster/work"
	"github.com/flotilla-db/flotilla/internal/multiraft"
)

// Calls that any node with a replica can answer.
const (
	CallPublish rpc.Method[uint64, rpc.None] = "publish"
	CallAbandon rpc.Method[uint64, rpc.None] = "abandon"
	// CallDoubt has a node's janitor check its replicas of some groups.
	CallDoubt rpc.Method[[]uint64, rpc.None] = "doubt"

	callFound    rpc.Method[Founding, rpc.None]  = "found"
	callStatus   rpc.Method[uint64, Word]        = "status"
	callScrub    rpc.Method[uint64, rpc.None]    = "scrub"
	callHoldings rpc.Method[Selection, holdings] = "holdings"
)

// These must reach the group's leader.
const (
	callConfirm rpc.Method[uint64, multiraft.Config] = "confirm"
	callCutoff  rpc.Method[cutoff, rpc.None]         = "cutoff"
)

// maxArrivals bounds the imported files being written as this node's replicas; more queue.
const maxArrivals = 16

// Groups is safe for concurrent use.
type Groups struct {
	*env.Env
	members   *members.Members
	directory *directory.Directory

	arrivals work.Slots
	born     func(group uint64)

	// began and process, which is random, say whose monotonic clock a deadline goes by.
	began   time.Time
	process int64
}

// New returns a node's access to all groups.
func New(m *members.Members) *Groups {
	return &Groups{
		Env: m.Env, members: m, directory: m.Directory(), arrivals: make(work.Slots, maxArrivals),
		began: time.Now(), process: rand.Int64(),
	}
}

// Serve answers other nodes from now on. It calls born after each attempt to found a replica here.
func (g *Groups) Serve(born func(group uint64)) {
	g.born = born
	callFound.HandleFile(g.Peers, g.foundReplica)
	CallPublish.Handle(g.Peers, onGroup(g.Host.Publish))
	callScrub.Handle(g.Peers, onGroup(g.Host.Scrub))
	CallAbandon.Handle(g.Peers, onGroup(g.abandonHere))
	callConfirm.Handle(g.Peers, g.Host.Confirm)
	callCutoff.Handle(g.Peers, g.raiseCutoffHere)
	callStatus.Handle(g.Peers, func(_ context.Context, group uint64) (Word, error) {
		s, ok := g.Host.Status(group)
		if !ok {
			return Word{}, multiraft.ErrNoGroup
		}
		node := g.Host.Stats()
		return Word{Status: s, Unadmitted: node.Asking || node.Unchecked}, nil
	})
	callHoldings.Handle(g.Peers, func(_ context.Context, q Selection) (holdings, error) {
		a, err := holdingsOf(g.Host, q)
		if v := g.members.View(); v != nil {
			a.Version = v.Version
		}
		return a, err
	})
	callTimeLeft.Handle(g.Peers, g.timeLeft)
}
