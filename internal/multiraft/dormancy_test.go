package multiraft

import (
	"encoding/binary"
	"errors"
	"reflect"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/flotilla-db/flotilla/internal/multiraft/loop"
	"github.com/flotilla-db/flotilla/internal/multiraft/loop/looptest"
	"github.com/flotilla-db/flotilla/internal/multiraft/wire"
)

// lull makes every replica dormant.
func (c *cell) lull() {
	c.t.Helper()
	for _, n := range c.nodes {
		n.limits.Loaded = 0
	}
	c.run(12 * time.Second)
	for _, n := range c.nodes {
		if n.all.Len() > 0 {
			c.t.Fatalf("some are still loaded: %v", n.Engine)
		}
	}
}

func (c *cell) confirm(node string) error {
	return c.await(func(done func(error)) { c.nodes[node].Confirm(1, func(_ Config, err error) { done(err) }) })
}

func TestADormantReplicaDescribesItselfAsItDidLoaded(t *testing.T) {
	c := newCell(t)
	describe := func() (all []any) {
		for _, name := range []string{"a", "b", "c"} {
			n := c.nodes[name]
			status, _ := n.Status(1)
			committed, _ := n.Committed(1)
			s := n.Stats()
			all = append(all, status, committed, n.logEnds(), [...]int{s.Replicas, s.Leaders, s.Leaderless, s.AtRisk})
		}
		return all
	}
	loaded := describe()
	c.lull()
	if dormant := describe(); !reflect.DeepEqual(loaded, dormant) || c.replica("a") != nil {
		t.Errorf("loaded:\n%+v\ndormant:\n%+v", loaded, dormant)
	}
}

func TestADormantLeaderGoesOnInItsTerm(t *testing.T) {
	c := newCell(t)
	a := c.nodes["a"]
	before, _ := a.Status(1)
	for _, away := range []bool{false, true, true, false} {
		c.cut["c"] = away
		c.lull()
		c.check(c.confirm("a"))
		c.check(c.await(func(done func(error)) { a.Configure(1, func(s *Settings) { s.NotBefore++ }, done) }))
	}
	c.lull()
	if s, _ := c.nodes["c"].Status(1); s.Term != before.Term || s.Applied != before.Applied+4 || s.Leader != "a" {
		t.Errorf("%+v became %+v", before, s)
	}
}

func TestALateAnswerConfirmsNoReadOfALeaderThatHasResumed(t *testing.T) {
	c := newCell(t)
	a, first := c.nodes["a"], binary.LittleEndian.AppendUint64(nil, 1)
	var answers []*pb.Message
	for range 2 { // to the first check of the RawNode that was elected, and of one that has resumed
		c.check(c.confirm("a"))
		l := c.replica("a").lead
		answer := wire.NewMessage(pb.MsgHeartbeatResp, 2, 1, l.term)
		answer.Context = first
		l.tag(answer)
		answers = append(answers, answer)
		c.lull()
	}
	c.cut["a"] = true
	a.Confirm(1, func(Config, error) {})
	c.run(100 * time.Millisecond)
	g := c.replica("a")
	for _, answer := range answers {
		g.receiveRaft(a.peers.Get("b"), answer)
	}
	if c.run(100 * time.Millisecond); g.lead.checks.asked == 0 || g.lead.checks.confirmed != 0 {
		t.Errorf("checks: %+v", g.lead.checks)
	}
}

func TestDormantReplicasReplaceALeaderWithoutBeingAsked(t *testing.T) {
	const groups = 40
	c := crowdedCell(t, groups)
	c.lull()
	delete(c.nodes, "a")
	c.run(5 * time.Second)
	c.lull()
	b, d := c.nodes["b"].Stats(), c.nodes["c"].Stats()
	if b.Leaders+d.Leaders != groups || b.AtRisk+d.AtRisk != groups || b.Leaderless+d.Leaderless != 0 {
		t.Errorf("%+v\n%+v", b, d)
	}
}

func TestAStopNeedsEvidenceForDormantFilesToo(t *testing.T) {
	for cut, want := range map[bool]error{false: nil, true: ErrFilesBehind} {
		c := newCell(t)
		c.lull()
		b := c.nodes["b"]
		c.cut["b"] = cut
		c.check(c.await(func(done func(error)) { b.Shutdown(func() { done(nil) }) }))
		if err := b.Unfinished(); !errors.Is(err, want) || !cut && b.all.Len() > 0 {
			t.Errorf("cut off: %v; the stop has loaded %d, and ends with %v", cut, b.all.Len(), err)
		}
	}
}

