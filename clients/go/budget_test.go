package flotilla

import (
	"database/sql"
	"fmt"
	"net/http"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/test/knownbug"
)

func overloaded(*link, *http.Request, []byte, func() []byte) (*http.Response, error) {
	response, err := problem(503, hrana.CodeNotApplied)
	response.Header.Set("Flotilla-Wait", "100")
	return response, err
}

// serving is a node that takes so long for each call, one at a time, and refuses those that would wait over a second.
func serving(each time.Duration) fault {
	var mu sync.Mutex
	var free time.Time
	return func(l *link, r *http.Request, body []byte, deliver func() []byte) (*http.Response, error) {
		mu.Lock()
		wait := max(time.Until(free), 0)
		if wait > time.Second {
			mu.Unlock()
			return overloaded(l, r, body, deliver)
		}
		free = time.Now().Add(wait + each)
		mu.Unlock()
		time.Sleep(wait + each)
		return respond(200, deliver())
	}
}

// A tally is of calls that come at an even rate, whatever becomes of them.
type tally struct {
	sync.WaitGroup
	made, failed, slow atomic.Int64
}

func offer(perSecond int, length time.Duration, call func() error) *tally {
	t := new(tally)
	for began := time.Now(); time.Since(began) < length; time.Sleep(time.Second / time.Duration(perSecond)) {
		t.made.Add(1)
		t.Go(func() {
			if began := time.Now(); call() != nil {
				t.failed.Add(1)
			} else if time.Since(began) > 150*time.Millisecond {
				t.slow.Add(1)
			}
		})
	}
	return t
}

func insertInto(db *sql.DB) func() error {
	return func() error { return ways["statement"](db, "r") }
}

// beside returns another database of the same client.
func beside(t *testing.T, db *sql.DB, name string) (other *sql.DB) {
	pooled, err := db.Conn(t.Context())
	check(t, err)
	defer pooled.Close()
	check(t, pooled.Raw(func(raw any) error { other = raw.(*conn).client.DB(name); return nil }))
	return other
}

func (l *link) attempts() int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return int64(len(l.calls))
}

func TestRetriesEndWithTheBurst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, db := connect(t, script(serving(20*time.Millisecond)), Config{})
		defer offer(250, 10*time.Second, insertInto(db)).Wait()
		before := l.attempts()
		burst := offer(250, 20*time.Second, insertInto(db))
		if attempts := l.attempts() - before; attempts > burst.made.Load()*5/4 {
			t.Errorf("%d calls made %d attempts", burst.made.Load(), attempts)
		}
		defer offer(25, 10*time.Second, insertInto(db)).Wait()
		after := offer(25, 30*time.Second, insertInto(db))
		if after.Wait(); after.failed.Load()+after.slow.Load() > 0 {
			t.Errorf("of %d later calls, %d failed and %d were slow", after.made.Load(), after.failed.Load(), after.slow.Load())
		}
	})
}

// lockAfter answers a BEGIN late, and with an error of SQL, since the model has one transaction at a time.
func lockAfter(wait func() time.Duration) fault {
	return func(l *link, r *http.Request, body []byte, deliver func() []byte) (*http.Response, error) {
		time.Sleep(wait())
		return refusedWith("SQLITE_ERROR")(l, r, body, deliver)
	}
}

func getLock(t *testing.T, db *sql.DB) func() error {
	return func() error {
		err := Transact(t.Context(), db, func(tx *sql.Tx) error {
			_, err := tx.Exec("INSERT ?", "r")
			return err
		})
		if e, ok := err.(*Error); ok && e.Code == "SQLITE_ERROR" {
			return nil
		}
		return err
	}
}

