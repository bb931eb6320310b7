package feed

import (
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/flotilla-db/flotilla/internal/hrana"
)

// Reading is the text that a call has in the place of an [Order], to read the table.
const Reading = "read"

// A page has up to MaxLimit entries, and takes no further one once it has pageBytes. One that is larger than that comes alone.
const (
	DefaultLimit = 1000
	MaxLimit     = 10_000
	pageBytes    = 256 << 10
)

const (
	readFixed = "SELECT id, record FROM " + TableName + " WHERE id <= 0"
	// readAnchor gives the last entry that is neither after a position, nor later.
	readAnchor = "SELECT id, at FROM " + TableName + " WHERE id > 0 AND id <= ?1 AND at <= ?2 ORDER BY id DESC LIMIT 1"
	readLast   = "SELECT id, at FROM " + TableName + " WHERE id > 0 ORDER BY id DESC LIMIT 1 OFFSET ?"
	// readPage gives a large entry's size in the place of its record, unless it comes first and there is room for it.
	readPage = "SELECT id, at, iif(length(record) <= ?3 OR length(record) <= ?4 AND id = ?1 + 1, record, length(record)) FROM " + TableName +
		" WHERE id > ?1 AND id < coalesce((" + readBeyondPage + "), ?1 + ?2 + 1) ORDER BY id"
	readBeyondPage = "SELECT id FROM " + TableName + " WHERE id > ?1 AND id <= ?1 + ?2 AND " +
		"offset > ?3 + (SELECT offset FROM " + TableName + " WHERE id = ?1 + 1) ORDER BY id LIMIT 1"
	// readExpired gives the last of the expired entries that follow one, as far as it looks.
	readExpired = "SELECT id, at FROM " + TableName + " WHERE id > ?1 AND at < ?3 AND id < coalesce((SELECT id FROM " + TableName +
		" WHERE id > ?1 AND id <= ?1 + ?2 AND at BETWEEN ?3 AND ?4 ORDER BY id LIMIT 1), ?1 + ?2 + 1) ORDER BY id DESC LIMIT 1"
)

// A read passes over expiredBatch entries with each call, and after skipTime answers with how far it has got.
const (
	expiredBatch = 10_000
	skipTime     = 3 * time.Second
)

// A Source is a database as a reader has found it.
type Source struct {
	Group uint64
	Fleet Setting
	Now   time.Time
	// Room is the size of the large entry for which the reader has the memory.
	Room int64
	// Query runs statements in one call, whose order is Reading.
	Query func(...hrana.Statement) ([]hrana.Result, error)
}

// ErrLags asks for an [Order], and then another read. Without that, an idle database would not tell of a new setting or a rescue.
var ErrLags = errors.New("the feed has yet to catch up")

// A LargeError asks for another read, of a Source with the Room for so many bytes.
type LargeError struct{ Size int64 }

func (LargeError) Error() string { return "the next entry is a large one" }

// An Entry is a commit or an event.
type Entry struct {
	Cursor Cursor // that follows it
	Time   time.Time
	body
}

// A Page is some entries, in order and with none left out.
type Page struct {
	Entries []Entry
	Next    Cursor
	// Behind is how many more there were.
	Behind  int64
	Setting Setting
	// Edition is that of the setting for all, as its Source knew it.
	Edition int64

	shapes map[int64]*Shape
}

// notice adds an event that is in no table, and has the reader go on from somewhere else.
func (p *Page) notice(e Event, now time.Time, from Cursor) {
	p.Entries, p.Next = append(p.Entries, Entry{from, now, body{event: e, flags: flagResync}}), from
}

// OfDeleted returns the page of a name that has no database. If that is undeleted, its reader goes on where it was.
func OfDeleted(after Cursor, now time.Time) (p Page) {
	if p.Next = after; !after.deleted {
		after.deleted = true
		p.notice(Deleted, now, after)
	}
	return p
}

// A view is what one call has seen of the table.
type view struct {
	state
	shapes       map[int64]*Shape
	anchor, last position
	rows         [][]hrana.Value
}

func isMissing(err error) bool {
	e, ok := errors.AsType[*hrana.Error](err)
	return ok && strings.Contains(e.Message, "no such table: "+TableName)
}

// look takes a database without the table for one whose feed has no entry.
func (s Source) look(after position, limit, skipLast int) (v view, _ error) {
	results, err := s.Query(hrana.SQL(readFixed), hrana.SQL(readAnchor, after.Seq, after.At), hrana.SQL(readLast, skipLast),
		hrana.SQL(readPage, after.Seq, limit, pageBytes, s.Room))
	if isMissing(err) {
		v.Branches = []branch{{Group: s.Group}}
	} else if err != nil {
		return v, err
	} else if err := v.parse(results); err != nil {
		return v, err
	}
	want := v.wanted(s.Fleet)
	if v.goesOnAs(want) { // which then takes no write, and so works on a full disk
		v.Setting = want
	}
	if v.lags(want, s.Group) {
		return v, ErrLags
	}
	return v, nil
}

