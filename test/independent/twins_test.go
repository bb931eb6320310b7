package independent

import (
	"cmp"
	"database/sql/driver"
	"encoding/base64"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"
	"github.com/mattn/go-sqlite3"
)

const twinsDB = "twins"

var twinScripts = flag.Int("scripts", 300, "how many scripts each twin runs in TestAgainstSQLite")

// TestAgainstSQLite has many clients run random SQL on one database at once, so that the server
// runs their calls together. Each must get what it would from a stock SQLite of its own.
func TestAgainstSQLite(t *testing.T) {
	t.Run("any SQL", func(t *testing.T) { compareWithSQLite(t, anySQL) })
	t.Run("few texts", func(t *testing.T) { compareWithSQLite(t, fewTexts) })
	t.Run("bulk", compareBulk)
}

func compareWithSQLite(t *testing.T, few repertoire) {
	cl := quietCluster(t, twinsDB)
	limit := 4_000_000 + 20_000**twinScripts // which leaves room for the results of keyed calls
	body := fmt.Appendf(nil, `{"max_size":%d}`, limit)
	if c := cl.admin("PATCH", "/v1/databases/"+twinsDB, body); c.Outcome != ok {
		t.Fatal(c.Code)
	}
	done := make(chan struct{})
	var all, bullies sync.WaitGroup
	bullies.Go(func() { cl.bully(limit, done) })
	for i := range 16 {
		all.Go(func() {
			left := *twinScripts
			cl.runTwins(i, few, 0, func() bool { left--; return left >= 0 })
		})
	}
	all.Wait()
	close(done)
	bullies.Wait()
	report(t, cl.rec.calls, 0, check(cl.rec.calls, nil))
	if !slices.ContainsFunc(ofKind(cl.rec.calls, "twin"),
		func(c call) bool { return c.Outcome == ok }) {
		t.Error("no script ran")
	}
}

// compareBulk makes changes too large for a server to keep in memory, amid small ones.
func compareBulk(t *testing.T) {
	cl := quietCluster(t, twinsDB)
	var done atomic.Bool
	var small sync.WaitGroup
	for i := range 3 {
		small.Go(func() { cl.runTwins(1+i, fewTexts, 0, func() bool { return !done.Load() }) })
	}
	left := *twinScripts / 10
	cl.runTwins(0, bulkSQL, 0, func() bool {
		if left--; left%10 == 0 {
			(&load{client: cl}).verify(twinsDB)
		}
		return left >= 0
	})
	done.Store(true)
	small.Wait()
	cl.cluster.await("a verify", func() bool { return (&load{client: cl}).verify(twinsDB) })
	report(t, cl.rec.calls, 1, check(cl.rec.calls, nil))
}

// bully runs into the server's own limits in the midst of a transaction. That must leave nothing,
// and harm none of the calls around it.
func (cl *client) bully(limit int, done chan struct{}) {
	const write = "UPDATE t SET x = x + 1"
	for {
		for _, sql := range []string{
			fmt.Sprintf("INSERT INTO t VALUES (zeroblob(%d))", limit),
			"UPDATE t SET x = 3 RETURNING zeroblob(34000000)",
			"UPDATE t SET x = length(randomblob(900000000))",
			"CREATE TEMP TABLE refused (x)",
		} {
			c := &call{DB: twinsDB}
			cl.pipeline(c, cl.cluster.admin, "", "", transaction(write, sql), closeStream)
			read, rows := cl.answer(twinsDB, "", "SELECT sum(x), count(*) FROM t")
			if c.Outcome == ok || read.Outcome != unknown && fmt.Sprint(rows) != "[[{1} {1}]]" {
				cl.cluster.t.Errorf("VIOLATION %s gets %.300s, and leaves %v",
					sql, c.Received, rows)
				return
			}
			select {
			case <-done:
				return
			case <-time.After(100 * time.Millisecond):
			}
		}
	}
}

// A twin keeps the same tables in Flotilla and in a private file of stock SQLite.
type twin struct {
	*client
	author
	path    string
	scripts int
}

