package flotilla

import (
	"context"
	"database/sql"
	"database/sql/driver"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/flotilla-db/flotilla/internal/hrana"
)

// A fault deals with one request, which deliver gives to the model.
type fault func(l *link, r *http.Request, body []byte, deliver func() []byte) (*http.Response, error)

func delivered(_ *link, _ *http.Request, _ []byte, deliver func() []byte) (*http.Response, error) {
	return respond(200, deliver())
}

func lostAnswer(_ *link, _ *http.Request, _ []byte, deliver func() []byte) (*http.Response, error) {
	deliver()
	return nil, io.ErrUnexpectedEOF
}

func unreachable(_ *link, r *http.Request, _ []byte, _ func() []byte) (*http.Response, error) {
	httptrace.ContextClientTrace(r.Context()).GetConn("")
	return nil, errors.New("connection refused")
}

func swallowed(_ *link, r *http.Request, _ []byte, deliver func() []byte) (*http.Response, error) {
	deliver()
	<-r.Context().Done()
	return nil, r.Context().Err()
}

func refusedWith(code string) fault {
	return func(_ *link, _ *http.Request, body []byte, _ func() []byte) (*http.Response, error) {
		return respond(200, refusal(body, code))
	}
}

func rejectedWith(status int, code string) fault {
	return func(*link, *http.Request, []byte, func() []byte) (*http.Response, error) {
		return problem(status, code)
	}
}

// garbled delivers a request, and changes its answer.
func garbled(status int, change func([]byte) []byte) fault {
	return func(_ *link, _ *http.Request, _ []byte, deliver func() []byte) (*http.Response, error) {
		return respond(status, change(deliver()))
	}
}

func replaced(status int, text string) fault {
	return garbled(status, func([]byte) []byte { return []byte(text) })
}

// passing are the faults that an application must never see.
var passing = []fault{
	lostAnswer, unreachable, swallowed, refusedWith(hrana.CodeNotApplied), rejectedWith(503, hrana.CodeNotApplied),
	replaced(502, "<h1>Bad Gateway</h1>"), replaced(200, "{}"), replaced(200, `{"results":[{},{}],"baton":"-"}`),
	replaced(200, string(failure(hrana.CodeOutcomeUnknown))), garbled(200, func(b []byte) []byte { return b[:len(b)/2] }),
	func(*link, *http.Request, []byte, func() []byte) (*http.Response, error) { return nil, io.EOF },
	func(l *link, _ *http.Request, _ []byte, deliver func() []byte) (*http.Response, error) { // it arrives late
		l.mu.Lock()
		defer l.mu.Unlock()
		l.late = append(l.late, deliver)
		return nil, io.EOF
	},
	func(l *link, _ *http.Request, _ []byte, deliver func() []byte) (*http.Response, error) {
		l.failOver()
		return respond(200, deliver())
	},
}

// lasting are those that it must see at once.
var lasting = []fault{refusedWith(hrana.CodeSuspended), rejectedWith(401, "UNAUTHORIZED"), rejectedWith(404, "NOT_FOUND")}

// A link lies between a client and a model.
type link struct {
	*model
	mu    sync.Mutex
	next  func() fault // needs mu
	late  []func() []byte
	calls []*http.Request
}

// connect is for a bubble of package synctest.
func connect(t *testing.T, next func(*link) fault, config Config) (*link, *sql.DB) {
	l := &link{model: newModel()}
	l.next = func() fault { return next(l) }
	if config.Nodes == nil {
		config.Nodes = []string{"http://a", "http://b"}
	}
	wrap := config.WrapTransport
	config.WrapTransport = func(http.RoundTripper) http.RoundTripper {
		if wrap != nil {
			return wrap(l)
		}
		return l
	}
	client, err := NewClient(config)
	check(t, err)
	t.Cleanup(func() {
		client.Close()
		time.Sleep(time.Minute) // for rollbacks and probes
	})
	return l, client.DB("acme")
}

