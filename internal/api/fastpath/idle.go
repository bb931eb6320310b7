//go:build linux

package fastpath

import (
	"sync"
	"time"
)

// idlers are the connections on which net/http waits for another request.
type idlers struct {
	mu    sync.Mutex
	since map[*passedConn]time.Time
}

func (s *idlers) set(c *passedConn, idle bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if idle {
		s.since[c] = time.Now()
	} else {
		delete(s.since, c)
	}
}

// expire has net/http close those that were idle before then. It ends only their reading, so a request
// that arrives meanwhile is answered, or does not run.
func (s *idlers) expire(then time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for c, since := range s.since {
		if since.Before(then) {
			_ = c.SetReadDeadline(then)
			delete(s.since, c)
		}
	}
}
