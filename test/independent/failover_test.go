package independent

import (
	"os"
	"time"
)

// These faults aim at what docs/guides/recover.md says needs no operator: calls that go around a cut
// link, databases that leave a slow disk, and nodes that catch up while the load goes on.

// rolling restarts each node in turn, as an upgrade does, and notes that nothing else failed.
func (s *storm) rolling(nodes []*node) {
	s.hold()
	from := s.rec.now()
	for _, n := range nodes {
		s.terminate(n)
		s.start(n)
		s.settle()
	}
	s.rec.add(&call{Kind: "rolling", Start: from, End: s.rec.now(), Outcome: ok})
}

// cutLink makes calls go through a third node, and then disturbs those that could carry them.
func (s *storm) cutLink(n []*node) {
	s.rec.event("cut", n[:2])
	s.net.cut(n[:1], n[1:2])
	s.hold()
	s.load.awaitWrites()
	s.pause(n[2:3])
	s.outage(s.kill, n[3:4])
	s.endure()
}

// stall freezes file systems, so that every write and sync hangs, and does something meanwhile.
func (s *storm) stall(nodes []*node, meanwhile func()) {
	s.rec.event("freeze", nodes)
	for _, n := range nodes {
		s.run("fsfreeze", "--freeze", n.disk)
		defer s.run("fsfreeze", "--unfreeze", n.disk)
	}
	s.frozenAt = s.rec.now()
	s.hold()
	meanwhile()
	s.rec.event("thaw", nodes)
}

// slow makes each sync of some nodes take 200 ms, and does something meanwhile.
func (s *storm) slow(nodes []*node, meanwhile func()) {
	s.rec.event("slow", nodes)
	for _, n := range nodes {
		s.must(os.WriteFile(n.slowFile(), nil, 0o644))
		defer os.Remove(n.slowFile())
	}
	s.hold()
	meanwhile()
	s.rec.event("quick", nodes)
}

// stayAway keeps a node away under load, and then starts it.
func (s *storm) stayAway(n *node, absence time.Duration) {
	s.kill(n)
	time.Sleep(absence)
	s.start(n)
	s.awaitPage("/readyz", n)
}

// interruptReturn stops a node that is far behind, and its suppliers, while it catches up.
func (s *storm) interruptReturn(n []*node) {
	s.stayAway(n[0], 75*time.Second) // longer than a log lasts at the month end's rate
	s.hold()
	s.outage(s.kill, n[1:2])
	s.hold()
	s.twice(s.powerOff, n[:1])
	s.hold()
	s.hold()
	s.outage(s.powerOff, n)
}