func (l *link) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.Method == http.MethodGet {
		return respond(200, []byte("{}"))
	}
	body, _ := io.ReadAll(r.Body)
	l.mu.Lock()
	l.calls = append(l.calls, r)
	f := l.next()
	l.mu.Unlock()
	return f(l, r, body, func() []byte { return l.serve(r.Header.Get("Idempotency-Key"), body) })
}

// deliverLate needs mu.
func (l *link) deliverLate() {
	for _, deliver := range l.late {
		deliver()
	}
	l.late = nil
}

// script gives requests these faults in turn, and the last to all that follow.
func script(faults ...fault) func(*link) fault {
	return func(l *link) fault { return faults[min(len(l.calls), len(faults))-1] }
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// insertBoth carries on after an error, as careless programs do.
func insertBoth(ref string) func(*sql.Tx) error {
	return func(tx *sql.Tx) error {
		tx.Exec("INSERT ?", ref+"a")
		tx.Exec("INSERT ?", ref+"b")
		return nil
	}
}

// Each way writes the rows REFa and REFb together, or only the first.
var ways = map[string]func(db *sql.DB, ref string) error{
	"statement": func(db *sql.DB, ref string) error {
		_, err := db.Exec("INSERT ?", ref+"a")
		return err
	},
	"script": func(db *sql.DB, ref string) error {
		_, err := db.Exec("BEGIN; INSERT ?; INSERT ?; COMMIT", ref+"a", ref+"b")
		return err
	},
	"batch": func(db *sql.DB, ref string) error {
		_, err := Batch(context.Background(), db, SQL("INSERT ?", ref+"a"), SQL("INSERT ?", ref+"b"))
		return err
	},
	"transact": func(db *sql.DB, ref string) error { return Transact(context.Background(), db, insertBoth(ref)) },
	"once": func(db *sql.DB, ref string) error {
		_, err := Once(context.Background(), db, ref, insertBoth(ref))
		if _, again := Once(context.Background(), db, ref, insertBoth(ref)); err != nil && !errors.Is(again, ErrNotApplied) {
			return again
		}
		return err
	},
}

func TestEveryAnswerIsTrueOverALossyLink(t *testing.T) {
	t.Parallel()
	for name, write := range ways {
		for seed := range uint64(200) {
			synctest.Test(t, func(t *testing.T) {
				random, mayFail := rand.New(rand.NewPCG(seed, 0)), seed%2 == 1
				l, db := connect(t, func(l *link) fault {
					if random.IntN(4) == 0 {
						l.deliverLate()
					}
					switch n := random.IntN(100); {
					case n < 10 && mayFail:
						return lasting[random.IntN(len(lasting))]
					case n < 30:
						return passing[random.IntN(len(passing))]
					}
					return delivered
				}, Config{Timeout: map[bool]time.Duration{false: 20 * time.Second, true: 3 * time.Second}[mayFail]})
				var outcomes []error
				for i := range 10 {
					outcomes = append(outcomes, write(db, fmt.Sprint(i)))
				}
				time.Sleep(time.Minute)
				l.mu.Lock()
				defer l.mu.Unlock()
				l.deliverLate()
				for i, err := range outcomes {
					a, b := l.rows[fmt.Sprint(i, "a")], l.rows[fmt.Sprint(i, "b")]
					whole := a == b || name == "statement"
					truthful := err == nil && a == 1 || errors.Is(err, ErrNotApplied) && a == 0 || errors.Is(err, ErrOutcomeUnknown) && a <= 1
					if !whole || !truthful || err != nil && !mayFail || errors.Is(err, driver.ErrBadConn) {
						t.Fatalf("%s, seed %d, write %d: the rows are there %d and %d times after: %v", name, seed, i, a, b, err)
					}
				}
			})
		}
	}
}

func TestWhatAWriteReports(t *testing.T) {
	t.Parallel()
	suspended, ended, busy := refusedWith(hrana.CodeSuspended), rejectedWith(401, "UNAUTHORIZED"), refusedWith(hrana.CodeNotApplied)
	tooOld := rejectedWith(400, "an Idempotency-Key needs a pipeline call that opens and closes its own stream")
	for name, c := range map[string]struct {
		faults   []fault
		outcome  error
		code     string
		attempts int // zero if it takes all of its time
	}{
		"suspended":             {[]fault{suspended}, ErrNotApplied, hrana.CodeSuspended, 1},
		"suspended after doubt": {[]fault{lostAnswer, suspended}, ErrOutcomeUnknown, hrana.CodeSuspended, 2},
		"token ended":           {[]fault{busy, ended}, ErrNotApplied, "UNAUTHORIZED", 2},
		"token ended in doubt":  {[]fault{lostAnswer, busy, ended}, ErrOutcomeUnknown, "UNAUTHORIZED", 3},
		"too old, after doubt":  {[]fault{lostAnswer, tooOld, ended}, ErrOutcomeUnknown, "UNAUTHORIZED", 3},
		"too old, and refused":  {[]fault{tooOld, ended}, ErrNotApplied, "UNAUTHORIZED", 2},
		"result expired":        {[]fault{lostAnswer, refusedWith(hrana.CodeKeyExpired)}, ErrKeyUsed, hrana.CodeKeyExpired, 2},
		"always refused":        {[]fault{busy}, ErrNotApplied, hrana.CodeNotApplied, 0},
		"refused after doubt":   {[]fault{lostAnswer, busy}, ErrOutcomeUnknown, hrana.CodeNotApplied, 0},
		"never answered":        {[]fault{swallowed}, ErrOutcomeUnknown, "", 0},
		"bad addresses":         {[]fault{unreachable}, ErrNotApplied, "", 2},
		"a cluster that is off": {[]fault{busy, unreachable}, ErrNotApplied, "", 0},
		"some web site":         {[]fault{replaced(404, "<h1>Not Found</h1>")}, ErrNotApplied, "", 2},
		"a port that hangs up":  {[]fault{lostAnswer}, ErrOutcomeUnknown, "", 2 + brokenTries},
	} {
		synctest.Test(t, func(t *testing.T) {
			l, db := connect(t, script(c.faults...), Config{})
			began := time.Now()
			err := ways["statement"](db, "x")
			e, _ := errors.AsType[*Error](err)
			if e == nil || e.Outcome != c.outcome || e.Code != c.code || e.Retryable && c.outcome != ErrNotApplied {
				t.Fatalf("%s: got %#v", name, err)
			}
			late := time.Since(began) == DefaultTimeout && errors.Is(err, context.DeadlineExceeded)
			if c.attempts == 0 && !late || c.attempts > 0 && len(l.calls) != c.attempts {
				t.Errorf("%s: %d attempts in %v: %v", name, len(l.calls), time.Since(began), err)
			}
			if slices.ContainsFunc(l.calls, func(r *http.Request) bool { return r.Header.Get("Idempotency-Key") != e.Key }) || e.Key == "" {
				t.Errorf("%s: not all attempts had the key %q", name, e.Key)
			}
		})
	}
}

// Go repeats a request with a key if a connection that it has used before closes without an answer.
func TestNetHTTPHidesNoAttempt(t *testing.T) {
	t.Parallel()
	var calls atomic.Int32
	m := newModel()
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		response, _ := problem(401, "UNAUTHORIZED")
		if r.Method == http.MethodPost && calls.Add(1) <= 2 {
			if response, _ = respond(200, m.serve("", body)); calls.Load() == 2 {
				panic(http.ErrAbortHandler)
			}
		}
		maps.Copy(w.Header(), response.Header)
		w.WriteHeader(response.StatusCode)
		io.Copy(w, response.Body)
	}))
	defer node.Close()
	db, err := sql.Open("flotilla", node.URL+"/db/acme?onlyGivenNodes=true")
	check(t, err)
	defer db.Close()
	check(t, db.Ping())
	if err := ways["statement"](db, "x"); !errors.Is(err, ErrOutcomeUnknown) {
		t.Errorf("a write that was applied got: %v", err)
	}
}

