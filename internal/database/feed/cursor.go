package feed

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"strconv"
	"strings"

	"github.com/flotilla-db/flotilla/internal/format"
)

// A Cursor is a place in the feed of a name. The zero value is ahead of all that the name's database has.
type Cursor struct {
	Group uint64 `json:"group"` // that wrote the entry
	position
	// deleted says that its reader has been told so.
	deleted bool
}

// Its text is the entry's number, a dash, and these bytes in base64:
//
//	format.Feed, doubled, plus deleted (1)   the name's checksum (4)   Group (8)   At (8)   a checksum of all that and the number (3)
const cursorSize = 24

// Why ParseCursor fails.
var (
	ErrMalformedCursor = errors.New("it is not one that the feed has given")
	ErrForeignCursor   = errors.New("it is of a database with another name")
)

func sumOf(text string) uint32 { return crc32.ChecksumIEEE([]byte(text)) }

// Text returns the cursor as consumers have it, for a database of this name.
func (c Cursor) Text(name string) string {
	le, seq := binary.LittleEndian, strconv.FormatInt(c.Seq, 10)
	b := append(make([]byte, 0, cursorSize+1), 2*format.Feed)
	if c.deleted {
		b[0]++
	}
	b = le.AppendUint64(le.AppendUint64(le.AppendUint32(b, sumOf(name)), c.Group), uint64(c.At))
	b = le.AppendUint32(b, sumOf(seq+string(b)))
	return seq + "-" + base64.RawURLEncoding.EncodeToString(b[:cursorSize])
}

// ParseCursor takes "" for the zero value.
func ParseCursor(name, text string) (c Cursor, err error) {
	if text == "" {
		return c, nil
	}
	le := binary.LittleEndian
	seq, rest, _ := strings.Cut(text, "-")
	b, _ := base64.RawURLEncoding.DecodeString(rest)
	if c.Seq, err = strconv.ParseInt(seq, 10, 64); err != nil || len(b) != cursorSize || len(rest) != cursorSize/3*4 {
		return Cursor{}, ErrMalformedCursor
	}
	body := b[:cursorSize-3]
	switch sum := le.Uint32(append(b[len(body):cursorSize:cursorSize], 0)); {
	case sum != sumOf(seq+string(body))&(1<<24-1) || b[0]/2 != format.Feed:
		return Cursor{}, ErrMalformedCursor
	case le.Uint32(b[1:]) != sumOf(name):
		return Cursor{}, ErrForeignCursor
	}
	c.Group, c.At, c.deleted = le.Uint64(b[5:]), int64(le.Uint64(b[13:])), b[0]&1 != 0
	return c, nil
}

func (s *state) cursorAt(p position) Cursor { return Cursor{Group: s.groupOf(p.Seq), position: p} }
