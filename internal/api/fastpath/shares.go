//go:build linux

package fastpath

import (
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"
)

// A connection belongs to the database, or the administrative token, of its latest request. While the node's
// connections are used up, an owner that has more than its share of them gives way: each is closed after its next
// response, or once it has kept the node waiting for stallGrace. No call that is running loses its answer.
const (
	stallGrace = time.Second
	shares     = 16
)

// tenure is a standing's part in that.
type tenure struct {
	owner atomic.Uint64 // a hash; zero is nobody
	// clientsTurn is since when the node waits for the client, by the clock of sinceStart, or zero.
	clientsTurn atomic.Int64
}

var started = time.Now()

func sinceStart(now time.Time) int64 { return int64(now.Sub(started)) }

// serve says that the node works on a request of the owner's.
func (t *tenure) serve(owner string) {
	t.owner.Store(xxh3.HashString(owner) | 1)
	t.clientsTurn.Store(0)
}

// awaitClient reports whether the connection should be closed after its response.
func (st *standing) awaitClient(now time.Time) (givesWay bool) {
	st.clientsTurn.Store(sinceStart(now))
	return sinceStart(now) < st.all.hogUntil.Load() && slices.Contains(*st.all.hogs.Load(), st.owner.Load()) &&
		st.all.lacksRoom()
}

// lacksRoom reports whether less than one share has been freed. Where a few owners have all the connections,
// closing more would only have all their clients shake hands again at once.
func (s *strangers) lacksRoom() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.open) > s.roomyAt
}

// evictHog frees the connections that their owners must give up at once, up to half of each one's. s.mu is held.
func (s *strangers) evictHog() {
	now := sinceStart(time.Now())
	if now < s.hogUntil.Load()-int64(stallGrace/2) { // a census takes a while
		return
	}
	held := map[uint64]int{}
	for st := range s.open {
		held[st.owner.Load()]++
	}
	share := max(len(s.open)/shares, 1)
	s.roomyAt = len(s.open) - share
	maps.DeleteFunc(held, func(owner uint64, n int) bool { return owner == 0 || n <= share })
	s.hogs.Store(new(slices.Collect(maps.Keys(held))))
	s.hogUntil.Store(now + int64(stallGrace))
	for st := range s.open {
		if owner := st.owner.Load(); held[owner] > 1 && st.evictIfStalled(now) {
			held[owner] -= 2
		}
	}
}

// evictStalled frees up to so many connections, whoever owns them.
func (s *strangers) evictStalled(most int) {
	if most == 0 {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	now := sinceStart(time.Now())
	for st := range s.open {
		if most > 0 && st.evictIfStalled(now) {
			most--
		}
	}
}

// evictIfStalled frees a trusted connection that has kept the node waiting for stallGrace. strangers.mu is held.
func (st *standing) evictIfStalled(now int64) bool {
	since := st.clientsTurn.Load()
	if since == 0 || now-since <= int64(stallGrace) || st.evict == nil || st.place != nil {
		return false
	}
	st.evict()
	st.evict = nil
	return true
}

func (c *passedConn) setTurn(owner string, nodes bool) (givesWay bool) {
	c.standing.serve(owner)
	return !nodes && c.standing.awaitClient(time.Now())
}
