package consumers

import (
	"cmp"
	"context"
	"database/sql/driver"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"github.com/mattn/go-sqlite3"
	"golang.org/x/sys/unix"

	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// No tenant's table can have a name that starts so.
const (
	placesTable  = "_flotilla_databases"
	createPlaces = "CREATE TABLE IF NOT EXISTS " + placesTable +
		"(name TEXT PRIMARY KEY, cursor TEXT NOT NULL, version TEXT NOT NULL, schema TEXT) WITHOUT ROWID"
	putPlace = "INSERT INTO " + placesTable + "(name, cursor, version) VALUES (?1, ?2, ?3) ON CONFLICT DO UPDATE SET cursor = ?2, version = ?3"
)

// These are a file's application_id, so that no consumer takes another's cursors, or writes to a user's database.
const mirrorFile, sendFile = 0x666c746d, 0x666c7473

const maxStatements = 1024

// A store is a consumer's file. A commit that a power cut takes back is one that the consumer makes again, so none is synced.
type store struct {
	lock *os.File

	mu      sync.Mutex
	waiting []*job

	writing    sync.Mutex // guards the rest
	conn       *sqlite3.SQLiteConn
	statements map[string]*sqlite3.SQLiteStmt
	args       []driver.NamedValue
}

type job struct {
	work func() error
	err  error
	done bool
}

func openStore(path string, kind int64) (_ *store, err error) {
	if err := sqlite.Initialize(); err != nil {
		return nil, err
	}
	s := &store{statements: map[string]*sqlite3.SQLiteStmt{}}
	if path, err = filepath.Abs(path); err != nil {
		return nil, err
	} else if s.lock, err = os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600); err != nil {
		return nil, err
	}
	if err = unix.Flock(int(s.lock.Fd()), unix.LOCK_EX|unix.LOCK_NB); errors.Is(err, unix.EWOULDBLOCK) {
		err = errors.New("another consumer is using it")
	}
	if err == nil {
		err = s.connect(path, kind)
	}
	if err != nil {
		s.close()
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return s, nil
}

func (s *store) connect(path string, kind int64) error {
	if strings.Contains(path, "?") { // the driver takes that for the start of options
		return errors.New("its path may not have a question mark")
	}
	conn, err := new(sqlite3.SQLiteDriver).Open(path)
	if err != nil {
		return err
	}
	s.conn = conn.(*sqlite3.SQLiteConn)
	var found, objects int64
	err = cmp.Or( // a tenant's table can take the name of a pragma's function
		s.query("PRAGMA application_id", func(row []driver.Value) { found = row[0].(int64) }),
		s.query("SELECT count(*) FROM sqlite_schema", func(row []driver.Value) { objects = row[0].(int64) }))
	if err != nil {
		return err
	} else if found != kind && (found != 0 || objects > 0) {
		return errors.New("it is a database that this command has not made; name a new file")
	}
	_, err = s.conn.Exec(fmt.Sprintf(`PRAGMA application_id = %d; PRAGMA journal_mode = WAL; PRAGMA synchronous = NORMAL;
		PRAGMA cache_size = -131072; PRAGMA wal_autocheckpoint = 16384; PRAGMA journal_size_limit = 134217728;
		PRAGMA trusted_schema = OFF; PRAGMA secure_delete = FAST; PRAGMA temp_store = FILE; %s`, kind, createPlaces), nil)
	return err
}

// dir is where the file is, and so has room for temporary ones.
func (s *store) dir() string { return filepath.Dir(s.lock.Name()) }

func (s *store) close() {
	s.disconnect()
	s.lock.Close() // last, since that ends SQLite's locks on the file too
}

func (s *store) disconnect() {
	if s.forgetStatements(); s.conn != nil {
		s.conn.Close()
	}
}

// openReader returns another connection to the file, which keeps no job waiting. It must be disconnected.
func (s *store) openReader() (*store, error) {
	conn, err := new(sqlite3.SQLiteDriver).Open(s.lock.Name())
	if err != nil {
		return nil, err
	}
	reader := &store{conn: conn.(*sqlite3.SQLiteConn), statements: map[string]*sqlite3.SQLiteStmt{}}
	if _, err := reader.conn.Exec("PRAGMA trusted_schema = OFF; PRAGMA temp_store = FILE", nil); err != nil {
		reader.disconnect()
		return nil, err
	}
	return reader, nil
}

func (s *store) forgetStatements() {
	for _, stmt := range s.statements {
		stmt.Close()
	}
	clear(s.statements)
}

// exec is for a job.
func (s *store) exec(sql string, args ...driver.Value) error {
	_, err := s.change(sql, args...)
	return err
}

// change is exec, and says how many rows it has changed.
func (s *store) change(sql string, args ...driver.Value) (rows int64, _ error) {
	stmt := s.statements[sql]
	if stmt == nil {
		prepared, err := s.conn.Prepare(sql)
		if err != nil {
			return 0, err
		} else if len(s.statements) == maxStatements {
			s.forgetStatements()
		}
		stmt = prepared.(*sqlite3.SQLiteStmt)
		s.statements[sql] = stmt
	}
	s.args = s.args[:0]
	for i, v := range args {
		s.args = append(s.args, driver.NamedValue{Ordinal: i + 1, Value: v})
	}
	result, err := stmt.ExecContext(context.Background(), s.args)
	if err != nil {
		return 0, err
	}
	return result.RowsAffected()
}

// finds reports whether a query has a row.
func (s *store) finds(sql string, args ...driver.Value) (found bool, _ error) {
	err := s.query(sql, func([]driver.Value) { found = true }, args...)
	return found, err
}

// query is for a job too. row may run nothing.
func (s *store) query(sql string, row func([]driver.Value), args ...driver.Value) error {
	rows, err := s.conn.Query(sql, args)
	if err != nil {
		return err
	}
	defer rows.Close()
	for values := make([]driver.Value, len(rows.Columns())); ; row(values) {
		if err := rows.Next(values); err == io.EOF {
			return nil
		} else if err != nil {
			return err
		}
	}
}

func (s *store) places() (map[string]place, error) {
	places := map[string]place{}
	err := s.query("SELECT name, cursor, version FROM "+placesTable, func(row []driver.Value) {
		places[row[0].(string)] = place{cursor: row[1].(string), version: row[2].(string)}
	})
	return places, err
}

// putPlace is for a job.
func (s *store) putPlace(name string, p place) error {
	if p == (place{}) {
		return s.exec("DELETE FROM "+placesTable+" WHERE name = ?", name)
	}
	return s.exec(putPlace, name, p.cursor, p.version)
}

// commit runs a job, wholly or not at all. Those that arrive during a transaction share the next. Since one that fails has the
// others run again, a job may have no effect outside the file.
func (s *store) commit(work func() error) error {
	j := &job{work: work}
	s.mu.Lock()
	s.waiting = append(s.waiting, j)
	s.mu.Unlock()
	s.writing.Lock()
	defer s.writing.Unlock()
	if j.done {
		return j.err
	}
	s.mu.Lock()
	jobs := s.waiting
	s.waiting = nil
	s.mu.Unlock()
	shared := s.transact(jobs...)
	for _, j := range jobs {
		if j.done, j.err = true, shared; shared != nil && len(jobs) > 1 {
			j.err = s.transact(j)
		}
	}
	return j.err
}

// commitAlone is commit for a job that runs only once. If it commits, then runs before any other job.
func (s *store) commitAlone(work func() error, then func()) error {
	s.writing.Lock()
	defer s.writing.Unlock()
	err := s.transact(&job{work: work})
	if err == nil {
		then()
	}
	return err
}

// commitWith is commit for a job that may read another file as the schema "export". It is told whether it can: SQLite
// attaches none in UTF-16.
func (s *store) commitWith(path string, work func(attached bool) error) error {
	s.writing.Lock()
	defer s.writing.Unlock()
	attached := s.exec("ATTACH ? AS export", path) == nil
	if attached {
		defer s.exec("DETACH export") // or else no later one is attached
	}
	return s.transact(&job{work: func() error { return work(attached) }})
}

func (s *store) transact(jobs ...*job) error {
	err := s.exec("BEGIN IMMEDIATE")
	for i := 0; err == nil && i < len(jobs); i++ {
		err = jobs[i].work()
	}
	if err == nil {
		err = s.exec("COMMIT")
	}
	if err != nil && !s.conn.AutoCommit() {
		return cmp.Or(s.exec("ROLLBACK"), err)
	}
	return err
}
