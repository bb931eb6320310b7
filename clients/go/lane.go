package flotilla

import (
	"net/http"
	"sync"
)

// maxIdle is how many idle connections to a node are kept, of transactions and of other calls.
const maxIdle = 1024

// A lane keeps a transaction's connection between its calls. In a common pool any waiting call would take that, and
// the holder of a lock would queue for a new one behind those that wait for the lock. The zero value is ready for use.
type lane struct {
	host string
	pool *http.Transport // nil if it has none; both are guarded by pools.mu
}

// laneKey is for the context of a request.
type laneKey struct{}

// pools sends a request through its lane, if it has one.
type pools struct {
	common *http.Transport

	mu    sync.Mutex
	spare map[string][]*http.Transport // by host
}

func (p *pools) RoundTrip(r *http.Request) (*http.Response, error) {
	if l, ok := r.Context().Value(laneKey{}).(*lane); ok {
		return p.of(l, r.URL.Host).RoundTrip(r)
	}
	return p.common.RoundTrip(r)
}

func (p *pools) of(l *lane, host string) *http.Transport {
	p.mu.Lock()
	defer p.mu.Unlock()
	if l.pool != nil && l.host == host {
		return l.pool
	}
	p.takeBack(l)
	if spare := p.spare[host]; len(spare) > 0 {
		l.pool, p.spare[host] = spare[len(spare)-1], spare[:len(spare)-1]
	} else {
		l.pool = p.common.Clone()
	}
	l.host = host
	return l.pool
}

// release is for a lane whose transaction is not open.
func (p *pools) release(l *lane) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.takeBack(l)
}

// takeBack needs mu.
func (p *pools) takeBack(l *lane) {
	switch {
	case l.pool == nil:
	case len(p.spare[l.host]) < maxIdle:
		p.spare[l.host] = append(p.spare[l.host], l.pool)
	default:
		go l.pool.CloseIdleConnections()
	}
	l.pool = nil
}

func (p *pools) closeIdle() {
	p.mu.Lock()
	spare := p.spare
	p.spare = map[string][]*http.Transport{}
	p.mu.Unlock()
	for _, ofHost := range spare {
		for _, pool := range ofHost {
			pool.CloseIdleConnections()
		}
	}
	p.common.CloseIdleConnections()
}