func TestAFixedNumberOfWorkersNeverGivesUp(t *testing.T) {
	for name, c := range map[string]struct {
		node fault
		call func(*testing.T, *sql.DB) func() error
	}{
		"refused":     {serving(20 * time.Millisecond), func(_ *testing.T, db *sql.DB) func() error { return insertInto(db) }},
		"in the line": {lockAfter(func() time.Duration { return 400 * time.Millisecond }), getLock},
	} {
		synctest.Test(t, func(t *testing.T) {
			_, db := connect(t, script(c.node), Config{Timeout: time.Hour})
			var workers sync.WaitGroup
			for range 200 {
				workers.Go(func() {
					for range 10 {
						if err := c.call(t, db)(); err != nil {
							t.Errorf("%s: %v", name, err)
							return
						}
					}
				})
			}
			workers.Wait()
		})
	}
}

func TestAWaitForALongTransactionIsNoOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ends := time.Now().Add(12 * time.Second)
		_, db := connect(t, script(lockAfter(func() time.Duration { return max(time.Until(ends), 10*time.Millisecond) })), Config{})
		all := offer(20, 20*time.Second, getLock(t, db))
		if all.Wait(); all.failed.Load() > 0 {
			t.Errorf("%d of %d failed", all.failed.Load(), all.made.Load())
		}
	})
}

func TestTheTroubleOfOneDatabaseSlowsNoFailoverOfAnother(t *testing.T) {
	for name, trouble := range map[string]fault{"overloaded": overloaded, "away": refusedWith(hrana.CodeNotApplied)} {
		synctest.Test(t, func(t *testing.T) {
			fails := time.Now().Add(10 * time.Second)
			returns := fails.Add(2 * time.Second)
			_, troubled := connect(t, script(func(l *link, r *http.Request, body []byte, deliver func() []byte) (*http.Response, error) {
				if strings.Contains(r.URL.Path, "/acme/") {
					return trouble(l, r, body, deliver)
				} else if time.Now().After(fails) && time.Now().Before(returns) {
					return refusedWith(hrana.CodeNotApplied)(l, r, body, deliver)
				}
				return respond(200, deliver())
			}), Config{})
			other := beside(t, troubled, "other")
			var flood sync.WaitGroup
			flood.Go(func() { offer(20, 15*time.Second, insertInto(troubled)).Wait() })
			all := offer(100, 15*time.Second, func() error {
				began := time.Now()
				err := insertInto(other)()
				if late := min(time.Since(began), time.Since(returns)); late > maxPause {
					t.Errorf("%s: a call ended %v after the failover", name, late)
				}
				return err
			})
			if all.Wait(); all.failed.Load() > 0 {
				t.Errorf("%s: %d calls failed", name, all.failed.Load())
			}
			flood.Wait()
		})
	}
}

// Each collection scans the stacks of all calls that wait, and holds up the program's other calls meanwhile.
func TestCallsThatWaitForADeadCellCauseNoCollections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const calls, seconds = 500, 10
		_, db := connect(t, script(refusedWith(hrana.CodeNotApplied)), Config{})
		defer offer(calls/5, 5*time.Second, insertInto(db)).Wait()
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		time.Sleep(seconds * time.Second)
		runtime.ReadMemStats(&after)
		var broken error
		if each := (after.Mallocs - before.Mallocs) / calls / seconds; each > 1 {
			broken = fmt.Errorf("each call that waits makes %d objects a second", each)
		}
		knownbug.Expect(t, "calls-to-a-dead-cell-slow-the-others", broken)
	})
}

func TestARefusedCallStaysAtItsLeaderUnlessThatIsCutOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &cluster{leader: "a", listed: []string{"a", "b"}}
		l, db := connect(t, script(delivered, func(l *link, r *http.Request, body []byte, deliver func() []byte) (*http.Response, error) {
			if r.URL.Host == "a" {
				return overloaded(l, r, body, deliver)
			}
			return respond(200, deliver())
		}), Config{WrapTransport: c.wrap})
		writeAt(t, l, db, 0)
		writeAt(t, l, db, 2*time.Second)
		var hosts string
		for _, r := range l.calls[1:] {
			hosts += r.URL.Host
		}
		if hosts != "aaab" {
			t.Errorf("its attempts went to %s", hosts)
		}
	})
}

