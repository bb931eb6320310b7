package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math/rand"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// Every write appends rows to log. A trigger folds each into a running hash and into an account,
// so that any read names the exact history that it saw, and a report can be recomputed.
const schema = `
CREATE TABLE log(seq INTEGER PRIMARY KEY, op INTEGER NOT NULL, part INTEGER NOT NULL, pad BLOB);
CREATE INDEX by_op ON log(op);
CREATE TABLE head(seq INTEGER, h INTEGER, gen INTEGER); INSERT INTO head VALUES(0, 1, 0);
CREATE VIEW v AS SELECT 0 AS gen;
CREATE TABLE acct(id INTEGER PRIMARY KEY, pad BLOB, bal INTEGER); CREATE INDEX by_bal ON acct(bal);
WITH RECURSIVE c(i) AS (SELECT 0 UNION ALL SELECT i+1 FROM c WHERE i<1999) INSERT INTO acct SELECT i, randomblob(200), 0 FROM c;
CREATE TABLE bulk(id INTEGER PRIMARY KEY, body BLOB, gen INTEGER);
CREATE TRIGGER post AFTER INSERT ON log BEGIN
  UPDATE head SET seq=new.seq, h=(h*48271+new.op*16+new.part)%2147483647;
  UPDATE acct SET bal=bal+1, pad=randomblob(100+new.op%200) WHERE id=(new.op*7+new.part)%2000;
  INSERT INTO words(rowid, w) VALUES(new.seq, 'row w'||(new.op%50));
END;`

// Calls share a transaction only in a database without a virtual table or a feed. So a ledger has one of these.
const (
	indexedWords = "CREATE VIRTUAL TABLE words USING fts5(w); CREATE VIEW last_word AS SELECT rowid AS n FROM words WHERE words MATCH 'row' ORDER BY rowid DESC LIMIT 1;"
	plainWords   = "CREATE TABLE words(id INTEGER PRIMARY KEY, w); CREATE VIEW last_word AS SELECT max(id) AS n FROM words;"
)

// The hash comes out right only if the schema and the full-text index are of the same state as the rows.
const hashSQL = "h + gen - (SELECT gen FROM v) + seq - coalesce((SELECT n FROM last_word), 0)"
const headSQL = "SELECT seq, " + hashSQL + " FROM head"
const bulkPart = 15

func reportSQL(spin int) string {
	return fmt.Sprintf("SELECT /*report*/ (SELECT seq FROM head), (SELECT "+hashSQL+" FROM head), "+
		"(WITH RECURSIVE c(i) AS (SELECT 0 UNION ALL SELECT i+1 FROM c WHERE i<%d) SELECT count(*) FROM c), "+
		"(SELECT sum(bal*(id+1)) FROM acct NOT INDEXED), (SELECT sum(bal) FROM acct INDEXED BY by_bal WHERE bal>=0), (SELECT count(*) FROM log), "+
		"(SELECT coalesce(min(gen),0) FROM bulk), (SELECT coalesce(max(gen),0) FROM bulk)", spin)
}

func insertSQL(id int64, part int) string {
	return fmt.Sprintf("INSERT INTO log(op,part,pad) VALUES(%d,%d,randomblob(%d))", id, part, id%60)
}

type Ledger struct {
	name, token, readOnly string
	fed                   bool         // its feed is on
	cursor                string       // of its follower
	known, wrote          atomic.Int64 // the highest row confirmed, and when the last confirmed write was sent
}

var (
	ledgers  []*Ledger
	lastOp   atomic.Int64
	stopping atomic.Bool
	clients  sync.WaitGroup
)

func newOp(kind, db string) *Op { return &Op{ID: lastOp.Add(1), Kind: kind, DB: db, T0: now()} }

func pick[T any](r *rand.Rand, from ...T) T { return from[r.Intn(len(from))] }

func ms(n int) time.Duration { return time.Duration(n) * time.Millisecond }

// Some clients give up at once, so that answers are lost even with no fault.
func patience(r *rand.Rand, oneIn int) time.Duration {
	if r.Intn(oneIn) == 0 {
		return time.Duration(r.Intn(20000)) * time.Microsecond
	}
	return ms(pick(r, 1500, 4000, 4000, 8000))
}

func spin(r *rand.Rand) int { return pick(r, 0, 5000, 10000, 20000, 20000, 60000, 60000, *longest) }

