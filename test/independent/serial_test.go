package independent

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// A crowd runs random transactions on the same tables, at once. Each first takes a numbered ticket,
// so the tickets that were committed give their order. Stock SQLite then runs them one by one in
// that order, and must give every answer that they got, also in those that were rolled back.
type crowd struct {
	*client
	db string

	mu      sync.Mutex
	entries []*entry
}

type entry struct {
	script    []request
	got       []string // nil unless all of it was answered
	ticket    int
	committed bool
	refused   bool
}

const crowdPrefix = "w_"

var crowdSize = flag.Int("crowd", 0, "how many clients share tables in TestPromises")

func TestSharedTables(t *testing.T) {
	cl := quietCluster(t, "acme")
	for i := range 3 {
		w := cl.newCrowd(fmt.Sprint("crowd-", i))
		var all sync.WaitGroup
		for id := range 12 {
			left := *twinScripts / 3
			all.Go(func() { w.run(id, i, 0, func() bool { left--; return left >= 0 }) })
		}
		all.Wait()
		w.replay()
	}
	report(t, cl.rec.calls, 0, check(cl.rec.calls, nil))
}

// TestSmallClusters has a crowd on one node and on three, which are killed and lose their disks.
func TestSmallClusters(t *testing.T) { killAndWipe(t, 1, 3, 5) }

func TestSmallClustersWithTrustedDisks(t *testing.T) {
	trustDisks(t)
	killAndWipe(t, 5)
}

func killAndWipe(t *testing.T, sizes ...int) {
	defer func(was int) { founders = was }(founders)
	for _, founders = range sizes {
		t.Run(fmt.Sprint(founders), func(t *testing.T) {
			cl := quietCluster(t, "acme")
			c, w := cl.cluster, cl.newCrowd("crowd")
			var done atomic.Bool
			var all sync.WaitGroup
			stop := func() { done.Store(true); all.Wait() }
			defer stop()
			more := func() bool { return !done.Load() }
			for id := range 6 {
				all.Go(func() { w.run(id, 1, 5*time.Millisecond, more) })
			}
			for round := range max(1, *twinScripts/300) {
				n := c.nodes()[round%founders]
				time.Sleep(500 * time.Millisecond)
				c.kill(c.nodes()...)
				if founders > 1 {
					c.wipe(n)
				}
				c.start(c.nodes()...)
				if founders == 3 || founders > 3 && !trustsDisks() {
					cl.confirmAfterSilence("acme", slices.DeleteFunc(c.nodes(), func(m *node) bool { return m == n })...)
				}
				c.settle()
			}
			time.Sleep(500 * time.Millisecond)
			stop()
			w.replay()
			report(t, cl.rec.calls, 0, check(cl.rec.calls, nil))
		})
	}
}

// confirmAfterSilence is for nodes that too few others can vouch for. They must not answer until an
// operator has confirmed them.
func (cl *client) confirmAfterSilence(db string, waiting ...*node) {
	cl.expectSilence(db, waiting...)
	cl.cluster.confirm(waiting...)
}

func (cl *client) expectSilence(db string, waiting ...*node) {
	c := cl.cluster
	c.awaitPage("/healthz", waiting...)
	for end := time.Now().Add(5 * time.Second); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
		for _, n := range waiting {
			if call, _ := cl.at(n).run(db, "", "SELECT x FROM t"); call.Outcome == ok {
				c.t.Fatalf("VIOLATION %s read %s while it had to wait", n.name, db)
			}
		}
	}
}

// startCrowd adds a crowd and echoes to a load. What it returns is for when the load has stopped.
func (l *load) startCrowd() (replay func()) {
	if *crowdSize == 0 {
		return func() {}
	}
	w := l.newCrowd(twinsDB + "-crowd")
	for id := range *crowdSize {
		l.running.Go(func() { w.run(id, 1, 200*time.Millisecond, l.goesOn) })
	}
	echoes := l.newEchoes(twinsDB + "-echoes")
	l.every(100*time.Millisecond, func() { l.running.Go(func() { l.echo(echoes) }) })
	return w.replay
}

func crowdSchema() []request {
	script := author{Rand: rand.New(rand.NewPCG(0, 0)), prefix: crowdPrefix}.wideTables()
	script[0].steps[0].sql += "CREATE TABLE tickets (n INTEGER PRIMARY KEY, script);"
	return script
}

func (cl *client) newCrowd(db string) *crowd {
	cl.create(db)
	cl.setUp(db, crowdSchema())
	return &crowd{client: cl, db: db}
}

func (cl *client) setUp(db string, schema []request) {
	sql := "BEGIN;" + schema[0].steps[0].sql + "COMMIT"
	cl.cluster.await(db+"'s tables", func() bool {
		c := &call{DB: db}
		cl.pipeline(c, cl.cluster.admin, "tables", "",
			object{"type": "sequence", "sql": sql}, closeStream)
		return c.Outcome == ok
	})
}

// run is one client. In any style but 0, all clients have the same favourite texts for a while.
func (w *crowd) run(id, style int, pause time.Duration, more func() bool) {
	a := author{Rand: rand.New(rand.NewPCG(*seed, uint64(1000*style+id))), prefix: crowdPrefix}
	for ; more(); time.Sleep(pause) {
		e := &entry{}
		w.mu.Lock()
		w.entries = append(w.entries, e)
		number := len(w.entries) - 1
		if style > 0 {
			era := rand.NewPCG(*seed, uint64(style<<32+number/200))
			a.few = author{Rand: rand.New(era)}.favourites()
		}
		w.mu.Unlock()
		w.play(e, number, a)
	}
}