func TestACallThatEndsAsAnOldClusterRefusesItsKeyIsNoBadRequest(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		_, db := connect(t, script(func(_ *link, r *http.Request, _ []byte, _ func() []byte) (*http.Response, error) {
			<-r.Context().Done()
			return problem(400, "an Idempotency-Key needs a pipeline call that opens and closes its own stream")
		}), Config{})
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		_, err := db.ExecContext(ctx, "INSERT ?", "x")
		var e *Error
		if !errors.As(err, &e) || e.Code != "" || e.Outcome != ErrNotApplied || !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("%#v", err)
		}
	})
}

func TestATransactionIsNotRunAgainForACauseThatLasts(t *testing.T) {
	t.Parallel()
	for i, f := range append([]fault{unreachable}, lasting...) {
		synctest.Test(t, func(t *testing.T) {
			_, db := connect(t, script(f), Config{})
			began := time.Now()
			if err := ways["transact"](db, "x"); !errors.Is(err, ErrNotApplied) || time.Since(began) > time.Second {
				t.Errorf("fault %d: after %v: %v", i, time.Since(began), err)
			}
		})
	}
}

func TestRetryNeverRepeatsWhatHasCommitted(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		l, db := connect(t, script(delivered), Config{})
		err := Retry(t.Context(), func(ctx context.Context) error {
			_, err := db.ExecContext(ctx, "INSERT ?", "alone")
			check(t, err)
			tx, err := db.BeginTx(ctx, nil)
			check(t, err)
			insertBoth("x")(tx)
			l.failOver()
			return tx.Commit()
		})
		if e, _ := errors.AsType[*Error](err); e == nil || e.Retryable || e.Outcome != ErrPartlyApplied || l.rows["alone"] != 1 || l.rows["xa"] != 0 {
			t.Errorf("%v, and the rows are %v", err, l.rows)
		}
	})
}

