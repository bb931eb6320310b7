package route

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/database"
)

// All times here are the fake clock's.

func TestCallFindsTheLeaderFromAnyNodeAndRemembersIt(t *testing.T) {
	simulate(t, func(w *world) {
		w.elect("c")
		for range 3 {
			for at := range w.nodes {
				r := w.submit(at, "db", write).is(database.OK)
				if r.Leader != "c" || string(r.Body) != "write" {
					w.t.Fatalf("%+v", r)
				}
			}
		}
		if w.applied("write") != 12 || w.nodes["a"].calls != 4 || w.lookups != 4 {
			w.t.Fatalf("%d misdirected, %d lookups", w.nodes["a"].calls, w.lookups)
		}
	})
}

func TestCallWaitsOutAnElection(t *testing.T) {
	simulate(t, func(w *world) {
		w.submit("x", "db", read).is(database.OK)
		w.isolate("a", refusing)
		o := w.submit("x", "db", write)
		time.Sleep(time.Second)
		w.elect("c")
		elected := time.Now()
		o.is(database.OK)
		if late := time.Since(elected); late > 2*maxPause || w.applied("write") != 1 {
			w.t.Fatalf("answered %v after the election", late)
		}
	})
}

func TestCallsToALeaderlessGroupShareOneSearch(t *testing.T) {
	simulate(t, func(w *world) {
		w.submit("x", "db", read).is(database.OK)
		w.isolate("a", refusing)
		var waiting []outcome
		for range 500 {
			waiting = append(waiting, w.submit("x", "db", write))
			time.Sleep(latency)
		}
		w.change(func() {
			if asked := w.nodes["b"].calls; asked > 30 || w.lookups > 1 {
				w.t.Errorf("a follower was asked %d times, the directory %d", asked, w.lookups)
			}
		})
		w.elect("c")
		elected := time.Now()
		for _, o := range waiting {
			o.is(database.OK)
		}
		if late := time.Since(elected); late > 2*maxPause {
			w.t.Fatalf("the last was answered %v after the election", late)
		}
	})
}

func TestRouteIsLookedUpAgainIfNoneOfItsNodesAnswers(t *testing.T) {
	simulate(t, func(w *world) {
		w.submit("x", "db", read).is(database.OK)
		w.isolate("x", refusing)
		w.change(func() { w.create("db", 1, "x") })
		w.submit("x", "db", write).is(database.OK)
	})
}

func TestCallIsRefusedIfNoLeaderAppears(t *testing.T) {
	simulate(t, func(w *world) {
		w.elect("")
		w.submit("x", "db", write).is(database.NotApplied)
	})
}

func TestUnansweredCall(t *testing.T) {
	losses := map[string]func(w *world){
		"killed": func(w *world) { w.isolate("a", refusing); w.elect("b") },
		"silent": func(w *world) { w.isolate("a", swallowing); w.elect("b") },
		"restarted unnoticed": func(w *world) {
			w.isolate("a", swallowing)
			w.change(func() { w.nodes["a"].delay = 0; w.nodes["a"].boot() })
			w.isolate("a", working)
		},
	}
	for name, lose := range losses {
		for _, c := range []struct {
			call    database.Call
			want    database.Status
			applied int
		}{{write, database.Unknown, 1}, {keyed, database.OK, 1}, {read, database.OK, 0}} {
			t.Run(name+"/"+string(c.call.Body), func(t *testing.T) {
				simulate(t, func(w *world) {
					began, o := time.Now(), w.strand(c.call)
					lose(w)
					o.is(c.want)
					n := w.applied(string(c.call.Body))
					if n != c.applied || time.Since(began) > patience {
						w.t.Fatalf("applied %d times, after %v", n, time.Since(began))
					}
				})
			})
		}
	}
}

