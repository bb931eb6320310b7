package consumers

import (
	"cmp"
	"database/sql/driver"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strconv"
	"time"

	"github.com/go-faster/jx"

	"github.com/flotilla-db/flotilla/internal/database/feed"
)

// A page is an answer of GET /db/NAME/changes.
type page struct {
	*spool
	commits []commit
	next    string
	behind  int64
	on      bool
	edition *int64 // only if the feed is off, and not from a node of release 0.2
}

// A commit has changes, unless it is an event.
type commit struct {
	cursor string
	time   time.Time
	event  feed.Event
	resync bool
	// altered is not nil if the event says all that it has done to tables.
	altered []alteration

	// Its JSON is part of a spool. changes is nil unless they have been parsed.
	spool *spool
	span
	changes []change
}

// An alteration has no columns if it drops its table.
type alteration struct {
	table   string
	columns []alteredColumn
}

// An alteredColumn has the values of the one that it was, if it is kept, and otherwise one value in all rows.
type alteredColumn struct {
	column
	was   string
	kept  bool
	value driver.Value
}

// A change has no columns if it deletes its row.
type change struct {
	table   string
	inserts bool
	key     driver.Value
	columns string // see joinNames
	values  []driver.Value
}

// A parser shares the texts that most changes repeat.
type parser struct {
	withoutValues bool
	texts         map[string]string
	names         []byte
	key           []driver.Value
}

func parsePage(s *spool) (*page, error) {
	var o outliner
	var outline struct {
		Commits []uint
		Next    string
		Behind  int64
		On      bool
		Edition *int64
	}
	_, err := io.Copy(&o, s.reader(span{0, s.size}))
	if err == nil {
		err = json.Unmarshal(o.outline, &outline)
	}
	p := &page{s, make([]commit, len(outline.Commits)), outline.Next, outline.Behind, outline.On, outline.Edition}
	r := parser{texts: map[string]string{}}
	for i := 0; i < len(p.commits) && err == nil; i++ {
		if outline.Commits[i] >= uint(len(o.commits)) {
			err = errors.New("a commit is no object")
		} else {
			p.commits[i], err = r.commit(s, o.commits[outline.Commits[i]])
		}
	}
	if err == nil && p.next == "" {
		err = errors.New("it has no cursor")
	}
	if err != nil {
		return nil, fmt.Errorf("the answer is not a page of the feed: %w", err)
	}
	return p, nil
}

// errEnough ends the parsing of a commit ahead of its changes.
var errEnough = errors.New("the rest is not needed")

func (r *parser) commit(s *spool, at span) (commit, error) {
	c := commit{spool: s, span: at}
	err := s.decoder(at).ObjBytes(func(d *jx.Decoder, field []byte) (err error) {
		var text string
		switch name := string(field); {
		case name == "cursor":
			c.cursor, err = d.Str()
		case name == "time":
			if text, err = d.Str(); err == nil {
				c.time, err = time.Parse(time.RFC3339, text)
			}
		case name == "event":
			text, err = d.Str()
			c.event = feed.Event(text)
		case name == "resync":
			c.resync, err = d.Bool()
		case name == "changes" && s.parsesChanges && s.file == nil:
			err = r.changes(d, func(change *change) error {
				c.changes = append(c.changes, *change)
				return nil
			})
		case name == "changes" && c.cursor != "" && !c.time.IsZero():
			err = errEnough
		case name == "tables":
			c.altered = []alteration{}
			err = d.Arr(func(d *jx.Decoder) error {
				a, err := parseAlteration(d)
				c.altered = append(c.altered, a)
				return err
			})
		default:
			err = d.Skip()
		}
		return err
	})
	if errors.Is(err, errEnough) {
		err = nil
	}
	return c, err
}

func (r *parser) changes(d *jx.Decoder, visit func(*change) error) error {
	return d.Arr(func(d *jx.Decoder) error {
		c, err := r.change(d)
		if err != nil {
			return err
		}
		return visit(&c)
	})
}

