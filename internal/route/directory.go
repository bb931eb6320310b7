package route

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/internal/multiraft/receipts"
)

const (
	// cacheGeneration bounds each half of a cache. When the newer half is full the older is
	// dropped, and its names are looked up again on their next use.
	cacheGeneration = 1 << 16
	// maxLookups bounds the lookups that run at once for one cell. Others queue, bounded by the calls that wait.
	// A node that has just started needs the routes of all busy databases at once, and a shard
	// answers many in the time of one.
	maxLookups = 512
	// refreshEvery is how often a route that seems wrong is checked with the directory.
	refreshEvery = 200 * time.Millisecond
)

// A place is what we believe about one group. All calls to the group share it, so that one call's
// discovery of a new leader serves the rest. It never expires: a database that has a leader keeps
// working while the directory has none.
type place struct {
	group      uint64
	nodes      []string
	leader     string
	position   receipts.Position // the latest that a leader has told,
	positionOf string            // and that leader
	search     search
	stranding  stranding
	crowding   crowding
	refreshed  time.Duration
	stale      bool // the name may no longer mean this group
}

func (p *place) setNodes(nodes []string) {
	if !slices.Equal(p.nodes, nodes) {
		p.nodes = slices.Clone(nodes)
	}
}

type cache[K comparable] struct{ newer, older map[K]*place }

func (c *cache[K]) get(key K) *place {
	p := c.newer[key]
	if p == nil {
		if p = c.older[key]; p != nil {
			c.put(key, p)
		}
	}
	return p
}

func (c *cache[K]) put(key K, p *place) {
	if c.newer == nil || len(c.newer) >= cacheGeneration {
		c.older, c.newer = c.newer, map[K]*place{}
	}
	c.newer[key] = p
}

func (r *Router) learn(name string, route Route) *place {
	p := r.names.get(name)
	if p == nil || p.stale || p.group != route.Group {
		r.forget(name)
		p = &place{group: route.Group}
		r.names.put(name, p)
	}
	p.setNodes(route.Nodes)
	return p
}

func (r *Router) forget(name string) {
	if p := r.names.get(name); p != nil {
		p.stale = true
	}
	delete(r.names.newer, name)
	delete(r.names.older, name)
}

// resolve gives the call a place and reports true, or else takes charge of the call.
func (r *Router) resolve(c *call) bool {
	if c.place == nil || c.place.stale {
		p := r.names.get(c.name)
		if p == nil || p.stale {
			l, isNew := r.lookupOf(c.name)
			if l.started == 0 {
				l.waiters = append(l.waiters, c)
			} else {
				l.late = append(l.late, c)
			}
			c.why = "the directory did not answer"
			now := r.now()
			r.sweepBy(now, now+inquireAfter)
			// A call that has met any trouble goes by the directory.
			if first := c.place == nil && c.passes == 0; isNew && !(first && r.beginPoll(l, now)) {
				r.enqueue(l)
			}
			return false
		}
		c.place = p
	}
	if c.doubt && c.Group != c.place.group {
		r.finish(c, unanswered) // its key means nothing to a new database of the same name
		return false
	}
	if c.Group != c.place.group {
		c.Group, c.Stage = c.place.group, database.First // nor does a referral
	}
	return true
}

type lookups struct {
	byName  map[string]*lookup // polling, queued or running
	polls   map[uint64]*poll   // by id
	lanes   map[int]*lane      // by cell, so that one which is down holds up no other
	workers sync.WaitGroup
}

type lane struct {
	queue   []*lookup
	running int
}

func (r *Router) laneOf(name string) *lane {
	cell := 0
	if r.cells.Home != nil {
		cell = r.cells.Home(name)
	}
	if r.lookups.lanes[cell] == nil {
		r.lookups.lanes[cell] = new(lane)
	}
	return r.lookups.lanes[cell]
}

