// Package dump turns SQL, as sqlite3's .dump, D1's export and Python's iterdump write it, into a SQLite file.
// It runs on the operator's machine, where the statements can reach no file but the one that they make.
package dump

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"database/sql"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"regexp"
	"slices"
	"strings"

	"github.com/mattn/go-sqlite3"

	"github.com/flotilla-db/flotilla/internal/sqlite"
	"github.com/flotilla-db/flotilla/internal/sqlite/pattern"
	"github.com/flotilla-db/flotilla/internal/sqlite/sqltext"
)

// A Dump is SQL that has yet to be read.
type Dump struct {
	text *bufio.Reader
	// crlf says that its lines end as on Windows. Those inside its strings were then converted too.
	crlf      bool
	committed bool // nothing but settings has followed the last COMMIT so far
	// These have names in upper case: of the tables for which it has rows, of those for which it has some without
	// rowids, and of the objects that it drops.
	filled, withoutRowIDs, dropped map[string]bool
	// rowIDsAs has, by such a name, the column under which a table's rows seem to bring their rowids.
	rowIDsAs map[string]string

	// Encoding is that of its statements, after Load.
	Encoding Encoding
}

// Recognize returns nil unless r begins like a dump.
func Recognize(r io.Reader) *Dump {
	const headSize = 256 << 10
	text := bufio.NewReaderSize(Decode(r), headSize)
	const forTheShell = ".dbconfig defensive off" // with which .recover begins
	if start, _ := text.Peek(len(forTheShell)); string(start) == forTheShell {
		text.Discard(len(start))
	}
	head, _ := text.Peek(headSize)
	first := sqlite.Outline(string(head), 1)
	if len(first) == 0 || !slices.Contains([]string{"PRAGMA", "BEGIN", "CREATE", "DROP", "INSERT"}, first[0]) {
		return nil
	}
	return &Dump{
		text: text, crlf: HasCRLF(head), rowIDsAs: map[string]string{},
		filled: map[string]bool{}, withoutRowIDs: map[string]bool{}, dropped: map[string]bool{},
	}
}

// HasCRLF reports whether the lines of a script end as on Windows, by that of its first statement.
func HasCRLF(script []byte) bool {
	_, end := sqlite.Cut(script)
	line, _, _ := bytes.Cut(script[end:], newline)
	return end > 0 && bytes.HasSuffix(line, []byte("\r"))
}

// Queries reports whether an INSERT, a DELETE or a CREATE TABLE reads, updates or returns rows, as none in a dump does.
func Queries(statement string) bool {
	has := func(keyword string) bool { return sqltext.HasKeyword(statement, keyword) }
	switch w := sqltext.Words(statement); {
	case w.Take("INSERT"):
		return has("SELECT") || has("RETURNING") || has("UPDATE")
	case w.Take("DELETE"):
		return has("WHERE") || has("RETURNING")
	default:
		return w.Take("CREATE") && w.Take("TABLE") && has("SELECT")
	}
}

const driverName = "flotilla-dump"

// driver is stock SQLite with the nodes' REGEXP, which a CHECK or an index may need.
var driver = &sqlite3.SQLiteDriver{ConnectHook: func(conn *sqlite3.SQLiteConn) error {
	return conn.RegisterFunc("regexp", func(expr string, value any) (any, error) {
		if blob, ok := value.([]byte); ok && blob == nil {
			return nil, nil // so the driver gives NULL
		} else if ok {
			value = string(blob)
		}
		return pattern.Match(expr, fmt.Sprint(value), func(int64) bool { return true }, func() bool { return false })
	}, true)
}}

func init() { sql.Register(driverName, driver) }

var newline = []byte("\n")

// Why a dump may not be whole.
var (
	ErrNoCommit    = errors.New("it ends without COMMIT, as a dump does that was cut short")
	ErrNoSemicolon = errors.New("its last statement has no semicolon, as in a dump that was cut short")
	ErrRollsBack   = errors.New("it rolls back, as sqlite3's dump of a damaged database does; try its .recover")
)

var errOtherFile = errors.New("it names another file, which an import does not touch; run the script with sqlite3, and import its result")

// EndsInCommit reports, after Load, whether the dump shows that it was not cut between two statements.
func (d *Dump) EndsInCommit() bool { return d.committed }

// Drops reports, after Load, whether the dump drops an object of that name.
func (d *Dump) Drops(name string) bool { return d.dropped[sqltext.Upper(name)] }

