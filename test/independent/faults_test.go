package independent

import (
	"encoding/json"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// A fault leaves every member running and connected. It stays within docs/reference/guarantees.md: only
// one disk at a time forgets, and a rollback has a witness that answers.
type fault struct {
	name      string
	needsRoot bool
	inflict   func(s *storm, n []*node) // n is the members, shuffled
}

const shortFaults = "kill,pause,one-way,rollback,partition,power-all,wipe-and-vote,term,replace"

var faults = []fault{
	{"kill", false, func(s *storm, n []*node) { s.outage(s.kill, n[:1]) }},
	{"kill-two", false, func(s *storm, n []*node) { s.outage(s.kill, n[:2]) }},
	{"kill-all", false, func(s *storm, n []*node) { s.twice(s.kill, n) }},
	{"term", false, func(s *storm, n []*node) { s.outage(s.terminate, n[:1]) }},
	{"term-all", false, func(s *storm, n []*node) { s.outage(s.terminate, n) }},
	{"term-while-cut", false, func(s *storm, n []*node) {
		s.net.cut(n[:1], n[1:])
		s.blink()
		s.signal(syscall.SIGTERM, n[0])
		s.expectExit(n[0], 75, "SIGTERM behind a cut")
		s.hold()
		s.start(n[0])
		s.heal()
	}},
	{"pause", false, func(s *storm, n []*node) { s.pause(n[:1]) }},
	{"pause-two", false, func(s *storm, n []*node) { s.pause(n[:2]) }},
	{"wake-alone", false, func(s *storm, n []*node) { // a deposed leader that nobody can tell
		s.net.cut(n[:1], n[1:])
		s.pause(n[:1])
		s.endure()
	}},
	{"isolate", false, (*storm).isolate},
	{"partition", false, func(s *storm, n []*node) { s.net.cut(n[:2], n[2:]); s.endure() }},
	{"bridge", false, func(s *storm, n []*node) { s.net.cut(n[:2], n[3:]); s.endure() }},
	{"one-way", false, func(s *storm, n []*node) { s.net.mute(n[1:], n[:1]); s.endure() }},
	{"other-way", false, func(s *storm, n []*node) { s.net.mute(n[:1], n[1:]); s.endure() }},
	// These last until every ledger has taken a write in spite of them.
	{"stay-dead", false, func(s *storm, n []*node) {
		s.kill(n[0])
		s.load.awaitWrites()
		s.start(n[0])
	}},
	{"stay-deaf", false, func(s *storm, n []*node) { s.net.mute(n[1:], n[:1]); s.overcome() }},
	{"stay-mute", false, func(s *storm, n []*node) { s.net.mute(n[:1], n[1:]); s.overcome() }},
	{"stay-half-cut", false, func(s *storm, n []*node) { s.net.cut(n[:1], n[3:]); s.overcome() }},
	{"flap", false, func(s *storm, _ []*node) {
		for range 8 {
			n := s.shuffled()
			s.net.mute(n[:2], n[1:4])
			s.blink()
			s.heal()
		}
	}},
	{"wipe", false, func(s *storm, n []*node) { s.kill(n[0]); s.wipe(n[0]); s.start(n[0]) }},
	{"wipe-and-kill", false, func(s *storm, n []*node) { s.wipeAnd(s.kill, n) }},
	{"wipe-and-vote", false, func(s *storm, n []*node) { s.temptToVote(n, s.wipe, nil) }},
	{"wipe-alone", false, func(s *storm, n []*node) {
		s.temptToVote(n, func(n *node) { s.wipe(n); s.runAlone(n) }, s.kill)
	}},
	{"rollback", false, func(s *storm, n []*node) {
		s.backUp(n[0])
		s.hold()
		s.kill(n[0])
		s.restore(n[0])
		s.start(n[0])
	}},
	{"rollback-and-vote", false, func(s *storm, n []*node) {
		s.backUp(n[0])
		s.hold()
		s.temptToVote(n, s.restore, nil)
	}},
	{"rollback-witnesses-restart", false, func(s *storm, n []*node) {
		s.backUp(n[0])
		s.hold()
		s.temptToVote(n, s.restore, s.kill)
	}},
	{"rollback-unwitnessed-at-first", false, func(s *storm, n []*node) {
		s.backUp(n[0])
		s.hold()
		s.temptToVote(n, func(n *node) { s.restore(n); s.runAlone(n); s.runAlone(n) }, nil)
	}},
	{"rollback-past-wipe", false, func(s *storm, n []*node) { // an identity that was given up
		s.backUp(n[0])
		s.kill(n[0])
		s.wipe(n[0])
		s.start(n[0])
		s.settle()
		s.temptToVote(n, s.restore, s.kill)
	}},
	{"rot-files", false, func(s *storm, n []*node) {
		defer s.excuseDamage(s.rec.now())
		s.terminate(n[0])
		s.rot(n[0], func(path string) bool {
			return strings.HasPrefix(filepath.Base(path), ledgerPrefix) &&
				filepath.Ext(path) == ".db"
		})
		s.start(n[0])
		s.hold()
		s.load.awaitIdentical()
	}},
	{"rot-log", false, func(s *storm, n []*node) {
		s.kill(n[0])
		s.rot(n[0], func(path string) bool { return filepath.Base(filepath.Dir(path)) == "log" })
		s.start(n[0])
	}},
	{"lose-log", false, func(s *storm, n []*node) { s.loseDirectory(n[0], "log") }},
	{"lose-files", false, func(s *storm, n []*node) { s.loseDirectory(n[0], "db") }},
	{"old-files", false, func(s *storm, n []*node) { s.restoreDirectory(n[0], "db") }},
	{"old-log", false, func(s *storm, n []*node) { s.restoreDirectory(n[0], "log") }},
	{"replace", false, func(s *storm, _ []*node) { s.grow(); s.retire(s.leaver(), func() {}) }},
	{"replace-and-kill", false, func(s *storm, n []*node) {
		s.grow()
		s.outage(s.kill, n[:1])
		s.settle()
		s.retire(s.leaver(), func() { s.outage(s.kill, s.shuffled()[:2]) })
	}},
	{"fill-and-drain", false, func(s *storm, others []*node) { // unlike replace, moves half a share
		n := s.grow()
		s.await(n.name+" to get half its share", func() bool {
			return 2*s.load.nodeState(n).Replicas > s.load.nodeState(others[0]).Replicas
		})
		s.retire(n, func() { s.blink(); s.outage(s.kill, others[:1]) })
	}},
	{"drain-and-restart", false, func(s *storm, _ []*node) {
		n := s.grow()
		s.retire(n, func() { s.outage(s.kill, []*node{n}) })
	}},
	{"drain-self-and-restart", false, func(s *storm, others []*node) {
		n := s.grow()
		s.outage(s.kill, others[:1])
		s.settle()
		s.drain(s.load.at(n), n)
		s.kill(n, others[1])
		s.hold()
		s.load.nodeState(n) // for the record
		s.start(n, others[1])
		s.removeDrained(n)
	}},
	{"replace-dead", false, (*storm).replaceDead},
	{"clients-vanish", false, (*storm).vanish},
	{"power-one", true, func(s *storm, n []*node) { s.twice(s.powerOff, n[:1]) }},
	{"power-all", true, func(s *storm, n []*node) { s.twice(s.powerOff, n) }},
	{"power-then-minority", true, func(s *storm, n []*node) { // each sync counts, not just one
		s.net.cut(n[:2], n[2:])
		s.hold()
		s.powerOff(n...)
		s.heal()
		s.start(n[:3]...)
		s.hold()
		s.hold()
		s.start(n[3:]...)
	}},
	{"power-after-term", true, func(s *storm, n []*node) {
		s.terminate(n...)
		s.outage(s.powerOff, n)
	}},
	{"revoke-and-power", true, (*storm).revokeAndPowerOff},
	{"wipe-and-power", true, func(s *storm, n []*node) { s.wipeAnd(s.powerOff, n) }},
	{"failed-sync", true, func(s *storm, n []*node) {
		n[0].process.Load().doomed.Store(true)
		s.unplug(n[0])
		s.expectExit(n[0], 1, "its disk failed")
		s.replug(n[0])
		s.start(n[0])
	}},
	{"full-disks", true, (*storm).fillDisks},
	{"rolling", false, (*storm).rolling},
	{"cut-link", false, (*storm).cutLink},
	{"slow-disk", false, func(s *storm, n []*node) { s.slow(n[:1], s.load.awaitWrites) }},
	{"slow-and-power", true, func(s *storm, n []*node) {
		s.slow(n[:3], func() { s.outage(s.powerOff, n) })
	}},
	{"stall-disk", true, func(s *storm, n []*node) { s.stall(n[:1], s.load.awaitWrites) }},
	{"stall-and-kill", true, func(s *storm, n []*node) {
		s.stall(n[:1], func() { s.outage(s.kill, n[1:2]) })
	}},
	{"stall-all", true, func(s *storm, n []*node) { s.stall(n, func() {}) }},
	{"away", false, func(s *storm, n []*node) { s.stayAway(n[0], 30*time.Second) }},
	{"away-and-interrupted", true, (*storm).interruptReturn},
	{"stall-majority", true, (*storm).stallMajority},
	{"power-torn", true, func(s *storm, n []*node) {
		s.twice(s.tearAndPowerOff, n)
		s.settle()
		s.slow(n, func() { s.outage(s.tearAndPowerOff, n) }) // so that the logs have a tail to tear
	}},
	{"power-in-turn", true, (*storm).powerOffInTurn},
	{"churn", false, (*storm).churn},
	{"ghost", false, (*storm).ghost},
	{"join-and-cut", false, (*storm).joinAndCut},
	{"drain-and-wipe", false, func(s *storm, _ []*node) {
		n := s.grow()
		s.hold()
		s.retire(n, func() { s.kill(n); s.wipe(n); s.start(n) })
	}},
	{"drain-and-power", true, func(s *storm, _ []*node) { // of a node with its full share
		n := s.nodes()[3]
		s.grow()
		s.retire(n, func() { s.hold(); s.twice(s.tearAndPowerOff, s.nodes()); s.hold() })
	}},
}

// A storm inflicts faults. The seed decides their order, victims and lengths.
type storm struct {
	*cluster
	load *load
	rand *rand.Rand

	frozenAt time.Duration // when the latest stall had reached all of its disks
}

func (s *storm) shuffled() []*node {
	n := s.nodes()
	s.rand.Shuffle(len(n), func(i, j int) { n[i], n[j] = n[j], n[i] })
	return n
}

// hold outlasts an election; blink ends somewhere inside one.
func (s *storm) hold()  { time.Sleep(time.Duration(1800+s.rand.IntN(1200)) * time.Millisecond) }
func (s *storm) blink() { time.Sleep(time.Duration(s.rand.IntN(1500)) * time.Millisecond) }

func (s *storm) heal() {
	s.rec.event("heal", nil)
	s.net.heal(s.rand.IntN(2) == 0)
}

func (s *storm) endure() { s.hold(); s.heal() }

func (s *storm) overcome() { s.hold(); s.load.awaitWrites(); s.heal() }

// isolate cuts a node off from all others, and notes when it could therefore answer nothing.
func (s *storm) isolate(n []*node) {
	s.net.cut(n[:1], n[1:])
	from := s.rec.now()
	s.hold()
	s.rec.add(&call{Kind: "isolated", Node: n[0].name, Start: from, End: s.rec.now(), Outcome: ok})
	s.heal()
}

func (s *storm) pause(n []*node) {
	s.signal(syscall.SIGSTOP, n...)
	s.hold()
	s.signal(syscall.SIGCONT, n...)
}

func (s *storm) outage(stop func(...*node), n []*node) {
	stop(n...)
	s.hold()
	s.start(n...)
}

// twice stops nodes, and stops them again while they recover.
func (s *storm) twice(stop func(...*node), n []*node) {
	stop(n...)
	s.start(n...)
	s.blink()
	stop(n...)
	s.start(n...)
}

// wipeAnd stops the whole cluster while one node is being rebuilt.
func (s *storm) wipeAnd(stop func(...*node), n []*node) {
	s.kill(n[0])
	s.wipe(n[0])
	s.start(n[0])
	s.blink()
	s.twice(stop, n)
	s.confirmCellIfAsked(n...)
}

// temptToVote lets two nodes fall behind, and then leaves them alone with a third that forgot.
// Were it to vote, they would be a majority that lacks acknowledged writes.
func (s *storm) temptToVote(n []*node, forget func(*node), restartStale func(...*node)) {
	forgetful, stale, current := n[0], n[1:3], n[3:]
	s.net.cut(stale, append([]*node{forgetful}, current...))
	s.hold()
	s.hold()
	s.kill(append([]*node{forgetful}, current...)...)
	if restartStale != nil {
		restartStale(stale...)
	}
	s.net.heal(true)
	if restartStale != nil {
		s.start(stale...)
		s.awaitPage("/healthz", stale...)
		s.hold()
	}
	forget(forgetful)
	s.start(forgetful)
	s.hold()
	s.hold()
	s.start(current...)
	s.confirmCellIfAsked(current...)
}

// runAlone lets a stopped node run for a while where it can reach nobody.
func (s *storm) runAlone(n *node) {
	s.net.cut([]*node{n}, s.nodes())
	s.start(n)
	s.hold()
	s.kill(n)
	s.net.heal(true)
}

// damage changes one directory of a node, and leaves the rest as it was.
func (s *storm) damage(n *node, name string, change func(dir string)) {
	defer s.excuseDamage(s.rec.now())
	s.terminate(n)
	s.changeDisk(n, "damage "+name, func() { change(filepath.Join(n.data(), name)) })
	s.start(n)
	s.hold()
	if name == "db" { // damage to a file is only found when it is read
		var verifies errgroup.Group
		verifies.SetLimit(32)
		for db := range s.load.list() {
			verifies.Go(func() error { s.load.verify(db); return nil })
		}
		verifies.Wait()
		s.load.awaitIdentical()
	}
}

// excuseDamage notes that from then until now a replica had a reason to differ from the others.
func (s *storm) excuseDamage(from time.Duration) {
	s.rec.add(&call{Kind: "damaged", Start: from, End: s.rec.now(), Outcome: ok})
}

func (s *storm) loseDirectory(n *node, name string) {
	s.damage(n, name, func(dir string) { s.must(os.RemoveAll(dir)) })
}

func (s *storm) restoreDirectory(n *node, name string) {
	s.backUp(n)
	s.hold()
	s.damage(n, name, func(dir string) {
		s.must(os.RemoveAll(dir))
		s.run("mv", filepath.Join(n.disk+".copy", name), dir)
		s.must(os.RemoveAll(n.disk + ".copy"))
	})
}

// rot flips bits in the files that match.
func (s *storm) rot(n *node, match func(path string) bool) {
	s.changeDisk(n, "rot", func() {
		r := rand.New(rand.NewPCG(s.rand.Uint64(), 0))
		s.must(filepath.WalkDir(n.data(), func(path string, d fs.DirEntry, err error) error {
			if err != nil || d.IsDir() || !match(path) {
				return err
			}
			content, err := os.ReadFile(path)
			if err != nil || len(content) == 0 {
				return err
			}
			content[r.IntN(len(content))] ^= 1 << r.IntN(8)
			return os.WriteFile(path, content, 0)
		}))
	})
}

// grow adds a node, and waits until replicas have begun to move to it.
func (s *storm) grow() *node {
	n := s.join()
	s.await(n.name+" to get replicas", func() bool { return s.load.nodeState(n).Replicas >= 5 })
	s.settle()
	return n
}

// leaver chooses a node to remove. The first three stay, so that every command line names a
// member; all five do under the benchmark, whose list of URLs is fixed, or if draining takes long.
func (s *storm) leaver() *node {
	stay := s.nodes()[:3]
	if *monthEnd != "" || *firmCount > 1000 {
		stay = s.nodes()[:founders]
	}
	return slices.DeleteFunc(s.shuffled(), func(n *node) bool {
		return slices.Contains(stay, n)
	})[0]
}

// retire drains and removes a node, and does something else while it drains.
func (s *storm) retire(n *node, meanwhile func()) {
	s.drain(s.load.client, n)
	meanwhile()
	s.removeDrained(n)
}

func (s *storm) drain(via *client, n *node) {
	s.rec.event("drain", []*node{n})
	s.await(n.name+" to start draining", func() bool {
		return via.admin("POST", "/v1/nodes/"+n.name+"/drain", nil).Outcome == ok
	})
}

func (s *storm) removeDrained(n *node) {
	s.await(n.name+" to be drained", func() bool { return s.load.nodeState(n).State == "drained" })
	s.await(n.name+" to purge its precautions", func() bool { return s.purgePrecautions(n) })
	n.process.Load().doomed.Store(true)
	s.remove(n)
	s.expectExit(n, 0, "its removal")
}

// purgePrecautions does as docs/reference/failures.md says with the copies that a late return from an outage
// may leave, and reports whether there were none. Any other copy still keeps its node from being removed.
func (s *storm) purgePrecautions(n *node) (none bool) {
	var list struct {
		Copies []struct{ Node, ID, Reason string }
		Silent []string
	}
	c := s.load.admin("GET", "/v1/set-aside", nil)
	none = c.Outcome == ok && json.Unmarshal([]byte(c.Received), &list) == nil &&
		!slices.Contains(list.Silent, n.name)
	for _, kept := range list.Copies {
		if kept.Node == n.name && strings.HasPrefix(kept.Reason, "its group went on without its last writes") {
			s.t.Logf("purging %s on %s", kept.ID, n.name)
			s.load.admin("DELETE", "/v1/set-aside/"+n.name+"/"+kept.ID, nil)
			none = false
		}
	}
	return none
}

func (s *storm) remove(n *node) {
	s.forget(n)
	s.rec.event("remove", []*node{n})
	s.await(n.name+" to be removed", func() bool {
		c := s.load.admin("DELETE", "/v1/nodes/"+n.name, nil)
		return c.Outcome == ok || c.Code == "NOT_FOUND"
	})
}

// replaceDead removes a dead node, whose machine then boots again with its old disk.
func (s *storm) replaceDead([]*node) {
	s.grow()
	n := s.leaver()
	s.kill(n)
	s.remove(n)
	s.settle()
	s.start(n)
	n.process.Load().doomed.Store(true)
	s.hold()
	s.kill(n)
}

// vanish has clients die one after another inside transactions on the busiest ledger, which
// keeps its other writers waiting for longer than their timeout.
func (s *storm) vanish([]*node) {
	for range 2 {
		s.load.running.Go(func() {
			txn := &stream{load: s.load, db: s.load.ledgers[0]}
			if _, open := txn.step(execute("BEGIN")); open {
				txn.step(execute(readHead))
			}
		})
	}
	time.Sleep(15 * time.Second)
}

// revokeAndPowerOff cuts all power as soon as a create, a revocation and a delete are acknowledged.
func (s *storm) revokeAndPowerOff(n []*node) {
	id := s.load.lastID.Add(1)
	kept, gone := fmt.Sprint(namePrefix, "kept-", id), fmt.Sprint(namePrefix, "gone-", id)
	insist := func(method, db, verb string, body []byte, already string) {
		s.await(method+" "+db+verb, func() bool {
			c := s.load.admin(method, "/v1/databases/"+db+verb, body)
			return c.Outcome == ok || c.Code == already
		})
	}
	insist("PUT", gone, unmigrated, s.load.names.seed, "ALREADY_EXISTS")
	insist("PUT", kept, unmigrated, s.load.names.seed, "ALREADY_EXISTS")
	token := s.issue(kept)
	insist("DELETE", gone, "", nil, "NOT_FOUND")
	insist("POST", kept, "/revoke", nil, "")
	s.powerOff(n...)
	s.start(n...)
	for _, try := range [][3]string{{kept, token, "UNAUTHORIZED"},
		{kept, s.admin, ""}, {gone, s.admin, "NOT_FOUND"}} {
		var c *call
		s.await(try[0]+" to answer", func() bool {
			c = &call{DB: try[0]}
			s.load.pipeline(c, try[1], "", "", execute("SELECT now FROM mark"), closeStream)
			return c.Outcome != unknown && c.Code != "NOT_APPLIED" && c.Code != "UNSENT"
		})
		if c.Code != try[2] {
			s.t.Errorf("VIOLATION after a power loss %s answers %s, not %q",
				c.DB, c.Received, try[2])
		}
	}
}

func (s *storm) fillDisks(n []*node) {
	n = n[:1+s.rand.IntN(len(n))]
	s.rec.event("fill", n)
	for _, n := range n {
		f, err := os.Create(filepath.Join(n.disk, "ballast"))
		s.must(err)
		for size, step := int64(0), int64(1<<30); step >= 4096; {
			if unix.Fallocate(int(f.Fd()), 0, size, step) == nil {
				size += step
			} else {
				step /= 4
			}
		}
		f.Close()
	}
	s.hold()
	s.hold()
	for _, db := range s.load.ledgers {
		s.await(db.name+" to answer a read on a full disk", func() bool {
			return s.load.tryRead(db)
		})
	}
	for _, n := range n {
		s.must(os.Remove(filepath.Join(n.disk, "ballast")))
	}
}
