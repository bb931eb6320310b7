package database

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/internal/multiraft"
	"github.com/flotilla-db/flotilla/internal/multiraft/receipts"
	"github.com/flotilla-db/flotilla/internal/pages"
)

// A fakeHost leads every group alone, on real files, and commits when it is told to.
type fakeHost struct {
	rounds func() // starts a goroutine that takes them over
	runs   counter
	tb     testing.TB
	m      *Manager
	pool   *pages.Pool
	kick   chan struct{}

	mu         sync.Mutex
	groups     map[uint64]*fakeGroup
	commits    []fakeCommit
	paused     bool // commits wait
	frozen     bool // rounds wait
	inRound    bool
	leadErr    error
	admitErr   error // from every Admit
	writeErr   error // from Admit(true)
	inPlace    bool  // writeErr is not for writes in place
	maxDelta   int   // unless it is zero
	settings   multiraft.Settings
	lazy       bool // files are not patched after each commit
	deltaBytes int

	holdsStaging bool // no step of a large write is admitted
	keepsTail    bool // nor is the cutting off of what one has staged
	receipts     receipts.Store
}

type fakeGroup struct {
	store       *pages.Store
	index, term uint64
	chain       receipts.Chain
	leadership  *fakeLeadership
}

type fakeLeadership struct {
	h      *fakeHost
	group  *fakeGroup
	head   *pages.Head
	onLost func()
	lost   bool
	held   bool

	term     uint64
	fence    receipts.Fence
	enclosed []byte
}

type fakeCommit struct {
	leadership *fakeLeadership
	delta      []byte
	done       func(error)
	receipts   []byte
}

func newFake(tb testing.TB, o Options) *fakeHost {
	fs, err := disk.NewOS(tb.TempDir())
	if err != nil {
		tb.Fatal(err)
	}
	return newFakeOn(tb, fs, o)
}

func newFakeOn(tb testing.TB, fs disk.FS, o Options) *fakeHost {
	h := &fakeHost{
		tb: tb, pool: pages.NewPool(fs, pages.Options{}), kick: make(chan struct{}, 1),
		groups: map[uint64]*fakeGroup{},
	}
	o.BatonKey, o.TempDir, o.Logger = []byte("key"), tb.TempDir(), slog.New(slog.DiscardHandler)
	o.Workers = max(o.Workers, 1)
	o.readPatience = cmp.Or(o.readPatience, time.Hour) // or a busy machine would reorder calls
	if !inBubble() {
		// A busy machine can use up any limit of the real clock. So a test has only those that it sets.
		o.patient = true
		for _, limit := range []*time.Duration{&o.TransactionTimeout, &o.IdleTimeout, &o.MaxCallTime, &o.writePatience} {
			*limit = cmp.Or(*limit, 10*time.Minute)
		}
	}
	h.m = newManager(h, o)
	stop := make(chan struct{})
	var loop sync.WaitGroup
	h.rounds = func() {
		number := h.runs.Add(1)
		loop.Go(func() {
			for h.runs.Load() == number {
				select {
				case <-h.kick:
					h.round(number)
				case <-stop:
					return
				}
			}
		})
	}
	h.rounds()
	tb.Cleanup(func() {
		h.m.Close()
		close(stop)
		loop.Wait()
		for _, g := range h.groups {
			g.store.Close()
		}
	})
	return h
}

// inBubble reports whether the clock is that of package synctest, which begins in 2000.
func inBubble() bool { return time.Now().Year() < 2020 }

// putBehind has the Manager reach h through another host. Its first round may be under way.
func (h *fakeHost) putBehind(front engine) {
	h.m.mu.Lock()
	defer h.m.mu.Unlock()
	h.m.host = front
}

func (h *fakeHost) Kick() {
	select {
	case h.kick <- struct{}{}:
	default:
	}
}

func (h *fakeHost) Resume()            { h.rounds(); h.Kick() }
func (h *fakeHost) Interactive() bool  { return false }
func (h *fakeHost) Hurry()             {}
func (h *fakeHost) LoopShare() float64 { return 0 }
func (h *fakeHost) Swamped() bool      { return false }

func (h *fakeHost) Beside(done func(error)) func(error) { return done }

// set changes the host's behaviour. Once it has frozen the rounds, none is under way.
func (h *fakeHost) set(change func()) {
	h.mu.Lock()
	change()
	frozen := h.frozen
	h.mu.Unlock()
	if frozen {
		h.await("the last round has ended", func() bool { return !h.inRound })
	}
	h.Kick()
}

