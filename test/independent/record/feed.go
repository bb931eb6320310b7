package main

import (
	"encoding/json"
	"fmt"
	"io"
	"math/rand"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"time"
)

// A feedCommit is an entry of a feed, as the node or any client gives it.
type feedCommit struct {
	Database, Cursor, Actor, Event string
	Resync                         bool
	Changes                        []struct {
		Table, Op string
		New       struct{ Seq, Op, Part, H int64 }
	}
}

// A Commit is what the record keeps of one.
type Commit struct {
	Cursor string
	Actor  string     `json:",omitempty"`
	Event  string     `json:",omitempty"`
	Rows   [][2]int64 `json:",omitempty"` // of the log: seq, and 16*op+part
	Head   [2]int64   // seq and hash after it, if it has any rows
	Other  string     `json:",omitempty"` // a change that no client makes
}

func (f feedCommit) kept() Commit {
	c := Commit{Cursor: f.Cursor, Actor: f.Actor, Event: f.Event}
	for _, change := range f.Changes {
		switch row := change.New; change.Table + " " + change.Op {
		case "log insert":
			c.Rows = append(c.Rows, [2]int64{row.Seq, row.Op*16 + row.Part})
		case "head update":
			c.Head = [2]int64{row.Seq, row.H}
		case "acct update":
		default:
			c.Other = change.Table + " " + change.Op
		}
	}
	slices.SortFunc(c.Rows, func(a, b [2]int64) int { return int(a[0] - b[0]) })
	return c
}

// The consumers' token opens only the first ten ledgers.
const consumersPattern = "ledger?"

func consumed(name string) bool {
	return len(name) == len(consumersPattern) && strings.HasPrefix(name, "ledger")
}

func startFeeds(launch func(func(*rand.Rand))) {
	each(func(l *Ledger) {
		if l.fed {
			o := &Op{DB: l.name}
			until(o, func() bool {
				status, _ := o.admin("PUT", "/feed", encode(J{"tables": []string{"log", "head", "acct"}}), time.Minute)
				return status == 200
			})
		}
	})
	for _, l := range ledgers {
		if l.fed {
			launch(l.follow)
		}
	}
	launch(func(r *rand.Rand) { consume(r, mirrorArgs()...) })
	launch(func(r *rand.Rand) { consume(r, webhookArgs()...) })
	launch(watchMirror)
}

// follow reads a ledger's feed from its start, by turns with each client and without one.
func (l *Ledger) follow(r *rand.Rand) {
	for ; !stopping.Load(); time.Sleep(ms(r.Intn(400))) {
		if r.Intn(2) == 0 {
			l.readFeed(pick(r, 1, 7, 1000), pick(r, "0s", "300ms"))
			continue
		}
		o := newOp("feed", l.name)
		done := l.use(r, o, anyLanguage(r), Job{Do: "follow", Token: tokens.feed, Timeout: 5, Cursor: l.cursor, Count: 1 + r.Intn(12)})
		for _, c := range done.Commits {
			o.Commits, l.cursor = append(o.Commits, c.kept()), c.Cursor
		}
		record(o)
	}
}

// readFeed reports whether it has read to the end.
func (l *Ledger) readFeed(limit int, wait string) bool {
	o := newOp("feed", l.name)
	defer record(o)
	var page struct {
		Commits []feedCommit
		Next    string
		Behind  int
	}
	path := fmt.Sprintf("/db/%s/changes?after=%s&limit=%d&wait=%s", l.name, url.QueryEscape(l.cursor), limit, wait)
	if status, body := o.callAs(tokens.feed, "GET", path, nil, ms(5000)); status != 200 || json.Unmarshal(body, &page) != nil {
		return false
	}
	for _, c := range page.Commits {
		o.Commits = append(o.Commits, c.kept())
	}
	l.cursor, o.Complete = page.Next, page.Behind == 0
	return o.Complete
}

