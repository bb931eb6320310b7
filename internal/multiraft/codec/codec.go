// Package codec owns the fields of which the engine's records are made, on the wire and on disk:
// varints and counted bytes. Decoding never panics, and no count can exceed the input's length.
package codec

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/pages"
)

// Why a Decoder fails. What it reads has passed a checksum, so ErrVersion is never damage.
var (
	ErrMalformed = errors.New("malformed record")
	ErrVersion   = fmt.Errorf("a record is %w", disk.ErrUnknownFormat)
)

// AppendUints appends each value as a varint.
func AppendUints(b []byte, values ...uint64) []byte {
	for _, v := range values {
		b = binary.AppendUvarint(b, v)
	}
	return b
}

// AppendBytes appends a length and then the value.
func AppendBytes[T string | []byte](b []byte, value T) []byte {
	return append(AppendUints(b, uint64(len(value))), value...)
}

// AppendVersion appends the size and checksum of a file.
func AppendVersion(b []byte, v pages.Version) []byte {
	return AppendUints(b, uint64(v.Size), v.Sum)
}

// Bit is how a truth value is stored.
func Bit(set bool) uint64 {
	if set {
		return 1
	}
	return 0
}

// Decoder reads what the append functions wrote. After its first error it returns only zeros, so
// that callers check once, at the end.
type Decoder struct {
	rest []byte
	err  error
}

// NewDecoder starts to read b.
func NewDecoder(b []byte) Decoder { return Decoder{rest: b} }

// Rest returns what has not been read. It aliases the input.
func (d *Decoder) Rest() []byte { return d.rest }

// Err returns the first error.
func (d *Decoder) Err() error { return d.err }

// Fail ends the decoding, unless an earlier error has.
func (d *Decoder) Fail(err error) {
	if d.err == nil {
		d.err = err
	}
	d.rest = nil
}

func (d *Decoder) Uint() uint64 {
	v, n := binary.Uvarint(d.rest)
	if n <= 0 {
		d.Fail(ErrMalformed)
		return 0
	}
	d.rest = d.rest[n:]
	return v
}

func (d *Decoder) Int() int64 { return int64(d.Uint()) }

func (d *Decoder) Bool() bool { return d.Uint() != 0 }

// Count reads the number of things that follow, each of which takes at least a byte.
func (d *Decoder) Count() int {
	n := d.Uint()
	if n > uint64(len(d.rest)) {
		d.Fail(ErrMalformed)
		return 0
	}
	return int(n)
}

// View returns bytes that alias the input.
func (d *Decoder) View() []byte {
	n := d.Count()
	b := d.rest[:n:n]
	d.rest = d.rest[n:]
	return b
}

// Bytes returns a copy.
func (d *Decoder) Bytes() []byte { return append([]byte(nil), d.View()...) }

func (d *Decoder) Text() string { return string(d.View()) }

func (d *Decoder) Version() pages.Version { return pages.Version{Size: d.Int(), Sum: d.Uint()} }

// ExpectFormat fails unless the next number is format.
func (d *Decoder) ExpectFormat(format uint64) {
	if d.Uint() != format {
		d.Fail(ErrVersion)
	}
}