// runTwins runs scripts while there are more. A twin that is old, or in doubt, gets a successor.
func (cl *client) runTwins(id int, few repertoire, pause time.Duration, more func() bool) {
	r := rand.New(rand.NewPCG(*seed, uint64(100+id)))
	for generation := 0; more(); generation++ {
		w := &twin{client: cl, author: author{Rand: r}}
		w.prefix, w.few = fmt.Sprintf("t%d_%d_", id, generation), few(w.author)
		w.path = filepath.Join(cl.cluster.dir, w.prefix+"twin")
		sure := w.play([]request{{"schema", []statement{w.schema()}}}, false)
		for sure && w.scripts < 500 && more() {
			time.Sleep(pause)
			sure = w.play(w.script(), r.IntN(4) == 0)
			if sure && r.IntN(8) == 0 {
				sure = w.play(w.dump(), false)
			}
		}
		if sure {
			w.play(w.dump(), false)
		}
		os.Remove(w.path)
		drops := []string{"DROP VIEW IF EXISTS " + w.prefix + "v"}
		for _, table := range append([]string{"#x"}, twinTables...) {
			drops = append(drops, w.fill("DROP TABLE IF EXISTS "+table).sql)
		}
		cl.pipeline(&call{DB: twinsDB}, cl.cluster.admin, "", "",
			transaction(drops...), closeStream)
	}
}

// play runs a script on both, in one call or in one for each request. It returns whether the two
// must still be alike.
func (w *twin) play(script []request, apart bool) (sure bool) {
	w.scripts++
	// Nothing may be left to a stream in the call that closes it.
	overSocket, key := apart && w.IntN(2) == 0, ""
	if !apart || overSocket {
		script = append(slices.Clip(script), executes(statement{sql: "ROLLBACK"}, statement{sql: "SELECT 1"})...)
	}
	calls := [][]request{script}
	if apart && !overSocket {
		calls = append(slices.Collect(slices.Chunk(script, 1)), nil)
	} else if !apart && w.IntN(2) == 0 {
		key = fmt.Sprint(w.prefix, w.scripts)
	}

	want, err := runStockWith(w.path, script, apart)
	if err != nil {
		w.cluster.t.Error(err)
		return false
	}

	var baton string
	var got []string
	for i, requests := range calls {
		body, skip := encode(requests, baton, i == len(calls)-1, w.IntN(2) == 0)
		var c *call
		var reply []byte
		if overSocket {
			c, reply = w.stream(body)
		} else {
			c, reply = w.insist(key, body, len(calls) == 1)
		}
		if c.Outcome != ok {
			if baton != "" {
				w.pipeline(&call{DB: twinsDB}, w.cluster.admin, "", baton, closeStream)
			}
			return false
		}
		var answers []string
		answers, baton = decode(reply, skip, requests)
		got = append(got, answers...)
	}
	if difference := differ(script, want, got); difference != "" {
		w.rec.add(&call{DB: twinsDB, Kind: "unlike", Outcome: ok, Flaw: difference})
		return false
	}
	return true
}

// insist sends a call again for as long as the documents say that this is safe.
func (w *twin) insist(key string, body []byte, whole bool) (c *call, reply []byte) {
	for range 100 {
		c = &call{DB: twinsDB, Kind: "twin"}
		reply = w.send(c, "POST", "/db/"+twinsDB+"/v3/pipeline", w.cluster.admin, key, body)
		w.note(c, reply)
		if c.Outcome == ok || !whole || c.Outcome == unknown && key == "" {
			break
		}
		time.Sleep(200 * time.Millisecond)
	}
	return c, reply
}

func (w *twin) note(c *call, reply []byte) {
	for _, code := range []string{"NOT_APPLIED", "OUTCOME_UNKNOWN"} {
		if strings.Contains(string(reply), `"`+code+`"`) {
			c.fail(&problem{code, code})
		}
	}
	w.rec.add(c)
}

// stream sends a pipeline's requests over a socket, all at once, and answers as a pipeline would.
func (w *twin) stream(body []byte) (c *call, reply []byte) {
	c = &call{DB: twinsDB, Kind: "twin", Sent: "WebSocket " + string(body)}
	ctx, cancel, url := w.begin(c)
	defer cancel()
	defer func() { c.End = w.rec.now(); w.note(c, reply) }()
	ws, _, err := websocket.Dial(ctx, url+"/db/"+c.DB+"/",
		&websocket.DialOptions{Subprotocols: []string{"hrana3"}, HTTPClient: w.http})
	if err != nil {
		c.broke(err)
		return c, nil
	}
	defer ws.CloseNow()
	ws.SetReadLimit(-1)
	var pipeline struct{ Requests []object }
	json.Unmarshal(body, &pipeline)
	requests := append([]object{{"type": "open_stream"}}, pipeline.Requests...)
	requests[len(requests)-1] = object{"type": "close_stream"}
	wsjson.Write(ctx, ws, object{"type": "hello", "jwt": w.cluster.admin})
	for id, request := range requests {
		if request["type"] != "store_sql" {
			request["stream_id"] = 1
		}
		wsjson.Write(ctx, ws, object{"type": "request", "request_id": id, "request": request})
	}
	results := make([]json.RawMessage, len(requests))
	for range 1 + len(requests) {
		_, message, err := ws.Read(ctx)
		if err != nil {
			c.broke(err)
			return c, nil
		}
		var about struct {
			ID int `json:"request_id"`
		}
		json.Unmarshal(message, &about)
		results[about.ID] = message
	}
	reply, _ = json.Marshal(object{"results": results[1:]})
	c.Outcome, c.Received = ok, string(reply)
	return c, reply
}

