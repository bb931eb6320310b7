package independent

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"testing"

	"github.com/mattn/go-sqlite3"
)

// TestLongStreams takes turns on streams that stay open, each beside a stock connection of its own.
// What one stream sets, prepares or leaves uncommitted must reach no other, and a snapshot must
// stand while the others write. Between rounds a node is killed, which the streams must survive.
func TestLongStreams(t *testing.T) {
	cl := quietCluster(t, "acme")
	c := cl.cluster
	var groups []*streamGroup
	for i := range 6 {
		groups = append(groups, &streamGroup{client: cl, name: fmt.Sprint("streams-", i),
			shun:   shunned[i%2],
			author: author{Rand: rand.New(rand.NewPCG(*seed, uint64(i))), prefix: crowdPrefix}})
	}
	for round := range max(2, *twinScripts/500) {
		if round > 0 {
			n := c.nodes()[round%founders]
			c.kill(n)
			c.start(n)
			c.settle()
		}
		var all sync.WaitGroup
		for _, g := range groups {
			if g.streams == nil {
				g.open(round)
			}
			cl.answer(g.db, "", "SELECT 1")
			all.Go(func() { g.round(500) })
		}
		all.Wait()
	}
	for _, g := range groups {
		if g.close(); g.finished == 0 {
			t.Errorf("%s finished no round", g.name)
		}
	}
	report(t, cl.rec.calls, 0, check(cl.rec.calls, nil))
}

// A full-text table runs statements of its own whenever it flushes, which changes() counts.
// So a group does without one or the other.
var shunned = []*regexp.Regexp{
	regexp.MustCompile(`changes\(`),
	regexp.MustCompile(`total_changes|\bw_[fhv]\b`),
}

type streamGroup struct {
	*client
	author
	name, db string
	streams  []*longStream // nil once they are in doubt
	shun     *regexp.Regexp
	finished int
}

type longStream struct {
	stock
	baton    string
	snapshot bool
}

func (s *longStream) inTransaction() bool { return s.lost || !s.AutoCommit() }

func (s *longStream) writes() bool { return s.inTransaction() && !s.snapshot }

// refresh ends a snapshot that an R*Tree may have kept after a failure, and loads the schema that
// other connections have left. Either ends a deferral of foreign keys, so that is put back.
func (s *longStream) refresh() {
	if s.AutoCommit() {
		deferred, _ := s.query(statement{sql: "PRAGMA defer_foreign_keys"})
		s.Exec(fmt.Sprint("SELECT count(*) FROM sqlite_schema; SELECT count(*) FROM sqlite_schema;",
			"PRAGMA defer_foreign_keys = ", deferred.Rows[0][0]["value"]), nil)
	}
}

func (g *streamGroup) open(round int) {
	g.db = fmt.Sprint(g.name, "-", round)
	g.create(g.db)
	g.setUp(g.db, g.wideTables())
	path := filepath.Join(g.cluster.dir, g.db+".twin")
	_, err := runStock(path, g.wideTables())
	g.cluster.must(err)
	for range 4 {
		conn, err := (&sqlite3.SQLiteDriver{}).Open(path + "?_fk=1&_sync=0&_journal=WAL")
		g.cluster.must(err)
		g.streams = append(g.streams,
			&longStream{stock: stock{SQLiteConn: conn.(*sqlite3.SQLiteConn)}})
	}
}

func (g *streamGroup) close() {
	for _, s := range g.streams {
		s.Close()
	}
	g.streams = nil
}

func (g *streamGroup) round(turns int) {
	for turn := range turns {
		if turn%100 == 0 {
			g.few = pick(g.author, nil, g.favourites())
		}
		if s := pick(g.author, g.streams...); !g.play(s, g.next(s)) {
			return
		}
	}
	for _, s := range g.streams {
		if !g.play(s, []statement{{sql: "ROLLBACK"}}) {
			return
		}
	}
	if g.play(g.streams[0], g.wideDump()) {
		g.finished++
	}
}

const beginSnapshot = "BEGIN TRANSACTION READONLY"