// eachChange may leave out the columns and values, unless they are wanted.
func (c *commit) eachChange(withValues bool, visit func(*change) error) (failed error) {
	if c.changes != nil || c.event != "" {
		for i := 0; i < len(c.changes) && failed == nil; i++ {
			failed = visit(&c.changes[i])
		}
		return failed
	}
	r := parser{withoutValues: !withValues, texts: map[string]string{}}
	err := c.spool.decoder(c.span).ObjBytes(func(d *jx.Decoder, field []byte) error {
		if string(field) != "changes" {
			return d.Skip()
		}
		return r.changes(d, func(c *change) error {
			failed = visit(c)
			return failed
		})
	})
	return cmp.Or(failed, err)
}

func parseAlteration(d *jx.Decoder) (a alteration, _ error) {
	err := d.Obj(func(d *jx.Decoder, field string) (err error) {
		switch field {
		case "table":
			a.table, err = d.Str()
		case "columns":
			err = d.Arr(func(d *jx.Decoder) error {
				a.columns = append(a.columns, alteredColumn{})
				return d.Obj(a.columns[len(a.columns)-1].parse)
			})
		default:
			err = d.Skip()
		}
		return err
	})
	return a, err
}

func (c *alteredColumn) parse(d *jx.Decoder, field string) (err error) {
	switch field {
	case "name":
		c.Name, err = d.Str()
	case "type":
		c.Declared, err = d.Str()
	case "collation":
		c.Collation, err = d.Str()
	case "was":
		c.kept = true
		c.was, err = d.Str()
	case "value":
		c.value, err = parseValue(d)
	default:
		err = d.Skip()
	}
	return err
}

func (r *parser) intern(text []byte) string {
	shared, known := r.texts[string(text)]
	if !known {
		shared = string(text)
		r.texts[shared] = shared
	}
	return shared
}

func (r *parser) change(d *jx.Decoder) (c change, _ error) {
	err := d.ObjBytes(func(d *jx.Decoder, field []byte) (err error) {
		switch name := string(field); {
		case name == "table":
			var table []byte
			table, err = d.StrBytes()
			c.table = r.intern(table)
		case name == "op":
			var op []byte
			op, err = d.StrBytes()
			c.inserts = string(op) == feed.Insert.String()
		case name == "key":
			r.key, err = r.row(d, r.key[:0])
			c.key = keyOf(r.key)
		case name == "new" && d.Next() != jx.Null && !r.withoutValues:
			c.values, err = r.row(d, make([]driver.Value, 0, 8))
			c.columns = r.intern(r.names)
		default:
			err = d.Skip()
		}
		return err
	})
	return c, err
}

// row appends an object's values, and leaves their names in r.names.
func (r *parser) row(d *jx.Decoder, values []driver.Value) ([]driver.Value, error) {
	r.names = r.names[:0]
	err := d.ObjBytes(func(d *jx.Decoder, name []byte) error {
		r.names = append(append(r.names, name...), 0)
		v, err := parseValue(d)
		values = append(values, v)
		return err
	})
	return values, err
}

func parseValue(d *jx.Decoder) (v driver.Value, _ error) {
	switch d.Next() {
	case jx.String:
		return d.Str()
	case jx.Number:
		n, err := d.Num()
		if err != nil {
			return nil, err
		} else if integer, err := strconv.ParseInt(string(n), 10, 64); err == nil {
			return integer, nil
		}
		return strconv.ParseFloat(string(n), 64)
	case jx.Object:
		err := d.Obj(func(d *jx.Decoder, kind string) error {
			text, err := d.Str()
			if err == nil {
				v, err = parseTyped(kind, text)
			}
			return err
		})
		return v, err
	}
	return nil, d.Null()
}

func parseTyped(kind, text string) (driver.Value, error) {
	switch kind {
	case "integer":
		return strconv.ParseInt(text, 10, 64)
	case "real":
		return strconv.ParseFloat(text, 64)
	case "blob":
		return base64.StdEncoding.DecodeString(text)
	case "text":
		bytes, err := base64.StdEncoding.DecodeString(text)
		return string(bytes), err
	}
	return nil, fmt.Errorf("a value has the unknown type %.20q", kind)
}

// keyOf makes one value of a row's key: itself, or a text with the type and value of each part.
func keyOf(parts []driver.Value) driver.Value {
	if len(parts) == 1 {
		return parts[0]
	}
	var text []byte
	for _, part := range parts {
		text = fmt.Appendf(text, "%T:%#[1]v ", part)
	}
	return string(text)
}
