package sim

import (
	"testing"
	"time"
)

// The disks are all alike: each is slow while its node leads the busy database.
func TestLeadershipRestsAmongEquallySlowDisks(t *testing.T) {
	perform(t, func(s *scene) {
		for end := s.now + 2*time.Minute; s.now < end && s.err == nil; s.run(100 * time.Millisecond) {
			for _, n := range s.nodes {
				if n.slow = s.status(n).Leading; n.slow {
					s.grow(n, s.db, 1)
				}
			}
		}
		var handovers uint64
		for _, n := range s.nodes {
			n.slow, handovers = false, handovers+n.stats().Handovers
		}
		if handovers > 6 {
			s.failf("one database was handed over %d times in two minutes", handovers)
		}
	})
}

// The databases have one replica each, so that no leader can move. The quiet ones are written once.
func TestASlowDiskNeverStopsAllWrites(t *testing.T) {
	script := func(s *scene) {
		s.limits.Log, s.limits.Pending = 2<<20, 256<<10
		s.restart(s.d)
		s.awaitPeers()
		create := func(count, size int) (databases []*database) {
			for s.fileSize = size; len(databases) < count; {
				db := s.create(s.d)
				db.hurt, databases = true, append(databases, db) // it cannot do without d
			}
			return databases
		}
		quiet, busy := create(200, 200), create(20, 4<<10)
		s.d.slow = true
		for _, db := range quiet {
			s.grow(s.d, db, 1)
		}
		var credit float64
		var longest time.Duration
		for began, takenAt := s.now, s.now; s.now-began < 30*time.Second && s.err == nil; {
			// The SQL layer would refuse the rest.
			for credit += s.d.stats().Admitted; credit >= 1; credit-- {
				s.grow(s.d, pick(s.rng, busy...), 2<<10)
				takenAt = s.now
			}
			// At first it is the quiet ones' pages that fill the memory.
			if s.run(10 * time.Millisecond); takenAt-began > 8*time.Second {
				longest = max(longest, s.now-takenAt)
			}
		}
		s.d.slow = false
		if longest > 2*time.Second {
			s.failf("no write was taken for %v", longest)
		}
	}
	for seed := range (*takes + 3) / 4 { // each is long
		performSeed(t, seed, script)
	}
}

// Every disk has been slow under the load, and two are well again.
func TestASickDiskLosesItsLeadersAfterAllWereSlow(t *testing.T) {
	perform(t, func(s *scene) {
		post := func(d time.Duration, slow func(*node) bool) {
			for end := s.now + d; s.now < end && s.err == nil; s.run(100 * time.Millisecond) {
				for _, n := range s.nodes {
					if n.slow = slow(n); s.status(n).Leading {
						s.grow(n, s.db, 1)
					}
				}
			}
		}
		post(40*time.Second, func(n *node) bool { return s.status(n).Leading })
		post(time.Second, func(*node) bool { return false })
		s.run(5 * time.Minute)
		sick := s.leaderOf(s.a, s.leaderOf(s.b, s.c))
		post(5*time.Second, func(n *node) bool { return n == sick })
		s.check(!s.status(sick).Leading, "the one slow disk still leads")
		sick.slow = false
	})
}

// twentyBusy has a lead twenty databases. It returns a function that writes to all of them for a while, and
// counts the hand-overs to b and c.
func (s *scene) twentyBusy() (post func(time.Duration) (handovers uint64)) {
	s.limits.Log = 8 << 20
	s.restart(s.nodes...)
	s.awaitPeers()
	var busy []*database
	for s.fileSize = 200; len(busy) < 20; {
		busy = append(busy, s.create(s.b, s.c, s.a))
	}
	return func(d time.Duration) uint64 {
		for end := s.now + d; s.now < end && s.err == nil; s.run(100 * time.Millisecond) {
			for _, db := range busy {
				s.grow(s.a, db, 1)
			}
		}
		return s.b.stats().Handovers + s.c.stats().Handovers
	}
}

// The leader's syncs take 150 ms. Its followers' take 50, and would be as slow with its databases.
func TestASlowLeaderHandsOverOnlyToDisksWithTimeToSpare(t *testing.T) {
	script := func(s *scene) {
		post := s.twentyBusy()
		s.b.diskDelay, s.c.diskDelay = 50*time.Millisecond, 50*time.Millisecond
		before := post(2 * time.Second)
		s.a.slow = true
		s.check(post(5*time.Second) == before, "databases moved to disks that are no better off")
		s.b.diskDelay, s.c.diskDelay = 0, 0
		s.check(post(65*time.Second) >= before+20, "the one slow disk still leads")
		s.a.slow = false
	}
	for seed := range (*takes + 7) / 8 { // each is long
		performSeed(t, seed, script)
	}
}

// The survey's own test shows that the balancer spares a node by these figures.
func TestTheBalancerIsToldOfADiskThatIsNoBetterOff(t *testing.T) {
	perform(t, func(s *scene) {
		post := s.twentyBusy()
		s.a.slow, s.b.diskDelay, s.c.diskDelay = true, 50*time.Millisecond, 50*time.Millisecond
		post(3 * time.Second)
		s.check(s.a.stats().DiskSlow && s.b.stats().Saturated,
			"a disk with nothing to spare may be given a slow one's leaders")
		s.a.slow, s.b.diskDelay, s.c.diskDelay = false, 0, 0
	})
}

// The balancer spares such a node in the lulls of an overload, and its checkpoints may outrun their pace.
func TestANodeRemembersForAWhileThatItsDiskWasBehind(t *testing.T) {
	performSeed(t, 0, func(s *scene) {
		s.limits.Log, s.limits.Pending = 2<<20, 64<<10
		s.restart(s.d)
		s.awaitPeers()
		var busy []*database
		for s.fileSize = 4 << 10; len(busy) < 50; {
			db := s.create(s.d)
			db.hurt, busy = true, append(busy, db) // it cannot do without d
		}
		s.check(!s.d.stats().Lagged, "a sound disk counts as one that was behind")
		s.d.slow = true
		for end := s.now + 20*time.Second; s.now < end && s.err == nil; s.run(10 * time.Millisecond) {
			if s.d.stats().Admitted > 0 {
				s.grow(s.d, pick(s.rng, busy...), 2<<10)
			}
		}
		s.d.slow = false
		s.run(15 * time.Second)
		s.check(!s.d.stats().Throttling && s.d.stats().Lagged, "a lull passes for the end of it")
		s.run(3 * time.Minute)
		s.check(!s.d.stats().Lagged, "it is never forgotten")
	})
}

// A quiet group goes to sleep once its leader has looked for a successor, and a write that is refused does not wake it.
func TestAFullLeaderHandsOverToASlowDisk(t *testing.T) {
	perform(t, func(s *scene) {
		s.b.slow, s.c.slow = true, true
		for i := 0; !s.b.stats().DiskSlow || !s.c.stats().DiskSlow; i++ {
			s.check(i < 100, "the disks were not found slow")
			s.expect(s.write(s.a), nil)
		}
		s.run(time.Second)
		s.a.fill(0)
		s.run(2 * time.Second)
		s.b.slow, s.c.slow = false, false
		s.run(2 * time.Minute)
		s.check(s.followerLeads(), "the full node still leads")
	})
}
