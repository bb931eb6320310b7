package workaround

import (
	"net"
	"sync"
	"time"
)

const (
	hostMemory = time.Minute
	// Anyone can be noted. When there are this many, all are forgotten.
	maxHosts = 4096
)

// recentHosts are the addresses from which something has been seen within hostMemory.
type recentHosts struct {
	mu   sync.Mutex
	last map[string]time.Time
}

// has reports whether a connection's host is among them, having first added it if seen.
func (r *recentHosts) has(conn net.Conn, seen bool) bool {
	host, _, _ := net.SplitHostPort(conn.RemoteAddr().String())
	r.mu.Lock()
	defer r.mu.Unlock()
	if seen {
		if r.last == nil || len(r.last) >= maxHosts {
			r.last = map[string]time.Time{}
		}
		r.last[host] = time.Now()
	}
	return time.Since(r.last[host]) < hostMemory
}
