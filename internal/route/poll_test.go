package route

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/database"
)

var everyNode, theCell = []string{"a", "b", "c", "x"}, []string{"a", "b", "c"}

// tellCells gives a node the latest map.
func (w *world) tellCells(node string) {
	var losses uint64
	w.change(func() { losses = w.losses })
	w.nodes[node].SetCells(Cells{Losses: losses, Of: func(string) Cell { return Cell{Nodes: theCell, Stamp: losses + 1} }})
}

// audit is a node's janitor.
func (w *world) audit(node, name string) {
	n := w.nodes[node]
	n.NoteListed(func() map[string]uint64 {
		if r, err := w.Lookup(n.stopped, name); err == nil && slices.Contains(r.Nodes, node) {
			return map[string]uint64{name: r.Group}
		}
		return nil
	})
}

// greet has a node hear from all others, as one does that is in use.
func (w *world) greet(node string) {
	n := w.nodes[node]
	n.mu.Lock()
	for _, other := range everyNode {
		if other != node {
			n.inquire(n.contact(other), n.now())
		}
	}
	n.unlock()
	time.Sleep(3 * latency)
}

// evict drops a route as a full cache would.
func (w *world) evict(node, name string) {
	n := w.nodes[node]
	n.mu.Lock()
	defer n.unlock()
	n.forget(name)
}

// settleIn makes a world that has run for a while, and has had no call.
func (w *world) settleIn() {
	for _, node := range everyNode {
		w.tellCells(node)
		w.audit(node, "db")
		w.greet(node)
	}
	w.change(func() { w.lookups = 0 })
}

func (w *world) wantLookups(want int) {
	w.t.Helper()
	w.change(func() {
		if w.lookups != want {
			w.t.Errorf("the directory was asked %d times, want %d", w.lookups, want)
		}
	})
}

func TestAColdCallCostsOneRoundTripAndGoesStraightToTheLeader(t *testing.T) {
	for at, want := range map[string]time.Duration{"x": 4 * latency, "b": 4 * latency, "c": 2 * latency} {
		simulate(t, func(w *world) {
			w.elect("c")
			w.settleIn()
			time.Sleep(2 * freshFor) // the answers serve as an inquiry's
			began := time.Now()
			w.submit(at, "db", write).is(database.OK)
			if took := time.Since(began); took != want {
				t.Errorf("at %s it took %v, want %v", at, took, want)
			}
			w.wantLookups(0)
			if retries := w.nodes[at].count("retries"); retries != 0 {
				t.Errorf("at %s it was sent to %v wrong nodes", at, retries)
			}
		})
	}
}

func TestTheDirectoryIsAskedUnlessAWholeCellAgrees(t *testing.T) {
	for name, spoil := range map[string]func(*world){
		"a follower is silent":       func(w *world) { w.link("x", "b", swallowing) },
		"a follower is down":         func(w *world) { w.change(func() { w.nodes["b"].unfit = true }) },
		"the links have closed":      func(w *world) { time.Sleep(linkedFor) },
		"the leader has restarted":   func(w *world) { w.change(w.nodes["a"].boot); w.tellCells("a") },
		"the leader has forgotten":   func(w *world) { w.nodes["a"].Forget("db") },
		"its replica has left":       func(w *world) { w.nodes["a"].NoteGone(1, "db") },
		"a follower knows of a loss": func(w *world) { w.change(func() { w.losses++ }); w.tellCells("b") },
		"the caller knows of a loss": func(w *world) { w.change(func() { w.losses++ }); w.tellCells("x") },
		"all know of a loss": func(w *world) {
			w.change(func() { w.losses++ })
			for _, node := range everyNode {
				w.tellCells(node)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(w *world) {
				w.settleIn()
				spoil(w)
				began := time.Now()
				w.submit("x", "db", write).is(database.OK)
				if took := time.Since(began); took > pollWait+10*latency {
					t.Errorf("it took %v", took)
				}
				w.wantLookups(1)
			})
		})
	}
}

func TestANodeThatIgnoresAPollDelaysOnlyThatOne(t *testing.T) {
	simulate(t, func(w *world) {
		w.settleIn()
		w.link("x", "b", swallowing)
		w.submit("x", "db", write).is(database.OK)
		began := time.Now()
		if w.submit("x", "unknown", write).is(database.NoGroup); time.Since(began) != 0 {
			t.Errorf("the next name took %v", time.Since(began))
		}
	})
}

// succeed passes the name to a new group, and leaves the old one running without a tombstone.
func (w *world) succeed(group uint64, nodes ...string) {
	w.change(func() { w.create("db", group, nodes...) })
}