// dormantFiles returns a cell whose group has been written twice, and the name of b's file.
func dormantFiles(t *testing.T) (c *cell, file string) {
	return dormantAfter(t, wholePages, "credit") // whole, and then here and there
}

var wholePages = strings.Repeat("debit", 2500)

func dormantAfter(t *testing.T, writes ...string) (c *cell, file string) {
	c = newCell(t)
	for _, text := range writes {
		c.check(c.await(func(done func(error)) {
			c.nodes["a"].Lead(1, nil, func(p *Proposer, err error) {
				c.check(err)
				for at := range int64(40) {
					_, err = p.Head().WriteAt([]byte(text), at*12_500)
					c.check(err)
				}
				p.Commit(p.Head().Seal(), done)
				p.Release()
			})
		}))
		c.run(10 * time.Second)
		c.lull()
	}
	for _, name := range c.nodes["b"].disk.Files() {
		if strings.HasSuffix(name, "books.db") {
			file = name
		}
	}
	return c, file
}

func TestAStopLoadsOnlyTheDormantFilesThatAreInDoubt(t *testing.T) {
	for removed, want := range map[bool]error{false: nil, true: ErrFilesBehind} {
		c, file := dormantAfter(t, wholePages)
		b := c.nodes["b"]
		if removed {
			c.check(b.disk.RemoveAll(file))
		}
		c.check(c.await(func(done func(error)) { b.Shutdown(func() { done(nil) }) }))
		if err := b.Unfinished(); !errors.Is(err, want) || !removed && b.all.Len() > 0 {
			t.Errorf("removed: %v; the stop has loaded %d, and ends with %v", removed, b.all.Len(), err)
		}
	}
}

// No job of b ends, so its stop waits for a file. Each look at the replicas shows by setting told anew.
func TestAStopThatOnlyReadsFilesSeldomLooksAtItsReplicas(t *testing.T) {
	c, _ := dormantAfter(t, wholePages)
	b := c.nodes["b"]
	tick := func() {
		b.Advance(b.loop.Now()+loop.Tick, looptest.Epoch)
		b.Round()
	}
	untilALook := func() (waited time.Duration) {
		for b.stop.told = false; !b.stop.told && waited < time.Minute; waited += loop.Tick {
			tick()
		}
		tick() // since a look that has news goes no further
		return waited
	}
	b.Shutdown(func() {})
	for range 2 * commitWait / loop.Tick {
		tick()
	}
	if untilALook(); !b.files.Checking() {
		t.Fatal("it waits for no file")
	}
	if waited := untilALook(); waited < 10*loop.Tick || waited > 2*time.Second {
		t.Errorf("it looks again after %v", waited)
	}
}

func TestADormantFileIsFolded(t *testing.T) {
	c, _ := dormantFiles(t)
	b, stopping := c.nodes["b"], c.nodes["c"]
	if b.Stats().Unfolded+stopping.Stats().Unfolded != 2 {
		t.Fatal("the files are plain already")
	}
	c.check(c.await(func(done func(error)) { stopping.Shutdown(func() { done(stopping.Unfinished()) }) }))
	c.run(31 * time.Minute)
	for _, n := range []*testNode{b, stopping} {
		if s := n.Stats(); s.Unfolded != 0 || s.HotBytes != 0 {
			t.Errorf("%s has %d files with %d bytes beside them", n.name, s.Unfolded, s.HotBytes)
		}
	}
}

func TestRotInADormantFileIsFound(t *testing.T) {
	c, file := dormantFiles(t)
	c.run(31 * time.Minute)
	b := c.nodes["b"]
	c.check(b.disk.FlipBit(file, 999))
	if c.run(time.Minute); b.Stats().DamageFound != 1 || b.Stats().Damaged != 0 {
		t.Errorf("it was not found and repaired: %v", b.Engine)
	}
}

func TestAStartMissesTheFileOfAReplicaThatItDoesNotLoad(t *testing.T) {
	c, file := dormantFiles(t)
	mem := c.nodes["b"].disk.Clone()
	c.check(mem.RemoveAll(file))
	c.loaded = -1
	c.boot("b", mem)
	b, missed := c.nodes["b"], false
	if b.Stats().Dormant != 1 {
		t.Fatal("it was loaded")
	}
	c.observe = func() { missed = missed || b.Stats().Damaged == 1 }
	if c.run(12 * time.Second); !missed {
		t.Errorf("it passes for sound: %v", b.Engine)
	}
}
