package main

import (
	"bufio"
	"cmp"
	"context"
	"database/sql"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"time"

	client "github.com/flotilla-db/flotilla/clients/go"
)

// A Job is one use of one of Flotilla's own clients. worker.mjs and worker.py do with it what runInGo does.
type Job struct {
	ID        int64     `json:"id"`
	Do        string    `json:"do"` // exec, batch, transact, once, read or follow
	Nodes     []string  `json:"nodes"`
	OnlyGiven bool      `json:"only_given"`
	DB        string    `json:"db"`
	Token     string    `json:"token"`
	Timeout   float64   `json:"timeout"` // in seconds
	Key       string    `json:"key"`
	Read      string    `json:"read"`  // a query of one row, which comes first
	Write     string    `json:"write"` // runs once for each of Args
	Args      [][]int64 `json:"args"`
	Cursor    string    `json:"cursor"`
	Count     int       `json:"count"` // of the commits to follow
}

// A Done is what came of a Job.
type Done struct {
	ID            int64
	Outcome       string // ok, not_applied, partly_applied, unknown, key_used or key_committed
	Code, Message string
	Row           []int64 // that the last run has read
	RowID         int64   // of the last row that it added
	Won           bool    // what once returned
	Commits       []feedCommit
}

var runners = map[string]func(Job) Done{"go": runInGo, "cli": runInShell}

func startOurClients() {
	dir := os.Getenv("WORKERS")
	runners["js"] = startWorker("node", dir+"/worker.mjs")
	runners["py"] = startWorker("env", "PYTHONPATH="+dir+"/../../../clients/python", "python3", "-B", dir+"/worker.py")
}

// startWorker runs a program that takes one Job from each line, and prints each Done on one.
func startWorker(command ...string) func(Job) Done {
	cmd := exec.Command(command[0], command[1:]...)
	in, _ := cmd.StdinPipe()
	from, _ := cmd.StdoutPipe()
	if cmd.Stderr = os.Stderr; cmd.Start() != nil {
		fatal("%v does not start", command)
	}
	var waiting sync.Map
	go func() {
		for d := json.NewDecoder(bufio.NewReader(from)); ; {
			var done Done
			if err := d.Decode(&done); err != nil {
				fatal("%v: %v", command, err)
			}
			if c, ok := waiting.LoadAndDelete(done.ID); ok {
				c.(chan Done) <- done
			}
		}
	}()
	var sending sync.Mutex
	return func(j Job) Done {
		c := make(chan Done, 1)
		waiting.Store(j.ID, c)
		sending.Lock()
		in.Write(append(encode(j), '\n'))
		sending.Unlock()
		patience := time.Duration(j.Timeout*float64(time.Second))*6 + 90*time.Second
		if j.Do == "follow" { // which waits for commits for ever
			patience = 15 * time.Second
		}
		select {
		case done := <-c:
			return done
		case <-time.After(patience):
			return Done{Outcome: "hung"}
		}
	}
}

var goClients sync.Map

type tokenKey struct{}

func goClient(j Job) *client.Client {
	name := fmt.Sprint(j.Nodes, j.OnlyGiven)
	c, ok := goClients.Load(name)
	if !ok {
		made, err := client.NewClient(client.Config{Nodes: j.Nodes, OnlyGivenNodes: j.OnlyGiven,
			TokenFor: func(ctx context.Context, _ string) (string, error) {
				token, _ := ctx.Value(tokenKey{}).(string)
				return token, nil
			}})
		if err != nil {
			fatal("%v", err)
		}
		c, _ = goClients.LoadOrStore(name, made)
	}
	return c.(*client.Client)
}

var outcomes = map[error]string{client.ErrNotApplied: "not_applied", client.ErrPartlyApplied: "partly_applied",
	client.ErrOutcomeUnknown: "unknown", client.ErrKeyUsed: "key_used", client.ErrKeyCommitted: "key_committed"}

