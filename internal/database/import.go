package database

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/flotilla-db/flotilla/internal/database/spent"
	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/sqlite"
	"github.com/flotilla-db/flotilla/internal/sqlite/schema"
	"github.com/flotilla-db/flotilla/internal/sqlite/trailer"
)

// An ImportError says why a file is not a database that Flotilla can take.
type ImportError struct{ Reason string }

func (e *ImportError) Error() string { return "not a usable SQLite database: " + e.Reason }

// The limits of checking a file.
const (
	DefaultImportCheckTime = 20 * time.Second
	importTimePerByte      = time.Second / (1 << 20) // on top of that
)

// maxImportedKeys bounds the index that the leader will keep in memory.
const maxImportedKeys = 5_000_000

// checking has a place for each file that is being checked, which takes a thread and some megabytes. The others wait.
var checking = make(chan struct{}, 16*defaultWorkers())

// CheckImport checks a file from outside, and makes it fit to be a replica. It takes whatever SQL
// can have made of a database here. It returns an *ImportError if the fault is the file's. It does
// not sync the file. A checkTime of zero is the default.
func CheckImport(f *disk.Temp, checkTime time.Duration) error {
	err := checkImport(importFile{f}, checkTime)
	return cmp.Or(f.Err(), err) // rot on this disk is no fault of the file's
}

func checkImport(f importFile, checkTime time.Duration) error {
	received := f.Size()
	size, err := removeChecksum(f)
	if err != nil {
		return err
	}
	if err := checkHeader(f, size); err != nil {
		return err
	}
	limit := cmp.Or(checkTime, DefaultImportCheckTime) + time.Duration(size)*importTimePerByte
	checking <- struct{}{}
	defer func() { <-checking }()
	outcome := make(chan error)
	go func() {
		thread := lockThread()
		defer thread.release()
		thread.lowerIfBusy(writerNiceness)
		outcome <- checkContent(f, f.Dir, limit, size < received)
	}()
	if err = <-outcome; err == schema.ErrSlowCheck {
		return &ImportError{fmt.Sprintf("%s within %v; drop it in the file, or import through "+
			"a node that is less busy or has a higher --import-check-time",
			schema.ErrSlowCheck.Message, limit.Round(time.Second))}
	}
	// A busy node can run out of time or memory on a good file.
	e, ok := err.(*sqlite.Error)
	if ok && e != sqlite.ErrTimeLimit && e.Code != sqlite.CodeNoMemory {
		_, message := describeError(e)
		return &ImportError{message}
	}
	return err
}

// removeChecksum checks that of an export, and returns the size of the database itself.
func removeChecksum(f sqlite.File) (int64, error) {
	size, err := trailer.Check(f, f.Size())
	if errors.Is(err, trailer.ErrDamaged) {
		return 0, &ImportError{err.Error() + "; import another copy, or take this one as it is " +
			"after sqlite3 FILE VACUUM"}
	} else if err != nil {
		return 0, err
	}
	header := make([]byte, min(size, 100))
	if _, err = f.ReadAt(header, 0); trailer.Unmark(header, 0) {
		_, err = f.WriteAt(header, 0)
	}
	if err != nil && err != io.EOF {
		return 0, err
	}
	return size, f.Truncate(size)
}

// EditImport runs SQL with System access on a file that CheckImport has passed.
func EditImport(f *disk.Temp, edit func(*sqlite.Conn) error) (err error) {
	defer sqlite.Contain(&err)
	err = asSystem(importFile{f}, FileOptions(f.Dir), DefaultImportCheckTime, edit)
	return cmp.Or(f.Err(), err)
}

// An importFile is a sqlite.File.
type importFile struct{ *disk.Temp }

func (f importFile) Size() int64 {
	size, _ := f.Temp.Size() // which is kept in memory
	return size
}

// checkHeader also turns a file in WAL mode into one with a rollback journal. SQLite would send
// its writes to another file.
func checkHeader(f sqlite.File, size int64) error {
	const (
		magic          = "SQLite format 3\x00"
		versionsOffset = 18
		rollback, wal  = 1, 2
	)
	var header [100]byte
	if _, err := f.ReadAt(header[:], 0); err != nil && err != io.EOF {
		return err
	}
	pageSize := int64(binary.BigEndian.Uint16(header[len(magic):]))
	if pageSize == 1 {
		pageSize = 1 << 16
	}
	versions := header[versionsOffset : versionsOffset+2]
	switch {
	case size == 0:
		return &ImportError{"it is empty"}
	case string(header[:len(magic)]) != magic:
		return &ImportError{"it does not start like one"}
	case pageSize < 512 || size%pageSize != 0:
		return &ImportError{"it is not a whole number of pages, and may have been cut short"}
	case max(versions[0], versions[1]) > wal:
		return &ImportError{"its format is unknown"}
	}
	_, err := f.WriteAt([]byte{rollback, rollback}, versionsOffset)
	return err
}

