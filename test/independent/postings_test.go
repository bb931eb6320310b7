package independent

import (
	"cmp"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"
	"golang.org/x/sync/errgroup"
)

var (
	postingRate = flag.Int("postings", 200,
		"month-end postings a second, of the check's own making")
	firmCount = flag.Int("firms", 30, "the databases that get them; one in fifteen is busy")
	firmScale = flag.Float64("scale", 0.002, "the size of the busy ones; 1 is 5 to 200 MB")
)

const (
	firmPrefix = "books-"
	accounts   = 200
	firmSchema = `
		CREATE TABLE accounts (id INTEGER PRIMARY KEY, code TEXT, name TEXT, balance INTEGER);
		CREATE TABLE entries (id INTEGER PRIMARY KEY,
			ref TEXT UNIQUE, posted_at INTEGER, memo TEXT);
		CREATE TABLE lines (id INTEGER PRIMARY KEY,
			entry_id INTEGER, account_id INTEGER, amount INTEGER);
		CREATE INDEX lines_by_account ON lines (account_id, id);
		CREATE INDEX lines_by_entry ON lines (entry_id);
		INSERT INTO entries SELECT value, hex(randomblob(18)), value, 'An earlier invoice'
			FROM generate_series(1, %d);
		INSERT INTO lines SELECT NULL, id, 1 + id %% 200, side * id
			FROM entries, (SELECT 1 AS side UNION SELECT -1) ORDER BY id;
		INSERT INTO accounts SELECT value, value, 'Account', 0 FROM generate_series(1, 200);`

	// What @libsql/client sends for batch([...], "write").
	postingBody = `{"requests":[` +
		`{"type":"store_sql","sql_id":0,` +
		`"sql":"INSERT INTO entries(ref, posted_at, memo) VALUES (?, ?, ?)"},` +
		`{"type":"store_sql","sql_id":1,"sql":"INSERT INTO lines(entry_id, account_id, amount) ` +
		`VALUES ((SELECT max(id) FROM entries), ?, ?)"},` +
		`{"type":"store_sql","sql_id":2,` +
		`"sql":"UPDATE accounts SET balance = balance + ? WHERE id = ?"},` +
		`{"type":"batch","batch":{"steps":[{"stmt":{"sql":"BEGIN IMMEDIATE"` + noArgs + `,` +
		after + `0},"stmt":{"sql_id":0,"args":[{"type":"text","value":"%[1]s"},` +
		float + `%[2]d},{"type":"text","value":"Month-end invoice %[2]d"}` + endArgs +
		after + `1},"stmt":{"sql_id":1,"args":[` + float + `%[3]d},` + float + `%[5]d}` + endArgs +
		after + `2},"stmt":{"sql_id":1,"args":[` + float + `%[4]d},` + float + `-%[5]d}` + endArgs +
		after + `3},"stmt":{"sql_id":2,"args":[` + float + `%[5]d},` + float + `%[3]d}` + endArgs +
		after + `4},"stmt":{"sql_id":2,"args":[` + float + `-%[5]d},` + float + `%[4]d}` + endArgs +
		after + `5},"stmt":{"sql":"COMMIT"` + noArgs + `,` +
		`{"condition":{"type":"not","cond":{"type":"ok","step":6}},` +
		`"stmt":{"sql":"ROLLBACK"` + noArgs + `]}},{"type":"close"}]}`
	after   = `{"condition":{"type":"ok","step":`
	float   = `{"type":"float","value":`
	endArgs = `],"named_args":[],"want_rows":true}},`
	noArgs  = `,"args":[],"named_args":[],"want_rows":false}}`

	// The last entry tells at which point of the firm's history the balance was read.
	balanceBody = `{"requests":[{"type":"execute","stmt":{"sql":"SELECT balance, ` +
		`(SELECT max(id) FROM entries) FROM accounts WHERE id = ?","args":[` + float + `%d}],` +
		`"named_args":[],"want_rows":true}},{"type":"close"}]}`
)

