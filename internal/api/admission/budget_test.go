package admission

import (
	"strings"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/internal/format"
	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/internal/memory"
)

func TestOneDatabaseCannotUseTheWholeBudget(t *testing.T) {
	const third = 10 * Small
	b := &New(Options{Budget: 3 * third}).budget
	take := func(database string, size int64, want bool) Hold {
		t.Helper()
		hold, ok := b.take(database, size, 0)
		if ok != want {
			t.Fatalf("taking %d for %s: %v", size, database, ok)
		}
		return hold
	}
	first := take("a", third, true)
	take("a", Small+1, false)
	take("b", third, true)
	take("c", third, true)
	take("d", Small+1, false)
	take("a", Small, true)

	waited := make(chan bool)
	go func() {
		_, ok := b.take("d", third, time.Hour)
		waited <- ok
	}()
	first.Release()
	first.Release()
	if !<-waited || b.used() != 3*third {
		t.Fatalf("%v bytes are in use", b.used())
	}
}

func TestABodyOfUnknownSizeHoldsOnlyWhatItHas(t *testing.T) {
	g, a := New(Options{}), Grant{Database: "a"}
	body, hold, p := g.ReadBody(a, strings.NewReader(strings.Repeat("x", 2*Small)), -1)
	if p != nil || len(body) != 2*Small || g.budget.used() != 2*Small {
		t.Fatalf("read %d bytes and hold %v: %v", len(body), g.budget.used(), p)
	}
	hold.Release()
	if _, _, p := g.ReadBody(a, strings.NewReader("short"), 2*Small); p == nil {
		t.Fatal("a truncated body was accepted")
	}
	if g.budget.used() != 0 || len(g.budget.held) != 0 {
		t.Fatalf("still held: %v", g.budget.held)
	}
}

func TestBodiesAndSocketsBorrowFromTheNodesOneAccount(t *testing.T) {
	node := memory.NewAccount(3 << 30)
	g := New(Options{Memory: node})
	var holds []Hold
	for i := range 24 {
		for _, b := range []*budget{&g.budget, &g.sockets} {
			hold, _ := b.take(strings.Repeat("a", i), DefaultMaxBody, 0)
			holds = append(holds, hold)
		}
	}
	if used := g.budget.used() + g.sockets.used(); used > 640<<20 || used != float64(node.Entries()[0]) {
		t.Errorf("they hold %v, and the node has lent %d", used, node.Entries()[0])
	}
	for _, hold := range holds {
		hold.Release()
	}

	node.Book(640 << 20)
	time.AfterFunc(time.Millisecond, func() { node.Repay(640 << 20) })
	hold, ok := g.budget.take("a", DefaultMaxBody, time.Hour)
	if hold.Release(); !ok || node.Entries()[0] != 0 {
		t.Errorf("a body that waited got %v, and %d bytes stay lent", ok, node.Entries()[0])
	}
}

type noCluster struct{ Cluster }

func (noCluster) Allows(format.Version) bool { return true }
func (noCluster) Observe(time.Duration)      {}

func TestUnreadRefusalsStayWithinTheBudget(t *testing.T) {
	const budget = 3 << 20
	g := New(Options{Budget: budget, Cluster: noCluster{}})
	x := &Exchange{Body: []byte(`{"requests":[` + strings.Repeat(`{"type":"get_autocommit"},`, 999) + `{"type":"close"}]}`)}
	for status, code := range map[database.Status]string{
		database.NotApplied: hrana.CodeNotApplied, database.Unknown: hrana.CodeOutcomeUnknown,
	} {
		var unread []Response
		held := 0
		for range 100 {
			r := g.Answer(x, database.Reply{Status: status})
			unread, held = append(unread, r), held+len(r.Body)
			response, err := hrana.ParseResponse(r.Body)
			if err != nil || response.Answers[0].Err.Code != code || len(unread) == 1 && len(response.Answers) != 1000 {
				t.Fatalf("%v: %.200s", err, r.Body)
			}
		}
		if held > budget {
			t.Errorf("they hold %d bytes", held)
		}
		for _, r := range unread {
			r.Hold.Release()
		}
	}
}

func TestACallOfFewRequestsIsRefusedInFullHoweverLargeItsBaton(t *testing.T) {
	g := New(Options{Budget: 1, Cluster: noCluster{}})
	const request = `{"type":"get_autocommit"}`
	x := &Exchange{Body: []byte(`{"baton":"` + strings.Repeat("x", Small) + `","requests":[` + request + "," + request + "]}")}
	r := g.Answer(x, database.Reply{Status: database.NotApplied})
	if response, err := hrana.ParseResponse(r.Body); err != nil || len(response.Answers) != 2 {
		t.Errorf("%v: %.300s", err, r.Body)
	}
}
