package cluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/flotilla-db/flotilla/internal/cluster/placement"
	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/host"
	"github.com/flotilla-db/flotilla/internal/multiraft"
)

// roomOf returns how many bytes of replicas a node may be given. Its log has yet to grow to its
// limit, and its files to the sizes that they have been promised.
func roomOf(s *multiraft.Stats, free, total int64) int64 {
	owed := s.DiskPromised + max(0, s.LogLimit-s.LogDiskBytes)
	return placement.Room(free, total, owed, s.Reserve)
}

// claim asks a node for room for replicas.
type claim struct {
	Bytes map[uint64]int64 // by group
	// Renewal says that they are on their way already, and cannot be refused.
	Renewal bool
}

// space hands out the room on this node's disk. No replica is moved here without some.
type space struct {
	host *host.Host
	fs   disk.FS

	mu       sync.Mutex
	promised placement.Reservations
}

// reserve returns the groups that it has no room for.
func (s *space) reserve(_ context.Context, c claim) (refused []uint64, _ error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	s.promised.Expire(now)
	if c.Renewal {
		for group, bytes := range c.Bytes {
			s.promised.Renew(now, group, bytes)
		}
		return nil, nil
	}
	try := func(groups []uint64) ([]uint64, error) {
		stats := s.host.Stats()
		free, total, err := s.fs.Space()
		if err != nil {
			return nil, err
		}
		return slices.DeleteFunc(groups, func(group uint64) bool {
			return s.promised.Reserve(now, group, c.Bytes[group], roomOf(&stats, free, total))
		}), nil
	}
	refused, err := try(slices.Collect(maps.Keys(c.Bytes)))
	if len(refused) == 0 {
		return nil, err
	}
	// Replicas that have arrived count twice until now. Finding them costs a scan.
	for _, arrived := range s.host.Groups() {
		s.promised.Release(arrived.Group)
	}
	return try(refused)
}

// spool writes an upload, whose size is not known beforehand, as far as the disk has room for it.
type spool struct {
	to    io.Writer
	space *space
	// credit is what may be written before the next look at the disk.
	credit int64
}

func (s *spool) Write(p []byte) (int, error) {
	// Other uploads and writes take from the same room meanwhile.
	const share, most = 8, 16 << 20
	if s.credit < int64(len(p)) {
		stats := s.space.host.Stats()
		free, _, err := s.space.fs.Space()
		room := free - stats.DiskPromised - stats.Reserve
		if err != nil || room < int64(len(p)) {
			return 0, errors.Join(multiraft.ErrDiskFull, err)
		}
		s.credit = min(room/share, most)
	}
	s.credit -= int64(len(p))
	return s.to.Write(p)
}

// shortfalls returns, for the nodes of some cells, how many bytes of each one's replicas would not
// fit on the others. The reports are answers to askTally.
func shortfalls(v *view, reports map[string]*report, cells ...int) map[string]int64 {
	short := map[string]int64{}
	for _, cell := range cells {
		own := map[string]*report{}
		var shares []placement.Share
		for _, n := range v.Cell(cell) {
			if r := reports[n.Name]; r != nil && r.Detail != nil {
				own[n.Name], shares = r, append(shares, r.Detail.Shares...)
			}
		}
		nodes := cellOf(v, cell, own)
		for _, n := range nodes {
			short[n.Name] = placement.Shortfall(nodes, shares, n.Name)
		}
	}
	return short
}

// checkRoomWithout refuses to give up a node whose replicas would not fit on the others.
func (c *Cluster) checkRoomWithout(ctx context.Context, n Node) error {
	short := shortfalls(c.view(), c.reportsOf(ctx, n.Cell, askTally), n.Cell)[n.Name]
	if short > 0 {
		return fmt.Errorf("%w: the other nodes lack %s for the replicas of %s; add a node, "+
			"grow their disks or delete databases first",
			ErrRefused, humanize.IBytes(uint64(short)), n.Name)
	}
	return nil
}