func (v *view) parse(results []hrana.Result) (err error) {
	v.shapes = map[int64]*Shape{}
	for _, row := range results[0].Rows {
		if row[0].Int == 0 {
			v.state, err = parseState(row[1].Bytes)
		} else {
			v.shapes[row[0].Int], err = parseShape(row[1].Bytes)
		}
		if err != nil {
			return err
		}
	}
	if len(v.Branches) == 0 {
		return errDamaged
	}
	positionIn := func(r hrana.Result) position {
		if len(r.Rows) == 0 {
			return v.Trimmed
		}
		return position{r.Rows[0][0].Int, r.Rows[0][1].Int}
	}
	v.anchor, v.last, v.rows = positionIn(results[1]), positionIn(results[2]), results[3].Rows
	return nil
}

// Last returns the cursor that so many entries follow, or as many as there are.
func (s Source) Last(entries int) (Cursor, error) {
	v, err := s.look(position{}, 0, entries)
	if err != nil {
		return Cursor{}, err
	}
	return v.cursorAt(v.last), nil
}

// Read returns up to limit entries after a cursor.
func (s Source) Read(after Cursor, limit int) (p Page, _ error) {
	p.Next, p.Edition = after, s.Fleet.Edition
	for began := time.Now(); ; {
		v, err := s.look(p.Next.position, limit, 0)
		if err != nil {
			return Page{}, err
		}
		p.Setting, p.shapes = v.Setting, v.shapes
		if event, from, found := v.locate(p.Next); !found {
			p.skip(event, s.Now, v.cursorAt(from))
			continue
		} else if len(p.Entries) == 1 && p.Entries[0].event == Rewound && after.Seq == p.Next.Seq+1 && v.beginsWithRenewed() {
			p.Entries = nil
		}
		rows := v.rows
		if through, err := s.lastExpired(&v); err != nil {
			return Page{}, err
		} else if through.Seq > 0 {
			if p.skip(Trimmed, s.Now, v.cursorAt(through)); time.Since(began) < skipTime {
				continue
			}
			rows = nil
		}
		for _, row := range rows[:min(len(rows), max(limit-len(p.Entries), 0))] {
			if isLarge := row[2].Type == hrana.Integer; isLarge && len(p.Entries) > 0 {
				break
			} else if isLarge {
				return Page{}, LargeError{row[2].Int}
			}
			e := Entry{Cursor: v.cursorAt(position{row[0].Int, row[1].Int}), Time: time.UnixMicro(row[1].Int)}
			if e.body, err = parseBody(row[2].Bytes); err != nil || e.Cursor.Seq != p.Next.Seq+1 {
				return Page{}, errDamaged
			}
			p.Entries, p.Next = append(p.Entries, e), e.Cursor
		}
		p.Next, p.Behind = v.cursorAt(p.Next.position), v.last.Seq-p.Next.Seq
		return p, nil
	}
}

// skip moves on to a cursor, and says why unless there is no event.
func (p *Page) skip(e Event, now time.Time, to Cursor) {
	switch last := len(p.Entries) - 1; {
	case last >= 0 && p.Entries[last].event == e:
		p.Entries[last].Cursor, p.Next = to, to
	case e == "":
		p.Next = to
	default:
		p.notice(e, now, to)
	}
}

// locate reports whether the entries that follow a cursor are there. Otherwise it says what has happened, and where to go on.
// There is no event if the entry that follows there says it.
func (v *view) locate(c Cursor) (_ Event, from position, found bool) {
	branch := slices.IndexFunc(v.Branches, func(b branch) bool { return b.Group == c.Group })
	foreign := branch < 0 && c.Group != 0
	switch {
	case c.position == v.anchor && (c.Seq > 0 || !foreign):
		return "", from, true
	case foreign:
		return Replaced, position{}, false
	case branch >= 0 && branch < len(v.Branches)-1 && c.Seq > v.Branches[branch+1].After.Seq:
		return "", v.Branches[branch+1].After, false
	case c.Seq < v.Trimmed.Seq:
		return Trimmed, v.Trimmed, false
	}
	return Rewound, v.anchor, false
}

func (v *view) beginsWithRenewed() bool {
	if len(v.rows) == 0 {
		return false
	}
	b, err := parseBody(v.rows[0][2].Bytes)
	return err == nil && b.flags&flagRenewed != 0
}

// lastExpired returns the position to which a reader must skip from the start of the view's rows, or zero.
func (s Source) lastExpired(v *view) (position, error) {
	count := v.countExpired(s.Now)
	if count == 0 {
		return position{}, nil
	}
	through, now := position{v.rows[count-1][0].Int, v.rows[count-1][1].Int}, s.Now.UnixMicro()
	if v.rows[len(v.rows)-1][0].Int == v.last.Seq {
		return through, nil
	}
	results, err := s.Query(hrana.SQL(readExpired, through.Seq, expiredBatch, now-v.Keep.Microseconds(), now+maxSkew.Microseconds()))
	if err == nil && len(results[0].Rows) > 0 {
		through = position{results[0].Rows[0][0].Int, results[0].Rows[0][1].Int}
	}
	return through, err
}

// countExpired returns how many of the first rows are past their time, though no write has come to trim them.
// Events have no rows to hide, so those at the end are not counted.
func (v *view) countExpired(now time.Time) (count int) {
	for i, row := range v.rows {
		if isMisdated(row[1].Int, now.UnixMicro()) {
			continue
		} else if row[1].Int >= now.UnixMicro()-v.Keep.Microseconds() {
			break
		} else if b, _ := parseBody(row[2].Bytes); b.event == "" {
			count = i + 1
		}
	}
	return count
}
