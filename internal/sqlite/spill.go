package sqlite

// #include "bridge.h"
import "C"

import (
	"fmt"
	"io"
	"strings"
)

// A Spiller is a File for transactions that are larger than memory. Its connection keeps its journals in temporary
// files, and once it has too many changed pages it writes some before their commit. A rollback writes them back.
type Spiller interface {
	File
	// SpillAfter returns how many bytes of changed pages stay in memory.
	SpillAfter() int
	// BeforeWrite comes before each change to the File, and says whether that is part of a commit.
	BeforeWrite(commits bool) error
	// Temp returns an empty temporary file, which keeps its own account of the disk's space.
	Temp() TempFile
}

// A TempFile vanishes when it is closed.
type TempFile interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Truncate(size int64) error
}

// spilling is a connection's part. It is zero unless its File is a Spiller.
type spilling struct {
	Spiller
	// spilled says that the File may have pages of a transaction that has not committed.
	spilled bool
}

// pragmas follow those of any other connection.
func (s *spilling) pragmas() string {
	if s.Spiller == nil {
		return ""
	}
	return fmt.Sprintf("PRAGMA journal_mode = TRUNCATE; PRAGMA cache_spill = %d;", -s.SpillAfter()/1024)
}

// beforeWrite comes before a file of a connection is changed.
func (f *openFile) beforeWrite() error {
	switch c := f.conn; {
	case f.file == nil:
		return ErrReadOnly
	case f == &c.main && c.spilling.Spiller != nil:
		c.spilling.spilled = c.spilling.spilled || c.c.wrote == 0
		return c.spilling.BeforeWrite(c.c.wrote != 0)
	}
	return nil
}

// strands reports whether an error may keep SQLite from taking back what it has spilled. That of a file is a Fault anyway.
func (s *spilling) strands(rc C.int, cut bool) bool {
	return s.spilled && (cut || rc == C.SQLITE_NOMEM || rc == C.SQLITE_IOERR_NOMEM || rc == C.SQLITE_FULL)
}

// resumeSpilling follows a VACUUM, which has had settings of its own.
func resumeSpilling(c *Conn) error {
	if c.spilling.Spiller == nil {
		return nil
	}
	defer c.pauseClock()()
	return c.runAll(strings.SplitAfterN(c.spilling.pragmas(), ";", 2)...)
}
