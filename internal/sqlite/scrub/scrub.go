// Package scrub owns reading a SQLite file with zeros wherever it holds no data.
//
// SQLite leaves what it deletes or moves in free pages, between the cells of a page, and behind the
// end of a long value. The format is described at https://sqlite.org/fileformat2.html.
package scrub

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
)

// ErrMalformed says that the file's pages do not form trees.
var ErrMalformed = errors.New("the database file is malformed")

// A use says what a page is. Above treePage, it is how many of its first bytes count, plus plain.
type use uint32

const (
	unused use = iota
	treePage
	plain
)

// A File is the scrubbed view of a database. It takes four bytes of memory for each page.
type File struct {
	source   io.ReaderAt
	size     int64
	pageSize int
	usable   int   // the part of a page that is not reserved
	uses     []use // by page number
}

const headerSize = 100

// Open reads a file once, to learn what each page is. roots are the first pages of all its tables and
// indexes but sqlite_schema.
func Open(source io.ReaderAt, size int64, roots []uint32) (*File, error) {
	f := &File{source: source, size: size}
	var header [headerSize]byte
	if _, err := source.ReadAt(header[:], 0); err != nil {
		return nil, err
	}
	if f.pageSize = u16(header[16:]); f.pageSize == 1 {
		f.pageSize = 1 << 16
	}
	if f.usable = f.pageSize - int(header[20]); f.usable < 480 {
		return nil, ErrMalformed
	}
	f.uses = make([]use, size/int64(f.pageSize)+1)
	if autoVacuum := u32(header[52:]) != 0; autoVacuum {
		f.keepPointerMaps()
	}
	if err := f.walkFreeList(u32(header[32:])); err != nil {
		return nil, err
	}
	return f, f.walkTrees(append([]uint32{1}, roots...))
}

func u16(b []byte) int    { return int(binary.BigEndian.Uint16(b)) }
func u32(b []byte) uint32 { return binary.BigEndian.Uint32(b) }

func malformed(no uint32) error { return fmt.Errorf("%w at page %d", ErrMalformed, no) }

// claim reads the start of a page, which nothing else may have claimed.
func (f *File) claim(no uint32, u use, into []byte) error {
	if no == 0 || int64(no) >= int64(len(f.uses)) || f.uses[no] != unused {
		return malformed(no)
	}
	f.uses[no] = u
	return f.read(no, into)
}

func (f *File) read(no uint32, into []byte) error {
	if n, err := f.source.ReadAt(into, int64(no-1)*int64(f.pageSize)); n < len(into) {
		return err
	}
	return nil
}

func (f *File) keepPointerMaps() {
	lockPage := 1<<30/f.pageSize + 1 // which is never used
	for no := 2; no < len(f.uses); no += f.usable/5 + 1 {
		if no != lockPage {
			f.uses[no] = plain + use(f.usable)
		} else if no+1 < len(f.uses) {
			f.uses[no+1] = plain + use(f.usable)
		}
	}
}

// walkFreeList keeps the pages that list the free ones, as far as they do.
func (f *File) walkFreeList(trunk uint32) error {
	var start [8]byte
	for ; trunk != 0; trunk = u32(start[:]) {
		if err := f.claim(trunk, plain, start[:]); err != nil {
			return err
		}
		f.uses[trunk] += use(min(8+4*int64(u32(start[4:])), int64(f.usable)))
	}
	return nil
}

func (f *File) walkTrees(todo []uint32) error {
	data := make([]byte, f.pageSize)
	for len(todo) > 0 {
		no := todo[len(todo)-1]
		todo = todo[:len(todo)-1]
		if err := f.claim(no, treePage, data); err != nil {
			return err
		}
		p, ok := parsePage(data[:f.usable], no)
		if ok && p.interior {
			todo = append(todo, u32(p.header[8:]))
		}
		for i := p.cells - 1; ok && i >= 0; i-- { // so that the first child is read first
			var c cell
			if c, ok = p.cell(i); ok && p.interior {
				todo = append(todo, u32(data[c.from:]))
			}
			if ok && c.overflow > 0 {
				if err := f.walkOverflow(u32(data[c.to-4:]), c.overflow); err != nil {
					return err
				}
			}
		}
		if !ok {
			return malformed(no)
		}
	}
	return nil
}

func (f *File) walkOverflow(no uint32, bytes int64) error {
	var next [4]byte
	for room := int64(f.usable - len(next)); bytes > 0; bytes, no = bytes-room, u32(next[:]) {
		if err := f.claim(no, plain+use(int64(len(next))+min(bytes, room)), next[:]); err != nil {
			return err
		}
	}
	return nil
}

// Size is that of the source.
func (f *File) Size() int64 { return f.size }

// ReadAt implements io.ReaderAt.
func (f *File) ReadAt(p []byte, offset int64) (n int, _ error) {
	buffers := make([]byte, 2*f.pageSize)
	raw, clean := buffers[:f.pageSize], buffers[f.pageSize:]
	for n < len(p) {
		at := offset + int64(n)
		no := at/int64(f.pageSize) + 1
		if no >= int64(len(f.uses)) {
			return n, io.EOF
		}
		clear(clean)
		var err error
		switch u := f.uses[no]; u {
		case unused:
		case treePage:
			if err = f.read(uint32(no), raw); err == nil {
				if page, ok := parsePage(raw[:f.usable], uint32(no)); !ok || !page.copyTo(clean) {
					err = malformed(uint32(no))
				}
			}
		default:
			err = f.read(uint32(no), clean[:u-plain])
		}
		if err != nil {
			return n, err
		}
		n += copy(p[n:], clean[at%int64(f.pageSize):])
	}
	return n, nil
}
