package workaround

import (
	"cmp"
	"net"
	"sync"
	"time"
)

const (
	recentFor = time.Minute
	// Anyone can be noted. After twice this many, the older half is forgotten.
	maxRecent = 4096
)

// recent is what has been seen lately.
type recent[K comparable] struct {
	lasts        time.Duration // recentFor if zero
	mu           sync.Mutex
	newer, older map[K]time.Time
}

// has reports whether a key is among them, having first added it if seen.
func (r *recent[K]) has(key K, seen bool) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if seen {
		if r.newer == nil || len(r.newer) >= maxRecent {
			r.newer, r.older = map[K]time.Time{}, r.newer
		}
		r.newer[key] = time.Now()
	}
	return min(time.Since(r.newer[key]), time.Since(r.older[key])) < cmp.Or(r.lasts, recentFor)
}

// A host is a client's address, without the port.
type host string

func hostOf(conn net.Conn) host {
	name, _, _ := net.SplitHostPort(conn.RemoteAddr().String())
	return host(name)
}
