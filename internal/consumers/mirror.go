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
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/flotilla-db/flotilla/internal/client"
	"github.com/flotilla-db/flotilla/internal/cluster"
	"github.com/flotilla-db/flotilla/internal/cluster/work"
	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/internal/database/feed"
	"github.com/flotilla-db/flotilla/internal/sqlite"
	"github.com/flotilla-db/flotilla/internal/sqlite/trailer"
)

// maxExports bounds those that are on their way, or wait on the disk to be copied.
const maxExports = 4

// A mirror's rows and cursors commit together. A database whose cursor is empty waits for an export, and keeps its rows till then.
type mirror struct {
	Options
	*tables
	dir     string // for exports
	exports work.Slots
	delays  prometheus.Histogram
}

// Mirror keeps a SQLite file with the rows of all databases whose feed is on, until ctx ends.
func Mirror(ctx context.Context, o Options, path string) error {
	s, err := openStore(path, mirrorFile)
	if err != nil {
		return err
	}
	defer s.close()
	dir := filepath.Join(filepath.Dir(s.lock.Name()), "."+filepath.Base(path)+".exports")
	if err := cmp.Or(os.RemoveAll(dir), os.Mkdir(dir, 0o700)); err != nil { // a kill may have left some
		return err
	}
	defer os.RemoveAll(dir)
	m := &mirror{Options: o, dir: dir, exports: make(work.Slots, maxExports), delays: newDelays(o.Registerer)}
	if m.tables, err = openTables(s); err != nil {
		return err
	}
	places, err := s.places()
	if err != nil {
		return err
	}
	return follow(ctx, o, places, m.step)
}

// store returns where the database is afterwards.
func (m *mirror) store(name string, from, to place, work func() error) (place, error) {
	err := m.commit(func() error {
		if err := work(); err != nil {
			return err
		}
		return m.putPlace(name, to)
	})
	if err != nil {
		return from, err
	}
	return to, nil
}

func (m *mirror) step(ctx context.Context, name string, from place, version string) (_ place, done bool, _ error) {
	if from.cursor == "" {
		return m.start(ctx, name, from, version)
	}
	text, err := m.Cluster.Changes(ctx, name, from.cursor, feed.DefaultLimit)
	if err != nil {
		return from, false, err
	}
	p, err := parsePage(text, true)
	if err != nil {
		return from, false, err
	}
	to := place{p.next, versionUnsure}
	if i := slices.IndexFunc(p.commits, func(c commit) bool { return c.resync && c.altered == nil }); i >= 0 {
		m.Logger.Info("must copy a database anew", "database", name, "event", p.commits[i].event)
		p.commits, to.cursor = p.commits[:i], ""
	} else if done = p.behind == 0; done {
		to.version = version
	}
	if to, err = m.store(name, from, to, func() error { return m.apply(name, p.commits) }); err != nil {
		return from, false, err
	}
	for _, c := range p.commits {
		m.delays.Observe(time.Since(c.time).Seconds())
	}
	return to, done, nil
}

// start gives a database the rows of an export, or none if it is gone or its feed is off.
func (m *mirror) start(ctx context.Context, name string, from place, version string) (to place, done bool, _ error) {
	var p page
	text, err := m.Cluster.LastChanges(ctx, name, 0) // which also starts a feed that is on for all
	if err == nil {
		to.version = version
		p, err = parsePage(text, false)
	}
	switch {
	case err != nil && !client.NotFound(err):
		return from, false, err
	case !p.on:
		to, err = m.store(name, from, to, func() error { return m.replace(name, nil, false) })
		return to, err == nil, err
	}
	if err := m.exports.Take(ctx); err != nil {
		return from, false, err
	}
	defer m.exports.Free()
	err = m.withExport(ctx, name, func(s *feed.Snapshot, path string) error {
		if s.Cursor == "" {
			return errors.New("its feed has just been turned off")
		}
		to.cursor = s.Cursor
		return m.commitWith(path, func(attached bool) error {
			if err := m.replace(name, s, attached); err != nil {
				return err
			}
			return m.putPlace(name, to)
		})
	})
	if err != nil {
		return from, false, err
	}
	return to, true, nil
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
