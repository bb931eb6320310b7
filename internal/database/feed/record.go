package feed

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"math"

	"github.com/flotilla-db/flotilla/internal/format"
	"github.com/flotilla-db/flotilla/internal/multiraft/codec"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// All numbers are varints, and texts follow their length.
//
//	entry   format.Feed, event or "", flags, actor, and then change..., or for a Schema event any JSON of its alterations
//	change  the shape's id negated, op, the rowid if that is the key, old values unless inserted, new ones unless deleted
//	value   a tag, and then a zigzag varint, eight bytes, or the content
//	shape   format.Feed, table, count, (name, flags)..., count, the key's columns..., rowid's name or "",
//	        and from format.Fifth on, if the rowid is the key: count, the primary key's columns...

// The flags of an entry.
const (
	// flagResync says that rows may have changed which no entry shows.
	flagResync = 1 << iota
	// flagPartial says that the commit also wrote to a table that is not recorded.
	flagPartial
	// flagRenewed is for a Reset that has replaced one of the same number, for want of room. It needs format.Fifth.
	flagRenewed
)

// The tags of a value.
const (
	tagNull = iota
	tagInteger
	tagFloat
	tagAsBefore // of a new value in an update
	tagContent  // plus twice the length, and one for a blob
)

// An Op is what a commit has done to a row. The values are stored.
type Op uint8

// The ops.
const (
	Insert Op = iota + 1
	Update
	Delete
)

func (o Op) String() string {
	return [...]string{Insert: "insert", Update: "update", Delete: "delete"}[o]
}

// A Shape is a table as some entries have it. Virtual columns are left out.
type Shape struct {
	Table   string
	Columns []Column
	// Key has the columns that identify a row. If there are none its rowid does, which SQL knows as RowID.
	Key   []int
	RowID string
	// PrimaryKey has the columns of one that is declared and is not the Key. It is nil if it is not known whether there is one.
	PrimaryKey []int
}

// A Column is part of a Shape.
type Column struct {
	Name      string
	Generated bool
}

// A Change is what a commit has made of one row. Old is nil for an Insert, and New for a Delete.
type Change struct {
	*Shape
	Op       Op
	ID       int64 // the rowid, if the Shape has no Key
	Old, New []sqlite.Value
}

func appendHeader(b []byte, event Event, flags uint64, actor string) []byte {
	b = codec.AppendBytes(codec.AppendUints(b, format.Feed), string(event))
	return codec.AppendBytes(codec.AppendUints(b, flags), actor)
}

func appendChange(b []byte, shapeID int64, c *Change) []byte {
	if b = append(binary.AppendUvarint(b, uint64(-shapeID)), byte(c.Op)); len(c.Key) == 0 {
		b = binary.AppendVarint(b, c.ID)
	}
	b = appendValues(b, c.Old)
	for i := range c.New {
		if c.Op == Update && same(&c.Old[i], &c.New[i]) {
			b = append(b, tagAsBefore)
		} else {
			b = appendValue(b, &c.New[i])
		}
	}
	return b
}

func appendValues(b []byte, values []sqlite.Value) []byte {
	for i := range values {
		b = appendValue(b, &values[i])
	}
	return b
}

func appendValue(b []byte, v *sqlite.Value) []byte {
	switch v.Type {
	case sqlite.Integer:
		return binary.AppendVarint(append(b, tagInteger), v.Int)
	case sqlite.Float:
		return binary.LittleEndian.AppendUint64(append(b, tagFloat), math.Float64bits(v.Float))
	case sqlite.Text, sqlite.Blob:
		return append(binary.AppendUvarint(b, tagContent+2*uint64(len(v.Bytes))+codec.Bit(v.Type == sqlite.Blob)), v.Bytes...)
	}
	return append(b, tagNull)
}

// same goes by type and bits, and so tells 1 from 1.0, and 'a' from 'A' under any collation.
func same(a, b *sqlite.Value) bool {
	return a.Type == b.Type && a.Int == b.Int && math.Float64bits(a.Float) == math.Float64bits(b.Float) && bytes.Equal(a.Bytes, b.Bytes)
}

// A decoder adds values to a codec.Decoder. They alias its input.
type decoder struct{ codec.Decoder }

func newDecoder(b []byte) decoder { return decoder{codec.NewDecoder(b)} }

func (d *decoder) signed() int64 {
	u := d.Uint()
	return int64(u>>1) ^ -int64(u&1)
}

func (d *decoder) take(n uint64) []byte {
	rest := d.Rest()
	if n > uint64(len(rest)) || d.Err() != nil {
		d.Fail(codec.ErrMalformed)
		return make([]byte, 8)
	}
	d.Decoder = codec.NewDecoder(rest[n:])
	return rest[:n:n]
}

