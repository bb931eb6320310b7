package saver

import "time"

const (
	// A request to verify or drill also covers the databases that a node begins to lead within requestLasts,
	// since their last leader may have died before it came to them.
	requestLasts = time.Hour
	// Two nodes' times for one request differ by less than requestSkew.
	requestSkew = 10 * time.Second
)

// Requests are the ages of an operator's last requests, or zero if they have lapsed. Nodes pass them on, so that one
// which has restarted or was cut off takes part.
type Requests struct{ Verify, Drill time.Duration }

// Verify has everything that the latest states depend on read back now. See [Report.Unverified].
func (s *Saver) Verify() { s.request(time.Now(), false) }

// Drill is Verify, and has those states restored and checked too.
func (s *Saver) Drill() { s.request(time.Now(), true) }

func (s *Saver) request(at time.Time, drill bool) {
	a := s.Archive()
	s.update(func() {
		if at.After(s.verifyFrom) {
			s.verifyFrom = at
		}
		if drill {
			s.drillFrom = at
		}
		if a != nil {
			s.packs = a.Packs(s.o.Source.Near) // which has no footers yet
		}
		s.planOldest(len(s.databases))
	})
	s.tidyNow.ring()
}

// Requests returns those that the node knows of.
func (s *Saver) Requests() Requests {
	age := func(at time.Time) time.Duration {
		if time.Since(at) > requestLasts {
			return 0
		}
		return max(time.Since(at), 1)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return Requests{age(s.verifyFrom), age(s.drillFrom)}
}

// With adds the later requests of another node.
func (r Requests) With(other Requests) Requests {
	later := func(own, other time.Duration) time.Duration {
		if other != 0 && (own == 0 || own > other+requestSkew) {
			return other
		}
		return own
	}
	return Requests{later(r.Verify, other.Verify), later(r.Drill, other.Drill)}
}

// Join takes up those of another node's requests that this one has missed.
func (s *Saver) Join(other Requests) {
	own := s.Requests()
	all := own.With(other)
	if all.Drill != own.Drill {
		s.request(time.Now().Add(-all.Drill), true)
	}
	if all.Verify != own.Verify {
		s.request(time.Now().Add(-all.Verify), false)
	}
}

// awaits reports whether the database has yet to be read back for a request.
func (d *database) awaits(request time.Time) bool {
	return d.verifiedAt.Before(request) && d.since.Before(request.Add(requestLasts))
}