// consumer returns one of the commands that follow all feeds.
func consumer(args ...string) *exec.Cmd {
	var urls []string
	for _, n := range members() {
		urls = append(urls, "http://"+n.ip+":8080")
	}
	cmd := exec.Command(bin, append([]string{"feed"}, args...)...)
	cmd.Env = append(os.Environ(), "FLOTILLA_URL="+strings.Join(urls, ","), "FLOTILLA_TOKEN="+tokens.consumers)
	cmd.Stderr, _ = os.OpenFile(*out+"/"+args[0]+".log", os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o644)
	return cmd
}

// consume keeps one running, and kills it every few seconds.
func consume(r *rand.Rand, args ...string) {
	for !stopping.Load() {
		cmd := consumer(args...)
		if err := cmd.Start(); err != nil {
			fatal("%v", err)
		}
		time.Sleep(ms(r.Intn(pick(r, 300, 4000, 12000))))
		cmd.Process.Kill()
		cmd.Wait()
	}
}

func mirrorArgs() []string { return []string{"mirror", "--into", work + "/mirror.db"} }

var webhookArgs = sync.OnceValue(func() []string {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		fatal("%v", err)
	}
	go http.Serve(l, http.HandlerFunc(webhook))
	return []string{"send", "--to", "http://" + l.Addr().String(), "--state", work + "/webhook.db"}
})

// webhook fails now and then, before or after it has taken a commit.
func webhook(w http.ResponseWriter, req *http.Request) {
	var c feedCommit
	body, err := io.ReadAll(req.Body)
	x := rand.Intn(300)
	if err != nil || x < 2 && !stopping.Load() {
		w.WriteHeader(500)
	}
	if err == nil && (x > 0 || stopping.Load()) && json.Unmarshal(body, &c) == nil {
		o := newOp("webhook", c.Database)
		o.What, o.Commits = req.Header.Get("webhook-id"), []Commit{c.kept()}
		record(o)
	}
}

const mirrorSQL = `SELECT _database, seq, h, (SELECT sum(bal*(id+1)) FROM acct WHERE _database = head._database),
	(SELECT sum(bal) FROM acct WHERE _database = head._database), (SELECT count(*) FROM log WHERE _database = head._database) FROM head`

// readMirror takes each database in the mirror for a read that was sent at a moment, and returns their names.
func readMirror(sent int64) (names []string) {
	text, err := exec.Command("sqlite3", "-readonly", "-cmd", ".timeout 2000", work+"/mirror.db", mirrorSQL).Output()
	if err != nil {
		return nil
	}
	for line := range strings.Lines(string(text)) {
		name, rest, _ := strings.Cut(strings.TrimSpace(line), "|")
		row, o := numbers(rest), newOp("mirror", name)
		if len(row) == 5 {
			o.Saw = []Seen{{T0: sent, T1: now(), Seq: row[0], H: row[1], Report: row[2:]}}
		}
		record(o)
		names = append(names, name)
	}
	return names
}

func watchMirror(r *rand.Rand) {
	for ; !stopping.Load(); time.Sleep(ms(r.Intn(1000))) {
		readMirror(0)
	}
}

// drainFeeds has every reader go to the end, where each must have all that was acknowledged.
func drainFeeds() {
	var want []string
	for _, l := range ledgers {
		if l.fed {
			until(&Op{DB: l.name, Kind: "feed"}, func() bool { return l.readFeed(1000, "0s") })
		}
		if l.fed && consumed(l.name) {
			want = append(want, l.name)
		}
	}
	t := now()
	for _, args := range [][]string{mirrorArgs(), webhookArgs()} {
		expect("F5", "", "feed "+args[0]+" --once", fmt.Sprint(consumer(append(slices.Clone(args), "--once", "--max-time", "3m")...).Run()), "<nil>")
	}
	got := readMirror(t)
	slices.Sort(got)
	expect("F5", "", "the databases in the mirror", fmt.Sprint(got), fmt.Sprint(want))
	for _, name := range want {
		o := newOp("webhook", name)
		o.T0, o.Complete = t, true
		record(o)
		o = newOp("mirrored", name)
		text, _ := exec.Command("sqlite3", "-readonly", work+"/mirror.db", "SELECT op*16+part FROM log WHERE _database = '"+name+"' ORDER BY seq").Output()
		o.T0, o.Log = t, numbers(string(text))
		record(o)
	}
}

