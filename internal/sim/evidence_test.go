package sim

import (
	"slices"
	"testing"
	"time"
)

func TestStopOfANodeThatWasCutOffIsNotClean(t *testing.T) {
	perform(t, func(s *scene) {
		s.awaitSilence()
		s.cut(s.c, s.a, s.b)
		s.run(5 * time.Second)
		s.expect(s.write(s.a), nil)
		s.terminate(s.c)
		s.expectUnfinished(s.c)
		s.check(s.plainFile(s.c) != s.db.tip, "c's file is level")
		s.mend(s.c, s.a, s.b)
	})
}

// c's peers answer its question, and it is sent nothing else.
func TestStopOfANodeThatHearsOnlyPingsIsNotClean(t *testing.T) {
	perform(t, func(s *scene) {
		s.awaitSilence()
		s.link(s.a, s.c).drops, s.link(s.b, s.c).drops = containing("Msg", "Offer"), containing("Msg", "Offer")
		s.expect(s.finish(s.grow(s.a, s.db, 10)), nil)
		s.terminate(s.c)
		s.expectUnfinished(s.c)
		s.link(s.a, s.c).drops, s.link(s.b, s.c).drops = nil, nil
	})
}

func TestStopIsCleanOnTheWordOfOneOtherVoter(t *testing.T) {
	perform(t, func(s *scene) {
		s.expect(s.write(s.a), nil)
		s.awaitSilence()
		s.a.crash(false)
		s.terminate(s.c)
		s.shutDown(s.c)
		s.awaitStop(s.c)
	})
}

func TestNodesThatStopOneByOneAreAllClean(t *testing.T) {
	for seed := range 10 * *takes {
		performSeed(t, seed, func(s *scene) {
			nodes := []*node{s.a, s.b, s.c}
			s.rng.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
			s.expect(s.write(s.a), nil)
			for i, n := range nodes {
				n.stop()
				s.awaitStop(n)
				if i == 0 && s.rng.IntN(2) == 0 {
					s.writeAtOneOf(nodes[1:]...)
				}
				s.run(pick(s.rng, 0, 100*time.Millisecond, time.Minute))
			}
		})
	}
}

func TestGoodbyeThatIsLostIsRepeated(t *testing.T) {
	perform(t, func(s *scene) {
		s.awaitSilence()
		s.shutDown(s.b)
		s.awaitStop(s.b)
		s.link(s.a, s.c).drops = containing("Ends{Question:0")
		s.after(300*time.Millisecond, func() { s.link(s.a, s.c).drops = nil })
		for _, n := range []*node{s.a, s.c} {
			s.shutDown(n)
			s.awaitStop(n)
		}
	})
}

// b restarts, as in an upgrade, and c is cut off or paused before it is back.
func TestGoodbyeOfANodeThatMayHaveReturnedIsNoEvidence(t *testing.T) {
	for _, paused := range []bool{false, true} {
		perform(t, func(s *scene) {
			s.awaitSilence()
			s.c.paused = paused // it then reads the goodbye only after its own signal
			s.shutDown(s.b)
			s.until("b to stop", func() bool { return s.b.process == nil })
			s.cut(s.c, s.a, s.b)
			s.b.boot()
			s.run(2 * time.Second)
			s.b.call(func(p *process) { p.engine.ConfirmDisk() })
			s.writeAtOneOf(s.a, s.b)
			s.c.call(func(p *process) { p.engine.Leave() })
			s.c.resume()
			s.expectUnfinished(s.c)
			s.check(s.plainFile(s.c) != s.db.tip, "c's file is level")
			s.mend(s.c, s.a, s.b)
		})
	}
}

// They may also have stopped again, and the cut have healed, by the time of c's signal.
func TestGoodbyesOfAllWhoThenReturnUnheardAreNoEvidence(t *testing.T) {
	for _, ending := range []string{"still cut off", "healed", "paused"} {
		t.Run(ending, func(t *testing.T) {
			perform(t, func(s *scene) {
				others := []*node{s.a, s.b}
				s.awaitSilence()
				for _, n := range others {
					s.shutDown(n)
					s.awaitStop(n)
				}
				s.run(time.Second)
				s.cut(s.c, others...)
				s.c.paused = ending == "paused"
				for _, n := range others {
					n.boot()
				}
				s.run(2 * time.Second)
				for _, n := range others {
					n.call(func(p *process) { p.engine.ConfirmDisk() })
				}
				s.writeAtOneOf(others...)
				if ending != "still cut off" {
					s.a.crash(false)
					s.b.crash(false)
					s.mend(s.c, others...)
					s.c.resume()
					s.run(2 * time.Second)
				}
				s.expectUnfinished(s.c)
				s.check(s.plainFile(s.c) != s.db.tip, "c's file is level")
				s.mend(s.c, others...)
			})
		})
	}
}

