package consumers

import (
	"cmp"
	"context"
	"database/sql/driver"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/flotilla-db/flotilla/internal/client"
	"github.com/flotilla-db/flotilla/internal/cluster"
	"github.com/flotilla-db/flotilla/internal/cluster/feeds"
	"github.com/flotilla-db/flotilla/internal/cluster/work"
	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/internal/database/feed"
	"github.com/flotilla-db/flotilla/internal/sqlite"
	"github.com/flotilla-db/flotilla/internal/sqlite/trailer"
)

// maxExports bounds those that are on their way, or wait on the disk to be copied.
const maxExports = 4

// A mirror's rows and cursors commit together. A database that must be copied anew keeps both till then.
type mirror struct {
	Options
	*tables
	follower *follower
	pages    *pager
	dir      string // for exports
	exports  work.Slots
	// bulk lets one long job at a time wait for the file, so that a short one never waits for more.
	bulk   sync.Mutex
	delays prometheus.Histogram
}

// Mirror keeps a SQLite file with the rows of all databases whose feed is on, until ctx ends.
func Mirror(ctx context.Context, o Options, path string) error {
	s, err := openStore(path, mirrorFile)
	if err != nil {
		return err
	}
	defer s.close()
	dir := filepath.Join(s.dir(), "."+filepath.Base(path)+".exports")
	if err := cmp.Or(os.RemoveAll(dir), os.Mkdir(dir, 0o700)); err != nil { // a kill may have left some
		return err
	}
	defer os.RemoveAll(dir)
	m := &mirror{Options: o, pages: newPager(dir, true), dir: dir, exports: make(work.Slots, maxExports), delays: newDelays(o.Registerer)}
	if m.tables, err = openTables(s, o.Logger, func(name string) { m.follower.doubt(name) }); err != nil {
		return err
	}
	places, err := m.placesToResume()
	if err != nil {
		return err
	}
	m.follower = newFollower(o, places, func(feeds.Version) place { return place{mustCopy: true} }, m.step)

	tidying, stop := context.WithCancel(ctx)
	var tidier sync.WaitGroup
	tidier.Go(func() { m.keepTidy(tidying) })
	err = m.follower.run(ctx)
	stop()
	tidier.Wait()
	return cmp.Or(err, m.tidyAll(ctx, 0))
}

// placesToResume has the databases copied anew that release 0.2 has mirrored, without their types.
func (m *mirror) placesToResume() (map[string]place, error) {
	places, err := m.places()
	untyped, failed := m.untyped()
	for name, p := range places {
		if untyped[name] {
			p.version = versionUnsure
		}
		places[name] = place{p.cursor, p.version, p.cursor == "" || untyped[name]}
	}
	return places, cmp.Or(err, failed)
}

func (m *mirror) step(ctx context.Context, t task) (_ place, left int64, _ error) {
	if t.from.mustCopy || t.from.cursor == "" {
		return m.copy(ctx, t)
	}
	anew := func(why any) (place, int64, error) {
		m.Logger.Info("must copy a database anew", "database", t.name, "event", why)
		return place{t.from.cursor, versionUnsure, true}, 1, nil
	}
	p, err := m.read(ctx, t, t.from.cursor, feed.DefaultLimit)
	if errors.Is(err, errHugePage) {
		return anew(err)
	} else if err != nil {
		return t.from, 0, err
	}
	defer p.close()
	commits, to, left := p.commits, place{cursor: p.next}, p.behind
	// Rows may follow an event that alters tables, and are then of its transaction.
	if n := len(commits); left > 0 && n > 1 && commits[n-1].altered != nil {
		commits, to.cursor, left = commits[:n-1], commits[n-2].cursor, left+1
	} else if left > 0 && n == 1 && commits[0].altered != nil {
		p.close() // the event is parsed, and two large pages could wait for each other
		next, err := m.read(ctx, t, p.next, 1)
		if errors.Is(err, errHugePage) {
			return anew(err)
		} else if err != nil {
			return t.from, 0, err
		}
		defer next.close()
		if len(next.commits) == 0 || next.commits[0].altered == nil {
			commits, to.cursor, left = append(commits, next.commits...), next.next, next.behind
		}
	}
	t.keep()
	if i := slices.IndexFunc(commits, needsCopy); i >= 0 && commits[i].event == feed.Deleted {
		return m.remove(t, place{})
	} else if i >= 0 {
		return anew(commits[i].event)
	}
	if to.version = t.version; left > 0 {
		to.version = versionUnsure
	}
	if err := m.store(t, commits, to); err == errEvicted {
		return anew(err)
	} else if err != nil {
		return t.from, 0, err
	}
	return to, left, nil
}

