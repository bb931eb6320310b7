package drivers

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/test/harness"
)

// An arrival is an attempt, as the proxy has seen it.
type arrival struct {
	at         time.Time
	connection string
	body       string // empty if it has asked first
}

func (a arrival) has(text string) bool { return strings.Contains(a.body, text) }

// A treatment is what the proxy does with an attempt.
type treatment int

const (
	passOn treatment = iota
	overloaded
	unavailable
)

const askedWait = 200 * time.Millisecond

// treat has the proxy ask how, with the arrivals so far, of which the last is meant. It returns what tells them all.
func (s *stage) treat(how func(so []arrival) treatment) (all func() []arrival) {
	var mu sync.Mutex
	var arrivals []arrival
	intercept := func(w http.ResponseWriter, r *http.Request) bool {
		a := arrival{connection: r.RemoteAddr}
		if r.Method != http.MethodPost {
			return false
		} else if r.Header.Get("Expect") == "" {
			body, _ := io.ReadAll(r.Body) // a node refuses one that is cut short
			a.body, r.Body = string(body), io.NopCloser(bytes.NewReader(body))
		}
		mu.Lock()
		a.at = time.Now()
		arrivals = append(arrivals, a)
		so := slices.Clip(arrivals)
		mu.Unlock()
		treatment := how(so)
		if treatment == passOn {
			return false
		} else if treatment == overloaded {
			w.Header().Set("Flotilla-Wait", fmt.Sprint(askedWait.Milliseconds()))
		}
		w.WriteHeader(http.StatusServiceUnavailable)
		fmt.Fprint(w, `{"code":"NOT_APPLIED","message":"not now","error":"not now"}`)
		return true
	}
	s.intercept.Store(&intercept)
	return func() []arrival {
		mu.Lock()
		defer mu.Unlock()
		return slices.Clip(arrivals)
	}
}

// while treats the attempts in one way for as long as a condition holds.
func while(t treatment, holds func(so []arrival) bool) func([]arrival) treatment {
	return func(so []arrival) treatment {
		if holds(so) {
			return t
		}
		return passOn
	}
}

func (s *stage) expect(o op, outcome, stored string) *ending {
	s.Helper()
	e := s.run(o)
	if got := s.stored(); e.Outcome != outcome || got != stored {
		s.Fatalf("got %.2000s and the rows %.200q, want %s and %q", show(e), got, outcome, stored)
	}
	return e
}

func times(n int, o op) []op { return slices.Repeat([]op{o}, n) }

func rowsOf(n int, v string) string { return strings.TrimSpace(strings.Repeat(v+" ", n)) }

const gaveUpEarly = "gave up early"