func TestALoneCommitIsRepeatedAtTheNextLeader(t *testing.T) {
	// A version, an empty session, a transaction that may write, and a signature.
	baton := append([]byte{2, 0, 0, 0, 0, 2, 0, 2, 0}, make([]byte, 16)...)
	for sql, want := range map[string]database.Status{
		"COMMIT": database.OK, "DELETE FROM t": database.Unknown,
	} {
		simulate(t, func(w *world) {
			o := w.strand(database.Call{Body: fmt.Appendf(nil,
				`{"baton":%q,"requests":[{"type":"execute","stmt":{"sql":%q}}]}`,
				base64.RawURLEncoding.EncodeToString(baton), sql)})
			w.change(func() {
				w.nodes["b"].script = func(database.Call) database.Reply {
					return database.Reply{Recorded: true}
				}
			})
			w.isolate("a", refusing)
			o.is(want)
		})
	}
}

func TestOnlyAStoredResultEndsDoubt(t *testing.T) {
	for status := range database.Unauthorized + 1 {
		t.Run(status.String(), func(t *testing.T) {
			simulate(t, func(w *world) {
				o := w.strand(keyed)
				w.change(func() {
					w.nodes["b"].script = func(database.Call) database.Reply {
						return database.Reply{Status: status}
					}
				})
				w.isolate("a", refusing)
				o.is(database.Unknown)
			})
		})
	}
}

func TestReadNeverEndsUnknown(t *testing.T) {
	simulate(t, func(w *world) {
		o := w.strand(read)
		w.isolate("a", refusing)
		o.is(database.NotApplied)
	})
}

func TestKeyIsNotTrustedBeyondItsLife(t *testing.T) {
	simulate(t, func(w *world) {
		w.nodes["x"].keyTrust = 500 * time.Millisecond
		o := w.strand(keyed)
		w.isolate("a", refusing)
		time.Sleep(time.Second)
		w.change(func() { clear(w.groups[1].keys) })
		w.elect("b")
		o.is(database.Unknown)
	})
}

func TestKeyIsNotTrustedInANewDatabaseOfTheSameName(t *testing.T) {
	simulate(t, func(w *world) {
		o := w.strand(keyed)
		w.change(func() { w.groups[1].deleted = true; w.create("db", 2, "b", "c") })
		w.isolate("a", refusing)
		o.is(database.Unknown)
		if w.applied("keyed") != 1 {
			w.t.Fatal("applied in both databases")
		}
	})
}

func TestLongCallAtALiveLeaderIsLeftToFinish(t *testing.T) {
	simulate(t, func(w *world) {
		w.strand(keyed).is(database.OK)
		if w.nodes["a"].calls != 1 {
			w.t.Fatal("it was sent again")
		}
	})
}

func TestLongCallAtADeposedLeaderIsRunAgain(t *testing.T) {
	for _, at := range []string{"x", "a"} {
		simulate(t, func(w *world) {
			w.submit(at, "db", read).is(database.OK)
			w.change(func() { w.nodes["a"].delay = 2 * patience })
			w.elect("c")
			if w.submit(at, "db", write).is(database.OK); w.applied("write") != 1 {
				w.t.Fatal("it was not applied once")
			}
		})
	}
}

func TestWriteIsNotRiskedOnANodeThatHasNotAnsweredLately(t *testing.T) {
	simulate(t, func(w *world) {
		w.submit("x", "db", read).is(database.OK)
		w.isolate("a", swallowing)
		time.Sleep(freshFor)
		w.elect("b")
		w.submit("x", "db", write).is(database.OK)
	})
}

func TestWritesAreHeldBackSoonAfterANodeFallsSilent(t *testing.T) {
	simulate(t, func(w *world) {
		w.submit("x", "db", read).is(database.OK)
		w.isolate("a", swallowing)
		lost := w.submit("x", "db", write)
		time.Sleep(suspectAfter)
		held := w.submit("x", "db", write)
		time.Sleep(freshFor)
		w.elect("b")
		held.is(database.OK)
		lost.is(database.Unknown)
	})
}

func TestCallsLeaveANodeThatAnswersButIsStuck(t *testing.T) {
	simulate(t, func(w *world) {
		began, o := time.Now(), w.strand(keyed)
		w.change(func() { w.nodes["a"].unfit = true })
		w.elect("b")
		w.submit("x", "db", write).is(database.OK)
		if o.is(database.OK); time.Since(began) > freshFor {
			w.t.Fatal("the keyed call was left waiting")
		}
	})
}