// firewall cuts a node off, so that its peers look like machines on which nothing listens.
func (s *scene) firewall(n *node) {
	s.cut(n, s.nodes...)
	for _, other := range s.nodes {
		s.link(n, other).rejects, s.link(other, n).rejects = true, true
	}
}

func (s *scene) stopInTurn(pause time.Duration, nodes ...*node) {
	for _, n := range nodes {
		s.terminate(n)
		s.shutDown(n)
		s.awaitExit(n)
		s.run(pause)
	}
}

// a and b need no operator for their starts, since only one of their keepers is silent.
func TestRefusedDialsAreNoEvidenceThatPeersAreStillStopped(t *testing.T) {
	for _, rule := range bothRules {
		performAmongFive(t, rule(func(s *scene) {
			s.awaitSilence()
			s.stopInTurn(0, s.a, s.b)
			s.firewall(s.c)
			s.a.boot()
			s.b.boot()
			s.writeAtOneOf(s.a, s.b)
			s.terminate(s.c)
			s.expectUnfinished(s.c)
			s.check(s.plainFile(s.c) != s.db.tip, "c's file is level")
			s.mend(s.c, s.nodes...)
		}))
	}
}

// c cannot tell this from a cluster that is stopped one by one.
func TestTheLastToStopIsNotCleanBesideNodesThatReturnBehindAFirewall(t *testing.T) {
	for _, rule := range bothRules {
		performAmongFive(t, rule(func(s *scene) {
			others := []*node{s.a, s.b, s.d, s.nodes[4]}
			s.rng.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
			s.awaitSilence()
			s.stopInTurn(0, others...)
			s.firewall(s.c)
			s.heal(others...)
			s.writeAtOneOf(s.a, s.b)
			s.terminate(s.c)
			s.expectUnfinished(s.c)
			s.mend(s.c, s.nodes...)
		}))
	}
}

// Only the last two may lack evidence, since the three before them could have gone on by themselves.
func TestFiveNodesThatStopInAnyGroupsAreCleanButForTheLast(t *testing.T) {
	for seed := range 6 * *takes {
		performSeedAmong(t, seed, 5, func(s *scene) {
			for range 2 {
				s.writeAtOneOf(s.a, s.b, s.c)
				nodes := s.someNodes(len(s.nodes))
				for len(nodes) > 0 {
					some := nodes[:min(len(nodes), pick(s.rng, 1, 1, 2, 4))]
					for _, n := range some {
						n.call(func(p *process) {
							p.engine.Leave()
							p.engine.HandOver()
						})
					}
					s.terminate(some...)
					s.shutDown(some...)
					if len(nodes) >= 3 {
						s.awaitExit(some...)
					} else {
						s.expectNoOldFileAt(some...)
					}
					s.run(pick(s.rng, 0, 100*time.Millisecond, 15*time.Second))
					nodes = nodes[len(some):]
				}
				for _, n := range s.nodes {
					n.boot()
				}
				s.awaitPeers()
			}
		})
	}
}

func TestGoodbyesOfNodesThatHaveReturnedAreForgotten(t *testing.T) {
	perform(t, func(s *scene) {
		s.awaitSilence()
		for _, n := range []*node{s.a, s.b} {
			s.shutDown(n)
			s.awaitStop(n)
			n.boot()
			s.awaitPeers()
		}
		s.cut(s.c, s.a, s.b)
		s.writeAtOneOf(s.a, s.b)
		s.expectUnfinished(s.c)
		s.mend(s.c, s.a, s.b)
	})
}