func (w *crowd) play(e *entry, number int, a author) {
	steps := []statement{{sql: pick(a, "BEGIN IMMEDIATE", "BEGIN DEFERRED")},
		{sql: "INSERT INTO tickets (script) VALUES (?) RETURNING n", args: []any{int64(number)}}}
	reads := a.IntN(6) == 0
	if reads {
		steps = []statement{{sql: "BEGIN"}, {sql: "SELECT coalesce(max(n), 0) + 1 FROM tickets"}}
	}
	for range 1 + a.IntN(4) {
		if steps = append(steps, a.wide()); reads {
			steps[len(steps)-1] = a.fill(pick(a, wideReads...))
		}
	}
	steps = append(steps, statement{sql: pick(a, "COMMIT", "COMMIT", "COMMIT", "END", "ROLLBACK")})
	last, form := len(steps)-1, a.IntN(8)
	for i := 1; i <= last && form > 2; i++ {
		steps[i].condition = "ok"
	}
	e.script = []request{{"batch", append(steps, statement{sql: "ROLLBACK", condition: "not"})}}
	calls, key := [][]request{e.script}, pick(a, "", fmt.Sprint("script-", number))
	if form < 2 {
		e.script = executes(steps...)
		calls = [][]request{e.script}
	}
	if form == 0 {
		calls, key = slices.Collect(slices.Chunk(e.script, 1)), ""
	}

	var baton string
	var got []string
	var body, reply []byte
	for i, requests := range calls {
		var skip int
		body, skip = encode(requests, baton, i == len(calls)-1, a.IntN(2) == 0)
		c := &call{DB: w.db, Kind: "crowd"}
		reply = w.send(c, "POST", "/db/"+w.db+"/v3/pipeline", w.cluster.admin, key, body)
		if (&twin{client: w.client}).note(c, reply); c.Outcome != ok {
			e.refused = c.Outcome == refused || i < len(calls)-1
			if baton != "" {
				w.pipeline(&call{DB: w.db}, w.cluster.admin, "", baton, closeStream)
			}
			return
		}
		var answers []string
		answers, baton = decode(reply, skip, requests)
		got = append(got, answers...)
	}
	e.got = got
	if len(got) > last {
		_, ticket, _ := strings.Cut(got[1], "value:")
		fmt.Sscanf(ticket, "%d", &e.ticket)
		e.committed = !reads && steps[last].sql != "ROLLBACK" && got[last] == "[] []"
	}
	if !reads && key != "" && a.IntN(3) == 0 { // whether it committed, failed or rolled back
		c := &call{DB: w.db, Kind: "crowd"}
		again := w.send(c, "POST", "/db/"+w.db+"/v3/pipeline", w.cluster.admin, key, body)
		if (&twin{client: w.client}).note(c, again); c.Outcome == ok && !bytes.Equal(again, reply) {
			w.unlike("a repeat gets %s, and the first call %s", again, reply)
		}
	}
}

func (w *crowd) unlike(format string, args ...any) {
	w.rec.add(&call{DB: w.db, Kind: "unlike", Outcome: ok, Flaw: fmt.Sprintf(format, args...)})
}

// replay stops at the first difference, since the two are then no longer alike.
func (w *crowd) replay() {
	a := author{Rand: rand.New(rand.NewPCG(*seed, 0)), prefix: crowdPrefix}
	end := &entry{script: []request{{"batch", a.wideDump()}}}
	var order []int
	w.cluster.await(w.db+" to be read", func() bool {
		list := executes(statement{sql: "SELECT script FROM tickets ORDER BY n"})
		body, _ := encode(append(list, end.script...), "", true, false)
		c := &call{DB: w.db, Kind: "crowd"}
		reply := w.send(c, "POST", "/db/"+w.db+"/v3/pipeline", w.cluster.admin, "", body)
		if (&twin{client: w.client}).note(c, reply); c.Outcome != ok {
			return false
		}
		var tickets struct{ Results []struct{ Response response } }
		json.Unmarshal(reply, &tickets) // which cannot read the later results' floats
		for _, row := range tickets.Results[0].Response.Result.Rows {
			order = append(order, int(number(row[0])))
		}
		end.got, _ = decode(reply, 1, end.script)
		return true
	})
	if len(order) == 0 {
		w.unlike("no transaction committed")
	}
	ahead := map[int][]*entry{len(order) + 1: {end}} // those that left nothing, by their tickets
	for i, e := range w.entries {
		at := slices.Index(order, i) + 1
		switch {
		case e.committed && e.ticket != at, e.refused && at > 0,
			e.got != nil && (e.ticket < 1 || e.ticket > len(order)+1 || !e.committed && at > 0):
			w.unlike("script %d has ticket %d of %d, but got %+v", i, at, len(order), *e)
			return
		case e.got != nil && !e.committed:
			ahead[e.ticket] = append(ahead[e.ticket], e)
		}
	}
	path := filepath.Join(w.cluster.dir, w.db+".twin")
	_, err := runStock(path, crowdSchema())
	w.cluster.must(err)
	for ticket := 1; ticket <= len(order)+1; ticket++ {
		if ticket <= len(order) {
			ahead[ticket] = append(ahead[ticket], w.entries[order[ticket-1]])
		}
		for _, e := range ahead[ticket] {
			want, err := runStock(path, e.script)
			w.cluster.must(err)
			if d := differ(e.script, want, e.got); d != "" && e.got != nil {
				w.unlike("at ticket %d, %s", ticket, d)
				return
			}
		}
	}
	w.cluster.t.Logf("%s: %d scripts, of which %d committed", w.db, len(w.entries), len(order))
}
