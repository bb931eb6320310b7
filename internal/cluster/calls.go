package cluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster/rpc"
	"github.com/flotilla-db/flotilla/internal/cluster/systemsql"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/multiraft"
	"github.com/flotilla-db/flotilla/internal/route"
)

type none struct{}

// Everything that nodes ask of each other. A node calls itself the same way.
const (
	callGreet    rpc.Method[greeting, greeting]             = "greet"
	callInvite   rpc.Method[greeting, greeting]             = "invite"
	callJoin     rpc.Method[topology.Node, json.RawMessage] = "join"
	callTopology rpc.Method[none, json.RawMessage]          = "topology"

	callReport   rpc.Method[inquiry, *report]         = "report"
	callCell     rpc.Method[inquiry, []*report]       = "cell"
	callChoose   rpc.Method[order, [][]site]          = "choose"
	callReserve  rpc.Method[claim, []uint64]          = "reserve"
	callCreating rpc.Method[uint64, bool]             = "creating"
	callFound    rpc.Method[founding, none]           = "found"
	callPublish  rpc.Method[uint64, none]             = "publish"
	callAbandon  rpc.Method[uint64, none]             = "abandon"
	callBury     rpc.Method[burial, none]             = "bury"
	callForget   rpc.Method[string, none]             = "forget"
	callDoubt    rpc.Method[[]uint64, none]           = "doubt"
	callDigest   rpc.Method[mark, [32]byte]           = "digest"
	callStatus   rpc.Method[uint64, multiraft.Status] = "status"
	callClock    rpc.Method[none, int64]              = "clock"

	callHoldings rpc.Method[selection, holdings]            = "holdings"
	callDisown   rpc.Method[[]topology.Identity, none]      = "disown"
	callAgree    rpc.Method[choice, string]                 = "agree"
	callRescue   rpc.Method[takeover, none]                 = "rescue"
	callSetAside rpc.Method[none, []multiraft.SetAsideCopy] = "set-aside"
	callPurge    rpc.Method[purging, *string]               = "purge"

	// These must reach the group's leader.
	callConfirm   rpc.Method[uint64, multiraft.Config]  = "confirm"
	callTombstone rpc.Method[uint64, *multiraft.Config] = "tombstone"
	callConfigure rpc.Method[setting, none]             = "configure"
	callMark      rpc.Method[uint64, uint64]            = "mark"
	callExport    rpc.Download[uint64]                  = "export"
)

var sentinels = []error{
	ErrRefused, ErrNotApplied, ErrUnknown,
	multiraft.ErrNoGroup, multiraft.ErrDeleted, multiraft.ErrNoQuorum, multiraft.ErrOverloaded,
	multiraft.ErrDiskFull, multiraft.ErrDamaged, multiraft.ErrNotApplied,
}

// mark is a point in a group's log at which its replicas can be compared.
type mark struct{ Group, Index uint64 }

// setting changes a group's settings. NotBefore only ever rises.
type setting struct {
	Group     uint64
	MaxSize   *int64
	NotBefore int64
}

func (c *Cluster) serve() {
	p, h := c.peers, c.host
	callGreet.Handle(p, c.greeted)
	callInvite.Handle(p, func(ctx context.Context, from greeting) (greeting, error) {
		c.invitations.note(from.Node.Peer)
		return c.greeted(ctx, from)
	})
	callJoin.Handle(p, c.admit)
	callTopology.Handle(p, func(context.Context, none) (json.RawMessage, error) {
		if v := c.view(); v != nil {
			return v.encoded, nil
		}
		return nil, c.member()
	})
	callReport.Handle(p, c.answerInquiry)
	callCell.Handle(p, c.reportCell)
	callChoose.Handle(p, c.choose)
	callReserve.Handle(p, c.space.reserve)
	callCreating.Handle(p, c.creator.creating)
	callFound.HandleFile(p, c.foundReplica)
	callPublish.Handle(p, onGroup(h.Publish))
	callAbandon.Handle(p, onGroup(c.abandonHere))
	callBury.Handle(p, c.buryHere)
	callForget.Handle(p, func(_ context.Context, name string) (none, error) {
		c.o.Router.Forget(name)
		return none{}, nil
	})
	callDoubt.Handle(p, func(_ context.Context, groups []uint64) (none, error) {
		for _, group := range groups {
			c.janitor.doubt(group)
		}
		return none{}, nil
	})
	callHoldings.Handle(p, func(_ context.Context, q selection) (holdings, error) {
		a, err := holdingsOf(h, q)
		if v := c.view(); v != nil {
			a.Version = v.Version
		}
		return a, err
	})
	callDisown.Handle(p, c.honourLosses)
	callAgree.Handle(p, func(_ context.Context, q choice) (string, error) {
		return c.arbiter.Choose(time.Now(), q.Group, q.Survivor), nil
	})
	callRescue.Handle(p, c.rescueHere)
	callSetAside.Handle(p, func(context.Context, none) ([]multiraft.SetAsideCopy, error) {
		return h.SetAsideCopies(), h.Err()
	})
	callPurge.Handle(p, c.purgeHere)
	callClock.Handle(p, func(context.Context, none) (int64, error) {
		return time.Now().UnixMicro(), nil
	})
	callDigest.Handle(p, func(ctx context.Context, m mark) ([32]byte, error) {
		return h.Digest(ctx, m.Group, m.Index)
	})
	callStatus.Handle(p, func(_ context.Context, group uint64) (multiraft.Status, error) {
		s, ok := h.Status(group)
		if !ok {
			return s, multiraft.ErrNoGroup
		}
		return s, nil
	})
	callConfirm.Handle(p, h.Confirm)
	callTombstone.Handle(p, func(ctx context.Context, group uint64) (*multiraft.Config, error) {
		if err := h.Tombstone(ctx, group); err != nil {
			return nil, err
		}
		if s, ok := h.Status(group); ok && s.Config.Deleted {
			return &s.Config, nil
		}
		return nil, multiraft.ErrDeleted // another call has buried it already
	})
	callConfigure.Handle(p, func(ctx context.Context, s setting) (none, error) {
		return none{}, h.Configure(ctx, s.Group, func(settings *multiraft.Settings) {
			settings.NotBefore = max(settings.NotBefore, s.NotBefore)
			if s.MaxSize != nil {
				settings.MaxSize = *s.MaxSize
			}
		})
	})
	callMark.Handle(p, h.Mark)
	callExport.Handle(p, c.exportReplica)
}

