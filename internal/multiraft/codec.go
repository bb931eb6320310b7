package multiraft

import (
	"encoding/binary"
	"errors"

	"github.com/flotilla-db/flotilla/internal/pages"
)

var (
	errMalformed = errors.New("malformed record")
	errVersion   = errors.New("unknown format version")
)

func appendUints(b []byte, values ...uint64) []byte {
	for _, v := range values {
		b = binary.AppendUvarint(b, v)
	}
	return b
}

func appendBytes[T string | []byte](b []byte, value T) []byte {
	return append(appendUints(b, uint64(len(value))), value...)
}

func appendVersion(b []byte, v pages.Version) []byte {
	return appendUints(b, uint64(v.Size), v.Sum)
}

func bit(set bool) uint64 {
	if set {
		return 1
	}
	return 0
}

// decoder reads what the append functions wrote. After its first error it returns only zeros, so
// that callers check once, at the end.
type decoder struct {
	rest []byte
	err  error
}

func (d *decoder) fail(err error) {
	if d.err == nil {
		d.err = err
	}
	d.rest = nil
}

func (d *decoder) uint() uint64 {
	v, n := binary.Uvarint(d.rest)
	if n <= 0 {
		d.fail(errMalformed)
		return 0
	}
	d.rest = d.rest[n:]
	return v
}

func (d *decoder) int() int64 { return int64(d.uint()) }

func (d *decoder) bool() bool { return d.uint() != 0 }

// count reads the number of things that follow, each of which takes at least a byte.
func (d *decoder) count() int {
	n := d.uint()
	if n > uint64(len(d.rest)) {
		d.fail(errMalformed)
		return 0
	}
	return int(n)
}

// view returns bytes that alias the input.
func (d *decoder) view() []byte {
	n := d.count()
	b := d.rest[:n:n]
	d.rest = d.rest[n:]
	return b
}

func (d *decoder) bytes() []byte { return append([]byte(nil), d.view()...) }

func (d *decoder) string() string { return string(d.view()) }

func (d *decoder) version() pages.Version { return pages.Version{Size: d.int(), Sum: d.uint()} }

func (d *decoder) expectFormat(format uint64) {
	if d.uint() != format {
		d.fail(errVersion)
	}
}