// next picks what a stream can run without waiting for another.
func (g *streamGroup) next(s *longStream) (steps []statement) {
	switch {
	case s.lost && g.IntN(2) == 0, s.snapshot && g.IntN(6) == 0:
		return []statement{{sql: "ROLLBACK"}}
	case !s.inTransaction() && g.IntN(30) == 0:
		return []statement{{sql: beginSnapshot}, g.fill("SELECT count(*) FROM #p")}
	case s.snapshot || !s.writes() && slices.ContainsFunc(g.streams, (*longStream).writes):
		if !s.snapshot && g.IntN(8) == 0 {
			return []statement{{sql: "PRAGMA foreign_keys = " + pick(g.author, "0", "1", "1")}}
		}
		return []statement{g.fill(pick(g.author, wideReads...))}
	case !s.inTransaction() && g.IntN(4) == 0:
		steps = g.guarded().steps
		steps[1] = g.wide()
		steps[1].condition = "ok"
		return steps
	}
	for range 1 + g.IntN(3) {
		switch n := g.IntN(100); {
		case n < 20:
			steps = append(steps,
				statement{sql: pick(g.author, "BEGIN", "COMMIT", "COMMIT", "ROLLBACK")})
		case n == 20:
			steps = append(steps, statement{sql: "VACUUM"}, g.fill("INSERT INTO #a (v) VALUES (0)"))
		default:
			steps = append(steps, g.wide())
		}
	}
	return steps
}

// play returns whether the stream and its connection must still be alike.
func (g *streamGroup) play(s *longStream, steps []statement) (sure bool) {
	for i := range steps {
		if g.shun.MatchString(steps[i].sql) {
			steps[i].sql, steps[i].args = "SELECT last_insert_rowid()", nil
		}
	}
	if s.baton == "" { // where a lone COMMIT might be meant for an earlier stream
		steps = append(steps, statement{sql: "SELECT 1", condition: "ok"})
	}
	s.refresh()
	script := []request{{"batch", steps}}
	if steps[len(steps)-1].condition == "" && g.IntN(2) == 0 {
		script = executes(steps...)
	}
	if g.IntN(4) == 0 {
		script = append(script, request{kind: "get_autocommit"})
	}
	body, _ := encode(script, s.baton, false, false)
	c := &call{DB: g.db, Kind: "stream"}
	var reply []byte
	if len(script) == 1 && script[0].kind == "batch" && g.IntN(2) == 0 {
		reply = g.asCursor(c, body, len(steps))
	} else {
		reply = g.send(c, "POST", "/db/"+g.db+"/v3/pipeline", g.cluster.admin, "", body)
	}
	if (&twin{client: g.client}).note(c, reply); c.Outcome != ok {
		g.close()
		return false
	}
	var got []string
	got, s.baton = decode(reply, 0, script)
	want, _ := s.run(script) // to which READONLY is a transaction's name
	s.snapshot = s.inTransaction() && (s.snapshot || steps[0].sql == beginSnapshot)
	if d := differ(script, want, got); d != "" {
		g.rec.add(&call{DB: g.db, Kind: "unlike", Outcome: ok,
			Flaw: fmt.Sprint("on stream ", slices.Index(g.streams, s), ", ", d)})
		g.close()
		return false
	}
	return true
}

// asCursor sends a pipeline's one batch as a cursor, and answers as the pipeline would.
func (cl *client) asCursor(c *call, pipeline []byte, steps int) []byte {
	var sent struct {
		Baton    *string
		Requests []struct{ Batch object }
	}
	json.Unmarshal(pipeline, &sent)
	body, _ := json.Marshal(object{"baton": sent.Baton, "batch": sent.Requests[0].Batch})
	lines := cl.send(c, "POST", "/db/"+c.DB+"/v3/cursor", cl.cluster.admin, "", body)
	results, errors := make([]*stepResult, steps), make([]*problem, steps)
	whole := object{"response": object{"result": object{
		"step_results": results, "step_errors": errors}}}
	var baton string
	var open *stepResult
	var step int
	for line := range bytes.Lines(lines) {
		var e struct {
			stepResult
			Type, Baton string
			Step        int
			Row         []object
			Error       *problem
		}
		switch json.Unmarshal(line, &e); e.Type {
		case "":
			baton = e.Baton
		case "step_begin":
			step, open = e.Step, &stepResult{Cols: e.Cols}
		case "row":
			open.Rows = append(open.Rows, e.Row)
		case "step_end":
			open.Affected, open.LastID, results[step] = e.Affected, e.LastID, open
		case "step_error":
			errors[e.Step] = e.Error
		default:
			whole["error"] = e.Error
		}
	}
	reply, _ := json.Marshal(object{"baton": baton, "results": []object{whole}})
	return reply
}