func (h *fakeHost) round(number int64) {
	h.mu.Lock()
	frozen := h.frozen
	h.inRound = !frozen
	h.mu.Unlock()
	if frozen {
		return
	}
	defer func() {
		h.mu.Lock()
		h.inRound = h.inRound && h.runs.Load() != number
		h.mu.Unlock()
	}()
	if h.m.RunRound(); h.runs.Load() != number {
		return
	}
	h.mu.Lock()
	var commits []fakeCommit
	if !h.paused {
		commits, h.commits = h.commits, nil
	}
	for _, c := range commits {
		h.apply(c)
	}
	h.mu.Unlock()
	for _, c := range commits {
		c.done(nil)
	}
}

func (h *fakeHost) apply(c fakeCommit) {
	if g := c.leadership.group; c.delta != nil {
		g.index++
		h.receipts.Note(&g.chain, g.index, c.receipts)
		h.deltaBytes += len(c.delta)
		if g.store.Commit(g.index, bytes.Clone(c.delta)); !h.lazy {
			h.flush(g)
		}
	}
}

func (h *fakeHost) flush(g *fakeGroup) {
	if _, err := g.store.Checkpoint(g.index, pages.CacheAll); err != nil {
		h.tb.Error(err)
	}
}

func (h *fakeHost) Lead(group uint64, lost func(), done func(leadership, error)) {
	h.mu.Lock()
	if err := h.leadErr; err != nil {
		h.mu.Unlock()
		done(nil, err)
		return
	}
	g := h.groups[group]
	if i := slices.IndexFunc(h.commits, func(c fakeCommit) bool { return c.leadership.group == g && c.delta != nil }); i >= 0 {
		committed := h.commits[i].done // a head must have all that came before it
		h.commits[i].done = func(err error) {
			committed(err)
			h.Lead(group, lost, done)
		}
		h.mu.Unlock()
		return
	}
	if g == nil {
		g = &fakeGroup{store: h.pool.Store(fmt.Sprint(group), "db", pages.Position{})}
		h.groups[group] = g
	}
	if g.leadership != nil && !g.leadership.lost {
		h.tb.Error("two leaderships at once")
	}
	if !h.lazy {
		h.flush(g)
	}
	g.term++
	t := &fakeLeadership{h: h, term: g.term, group: g, head: g.store.Head(), onLost: lost}
	g.leadership = t
	h.mu.Unlock()
	done(t, nil)
}

// depose ends group 1's leadership, and its waiting commits with err. They take effect if apply.
func (h *fakeHost) depose(err error, apply bool) {
	h.mu.Lock()
	t, commits := h.groups[1].leadership, h.commits
	t.lost, h.commits, h.paused = true, nil, false
	t.head.Close()
	for _, c := range commits {
		if apply {
			h.apply(c)
		}
	}
	h.mu.Unlock()
	t.onLost()
	for _, c := range commits {
		c.done(err)
	}
}

func (t *fakeLeadership) Throttle() error  { return nil }
func (t *fakeLeadership) Charge(int) error { return nil }

func (h *fakeHost) PinAt(group uint64, at multiraft.Commit, done func(*pages.Snapshot, error)) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if g := h.groups[group]; g.index >= at.Index {
		done(g.store.Pin(), nil)
	} else {
		done(nil, multiraft.ErrBehind)
	}
}

func (t *fakeLeadership) Announce() multiraft.Commit { return multiraft.Commit{Index: t.group.index} }

func (t *fakeLeadership) Head() *pages.Head { return t.head }
func (t *fakeLeadership) Count(int)         {}
func (t *fakeLeadership) System() bool      { return false }

func (t *fakeLeadership) Hold(held bool) { t.h.set(func() { t.held = held }) }
func (t *fakeLeadership) Release()       { t.h.set(func() { t.lost = true; t.head.Close() }) }

func (t *fakeLeadership) Settings() multiraft.Settings {
	t.h.mu.Lock()
	defer t.h.mu.Unlock()
	return t.h.settings
}

func (t *fakeLeadership) Lost() bool {
	t.h.mu.Lock()
	defer t.h.mu.Unlock()
	return t.lost
}

func (t *fakeLeadership) Admit(write bool) error {
	t.h.mu.Lock()
	defer t.h.mu.Unlock()
	if t.lost {
		return &multiraft.NotLeaderError{}
	} else if write {
		return cmp.Or(t.h.admitErr, t.h.writeErr)
	}
	return t.h.admitErr
}

func (t *fakeLeadership) AdmitInPlace() error {
	t.h.mu.Lock()
	inPlace, refuses := t.h.inPlace, t.h.keepsTail
	t.h.keepsTail = false
	t.h.mu.Unlock()
	if refuses {
		return multiraft.ErrOverloaded
	}
	return t.Admit(!inPlace)
}

func (t *fakeLeadership) AdmitSize(bytes int) error {
	t.h.mu.Lock()
	defer t.h.mu.Unlock()
	if t.h.maxDelta > 0 && bytes > t.h.maxDelta {
		return multiraft.ErrOutruns
	}
	return nil
}