// fate is what a code says of its own statement.
func fate(code string) string {
	switch {
	case code == "OK":
		return "yes"
	case strings.HasPrefix(code, "SQLITE_"), strings.Contains(" NOT_APPLIED DATABASE_SUSPENDED SKIPPED UNSENT HTTP400 HTTP401 HTTP403 HTTP404 HTTP413 HTTP503 UNAUTHORIZED NOT_FOUND ", " "+code+" "):
		return "no"
	}
	return "unknown"
}

// saw records a state that was read. own is how many rows of its own, not yet committed, the reader had added.
func (l *Ledger) saw(o *Op, res Res, t0, t1 int64, own int) {
	if res.Code != "OK" {
		return
	}
	if len(res.Rows) != 1 {
		o.Saw = append(o.Saw, Seen{T0: t0, T1: t1, Seq: -1})
		return
	}
	row := res.Rows[0]
	s := Seen{T0: t0, T1: t1, Seq: row[0], H: row[1], Own: own}
	if len(row) > 2 {
		s.Report = row[3:]
	}
	o.Saw = append(o.Saw, s)
	for k := l.known.Load(); own == 0 && k < s.Seq && !l.known.CompareAndSwap(k, s.Seq); k = l.known.Load() {
	}
}

func (l *Ledger) claim(o *Op, promise, fate string) {
	o.Told = append(o.Told, Told{promise, fate, now()})
	if fate == "yes" {
		l.wrote.Store(max(o.T0, l.wrote.Load()))
	}
}

func (l *Ledger) read(r *rand.Rand, n *Node, report bool) {
	o := newOp("read", l.name)
	defer record(o)
	s := &Stream{op: o, token: cmp.Or(pick(r, l.token, l.readOnly, tokens.readOnly), l.token), once: true, node: n}
	sql := []string{headSQL}
	if report {
		o.Kind = "report"
		sql = pick(r, []string{reportSQL(spin(r))}, []string{reportSQL(spin(r))}, []string{headSQL, reportSQL(spin(r)), headSQL})
		if r.Intn(3) == 0 {
			o.Snapshot = true
			sql = []string{pick(r, "BEGIN", "BEGIN TRANSACTION READONLY"), headSQL, reportSQL(spin(r)), reportSQL(0), "COMMIT"}
		}
	}
	for i, res := range s.run(pick(r, "batch", "batch", "batch", "cursor"), ms(8000), sql...) {
		if strings.HasPrefix(sql[i], "SELECT") {
			l.saw(o, res, s.t0, s.t1, 0)
		}
	}
}

