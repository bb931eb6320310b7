package sqlite

// #include "bridge.h"
import "C"

import (
	"errors"
	"fmt"
	"io"
	"runtime/cgo"
	"sync/atomic"
	"syscall"
	"unsafe"

	"github.com/flotilla-db/flotilla/internal/disk"
)

// A Source holds the bytes of a database.
type Source interface {
	io.ReaderAt
	Size() int64
}

// A File is a Source that can be changed.
type File interface {
	Source
	io.WriterAt
	Truncate(size int64) error
}

// maxTempBytes bounds the temporary files of a connection; beyond it they report SQLITE_FULL.
const maxTempBytes = 4 << 30

// An openFile is what a handle in vfs.c refers to.
type openFile struct {
	conn   *Conn
	source Source
	file   File // nil if read-only
}

func fileOf(handle C.uintptr_t) *openFile { return cgo.Handle(handle).Value().(*openFile) }

// failed gives SQLite the code for err. The disk's trouble is a fault, and not the statement's.
func (f *openFile) failed(err error, code C.int) C.int {
	switch {
	case err == nil:
		return C.SQLITE_OK
	case err == errTempFull:
		return C.SQLITE_FULL
	case f != &f.conn.main:
		f.conn.tempFailed(err)
	case f.conn.fault == nil:
		f.conn.fault = err
	}
	return code
}

// ErrTempFile is the Fault of a connection that could not use a temporary file.
var ErrTempFile = errors.New("a temporary file failed")

func (c *Conn) tempFailed(err error) {
	if c.fault == nil {
		c.fault = fmt.Errorf("%w: %w", ErrTempFile, err)
	}
}

//export goRead
func goRead(handle C.uintptr_t, p unsafe.Pointer, size C.int, offset C.int64_t) (rc C.int) {
	f, buf := fileOf(handle), unsafe.Slice((*byte)(p), size)
	defer f.conn.contain(&rc, C.SQLITE_IOERR_READ)
	n, err := f.source.ReadAt(buf, int64(offset))
	switch {
	case n == len(buf):
		return C.SQLITE_OK
	case err == io.EOF:
		clear(buf[n:])
		return C.SQLITE_IOERR_SHORT_READ
	}
	return f.failed(err, C.SQLITE_IOERR_READ)
}

//export goWrite
func goWrite(handle C.uintptr_t, p unsafe.Pointer, size C.int, offset C.int64_t) (rc C.int) {
	f := fileOf(handle)
	defer f.conn.contain(&rc, C.SQLITE_IOERR_WRITE)
	if err := f.beforeWrite(); err != nil {
		return f.failed(err, C.SQLITE_IOERR_WRITE)
	}
	page := unsafe.Slice((*byte)(p), size)
	if offset == 0 && f == &f.conn.main {
		sign(page)
	}
	_, err := f.file.WriteAt(page, int64(offset))
	return f.failed(err, C.SQLITE_IOERR_WRITE)
}

//export goTruncate
func goTruncate(handle C.uintptr_t, size C.int64_t) (rc C.int) {
	f := fileOf(handle)
	defer f.conn.contain(&rc, C.SQLITE_IOERR_TRUNCATE)
	if err := f.beforeWrite(); err != nil {
		return f.failed(err, C.SQLITE_IOERR_TRUNCATE)
	}
	return f.failed(f.file.Truncate(int64(size)), C.SQLITE_IOERR_TRUNCATE)
}

//export goSize
func goSize(handle C.uintptr_t, size *C.int64_t) (rc C.int) {
	f := fileOf(handle)
	defer f.conn.contain(&rc, C.SQLITE_IOERR_FSTAT)
	*size = C.int64_t(f.source.Size())
	return C.SQLITE_OK
}

//export goOpenTemp
func goOpenTemp(conn C.uintptr_t) C.uintptr_t {
	c := cgo.Handle(conn).Value().(*Conn)
	temp := &tempFile{conn: c, most: maxTempBytes}
	if c.spilling.Spiller != nil { // which has two journals besides
		temp.TempFile, temp.most = c.spilling.Temp(), maxTempBytes+3*c.spilling.Size()
	} else if f, err := disk.NewTemp(c.tempDir); err == nil {
		temp.TempFile, temp.space = f, c.tempSpace
	} else {
		c.tempFailed(err)
		return 0
	}
	handle := C.uintptr_t(cgo.NewHandle(&openFile{conn: c, source: temp, file: temp}))
	if c.temps == nil {
		c.temps = map[C.uintptr_t]struct{}{}
	}
	c.temps[handle] = struct{}{}
	return handle
}

//export goCloseTemp
func goCloseTemp(handle C.uintptr_t) {
	temp := fileOf(handle).file.(*tempFile)
	delete(temp.conn.temps, handle)
	temp.Close()
	_ = temp.resize(0) // only growth can fail
	cgo.Handle(handle).Delete()
}

var errTempFull = errors.New("sqlite: too much temporary data")

// TempSpace is the part of a disk that the temporary files of many connections share.
type TempSpace struct {
	room func() int64
	used atomic.Int64
}

// NewTempSpace lets them take as many bytes as room says at the time.
func NewTempSpace(room func() int64) *TempSpace { return &TempSpace{room: room} }

// Take reports whether there is room for so many bytes more. It gives back bytes that are negative. A nil space has room for all.
func (s *TempSpace) Take(bytes int64) bool {
	if s == nil || bytes == 0 || s.used.Add(bytes) <= s.room() || bytes < 0 {
		return true
	}
	s.used.Add(-bytes)
	return false
}

// A tempFile has no name, so it vanishes when it is closed or the process dies.
type tempFile struct {
	TempFile
	conn  *Conn
	space *TempSpace
	// most bounds all those of its connection together.
	size, most int64
}

func (t *tempFile) Size() int64 { return t.size }

func (t *tempFile) resize(size int64) error {
	if t.conn.tempBytes+size-t.size > t.most {
		return errTempFull
	}
	if !t.space.Take(size - t.size) {
		return syscall.ENOSPC
	}
	t.conn.tempBytes += size - t.size
	t.size = size
	return nil
}

func (t *tempFile) WriteAt(p []byte, offset int64) (int, error) {
	if err := t.resize(max(t.size, offset+int64(len(p)))); err != nil {
		return 0, err
	}
	return t.TempFile.WriteAt(p, offset)
}

func (t *tempFile) Truncate(size int64) error {
	if err := t.resize(size); err != nil {
		return err
	}
	return t.TempFile.Truncate(size)
}

// EmptyDatabase returns a SQLite file with no tables (https://sqlite.org/fileformat2.html).
func EmptyDatabase() []byte {
	page := make([]byte, 4096)
	// The page size, the format's versions, no reserved space, and the fixed payload fractions.
	copy(page, "SQLite format 3\x00"+"\x10\x00"+"\x01\x01"+"\x00"+"\x40\x20\x20")
	page[31] = 1                                           // the number of pages
	copy(page[100:], "\x0d"+"\x00\x00\x00\x00"+"\x10\x00") // the schema: a leaf with no cells
	return page
}