// It cannot be repeated, and hangs in a read for as long as the node's disk does.
func TestAWriteAtANodeThatStaysStuckEndsUnknown(t *testing.T) {
	simulate(t, func(w *world) {
		began, o := time.Now(), w.strand(write)
		w.change(func() { w.nodes["a"].unfit = true })
		o.is(database.Unknown)
		if took := time.Since(began); took < unfitFor-freshFor || took > unfitFor+freshFor {
			w.t.Fatalf("it was given up after %v", took)
		}
	})
}

func TestCallsGoAroundACutLink(t *testing.T) {
	for _, at := range []string{"x", "b"} {
		for _, cut := range []linkState{refusing, swallowing} {
			simulate(t, func(w *world) {
				w.link(at, "a", cut)
				for range 20 {
					if r := w.submit(at, "db", write).is(database.OK); r.Leader != "a" {
						w.t.Fatalf("%+v", r)
					}
				}
				detours := w.nodes["b"].calls + w.nodes["c"].calls
				if w.applied("write") != 20 || detours > 6 {
					w.t.Fatalf("followers were asked %d times", detours)
				}
			})
		}
	}
}

func TestCallsLeaveALeaderThatHasLostItsMajority(t *testing.T) {
	for _, at := range []string{"x", "b"} { // b reaches it only through c
		simulate(t, func(w *world) {
			w.link("b", "a", refusing)
			w.submit(at, "db", write).is(database.OK)
			w.change(func() {
				w.nodes["a"].script = func(database.Call) database.Reply {
					return database.Reply{Status: database.NotLeader, Message: "no quorum"}
				}
			})
			w.elect("")
			began := time.Now()
			r := w.submit(at, "db", write).is(database.NotApplied)
			if r.Message != "no quorum" || time.Since(began) > patience/4 {
				w.t.Fatalf("%+v after %v", r, time.Since(began))
			}
			w.elect("c")
			w.submit(at, "db", write).is(database.OK)
		})
	}
}

func TestCallsGoThroughAnyNodeToReplicasThatAreOutOfReach(t *testing.T) {
	for _, refusal := range []string{"", "no quorum"} {
		simulate(t, func(w *world) {
			w.link("a", "b", refusing)
			w.link("a", "c", refusing)
			w.elect("c")
			w.change(func() {
				w.nodes["a"].script = func(database.Call) database.Reply {
					return database.Reply{Status: database.NotLeader, Message: refusal}
				}
			})
			for range 10 {
				w.submit("a", "db", write).is(database.OK)
			}
			if w.applied("write") != 10 || w.nodes["b"].calls > 2 {
				w.t.Fatalf("the way was not remembered: b was asked %d times", w.nodes["b"].calls)
			}
		})
	}
}

func TestRelayThatLosesTheLeaderDoesNotClaimProof(t *testing.T) {
	simulate(t, func(w *world) {
		w.link("x", "a", refusing)
		w.submit("x", "db", read).is(database.OK)
		o := w.strand(write)
		w.isolate("a", refusing)
		w.elect("b")
		o.is(database.Unknown)
		if w.applied("write") != 1 {
			w.t.Fatal("not applied exactly once")
		}
	})
}

func TestStaleRoutes(t *testing.T) {
	for name, c := range map[string]struct {
		change func(w *world)
		want   database.Status
	}{
		"deleted": {
			func(w *world) { w.groups[1].deleted = true; clear(w.routes) }, database.NoGroup,
		},
		"destroyed": {func(w *world) { clear(w.groups); clear(w.routes) }, database.NoGroup},
		"recreated": {
			func(w *world) { w.groups[1].deleted = true; w.create("db", 2, "c") }, database.OK,
		},
		"moved": {func(w *world) { w.create("db", 1, "x") }, database.OK},
		"directory down": {
			func(w *world) { w.groups[1].leader, w.lookupErr = "c", errors.New("down") },
			database.OK,
		},
		"destroyed, directory down": {
			func(w *world) { clear(w.groups); w.lookupErr = errors.New("down") },
			database.NotApplied,
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(w *world) {
				w.submit("x", "db", read).is(database.OK)
				w.change(func() { c.change(w) })
				w.submit("x", "db", write).is(c.want)
			})
		})
	}
}

