package sim

import (
	"testing"
	"time"
)

// b runs 400 calls a second and c none, but a has 1,000 to give away.
func TestASlowLeaderSpreadsItsLoadOverBothFollowers(t *testing.T) {
	performSeed(t, 0, func(s *scene) {
		s.twentyBusy()
		busy := s.databases[len(s.databases)-20:]
		s.makeLeader(s.b)
		post := func(d time.Duration) {
			for end := s.now + d; s.now < end && s.err == nil; s.run(20 * time.Millisecond) {
				for _, db := range busy {
					s.grow(s.a, db, 1)
				}
				for range 8 {
					s.begin(s.b, s.db, call{})
				}
			}
		}
		post(4 * time.Second)
		b, c := s.b.stats().Handovers, s.c.stats().Handovers
		s.a.slow = true
		post(2 * time.Second)
		if b, c = s.b.stats().Handovers-b, s.c.stats().Handovers-c; b == 0 || c < b {
			s.failf("scenario: b was handed %d databases, and c %d", b, c)
		}
		s.a.slow = false
	})
}