func (t *fakeLeadership) Commit(delta []byte, done func(error)) {
	var lost bool
	t.h.set(func() {
		if lost = t.lost; !lost {
			t.h.commits = append(t.h.commits, fakeCommit{t, delta, done, t.enclosed})
		}
	})
	if lost {
		done(multiraft.ErrNotApplied)
	}
}

func (t *fakeLeadership) Confirm(done func(error)) { t.Commit(nil, done) }

// await waits for a condition on the state of the host and its Manager.
func (h *fakeHost) await(what string, holds func() bool) {
	h.tb.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(time.Millisecond) {
		h.m.mu.Lock()
		h.mu.Lock()
		ok := holds()
		h.mu.Unlock()
		h.m.mu.Unlock()
		if ok {
			return
		} else if time.Now().After(deadline) {
			h.tb.Fatalf("gave up waiting until %s", what)
		}
	}
}

func (h *fakeHost) awaitCommits(n int) {
	h.tb.Helper()
	h.await("the calls have run", func() bool { return len(h.commits) >= n })
}

// submit sends a call, to group 1 unless it names another.
func (h *fakeHost) submit(c Call) <-chan Reply {
	c.Group = max(c.Group, 1)
	reply := make(chan Reply, 1)
	h.m.Submit(c, func(r Reply) { reply <- r })
	return reply
}

// A client is a stream. Its calls are written as SQL, or as JSON if they start with a brace.
type client struct {
	h     *fakeHost
	call  Call
	baton string
}

func (h *fakeHost) client() *client { return &client{h: h} }

const closeStream = `{"type":"close"}`

func quote(s string) string {
	b, _ := json.Marshal(s)
	return string(b)
}

func body(baton string, requests ...string) []byte {
	requests = slices.Clone(requests)
	for i, r := range requests {
		if !strings.HasPrefix(r, "{") {
			requests[i] = `{"type":"execute","stmt":{"sql":` + quote(r) + `}}`
		}
	}
	head := "{"
	if baton != "" {
		head = `{"baton":` + quote(baton) + ","
	}
	return []byte(head + `"requests":[` + strings.Join(requests, ",") + "]}")
}

func sequence(sql string) string { return `{"type":"sequence","sql":` + quote(sql) + "}" }

func (c *client) send(requests ...string) <-chan Reply {
	needModulesOf(c.h.tb, requests...)
	call := c.call
	call.Body = body(c.baton, requests...)
	return c.h.submit(call)
}

// read sums a reply up: its status unless OK, or else for each request its error code, its rows,
// or "ok".
func (c *client) read(reply <-chan Reply) string {
	r := <-reply
	if r.Status != OK {
		return r.Status.String()
	}
	response, err := hrana.ParseResponse(r.Body)
	if err != nil {
		c.h.tb.Errorf("%v: %s", err, r.Body)
	}
	c.baton = response.Baton
	var answers []string
	for _, a := range response.Answers {
		answers = append(answers, summary(a.Result, a.Err))
	}
	return strings.Join(answers, " ")
}

func summary(result *hrana.Result, err *hrana.Error) string {
	if err != nil {
		return err.Code
	} else if result == nil || len(result.Rows) == 0 {
		return "ok"
	}
	var values []string
	for _, v := range slices.Concat(result.Rows...) {
		values = append(values, [...]string{
			hrana.Null: "null", hrana.Integer: fmt.Sprint(v.Int), hrana.Float: fmt.Sprint(v.Float),
			hrana.Text: v.Text(), hrana.Blob: fmt.Sprintf("x%x", v.Bytes),
		}[v.Type])
	}
	return strings.Join(values, ",")
}

func (c *client) check(reply <-chan Reply, want string) {
	c.h.tb.Helper()
	if got := c.read(reply); got != want {
		c.h.tb.Errorf("got %.200q, want %q", got, want)
	}
}

func (c *client) expect(want string, requests ...string) {
	c.h.tb.Helper()
	if got := c.read(c.send(requests...)); got != want {
		c.h.tb.Errorf("%.200q: got %.200q, want %q", requests, got, want)
	}
}

// expect runs requests on a new stream.
func (h *fakeHost) expect(want string, requests ...string) {
	h.tb.Helper()
	h.client().expect(want, requests...)
}

// withTable returns a host whose database has a table t(a) with one row, 1.
func withTable(tb testing.TB, o Options) *fakeHost {
	h := newFake(tb, o)
	h.expect("ok ok", "CREATE TABLE t(a UNIQUE)", "INSERT INTO t VALUES (1)")
	return h
}

const (
	all     = "SELECT a FROM t ORDER BY a"
	counted = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) "
	endless = counted + "SELECT count(*) FROM n"
)