// encode makes a call's body. If it stores its texts first, skip is their number.
func encode(requests []request, baton string, last, stored bool) (body []byte, skip int) {
	var stores, list []object
	text := func(s statement) object {
		args := []object{}
		for _, arg := range s.args {
			args = append(args, hranaValue(arg))
		}
		if !stored || !last { // ids are free again only on a new stream
			return object{"sql": s.sql, "args": args, "want_rows": !s.noRows}
		}
		stores = append(stores, object{"type": "store_sql", "sql_id": len(stores), "sql": s.sql})
		return object{"sql_id": len(stores) - 1, "args": args, "want_rows": !s.noRows}
	}
	for _, r := range requests {
		switch r.kind {
		case "execute":
			list = append(list, object{"type": "execute", "stmt": text(r.steps[0])})
		case "batch":
			var steps []object
			for i, s := range r.steps {
				step, previous := object{"stmt": text(s)}, object{"type": "ok", "step": i - 1}
				switch s.condition {
				case "ok":
					step["condition"] = previous
				case "not":
					step["condition"] = object{"type": "not", "cond": previous}
				}
				steps = append(steps, step)
			}
			list = append(list, object{"type": "batch", "batch": object{"steps": steps}})
		case "get_autocommit":
			list = append(list, object{"type": r.kind})
		default:
			var texts []string
			for _, s := range r.steps {
				texts = append(texts, s.sql)
			}
			list = append(list, object{"type": "sequence", "sql": strings.Join(texts, ";\n")})
		}
	}
	if last {
		list = append(list, closeStream)
	}
	whole := object{"requests": append(stores, list...)}
	if baton != "" {
		whole["baton"] = baton
	}
	body, _ = json.Marshal(whole)
	return body, len(stores)
}

func hranaValue(v any) object {
	switch v := v.(type) {
	case int64:
		return object{"type": "integer", "value": fmt.Sprint(v)}
	case float64:
		return object{"type": "float", "value": v}
	case string:
		return object{"type": "text", "value": v}
	case []byte:
		return object{"type": "blob", "base64": base64.RawStdEncoding.EncodeToString(v)}
	}
	return object{"type": "null"}
}

type column struct{ Name string }

type stepResult struct {
	Cols     []column
	Rows     [][]object
	Affected int64  `json:"affected_row_count"`
	LastID   string `json:"last_insert_rowid"`
}

// render says what a step did, leaving out the figures that Hrana does not define for it.
func render(s statement, r *stepResult, p *problem) string {
	switch {
	case p != nil:
		family := strings.SplitN(p.Code+"_", "_", 3)
		return "error " + family[0] + "_" + family[1] + ": " +
			strings.TrimPrefix(p.Message, p.Code+": ")
	case r == nil:
		return "skipped"
	}
	for _, row := range r.Rows {
		for _, v := range row {
			if padded, isBlob := v["base64"].(string); isBlob {
				v["base64"] = strings.TrimRight(padded, "=")
			}
		}
	}
	out := fmt.Sprint(r.Cols, r.Rows)
	verb, _, _ := strings.Cut(s.sql, " ")
	if verb == "INSERT" || verb == "UPDATE" || verb == "DELETE" {
		out += fmt.Sprint(" affected ", r.Affected)
	}
	if verb == "INSERT" && r.Affected > 0 {
		out += " rowid " + cmp.Or(r.LastID, "0")
	}
	return out
}