func runInGo(j Job) (done Done) {
	ctx, cancel := context.WithTimeout(context.WithValue(context.Background(), tokenKey{}, j.Token), time.Duration(j.Timeout*float64(time.Second)))
	defer cancel()
	if j.Key != "" && j.Do != "once" {
		ctx = client.WithKey(ctx, j.Key)
	}
	db := goClient(j).DB(j.DB)
	args := func(i int) []any { return []any{j.Args[i][0], j.Args[i][1]} }
	read := func(row *sql.Row) error {
		got := make([]int64, 2)
		err := row.Scan(&got[0], &got[1])
		if err == nil {
			done.Row = got
		}
		return err
	}
	work := func(tx *sql.Tx) error {
		err := read(tx.QueryRowContext(ctx, j.Read))
		for i := 0; err == nil && i < len(j.Args); i++ {
			_, err = tx.ExecContext(ctx, j.Write, args(i)...)
		}
		return err
	}
	var err error
	switch j.Do {
	case "read":
		err = read(db.QueryRowContext(ctx, j.Read))
	case "exec":
		var res sql.Result
		if res, err = db.ExecContext(ctx, j.Write, args(0)...); err == nil {
			done.RowID, _ = res.LastInsertId()
		}
	case "batch":
		var statements []client.Statement
		for i := range j.Args {
			statements = append(statements, client.SQL(j.Write, args(i)...))
		}
		var res []client.Result
		if res, err = client.Batch(ctx, db, statements...); err == nil {
			done.RowID = res[len(res)-1].LastInsertID
		}
	case "transact":
		err = client.Transact(ctx, db, work)
	case "once":
		done.Won, err = client.Once(ctx, db, j.Key, work)
	case "follow":
		for c, failed := range goClient(j).Changes(ctx, j.DB, j.Cursor) {
			if err = failed; err != nil {
				break
			}
			var commit feedCommit
			json.Unmarshal(encode(c), &commit)
			if done.Commits = append(done.Commits, commit); len(done.Commits) == j.Count {
				break
			}
		}
	}
	done.Outcome = "ok"
	if e := new(client.Error); errors.As(err, &e) {
		done.Outcome, done.Code, done.Message = outcomes[e.Outcome], e.Code, e.Message
	} else if err != nil { // from database/sql, which says nothing of the outcome
		done.Outcome, done.Message = "unknown", err.Error()
	}
	return done
}

// runInShell takes an exec or a batch without a key. The command must say so if it may have changed anything.
func runInShell(j Job) Done {
	var script string
	for _, args := range j.Args {
		script += fmt.Sprintf(strings.ReplaceAll(j.Write, "?", "%d")+";\n", args[0], args[1])
	}
	if j.Do == "batch" {
		script = "BEGIN;\n" + script + "COMMIT;"
	}
	text, err := exec.Command(bin, "sql", j.DB, script, "--url", strings.Join(j.Nodes, ","), "--token", j.Token, "--max-time", fmt.Sprint(j.Timeout, "s")).CombinedOutput()
	if err == nil {
		return Done{Outcome: "ok"}
	} else if strings.Contains(string(text), "OUTCOME_UNKNOWN") {
		return Done{Outcome: "unknown", Code: "OUTCOME_UNKNOWN", Message: string(text)}
	}
	return Done{Outcome: "not_applied", Code: "NOT_APPLIED", Message: string(text)}
}

var lossyAddresses sync.Map

// lossy returns the address of a proxy for a node. It cuts some connections: before a request, after it, or with
// the request still on its way, to arrive seconds after its sender has given it up.
func lossy(n *Node) string {
	address, _ := lossyAddresses.LoadOrStore(n, sync.OnceValue(func() string {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			fatal("%v", err)
		}
		go func() {
			for from, err := l.Accept(); err == nil; from, err = l.Accept() {
				go relay(from, n)
			}
		}()
		return l.Addr().String()
	}))
	return address.(func() string)()
}

func relay(from net.Conn, n *Node) {
	defer from.Close()
	to, err := net.DialTimeout("tcp", n.ip+":8080", 2*time.Second)
	if err != nil {
		return
	}
	defer to.Close()
	go func() { io.Copy(from, to); from.Close() }()
	for b := make([]byte, 64<<10); ; {
		size, err := from.Read(b)
		switch x := rand.Intn(100); {
		case err != nil || x < 3:
			return
		case x < 10:
			from.Close()
			time.Sleep(ms(rand.Intn([]int{1, 1, 30, 3000}[rand.Intn(4)])))
			to.Write(b[:size])
			time.Sleep(time.Second)
			return
		}
		to.Write(b[:size])
	}
}

