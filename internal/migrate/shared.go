package migrate

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// rootShare is the mean time between reads at a busy root's leader, when every node creates.
	rootShare = 3 * time.Millisecond
	// restFactor times a read's own duration is enough rest while the root answers quickly.
	restFactor = 8
)

// gap is the least time from the start of one read to that of the next, given how long it took.
func gap(nodes int, took time.Duration) time.Duration {
	return min(time.Duration(nodes)*rootShare, restFactor*took)
}

// A sharedRead lets callers share reads of the catalog. Every creation in the cluster needs one,
// and all of them go to the root's leader: each node has at most one in flight, and begins them
// further apart as the root slows down. So a creation waits for the cluster's size only if the
// whole cluster is creating.
//
// A caller gets only a read that began after it asked, so its result is still linearizable.
type sharedRead struct {
	read func(context.Context) (*catalog, error)
	gap  func(took time.Duration) time.Duration

	mu      sync.Mutex
	running bool
	next    *reading // has not begun; nil if nobody waits for one

	latest atomic.Pointer[reading] // that succeeded
}

type reading struct {
	done    chan struct{} // closed once the fields below are set
	began   time.Time
	catalog *catalog
	err     error
}

func (s *sharedRead) get(ctx context.Context) (*catalog, error) {
	r := s.join()
	select {
	case <-r.done:
		return r.catalog, r.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// recent returns a reading up to staleLimit old, or nil. It is never older than one from get.
func (s *sharedRead) recent() *catalog {
	if r := s.latest.Load(); r != nil && time.Since(r.began) < staleLimit {
		return r.catalog
	}
	return nil
}

func (s *sharedRead) recentOrNext(ctx context.Context) (*catalog, error) {
	if c := s.recent(); c != nil {
		return c, nil
	}
	return s.get(ctx)
}

// join returns the next reading to begin.
func (s *sharedRead) join() *reading {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.next == nil {
		s.next = &reading{done: make(chan struct{})}
	}
	if !s.running {
		s.running = true
		go s.run()
	}
	return s.next
}

func (s *sharedRead) run() {
	for r := s.take(); r != nil; r = s.take() {
		r.began = time.Now()
		// The result serves several callers, so no one caller's leaving may cut it short.
		r.catalog, r.err = within(context.Background(), s.read)
		if r.err == nil {
			s.latest.Store(r)
		}
		took := time.Since(r.began)
		close(r.done)
		time.Sleep(s.gap(took) - took)
	}
}

func (s *sharedRead) take() (r *reading) {
	s.mu.Lock()
	defer s.mu.Unlock()
	r, s.next = s.next, nil
	s.running = r != nil
	return r
}