func TestLateCallDoesNotShareANotFound(t *testing.T) {
	simulate(t, func(w *world) {
		w.lookupLag = time.Second
		early := w.submit("x", "new", write)
		w.change(func() { w.create("new", 2, "a") })
		var late []outcome
		for range 50 {
			late = append(late, w.submit("x", "new", write))
		}
		early.is(database.NoGroup)
		for _, o := range late {
			o.is(database.OK)
		}
		if w.lookups != 2 {
			w.t.Fatalf("%d lookups", w.lookups)
		}
	})
}

func TestCallsAndLookupsAreBounded(t *testing.T) {
	simulate(t, func(w *world) {
		w.lookupLag = time.Hour
		var waiting []outcome
		for i := range maxCalls {
			waiting = append(waiting, w.submit("x", fmt.Sprint(i), write))
		}
		if len(w.submit("x", "db", write).replies) == 0 {
			w.t.Error("one call too many was not refused at once")
		}
		w.change(func() {
			if w.lookups != maxLookups {
				w.t.Errorf("%d lookups at once", w.lookups)
			}
		})
		own, done := w.outcome()
		w.nodes["x"].SubmitTo(w.routes["db"], database.Call{System: true}, done)
		own.is(database.OK)
		for _, o := range waiting {
			o.is(database.NotApplied)
		}
	})
}

func TestDirectoryCallWaitsForASlowLinkRatherThanDialEveryReplica(t *testing.T) {
	simulate(t, func(w *world) {
		x := w.nodes["x"]
		w.link("x", "a", swallowing)
		o, done := w.outcome()
		x.SubmitTo(w.routes["db"], database.Call{System: true, Body: write.Body}, done)
		time.Sleep(remoteProbeWait - latency)
		x.mu.Lock()
		if len(x.contacts) != 1 {
			t.Errorf("it has turned to %d nodes", len(x.contacts))
		}
		x.mu.Unlock()
		o.is(database.OK) // in the end it goes around
	})
}

func TestSubmitToNeedsEveryNodeToDenyTheGroup(t *testing.T) {
	simulate(t, func(w *world) {
		submit := func() outcome {
			o, done := w.outcome()
			w.nodes["x"].SubmitTo(Route{Group: 9, Nodes: []string{"a", "b", "x"}}, write, done)
			return o
		}
		submit().is(database.NoGroup)
		w.isolate("a", refusing)
		submit().is(database.NotApplied)
	})
}

func TestNoCallEndsUnknownWhenANodeLeavesInGoodOrder(t *testing.T) {
	simulate(t, func(w *world) {
		w.submit("x", "db", read).is(database.OK) // x goes on believing in a
		w.elect("b")
		w.nodes["a"].Drain(context.Background())
		racing := w.submit("x", "db", write)
		w.nodes["a"].Close()
		w.isolate("a", swallowing)
		racing.is(database.OK)
		w.nodes["x"].Learn("db", w.routes["db"], "a")
		w.submit("x", "db", write).is(database.OK)
		w.submit("a", "db", write).is(database.NotApplied)
	})
}

func TestALeaderThatCouldNotHandOverTakesNoCallOnceDrained(t *testing.T) {
	simulate(t, func(w *world) {
		w.submit("x", "db", read).is(database.OK)
		w.nodes["a"].Drain(context.Background())
		late := w.strand(write)
		w.nodes["a"].Close()
		w.isolate("a", swallowing)
		w.elect("b")
		late.is(database.OK)
	})
}

func TestDrainDoesNotWaitForUpkeepThatNeverEnds(t *testing.T) {
	simulate(t, func(w *world) {
		w.elect("")
		x, began := w.nodes["x"], time.Now()
		ctx, cancel := context.WithTimeout(context.Background(), 5*patience)
		defer cancel()
		go func() {
			for ; ctx.Err() == nil; time.Sleep(patience / 2) {
				x.SubmitTo(Route{1, []string{"a", "b", "c"}}, database.Call{System: true}, func(database.Reply) {})
			}
		}()
		time.Sleep(latency)
		x.Drain(ctx)
		if took := time.Since(began); took < patience/2 || took > 2*patience {
			t.Errorf("the drain took %v, want as long as the call that was in flight", took)
		}
		cancel()
		time.Sleep(patience)
	})
}