func TestNothingThatWasAskedBeforeANameWasForgottenGivesItARoute(t *testing.T) {
	for name, begin := range map[string]func(*world){
		"a poll": func(w *world) {
			w.submit("x", "db", read)
			time.Sleep(latency * 3 / 2) // the answers are on their way
		},
		"a lookup": func(w *world) {
			w.nodes["a"].Forget("db")
			w.submit("x", "db", read)
			time.Sleep(5 * latency)
		},
		"an audit": func(w *world) {
			go w.audit("a", "db")
			time.Sleep(5 * latency)
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(w *world) {
				w.settleIn()
				w.change(func() { w.lookupLag = 10 * latency })
				begin(w)
				w.succeed(2, "b")
				for _, node := range everyNode {
					w.nodes[node].Forget("db")
				}
				time.Sleep(20 * latency)
				w.submit("x", "db", write).is(database.OK)
				w.change(func() {
					if w.groups[2].applied["write"] != 1 {
						t.Error("the write went to the earlier group")
					}
				})
			})
		})
	}
}

// The name passes on in each of the three ways of poll.go, and the earlier groups go on running wherever they can. A node
// that is given up hears of nothing, and stays within reach. Only a route that was cached before may lead back.
func TestNoColdCallReachesAnEarlierGroupUnderRandomFaults(t *testing.T) {
	var polled float64
	for seed := range uint64(100) {
		simulate(t, func(w *world) {
			random := rand.New(rand.NewPCG(seed, 1))
			pick := func(from []string) string { return from[random.IntN(len(from))] }
			w.settleIn()
			current := uint64(1)
			var outcomes []outcome
			var since []uint64 // by call: the earliest group that may run it
			// warm has the nodes that may have an earlier route, which no poll is to blame for.
			warm := map[string]bool{}
			succeed := func(nodes ...string) {
				current++
				w.succeed(current, nodes...)
			}
			for range 300 {
				switch a, b := pick(everyNode), pick(everyNode); random.IntN(24) {
				case 0:
					w.link(a, b, linkState(random.IntN(3)))
				case 1, 2, 3:
					w.isolate(a, working)
					w.greet(a)
				case 4:
					w.change(func() { g := w.groups[1+random.Uint64N(current)]; g.leader = pick(g.nodes) })
				case 5:
					w.change(func() { w.lookupLag = time.Duration(random.IntN(30)) * latency })
				case 6, 7, 8, 9:
					go w.audit(a, "db")
				case 10, 11:
					w.tellCells(a)
				case 12, 13, 14:
					w.evict(a, "db")
				case 15:
					w.nodes[a].Forget("db")
					warm[a] = false
				case 16: // a tombstone
					w.change(func() { w.groups[current].deleted = true })
					succeed(theCell...)
				case 17: // a deletion without one
					succeed(theCell...)
					for _, node := range everyNode {
						w.nodes[node].Forget("db")
						warm[node] = false
					}
				case 18: // a rescue, of which one node of the cell has heard, and perhaps no other
					w.change(func() { w.losses++ })
					w.tellCells(pick(theCell))
					succeed(theCell...)
					for _, node := range everyNode {
						n := w.nodes[node]
						n.mu.Lock()
						warm[node] = n.names.get("db") != nil || len(n.lookups.byName) > 0
						n.unlock()
					}
				}
				at := pick(everyNode)
				c := database.Call{Body: fmt.Append(nil, len(outcomes)), Key: fmt.Sprint(len(outcomes))}
				if outcomes, since = append(outcomes, w.submit(at, "db", c)), append(since, current); warm[at] {
					since[len(since)-1] = 0
				}
				time.Sleep(time.Duration(random.IntN(12)) * latency / 2)
			}
			time.Sleep(time.Minute)
			for i, o := range outcomes {
				r, n := <-o.replies, w.applied(fmt.Sprint(i))
				if !isTrue(r, n, fmt.Sprint(i)) {
					t.Fatalf("seed %d: call %d: %v, applied %d times", seed, i, r.Status, n)
				}
				for id := uint64(1); id < since[i]; id++ {
					if w.groups[id].applied[fmt.Sprint(i)] > 0 {
						t.Fatalf("seed %d: call %d ran in group %d, when %d had the name", seed, i, id, since[i])
					}
				}
			}
			for _, n := range w.nodes {
				polled += n.count("polled")
			}
		})
	}
	if t.Log(polled, "polls gave a route"); polled < 100 {
		t.Error("too few to show anything")
	}
}

// isTrue judges the reply to a call that was applied so many times.
func isTrue(r database.Reply, applied int, body string) bool {
	switch r.Status {
	case database.OK:
		return applied == 1 && string(r.Body) == body
	case database.NotApplied:
		return applied == 0
	}
	return r.Status == database.Unknown && applied <= 1
}

// count returns one of the router's counters.
func (n *node) count(name string) float64 {
	families, _ := n.registry.Gather()
	for _, f := range families {
		if f.GetName() == "flotilla_route_"+name+"_total" {
			return f.Metric[0].Counter.GetValue()
		}
	}
	panic("no counter " + name)
}
