//go:build linux

package fastpath

import (
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"
)

// A connection belongs to the database, or the administrative token, of its latest request. While the node's
// connections are used up, an owner that has more than half of them gives way: each of them is closed after its next
// response, or once it has kept the node waiting for stallGrace. No call that is running loses its answer.
const stallGrace = time.Second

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
	hog := st.all.hog.Load()
	return hog != 0 && hog == st.owner.Load() && sinceStart(now) < st.all.hogUntil.Load()
}

// evictHog frees the connections that their owner must give up at once. s.mu is held.
func (s *strangers) evictHog() {
	now := sinceStart(time.Now())
	if now < s.hogUntil.Load()-int64(stallGrace/2) { // a census takes a while
		return
	}
	held, hog := map[uint64]int{}, uint64(0)
	for st := range s.open {
		owner := st.owner.Load()
		if held[owner]++; 2*held[owner] > len(s.open) {
			hog = owner
		}
	}
	s.hog.Store(hog)
	s.hogUntil.Store(now + int64(stallGrace))
	for st := range s.open {
		if since := st.clientsTurn.Load(); hog != 0 && st.owner.Load() == hog && since != 0 && now-since > int64(stallGrace) &&
			st.evict != nil && st.place == nil && 2*held[hog] > len(s.open) {
			st.evict()
			st.evict = nil
			held[hog]--
		}
	}
}

func (c *passedConn) setTurn(owner string, nodes bool) (givesWay bool) {
	c.standing.serve(owner)
	return !nodes && c.standing.awaitClient(time.Now())
}