func checkContent(file sqlite.File, tempDir string, limit time.Duration, exported bool) (err error) {
	defer sqlite.Contain(&err)
	o := FileOptions(tempDir)
	if err := sqlite.Verify(file, o, limit); err != nil {
		return err
	}
	return asSystem(file, o, limit, func(conn *sqlite.Conn) error {
		if err := checkReserved(conn); err != nil || exported {
			return err
		}
		return checkUsable(conn)
	})
}

// checkUsable spares a file that has Flotilla's own tables. Like one with a checksum it was exported,
// and must be restored with whatever it had.
func checkUsable(conn *sqlite.Conn) error {
	objects, err := conn.Schema().Objects()
	if err != nil || slices.ContainsFunc(objects, func(o schema.Object) bool { return sqlite.IsReserved(o.Name) }) {
		return err
	}
	return schema.CheckUsable(conn.Schema())
}

// FileOptions are the limits of work on a whole file, as for an import or an export.
func FileOptions(tempDir string) sqlite.Options {
	return sqlite.Options{MemoryLimit: defaultMaxMemory, CacheSize: 8 << 20, TempDir: tempDir}
}

func asSystem(file sqlite.File, o sqlite.Options, limit time.Duration,
	work func(*sqlite.Conn) error) error {
	conn, err := sqlite.Open(file, o)
	if err != nil {
		return err
	}
	defer conn.Close()
	conn.SetAccess(sqlite.System)
	conn.StartClock(limit)
	err = work(conn)
	return cmp.Or(conn.Fault(), err)
}

// checkReserved keeps Flotilla's own tables in a file that it exported, and refuses whatever would
// meddle with them.
func checkReserved(conn *sqlite.Conn) error {
	objects, err := conn.Schema().Objects()
	if err != nil {
		return err
	}
	for _, o := range objects {
		if !permitted(o) {
			return &ImportError{fmt.Sprintf("%.80q uses a reserved name", o.Name)}
		}
	}
	for _, o := range objects {
		switch o.Name {
		case keyTableName:
			err = cmp.Or(err, trimKeys(conn))
		case spent.Table:
			err = cmp.Or(err, checkSpent(conn))
		}
	}
	return err
}

// keyTables are the definitions of the tables that a leader writes by itself, by name.
var keyTables = map[string]string{keyTableName: createKeys, spent.Table: spent.Create}

// keyTableSQL returns the definition that a table of this name must have, or "". It folds only ASCII,
// as SQLite does. Any other letter that EqualFold takes is longer.
func keyTableSQL(name string) string {
	for table, sql := range keyTables {
		if len(name) == len(table) && strings.EqualFold(name, table) {
			return sql
		}
	}
	return ""
}

func permitted(o schema.Object) bool {
	switch {
	case keyTableSQL(o.Name) != "":
		return o.SQL == keyTableSQL(o.Name)
	case keyTableSQL(o.Table) != "":
		return false
	case sqlite.IsReserved(o.Name) || sqlite.IsReserved(o.Table):
		return o.Type == "index" || o.Type == "table" && strings.HasPrefix(o.SQL, "CREATE TABLE")
	}
	return !slices.ContainsFunc(o.Parents(), sqlite.IsReserved)
}

func foreignKeyTable(name string) error {
	return &ImportError{"its idempotency keys are not Flotilla's; empty " + name}
}

func checkSpent(conn *sqlite.Conn) (err error) {
	found := func(*sqlite.Stmt) { err = foreignKeyTable(spent.Table) }
	queryErr := conn.Query(spent.FindUnsound, nil, found)
	return cmp.Or(queryErr, err)
}

// trimKeys retires all but the newest keys. It is the range of ids that counts, since one summary
// stands for many.
func trimKeys(conn *sqlite.Conn) error {
	var first, last int64
	err := conn.Query("SELECT min(id), max(id) FROM "+keyTableName, nil, func(row *sqlite.Stmt) {
		first, last = row.Column(0).Int, row.Column(1).Int
	})
	switch {
	case err != nil:
		return err
	case first < 0 || last > math.MaxInt64/2:
		return foreignKeyTable(keyTableName)
	case last-first < maxImportedKeys:
		return nil
	}
	k, now := &keyTable{conn: conn}, int64(0)
	k.spent = spent.New(k.query)
	err = k.query(lastKey, func(row *sqlite.Stmt) { now = row.Column(0).Int })
	for more := true; more && err == nil; {
		_, more, err = k.retire(last-maxImportedKeys, math.MaxInt64, now)
	}
	return err
}