func TestEveryAnswerIsTrueUnderRandomFaults(t *testing.T) {
	names := []string{"a", "b", "c", "x"}
	for seed := range uint64(60) {
		simulate(t, func(w *world) {
			random := rand.New(rand.NewPCG(seed, 0))
			var outcomes []outcome
			for i := range 300 {
				switch a, b := names[random.IntN(4)], names[random.IntN(4)]; random.IntN(12) {
				case 0:
					w.elect([]string{"", "a", "b", "c"}[random.IntN(4)])
				case 1:
					w.link(a, b, linkState(random.IntN(3)))
				case 2:
					w.change(func() { w.links[[2]string{a, b}] = linkState(random.IntN(3)) })
				case 3:
					w.isolate(a, working)
				case 4:
					delay := time.Duration(random.IntN(400)) * latency
					w.change(func() { w.nodes[a].delay = delay })
				}
				c := database.Call{Body: fmt.Append(nil, i)}
				if i%2 == 0 {
					c.Key = string(c.Body)
				}
				outcomes = append(outcomes, w.submit(names[random.IntN(4)], "db", c))
				time.Sleep(time.Duration(random.IntN(60)) * latency)
			}
			time.Sleep(time.Minute)
			for i, o := range outcomes {
				r, n := <-o.replies, w.applied(fmt.Sprint(i))
				if !isTrue(r, n, fmt.Sprint(i)) {
					w.t.Fatalf("seed %d: call %d: %v, applied %d times", seed, i, r.Status, n)
				}
			}
		})
	}
}

func FuzzMessages(f *testing.F) {
	f.Add((&callMessage{id: 1, onward: "a", call: keyed}).appendHeader(nil))
	f.Add((&replyMessage{id: 1, reply: unanswered}).appendHeader(nil))
	f.Add((&noteMessage{kind: kindReport, ids: []uint64{1}}).append(nil))
	f.Add((&question{id: 1, stamp: 2, name: "db"}).append(nil))
	f.Add((&answer{id: 1, agrees: true, claim: claim{Route: Route{Group: 1, Nodes: []string{"a", "b"}}}}).append(nil))
	decode := func(msg []byte) (decoded any, encoded []byte, ok bool) {
		d := newDecoder(msg)
		switch kind := d.kind(); kind {
		case kindCall:
			m := d.call()
			return m, append(m.appendHeader(nil), m.call.Body...), d.ok
		case kindReply:
			m := d.reply()
			return m, append(m.appendHeader(nil), m.reply.Body...), d.ok
		case kindPoll:
			q := d.question()
			return q, q.append(nil), d.ok
		case kindAnswer:
			a := d.answer()
			return a, a.append(nil), d.ok
		default:
			m := d.note(kind)
			return m, m.append(nil), d.ok
		}
	}
	f.Fuzz(func(t *testing.T, msg []byte) {
		if m, encoded, ok := decode(msg); ok {
			if again, _, ok := decode(encoded); !ok || !reflect.DeepEqual(m, again) {
				t.Fatalf("%+v became %+v", m, again)
			}
		}
	})
}

func TestLookupsInACellThatIsDownHoldUpNoOthers(t *testing.T) {
	simulate(t, func(w *world) {
		home := func(name string) int { return min(len(name), len("db")+1) }
		w.nodes["x"].SetCells(Cells{Home: home})
		w.change(func() { w.lookupLag = time.Hour })
		var waiting []outcome
		for i := range 4 * maxLookups {
			waiting = append(waiting, w.submit("x", fmt.Sprint("far", i), write))
		}
		w.change(func() { w.lookupLag = 0 })
		w.submit("x", "db", write).is(database.OK)
		for _, o := range waiting {
			<-o.replies
		}
	})
}
