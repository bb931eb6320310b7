package feed

import (
	"encoding/base64"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// TimeLayout is that of an entry's time.
const TimeLayout = "2006-01-02T15:04:05.000000Z"

// flushAt bounds what WriteJSON holds, but for one row. An entry can be a hundred times as large in JSON.
const flushAt = 64 << 10

// WriteJSON writes the page of a database with this name, as docs/reference/feed.md describes it.
func (p *Page) WriteJSON(w io.Writer, name string) error {
	b := append(make([]byte, 0, 1<<10), `{"commits":[`...)
	var keysAfter int64 // the last entry that may lack a primary_key
	for i := range p.Entries {
		e := &p.Entries[i]
		b = append(append(separate(b, i), `{"cursor":"`...), e.Cursor.Text(name)...)
		b = e.Time.UTC().AppendFormat(append(b, `","time":"`...), TimeLayout)
		b = appendText(append(b, `","actor":`...), e.actor)
		if e.event != "" {
			b = appendText(append(b, `,"event":`...), string(e.event))
			if b = strconv.AppendBool(append(b, `,"resync":`...), e.flags&flagResync != 0); len(e.changes) > 0 {
				b = append(append(b, `,"tables":`...), e.changes...)
			}
			b = append(b, '}')
			continue
		}
		b = append(b, `,"changes":[`...)
		count := 0
		err := e.eachChange(p.shapes, func(c *Change) (err error) {
			if len(c.Key) == 0 && c.PrimaryKey == nil {
				keysAfter = e.Cursor.Seq
			}
			if b, count = c.appendJSON(separate(b, count)), count+1; len(b) > flushAt {
				_, err = w.Write(b)
				b = b[:0]
			}
			return err
		})
		if err != nil {
			return err
		}
		b = append(b, "]}"...)
	}
	b = append(append(b, `],"next":"`...), p.Next.Text(name)...)
	b = strconv.AppendInt(append(b, `","behind":`...), p.Behind, 10)
	b = strconv.AppendInt(append(b, `,"keys_after":`...), keysAfter, 10)
	if !p.Setting.On {
		b = strconv.AppendInt(append(b, `,"edition":`...), p.Edition, 10)
	}
	_, err := w.Write(append(strconv.AppendBool(append(b, `,"on":`...), p.Setting.On), '}'))
	return err
}

func separate(b []byte, index int) []byte {
	if index > 0 {
		return append(b, ',')
	}
	return b
}

func appendText(b []byte, text string) []byte {
	return hrana.AppendString(b, strings.ToValidUTF8(text, "\uFFFD"))
}

func (c *Change) appendJSON(b []byte) []byte {
	b = appendText(append(b, `{"table":`...), c.Table)
	b = append(append(append(b, `,"op":"`...), c.Op.String()...), `","key":{`...)
	row := c.New
	if c.Op == Delete {
		row = c.Old
	}
	if len(c.Key) == 0 {
		b = appendField(b, c.RowID, &sqlite.Value{Type: sqlite.Integer, Int: c.ID})
	}
	for i, column := range c.Key {
		b = appendField(separate(b, i), c.Columns[column].Name, &row[column])
	}
	if b = append(b, '}'); len(c.PrimaryKey) > 0 {
		b = append(b, `,"primary_key":[`...)
		for i, column := range c.PrimaryKey {
			b = appendText(separate(b, i), c.Columns[column].Name)
		}
		b = append(b, ']')
	}
	b = c.appendRow(append(b, `,"old":`...), c.Old)
	return append(c.appendRow(append(b, `,"new":`...), c.New), '}')
}

func (s *Shape) appendRow(b []byte, row []sqlite.Value) []byte {
	if row == nil {
		return append(b, "null"...)
	}
	b = append(b, '{')
	for i := range row {
		b = appendField(separate(b, i), s.Columns[i].Name, &row[i])
	}
	return append(b, '}')
}

// maxExact is the largest integer that every reader of JSON tells from its neighbours.
const maxExact = 1<<53 - 1

// appendField gives a value that JSON has no exact form for as an object, whose one field names its type.
func appendField(b []byte, name string, v *sqlite.Value) []byte {
	switch b = append(appendText(b, name), ':'); {
	case v.Type == sqlite.Integer && -maxExact <= v.Int && v.Int <= maxExact:
		return strconv.AppendInt(b, v.Int, 10)
	case v.Type == sqlite.Integer:
		return append(strconv.AppendInt(append(b, `{"integer":"`...), v.Int, 10), `"}`...)
	case v.Type == sqlite.Float && math.IsInf(v.Float, 1):
		return append(b, `{"real":"Infinity"}`...)
	case v.Type == sqlite.Float && math.IsInf(v.Float, -1):
		return append(b, `{"real":"-Infinity"}`...)
	case v.Type == sqlite.Float:
		return appendReal(b, v.Float)
	case v.Type == sqlite.Text && utf8.Valid(v.Bytes):
		return hrana.AppendString(b, v.Bytes)
	case v.Type == sqlite.Text:
		return append(base64.StdEncoding.AppendEncode(append(b, `{"text":"`...), v.Bytes), `"}`...)
	case v.Type == sqlite.Blob:
		return append(base64.StdEncoding.AppendEncode(append(b, `{"blob":"`...), v.Bytes), `"}`...)
	}
	return append(b, "null"...)
}

// appendReal writes a point or an exponent, which no integer has.
func appendReal(b []byte, f float64) []byte {
	from, form := len(b), byte('f')
	if size := math.Abs(f); size >= 1e21 || size != 0 && size < 1e-6 {
		form = 'e'
	}
	if b = strconv.AppendFloat(b, f, form, -1, 64); form == 'f' && !slices.Contains(b[from:], '.') {
		b = append(b, ".0"...)
	}
	return b
}