// A posting follows from its number, so the record need not hold it. Odd ones have a key.
type posting struct {
	ref                   string
	debit, credit, amount int64
}

func postingOf(id int64) posting {
	var r rand.PCG
	r.Seed(uint64(id), uint64(id)*0x9e3779b97f4a7c15)
	account := func() int64 { return int64(math.Pow(accounts, float64(r.Uint64()>>11)/(1<<53))) }
	ref := fmt.Sprintf("%016x-%016x-00", r.Uint64(), r.Uint64())
	return posting{ref, account(), account(), 1 + int64(r.Uint64()%100_000)}
}

// A note is a call to a firm. It has no pointers, since a run keeps tens of millions.
type note struct {
	start, end     time.Duration
	posting, entry int32 // for a read, 0 and the last entry
	balance        int64
	account        uint8
	node, code     uint8
}

var noteCodes = []string{"", "NOT_APPLIED", "UNSENT", "OUTCOME_UNKNOWN", "BROKEN", "timeout"}

func (n note) outcome() outcome {
	return []outcome{ok, refused, refused, unknown, unknown, unknown}[n.code]
}

type firm struct {
	name, token, readOnly string
	seeded                int64 // entries that it began with

	mu    sync.Mutex
	notes []note
	keyed []keyedPosting // some of those that may still be repeated, the oldest first
}

type keyedPosting struct {
	id   int32
	born time.Duration
}

// A rush is the month-end load. Unlike the benchmark's, it is audited by the check's own rules,
// retries with its keys, wakes quiet firms, and now and then tries a node that is not ready.
type rush struct {
	*load
	firms  []*firm
	deck   []*firm // the busy ones, each as often as it is busy
	lastID atomic.Int32
	doors  atomic.Pointer[[]*door]
}

// A door is a load balancer's view of a node.
type door struct {
	*fasthttp.HostClient
	node     *node
	failures atomic.Int32
}

var errUnsent = errors.New("could not connect")

func newRush(l *load) *rush {
	r, busy := &rush{load: l}, max(1, *firmCount/15)
	seeds := map[int64][]byte{}
	var imports errgroup.Group
	imports.SetLimit(12)
	for i := range *firmCount {
		f := &firm{name: fmt.Sprint(firmPrefix, i), seeded: 1}
		if i < busy { // sizes halve from 200 MB to 6, and the small are the most common
			rank := 1 + 31*math.Pow(float64(i)/float64(busy), 0.75)
			f.seeded += int64(*firmScale*1e6) >> int(math.Round(math.Log2(rank)))
			r.deck = append(r.deck,
				slices.Repeat([]*firm{f}, int(100/(1+19*float64(i)/float64(busy))))...)
		}
		if seeds[f.seeded] == nil {
			seeds[f.seeded] = l.sqliteFile(fmt.Sprint("seed-", f.seeded),
				fmt.Sprintf(firmSchema, f.seeded))
		}
		file := seeds[f.seeded]
		r.firms = append(r.firms, f)
		imports.Go(func() error {
			if !eventually(func() bool {
				c := &call{}
				l.send(c, "PUT", "/v1/databases/"+f.name+unmigrated, l.cluster.admin, "", file)
				return c.Outcome == ok || c.Code == "ALREADY_EXISTS"
			}) {
				return fmt.Errorf("VIOLATION %s could not be imported", f.name)
			}
			return nil
		})
	}
	l.cluster.must(imports.Wait())
	for i, f := range r.firms {
		if f.token = l.cluster.admin; i < busy {
			f.token = l.cluster.issue(f.name)
			f.readOnly = l.cluster.issue(f.name, "--read-only")
		}
	}
	return r
}