func TestALargeBodyIsNotSentTwiceForAStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, isBusy := &cluster{leader: "a", listed: []string{"a", "b"}}, new(atomic.Bool)
		l, db := connect(t, script(delivered), Config{WrapTransport: func(next http.RoundTripper) http.RoundTripper {
			return c.wrap(transportFunc(func(r *http.Request) (*http.Response, error) {
				if r.URL.Host == "a" && isBusy.Load() {
					time.Sleep(700 * time.Millisecond)
				}
				return next.RoundTrip(r)
			}))
		}})
		writeAt(t, l, db, 0)
		isBusy.Store(true)
		_, err := db.Exec("INSERT ?", strings.Repeat("a", largeBody))
		if check(t, err); l.attempts() != 2 {
			t.Errorf("it took %d attempts", l.attempts()-1)
		}
	})
}

func TestWritesThatWaitAndFailHoldUpNoRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, db := connect(t, script(func(l *link, r *http.Request, body []byte, deliver func() []byte) (*http.Response, error) {
			if r.Header.Get("Idempotency-Key") == "" {
				return respond(200, deliver())
			}
			time.Sleep(time.Second)
			return refusedWith(hrana.CodeNotApplied)(l, r, body, deliver)
		}), Config{})
		writes := offer(50, 10*time.Second, insertInto(db))
		began := time.Now()
		if check(t, db.Ping()); time.Since(began) > 0 {
			t.Errorf("it took %v", time.Since(began))
		}
		writes.Wait()
	})
}

// work has workers repeat a call for some time, with a pause after each error, and returns when the last of those was.
func work(workers int, length time.Duration, call func(worker int) error) (lastError time.Duration) {
	began := time.Now()
	var mu sync.Mutex
	var all sync.WaitGroup
	for i := range workers {
		all.Go(func() {
			for time.Since(began) < length {
				if call(i) != nil {
					mu.Lock()
					lastError = time.Since(began)
					mu.Unlock()
					time.Sleep(time.Second)
				}
			}
		})
	}
	all.Wait()
	return lastError
}

// besideAnOutage runs a test in which another database of the client spends its budget, from second 10 to 17.
func besideAnOutage(t *testing.T, node func() fault, test func(*testing.T, *sql.DB)) {
	synctest.Test(t, func(t *testing.T) {
		began, node := time.Now(), node()
		_, db := connect(t, script(func(l *link, r *http.Request, body []byte, deliver func() []byte) (*http.Response, error) {
			if !strings.Contains(r.URL.Path, "/other/") {
				return node(l, r, body, deliver)
			} else if since := time.Since(began); since > 10*time.Second && since < 17*time.Second {
				return refusedWith(hrana.CodeNotApplied)(l, r, body, deliver)
			}
			return respond(200, deliver())
		}), Config{Timeout: time.Hour})
		var trickle sync.WaitGroup
		trickle.Go(func() { offer(100, 20*time.Second, insertInto(beside(t, db, "other"))).Wait() })
		test(t, db)
		trickle.Wait()
	})
}

func TestFixedWorkersKeepTheirLineWhateverSpendsTheBudget(t *testing.T) {
	for _, start := range []time.Duration{0, 16 * time.Second} {
		besideAnOutage(t, func() fault { return lockAfter(func() time.Duration { return 100 * time.Millisecond }) }, func(t *testing.T, db *sql.DB) {
			time.Sleep(start)
			if last := work(200, 40*time.Second, func(int) error { return getLock(t, db)() }); last > 0 {
				t.Errorf("of those that began at %v, one failed after %v", start, last)
			}
		})
	}
}

func TestFixedWorkersThatANodeRefusesLoseNoCallToAnOutage(t *testing.T) {
	busy := func() fault { return serving(100 * time.Millisecond) }
	awayToo := func() fault {
		began, node := time.Now(), busy()
		return func(l *link, r *http.Request, body []byte, deliver func() []byte) (*http.Response, error) {
			if since := time.Since(began); since > 10*time.Second && since < 17*time.Second {
				return refusedWith(hrana.CodeNotApplied)(l, r, body, deliver)
			}
			return node(l, r, body, deliver)
		}
	}
	for name, c := range map[string]struct {
		node  func() fault
		start time.Duration
	}{"of another database": {busy, 0}, "before they start": {busy, 16 * time.Second}, "of their own too": {awayToo, 0}} {
		besideAnOutage(t, c.node, func(t *testing.T, db *sql.DB) {
			time.Sleep(c.start)
			if last := work(200, 3*time.Minute, func(int) error { return insertInto(db)() }); last > 0 {
				t.Errorf("%s: a worker failed after %v", name, last)
			}
		})
	}
}

