package database

import (
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// An ImportError says why a file is not a database that Flotilla can take.
type ImportError struct{ Reason string }

func (e *ImportError) Error() string { return "not a usable SQLite database: " + e.Reason }

// Checking a file runs the expressions in its schema, so it gets limits like any tenant's SQL.
const (
	importMemory      = 256 << 20
	importBaseTime    = 20 * time.Second
	importTimePerByte = time.Second / (1 << 20)
)

// maxImportedKeys bounds the index that the leader will keep in memory.
const maxImportedKeys = 5_000_000

// CheckImport checks a file from outside, and makes it fit to be a replica. It returns an
// *ImportError if the fault is the file's. It does not sync the file.
func CheckImport(path string) error {
	f, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil || info.Size() == 0 {
		return err
	}
	if err := checkHeader(f, info.Size()); err != nil {
		return err
	}
	outcome := make(chan error)
	go func() {
		thread := lockThread()
		defer thread.release()
		thread.lowerIfBusy(writerNiceness)
		outcome <- checkContent(io.NewSectionReader(f, 0, info.Size()), filepath.Dir(path))
	}()
	err = <-outcome
	if e, ok := err.(*sqlite.Error); ok {
		_, message := describeError(e)
		return &ImportError{message}
	}
	return err
}

// checkHeader also turns a file in WAL mode into one with a rollback journal. SQLite would send
// its writes to another file.
func checkHeader(f *os.File, size int64) error {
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

func checkContent(source sqlite.Source, tempDir string) error {
	conn, err := sqlite.Open(source,
		sqlite.Options{MemoryLimit: importMemory, CacheSize: 8 << 20, TempDir: tempDir})
	if err != nil {
		return err
	}
	defer conn.Close()
	conn.SetAccess(sqlite.ReadOnly)
	conn.StartClock(importBaseTime + time.Duration(source.Size())*importTimePerByte)

	problem, hasKeys := "", false
	err = conn.Query("SELECT type, name, tbl_name, sql FROM sqlite_schema", nil,
		func(row *sqlite.Stmt) {
			text := func(i int) string { return string(row.Column(i).Bytes) }
			hasKeys = hasKeys || strings.EqualFold(text(1), keyTableName)
			if !permitted(text(0), text(1), text(2), text(3)) {
				problem = fmt.Sprintf("%.80q uses a reserved name", text(1))
			}
		})
	if err == nil && problem == "" && hasKeys {
		// It is the range of ids that counts, since one summary stands for many.
		err = conn.Query("SELECT min(id), max(id) FROM "+keyTableName, nil, func(row *sqlite.Stmt) {
			first, last := row.Column(0).Int, row.Column(1).Int
			if first < 0 || last > math.MaxInt64/2 || last-first >= maxImportedKeys {
				problem = "it has too many idempotency keys; empty " + keyTableName
			}
		})
	}
	if err == nil && problem == "" {
		err = conn.Query("PRAGMA integrity_check(1)", nil, func(row *sqlite.Stmt) {
			if verdict := string(row.Column(0).Bytes); verdict != "ok" {
				problem = fmt.Sprintf("it is damaged: %.200s", verdict)
			}
		})
	}
	switch {
	case conn.Fault() != nil:
		return conn.Fault()
	case problem != "":
		return &ImportError{problem}
	}
	return err
}

// permitted keeps Flotilla's own tables in a file that it exported, and refuses whatever would
// meddle with them.
func permitted(kind, name, table, sql string) bool {
	switch {
	case strings.EqualFold(name, keyTableName):
		return sql == createKeys
	case strings.EqualFold(table, keyTableName):
		return false
	case sqlite.IsReserved(name) || sqlite.IsReserved(table):
		return kind == "index" || kind == "table" && strings.HasPrefix(sql, "CREATE TABLE")
	}
	return !strings.EqualFold(kind, "table") || !sqlite.MentionsReserved([]byte(sql))
}
