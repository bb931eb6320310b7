package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
)

// books is what a database holds beyond its seed. The queries that fetch it are sequential
// scans in plain SQL, each packing its rows into one string.
type books struct {
	balances Balances
	entries  []entry // by id
}

type entry struct {
	id        int64
	ref, memo string
	lines     [2]line // the debit first
	count     int     // of lines found
}

type line struct{ account, amount int64 }

const (
	// One statement, so one snapshot: a posting of unknown outcome may still be on its way.
	closingSQL = `SELECT (SELECT max(id) FROM entries) || ',' || (SELECT max(id) FROM lines)
		|| ',' || group_concat(id || ',' || balance, ',') FROM accounts`
	seedSQL = `SELECT count(*) || ',' || coalesce(sum(account_id * amount), 0) FROM lines
		WHERE id > %d AND id <= %d`

	entriesSQL = `SELECT group_concat(id || ',' || ref || ',' || memo, ',') FROM entries`
	linesSQL   = `SELECT group_concat(entry_id || ',' || account_id || ',' || amount, ',')
		FROM lines`

	rowsPerQuery = 10_000
	// rowsPerSum keeps a large firm on a slow disk within the server's time limit for a call.
	rowsPerSum = 200_000
)

func fetchBooks(query Query, seeded int) (*books, error) {
	if err := checkSeed(query, seeded); err != nil {
		return nil, err
	}
	text, err := query(closingSQL)
	if err != nil {
		return nil, err
	}
	b, f := new(books), &fields{rest: text}
	lastEntry, lastLine := f.number(), f.number()
	for range Accounts {
		id := f.account()
		b.balances[id] = f.number()
	}
	if f.err != nil {
		return nil, f.err
	}
	err = scan(query, entriesSQL, int64(seeded), lastEntry, func(f *fields) {
		b.entries = append(b.entries, entry{id: f.number(), ref: f.text(), memo: f.text()})
	})
	if err != nil {
		return nil, err
	}
	slices.SortFunc(b.entries, func(x, y entry) int { return cmp.Compare(x.id, y.id) })
	return b, scan(query, linesSQL, 2*int64(seeded), lastLine, b.addLine)
}

// checkSeed checks that the lines from before the run still explain the opening balances.
func checkSeed(query Query, seeded int) error {
	var sum int64
	for id, balance := range Opening(seeded) {
		sum += int64(id) * balance
	}
	last := 2 * int64(seeded)
	var lines, found int64
	for after := int64(-math.MaxInt64); after < last; {
		upTo := min(last, max(after, 0)+rowsPerSum)
		text, err := query(fmt.Sprintf(seedSQL, after, upTo))
		if err != nil {
			return err
		}
		f := &fields{rest: text}
		lines, found, after = lines+f.number(), found+f.number(), upTo
		if f.err != nil {
			return f.err
		}
	}
	if lines != last || found != sum {
		return errors.New("the seeded lines changed, or the database was seeded at another size")
	}
	return nil
}

func (b *books) addLine(f *fields) {
	id, l := f.number(), line{f.account(), f.number()}
	i, found := slices.BinarySearchFunc(b.entries, id, func(e entry, id int64) int {
		return cmp.Compare(e.id, id)
	})
	if !found {
		f.err = fmt.Errorf("a line belongs to entry %d, which is missing", id)
		return
	}
	e := &b.entries[i]
	e.count++
	if l.amount > 0 {
		e.lines[0] = l
	} else {
		e.lines[1] = l
	}
}

// scan calls row for each row whose id is in (after, last].
func scan(query Query, sql string, after, last int64, row func(*fields)) error {
	for ; after < last; after += rowsPerQuery {
		upTo := min(last, after+rowsPerQuery)
		text, err := query(fmt.Sprintf("%s WHERE id > %d AND id <= %d", sql, after, upTo))
		f := &fields{rest: text, err: err}
		for f.rest != "" && f.err == nil {
			row(f)
		}
		if f.err != nil {
			return f.err
		}
	}
	return nil
}

// fields reads comma-separated values and remembers whether one was malformed.
type fields struct {
	rest string
	err  error
}

func (f *fields) text() (s string) {
	s, f.rest, _ = strings.Cut(f.rest, ",")
	return s
}

func (f *fields) number() int64 {
	n, err := strconv.ParseInt(f.text(), 10, 64)
	if err != nil {
		f.err = fmt.Errorf("a stored value is malformed: %w", err)
	}
	return n
}

func (f *fields) account() int64 {
	id := f.number()
	if id < 1 || id > Accounts {
		f.err = cmp.Or(f.err, fmt.Errorf("there is no account %d", id))
		return 0
	}
	return id
}
