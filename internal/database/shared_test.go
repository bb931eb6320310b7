package database

import (
	"bytes"
	"cmp"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/database/stream"
	"github.com/flotilla-db/flotilla/internal/multiraft"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// A sharingHost counts the INSERTs that run in shared transactions, and lets a test act after each.
type sharingHost struct {
	*fakeHost
	shared counter
	during func()
}

func newSharingHost(t *testing.T, o Options, schema string) *sharingHost {
	h := new(sharingHost)
	o.IdleTimeout, o.TransactionTimeout, o.MaxCallTime = time.Hour, time.Hour, cmp.Or(o.MaxCallTime, time.Hour)
	o.noBursts, o.SlowStatement = true, time.Nanosecond
	o.OnSlow = func(a Activity) {
		if strings.HasPrefix(a.SQL, "INSERT") && h.tenant().sharing.isOpen() {
			if h.shared.Add(1); h.during != nil {
				h.during()
			}
		}
	}
	h.fakeHost = newFake(t, o)
	h.expect("ok", sequence(schema))
	h.set(func() { h.lazy = true })
	return h
}

func (h *sharingHost) tenant() *tenant {
	h.m.mu.Lock()
	defer h.m.mu.Unlock()
	return h.m.tenants[1]
}

// together has calls queued before the first runs, in a database that has forgotten its failures.
func (h *sharingHost) together(calls ...Call) (replies []Reply) {
	h.set(func() { h.frozen = true })
	h.await("no turn is running", func() bool {
		t := h.m.tenants[1]
		if t == nil || t.slot.Resting() && t.calls.Load() == 0 {
			if t != nil {
				t.sharing.notBefore = 0
			}
			return true
		}
		h.frozen = false
		h.Kick()
		return false
	})
	h.set(func() { h.frozen = true })
	var pending []<-chan Reply
	for _, c := range calls {
		pending = append(pending, h.submit(c))
	}
	h.set(func() { h.frozen = false })
	for _, reply := range pending {
		replies = append(replies, <-reply)
	}
	return replies
}

// transactionOf is what @libsql/client's batch sends. Each ? gets the value.
func transactionOf(key string, value any, statements ...string) Call {
	arg := fmt.Sprintf(`{"type":"integer","value":"%d"}`, value)
	if text, ok := value.(string); ok {
		arg = fmt.Sprintf(`{"type":"text","value":%q}`, text)
	}
	steps := []string{`{"stmt":{"sql":"BEGIN IMMEDIATE"}}`}
	for i, sql := range append(statements, "COMMIT") {
		steps = append(steps, fmt.Sprintf(`{"condition":{"type":"ok","step":%d},"stmt":{"sql":%q,"args":[%s]}}`,
			i, sql, strings.Join(slices.Repeat([]string{arg}, strings.Count(sql, "?")), ",")))
	}
	steps = append(steps, fmt.Sprintf(`{"condition":{"type":"not","cond":{"type":"ok","step":%d}},"stmt":{"sql":"ROLLBACK"}}`, len(steps)-1))
	return Call{Key: key, Body: body("", `{"type":"batch","batch":{"steps":[`+strings.Join(steps, ",")+"]}}", closeStream)}
}

// statementOf is the same for its execute.
func statementOf(key string, value int, sql string) Call {
	args := slices.Repeat([]string{fmt.Sprintf(`{"type":"integer","value":"%d"}`, value)}, strings.Count(sql, "?"))
	request := fmt.Sprintf(`{"type":"execute","stmt":{"sql":%q,"args":[%s],"named_args":[]}}`, sql, strings.Join(args, ","))
	return Call{Key: key, Body: body("", request, closeStream)}
}

// onStream has such a call leave its stream open, as our own clients do.
func onStream(c Call, baton string) Call {
	c.Body = bytes.Replace(c.Body, []byte(closeStream), []byte(`{"type":"get_autocommit"}`), 1)
	if baton != "" {
		c.Body = append([]byte(`{"baton":`+quote(baton)+","), c.Body[1:]...)
	}
	return c
}

var batonField = regexp.MustCompile(`"baton":"([^"]*)"`)

// streamOf returns the baton of a reply, if it has one, and what that holds.
func streamOf(r Reply) (baton string, _ sqlite.Session) {
	if found := batonField.FindSubmatch(r.Body); found != nil {
		return string(found[1]), stream.Peek(found[1]).Session
	}
	return "", sqlite.Session{}
}

func succeeded(r Reply) bool { return r.Status == OK && !strings.Contains(string(r.Body), `"code"`) }

func TestSharedTransactionsGiveWhatSeparateOnesGive(t *testing.T) {
	schema := strings.Replace(seriesSchema, "DEFERRABLE INITIALLY DEFERRED", "", 1) + "; CREATE TABLE log(id INTEGER PRIMARY KEY AUTOINCREMENT, a, filler)"
	harmless := []string{
		"INSERT INTO log(a, filler) VALUES (? + last_insert_rowid() + total_changes(), zeroblob(300))",
		"INSERT OR IGNORE INTO plain(a) VALUES (?)", "REPLACE INTO keyed VALUES (?, changes())",
		"UPDATE plain SET b = (coalesce(b, 0) + 1) % 9 WHERE a = ?", "DELETE FROM log WHERE id % 10 = ?",
	}
	sharing, alone := newSharingHost(t, Options{}, schema), newSharingHost(t, Options{}, schema)
	rng, failures := rand.New(rand.NewPCG(3, 4)), 0
	settings := []string{"PRAGMA foreign_keys = OFF", "PRAGMA defer_foreign_keys = ON", "PRAGMA recursive_triggers = ON"}
	var batons [8]string // by the call's place in its round
	for round := range 1500 {
		calls := make([]Call, 1+rng.IntN(8))
		for i := range calls {
			var statements []string
			for range 1 + rng.IntN(3) {
				statements = append(statements, harmless[rng.IntN(len(harmless))])
			}
			switch rng.IntN(30) {
			case 5, 6:
				statements = append(statements, "INSERT INTO log(a) VALUES (?), (0) RETURNING id")
			case 0, 1, 2:
				statements = append(statements, seriesStatements[rng.IntN(len(seriesStatements))])
			case 3:
				calls[i] = Call{Body: body("", "SELECT count(*), max(id) FROM log", closeStream)}
				continue
			case 4:
				calls[i] = calls[max(i-1, 0)]
			case 7:
				calls[i] = onStream(Call{Body: body("", settings[rng.IntN(len(settings))], closeStream), OwnClient: true}, batons[i])
			}
			if key := fmt.Sprint(round, " ", rng.IntN(20)); calls[i].Body == nil {
				key, value := []string{"", key}[rng.IntN(2)], rng.IntN(10)
				if calls[i] = transactionOf(key, value, statements...); rng.IntN(3) == 0 {
					calls[i] = statementOf(key, value, statements[len(statements)-1])
				}
				leavesNoTransaction := sqlite.VerbOf([]byte(statements[len(statements)-1])) == sqlite.Change
				if calls[i].OwnClient = round%2 == 0; leavesNoTransaction && round%4 < 2 && rng.IntN(3) > 0 {
					if calls[i] = onStream(calls[i], batons[i]); key == "" && round%8 < 4 {
						calls[i].Kind = Socket
					}
				}
			}
		}
		pause := sharing.tenant().sharing.pause
		for i, got := range sharing.together(calls...) {
			alone.await("it rests", func() bool {
				t := alone.m.tenants[1]
				if t.slot.Resting() {
					t.sharing.notBefore = 1 << 62
				}
				return t.slot.Resting()
			})
			want := <-alone.submit(calls[i])
			show := func(r Reply) string {
				_, session := streamOf(r)
				return fmt.Sprintf("%v %s %s %v %+v %+v", r.Status, r.Message, varies.ReplaceAll(r.Body, nil), r.Recorded, r.Bill, session)
			}
			if baton, _ := streamOf(got); baton != "" || rng.IntN(4) == 0 {
				batons[i] = baton
			}
			if show(got) != show(want) {
				t.Fatalf("%s\nshared: %s\nalone:  %s", calls[i].Body, show(got), show(want))
			}
		}
		if s := &sharing.tenant().sharing; s.pause != pause {
			failures, s.pause = failures+1, 0
		}
	}
	for _, table := range []string{"plain", "keyed", "child", "cascading", "audit", "log", "sqlite_sequence"} {
		sharing.expect(alone.client().read(alone.client().send("SELECT * FROM "+table)), "SELECT * FROM "+table)
	}
	if sharing.shared.Load() < 500 || failures < 10 || alone.shared.Load() > 0 {
		t.Errorf("%d calls shared, with %d failures, and %d that should not have", sharing.shared.Load(), failures, alone.shared.Load())
	}
}

const insertOne = "INSERT INTO t VALUES (?)"

// readyToShare returns a host that has compiled insertOne, and a row and a key of 0.
func readyToShare(t *testing.T, o Options, more string) *sharingHost {
	h := newSharingHost(t, o, "CREATE TABLE t(a UNIQUE);"+more)
	h.together(transactionOf("0", -1, insertOne), transactionOf("", 0, insertOne), transactionOf("", 0, "DELETE FROM t WHERE a < ?"))
	h.shared.Store(0)
	return h
}

func TestCallsOnOpenStreamsShareUnlessTheyLeaveATransaction(t *testing.T) {
	h := readyToShare(t, Options{}, "")
	baton, _ := streamOf(<-h.submit(onStream(statementOf("", 1, insertOne), "")))
	begins := Call{Body: body(baton, `{"type":"batch","batch":{"steps":[{"stmt":{"sql":"BEGIN IMMEDIATE"}},`+
		`{"stmt":{"sql":"`+insertOne+`","args":[{"type":"integer","value":"4"}]}}]}}`)}
	batch := onStream(transactionOf("a", 2, insertOne), baton)
	batch.OwnClient, begins.OwnClient = true, true
	r := h.together(batch, onStream(statementOf("b", 3, insertOne), baton), begins)
	if _, session := streamOf(r[1]); h.shared.Load() != 2 || session.TotalChanges != 2 {
		t.Errorf("%d calls shared, and a stream has %+v", h.shared.Load(), session)
	}
	baton, _ = streamOf(r[2])
	if r := <-h.submit(Call{Body: body(baton, "ROLLBACK", closeStream)}); !succeeded(r) {
		t.Errorf("%s", r.Body)
	}
	h.expect("0,1,2,3", all)
}

func TestALaterCallDoesNotMendTheForeignKeyOfAnEarlierOne(t *testing.T) {
	const insertChild = "INSERT INTO child VALUES (?)"
	h := readyToShare(t, Options{}, "CREATE TABLE child(a REFERENCES t(a) DEFERRABLE INITIALLY DEFERRED)")
	for parent, orphan := range map[int]Call{2: transactionOf("b", 2, insertChild), 3: statementOf("c", 3, insertChild)} {
		h.together(transactionOf(fmt.Sprint("compiles ", parent), 0, insertChild, "REPLACE INTO t VALUES (?)"))
		r := h.together(statementOf(fmt.Sprint("first ", parent), 0, insertChild), orphan, transactionOf("", parent, "REPLACE INTO t VALUES (?)"))
		if !succeeded(r[0]) || !strings.Contains(string(r[1].Body), "FOREIGN KEY") || !succeeded(r[2]) {
			t.Errorf("%s\n%s\n%s", r[0].Body, r[1].Body, r[2].Body)
		}
	}
	h.expect("0,2,3 0,0,0,0", all, "SELECT a FROM child")
}

// SQLite counts a transaction's violations, and a parent that adopts an older orphan takes that count below zero.
func TestAnEarlierCallDoesNotPayForTheForeignKeyOfALaterOne(t *testing.T) {
	const insertChild = "INSERT INTO child VALUES (?)"
	h := readyToShare(t, Options{}, "CREATE TABLE child(a REFERENCES t(a) deferrable initially deferred)")
	h.expect("ok", sequence("PRAGMA foreign_keys = OFF; INSERT INTO child VALUES (5); PRAGMA foreign_keys = ON"))
	h.together(transactionOf("", 1, insertChild, insertOne))
	r := h.together(transactionOf("", 5, insertChild, insertOne), transactionOf("", 99, insertChild))
	if !strings.Contains(string(r[1].Body), "FOREIGN KEY") {
		t.Errorf("a child without a parent was taken: %s", r[1].Body)
	}
	h.expect("0", "SELECT count(*) FROM child WHERE a = 99")
}

func TestAWriteWhoseRowsDoNotFitIsUndoneAloneIfItShares(t *testing.T) {
	const returning = "INSERT INTO t VALUES (?) RETURNING hex(zeroblob(a))"
	h := readyToShare(t, Options{MaxResultSize: 64 << 10}, "")
	h.together(statementOf("", 1, returning))
	r := h.together(statementOf("a", 2, returning), statementOf("b", 100_000, returning), statementOf("c", 3, returning))
	if !succeeded(r[0]) || succeeded(r[1]) || !succeeded(r[2]) || h.shared.Load() == 0 {
		t.Errorf("%s\n%.300s\n%s", r[0].Body, r[1].Body, r[2].Body)
	}
	h.expect("0,1,2,3", all)
}

// However a shared transaction ends, a call has happened once if it says so, and otherwise not at all.
func TestSharedCallsMeetLimits(t *testing.T) {
	for name, limit := range map[string]func(h *sharingHost){
		"the database's size": func(h *sharingHost) { h.settings.MaxSize = 64 << 10 },
		"a full disk":         func(h *sharingHost) { h.writeErr, h.inPlace = multiraft.ErrDiskFull, true },
		"the size of a delta": func(h *sharingHost) { h.maxDelta = 18 << 10 },
	} {
		t.Run(name, func(t *testing.T) {
			h := readyToShare(t, Options{}, "")
			h.set(func() { limit(h) })
			kept, failed := 1, 0
			for round := range 60 {
				var calls []Call
				for i := range 5 {
					value := fmt.Sprint(round, " ", i, strings.Repeat("x", 200))
					calls = append(calls, transactionOf([]string{"", value[:5]}[i%2], value, insertOne))
				}
				calls[round%5] = Call{Body: body("", fmt.Sprint("INSERT INTO t VALUES (", round+1, ")"), closeStream)}
				for i, r := range h.together(calls...) {
					if !succeeded(r) {
						failed++
					} else if kept++; calls[i].Key != "" && (<-h.submit(calls[i])).Message != Replayed {
						t.Fatalf("the key %q is not recorded", calls[i].Key)
					}
				}
				h.expect(fmt.Sprint(kept), "SELECT count(*) FROM t")
			}
			if failed == 0 || h.shared.Load() == 0 {
				t.Errorf("%d failed, and %d shared", failed, h.shared.Load())
			}
		})
	}
}

func TestSharedCallsOutliveTheirHead(t *testing.T) {
	for name, second := range map[string]Call{
		"another that shares": transactionOf("", 2, insertOne),
		"one that cannot":     {Body: body("", "INSERT INTO t VALUES (2)")},
	} {
		t.Run(name, func(t *testing.T) {
			h := readyToShare(t, Options{}, "")
			h.during = func() {
				h.during = nil
				h.depose(multiraft.ErrNotApplied, false)
			}
			kept := []string{"0"}
			for i, r := range h.together(transactionOf("a", 1, insertOne), second, transactionOf("c", 3, insertOne)) {
				if succeeded(r) {
					kept = append(kept, fmt.Sprint(i+1))
				} else if r.Status != NotLeader {
					t.Errorf("%v: %s", r.Status, r.Body)
				}
			}
			if h.expect(strings.Join(kept, ","), all); h.shared.Load() == 0 {
				t.Error("none shared")
			}
		})
	}
}

func TestCancellingACallSparesThoseThatItSharesWith(t *testing.T) {
	const slowly = "INSERT INTO t SELECT count(*) FROM (" + counted + "SELECT i FROM n LIMIT ?)"
	h := readyToShare(t, Options{}, "")
	h.together(transactionOf("", 9, slowly))
	cancelled := make(chan struct{})
	go func() {
		defer close(cancelled)
		for ; ; time.Sleep(time.Millisecond) {
			if running := h.m.Activities(0); len(running) > 0 && running[0].SQL == slowly {
				h.m.Cancel(running[0].ID)
				return
			}
		}
	}()
	r := h.together(transactionOf("a", 1, insertOne), transactionOf("b", -1, slowly), transactionOf("c", 3, insertOne))
	if <-cancelled; !succeeded(r[0]) || !strings.Contains(string(r[1].Body), errCancelled.Message) || !succeeded(r[2]) {
		t.Errorf("%s\n%s\n%s", r[0].Body, r[1].Body, r[2].Body)
	}
	if h.expect("0,1,3,9", all); h.shared.Load() == 0 {
		t.Error("none shared")
	}
}

func TestAKeyedCallThatSharesAndRunsOutOfTimeFailsAlone(t *testing.T) {
	const slowly = "INSERT INTO t SELECT count(*) FROM (" + counted + "SELECT i FROM n LIMIT ?)"
	h := readyToShare(t, Options{MaxCallTime: 2 * time.Second}, "")
	h.together(transactionOf("", 9, slowly))
	r := h.together(transactionOf("a", 1, insertOne), transactionOf("b", -1, slowly))
	if !succeeded(r[0]) || succeeded(r[1]) || h.shared.Load() == 0 {
		t.Errorf("%s\n%s", r[0].Body, r[1].Body)
	}
	h.expect("0,1,9", all)
}

// A full-text table writes what is pending whenever a later statement begins, which would count as that one's.
func TestCallsThatWriteAVirtualTableKeepTheirOwnCounts(t *testing.T) {
	calls := []Call{
		transactionOf("", 1, "INSERT INTO words VALUES (?)"),
		transactionOf("", 2, "INSERT INTO words SELECT ? UNION ALL SELECT total_changes()"),
	}
	h := readyToShare(t, Options{}, "CREATE VIRTUAL TABLE words USING fts5(a)")
	var alone []Bill
	for _, c := range slices.Concat(calls, calls) {
		alone = append(alone, h.together(c)[0].Bill)
	}
	for i, r := range h.together(calls...) {
		if r.Bill != alone[len(calls)+i] {
			t.Errorf("call %d has %+v, and alone %+v", i, r.Bill, alone[len(calls)+i])
		}
	}
}