func TestACommitThatIsAskedAgainStaysInDoubt(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		l, db := connect(t, script(delivered, swallowed), Config{})
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		conn, err := db.Conn(t.Context())
		check(t, err)
		defer conn.Close()
		_, err = conn.ExecContext(ctx, "BEGIN; INSERT ?", "x")
		check(t, err)
		for range 2 {
			if _, err := conn.ExecContext(ctx, "COMMIT"); !errors.Is(err, ErrOutcomeUnknown) || l.rows["x"] != 1 {
				t.Errorf("%v, and the rows are %v", err, l.rows)
			}
		}
	})
}

func TestTransactKnowsWhatItsFunctionHasEnded(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		l, db := connect(t, script(delivered), Config{})
		end := func(ref string, with func(*sql.Tx) error) (bool, error) {
			return Once(t.Context(), db, ref, func(tx *sql.Tx) error { return errors.Join(insertBoth(ref)(tx), with(tx)) })
		}
		if committed, err := end("x", (*sql.Tx).Commit); !committed || err != nil || l.rows["xa"] != 1 {
			t.Errorf("after its commit: %t, %v", committed, err)
		}
		if _, err := end("y", (*sql.Tx).Rollback); !errors.Is(err, ErrNotApplied) || l.rows["ya"] != 0 {
			t.Errorf("after its rollback: %v", err)
		}
		err := Transact(t.Context(), db, func(tx *sql.Tx) error {
			_, err := tx.Exec("INSERT ?; COMMIT; BEGIN; INSERT ?", "first", "last")
			return errors.Join(err, tx.Rollback()) // as database/sql does when a context ends
		})
		if !errors.Is(err, ErrPartlyApplied) || l.rows["first"] != 1 || l.rows["last"] != 0 {
			t.Errorf("without its last part: %v", err)
		}
	})
}

