package backup

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"path"
	"syscall"
	"time"

	"github.com/flotilla-db/flotilla/internal/disk"
)

// slice is how much of a pack is written or read in one turn.
const slice = 256 << 10

// worthEvicting is the size of a section that shares few pages with others.
const worthEvicting = 32 << 10

// The writing or sending of a pack gives way for packPatience, and a hurried regrouping for regroupPatience. The rest is
// done flat out, or a node that has no slack would fall ever further behind.
const packPatience, regroupPatience = time.Second, 2 * time.Minute

// A Pacer runs a slice of work in its turn, as a budget.Budget does.
type Pacer interface {
	Occupy(work func() error) error
}

// A SpoolDisk is where a [Spool] keeps its files. Each slice of them waits for the Pacer, and so does the work of
// sealing or sending it. Done in one go, a pack would take a node's CPU from its clients for tens of milliseconds.
type SpoolDisk struct {
	FS    disk.FS
	Pacer Pacer
	// Guard returns a writer that may refuse, for want of room.
	Guard func(io.Writer) io.Writer

	prefix string // begins the names of its packs
}

func (s SpoolDisk) path(p *Pack) string { return s.prefix + path.Base(p.Key()) }

func (s SpoolDisk) open(p *Pack, mode disk.Mode, until time.Time) (pacedFile, error) {
	f, err := s.FS.Open(s.path(p), mode|disk.Scattered)
	return pacedFile{f, s.Pacer, until}, err
}

func (s SpoolDisk) write(p *Pack, content io.Reader) error {
	f, err := s.open(p, disk.Create, time.Now().Add(packPatience))
	if err != nil {
		return err
	}
	w := bufio.NewWriterSize(s.Guard(io.NewOffsetWriter(f, 0)), slice)
	p.Size, err = w.ReadFrom(content)
	if err = cmp.Or(err, w.Flush(), f.Close()); err != nil {
		s.FS.RemoveAll(s.path(p))
	}
	return err
}

type pacedFile struct {
	disk.File
	pacer Pacer
	until time.Time
}

func (f pacedFile) late() bool { return time.Now().After(f.until) }

// WriteAt leaves the kernel no backlog, which it would write out in the log's way.
func (f pacedFile) WriteAt(p []byte, offset int64) (n int, err error) {
	if f.late() {
		return f.File.WriteAt(p, offset)
	}
	err = f.pacer.Occupy(func() (err error) {
		if n, err = f.File.WriteAt(p, offset); err == nil && n == slice {
			err = f.WriteBack(offset, slice)
		}
		return err
	})
	return n, err
}

func (f pacedFile) ReadAt(p []byte, offset int64) (n int, err error) {
	if f.late() {
		return f.File.ReadAt(p, offset)
	}
	err = f.pacer.Occupy(func() (err error) {
		n, err = f.File.ReadAt(p, offset)
		return err
	})
	return n, err
}

// reader gives no more than a slice at a time, however much it is asked for. What it has read is not read again for
// minutes, and the tenants have a use for the memory.
func (f pacedFile) reader(offset, size int64) io.Reader {
	room := rooms.Get().(*room)
	return &pieces{release: room.release, next: func(number uint64) ([]byte, bool, error) {
		at := int64(number) * slice
		piece := sized(&room.sealed, int(min(slice, size-at)))
		n, err := f.ReadAt(piece, offset+at)
		if size >= worthEvicting {
			f.Evict(offset + at + int64(n))
		}
		return piece[:n], at+slice >= size, asRot(err)
	}}
}

// asRot makes [ErrDamaged] of a failure to read the spool, unless it is a shortage that will pass.
func asRot(err error) error {
	if errno, _ := errors.AsType[syscall.Errno](err); err == nil || errno.Temporary() || errno == syscall.ENFILE || errno == syscall.ENOMEM {
		return err
	}
	return fmt.Errorf("%w: %v", ErrDamaged, err)
}
