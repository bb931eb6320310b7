package remote

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster/env"
	"github.com/flotilla-db/flotilla/internal/cluster/outcome"
	"github.com/flotilla-db/flotilla/internal/cluster/rpc"
	"github.com/flotilla-db/flotilla/internal/cluster/systemsql"
	"github.com/flotilla-db/flotilla/internal/cluster/work"
	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/multiraft"
	"github.com/flotilla-db/flotilla/internal/route"
)

// NewID draws a group id. Among a million databases, two share one with a chance of 1 in 10⁷;
// in return no counter is shared, and none can be rolled back.
func NewID() uint64 { return 1 + rand.Uint64N(1<<63-1) }

// Site is a node chosen for a new replica.
type Site struct {
	Node        string
	Incarnation uint64
}

// SiteNames returns the nodes of sites.
func SiteNames(sites []Site) []string {
	names := make([]string, len(sites))
	for i, s := range sites {
		names[i] = s.Node
	}
	return names
}

// Founding asks a node for its founding replica of a group.
type Founding struct {
	Group    uint64
	Config   multiraft.Config
	Campaign bool
	Size     int64 // of its file
}

// Found founds a group on the sites. The first is to lead, and so is asked last.
func (g *Groups) Found(ctx context.Context, f Founding, sites []Site, file *disk.Temp) error {
	for i, s := range sites {
		f.Config.Members = append(f.Config.Members,
			multiraft.Member{Replica: uint64(i + 1), Node: s.Node, Incarnation: s.Incarnation})
	}
	var size int64
	if file != nil {
		var err error
		if size, err = file.Size(); err != nil {
			return err
		}
	}
	f.Size = size
	// Nodes of other cells are not watched, so a silent one is noticed only by this limit.
	const slowest = 256 << 10 // bytes a second, queueing included
	ctx, cancel := context.WithTimeout(ctx, 6*env.Patience+time.Duration(size/slowest)*time.Second)
	defer cancel()
	found := func(m multiraft.Member, f Founding) error {
		var section *io.SectionReader
		if size > 0 {
			section = io.NewSectionReader(file, 0, size)
		}
		_, err := callFound.CallFileAround(ctx, g.Peers, m.Node, SiteNames(sites), f, section)
		return err
	}
	follower := f
	follower.Campaign = false
	err := work.Parallel(f.Config.Members[1:], len(sites), func(_ int, m multiraft.Member) error {
		return found(m, follower)
	})
	if err != nil {
		return err
	}
	return found(f.Config.Members[0], f)
}

// Publish tells a new group's nodes that the directory lists it, and returns nil once that is sure to
// last. Janitors destroy an unlisted group of which a majority was never told, and a shard that is
// rebuilt takes in only those that have been.
func (g *Groups) Publish(ctx context.Context, name string, r route.Route) error {
	err := systemsql.Retry(ctx, func() error {
		if told := Tell(ctx, g, CallPublish, r.Group, r.Nodes); 2*told <= len(r.Nodes) {
			return fmt.Errorf("%w: %q is listed, but its nodes do not answer", outcome.ErrUnknown, name)
		}
		return nil
	})
	if err != nil {
		return err
	}
	// The shard may have been rebuilt just before they heard.
	if now, err := g.Locate(ctx, name); err != nil || now.Group != r.Group {
		return fmt.Errorf("%w: %q was listed, but the directory does not confirm it", outcome.ErrUnknown, name)
	}
	g.Router.Learn(name, r, r.Nodes[0])
	return nil
}

// sizedReader lets the engine refuse a file before it has taken any space.
type sizedReader struct {
	io.Reader
	size int64
}

func (r sizedReader) Size() int64 { return r.size }

func (g *Groups) foundReplica(ctx context.Context, f Founding, file io.Reader) (rpc.None, error) {
	if file != nil {
		if err := g.arrivals.Take(ctx); err != nil {
			return rpc.None{}, err
		}
		defer g.arrivals.Free()
		file = sizedReader{file, f.Size}
	}
	// If the creator dies, nobody else knows of this replica.
	defer g.born(f.Group)
	err := g.Host.Found(ctx, f.Group, f.Config, file, f.Campaign)
	if err == nil && ctx.Err() != nil {
		// The creator has given the group up, and its word to destroy may have come too early.
		err = ctx.Err()
		_ = g.abandonHere(context.WithoutCancel(ctx), f.Group)
	}
	return rpc.None{}, err
}

// abandonHere destroys a founding replica on the word of its creator, who has given the group up
// without having tried to publish it.
func (g *Groups) abandonHere(ctx context.Context, group uint64) error {
	if s, ok := g.Host.Status(group); ok && s.Unpublished {
		return g.Host.Destroy(ctx, group, s.Replica, s.Config.Rescue.Count)
	}
	return nil
}