// A lookup is one search for a name, by a poll and then in the directory, shared by all calls to that name.
type lookup struct {
	name    string
	waiters []*call // those that came before the directory was asked
	late    []*call // the others
	started time.Duration
	poll    *poll // while that runs
	// outdated is set if the name has been forgotten since it started, so that the directory's answer may be from before.
	outdated bool
}

// refresh checks a route with the directory, while calls go on using it.
func (r *Router) refresh(name string, p *place, now time.Duration) {
	if now-p.refreshed >= refreshEvery && len(r.laneOf(name).queue) < maxCalls {
		p.refreshed = now
		if l, isNew := r.lookupOf(name); isNew {
			r.enqueue(l)
		}
	}
}

// lookupOf returns a name's lookup. The caller must poll for a new one, or enqueue it.
func (r *Router) lookupOf(name string) (l *lookup, isNew bool) {
	if l = r.lookups.byName[name]; l != nil {
		return l, false
	}
	l = &lookup{name: name}
	r.lookups.byName[name] = l
	return l, true
}

func (r *Router) enqueue(l *lookup) {
	ln := r.laneOf(l.name)
	ln.queue = append(ln.queue, l)
	if ln.running < maxLookups && !r.closed {
		ln.running++
		r.lookups.workers.Go(func() { r.workOff(ln) })
	}
}

// outdateLookup keeps whatever has been asked about a name from giving it a route.
func (r *Router) outdateLookup(name string) {
	switch l := r.lookups.byName[name]; {
	case l == nil:
	case l.poll != nil:
		r.failPoll(l.poll)
	case l.started != 0:
		l.outdated = true
	}
}

func (r *Router) workOff(ln *lane) {
	r.mu.Lock()
	defer r.unlock()
	for len(ln.queue) > 0 && !r.closed {
		l, directory := ln.queue[0], r.directory
		ln.queue[0], ln.queue = nil, ln.queue[1:]
		l.started = r.now()
		r.unlock()

		route, err := Route{}, errors.New("no directory yet")
		if directory != nil {
			ctx, cancel := context.WithTimeout(r.stopped, patience)
			route, err = directory.Lookup(ctx, l.name)
			cancel()
		}

		r.mu.Lock()
		delete(r.lookups.byName, l.name)
		r.lookedUp(l, route, err)
	}
	ln.running--
}

func (r *Router) lookedUp(l *lookup, route Route, err error) {
	r.metrics.lookups.Inc()
	now, missing := r.now(), errors.Is(err, ErrNotFound)
	if err == nil && !l.outdated {
		r.learn(l.name, route).refreshed = l.started
	} else if missing {
		r.forget(l.name)
	}
	// "Missing" is no proof for a late call, whose client may have seen the database created since
	// the directory was read. Advancing it starts another lookup.
	for i, c := range slices.Concat(l.waiters, l.late) {
		switch {
		case err != nil && !missing:
			r.backOff(c, now, "the directory is unavailable")
		case missing && i < len(l.waiters):
			r.finish(c, database.Reply{Status: database.NoGroup})
		default:
			c.why = ""
			r.advance(c, now)
		}
	}
}

// expireLookups ends the calls that have waited too long, and the queued lookups that only they
// wanted.
func (r *Router) expireLookups(now time.Duration) {
	r.expirePolls(now)
	ls := &r.lookups
	expired := func(c *call) bool { return r.expire(c, now) }
	for name, l := range ls.byName {
		wanted := len(l.waiters) > 0
		l.waiters = slices.DeleteFunc(l.waiters, expired)
		l.late = slices.DeleteFunc(l.late, expired)
		if wanted && len(l.waiters) == 0 && l.started == 0 && l.poll == nil {
			delete(ls.byName, name)
		}
	}
	for _, ln := range ls.lanes {
		ln.queue = slices.DeleteFunc(ln.queue, func(l *lookup) bool { return ls.byName[l.name] != l })
	}
}