// Load runs the dump into a new file. After an error, that file is of no use.
func (d *Dump) Load(ctx context.Context, path string) (err error) {
	if err := sqlite.Initialize(); err != nil {
		return err
	}
	opened, err := driver.Open(path + "?_sync=OFF&_journal=MEMORY&_locking=EXCLUSIVE&_fk=0")
	if err != nil {
		return err
	}
	conn := opened.(*sqlite3.SQLiteConn)
	defer func() { err = errors.Join(err, conn.Close()) }()
	conn.RegisterAuthorizer(func(action int, _, _, _ string) int {
		if action == sqlite3.SQLITE_ATTACH {
			return sqlite3.SQLITE_DENY
		}
		return sqlite3.SQLITE_OK
	})
	lines := &splitter{next: 1}
	statements := bufio.NewScanner(filling{d.text})
	statements.Buffer(nil, math.MaxInt32)
	statements.Split(lines.split)
	for err == nil && statements.Scan() {
		if err = ctx.Err(); err == nil {
			d.Encoding.See(statements.Bytes(), lines.current)
			err = d.run(conn, statements.Text())
		}
	}
	if err = errors.Join(err, statements.Err()); err != nil {
		return fmt.Errorf("line %d: %w", lines.current, err)
	}
	if !conn.AutoCommit() {
		return ErrNoCommit
	}
	if made, err := os.Stat(path); err != nil || made.Size() == 0 {
		return cmp.Or(err, errors.New("it creates nothing; for an empty database, use 'flotilla db create'"))
	}
	return nil
}

// unneeded matches errors about SQLite's own tables that hold none of the data. D1 empties the counters even
// if no table has one, and sqlite_stat4 exists only in some builds.
var unneeded = regexp.MustCompile(`^no such table: sqlite_(sequence|stat4)$`)

// ownTable matches the refusal to create a table that SQLite makes when it needs it. .schema lists those.
var ownTable = regexp.MustCompile(`^object name reserved for internal use: sqlite_(sequence|stat[14])$`)

func (d *Dump) run(conn *sqlite3.SQLiteConn, sql string) error {
	if d.crlf {
		sql = strings.ReplaceAll(sql, "\r\n", "\n")
	}
	switch {
	case strings.ContainsRune(sql, 0):
		return errors.New("it has a NUL byte, so the file is damaged")
	case sqlite.VerbOf([]byte(sql)) == sqlite.Rollback:
		return ErrRollsBack
	case sqlite.Outline(sql, 1)[0] == "ATTACH", sqlite.Outline(sql, 1)[0] == "VACUUM" && sqltext.HasKeyword(sql, "INTO"):
		return errOtherFile
	case sqlite.Outline(sql, 1)[0] == "VACUUM": // it would attach a file, and a new one needs none
		return nil
	case sqlite.Outline(sql, 1)[0] != "PRAGMA":
		d.committed = sqlite.VerbOf([]byte(sql)) == sqlite.Commit
	}
	switch outline := sqlite.Outline(sql, 10); outline[0] {
	case "INSERT", "REPLACE":
		d.noteInsert(sql, outline)
	case "DROP":
		d.dropped[outline[len(outline)-2]] = true // ahead of the semicolon
	}
	_, err := conn.Exec(sql, nil)
	if err == nil || ownTable.MatchString(err.Error()) {
		return nil
	}
	if table := unneeded.FindStringSubmatch(err.Error()); table != nil &&
		(table[1] == "stat4" || sqlite.Outline(sql, 1)[0] == "DELETE") {
		return nil
	}
	return err
}

// A splitter finds statements, and counts lines.
type splitter struct{ current, next int }

func (s *splitter) split(text []byte, atEOF bool) (advance int, statement []byte, _ error) {
	start, end := sqlite.Cut(text)
	s.current = s.next + bytes.Count(text[:start], newline)
	if end > 0 {
		s.next += bytes.Count(text[:end], newline)
		return end, text[start:end], nil
	}
	if atEOF && start < len(text) {
		return 0, nil, ErrNoSemicolon
	}
	return 0, nil, nil
}

// filling reads all that it is asked for. A long statement is scanned anew after each read, so small ones
// would take quadratic time.
type filling struct{ io.Reader }

func (f filling) Read(p []byte) (int, error) {
	n, err := io.ReadFull(f.Reader, p)
	if err == io.ErrUnexpectedEOF {
		err = io.EOF
	}
	return n, err
}
