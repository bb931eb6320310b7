package usage

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster/directory"
	"github.com/flotilla-db/flotilla/internal/cluster/env"
	"github.com/flotilla-db/flotilla/internal/cluster/rpc"
	"github.com/flotilla-db/flotilla/internal/cluster/work"
	"github.com/flotilla-db/flotilla/internal/multiraft"
)

// The directory ranks by the sizes that it has been told. A node tells it those of the databases that
// have had a call. The others, such as one that was just imported, are looked up when a ranking needs them.

const (
	callSizes rpc.Method[[]uint64, []replicaSize] = "sizes"

	// sizedAtOnce is how many sizes are looked up between two searches of the directory.
	sizedAtOnce = 20_000
	// sizingTime bounds the lookups that one request starts.
	sizingTime = 5 * time.Minute
)

type replicaSize struct {
	Group, Applied uint64
	Size           int64
	Leader         string
	Moving         bool
}

func (l *Ledger) sizesHere(_ context.Context, groups []uint64) (sizes []replicaSize, _ error) {
	l.Host.EachStatus(groups, func(group uint64, s *multiraft.Status) {
		if s != nil {
			sizes = append(sizes, replicaSize{group, s.Applied, s.Size, s.Leader, !s.Config.Placed()})
		}
	})
	return sizes, nil
}

// sizes asks the replicas of some databases, and returns by group the word of the furthest that answers.
func (l *Ledger) sizes(ctx context.Context, databases []directory.Score) map[uint64]replicaSize {
	ctx, cancel := context.WithTimeout(ctx, nodePatience)
	defer cancel()
	held := map[string][]uint64{}
	for _, d := range databases {
		for _, node := range d.Nodes {
			held[node] = append(held[node], d.Group)
		}
	}
	var mu sync.Mutex
	best := map[uint64]replicaSize{}
	work.Each(slices.Collect(maps.Keys(held)), fanOut, func(_ int, node string) {
		sizes, _ := callSizes.Call(ctx, l.Peers, node, held[node]) // another replica will do
		mu.Lock()
		defer mu.Unlock()
		for _, s := range sizes {
			if s.Applied >= best[s.Group].Applied {
				best[s.Group] = s
			}
		}
	})
	return best
}

// correct tells the directory the sizes that were found, unless it has them. It returns how many it took.
func (l *Ledger) correct(ctx context.Context, listed []directory.Score, found map[uint64]replicaSize) int {
	var news []directory.Score
	for _, d := range listed {
		if s, ok := found[d.Group]; ok && s.Size != d.Value {
			d.Value = s.Size
			news = append(news, d)
		}
	}
	return len(l.directory.RecordSizes(ctx, news))
}

// sizeAll reports whether the directory has a size for every database. The work goes on if it takes too long.
func (l *Ledger) sizeAll(ctx context.Context) bool {
	done := l.sizing.DoChan("", func() (any, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), sizingTime)
		defer cancel()
		for {
			unsized, err := l.directory.Unsized(ctx, 1+sizedAtOnce/len(l.directory.Shards()))
			if err != nil || l.correct(ctx, unsized, l.sizes(ctx, unsized)) == 0 {
				return err == nil && len(unsized) == 0, nil
			}
		}
	})
	select {
	case result := <-done:
		return result.Val.(bool)
	case <-time.After(env.Patience / 2):
		return false
	}
}
