package consumers

import (
	"bytes"
	"context"
	"database/sql"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/flotilla-db/flotilla/internal/client"
	"github.com/flotilla-db/flotilla/internal/cluster"
	"github.com/flotilla-db/flotilla/internal/cluster/feeds"
	"github.com/flotilla-db/flotilla/internal/cluster/work"
	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/internal/database/feed"
	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// A fleet is a Cluster of real databases with real feeds, in memory. Its tests run on synctest's clock.
type fleet struct {
	*testing.T
	file string // a consumer's

	mu        sync.Mutex
	setting   feed.Setting
	firms     map[string]*firm
	groups    uint64
	silent    map[string]bool // as if in a dead cell: neither listed nor read
	foreign   bool            // another cluster answers, which has no database
	earlier   bool            // it is at cluster version 4
	onRead    func(name string)
	unaware   bool   // the node that is read has yet to hear that the feed is on
	afterRead func() // when the consumer has all of a page
	exports   int
	log       bytes.Buffer
	registry  *prometheus.Registry
}

// A firm is also its file, its disk and its node's memory.
type firm struct {
	group    uint64
	bytes    []byte
	conn     *sqlite.Conn
	recorder *feed.Recorder
	index    int
}

func (d *firm) Size() int64                            { return int64(len(d.bytes)) }
func (d *firm) ReadAt(p []byte, at int64) (int, error) { return bytes.NewReader(d.bytes).ReadAt(p, at) }
func (d *firm) Truncate(size int64) error              { d.bytes = d.bytes[:size]; return nil }
func (d *firm) LimitSize(int64) error                  { return nil }
func (d *firm) Full() bool                             { return false }
func (d *firm) Borrow(int64, int64) bool               { return true }
func (d *firm) Repay(int64)                            {}
func (d *firm) WriteAt(p []byte, at int64) (int, error) {
	d.bytes = append(d.bytes, make([]byte, max(0, at+int64(len(p))-d.Size()))...)
	return copy(d.bytes[at:], p), nil
}

func withFleet(t *testing.T, test func(*fleet)) {
	if !sqlite.CanObserve {
		t.Skip("the feed needs the tag sqlite_preupdate_hook")
	}
	synctest.Test(t, func(t *testing.T) {
		f := &fleet{T: t, file: filepath.Join(t.TempDir(), "file.db"), firms: map[string]*firm{}, silent: map[string]bool{}}
		f.setting = feed.Setting{On: true, Keep: feed.DefaultKeep, Edition: 1}
		f.check(sqlite.Initialize())
		defer func() {
			for name := range f.firms {
				f.delete(name)
			}
		}()
		test(f)
	})
}

func (f *fleet) check(err error) {
	if f.Helper(); err != nil {
		f.Fatalf("%v\n%s", err, f.logged())
	}
}

func (f *fleet) locked(do func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	do()
}

// exec runs statements on a database, which it makes if there is none.
func (f *fleet) exec(name string, statements ...string) {
	f.Helper()
	var err error
	f.locked(func() {
		d := f.firms[name]
		if d == nil {
			f.groups++
			d = &firm{group: f.groups, bytes: slices.Clone(sqlite.EmptyDatabase())}
			if d.conn, err = sqlite.Open(d, database.FileOptions(f.TempDir())); err != nil {
				return
			}
			f.firms[name] = d
			d.conn.SetAccess(sqlite.ReadWrite)
			now := func() (time.Time, bool) { return time.Now(), true }
			about := feed.Database{Group: d.group, Fifth: !f.earlier, Disk: d, Memory: d, Now: now}
			if err = feed.Obey(d.conn, about, f.setting, 1<<30, feed.Order{}.Encode(), ""); err == nil {
				d.recorder, err = feed.Open(d.conn, about, f.setting)
			}
		}
		for i := 0; i < len(statements) && err == nil; i++ {
			if d.conn.StartClock(0); d.conn.Autocommit() {
				d.recorder.Begin(1 << 30)
			}
			if err = d.conn.Query(statements[i], nil, nil); err == nil {
				err = d.recorder.Settle("ann")
			}
		}
		d.index++
	})
	f.check(err)
}

func (f *fleet) delete(name string) {
	f.locked(func() {
		f.firms[name].conn.Close()
		delete(f.firms, name)
	})
}

func (d *firm) query(stmts ...hrana.Statement) (results []hrana.Result, _ error) {
	types := map[sqlite.Type]hrana.ValueType{sqlite.Null: hrana.Null, sqlite.Integer: hrana.Integer, sqlite.Blob: hrana.Blob, sqlite.Text: hrana.Text}
	err := d.conn.StepAside(func(db sqlite.Aside) error {
		for _, s := range stmts {
			var args []sqlite.Value
			for _, arg := range s.Args {
				var n int64
				fmt.Sscan(fmt.Sprint(arg), &n)
				args = append(args, sqlite.Int(n))
			}
			var r hrana.Result
			err := db.Run(s.SQL, func(row *sqlite.Stmt) {
				values := make([]hrana.Value, row.Width())
				for i := range values {
					v := row.Column(i)
					values[i] = hrana.Value{Type: types[v.Type], Int: v.Int, Bytes: slices.Clone(v.Bytes)}
				}
				r.Rows = append(r.Rows, values)
			}, args...)
			if results = append(results, r); err != nil {
				return err
			}
		}
		return nil
	})
	return results, err
}

var (
	errUnavailable = &client.Error{Status: http.StatusServiceUnavailable, Code: hrana.CodeNotApplied, Message: "no quorum"}
	errNotFound    = &client.Error{Status: http.StatusNotFound, Code: "NOT_FOUND", Message: "no such database"}
)

// Changed always gives a complete list.
func (f *fleet) Changed(context.Context, string) (feeds.Changes, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	c := feeds.Changes{Next: "next", Complete: true, Certain: len(f.silent) == 0}
	if !c.Certain {
		c.SilentNodes, c.SilentCells = []string{"n4", "n5"}, []int{2}
	}
	for _, name := range slices.Sorted(maps.Keys(f.firms)) {
		if d := f.firms[name]; !f.silent[name] && !f.foreign {
			c.Databases = append(c.Databases, feeds.Version{Name: name, Version: fmt.Sprintf("%x.1.%x.1", d.group, d.index)})
		}
	}
	return c, nil
}

func (f *fleet) Changes(ctx context.Context, name, after string, limit int, page client.Buffer) error {
	return f.read(ctx, name, after, -1, limit, page)
}

func (f *fleet) LastChanges(ctx context.Context, name string, last int, page client.Buffer) error {
	return f.read(ctx, name, "", last, feed.DefaultLimit, page)
}

func (f *fleet) read(ctx context.Context, name, after string, last, limit int, out client.Buffer) error {
	var silent bool
	var onRead func(string)
	if f.locked(func() { silent, onRead = f.silent[name], f.onRead }); silent {
		work.Sleep(ctx, 10*time.Second)
		return errUnavailable
	} else if onRead != nil {
		onRead(name)
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	from, err := feed.ParseCursor(name, after)
	var p feed.Page
	switch d := f.firms[name]; {
	case err != nil:
	case (d == nil || f.foreign) && after == "":
		err = errNotFound
	case f.foreign:
		err = errUnavailable
	case f.unaware:
		p.Next = feed.Cursor{Group: d.group}
	case d == nil:
		p = feed.OfDeleted(from, time.Now())
		p.Edition = f.setting.Edition
	default:
		s := feed.Source{Group: d.group, Fleet: f.setting, Now: time.Now(), Room: math.MaxInt64, Query: d.query}
		if last >= 0 {
			from, err = s.Last(last)
		}
		if err == nil {
			p, err = s.Read(from, limit)
		}
	}
	if out.Reset(); err != nil {
		return err
	}
	if f.afterRead != nil {
		defer f.afterRead()
	}
	return p.WriteJSON(out, name)
}

func (f *fleet) Export(ctx context.Context, db cluster.Ref, w io.Writer) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.exports++; f.firms[db.Name] == nil {
		return errNotFound
	}
	file, err := sqlite.Export(ctx, bytes.NewReader(f.firms[db.Name].bytes), database.FileOptions(f.TempDir()), feed.Export(db.Name))
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = io.Copy(w, io.NewSectionReader(file, 0, file.Size()))
	return err
}

// Write takes the consumer's log.
func (f *fleet) Write(p []byte) (n int, err error) {
	f.locked(func() { n, err = f.log.Write(p) })
	return n, err
}

func (f *fleet) logged() (text string) {
	f.locked(func() { text = f.log.String() })
	return text
}

func (f *fleet) options(once bool) Options {
	f.registry = prometheus.NewRegistry()
	return Options{Cluster: f, Once: once, Logger: slog.New(slog.NewTextHandler(f, nil)), Registerer: f.registry}
}

func (f *fleet) mirrorOnce() error { return Mirror(f.Context(), f.options(true), f.file) }

// start runs a consumer until stop is called.
func (f *fleet) start(consume func(context.Context, Options) error) (stop func()) {
	ctx, cancel := context.WithCancel(f.Context())
	var running sync.WaitGroup
	o := f.options(false)
	running.Go(func() {
		if err := consume(ctx, o); ctx.Err() == nil {
			f.Errorf("the consumer has ended: %v", err)
		}
	})
	return func() { cancel(); running.Wait() }
}

func (f *fleet) mirror(ctx context.Context, o Options) error { return Mirror(ctx, o, f.file) }

func (f *fleet) lag() float64 {
	families, err := f.registry.Gather()
	f.check(err)
	return families[len(families)-1].Metric[0].Gauge.GetValue()
}

// ask returns the one value that a query of the mirror gives, "" for none, or else the error's text.
func (f *fleet) ask(query string, args ...any) string {
	db, err := sql.Open("sqlite3", f.file)
	f.check(err)
	defer db.Close()
	var answer sql.NullString
	if err := db.QueryRow(query, args...).Scan(&answer); err != nil && err != sql.ErrNoRows {
		return err.Error()
	}
	return answer.String
}

func (f *fleet) expect(query, want string) {
	if f.Helper(); f.ask(query) != want {
		f.Errorf("%s gives %q, and not %q\n%s", query, f.ask(query), want, f.logged())
	}
}

// askSource is ask for a database.
func (f *fleet) askSource(name, query string) (answer string) {
	var err error
	f.locked(func() {
		err = f.firms[name].conn.Query("SELECT CAST(("+query+") AS TEXT)", nil, func(row *sqlite.Stmt) { answer = row.Text(0) })
	})
	f.check(err)
	return answer
}

// A webhook keeps the bodies that it has taken.
type webhook struct {
	mu  sync.Mutex
	got map[string][]delivery
	// takes may be nil, and may be slow.
	takes func(ctx context.Context, database string) bool
}

type delivery struct {
	Database, Cursor, Event string
	Changes                 []struct{ New map[string]any }
}

func (w *webhook) RoundTrip(r *http.Request) (*http.Response, error) {
	var d delivery
	if err := json.NewDecoder(r.Body).Decode(&d); err != nil {
		return nil, err
	} else if w.takes != nil && !w.takes(r.Context(), d.Database) {
		return &http.Response{StatusCode: http.StatusBadGateway, Body: http.NoBody}, nil
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.got[d.Database] = append(w.got[d.Database], d)
	return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
}

func (w *webhook) of(name string) []delivery {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.Clone(w.got[name])
}

// summary has the events of a database, and "rows" for each commit.
func (w *webhook) summary(name string) string {
	var words []string
	for _, d := range w.of(name) {
		words = append(words, map[bool]string{true: "rows", false: d.Event}[d.Event == ""])
	}
	return strings.Join(words, " ")
}

func (f *fleet) sender(takes func(ctx context.Context, database string) bool) (*webhook, func(context.Context, Options) error) {
	w, state := &webhook{got: map[string][]delivery{}, takes: takes}, filepath.Join(f.TempDir(), "state.db")
	return w, func(ctx context.Context, o Options) error {
		return send(ctx, o, Webhook{URL: "http://hook.invalid/", Key: []byte("key"), Timeout: 15 * time.Second}, state, w)
	}
}

const numbers = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) "