// judgeFeed holds what one reader of a ledger's feed got against the ledger's rows. Only a webhook may get a commit again.
func judgeFeed(ops []*Op, kind string, final []int64, states []state, byID map[int64]*Op, known floor, x excuses, bad complaint) {
	promise := map[string]string{"feed": "F1", "webhook": "F4"}[kind]
	ids := map[string]string{}
	at, resets, rescues := int64(0), 0, 0
	// Each reset stands for one commit, and so for the rows of one operation.
	unexplained := func(to int64) bool {
		skipped := map[int64]bool{}
		for _, row := range final[min(at, to):to] {
			skipped[row/16] = true
		}
		return len(skipped) > resets
	}
	for _, o := range ops {
		if o.Kind != kind {
			continue
		}
		for _, c := range o.Commits {
			if id, repeated := ids[c.Cursor]; repeated {
				if kind == "feed" || id != o.What {
					bad(promise, o, "commit %s comes again, with the ids %q and %q", c.Cursor, id, o.What)
				}
				continue
			}
			ids[c.Cursor] = o.What
			// A database without a feed keeps no trace of its rescue, and so passes for another. No rescue excuses a missing row.
			rescued := (c.Event == "rescued" || c.Event == "replaced" && at == 0) && rescues < x.rescued(o.DB, 0, o.T1)
			if c.Event == "rescued" {
				rescues++
			}
			if c.Other != "" || c.Event != "" && !rescued && !slices.Contains([]string{"on", "schema", "vacuum", "reset"}, c.Event) {
				bad("F2", o, "commit %s has what never happened: %s%s", c.Cursor, c.Other, c.Event)
			}
			if c.Event == "reset" {
				if resets++; !x.full { // no client of a ledger writes enough for one
					bad("F7", o, "commit %s is a reset, though no disk was full", c.Cursor)
				}
			}
			for i, row := range c.Rows {
				seq := row[0]
				if seq < 1 || seq > int64(len(final)) || final[seq-1] != row[1] {
					bad("F2", o, "commit %s has row %d of op %d, which the ledger has not", c.Cursor, seq, row[1]/16)
					continue
				}
				if seq <= at || seq > at+1 && (i > 0 || unexplained(seq-1)) {
					bad(promise, o, "commit %s has row %d after row %d", c.Cursor, seq, at)
				}
				at, resets = seq, 0
				w := byID[row[1]/16]
				if w != nil && w.Actor != "" && w.Actor != c.Actor {
					bad("F1", o, "op %d was sent by %q, and its commit says %q", w.ID, w.Actor, c.Actor)
				}
				if row[1]/16 != c.Rows[0][1]/16 {
					bad("F1", o, "commit %s has rows of the ops %d and %d", c.Cursor, c.Rows[0][1]/16, row[1]/16)
				}
				if i < len(c.Rows)-1 {
					continue
				}
				if c.Head != [2]int64{seq, states[seq].h} {
					bad("F2", o, "commit %s ends at row %d, and its trigger's row says %v", c.Cursor, seq, c.Head)
				}
				if w != nil && w.Kind != "unit" && w.Kind != "blind" && seq < int64(len(final)) && final[seq]/16 == w.ID {
					bad("F2", o, "commit %s has a part of op %d", c.Cursor, w.ID)
				}
			}
		}
		if floor, by := known.before(o.T0); o.Complete && at < floor && unexplained(floor) {
			bad(promise, o, "the feed ends at row %d, though op %d had seen row %d", at, by, floor)
		}
		if n := x.rescued(o.DB, 0, o.T0); o.Complete && kind == "feed" && n > 0 && rescues == 0 {
			bad("F8", o, "the feed does not tell of its %d rescues", n)
		}
	}
}
