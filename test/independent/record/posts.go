package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math/rand"
	"strings"
	"sync"
	"time"
)

// postSQL has one text for all writes, as an application's has. Only such calls share one of SQLite's transactions.
const postSQL = "INSERT INTO log(op,part,pad) VALUES(?,?,randomblob(20))"

// failingSQL adds its row, and then breaks a constraint.
const failingSQL = "INSERT INTO log(op,part) VALUES(?,?), (NULL,0)"

// slowPostSQL is a plain write that lasts long enough to be listed. The canceller finds its operation in its text.
const slowPostSQL = "INSERT INTO log(op,part) SELECT ?, ? FROM (WITH RECURSIVE c(i) AS (SELECT 0 UNION ALL SELECT i+1 FROM c WHERE i<%d) SELECT max(i) FROM c) /*op %d*/"

// withArgs appends arguments to a statement, for [statement] to take off again.
func withArgs(sql string, args ...any) string { return sql + "\x00" + fmt.Sprintln(args...) }

func statement(sql string) J {
	text, list, _ := strings.Cut(sql, "\x00")
	args := []J{}
	for _, a := range strings.Fields(list) {
		args = append(args, J{"type": "integer", "value": a})
	}
	return J{"sql": text, "args": args}
}

// tokens are those that open many databases. A run with -earlier has none.
var tokens struct{ sql, noDDL, readOnly, elsewhere, feed, consumers string }

func makeTokens() {
	for to, flags := range map[*string]string{
		&tokens.sql: "sql --subject api --match ledger*", &tokens.noDDL: "sql --subject no-ddl --no-ddl",
		&tokens.readOnly: "sql --subject reader --read-only", &tokens.elsewhere: "sql --subject other --match other*",
		&tokens.feed: "feed --subject follower", &tokens.consumers: "feed --subject consumer --match " + consumersPattern,
	} {
		until(&Op{Kind: "token"}, func() bool {
			var made struct{ Token string }
			text, _ := flotilla(anyNode(), strings.Fields("token create --json --scope "+flags)...)
			json.Unmarshal([]byte(text), &made)
			*to = made.Token
			return *to != ""
		})
	}
}

// writer returns a token that may add rows.
func (l *Ledger) writer(r *rand.Rand) string {
	return cmp.Or(pick(r, l.token, tokens.sql, tokens.noDDL), l.token)
}

// burst sends a database several small writes at once, so that they meet in one turn. Some must fail.
func (l *Ledger) burst(r *rand.Rand) {
	var wg sync.WaitGroup
	for range 2 + r.Intn(8) {
		r := fork(r)
		wg.Go(func() {
			if r.Intn(12) == 0 && *earlier == "" {
				l.trespass(r)
			} else {
				l.post(r)
			}
		})
	}
	wg.Wait()
}

// post sends a lone statement or a batch that only writes, and repeats it if it has a key.
func (l *Ledger) post(r *rand.Rand) {
	o := newOp("post", l.name)
	defer record(o)
	s := &Stream{op: o, token: l.writer(r), once: true}
	o.Actor = map[string]string{tokens.sql: "api", tokens.noDDL: "no-ddl"}[s.token]
	mode, sql := pick(r, "each", "batch"), []string(nil)
	for p := range 1 + r.Intn(3) {
		if p == 0 || mode == "batch" {
			sql, o.Parts = append(sql, withArgs(postSQL, o.ID, p)), append(o.Parts, p)
		}
	}
	last := len(sql) - 1
	if x := r.Intn(*failOneIn); x == 0 { // seldom, since a failure stops a database from sharing for a while
		o.Kind, sql[last] = "maybe", withArgs(failingSQL, o.ID, last)
	} else if x == 1 {
		o.Kind, sql[last] = "slow", withArgs(fmt.Sprintf(slowPostSQL, *longest, o.ID), o.ID, last)
	}
	if mode == "batch" {
		sql, last = append(append([]string{"BEGIN IMMEDIATE"}, sql...), "COMMIT"), last+1
	}
	if r.Intn(2) == 0 {
		s.key = fmt.Sprint("post-", o.ID)
	} else if r.Intn(8) == 0 {
		s.ws = dial(anyNode(), l.name, s.token)
		defer s.close()
	}
	doubt := false
	for try := 0; try == 0 || s.key != "" && try < 5; try++ {
		time.Sleep(ms(try * r.Intn(40<<try)))
		res := s.run(mode, patience(r, 20), sql...)
		code := o.Calls[try].Code
		if code == "" {
			o.RowIDs, o.Answers = append(o.RowIDs, res[last].RowID), append(o.Answers, fmt.Sprint(res))
			l.claim(o, "D27", "yes")
		} else if strings.HasPrefix(code, "SQLITE_") {
			o.Answers = append(o.Answers, fmt.Sprint(res))
			l.claim(o, "D34", "no")
		}
		if doubt = doubt || fate(code) == "unknown" && code != ""; len(o.Told) > 0 && r.Intn(8) > 0 {
			return
		}
	}
	if !doubt && len(o.Told) == 0 {
		l.claim(o, "B9", "no")
	}
}

