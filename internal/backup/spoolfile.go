package backup

import (
	"bufio"
	"cmp"
	"io"
	"path"

	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/pages"
)

// slice is how much of a pack is written or read in one turn.
const slice = 256 << 10

// A SpoolDisk is where a [Spool] keeps its files. Each slice of them waits for the Pacer, and so does the work of
// sealing or sending it. Done in one go, a pack would take a node's CPU from its clients for tens of milliseconds.
type SpoolDisk struct {
	FS    disk.FS
	Pacer pages.Pacer
	// Guard returns a writer that may refuse, for want of room.
	Guard func(io.Writer) io.Writer
}

func (s SpoolDisk) path(p *Pack) string { return path.Base(p.Key()) }

func (s SpoolDisk) open(p *Pack, mode disk.Mode) (pacedFile, error) {
	f, err := s.FS.Open(s.path(p), mode|disk.Scattered)
	return pacedFile{f, s.Pacer}, err
}

func (s SpoolDisk) write(p *Pack, fill func(io.Writer) error) error {
	f, err := s.open(p, disk.Create)
	if err != nil {
		return err
	}
	var size counter
	w := bufio.NewWriterSize(io.MultiWriter(s.Guard(io.NewOffsetWriter(f, 0)), &size), slice)
	if err = cmp.Or(fill(w), w.Flush(), f.Close()); err != nil {
		s.FS.RemoveAll(s.path(p))
	}
	p.Size = int64(size)
	return err
}

type pacedFile struct {
	disk.File
	pacer pages.Pacer
}

// WriteAt leaves the kernel no backlog, which it would write out in the log's way.
func (f pacedFile) WriteAt(p []byte, offset int64) (n int, err error) {
	err = f.pacer.Occupy(func() (err error) {
		if n, err = f.File.WriteAt(p, offset); err == nil && n == slice {
			err = f.WriteBack(offset, slice)
		}
		return err
	})
	return n, err
}

func (f pacedFile) ReadAt(p []byte, offset int64) (n int, err error) {
	err = f.pacer.Occupy(func() (err error) {
		n, err = f.File.ReadAt(p, offset)
		return err
	})
	return n, err
}

// reader gives no more than a slice at a time, however much it is asked for.
func (f pacedFile) reader(offset, size int64) io.Reader {
	room := rooms.Get().(*room)
	return &pieces{release: room.release, next: func(number uint64) ([]byte, bool, error) {
		at := int64(number) * slice
		piece := sized(&room.sealed, int(min(slice, size-at)))
		n, err := f.ReadAt(piece, offset+at)
		return piece[:n], at+slice >= size, err
	}}
}
