package admission

import (
	"io"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/internal/format"
	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/internal/memory"
)

func TestAFewDatabasesCannotUseTheWholeBudget(t *testing.T) {
	const third = 10 * Small
	b := &New(Options{Budget: 3 * third}).bodies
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
	take("c", third, false)
	take("c", third/2, true)
	take("c", Small+1, false)
	modest := take("d", 2*Small, true)
	modest.Release()
	take("a", Small, true)

	waited := make(chan bool)
	go func() {
		_, ok := b.take("d", third/2, time.Hour)
		waited <- ok
	}()
	first.Release()
	first.Release()
	if !<-waited || b.used() != 2*third {
		t.Fatalf("%v bytes are in use", b.used())
	}
}

func TestABodyOfUnknownSizeHoldsOnlyWhatItHas(t *testing.T) {
	g, a := New(Options{}), Grant{Database: "a"}
	body, hold, p := g.ReadBody(a, strings.NewReader(strings.Repeat("x", 2*Small)), -1)
	if p != nil || len(body) != 2*Small || g.bodies.used() != 2*Small {
		t.Fatalf("read %d bytes and hold %v: %v", len(body), g.bodies.used(), p)
	}
	hold.Release()
	if _, _, p := g.ReadBody(a, strings.NewReader("short"), 2*Small); p == nil {
		t.Fatal("a truncated body was accepted")
	}
	if g.bodies.used() != 0 || len(g.bodies.held) != 0 {
		t.Fatalf("still held: %v", g.bodies.held)
	}
}

func TestBodiesAndSocketsBorrowFromTheNodesOneAccount(t *testing.T) {
	node := memory.NewAccount(3 << 30)
	g := New(Options{Memory: node})
	var holds []Hold
	for i := range 24 {
		for _, b := range []*budget{&g.bodies, &g.sockets} {
			hold, _ := b.take(strings.Repeat("a", i), DefaultMaxBody, 0)
			holds = append(holds, hold)
		}
	}
	if used := g.bodies.used() + g.sockets.used(); used > 640<<20 || used != float64(node.Entries()[0]) {
		t.Errorf("they hold %v, and the node has lent %d", used, node.Entries()[0])
	}
	for _, hold := range holds {
		hold.Release()
	}

	node.Book(640 << 20)
	time.AfterFunc(time.Millisecond, func() { node.Repay(640 << 20) })
	hold, ok := g.bodies.take("a", DefaultMaxBody, time.Hour)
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
			response, err := hrana.ParseResponse(r.Whole())
			if err != nil || response.Answers[0].Err.Code != code || len(response.Answers) != 1000 {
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

// A pausing reader calls a function, and then ends.
type pausing func()

func (p pausing) Read([]byte) (int, error) {
	p()
	return 0, io.EOF
}

func spaces(n int) io.Reader { return strings.NewReader(strings.Repeat(" ", n)) }

func TestABodyIsChargedAsItArrives(t *testing.T) {
	g := New(Options{})
	for _, size := range []int{40_000, 300_000, 5 << 20, DefaultMaxBody - 1} {
		body, hold, p := g.ReadBody(Grant{}, io.MultiReader(spaces(size), pausing(func() {
			if used := int(g.bodies.used()); used < size || used > size+min(size, maxStep)+1 {
				t.Errorf("%d bytes count for %d", size, used)
			}
		}), spaces(1)), -1)
		if hold.Release(); p != nil || len(body) != size+1 {
			t.Errorf("read %d of %d bytes: %v", len(body), size+1, p)
		}
	}
	for _, r := range []io.Reader{spaces(DefaultMaxBody + 1), io.MultiReader(spaces(40_000), iotest.ErrReader(io.ErrUnexpectedEOF))} {
		if _, _, p := g.ReadBody(Grant{}, r, -1); p == nil || g.bodies.used() != 0 {
			t.Errorf("a bad body got %v, and holds %v", p, g.bodies.used())
		}
	}
}

func TestBodiesThatGrowTogetherAllArrive(t *testing.T) {
	for _, databases := range []int{1, 40} {
		g := New(Options{Memory: memory.NewAccount(3 << 30)})
		var growing []*Hold
		for i := range 40 {
			growing = append(growing, &Hold{budget: &g.bodies, database: strconv.Itoa(i % databases)})
		}
		for len(growing) > 0 {
			stuck := true
			growing = slices.DeleteFunc(growing, func(h *Hold) (whole bool) {
				stuck = !h.grow(maxStep, DefaultMaxBody-h.size-maxStep, new(time.Duration)) && stuck
				if whole = h.size == DefaultMaxBody; whole {
					h.Release()
				}
				return whole
			})
			if stuck {
				t.Fatalf("%d bodies of %d databases wait for each other", len(growing), databases)
			}
		}
	}
}

func TestThreeDatabasesLeaveRoomForAFourth(t *testing.T) {
	g := New(Options{Memory: memory.NewAccount(3 << 30)})
	budgets := []*budget{&g.bodies, &g.results, &g.rows, &g.sockets}
	for size := int64(DefaultMaxBody); size > Small; size /= 2 {
		for _, b := range budgets {
			for i := range 3 * 8 {
				b.take(strconv.Itoa(i%3), size, 0)
			}
		}
	}
	for i, b := range budgets {
		hold, ok := b.take("fourth", 4<<20, 0)
		if hold.Release(); !ok {
			t.Errorf("budget %d has lent %v", i, b.used())
		}
	}
}

func TestBodiesLeaveRoomForTheirDatabasesResults(t *testing.T) {
	g := New(Options{Memory: memory.NewAccount(3 << 30), Cluster: noCluster{}})
	for range 4 {
		g.bodies.take("", DefaultMaxBody, 0)
	}
	if r := g.Answer(&Exchange{}, database.Reply{Body: make([]byte, 1<<20)}); len(r.Body) != 1<<20 {
		t.Errorf("got %s", r.Body)
	}
}