func (m *mirror) read(ctx context.Context, t task, after string, limit int) (*page, error) {
	return m.pages.fetch(ctx, t, func(b client.Buffer) error { return m.Cluster.Changes(ctx, t.name, after, limit, b) })
}

// needsCopy is also true of a migration that does not say which types its columns have, as before cluster version 5.
func needsCopy(c commit) bool {
	lacksTypes := func(a alteration) bool {
		return slices.ContainsFunc(a.columns, func(c alteredColumn) bool { return c.isUntyped() })
	}
	return c.resync && (c.altered == nil || slices.ContainsFunc(c.altered, lacksTypes))
}

// store is given whole transactions. One that alters tables is an event, and then perhaps an entry with its rows.
func (m *mirror) store(t task, commits []commit, to place) error {
	if slices.ContainsFunc(commits, func(c commit) bool { return c.spool.file != nil || c.altered != nil }) {
		t.leave()
		m.bulk.Lock()
		defer m.bulk.Unlock()
	}
	err := m.commit(func() error {
		if err := m.advance(t.name, to); err != nil {
			return err
		}
		return m.apply(t.name, commits)
	})
	for i := 0; i < len(commits) && err == nil; i++ {
		m.delays.Observe(time.Since(commits[i].time).Seconds())
	}
	return err
}

// remove takes a database's rows out of the mirror.
func (m *mirror) remove(t task, to place) (_ place, left int64, _ error) {
	t.leave()
	m.bulk.Lock()
	defer m.bulk.Unlock()
	err := m.commit(func() error {
		if err := m.replace(t.name, nil, false, nil); err != nil {
			return err
		}
		return m.putPlace(t.name, to)
	})
	if err != nil {
		return t.from, 0, err
	}
	return to, 0, nil
}

// copy gives a database the rows of an export, or none if its feed is off.
func (m *mirror) copy(ctx context.Context, t task) (_ place, left int64, _ error) {
	p, err := m.pages.fetch(ctx, t, func(b client.Buffer) error {
		return m.Cluster.LastChanges(ctx, t.name, 0, b) // which also starts a feed that is on for all
	})
	switch {
	case client.NotFound(err) && t.from.cursor == "":
		return m.remove(t, place{})
	case client.NotFound(err): // only a read from its cursor shows whether it was deleted
		return place{cursor: t.from.cursor, version: versionUnsure}, 1, err
	case err != nil:
		return t.from, 0, err
	}
	if p.close(); !p.on {
		return m.remove(t, place{version: t.version, mustCopy: true})
	}
	t.keep()
	if err := m.exports.Take(ctx); err != nil {
		return t.from, 0, err
	}
	defer m.exports.Free()
	to := place{version: t.version}
	err = m.withExport(ctx, t.name, func(s *feed.Snapshot, path string) error {
		if to.cursor = s.Cursor; s.Cursor == "" {
			return errors.New("its feed has just been turned off")
		}
		var known differences
		if t.from.cursor != "" {
			known = m.compare(t.name, s, path)
		}
		m.bulk.Lock()
		defer m.bulk.Unlock()
		return m.commitWith(path, func(attached bool) error {
			if err := m.replace(t.name, s, attached, known); err != nil {
				return err
			}
			return m.putPlace(t.name, to)
		})
	})
	if err != nil {
		return t.from, 0, err
	}
	return to, 0, nil
}

// withExport learns the file's tables in the sandbox, since a tenant has written its schema.
func (m *mirror) withExport(ctx context.Context, name string, use func(_ *feed.Snapshot, path string) error) error {
	f, err := os.CreateTemp(m.dir, "")
	if err != nil {
		return err
	}
	defer f.Close()
	defer os.Remove(f.Name())
	if err := m.Cluster.Export(ctx, cluster.Ref{Name: name}, f); err != nil {
		return err
	}
	size, err := f.Seek(0, io.SeekCurrent)
	if err == nil {
		size, err = trailer.Check(f, size)
	}
	if err != nil {
		return err
	}
	conn, err := sqlite.Open(io.NewSectionReader(f, 0, size), database.FileOptions(m.dir))
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, conn.Interrupt)()
	s, err := feed.OpenSnapshot(conn)
	if err != nil {
		return err
	}
	return use(s, f.Name())
}

func driverValue(v sqlite.Value) driver.Value {
	switch v.Type {
	case sqlite.Integer:
		return v.Int
	case sqlite.Float:
		return v.Float
	case sqlite.Text:
		return string(v.Bytes)
	case sqlite.Blob:
		return append([]byte{}, v.Bytes...) // the driver takes nil for NULL
	}
	return nil
}