func TestOneKeyedContextTellsARepeatFromOtherWork(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		l, db := connect(t, script(delivered), Config{})
		ctx, own := WithKey(t.Context(), "k"), errors.New("the application's own")
		for i, step := range []struct {
			row        string
			ends, want error
		}{
			{"pay", own, own}, {"note", nil, ErrNotApplied}, {"pay", nil, nil}, {"pay", nil, ErrKeyCommitted},
			{"pay", nil, ErrKeyCommitted}, {"more", nil, ErrPartlyApplied}, {"pay", nil, ErrPartlyApplied},
		} {
			time.Sleep(time.Second)
			err := Transact(ctx, db, func(tx *sql.Tx) error {
				_, err := tx.Exec("INSERT ?, ?", step.row, time.Now())
				return errors.Join(err, step.ends)
			})
			if !errors.Is(err, step.want) {
				t.Errorf("step %d: got %v, want %v", i, err, step.want)
			}
		}
		if len(l.rows) != 1 || l.rows["pay"] != 1 {
			t.Errorf("the rows are %v", l.rows)
		}
	})
}

func TestTheTimeoutCoversTheWaitForAConnection(t *testing.T) {
	t.Parallel()
	for _, way := range []string{"batch", "transact"} {
		synctest.Test(t, func(t *testing.T) {
			_, db := connect(t, script(delivered), Config{Timeout: time.Second})
			db.SetMaxOpenConns(1)
			taken, err := db.Conn(t.Context())
			check(t, err)
			defer taken.Close()
			began := time.Now()
			if err := ways[way](db, "x"); !errors.Is(err, ErrNotApplied) || time.Since(began) != time.Second {
				t.Errorf("%s, after %v: %v", way, time.Since(began), err)
			}
		})
	}
}

func TestAnAnswerToAnotherRequestIsNone(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		anothers := func(*link, *http.Request, []byte, func() []byte) (*http.Response, error) {
			response, err := respond(200, failure("SQLITE_CONSTRAINT"))
			response.Header.Set(echoHeader, "another")
			return response, err
		}
		l, db := connect(t, script(anothers, delivered), Config{})
		if err := ways["statement"](db, "x"); err != nil || l.rows["xa"] != 1 {
			t.Errorf("%v, and the rows are %v", err, l.rows)
		}
	})
}

// cluster stands between a client and its link. It names a leader, and keeps some hosts silent.
type cluster struct {
	next http.RoundTripper

	mu             sync.Mutex
	leader, silent string
	stranger       string // a host that belongs to another cluster
	listed         []string
	tokensSentTo   []string
}

func (c *cluster) wrap(next http.RoundTripper) http.RoundTripper {
	c.next = next
	return transportFunc(c.roundTrip)
}

func (c *cluster) set(leader, silent string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.leader, c.silent = leader, silent
}

func (c *cluster) roundTrip(r *http.Request) (*http.Response, error) {
	c.mu.Lock()
	leader, silent, name := c.leader, c.silent, fmt.Sprint(r.URL.Host == c.stranger)
	if r.Header.Get("Authorization") != "" {
		c.tokensSentTo = append(c.tokensSentTo, r.URL.Scheme+"://"+r.URL.Host)
	}
	c.mu.Unlock()
	if r.URL.Host == silent {
		<-r.Context().Done()
		return nil, r.Context().Err()
	}
	if meant := r.Header.Get(clusterHeader); meant != "" && meant != name {
		return problem(http.StatusMisdirectedRequest, "OTHER_CLUSTER")
	} else if r.URL.Host == "balancer" && strings.HasPrefix(r.URL.Path, "/db/bank/") { // which has a cluster of its own
		leader, name = "hidden", "the bank's"
	}
	response, err := c.next.RoundTrip(r)
	if strings.HasSuffix(r.URL.Path, "/nodes") {
		response, err = respond(200, []byte(`{"nodes":["`+strings.Join(c.listed, `","`)+`"]}`))
	}
	if err == nil {
		response.Header.Set("Flotilla-Leader", leader)
		response.Header.Set(clusterHeader, name)
	}
	return response, err
}