func (r *rush) start() {
	r.poll()
	r.every(250*time.Millisecond, r.poll)
	due := time.Now()
	r.every(time.Millisecond, func() {
		for now := time.Now(); due.Before(now); {
			due = due.Add(time.Duration(rand.ExpFloat64() * 1e9 / float64(*postingRate)))
			f := r.deck[rand.IntN(len(r.deck))]
			if rand.IntN(500) == 0 {
				f = r.firms[rand.IntN(len(r.firms))]
			}
			id := r.lastID.Add(1)
			if id%8 == 1 {
				f.mu.Lock()
				f.keyed = append(f.keyed, keyedPosting{id, r.rec.now()})
				f.mu.Unlock()
			}
			r.running.Go(func() { r.post(f, id) })
			switch n := rand.IntN(1000); {
			case n < 100:
				r.running.Go(func() { r.balance(f) })
			case n < 120:
				r.running.Go(func() { r.repeat(f) })
			case n < 121 && f.readOnly != "":
				r.running.Go(func() { r.trespass(f) })
			}
		}
	})
}

func (r *rush) poll() {
	var doors, known []*door
	if p := r.doors.Load(); p != nil {
		known = *p
	}
	for _, n := range r.cluster.nodes() {
		i := slices.IndexFunc(known, func(d *door) bool { return d.node == n })
		if i < 0 {
			i, known = len(known), append(slices.Clip(known), r.newDoor(n))
		}
		d := known[i]
		doors = append(doors, d)
		r.running.Go(func() {
			resp, err := (&http.Client{Transport: r.http.Transport,
				Timeout: time.Second}).Get(n.url + "/readyz")
			if err == nil && resp.Body.Close() == nil && resp.StatusCode == http.StatusOK {
				d.failures.Store(0)
			} else {
				d.failures.Add(1)
			}
		})
	}
	r.doors.Store(&doors)
	for _, d := range known {
		if !slices.Contains(doors, d) { // a removed node's would use up this process's files
			d.CloseIdleConnections()
		}
	}
}

func (r *rush) newDoor(n *node) *door {
	_, address, _ := strings.Cut(n.url, "//")
	return &door{node: n, HostClient: &fasthttp.HostClient{
		Addr: address, IsTLS: r.cluster.tls != nil, TLSConfig: r.cluster.tls,
		MaxConns: 2500, MaxConnWaitTimeout: time.Second, MaxIdleConnDuration: time.Minute,
		MaxIdemponentCallAttempts: 1, // or it would repeat calls unrecorded
		Dial: func(address string) (net.Conn, error) {
			conn, err := net.DialTimeout("tcp", address, time.Second)
			if err != nil {
				return nil, errUnsent
			}
			return conn, nil
		},
	}}
}

func (r *rush) anyDoor() *door {
	doors := *r.doors.Load()
	d := doors[rand.IntN(len(doors))]
	for try := 0; try < 10 && d.failures.Load() >= 2 && rand.IntN(50) != 0; try++ {
		d = doors[rand.IntN(len(doors))]
	}
	return d
}

type firmReply struct {
	Results []struct {
		Error    *problem
		Response struct {
			Result struct {
				Rows   [][]value
				Errors []*problem `json:"step_errors"`
				Steps  []*struct {
					Affected int    `json:"affected_row_count"`
					LastID   string `json:"last_insert_rowid"`
				} `json:"step_results"`
			}
		}
	}
}

