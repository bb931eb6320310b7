// Package trailer owns the checksum that ends an exported file.
//
// SQLite's format has no checksums, so no check of its structure finds a changed digit in a row. An
// export is therefore one page longer than its header says. SQLite never reads that page:
//
//	| magic (32) | the header's change counter (4) | SHA-256 of the database (32) | zeros |
//
// So the checksum goes wherever the file does, and can be computed while the file is sent. SQLite
// raises the change counter whenever it writes, which tells an edited file from a damaged one.
// A mark in the header says that the page follows: see journal/decisions/export-checksum.md.
package trailer

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"io"
)

const magic = "Flotilla export checksum 1\x00\x00\x00\x00\x00\x00"

// MaxSize is that of SQLite's largest page.
const MaxSize = 1 << 16

// Starts reports whether some bytes start as a trailer does, and as no page of a database does.
func Starts(page []byte) bool { return bytes.HasPrefix(page, []byte(magic)) }

// ErrDamaged says that a file is neither as it was exported, nor was changed through SQLite.
var ErrDamaged = errors.New("it is not as it was exported: its checksum differs")

// ErrMissing says that a file ends where its header announces a trailer.
var ErrMissing = fmt.Errorf("%w, or rather is missing with the file's last page", ErrDamaged)

// The mark is the highest byte of the version of SQLite that wrote the file last. No SQLite reads that, and each
// makes it zero with its first write.
const markOffset, mark = 96, 0x40

// Unmark takes the mark out of some bytes that are at an offset of a file, and reports whether they had it.
func Unmark(p []byte, offset int64) bool {
	at := markOffset - offset
	marked := at >= 0 && at < int64(len(p)) && p[at] == mark
	if marked {
		p[at] = 0
	}
	return marked
}

// A header is the start of a SQLite file.
type header [100]byte

func (h *header) counter() []byte { return h[24:28] }

// pageSize is 0 for what is no SQLite file.
func (h *header) pageSize() int64 {
	switch n := int64(binary.BigEndian.Uint16(h[16:])); {
	case !bytes.HasPrefix(h[:], []byte("SQLite format 3\x00")):
		return 0
	case n == 1:
		return MaxSize
	case n >= 512:
		return n
	}
	return 0
}

// size returns the database's size, or 0 if SQLite would go by that of the file. It does unless the
// counter's copy, which it writes along with the number of pages, is current.
func (h *header) size() int64 {
	if !bytes.Equal(h.counter(), h[92:96]) {
		return 0
	}
	return h.pageSize() * int64(binary.BigEndian.Uint32(h[28:]))
}

// edited reports whether SQLite has written to the file since it got a trailer. Damage to the counter
// would hardly give its copy the same value.
func (h *header) edited(trailer []byte) bool {
	return h.size() != 0 && !bytes.HasPrefix(trailer[len(magic):], h.counter())
}

func (h *header) trailer(sum hash.Hash) []byte {
	page := make([]byte, h.pageSize())
	copy(page, sum.Sum(append([]byte(magic), h.counter()...)))
	return page
}

// Append returns the export of a database file, and its size. A file that SQLite would read to its
// end, as one last written before version 3.7, stays as it is.
func Append(file io.Reader, size int64) (io.Reader, int64, error) {
	buffered := bufio.NewReader(file)
	var h header
	start, err := buffered.Peek(len(h))
	if err != nil && err != io.EOF {
		return nil, 0, err
	}
	if copy(h[:], start); h.size() == 0 || h.size() > size {
		return buffered, size, nil
	}
	start[markOffset] = mark // in the buffer, from which it is then read
	sum := sha256.New()
	last := &lastPage{make: func() []byte { return h.trailer(sum) }}
	body := io.TeeReader(&exactly{buffered, h.size()}, sum)
	return io.MultiReader(body, last), h.size() + h.pageSize(), nil
}

// exactly fails if its reader ends early, so that no checksum vouches for a part.
type exactly struct {
	reader io.Reader
	left   int64
}

func (e *exactly) Read(p []byte) (int, error) {
	if e.left == 0 {
		return 0, io.EOF
	}
	n, err := e.reader.Read(p[:min(int64(len(p)), e.left)])
	if e.left -= int64(n); err == io.EOF && e.left > 0 {
		err = io.ErrUnexpectedEOF
	}
	return n, err
}

// A lastPage is made when it is first read.
type lastPage struct {
	make func() []byte
	page *bytes.Reader
}

func (l *lastPage) Read(p []byte) (int, error) {
	if l.page == nil {
		l.page = bytes.NewReader(l.make())
	}
	return l.page.Read(p)
}

// read returns a file's header and its trailer, which is nil if it has none.
func read(file io.ReaderAt, size int64) (h header, page []byte, err error) {
	if _, err := file.ReadAt(h[:], 0); err != nil && err != io.EOF {
		return h, nil, err
	}
	if h.pageSize() == 0 || size < 2*h.pageSize() {
		return h, nil, nil
	}
	page = make([]byte, h.pageSize())
	if _, err := file.ReadAt(page, size-h.pageSize()); err != nil && err != io.EOF {
		return h, nil, err
	}
	// A page just beyond the database that has its counter is a trailer, even with a damaged magic.
	beyond := h.size() == size-h.pageSize() && bytes.HasPrefix(page[len(magic):], h.counter()) &&
		bytes.Count(page, []byte{0}) < len(page)
	// SQLite may have made a free page of it, without writing there.
	if !beyond && !Starts(page) || h.edited(page) && h.size() >= size {
		return h, nil, nil
	}
	return h, page, nil
}

// checkEnd fails if the database is followed by its trailer, and the file does not end with that. It
// has then been cut or added to, which must not make it pass for one from elsewhere.
func (h *header) checkEnd(file io.ReaderAt, size int64) error {
	if h.size() == 0 || size <= h.size() || size == h.size()+h.pageSize() {
		return nil
	}
	own := append([]byte(magic), h.counter()...)
	start := make([]byte, min(int64(len(own)), size-h.size()))
	if _, err := file.ReadAt(start, h.size()); err != nil && err != io.EOF {
		return err
	}
	if bytes.HasPrefix(own, start) {
		return ErrDamaged
	}
	return nil
}

// Without returns how much of a file is its database, which is what an export would have of it.
func Without(file io.ReaderAt, size int64) (int64, error) {
	h, _, err := read(file, size)
	if h.size() != 0 {
		size = min(size, h.size())
	}
	return size, err
}

// Check returns a file's size without its trailer, or ErrDamaged if that shows damage. A file from
// elsewhere has none, and that of a file which SQLite has written to since shows nothing.
func Check(file io.ReaderAt, size int64) (int64, error) {
	h, page, err := read(file, size)
	if err == nil {
		err = h.checkEnd(file, size)
	}
	if page == nil && err == nil && h[markOffset] == mark && h.size() != 0 && size >= h.size() {
		err = ErrMissing
	}
	if page == nil || err != nil {
		return size, err
	}
	size -= int64(len(page))
	if h.edited(page) {
		return size, nil
	}
	sum := sha256.New()
	if _, err := io.Copy(sum, io.NewSectionReader(file, 0, size)); err != nil {
		return 0, err
	}
	if !bytes.Equal(page, h.trailer(sum)) {
		return 0, ErrDamaged
	}
	return size, nil
}
