package sqlite

import (
	"fmt"
	"strings"

	"github.com/flotilla-db/flotilla/internal/sqlite/result"
	"github.com/flotilla-db/flotilla/internal/sqlite/sqltext"
)

// SQLite takes a name in double quotes for a string if no column has it. Here that is an error in the text
// that a client or a new migration sends. SQLite's own switch would break stored views and triggers too, so it
// stays on, and a suspect text is compiled again with its names in backticks. See journal/bugs/misspelled-quoted-column-is-a-string.md.

type quoteGuard struct {
	lenient   bool // the connection only runs stored definitions again
	migrating bool // System access is running a file's own statements
	// dropped has the strings of the table that was last dropped, whose indexes a rebuild then makes again.
	dropped map[string]bool
}

// checkQuotes is for a statement that has just been compiled.
func checkQuotes(c *Conn, sql []byte) error {
	if c.c.took_string == 0 || !c.guard.minds(c.access) {
		return nil
	}
	seen := c.guard.sighting
	defer func() { c.guard.sighting = seen }()
	return refuseString(c, string(sql), c.Schema().Compile)
}

func (g *guard) minds(a Access) bool {
	return !g.off && !g.quotes.lenient && (a != System || g.quotes.migrating)
}

// checkDefinedQuotes comes before a definition runs, whose names SQLite may look up only once it is used.
func (s *Stmt) checkDefinedQuotes() (err error) {
	switch c := s.conn; {
	case !c.guard.minds(c.access):
	case s.dropped != "":
		c.guard.quotes.dropped, err = c.Schema().QuotedStrings(s.dropped)
	case c.guard.quotes.migrating && s.altered == "" && s.alteration == nil: // see migrating.takingStrings
	case s.lateNames != "":
		err = refuseString(c, s.lateNames, c.Schema().TryDefinition)
	}
	return err
}

// refuseString gives try a text in which nothing can be taken for a string, but for those that a table or an
// index has from a stored one, as when Knex rebuilds it.
func refuseString(c *Conn, sql string, try func(sql string) error) (err error) {
	var stored map[string]bool
	w := sqltext.Words(sql)
	inherits := w.Take("CREATE") && !sqltext.HasKeyword(sql, "SELECT") && !w.Take("TRIGGER")
	if inherits {
		if stored, err = c.Schema().QuotedStrings(""); err != nil {
			return err
		}
	}
	strict, names := sqltext.Backticked(sql, func(name string) bool {
		return inherits && (stored[name] || c.guard.quotes.dropped[name])
	})
	if len(names) == 0 {
		return nil
	}
	err = try(strict)
	e, ok := err.(*Error)
	if !ok || e.Code != result.CodeError {
		return err
	}
	if _, name, found := strings.Cut(e.Message, "no such column: "); found && names[name] {
		return &Error{Code: e.Code, Message: fmt.Sprintf("no such column: %.200s; if that is a string, put it in single quotes", name)}
	}
	return nil // any other is the statement's own to meet
}