// values appends count of them. before has the old ones, if these are the new ones of an update.
func (d *decoder) values(values []sqlite.Value, count int, before []sqlite.Value) []sqlite.Value {
	for i := range count {
		var v sqlite.Value
		switch tag := d.Uint(); {
		case tag == tagInteger:
			v = sqlite.Int(d.signed())
		case tag == tagFloat:
			v = sqlite.Value{Type: sqlite.Float, Float: math.Float64frombits(binary.LittleEndian.Uint64(d.take(8)))}
		case tag == tagAsBefore && before != nil:
			v = before[i]
		case tag == tagAsBefore:
			d.Fail(codec.ErrMalformed)
		case tag >= tagContent:
			v = sqlite.Value{Type: sqlite.Text + sqlite.Type((tag-tagContent)&1), Bytes: d.take((tag - tagContent) / 2)}
		}
		values = append(values, v)
	}
	return values
}

// A body is an entry's record with its header decoded.
type body struct {
	event   Event
	flags   uint64
	actor   string
	changes []byte
}

func parseBody(record []byte) (body, error) {
	d := newDecoder(record)
	d.ExpectFormat(format.Feed)
	b := body{event: Event(d.Text()), flags: d.Uint(), actor: d.Text(), changes: d.Rest()}
	return b, damageOf(&d)
}

func damageOf(d *decoder) error {
	if d.Err() != nil {
		return errDamaged
	}
	return nil
}

// eachChange reuses the Change that it gives to visit.
func (b *body) eachChange(shapes map[int64]*Shape, visit func(*Change) error) error {
	var c Change
	var before, after []sqlite.Value
	for d := newDecoder(b.changes); len(d.Rest()) > 0; {
		c = Change{Shape: shapes[-d.Int()], Op: Op(d.Uint())}
		if c.Shape == nil || c.Op < Insert || c.Op > Delete {
			return errDamaged
		}
		if len(c.Key) == 0 {
			c.ID = d.signed()
		}
		if c.Op != Insert {
			before = d.values(before[:0], len(c.Columns), nil)
			c.Old = before
		}
		if c.Op != Delete {
			after = d.values(after[:0], len(c.Columns), c.Old)
			c.New = after
		}
		if err := damageOf(&d); err != nil {
			return err
		} else if err := visit(&c); err != nil {
			return err
		}
	}
	return nil
}

func (s *Shape) encode(withPrimaryKey bool) []byte {
	b := codec.AppendUints(codec.AppendBytes(codec.AppendUints(nil, format.Feed), s.Table), uint64(len(s.Columns)))
	for _, c := range s.Columns {
		b = codec.AppendUints(codec.AppendBytes(b, c.Name), codec.Bit(c.Generated))
	}
	if b = codec.AppendBytes(appendColumns(b, s.Key), s.RowID); withPrimaryKey && len(s.Key) == 0 {
		b = appendColumns(b, s.PrimaryKey)
	}
	return b
}

func appendColumns(b []byte, columns []int) []byte {
	b = codec.AppendUints(b, uint64(len(columns)))
	for _, column := range columns {
		b = codec.AppendUints(b, uint64(column))
	}
	return b
}

// columns returns some of a shape's, and never nil.
func (d *decoder) columns(s *Shape) []int {
	columns := make([]int, d.Count())
	for i := range columns {
		if columns[i] = int(d.Uint()); uint(columns[i]) >= uint(len(s.Columns)) {
			d.Fail(codec.ErrMalformed)
		}
	}
	return columns
}

func parseShape(record []byte) (*Shape, error) {
	d := newDecoder(record)
	d.ExpectFormat(format.Feed)
	s := &Shape{Table: d.Text(), Columns: make([]Column, d.Count())}
	for i := range s.Columns {
		s.Columns[i] = Column{d.Text(), d.Bool()}
	}
	if s.Key, s.RowID = d.columns(s), d.Text(); len(d.Rest()) > 0 {
		s.PrimaryKey = d.columns(s)
	}
	return s, damageOf(&d)
}

func (s *state) encode() sqlite.Value {
	s.Format = format.Feed
	text, _ := json.Marshal(s) // it has nothing that can fail
	return blob(text)
}

func parseState(record []byte) (s state, _ error) {
	if json.Unmarshal(record, &s) != nil || s.Format != format.Feed || len(s.Branches) == 0 {
		return s, errDamaged
	}
	return s, nil
}

func blob(b []byte) sqlite.Value { return sqlite.Value{Type: sqlite.Blob, Bytes: b} }