// budgetCases hold for every client. They set no upper bound on any time.
var budgetCases = map[string]func(*stage){
	"a refusal for overload is repeated no sooner than the node says, and ever later": func(s *stage) {
		all := s.treat(while(overloaded, func(so []arrival) bool { return len(so) <= 3 }))
		s.expect(insert("a"), succeeded, "a")
		for i, a := range all()[1:4] {
			if waited, least := a.at.Sub(all()[i].at), askedWait<<i/2-2*time.Millisecond; waited < least {
				s.Errorf("repeat %d came after %v, want %v or more", i+1, waited, least)
			}
		}
	},
	"a job that starts many calls at once finishes": func(s *stage) {
		s.treat(while(overloaded, func(so []arrival) bool { return time.Since(so[0].at) < 8*time.Second }))
		s.expect(arriving(time.Millisecond, times(40, insert("a"))...), succeeded, rowsOf(40, "a"))
	},
	"calls that pile up give up early, but for one that may have been applied": func(s *stage) {
		const gap, calls = 200 * time.Millisecond, 50
		var isLost bool
		s.setMishap(func(body []byte) (_, answer bool) {
			answer, isLost = !isLost, true // only the doubtful call is passed on
			return false, answer
		})
		s.treat(while(overloaded, func(so []arrival) bool {
			first := slices.IndexFunc(so, func(a arrival) bool { return a.has("doubt") })
			return !so[len(so)-1].has("doubt") || first < len(so)-1 && time.Since(so[0].at) < gap*calls
		}))
		e := s.expect(arriving(gap, slices.Concat([]op{insert("doubt")}, times(calls, retry(insert("a"))))...), notApplied, "doubt")
		if e.Inner[0].Outcome != succeeded {
			s.Errorf("the call whose answer was lost: %s", show(e.Inner[0]))
		}
		for _, e := range e.Inner[1:] {
			if e.Outcome != notApplied || !strings.Contains(e.Message, gaveUpEarly) {
				s.Fatalf("got %s", show(e))
			}
		}
		// A passing refusal is still hidden, and so is a failover.
		s.treat(while(overloaded, func(so []arrival) bool { return len(so) == 2 }))
		s.expect(try(insert("e"), insert("f")), succeeded, "doubt e f")
		s.treat(while(unavailable, func(so []arrival) bool { return time.Since(so[0].at) < 4*time.Second }))
		s.expect(insert("g"), succeeded, "doubt e f g")
	},
	"a worker loses no call to what has piled up beside it in an outage": func(s *stage) {
		const gap, calls, overload = 400 * time.Millisecond, 18, 6 * time.Second
		s.treat(func(so []arrival) treatment {
			last := so[len(so)-1]
			if last.at.Sub(so[0].at) < gap*calls {
				return unavailable
			}
			// Each of its two calls is then refused for a while.
			first := slices.IndexFunc(so, func(a arrival) bool { return a.body == last.body && a.at.Sub(so[0].at) >= gap*calls })
			if last.has("worker") && last.at.Sub(so[first].at) < overload {
				return overloaded
			}
			return passOn
		})
		worker := retry(insert("worker"), insert("worker again"))
		if e := s.run(arriving(gap, slices.Concat([]op{worker}, times(calls, insert("a")))...)); e.Outcome != succeeded {
			s.Errorf("got %.2000s", show(e))
		}
	},
	"an import that outruns a node which refuses nothing finishes": func(s *stage) {
		const gap, calls = 50 * time.Millisecond, 160
		if !strings.Contains(s.Name(), "/js/") {
			s.Skip("so few calls wait in no line")
		}
		// The proxy lets one pass for every two that are started, whatever the node's speed, and 20 are sent at once.
		s.treat(func(so []arrival) treatment {
			time.Sleep(time.Until(so[0].at.Add(time.Duration(len(so)) * 2 * gap)))
			return passOn
		})
		s.expect(arriving(gap, times(calls, statement("SELECT 1"))...), succeeded, "")
	},
	"transactions that pile up in the client give up early": func(s *stage) {
		if strings.Contains(s.Name(), "/python/") {
			s.Skip("it has no line, since each waits on a thread of its own")
		}
		s.treat(func(so []arrival) treatment {
			if so[len(so)-1].has("BEGIN") {
				time.Sleep(time.Second)
			}
			return passOn
		})
		var committed, refused int
		for _, e := range s.run(arriving(50*time.Millisecond, times(200, transact(insert("a")))...)).Inner {
			if e.Outcome == succeeded {
				committed++
			} else if e.Outcome == notApplied && strings.Contains(e.Message, gaveUpEarly) {
				refused++
			}
		}
		if committed == 0 || refused == 0 || committed+refused != 200 || s.stored() != rowsOf(committed, "a") {
			s.Errorf("%d committed and %d gave up early, of 200; the rows are %q", committed, refused, s.stored())
		}
	},
	"a database that is away gets a few repeats a second, however many calls wait": func(s *stage) {
		const calls, settled, length = 20, 4 * time.Second, 3 * time.Second
		all := s.treat(while(unavailable, func(so []arrival) bool { return len(so) <= calls || time.Since(so[calls].at) < settled+length }))
		s.expect(arriving(time.Millisecond, times(calls, insert("a"))...), succeeded, rowsOf(calls, "a"))
		late := slices.DeleteFunc(slices.Clone(all()), func(a arrival) bool {
			since := a.at.Sub(all()[calls].at)
			return since < settled || since > settled+length
		})
		if most := calls + 1 + int(length/(100*time.Millisecond)); len(late) > most {
			s.Errorf("%d attempts in %v, want at most %d", len(late), length, most)
		}
	},
	"a database that is away holds few connections, however many calls come": func(s *stage) {
		const gap, calls, settled = 50 * time.Millisecond, 160, 4 * time.Second
		back := make(chan struct{})
		time.AfterFunc(gap*calls, func() { close(back) })
		all := s.treat(func(so []arrival) treatment {
			if len(so) == 1 {
				return unavailable
			}
			<-back
			return passOn
		})
		began := time.Now()
		s.expect(arriving(gap, times(calls, insert("a"))...), succeeded, rowsOf(calls, "a"))
		late := slices.DeleteFunc(slices.Clone(all()), func(a arrival) bool {
			return a.at.Sub(all()[1].at) < settled || a.at.Sub(began) > gap*calls-time.Second
		})
		if len(late) > 40 { // it should be one a second, and was over a hundred
			s.Errorf("it got %d attempts in its last few seconds", len(late))
		}
	},
	"a large body that was refused waits for the node's consent": func(s *stage) {
		all := s.treat(while(overloaded, func(so []arrival) bool { return len(so) <= 2 }))
		s.expect(statement("INSERT INTO t VALUES (length('"+strings.Repeat("a", 300_000)+"'))"), succeeded, "300000")
		s.expect(insert("b"), succeeded, "300000 b")
		if sizes := []int{len(all()[0].body), len(all()[1].body), len(all()[2].body)}; sizes[0] == 0 || sizes[1]+sizes[2] > 0 {
			s.Errorf("the attempts have sent %v bytes unasked", sizes)
		}
	},
	"a transaction keeps its connection": func(s *stage) {
		committing := make(chan struct{})
		commit := sync.OnceFunc(func() { close(committing) })
		all := s.treat(func(so []arrival) treatment {
			if a := so[len(so)-1]; a.has("COMMIT") {
				commit()
			} else if a.has("slow") {
				<-committing
			}
			return passOn
		})
		s.expect(arriving(300*time.Millisecond, plainTx(insert("a"), sleep(time.Second), insert("b")), statement("SELECT 'slow'")), succeeded, "a b")
		on := func(text string) string {
			return all()[slices.IndexFunc(all(), func(a arrival) bool { return a.has(text) })].connection
		}
		if on("'a'") != on("'b'") || on("'a'") != on("COMMIT") {
			s.Errorf("its calls came from %s, %s and %s", on("'a'"), on("'b'"), on("COMMIT"))
		}
		before := len(all())
		s.expect(try(plainTx(insert("c")), plainTx(insert("d"))), succeeded, "a b c d")
		if on("'c'") != on("'d'") {
			s.Errorf("a transaction has not given its connection back: %+v", all()[before:])
		}
	},
}

// The cases mostly wait, so all run at once, each with a client of its own.
func TestTheBudgetOfAllClients(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 1})
	for language, start := range interpreters {
		t.Run(language, func(t *testing.T) {
			var all sync.WaitGroup
			for name, test := range budgetCases {
				all.Go(func() { t.Run(name, func(t *testing.T) { test(newStage(t, c, start(t))) }) })
			}
			all.Wait()
		})
	}
}
