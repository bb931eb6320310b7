package backup

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"

	"github.com/flotilla-db/flotilla/internal/backup/store"
	"github.com/flotilla-db/flotilla/internal/commit"
	"github.com/flotilla-db/flotilla/internal/disk"
)

// A pack, and a log too, is
//
//	sections, the footer that lists them, the footer's length (4 bytes)
//
// Each is sealed by itself, so a section can be read alone, and moved to another object as it is.
const (
	lengthSize = 4
	// footerGuess is how much of an object's end is read in the hope that it has the footer.
	footerGuess = 32 << 10
	// footerMark begins a footer, and makes its length odd. One of the first format has no mark.
	footerMark = 2
)

// A section holds one [commit.Run]. This is also its form in a footer, in big-endian order.
type section struct {
	Name         digest
	Group        uint64
	From, To     Point
	Offset, Size int64
}

func (s *section) label() string {
	return fmt.Sprintf("section %016x %s %s", s.Group, s.From.text(), s.To.text())
}

// object returns it as a part of a database's history.
func (s *section) object(p *Pack) Object {
	return Object{Kind: Log, From: s.From, To: s.To, Key: p.Key(), Size: s.Size, random: p.Run, stored: p.stored, section: s}
}

func (a *Archive) sectionOf(r *commit.Run) section {
	return section{Name: a.nameDigest(r.Name), Group: r.Group, From: a.Point(r.From), To: a.Point(r.To)}
}

// A packing reads as the object for a key, and gives each section its Offset and Size on the way.
type packing struct {
	key      key
	name     string
	sections []section
	sealed   func(i int) (io.Reader, error)

	// open is the rest of the section numbered at, or after the last of the footer. size counts what has been read.
	open io.Reader
	at   int
	size int64
}

func (a *Archive) packing(key string, sections []section, sealed func(i int) (io.Reader, error)) *packing {
	return &packing{key: a.key, name: key, sections: sections, sealed: sealed}
}

// Read fills all of b, however small the sections are.
func (p *packing) Read(b []byte) (n int, err error) {
	for n < len(b) && err == nil {
		if p.open == nil {
			err = p.openNext()
			continue
		}
		var read int
		read, err = p.open.Read(b[n:])
		n, p.size = n+read, p.size+int64(read)
		if err == io.EOF && p.at < len(p.sections) {
			p.sections[p.at].Size = p.size - p.sections[p.at].Offset
			p.open, p.at, err = nil, p.at+1, nil
		}
	}
	return n, err
}

func (p *packing) openNext() (err error) {
	if p.at == len(p.sections) {
		p.open = p.key.footer(p.name, p.sections)
		return nil
	}
	p.sections[p.at].Offset = p.size
	p.open, err = p.sealed(p.at)
	return err
}

// footer returns that of the object with some name, and its length.
func (k key) footer(name string, sections []section) io.Reader {
	plain, _ := binary.Append([]byte{footerMark}, binary.BigEndian, sections)        // its fields have fixed sizes
	sealed, _ := io.ReadAll(k.seal(name, bytes.NewReader(plain), int64(len(plain)))) // all is in memory
	return bytes.NewReader(binary.BigEndian.AppendUint32(sealed, uint32(len(sealed))))
}

// putLog uploads sections that continue each other.
func (a *Archive) putLog(ctx context.Context, sections []section, sealed func(i int) (io.Reader, error)) (
	Object, error) {
	first, last := sections[0], sections[len(sections)-1]
	o := a.newObject(tenantPrefix(first.Name, first.Group), Log, first.From, last.To)
	var err error
	if o.Size, err = putPack(ctx, a, o.Key, sections, sealed); err == nil {
		err = a.putMarker(ctx, o, nil)
	}
	return o, err
}

// putPack uploads a [packing], and returns its size.
func putPack(ctx context.Context, a *Archive, key string, sections []section, sealed func(i int) (io.Reader, error)) (
	int64, error) {
	p := a.packing(key, sections, sealed)
	err := a.store.Put(ctx, key, p)
	return p.size, err
}

// PutLog saves a run by itself. It starts at from, whose Content its own From need not tell.
func (a *Archive) PutLog(ctx context.Context, from Point, r *commit.Run) (Object, error) {
	return a.putRun(ctx, a.nameDigest(r.Name), from, r)
}

func (a *Archive) putRun(ctx context.Context, name digest, from Point, r *commit.Run) (Object, error) {
	s := a.sectionOf(r)
	s.Name, s.From = name, from
	return a.putLog(ctx, []section{s}, func(int) (io.Reader, error) {
		return a.key.seal(s.label(), r.Reader(), r.Size), nil
	})
}

// readFooter returns the sections of an object of some size.
func (a *Archive) readFooter(ctx context.Context, key string, size int64) ([]section, error) {
	var footer []byte
	for want := min(size, footerGuess); footer == nil; {
		if want < lengthSize || want > size {
			return nil, blame(key, errCutShort)
		}
		end := make([]byte, want)
		r, err := a.store.Get(ctx, key, size-want, want)
		if err == nil {
			err = fill(r, end)
			r.Close()
		}
		if err != nil {
			return nil, blame(key, err)
		}
		if want = lengthSize + int64(binary.BigEndian.Uint32(end[len(end)-lengthSize:])); want <= int64(len(end)) {
			footer = end[len(end)-int(want) : len(end)-lengthSize]
		}
	}
	footer, err := io.ReadAll(a.key.open(key, bytes.NewReader(footer)))
	if err != nil {
		return nil, blame(key, err)
	}
	sections, ok := decodeFooter(footer)
	if !ok {
		return nil, fmt.Errorf("%s is %w", key, disk.ErrUnknownFormat)
	}
	return sections, nil
}

func decodeFooter(footer []byte) (sections []section, ok bool) {
	if len(footer)%2 == 1 {
		sections, ok = decodeAll[section](footer[1:])
		return sections, ok && footer[0] == footerMark
	}
	first, ok := decodeAll[struct {
		Name         digest
		Group        uint64
		From, To     [4]uint64
		Offset, Size int64
	}](footer)
	point := func(p [4]uint64) Point { return Point{Term: p[0], Index: p[1], Time: int64(p[2]), Content: p[3]} }
	for _, s := range first {
		sections = append(sections, section{s.Name, s.Group, point(s.From), point(s.To), s.Offset, s.Size})
	}
	return sections, ok
}

func decodeAll[T any](data []byte) ([]T, bool) {
	all := make([]T, len(data)/binary.Size(new(T)))
	n, err := binary.Decode(data, binary.BigEndian, all)
	return all, err == nil && n == len(data)
}

// readLog passes each of a log's runs that ends after an index to use, which must read all of it.
func (a *Archive) readLog(ctx context.Context, o Object, after uint64, use func(io.Reader) error) (err error) {
	var sections []section
	length := int64(store.Rest)
	if o.Packed() {
		sections, length = []section{*o.section}, o.Size
	} else if sections, err = a.readFooter(ctx, o.Key, o.Size); err != nil {
		return err
	}
	for len(sections) > 1 && sections[0].To.Index <= after {
		sections = sections[1:]
	}
	r, err := a.store.Get(ctx, o.Key, sections[0].Offset, length)
	if err != nil {
		return blame(o.Key, err)
	}
	defer r.Close()
	for _, s := range sections {
		if err := use(a.key.open(s.label(), io.LimitReader(r, s.Size))); err != nil {
			return blame(o.Key, err)
		}
	}
	return nil
}