// writeAt returns the host that has taken a write, and fails if that took too long.
func writeAt(t *testing.T, l *link, db *sql.DB, within time.Duration) string {
	t.Helper()
	began := time.Now()
	check(t, ways["statement"](db, "x"))
	if took := time.Since(began); took > within {
		t.Errorf("a write took %v", took)
	}
	time.Sleep(time.Second)
	return l.calls[len(l.calls)-1].URL.Host
}

func TestOneAddressLeadsToTheLeaderAndOutlivesItsSilence(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := &cluster{leader: "a", listed: []string{"a", "b"}}
		l, db := connect(t, script(delivered), Config{Nodes: []string{"https://a"}, WrapTransport: c.wrap})
		writeAt(t, l, db, 0)
		c.set("b", "a")
		if host := writeAt(t, l, db, 1300*time.Millisecond); host != "b" {
			t.Errorf("it went to %s", host)
		}
		c.set("a", "")
		writeAt(t, l, db, 0)
		writeAt(t, l, db, 0)
		if host := writeAt(t, l, db, 0); host != "a" {
			t.Errorf("it went to %s, and not back to the leader", host)
		}
	})
}

func TestOneCallLooksForTheNextLeader(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const election, writers = 500 * time.Millisecond, 50
		c := &cluster{leader: "a", listed: []string{"a", "b"}}
		var elected time.Time
		var early atomic.Int32
		l, db := connect(t, script(func(l *link, r *http.Request, body []byte, deliver func() []byte) (*http.Response, error) {
			if wait := time.Until(elected); wait > 0 {
				early.Add(1)
				time.Sleep(wait)
			}
			return delivered(l, r, body, deliver)
		}), Config{WrapTransport: c.wrap})
		writeAt(t, l, db, 0)
		c.set("b", "a")
		elected = time.Now().Add(election)
		var all sync.WaitGroup
		for i := range writers {
			all.Go(func() {
				time.Sleep(election * time.Duration(i) / writers)
				if err := ways["statement"](db, fmt.Sprint(i)); err != nil {
					t.Error(err)
				}
			})
		}
		if all.Wait(); time.Since(elected) > stallAfter || early.Load() != 1 {
			t.Errorf("%d calls waited at the other node, and the last ended %v after the election", early.Load(), time.Since(elected))
		}
	})
}

func TestConnectionsAreOpenedInTurnsAndOnlyWhileWanted(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		d, served := newDialer(nil), make(chan struct{})
		var dialled atomic.Int32
		var all sync.WaitGroup
		for range 100 {
			all.Go(func() {
				d.inTurn(context.WithValue(t.Context(), servedKey{}, served), "a", func() (net.Conn, error) {
					dialled.Add(1)
					time.Sleep(time.Second)
					return nil, nil
				})
			})
		}
		time.Sleep(1500 * time.Millisecond)
		close(served)
		if all.Wait(); dialled.Load() != 2*maxOpening {
			t.Errorf("it has dialled %d times", dialled.Load())
		}
	})
}

func TestAnAddressThatWasUnusedIsProbedAgain(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := &cluster{leader: "b", listed: []string{"a", "b"}}
		l, db := connect(t, script(delivered), Config{Nodes: []string{"http://a"}, WrapTransport: c.wrap})
		var hosts []string
		for _, stranger := range []string{"", "b", ""} {
			time.Sleep(time.Minute)
			c.mu.Lock()
			c.stranger = stranger
			c.mu.Unlock()
			first := writeAt(t, l, db, 0)
			writeAt(t, l, db, 0)
			hosts = append(hosts, first+writeAt(t, l, db, 0))
		}
		if want := []string{"ab", "aa", "ab"}; !slices.Equal(hosts, want) {
			t.Errorf("the writes went to %v, want %v", hosts, want)
		}
	})
}