// write sends one call that opens and closes its stream, and repeats it if it has a key.
func (l *Ledger) write(r *rand.Rand, kind string) {
	o := newOp(kind, l.name)
	s := &Stream{op: o, token: l.token, once: true, tagged: true}
	mode, sql := "batch", []string{"BEGIN IMMEDIATE"}
	switch kind {
	case "batch":
		for p := range 1 + r.Intn(3) {
			sql, o.Parts = append(sql, insertSQL(o.ID, p)), append(o.Parts, p)
		}
	case "slow": // long enough to be listed
		sql, o.Parts = append(sql, insertSQL(o.ID, 0), fmt.Sprintf("WITH RECURSIVE c(i) AS (SELECT 0 UNION ALL SELECT i+1 FROM c WHERE i<%d) SELECT count(*) FROM c", *longest+r.Intn(*longest))), []int{0}
	case "report-write": // W1
		sql, o.Parts = []string{"BEGIN", reportSQL(spin(r) / 4), insertSQL(o.ID, 0)}, []int{0}
	case "late-write": // a write that is found only when it is reached
		sql, o.Parts = []string{"BEGIN", reportSQL(spin(r) / 4), "WITH x AS (SELECT 1) " + insertSQL(o.ID, 0)}, []int{0}
	case "maybe": // fails on a constraint half the time
		sql, o.Parts = append(sql, fmt.Sprintf("INSERT INTO log(op,part) SELECT iif(h%%2, NULL, %d), 0 FROM head", o.ID)), []int{0}
	case "next": // fails on a constraint unless its row is the next
		o.Next = l.known.Load() + 1
		sql, o.Parts = append(sql, fmt.Sprintf("INSERT INTO log(seq,op,part) VALUES(%d,%d,0)", o.Next, o.ID)), []int{0}
	case "bulk":
		o.Parts = []int{bulkPart}
		sql = append(sql, insertSQL(o.ID, bulkPart), "DROP VIEW v", fmt.Sprintf("CREATE VIEW v AS SELECT %d AS gen", o.ID),
			fmt.Sprint("UPDATE head SET gen=", o.ID), "DELETE FROM bulk", fmt.Sprintf(
				"WITH RECURSIVE c(i) AS (SELECT 1 UNION ALL SELECT i+1 FROM c WHERE i<%d) INSERT INTO bulk SELECT i, randomblob(10000), %d FROM c",
				1+r.Intn(pick(r, 2, 2, 2, 2, 2, 2, 5, 30, *bulkMB*100)), o.ID))
	}
	sql = append(sql, headSQL, "COMMIT")
	if kind == "unit" { // several transactions in one call
		o.Parts = []int{0, 1}
		mode, sql = pick(r, "each", "batch", "script"), []string{insertSQL(o.ID, 0), pick(r, headSQL, reportSQL(spin(r)/4)), insertSQL(o.ID, 1)}
		if r.Intn(2) == 0 {
			sql = append([]string{reportSQL(spin(r) / 4)}, sql...)
		}
	}
	keyed := r.Intn(2) == 0
	promise := "D27"
	if keyed {
		s.key, promise = fmt.Sprint("key-", o.ID), "D29"
	} else if mode == "batch" && kind != "unit" && r.Intn(10) == 0 {
		if s.ws = dial(anyNode(), l.name, l.token); s.ws != nil {
			defer s.close()
		}
	}
	doubt := false
	attempt := func() (final bool) {
		res := s.run(mode, patience(r, 12), sql...)
		last, code := res[len(res)-1].Code, o.Calls[len(o.Calls)-1].Code
		if last == "OK" {
			for i := range res {
				if strings.HasPrefix(sql[i], "SELECT") && mode != "script" {
					l.saw(o, res[i], o.T0, s.t1, 0)
				}
			}
			o.Answers = append(o.Answers, fmt.Sprint(res))
			l.claim(o, promise, "yes")
			return true
		}
		if strings.HasPrefix(code, "SQLITE_") && (kind != "unit" || res[len(res)-3].Code != "OK") {
			if kind == "next" && strings.HasPrefix(code, "SQLITE_CONSTRAINT") {
				o.Saw = append(o.Saw, Seen{T0: o.T0, T1: s.t1, Seq: o.Next, AtLeast: true})
			}
			o.Answers = append(o.Answers, fmt.Sprint(res))
			l.claim(o, promise, "no")
			return true
		}
		doubt = doubt || fate(code) == "unknown" || kind == "unit" && res[len(res)-3].Code == "OK"
		return false
	}
	final := attempt()
	for try := 0; keyed && !final && try < 6 && r.Intn(10) > 0; try++ {
		time.Sleep(ms(r.Intn(20 << try)))
		final = attempt()
	}
	if !final && !doubt {
		l.claim(o, "B9", "no")
	}
	if !keyed || !final && !doubt || final && r.Intn(8) > 0 {
		record(o)
		return
	}
	r = rand.New(rand.NewSource(r.Int63()))
	spawn(func() { // a late repeat
		time.Sleep(ms(r.Intn(12000)))
		attempt()
		record(o)
	})
}

func (l *Ledger) open(r *rand.Rand, o *Op, token string) *Stream {
	s := &Stream{op: o, token: token}
	if r.Intn(3) == 0 {
		s.ws = dial(anyNode(), l.name, token)
	}
	return s
}

func think(r *rand.Rand) {
	if r.Intn(60) == 0 {
		time.Sleep(ms(r.Intn(1200)))
	}
}

