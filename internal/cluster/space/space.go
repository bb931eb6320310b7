// Package space hands out the room on a node's disk. No replica is moved there without some.
package space

import (
	"context"
	"errors"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster/env"
	"github.com/flotilla-db/flotilla/internal/cluster/placement"
	"github.com/flotilla-db/flotilla/internal/cluster/rpc"
	"github.com/flotilla-db/flotilla/internal/multiraft"
)

// CallReserve returns the groups that a node has no room for.
const CallReserve rpc.Method[Claim, []uint64] = "reserve"

// Space is safe for concurrent use.
type Space struct {
	*env.Env

	mu       sync.Mutex
	promised placement.Reservations
}

// New returns the room of a node that has promised none.
func New(e *env.Env) *Space { return &Space{Env: e} }

// Serve answers other nodes from now on.
func (s *Space) Serve() { CallReserve.Handle(s.Peers, s.reserve) }

// Spool limits the writing of an upload, whose size is not known beforehand, to the room there is.
func (s *Space) Spool(to io.Writer) io.Writer { return &spool{to: to, space: s} }

// Spare returns how many of a node's free bytes a temporary file may take.
func Spare(s *multiraft.Stats, free int64) int64 { return free - s.DiskPromised - s.Reserve }

// mostForLog is the room that replicas leave a log. A larger one only spares checkpoints, and shrinks once the disk is full.
const mostForLog = 4 << 30

// RoomOf returns how many bytes of replicas a node may be given. Its log has yet to grow to its
// limit, and its files to the sizes that they have been promised.
func RoomOf(s *multiraft.Stats, free, total int64) int64 {
	owed := s.DiskPromised + max(0, min(s.LogLimit, mostForLog)-s.LogDiskBytes)
	return placement.Room(free, total, owed, s.Reserve)
}

// Claim asks a node for room for replicas.
type Claim struct {
	Bytes map[uint64]int64 // by group
	// Renewal says that they are on their way already, and cannot be refused.
	Renewal bool
}

// reserve returns the groups that it has no room for.
func (s *Space) reserve(_ context.Context, c Claim) (refused []uint64, _ error) {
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
		stats := s.Host.Stats()
		free, total, err := s.FS.Space()
		if err != nil {
			return nil, err
		}
		return slices.DeleteFunc(groups, func(group uint64) bool {
			return s.promised.Reserve(now, group, c.Bytes[group], RoomOf(&stats, free, total))
		}), nil
	}
	refused, err := try(slices.Collect(maps.Keys(c.Bytes)))
	if len(refused) == 0 {
		return nil, err
	}
	// Replicas that have arrived count twice until now. Finding them costs a scan.
	s.Host.GroupsWhere(func(arrived *multiraft.Status) bool {
		s.promised.Release(arrived.Group)
		return false
	})
	return try(refused)
}

type spool struct {
	to    io.Writer
	space *Space
	// credit is what may be written before the next look at the disk.
	credit int64
}

func (s *spool) Write(p []byte) (int, error) {
	// Other uploads and writes take from the same room meanwhile.
	const share, most = 8, 16 << 20
	if s.credit < int64(len(p)) {
		stats := s.space.Host.Stats()
		free, _, err := s.space.FS.Space()
		room := Spare(&stats, free)
		if err != nil || room < int64(len(p)) {
			return 0, errors.Join(multiraft.ErrDiskFull, err)
		}
		s.credit = min(room/share, most)
	}
	s.credit -= int64(len(p))
	return s.to.Write(p)
}