func TestNoWriteFollowsAnAddressToAnotherCluster(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := &cluster{leader: "b", listed: []string{"a", "b"}}
		l, db := connect(t, script(delivered), Config{Nodes: []string{"http://a"}, WrapTransport: c.wrap})
		var hosts string
		for _, stranger := range []string{"", "", "", "b", "b"} { // sooner than the address is probed again
			c.mu.Lock()
			c.stranger = stranger
			c.mu.Unlock()
			hosts += writeAt(t, l, db, time.Second)
		}
		if !strings.HasSuffix(hosts, "baa") {
			t.Errorf("the writes were taken by %s", hosts)
		}
	})
}

func TestADatabaseGoesOnlyToTheNodesOfItsOwnCluster(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c, l := &cluster{leader: "a", listed: []string{"a", "b"}}, &link{model: newModel(), next: func() fault { return delivered }}
		client, err := NewClient(Config{
			Nodes: []string{"http://balancer"}, WrapTransport: func(http.RoundTripper) http.RoundTripper { return c.wrap(l) },
			TokenFor: func(_ context.Context, name string) (string, error) { return "of-" + name, nil },
		})
		check(t, err)
		defer time.Sleep(time.Minute) // for probes
		defer client.Close()
		for _, step := range []struct{ name, host string }{{"acme", "a"}, {"bank", "balancer"}} {
			var hosts []string
			for range 4 {
				hosts = append(hosts, writeAt(t, l, client.DB(step.name), 0))
			}
			if hosts[0] != "balancer" || hosts[3] != step.host {
				t.Errorf("the writes of %s went to %v", step.name, hosts)
			}
		}
	})
}

func TestARollbackEndsWithItsContext(t *testing.T) {
	t.Parallel()
	type tenant struct{}
	tokenFor := func(ctx context.Context, _ string) (string, error) { return fmt.Sprint(ctx.Value(tenant{})), nil }
	synctest.Test(t, func(t *testing.T) {
		l, db := connect(t, script(delivered, swallowed), Config{TokenFor: tokenFor})
		ctx, cancel := context.WithTimeout(context.WithValue(t.Context(), tenant{}, "T"), time.Second)
		defer cancel()
		began, failed := time.Now(), errors.New("the application's own")
		err := Transact(ctx, db, func(tx *sql.Tx) error {
			_, err := tx.ExecContext(ctx, "INSERT ?", "x")
			return errors.Join(err, failed)
		})
		if took := time.Since(began); !errors.Is(err, failed) || took > time.Second {
			t.Errorf("after %v: %v", took, err)
		}
		l.mu.Lock()
		defer l.mu.Unlock()
		if got := l.calls[1].Header.Get("Authorization"); got != "Bearer T" {
			t.Errorf("the rollback had %q", got)
		}
	})
}

// It has no bubble, in which database/sql's wait for a lock would stop the clock.
func TestAStatementWithoutAContextEndsWithItsTransaction(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithCancel(t.Context())
	l := &link{model: newModel()}
	l.next = func() fault {
		cancel()
		return swallowed
	}
	client, err := NewClient(Config{Nodes: []string{"http://a"}, Timeout: 20 * time.Second, WrapTransport: func(http.RoundTripper) http.RoundTripper { return l }})
	check(t, err)
	defer client.Close()
	err = Transact(ctx, client.DB("acme"), func(tx *sql.Tx) error {
		_, err := tx.Exec("INSERT ?", "x")
		return err
	})
	if !errors.Is(err, context.Canceled) || !errors.Is(err, ErrNotApplied) {
		t.Errorf("got %v", err)
	}
}