// ask makes a call and notes it. If it succeeded, read must find in the reply what was asked for.
func (r *rush) ask(f *firm, n note, key string, body []byte,
	read func(*note, firmReply) bool) note {
	req, resp := fasthttp.AcquireRequest(), fasthttp.AcquireResponse()
	defer fasthttp.ReleaseRequest(req)
	defer fasthttp.ReleaseResponse(resp)
	req.Header.SetMethod("POST")
	req.Header.SetContentType("application/json")
	req.Header.Set("Authorization", "Bearer "+f.token)
	if key != "" {
		req.Header.Set("Idempotency-Key", key)
	}
	req.SetBodyRaw(body)
	err := errUnsent
	for try := 0; try < 3 && errors.Is(err, errUnsent); try++ {
		d := r.anyDoor()
		req.SetRequestURI(d.node.url + "/db/" + f.name + "/v2/pipeline")
		n.node, n.start = uint8(d.node.number), r.rec.now()
		err = d.DoTimeout(req, resp, 10*time.Second)
	}
	n.end = r.rec.now()

	code := "undocumented"
	var reply firmReply
	switch {
	case errors.Is(err, errUnsent) || errors.Is(err, fasthttp.ErrNoFreeConns):
		code = "UNSENT"
	case errors.Is(err, fasthttp.ErrTimeout) || errors.Is(err, fasthttp.ErrTLSHandshakeTimeout):
		code = "timeout"
	case err != nil:
		code = "BROKEN"
	case resp.StatusCode() == http.StatusOK && json.Unmarshal(resp.Body(), &reply) == nil:
		var p *problem
		for _, result := range reply.Results {
			p = cmp.Or(p, result.Error, cmp.Or(result.Response.Result.Errors...))
		}
		if p != nil && p.Code != "" {
			code = p.Code
		} else if p == nil && read(&n, reply) {
			code = ""
		}
	}
	if !slices.Contains(noteCodes, code) {
		r.rec.add(&call{DB: f.name, Kind: "step", Node: fmt.Sprint("n", n.node),
			Start: n.start, End: n.end,
			Flaw: fmt.Sprintf("posting %d got %d %s", n.posting, resp.StatusCode(), resp.Body())})
		code = "BROKEN"
	}
	n.code = uint8(slices.Index(noteCodes, code))
	f.mu.Lock()
	defer f.mu.Unlock()
	f.notes = append(f.notes, n)
	return n
}

func (r *rush) post(f *firm, id int32) {
	body, key := bodyOf(id), ""
	if id%2 == 1 {
		key = fmt.Sprintf("posting-%028d", id)
	}
	for range 3 {
		if n := r.ask(f, note{posting: id}, key, body, posted); key == "" ||
			n.outcome() != unknown {
			return
		}
		time.Sleep(rand.N(time.Second))
	}
}

func bodyOf(id int32) []byte {
	p := postingOf(int64(id))
	return fmt.Appendf(make([]byte, 0, 1700), postingBody, p.ref, id, p.debit, p.credit, p.amount)
}

// trespass posts with a read-only token, in statements that the leader has long had prepared. It
// leaves no note, so the audit would take its entry for invented.
func (r *rush) trespass(f *firm) {
	r.send(&call{}, "POST", "/db/"+f.name+"/v2/pipeline", f.readOnly, "", bodyOf(r.lastID.Add(1)))
}

func posted(n *note, reply firmReply) bool {
	if len(reply.Results) != 5 {
		return false
	}
	steps := reply.Results[3].Response.Result.Steps
	if len(steps) != 8 || slices.Index(steps, nil) != 7 {
		return false
	}
	entry, _ := strconv.Atoi(steps[1].LastID)
	n.entry = int32(entry)
	for _, step := range steps[1:6] {
		if step.Affected != 1 {
			return false
		}
	}
	return steps[5].LastID == strconv.Itoa(2*entry) // of its second line
}

// repeat sends an earlier keyed posting again, whatever became of it, while its key must last.
func (r *rush) repeat(f *firm) {
	var due keyedPosting
	f.mu.Lock()
	for len(f.keyed) > 0 && r.rec.now()-f.keyed[0].born > repeatWithin() {
		f.keyed = f.keyed[1:]
	}
	if len(f.keyed) > 0 {
		due = f.keyed[rand.IntN(len(f.keyed))]
	}
	f.mu.Unlock()
	if due.id != 0 {
		r.post(f, due.id)
	}
}

func (r *rush) balance(f *firm) {
	account := postingOf(rand.Int64()).debit
	r.ask(f, note{account: uint8(account)}, "", fmt.Appendf(nil, balanceBody, account),
		func(n *note, reply firmReply) bool {
			if len(reply.Results) != 2 || len(reply.Results[0].Response.Result.Rows) != 1 {
				return false
			}
			row := reply.Results[0].Response.Result.Rows[0]
			n.balance, n.entry = number(row[0]), int32(number(row[len(row)-1]))
			return true
		})
}
