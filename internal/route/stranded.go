package route

import "time"

// To learn that a database has no majority takes a call several hops, a pause and a lookup. While most of its nodes
// stay down, one call in each retryStrandedEvery does that, without the pause, and the others are given its answer for up to strandedFor.
const retryStrandedEvery, strandedFor = 750 * time.Millisecond, 4 * time.Second

// A stranding is the last refusal that a search for a group's leader has met.
type stranding struct {
	why       string // empty if a leader has been found since
	at, tried time.Duration
}

func (s *stranding) note(why string, now time.Duration) { s.why, s.at, s.tried = why, now, now }

// refuseStranded reports whether it has refused a call. It refuses none that has made an attempt.
func (r *Router) refuseStranded(c *call, now time.Duration) bool {
	s := &c.place.stranding
	if c.System || c.target != "" || !r.stranded(c.place, now) {
		return false
	}
	if now-s.tried >= retryStrandedEvery {
		s.tried, c.retriesStranded = now, true
		return false
	}
	r.refuse(c, s.why)
	return true
}

// stranded reports whether a place's refusal stands.
func (r *Router) stranded(p *place, now time.Duration) bool {
	return p.stranding.why != "" && now-p.stranding.at < strandedFor && r.mostAreUnfit(p.nodes)
}

func (r *Router) mostAreUnfit(nodes []string) bool {
	unfit := 0
	for _, node := range nodes {
		if node != r.name && r.unfit(r.contact(node)) {
			unfit++
		}
	}
	return 2*unfit > len(nodes)
}