// snapshot reads several times in one transaction.
func (l *Ledger) snapshot(r *rand.Rand, reads int) {
	o := newOp("snapshot", l.name)
	o.Snapshot = true
	defer record(o)
	begin, token := "BEGIN TRANSACTION READONLY", l.token
	switch r.Intn(4) {
	case 0:
		begin, token = "BEGIN", l.readOnly
	case 1:
		begin = "BEGIN DEFERRED"
	}
	s := l.open(r, o, token)
	defer s.close()
	if s.run("each", ms(4000), begin)[0].Code != "OK" {
		return
	}
	t0 := s.t0
	for i := range 2 + r.Intn(reads) {
		sql := pick(r, headSQL, reportSQL(spin(r)))
		if stopping.Load() {
			break
		}
		if i == 0 && begin == "BEGIN DEFERRED" {
			sql, t0 = reportSQL(60000), now()
		}
		res := s.run(pick(r, "each", "cursor"), ms(5000), sql)[0]
		l.saw(o, res, t0, s.t1, 0)
		if res.Code != "OK" && (fate(res.Code) == "unknown" || i == 0 || r.Intn(2) == 0) {
			return
		}
		time.Sleep(ms(r.Intn(pick(r, 5, 5, 100, 1500))))
	}
	l.endAndGoOn(r, s, pick(r, "COMMIT", "ROLLBACK"), ms(4000))
}

// endAndGoOn ends a transaction, and does something else in the same call. That is an operation of its own.
func (l *Ledger) endAndGoOn(r *rand.Rand, s *Stream, end string, patience time.Duration) Res {
	o := newOp("read", l.name)
	defer record(o)
	o.What = fmt.Sprint("after op ", s.op.ID)
	read := pick(r, headSQL, reportSQL(spin(r)/4))
	sql := pick(r, []string{end, read}, []string{end, "BEGIN TRANSACTION READONLY", read, "COMMIT"}, []string{end, "BEGIN", read, "COMMIT"}, []string{end, insertSQL(o.ID, 0)})
	writes := strings.HasPrefix(sql[1], "INSERT")
	if writes && s.token == l.readOnly {
		sql, writes = sql[:1], false
	}
	res := s.run("batch", patience, sql...)
	if i := slices.Index(sql, read); i > 0 {
		l.saw(o, res[i], s.t0, s.t1, 0)
	}
	if writes {
		o.Kind, o.Parts = "follow", []int{0}
		if f := fate(res[1].Code); f == "yes" || f == "no" && fate(res[0].Code) != "unknown" {
			l.claim(o, "D27", f)
		}
	}
	return res[0]
}