func TestASlowStatementKeepsItsTransaction(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		slow := func(_ *link, r *http.Request, _ []byte, deliver func() []byte) (*http.Response, error) {
			select {
			case <-time.After(20 * time.Second):
				return respond(200, deliver())
			case <-r.Context().Done():
				return nil, r.Context().Err()
			}
		}
		l, db := connect(t, script(slow, slow, delivered), Config{})
		if check(t, ways["transact"](db, "x")); len(l.calls) != 3 {
			t.Errorf("two statements and a commit took %d calls", len(l.calls))
		}
	})
}

func TestAReadIsSentTwiceOnlyIfNoProbeSeesItsNode(t *testing.T) {
	t.Parallel()
	for given, want := range map[string]time.Duration{"http://a": kindRead.patience, "http://balancer": blindPatience} {
		synctest.Test(t, func(t *testing.T) {
			c := &cluster{leader: "a"}
			_, db := connect(t, script(delivered, swallowed, delivered), Config{Nodes: []string{given}, OnlyGivenNodes: true, WrapTransport: c.wrap})
			check(t, db.Ping())
			began := time.Now()
			if check(t, db.Ping()); time.Since(began) != want {
				t.Errorf("at %s it took %v", given, time.Since(began))
			}
		})
	}
}

func TestRowsThatAreCutShortEndInAnError(t *testing.T) {
	t.Parallel()
	const lines = `{"baton":"-"}
{"type":"step_begin","step":0,"cols":[{"name":"v"}]}
{"type":"row","row":[{"type":"integer","value":"1"}]}
{"type":"step_end"}`
	for size := strings.Index(lines, `{"type":"row"`); size <= len(lines); size++ {
		synctest.Test(t, func(t *testing.T) {
			cursor := func(*link, *http.Request, []byte, func() []byte) (*http.Response, error) {
				return respond(200, []byte(lines[:size]))
			}
			_, db := connect(t, script(refusedWith(codeTooLarge), cursor), Config{})
			rows, err := db.Query("SELECT v")
			for check(t, err); rows.Next(); {
			}
			if whole := size == len(lines); whole != (rows.Err() == nil) {
				t.Errorf("after %q: %v", lines[:size], rows.Err())
			}
		})
	}
}

func TestATokenGoesOnlyWhereItShould(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		*cluster
		onlyGiven bool
		want      []string
	}{
		"a named node, in TLS":   {&cluster{leader: "b:80", listed: []string{"b:80"}}, false, []string{"https://b:80", "https://lb"}},
		"behind a firewall":      {&cluster{leader: "b", silent: "b"}, false, []string{"https://lb"}},
		"another cluster's node": {&cluster{leader: "b", stranger: "b"}, false, []string{"https://lb"}},
		"only the given":         {&cluster{leader: "b"}, true, []string{"https://lb"}},
		"a far node's loopback":  {&cluster{leader: "127.0.0.1:8080"}, false, []string{"https://lb"}},
		"a name that is no host": {&cluster{leader: "http://b/"}, false, []string{"https://lb"}},
	} {
		synctest.Test(t, func(t *testing.T) {
			config := Config{Nodes: []string{"https://lb"}, Token: "T", OnlyGivenNodes: c.onlyGiven, WrapTransport: c.wrap}
			l, db := connect(t, script(delivered), config)
			for range 5 {
				writeAt(t, l, db, 0)
			}
			if got := slices.Compact(slices.Sorted(slices.Values(c.tokensSentTo))); !slices.Equal(got, c.want) {
				t.Errorf("%s: the token went to %v", name, got)
			}
		})
	}
}

func TestACallGoesOnIfTheAttemptThatItDroppedEndsLast(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		dialling := func(_ *link, r *http.Request, _ []byte, _ func() []byte) (*http.Response, error) {
			httptrace.ContextClientTrace(r.Context()).GetConn("")
			<-r.Context().Done()
			time.Sleep(time.Millisecond)
			return nil, r.Context().Err()
		}
		_, db := connect(t, script(dialling, refusedWith(hrana.CodeNotApplied), delivered), Config{Nodes: []string{"http://a"}})
		check(t, db.Ping())
	})
}