// use has one of the clients do a job, and notes that in the operation.
func (l *Ledger) use(r *rand.Rand, o *Op, language string, j Job) Done {
	// A transaction that is given up can keep the write lock for 5 s, so that must be rare.
	rough := j.Do != "transact" && j.Do != "once" && (language != "cli" || j.Do == "exec") || r.Intn(8) == 0
	j.ID, j.DB, j.OnlyGiven = lastOp.Add(1), l.name, rough && r.Intn(3) == 0
	j.Token = cmp.Or(j.Token, l.writer(r))
	if j.Timeout == 0 && rough {
		j.Timeout = pick(r, 0.004, 0.02, 0.3, 2, 20, 20, 20, 20)
	}
	j.Timeout = cmp.Or(j.Timeout, 20)
	for _, n := range members() {
		if j.OnlyGiven {
			j.Nodes = append(j.Nodes, "http://"+lossy(n))
		} else {
			j.Nodes = append(j.Nodes, "http://"+n.ip+":8080")
		}
	}
	c := Call{How: language + " " + j.Do, T0: now()}
	done := runners[language](j)
	c.T1, c.Got = now(), []string{done.Outcome}
	if done.Outcome != "ok" {
		c.Code, c.Msg = done.Code, done.Code+" "+done.Message
	}
	if c.Code == "NO_ANSWER" || c.Code == "" && c.Msg != "" {
		c.Code, c.Msg = "LOST", ""
	}
	if done.Outcome == "hung" && j.Do != "follow" {
		expect("C6", l.name, fmt.Sprintf("%s of op %d with a timeout of %v s", c.How, o.ID, j.Timeout), "hung", "ended")
	}
	o.Calls = append(o.Calls, c)
	return done
}

func anyLanguage(r *rand.Rand) string { return pick(r, "go", "js", "py") }

// ours does one piece of work through Flotilla's clients. Work with a key has several callers, at once and later.
func (l *Ledger) ours(r *rand.Rand) {
	j := Job{Do: pick(r, "exec", "exec", "batch", "batch", "transact", "once", "read"), Read: headSQL, Write: postSQL}
	if j.Do == "once" && *earlier != "" {
		j.Do = "transact"
	}
	language := anyLanguage(r)
	if (j.Do == "exec" || j.Do == "batch") && r.Intn(8) == 0 {
		language = "cli"
	}
	o := newOp(language+"-"+j.Do, l.name)
	defer record(o)
	if j.Do == "read" {
		if done := l.use(r, o, language, j); done.Outcome == "ok" {
			l.saw(o, Res{Code: "OK", Rows: [][]int64{done.Row}}, o.T0, now(), 0)
		}
		return
	}
	for p := range 1 + r.Intn(3) {
		if p == 0 || j.Do != "exec" {
			j.Args, o.Parts = append(j.Args, []int64{o.ID, int64(p)}), append(o.Parts, p)
		}
	}
	callers := 1
	if j.Do == "once" || j.Do != "transact" && language != "cli" && r.Intn(3) == 0 {
		j.Key, callers = fmt.Sprint("ours-", o.ID), 1+r.Intn(3)
	}
	parts, all := make([]Op, callers), make([]Done, callers)
	var wg sync.WaitGroup
	for i := range callers {
		r, language := fork(r), language
		if j.Do == "once" {
			language = anyLanguage(r)
		}
		wg.Go(func() {
			time.Sleep(ms(i * r.Intn(pick(r, 1, 10, 700))))
			parts[i].ID = o.ID
			all[i] = l.use(r, &parts[i], language, j)
		})
	}
	wg.Wait()
	promise := map[string]string{"transact": "C3", "once": "C4"}[j.Do]
	if promise == "" {
		promise = "C1"
	}
	for i, done := range all {
		c := parts[i].Calls[0]
		o.Calls = append(o.Calls, c)
		if done.Outcome != "ok" {
			continue
		}
		o.Told = append(o.Told, Told{promise, "yes", c.T1})
		if done.RowID != 0 {
			o.RowIDs = append(o.RowIDs, done.RowID)
		}
		if done.Won {
			o.Wins++
		}
		if j.Do == "transact" || done.Won {
			l.saw(o, Res{Code: "OK", Rows: [][]int64{done.Row}}, c.T0, c.T1, 0)
		}
	}
	if !slices.ContainsFunc(all, func(d Done) bool { return d.Outcome != "not_applied" }) {
		l.claim(o, "C2", "no")
	}
}

func isOurs(kind string) bool {
	language, _, _ := strings.Cut(kind, "-")
	return language == "go" || language == "js" || language == "py" || language == "cli"
}
