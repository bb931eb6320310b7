package multiraft

import (
	"errors"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/multiraft/loop"
	"github.com/flotilla-db/flotilla/internal/multiraft/loop/looptest"
	"github.com/flotilla-db/flotilla/internal/multiraft/wire"
)

// cell is a few engines on a perfect network, with group 1 on a, b and c. Package sim has the
// faults that come by chance.
type cell struct {
	t     *testing.T
	boots uint64
	// nodes are those that run, and cut those that hear nothing and are not heard.
	nodes map[string]*testNode
	cut   map[string]bool
	// observe is called after every round.
	observe func()
	// loaded is [Limits.Loaded] for the nodes that boot.
	loaded int
}

type testNode struct {
	*Engine
	looptest.Env
	cell *cell
	disk *disk.Mem
}

func (n *testNode) Send(to string, parts ...[]byte) {
	frame, err := wire.Decode(slices.Concat(parts...))
	n.cell.check(err)
	if other := n.cell.nodes[to]; other != nil && !n.cell.cut[to] && !n.cell.cut[n.name] {
		other.Post(func() { other.Receive(n.name, frame) })
	}
}

func newCell(t *testing.T) *cell {
	c := &cell{t: t, nodes: map[string]*testNode{}, cut: map[string]bool{}, observe: func() {}}
	config := Config{Name: "books"}
	for i, name := range []string{"a", "b", "c", "d", "e"} {
		if c.boot(name, disk.NewMem(nil)); i < 3 {
			config.Members = append(config.Members,
				Member{Replica: uint64(i + 1), Node: name, Incarnation: c.nodes[name].Incarnation()})
		}
	}
	for _, m := range slices.Backward(config.Members) {
		n := c.nodes[m.Node]
		c.check(c.await(func(done func(error)) { n.Found(1, config, nil, m.Node == "a", done) }))
		c.check(c.await(func(done func(error)) { n.Publish(1, done) }))
	}
	c.run(time.Second)
	return c
}

func (c *cell) check(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c *cell) boot(name string, mem *disk.Mem) {
	c.boots++
	n := &testNode{cell: c, disk: mem}
	limits := Limits{Log: 1 << 20, Segment: 32 << 10, Loaded: c.loaded}
	var err error
	n.Engine, err = OpenEngine(Options{Name: name, FS: mem, Limits: limits, Rand: looptest.Rand(c.boots)},
		n, looptest.Epoch)
	c.check(err)
	c.nodes[name] = n
}

func (c *cell) run(d time.Duration) {
	const pause = loop.Tick / 2
	for ; d > 0; d -= pause {
		for _, name := range slices.Sorted(maps.Keys(c.nodes)) {
			n := c.nodes[name]
			n.Advance(n.loop.Now()+pause, looptest.Epoch)
			n.Settle()
			n.Round()
			c.observe()
		}
	}
}

// await makes a call, and returns its answer.
func (c *cell) await(call func(done func(error))) error {
	unanswered := errors.New("no answer")
	answer := unanswered
	call(func(err error) { answer = err })
	for i := 0; i < 400 && answer == unanswered; i++ {
		c.run(loop.Tick)
	}
	return answer
}

// replica returns that of a node, or nil.
func (c *cell) replica(node string) *group { return c.nodes[node].groups[1] }

func (c *cell) place(leader string, nodes ...string) {
	c.t.Helper()
	c.check(c.await(func(done func(error)) { c.nodes[leader].Place(1, nodes, done) }))
}