// transaction reads, writes and commits in several calls, and then does all it may to learn the outcome.
func (l *Ledger) transaction(r *rand.Rand) {
	o := newOp("transaction", l.name)
	o.Snapshot = true
	defer record(o)
	s := l.open(r, o, cmp.Or(pick(r, l.token, tokens.sql), l.token))
	s.tagged = true
	defer s.close()
	begin, first := pick(r, "BEGIN IMMEDIATE", "BEGIN IMMEDIATE", "BEGIN"), headSQL
	if r.Intn(4) == 0 {
		first = reportSQL(spin(r) / 2)
	}
	for p := range 1 + r.Intn(3) {
		o.Parts = append(o.Parts, p)
	}
	giveUp := func() { l.claim(o, "D23", "no") }
	if r.Intn(2) == 0 {
		res := s.run("batch", ms(4000), begin, first)
		if l.saw(o, res[1], s.t0, s.t1, 0); res[1].Code != "OK" {
			giveUp()
			return
		}
	} else {
		if s.run("each", ms(4000), begin)[0].Code != "OK" {
			giveUp()
			return
		}
		res := s.run("each", ms(4000), first)[0]
		if l.saw(o, res, s.t0, s.t1, 0); res.Code != "OK" {
			giveUp()
			return
		}
	}
	end, broken := []string{"COMMIT"}, false
	for _, p := range o.Parts {
		think(r)
		sql := []string{insertSQL(o.ID, p)}
		if p == len(o.Parts)-1 && s.ws == nil && r.Intn(4) == 0 {
			end = append(sql, end...)
			break
		}
		if r.Intn(6) == 0 {
			sql = append([]string{"SAVEPOINT s", insertSQL(o.ID, 14), "DROP VIEW v", "CREATE VIEW v AS SELECT -1 AS gen", headSQL, "ROLLBACK TO s"}, sql...)
		}
		sql = append(sql, pick(r, headSQL, headSQL, headSQL, reportSQL(spin(r)/8)))
		res := s.run(pick(r, "batch", "batch", "cursor"), ms(4000), sql...)
		code := o.Calls[len(o.Calls)-1].Code
		if code == "" && !broken {
			l.saw(o, res[len(res)-1], o.T0, s.t1, p+1)
		} else if (code == "NOT_APPLIED" || code == "DATABASE_SUSPENDED" || code == "OUTCOME_UNKNOWN" || code == "SQLITE_INTERRUPT" || broken) && r.Intn(4) > 0 {
			broken = true // and go on blindly: nothing of it may commit
		} else {
			giveUp()
			return
		}
	}
	if broken {
		l.claim(o, "D24", "no")
	}
	if r.Intn(12) == 0 {
		if !broken { // a schema that nobody else may ever see
			s.run("batch", ms(2000), "DROP VIEW v", "CREATE VIEW v AS SELECT -2 AS gen", reportSQL(0))
		}
		if r.Intn(2) == 0 {
			l.endAndGoOn(r, s, "ROLLBACK", ms(2000))
		}
		giveUp()
		return
	}
	think(r)
	baton, wait := s.baton, patience(r, 4)
	for try := 0; try < 12; try++ {
		sql := end
		if try > 0 && r.Intn(3) == 0 {
			sql = []string{"ROLLBACK"}
		}
		s.once = s.ws == nil && r.Intn(3) == 0
		var code string
		if try == 0 && len(sql) == 1 && r.Intn(3) == 0 {
			code = l.endAndGoOn(r, s, sql[0], wait).Code
		} else {
			code = s.run("each", wait, sql...)[len(sql)-1].Code
		}
		wait = patience(r, 10)
		switch {
		case sql[0] == "ROLLBACK" && code == "OK":
			if s.ws == nil { // on a socket it may follow a COMMIT that has freed the stream
				l.claim(o, "D32", "no")
			}
		case code == "OK":
			l.claim(o, "D31", "yes")
		case code == "TRANSACTION_COMMITTED":
			l.claim(o, "D32", "yes")
		case code == "NOT_APPLIED":
			l.claim(o, "D31", "no")
		case r.Intn(5) == 0 || s.ws != nil && code == "LOST":
			s.close()
			l.lookUp(o)
			return
		default:
			if s.ws != nil && code != "OUTCOME_UNKNOWN" {
				return
			}
			time.Sleep(ms(r.Intn(10 << min(try, 6))))
			continue
		}
		if s.ws != nil || r.Intn(5) > 0 {
			return
		}
		s.baton = baton // as if that answer had been lost
		time.Sleep(ms(r.Intn(pick(r, 2, 50, 1500))))
	}
}

// lookUp starts over, and looks for the operation in a new write transaction, whose finding is final.
func (l *Ledger) lookUp(o *Op) {
	s := &Stream{op: o, token: l.token}
	defer s.close()
	if s.run("each", ms(8000), "BEGIN IMMEDIATE")[0].Code != "OK" {
		return
	}
	if res := s.run("each", ms(4000), fmt.Sprint("SELECT count(*) FROM log WHERE op=", o.ID))[0]; res.Code == "OK" {
		l.claim(o, "D33", map[bool]string{true: "yes", false: "no"}[res.Rows[0][0] > 0])
	}
}

func sqlite(file, sql string) string {
	b, _ := exec.Command("sqlite3", "file:"+file+"?immutable=1", sql).CombinedOutput()
	return strings.TrimSpace(string(b))
}

func numbers(s string) (out []int64) {
	for _, f := range strings.FieldsFunc(s, func(c rune) bool { return c == '|' || c == '\n' }) {
		n, _ := strconv.ParseInt(f, 10, 64)
		out = append(out, n)
	}
	return out
}

func (l *Ledger) readFile(o *Op, promise, file string, t0, t1 int64) {
	expect(promise, l.name, "integrity of "+file, sqlite(file, "PRAGMA integrity_check(3)"), "ok")
	if row := numbers(sqlite(file, reportSQL(0))); len(row) == 8 {
		l.saw(o, Res{Code: "OK", Rows: [][]int64{row}}, t0, t1, 0)
	}
}

func (l *Ledger) export() {
	o := newOp("export", l.name)
	defer record(o)
	status, body := o.admin("GET", "/export", nil, ms(8000))
	if status == 200 {
		file := fmt.Sprintf("%s/export-%d.db", work, o.ID)
		t1 := now()
		os.WriteFile(file, body, 0o600)
		l.readFile(o, "D63", file, o.T0, t1)
		os.Remove(file)
	}
}