func onGroup(f func(context.Context, uint64) error) func(context.Context, uint64) (none, error) {
	return func(ctx context.Context, group uint64) (none, error) { return none{}, f(ctx, group) }
}

// maxExports bounds the snapshots that a node streams at once; more queue.
const maxExports = 16

func (c *Cluster) exportReplica(ctx context.Context, group uint64) (io.ReadCloser, int64, error) {
	if err := c.exports.take(ctx); err != nil {
		return nil, 0, err
	}
	snapshot, err := c.host.Export(ctx, group)
	if err != nil {
		c.exports.free()
		return nil, 0, err
	}
	size := snapshot.Size()
	return export{io.NewSectionReader(snapshot, 0, size), func() {
		snapshot.Close()
		c.exports.free()
	}}, size, nil
}

type export struct {
	io.Reader
	release func()
}

func (e export) Close() error { e.release(); return nil }

// atLeader makes an idempotent call at a group's leader, and returns who that was. It fails with
// multiraft.ErrDeleted, ErrUnknown, or ErrNotApplied if every attempt was refused.
func atLeader[Q, A any](ctx context.Context, c *Cluster, r route.Route, m rpc.Method[Q, A], q Q) (
	answer A, leader string, err error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if s, ok := c.host.Status(r.Group); ok {
		leader = s.Leader
	}
	next := 0
	err = systemsql.Retry(ctx, func() (err error) {
		// Refusals are proof, so one attempt may ask around without pausing.
		for range len(r.Nodes) + 2 {
			for tries := 0; leader == "" || c.down(leader) && tries < len(r.Nodes); tries++ {
				leader, next = r.Nodes[next%len(r.Nodes)], next+1
			}
			attempt, cancel := context.WithTimeout(ctx, 6*time.Second)
			answer, err = m.Call(attempt, c.peers, leader, q)
			cancel()
			if err == nil || errors.Is(err, multiraft.ErrDeleted) {
				return err
			}
			leader = ""
			if e, ok := errors.AsType[*multiraft.NotLeaderError](err); ok {
				leader = e.Leader
			} else if !refusal(err) {
				return fmt.Errorf("%w: %v", ErrUnknown, err)
			}
			if ctx.Err() != nil {
				break
			}
		}
		return fmt.Errorf("%w: the database has no leader with a majority: %v", ErrNotApplied, err)
	})
	return answer, leader, err
}

// refusal reports whether err proves that a call on a group did nothing.
func refusal(err error) bool {
	return slices.ContainsFunc([]error{
		rpc.ErrUnreachable, multiraft.ErrNoGroup, multiraft.ErrNoQuorum, multiraft.ErrOverloaded,
		multiraft.ErrDiskFull, multiraft.ErrDamaged, multiraft.ErrNotApplied,
	}, func(sentinel error) bool { return errors.Is(err, sentinel) })
}

// nodesOf returns every node that has a replica of a group or is about to, the members first.
func nodesOf(config *multiraft.Config) []string { return union(config.Nodes(), config.Want) }

// union returns the names in a and b without repeats, in order of appearance.
func union(a, b []string) []string {
	var all []string
	for _, name := range slices.Concat(a, b) {
		if !slices.Contains(all, name) {
			all = append(all, name)
		}
	}
	return all
}

func sameSet(a, b []string) bool { return len(a) == len(b) && len(union(a, b)) == len(a) }