// c was cut off while its replica was replaced, and is told nothing but the answers to its question.
func TestStopOfAReplicaThatWasReplacedUnawaresIsNotClean(t *testing.T) {
	perform(t, func(s *scene) {
		s.awaitSilence()
		for _, n := range []*node{s.a, s.b, s.d} {
			s.link(n, s.c).drops = containing("Msg", "Removed", "Offer")
		}
		s.writeAfterRemoving()
		s.terminate(s.c)
		s.expectUnfinished(s.c)
		for _, n := range s.nodes {
			s.link(n, s.c).drops = nil
		}
	})
}

// b and c have logged b's demotion and not applied it, so they take themselves for half of the voters.
// a and d are a majority of the three that are left.
func TestStopBehindACutInTheMiddleOfAMoveIsNotClean(t *testing.T) {
	reached := 0
	t.Cleanup(func() {
		if reached == 0 {
			t.Error("no seed was cut at the right moment")
		}
	})
	performAmongFive(t, func(s *scene) {
		s.restUnder(s.a)
		s.move(s.a, s.a, s.c, s.d)
		s.until("b and c to have the demotion", func() bool {
			b, c := s.status(s.b), s.status(s.c)
			return s.voters(s.b) == 4 && s.voters(s.c) == 4 && min(b.LastIndex, c.LastIndex) > b.Config.Index
		})
		s.run(1500 * time.Microsecond)
		s.cut(s.b, s.a, s.d, s.nodes[4])
		s.cut(s.c, s.a, s.d, s.nodes[4])
		if s.run(time.Second); s.voters(s.a) == 3 && s.voters(s.c) == 4 {
			reached++
			s.writeAtOneOf(s.a, s.d)
			s.expectUnfinished(s.c)
		}
		for _, n := range s.nodes {
			s.mend(n, s.nodes...)
		}
	})
}

// The database has left all three nodes, and c hears only that a and b have no replica.
func TestStopLeavesNoFileOfADatabaseThatHasMovedOn(t *testing.T) {
	eachTake(t, func(seed uint64) {
		performSeedAmong(t, seed, 6, func(s *scene) {
			s.awaitSilence()
			s.cut(s.c, s.nodes...)
			s.writeAfterRemoving()
			s.move(s.a, s.nodes[3:]...)
			s.insist("a and b keep their replicas", func() {
				s.resolveDoubt(s.a, s.db)
				s.resolveDoubt(s.b, s.db)
			}, func() bool { return s.status(s.a).Replica+s.status(s.b).Replica == 0 })
			s.check(s.status(s.c).Replica != 0, "c has given its replica up already")
			s.mend(s.c, s.nodes...)
			s.leavesNoOldFile(s.c)
		})
	})
}

// a and b have answered before the database was created, so all its writes are from after the signal.
func TestStopKeepsADatabaseThatWasCreatedDuringIt(t *testing.T) {
	perform(t, func(s *scene) {
		s.terminate(s.c)
		late := s.create(s.b, s.c, s.a)
		s.shutDown(s.c)
		s.awaitStop(s.c)
		s.c.boot()
		_, has := s.c.status(late)
		s.check(has && s.c.stats().SetAside == 0, "c has set its replica aside")
	})
}

// Some nodes stop in turn, are started and confirmed behind a firewall, and take a write if they can. What the
// others have heard of them is just what they hear when a cluster is stopped one by one.
func TestStopIsNotCleanAfterPeersWereConfirmedBehindAFirewall(t *testing.T) {
	for _, test := range []struct {
		nodes, stopped int
		written        bool
	}{{3, 2, true}, {4, 2, false}, {4, 3, true}, {5, 2, false}, {5, 3, true}, {5, 4, true}} {
		enactAmong(t, test.nodes, func(s *scene) {
			stopped := slices.Concat(s.nodes[:2], s.nodes[3:])[:test.stopped]
			s.awaitSilence()
			s.stopInTurn(0, stopped...)
			s.firewall(s.c)
			for _, n := range s.nodes[3:] {
				if !slices.Contains(stopped, n) {
					s.cut(n, stopped...)
					s.mend(n, s.c)
				}
			}
			s.heal(stopped...)
			s.run(2 * time.Second)
			s.vouchFor(stopped...)
			s.check(s.written(s.db) == test.written, "the confirmed nodes do not behave as the test assumes")
			if s.terminate(s.c); test.written {
				s.expectUnfinished(s.c)
				s.check(s.plainFile(s.c) != s.db.tip, "c's file is level")
			} else {
				s.shutDown(s.c)
				s.awaitStop(s.c)
			}
		})
	}
}