func (l *Ledger) verify() {
	o := newOp("verify", l.name)
	defer record(o)
	if status, body := o.admin("POST", "/verify", nil, ms(8000)); status == 200 {
		var v struct{ Replicas []struct{ Index, Sha256 any } }
		json.Unmarshal(body, &v)
		for _, a := range v.Replicas {
			if b := v.Replicas[0]; a.Index == b.Index && a.Sha256 != nil && b.Sha256 != nil && a.Sha256 != "" && b.Sha256 != "" {
				expect("B6", l.name, string(body), fmt.Sprint(a.Sha256 == b.Sha256), "true")
			}
		}
	}
}

func (o *Op) admin(method, path string, body []byte, wait time.Duration) (int, []byte) {
	return o.call(method, "/v1/databases/"+o.DB+path, body, wait)
}

func (o *Op) call(method, path string, body []byte, wait time.Duration) (int, []byte) {
	return o.callAs(admin, method, path, body, wait)
}

func (o *Op) callAs(token, method, path string, body []byte, wait time.Duration) (int, []byte) {
	n, t0 := anyNode(), now()
	status, answer := request(n, method, path, token, body, wait)
	c := Call{Node: n.name, T0: t0, T1: now(), How: method + " " + path, Got: []string{fmt.Sprint(status)}}
	if status/100 != 2 {
		res := httpFailure(1, status, answer)[0]
		c.Code, c.Msg = res.Code, res.Msg
	}
	o.Calls = append(o.Calls, c)
	return status, answer
}

func spawn(f func()) {
	clients.Add(1)
	go func() { defer clients.Done(); f() }()
}

func fork(r *rand.Rand) *rand.Rand { return rand.New(rand.NewSource(r.Int63())) }

// patient sends calls to any node, whatever state it is in, and waits as long as it takes: none may hang.
func patient(r *rand.Rand) {
	for ; !stopping.Load(); time.Sleep(ms(25)) {
		r := fork(r)
		spawn(func() {
			l, n := pick(r, ledgers...), pick(r, members()...)
			o := newOp("patient", l.name)
			defer record(o)
			s := &Stream{op: o, token: l.token, once: true, node: n}
			if r.Intn(2) == 0 {
				s.ws = dial(n, l.name, l.token)
				defer s.close()
			}
			if r.Intn(4) == 0 {
				res := s.run("batch", 70*time.Second, reportSQL(spin(r)/4))[0]
				l.saw(o, res, s.t0, s.t1, 0)
				return
			}
			o.Parts = []int{0}
			res := s.run("batch", 70*time.Second, "BEGIN IMMEDIATE", insertSQL(o.ID, 0), "COMMIT")
			if f := fate(res[2].Code); f != "unknown" && fate(o.Calls[0].Code) != "unknown" || f == "yes" {
				l.claim(o, "D27", f)
			}
		})
	}
}

func user(r *rand.Rand) {
	for !stopping.Load() {
		l := ledgers[int(float64(len(ledgers))*r.Float64()*r.Float64())]
		switch x := r.Intn(1000); {
		case r.Intn(100) < *oursShare:
			l.ours(r)
		case r.Intn(100) < *burstShare:
			l.burst(r)
		case x < *blindShare:
			l.blind(r)
		case x < 350:
			l.write(r, "batch")
		case x < 355:
			l.write(r, "slow")
		case x < 475:
			l.write(r, pick(r, "maybe", "next", "next", "unit", "unit", "report-write", "late-write"))
		case x < 512:
			l.write(r, "bulk")
		case x < 700:
			l.read(r, nil, false)
		case x < 750: // several at once, so that followers run some
			var wg sync.WaitGroup
			for range 2 + r.Intn(4) {
				wg.Add(1)
				r := fork(r)
				go func() { defer wg.Done(); time.Sleep(ms(r.Intn(8))); l.read(r, nil, true) }()
			}
			l.write(r, "batch")
			l.read(r, nil, true)
			wg.Wait()
		case x < 790:
			l.snapshot(r, 4)
		case x < 990:
			l.transaction(r)
		case x < 995:
			o := newOp("vacuum", l.name)
			(&Stream{op: o, token: l.token, once: true}).run("each", ms(8000), "VACUUM")
			record(o)
		case x < 998:
			l.export()
		default:
			l.verify()
		}
		time.Sleep(ms(r.Intn(*pause + 1)))
	}
}