// workBesideABurst returns for how long after its end fixed workers still fail.
func workBesideABurst(t *testing.T, perSecond int) (failsFor time.Duration) {
	const calm, burst = 10 * time.Second, 10 * time.Second
	synctest.Test(t, func(t *testing.T) {
		_, db := connect(t, script(serving(100*time.Millisecond)), Config{Timeout: time.Hour})
		var stream sync.WaitGroup
		stream.Go(func() {
			time.Sleep(calm)
			offer(perSecond, burst, insertInto(db)).Wait()
		})
		failsFor = work(200, 3*time.Minute, func(int) error { return insertInto(db)() }) - calm - burst
		stream.Wait()
	})
	return failsFor
}

func TestCallsThatGiveUpDoNotKeepTheBudgetSpent(t *testing.T) {
	const bar = 20 * time.Second
	if failsFor := workBesideABurst(t, 250); failsFor > bar {
		t.Errorf("a worker failed %v after a large burst", failsFor)
	}
	var broken error
	if failsFor := workBesideABurst(t, 40); failsFor > maxSpent {
		t.Errorf("a worker failed %v after a small burst", failsFor)
	} else if failsFor > bar {
		broken = fmt.Errorf("a worker failed %v after a small burst", failsFor)
	}
	knownbug.ExpectRace(t, "workers-prolong-a-small-burst", broken)
}

// queueing is a node that takes so long for each call, one at a time, and refuses none.
func queueing(each time.Duration) fault {
	var mu sync.Mutex
	var free time.Time
	return func(_ *link, _ *http.Request, _ []byte, deliver func() []byte) (*http.Response, error) {
		mu.Lock()
		wait := max(time.Until(free), 0) + each
		free = time.Now().Add(wait)
		mu.Unlock()
		time.Sleep(wait)
		return respond(200, deliver())
	}
}

func TestABacklogThatNoNodeRefusesIsShedOnlyIfItIsLong(t *testing.T) {
	for length, isShed := range map[time.Duration]bool{10 * time.Second: false, 25 * time.Second: true} {
		synctest.Test(t, func(t *testing.T) {
			_, db := connect(t, script(queueing(time.Millisecond)), Config{})
			var all sync.WaitGroup
			var failed atomic.Int64
			for range 2500 * int(length/time.Second) {
				all.Go(func() {
					if db.Ping() != nil {
						failed.Add(1)
					}
				})
				time.Sleep(time.Second / 2500)
			}
			ended := time.Now()
			if all.Wait(); failed.Load() > 0 != isShed || isShed && time.Since(ended) > 5*time.Second {
				t.Errorf("of the calls of %v, %d failed, and the last ended %v later", length, failed.Load(), time.Since(ended))
			}
		})
	}
}

func TestTheBacklogOfAnOutageIsShed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const outage = 40 * time.Second
		began, node := time.Now(), serving(20*time.Millisecond)
		_, db := connect(t, script(func(l *link, r *http.Request, body []byte, deliver func() []byte) (*http.Response, error) {
			if time.Since(began) < outage {
				return refusedWith(hrana.CodeNotApplied)(l, r, body, deliver)
			}
			return node(l, r, body, deliver)
		}), Config{})
		defer offer(25, outage+20*time.Second, insertInto(db)).Wait()
		after := offer(25, 30*time.Second, insertInto(db))
		if after.Wait(); after.failed.Load()+after.slow.Load() > 0 {
			t.Errorf("of %d later calls, %d failed and %d were slow", after.made.Load(), after.failed.Load(), after.slow.Load())
		}
	})
}