// decode renders each step of each request; a sequence has one answer for all of its steps.
func decode(body []byte, skip int, requests []request) (answers []string, baton string) {
	var reply struct {
		Baton   string
		Results []struct {
			Error    *problem
			Response struct {
				Autocommit bool `json:"is_autocommit"`
				Result     struct {
					stepResult
					Results []*stepResult `json:"step_results"`
					Errors  []*problem    `json:"step_errors"`
				}
			}
		}
	}
	if json.Unmarshal(body, &reply) != nil || len(reply.Results) < skip+len(requests) {
		return []string{"malformed: " + string(body)}, ""
	}
	for i, r := range requests {
		p, result := reply.Results[skip+i].Error, reply.Results[skip+i].Response.Result
		switch {
		case r.kind == "get_autocommit":
			answers = append(answers, fmt.Sprint(reply.Results[skip+i].Response.Autocommit))
		case r.kind == "execute":
			answers = append(answers, render(r.steps[0], &result.stepResult, p))
		case r.kind != "batch" || len(result.Results) != len(r.steps) ||
			len(result.Errors) != len(r.steps):
			answers = append(answers, render(statement{}, &stepResult{}, p))
		default:
			for j, s := range r.steps {
				answers = append(answers, render(s, result.Results[j], result.Errors[j]))
			}
		}
	}
	return answers, reply.Baton
}

func differ(script []request, want, got []string) string {
	var steps []string
	for _, r := range script {
		if r.kind == "execute" || r.kind == "batch" {
			for _, s := range r.steps {
				steps = append(steps, fmt.Sprint(r.kind[:1], ":", s.sql, s.args))
			}
		} else {
			steps = append(steps, fmt.Sprint(r))
		}
	}
	got = append(got, make([]string, len(want))...)
	for i := range want {
		if strings.HasSuffix(want[i], partly) && got[i]+partly == want[i] {
			continue // those statements may have changed nothing
		}
		if got[i] != want[i] && (want[i] != anyError || !strings.HasPrefix(got[i], "error ")) {
			return fmt.Sprintf("%s gives %.300q, and in SQLite %.300q, after %s",
				steps[i], got[i], want[i], strings.Join(steps[:i], "; "))
		}
	}
	return ""
}

const anyError, partly = "any error", "; the statements before it have committed"

// A stock is one connection of stock SQLite, with the differences that docs/ names: a transaction
// whose COMMIT or script fails is rolled back, and after any rollback that the client did not ask for, its
// statements fail until it ends that transaction or begins another.
type stock struct {
	*sqlite3.SQLiteConn
	lost  bool // its transaction was rolled back unasked, and its statements fail
	own   bool // by its COMMIT or by the script that began it, so that any BEGIN starts over
	over  bool // it has been told so at its COMMIT
	late  bool // the statement before has met that loss, in the same call
	apart bool // each request is a call
	began bool // the present request has begun a transaction
}

func runStock(path string, script []request) ([]string, error) {
	return runStockWith(path, script, false)
}

func runStockWith(path string, script []request, apart bool) (answers []string, err error) {
	conn, err := (&sqlite3.SQLiteDriver{}).Open(path + "?_fk=1&_sync=0&_journal=MEMORY")
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	return (&stock{SQLiteConn: conn.(*sqlite3.SQLiteConn), apart: apart}).run(script)
}

func (db *stock) run(script []request) (answers []string, err error) {
	for i, r := range script {
		wasOpen, failed := db.lost || !db.AutoCommit(), false
		db.began, db.late = false, db.late && i > 0 && !db.apart
		switch r.kind {
		case "schema":
			_, err = db.Exec(r.steps[0].sql, nil)
			answers = append(answers, render(statement{}, &stepResult{}, nil))
		case "get_autocommit":
			answers = append(answers, fmt.Sprint(db.AutoCommit() && !db.lost))
		case "sequence":
			answer, committed := render(statement{}, &stepResult{}, nil), false
			for _, s := range r.steps {
				if out, succeeded := db.step(s, r); !succeeded {
					if answer, failed = out, true; committed && out != anyError {
						answer += partly
					}
					break
				}
				committed = committed || db.AutoCommit() && wordOf(s) != "ROLLBACK" && !strings.HasPrefix(s.sql, "SELECT")
			}
			answers = append(answers, answer)
		default:
			succeeded := false
			for _, s := range r.steps {
				out := "skipped"
				if s.condition == "" || succeeded == (s.condition == "ok") {
					out, succeeded = db.step(s, r)
					failed = failed || !succeeded
				} else {
					succeeded = false
				}
				answers = append(answers, out)
			}
		}
		if failed && r.kind != "execute" {
			db.cutShort(r, wasOpen)
		}
	}
	return answers, err
}

var transactionWord = regexp.MustCompile(`(?i)^(?:/\*.*?\*/ *)?(BEGIN|COMMIT|END|SAVEPOINT|RELEASE|ROLLBACK$|ROLLBACK )`)