// trespass asks for what its token does not allow, with the texts that others have just had compiled.
func (l *Ledger) trespass(r *rand.Rand) {
	o := newOp("trespass", l.name)
	defer record(o)
	o.Parts = []int{0}
	s, post := &Stream{op: o, once: true}, withArgs(postSQL, o.ID, 0)
	sql := pick(r, []string{post}, []string{"BEGIN IMMEDIATE", post, "COMMIT"})
	switch o.What = pick(r, "no-ddl", "no-ddl", "read-only", "pattern", "feed", "another's", "feed's rows"); o.What {
	case "no-ddl":
		s.token = tokens.noDDL
		sql = []string{"BEGIN IMMEDIATE", post, pick(r, "DROP VIEW v", "CREATE TABLE IF NOT EXISTS log(x)", "PRAGMA user_version=7", "ALTER TABLE bulk ADD x"), "COMMIT"}
	case "read-only":
		s.token = pick(r, tokens.readOnly, l.readOnly)
	case "pattern":
		s.token = tokens.elsewhere
	case "feed":
		s.token = tokens.feed
	case "another's":
		s.token = pick(r, ledgers...).token
	default:
		token := pick(r, l.token, tokens.sql, tokens.readOnly, tokens.consumers)
		if token != tokens.consumers || !consumed(l.name) {
			status, _ := o.callAs(token, "GET", "/db/"+l.name+"/changes?after=", nil, ms(3000))
			expect("F6", l.name, fmt.Sprint("its feed was read without the right, in op ", o.ID), fmt.Sprint(status == 200), "false")
		}
		return
	}
	if s.token == l.token {
		return
	}
	if r.Intn(3) == 0 {
		s.ws = dial(anyNode(), l.name, s.token)
		defer s.close()
	} else if r.Intn(2) == 0 {
		s.key = fmt.Sprint("post-", o.ID)
	}
	s.run(map[bool]string{true: "each", false: "batch"}[len(sql) == 1], ms(3000), sql...)
	l.claim(o, "S1", "no")
	expect("S1", l.name, fmt.Sprintf("op %d, with the token %q, succeeded", o.ID, o.What), fmt.Sprint(o.Calls[0].Code == ""), "false")
}

// revoker makes service tokens and revokes them. Ten seconds later no node may take one, even on a socket that was open.
func revoker(r *rand.Rand) {
	for ; !stopping.Load(); time.Sleep(ms(r.Intn(2000))) {
		l := pick(r, ledgers...)
		o := newOp("revoked", "")
		var made struct{ Token, ID string }
		_, body := o.call("POST", "/v1/tokens", encode(J{"scope": "sql", "subject": "leaked"}), ms(3000))
		if json.Unmarshal(body, &made); made.ID == "" {
			continue
		}
		var streams []*Stream
		for _, n := range members() {
			s := &Stream{op: &Op{DB: l.name}, token: made.Token, node: n, ws: dial(n, l.name, made.Token)}
			streams = append(streams, s, &Stream{op: &Op{DB: l.name}, token: made.Token, node: n, once: true})
		}
		status, _ := o.call("DELETE", "/v1/tokens/"+made.ID, nil, ms(8000))
		record(o)
		for _, s := range streams {
			spawn(func() {
				defer s.close()
				if status == 200 {
					time.Sleep(10 * time.Second)
					code := s.run("each", ms(3000), headSQL)[0].Code
					expect("D170", l.name, fmt.Sprintf("%s took the token that op %d revoked", s.node.name, o.ID), fmt.Sprint(code == "OK"), "false")
				}
			})
		}
	}
}
