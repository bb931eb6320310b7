package database

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/flotilla-db/flotilla/internal/database/door"
	"github.com/flotilla-db/flotilla/internal/database/keys"
	"github.com/flotilla-db/flotilla/internal/database/scheduler"
	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/machine"
	"github.com/flotilla-db/flotilla/internal/sqlite"
	"github.com/flotilla-db/flotilla/internal/sqlite/schema"
	"github.com/flotilla-db/flotilla/internal/sqlite/trailer"
)

// An ImportError says why a file is not a database that Flotilla can take.
type ImportError struct{ Reason string }

func (e *ImportError) Error() string { return "not a usable SQLite database: " + e.Reason }

// The limits of checking a file. They count processor time, so that no file fails for what else the node does.
const (
	DefaultImportCheckTime = 20 * time.Second
	importTimePerByte      = time.Second / (1 << 20) // on top of that
)

// checking has a place for each file that is being checked, which takes a thread and some megabytes. The others wait.
var checking = make(chan struct{}, 16*scheduler.DefaultWorkers())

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
		thread := scheduler.LockThread()
		defer thread.Release()
		thread.LowerIfBusy(scheduler.WriterNiceness)
		outcome <- checkContent(f, f.Dir, limit, size < received)
	}()
	if err = <-outcome; err == schema.ErrSlowCheck {
		return &ImportError{fmt.Sprintf("%s within %v; drop it in the file, or import through "+
			"a node that has a higher --import-check-time",
			schema.ErrSlowCheck.Message, limit.Round(time.Second))}
	}
	// A slow node can run out of time on a good file, and a busy one out of memory.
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
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	err = asSystem(importFile{f}, importOptions(f.Dir), DefaultImportCheckTime, edit)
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
	o := importOptions(tempDir)
	if err := verify(file, o, limit); err != nil {
		return err
	}
	return asSystem(file, o, limit, func(conn *sqlite.Conn) error {
		if err := checkReserved(conn); err != nil || exported {
			return err
		}
		return checkUsable(conn)
	})
}

// verify borrows a larger cache if the node can spare one. Each row is looked up in each of its table's indexes, and
// with the usual cache two fifths of a large file's time go to reading their pages again.
func verify(file sqlite.File, o sqlite.Options, limit time.Duration) error {
	const mostCache = 96 << 20
	if loan := min(file.Size()/2, mostCache); loan > int64(o.CacheSize) && machine.Account.Fits(2*loan) {
		machine.Account.Book(loan)
		defer machine.Account.Repay(loan)
		o.CacheSize = int(loan)
	}
	return sqlite.Verify(file, o, limit)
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

// importOptions are for a goroutine that is locked to its thread.
func importOptions(tempDir string) sqlite.Options {
	o := FileOptions(tempDir)
	o.CountsWork = true
	return o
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

// checkReserved keeps those of Flotilla's own tables that may pass the door, and refuses whatever would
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
		if sound, err := keys.Import(conn, o.Name); err != nil {
			return err
		} else if !sound {
			return &ImportError{"its idempotency keys are not Flotilla's; empty " + o.Name}
		}
	}
	return door.Leave(conn)
}

func permitted(o schema.Object) bool {
	switch {
	case keys.Definition(o.Name) != "":
		return o.SQL == keys.Definition(o.Name)
	case keys.Definition(o.Table) != "":
		return false
	case sqlite.IsReserved(o.Name) || sqlite.IsReserved(o.Table):
		return o.Type == "index" || o.Type == "table" && strings.HasPrefix(o.SQL, "CREATE TABLE")
	}
	return !slices.ContainsFunc(o.Parents(), sqlite.IsReserved)
}