// wordOf returns what a statement does to transactions: BEGIN, COMMIT, ROLLBACK, SAVEPOINT, RELEASE, TO, or "".
func wordOf(s statement) string {
	found := transactionWord.FindStringSubmatch(s.sql)
	if found == nil {
		return ""
	}
	return strings.NewReplacer("END", "COMMIT", "ROLLBACK ", "TO").Replace(strings.ToUpper(found[1]))
}

// cutShort loses the transaction that a script or a batch with an error was to end, or to leave open.
func (db *stock) cutShort(r request, open bool) {
	var ends, opens bool
	var savepoints string // a letter each, of a transaction that the first of them began
	for _, s := range r.steps {
		word := wordOf(s)
		name := strings.ToUpper(strings.Trim(s.sql[strings.LastIndex(s.sql, " ")+1:], `"[]`))
		at := strings.LastIndex(savepoints, name)
		switch {
		case s.condition == "not":
		case word == "BEGIN" && !opens:
			open, opens = true, true
		case word == "SAVEPOINT" && (!open || savepoints != ""):
			open, opens, savepoints = true, true, savepoints+name
		case word == "TO" && at >= 0:
			savepoints = savepoints[:at+1]
		case word == "RELEASE" && at > 0:
			savepoints = savepoints[:at]
		case word == "COMMIT", word == "ROLLBACK", word == "RELEASE" && at == 0:
			open, opens, ends, savepoints = false, false, true, ""
		}
	}
	switch {
	case !db.AutoCommit() && (ends || db.began && r.kind == "sequence"):
		db.Exec("ROLLBACK", nil)
		db.lost, db.own, db.late = true, db.began, true
	case db.lost:
		db.own = db.own || db.began
	case db.AutoCommit() && opens && (!db.began || r.kind == "sequence"):
		db.lost, db.own, db.late, db.over = true, true, true, false
	}
}

func (db *stock) step(s statement, r request) (answer string, succeeded bool) {
	word := wordOf(s)
	switch {
	case word == "ROLLBACK" && (db.lost || db.over):
		db.lost, db.over = false, false
		return render(s, &stepResult{}, nil), true
	case db.lost && word == "COMMIT" && !db.late:
		db.lost, db.over = false, true
		return anyError, false
	case db.lost && (word != "BEGIN" || len(r.steps) > 1 && !db.own),
		db.over && (word == "COMMIT" || word == "RELEASE" || word == "TO"):
		db.late = true
		return anyError, false
	}
	db.lost, db.over = false, false
	inTransaction := !db.AutoCommit()
	result, err := db.query(s)
	db.began = db.began || !inTransaction && !db.AutoCommit()
	if failure := (sqlite3.Error{}); errors.As(err, &failure) {
		db.own = (word == "COMMIT" || word == "RELEASE") && failure.Code == sqlite3.ErrConstraint
		if db.own {
			db.Exec("ROLLBACK", nil)
		}
		db.lost = inTransaction && db.AutoCommit()
		db.late = db.lost
		code := map[sqlite3.ErrNo]string{sqlite3.ErrError: "SQLITE_ERROR",
			sqlite3.ErrConstraint: "SQLITE_CONSTRAINT", sqlite3.ErrMismatch: "SQLITE_MISMATCH"}
		return render(s, nil, &problem{code[failure.Code], failure.Error()}), false
	}
	if s.noRows {
		result.Rows = nil
	}
	counts, _ := db.query(statement{sql: "SELECT changes(), last_insert_rowid()"})
	fmt.Sscan(counts.Rows[0][0]["value"].(string), &result.Affected)
	result.LastID = counts.Rows[0][1]["value"].(string)
	return render(s, result, nil), true
}

func (db *stock) query(s statement) (*stepResult, error) {
	var args []driver.Value
	for _, arg := range s.args {
		args = append(args, arg)
	}
	rows, err := db.Query(strings.TrimSuffix(s.sql, ";"), args)
	if err != nil {
		return nil, err
	}
	defer rows.Close()
	result := &stepResult{}
	for _, name := range rows.Columns() {
		result.Cols = append(result.Cols, column{name})
	}
	for values := make([]driver.Value, len(result.Cols)); ; {
		if err := rows.Next(values); err == io.EOF {
			return result, nil
		} else if err != nil {
			return nil, err
		}
		var row []object
		for _, v := range values {
			row = append(row, hranaValue(v))
		}
		result.Rows = append(result.Rows, row)
	}
}
