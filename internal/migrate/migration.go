package migrate

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/flotilla-db/flotilla/internal/cluster"
	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/internal/sqlite"
	"github.com/flotilla-db/flotilla/internal/sqlite/sqltext"
)

// maxSQL bounds a migration, which travels to every database.
const maxSQL = 512 << 10

var (
	validName     = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_.-]{0,127}$`)
	validChecksum = regexp.MustCompile(`^[0-9a-f]{64}$`)

	// These match sqlite.Outline.
	controlsTransaction = regexp.MustCompile(`^(BEGIN|COMMIT|END|ROLLBACK|VACUUM)\b`)
	begins              = regexp.MustCompile(`^BEGIN( DEFERRED| IMMEDIATE| EXCLUSIVE)?( TRANSACTION)?( ;)?$`)
	commits             = regexp.MustCompile(`^(COMMIT|END)( TRANSACTION)?( ;)?$`)
	setsForeignKeys     = regexp.MustCompile(`^(EXPLAIN .*)?PRAGMA (.* \. )?FOREIGN_KEYS [=(]`)
	plainSetting        = regexp.MustCompile(
		`^PRAGMA (?:MAIN \. )?FOREIGN_KEYS (?:= (\w+)|\( (\w+) \))(?: ;)?$`)
	renamesTable = regexp.MustCompile(`^ALTER TABLE .* RENAME TO\b`)
	altersColumn = regexp.MustCompile(`^ALTER TABLE .* ALTER .* TO\b`)
	changesRows  = regexp.MustCompile(`^(INSERT|REPLACE|UPDATE|DELETE|WITH)\b`)
	dropsKey     = regexp.MustCompile(`^DROP (TABLE|INDEX)\b`)
)

// A Migration is a named change to every database.
type Migration struct {
	Name string `json:"name"`
	SQL  string `json:"sql"`
}

// Check reports, as cluster.ErrInvalid, why m could never be applied as it is written.
func (m Migration) Check() error { return m.read(parseNew).check() }

// Blank reports whether the file lacks even a comment.
func (m Migration) Blank() bool {
	return strings.TrimSpace(strings.TrimPrefix(m.SQL, byteOrderMark)) == ""
}

func (m Migration) checksum() string { return fmt.Sprintf("%x", sha256.Sum256([]byte(m.SQL))) }

const byteOrderMark = "\uFEFF"

// spellings returns the checksums that the file has as other editors and checkouts save it: with LF
// or CRLF, and with or without a byte order mark. It also has those from before it got a noUndoMark. The first is its own.
func (m Migration) spellings() []string {
	sums := []string{m.checksum()}
	unix := strings.ReplaceAll(strings.TrimPrefix(m.SQL, byteOrderMark), "\r\n", "\n")
	for _, unix := range slices.Compact([]string{unix, noUndoLine.ReplaceAllString(unix, "")}) {
		for _, sql := range []string{unix, strings.ReplaceAll(unix, "\n", "\r\n")} {
			sums = append(sums, Migration{SQL: sql}.checksum(), Migration{SQL: byteOrderMark + sql}.checksum())
		}
	}
	return sums
}

// A script is a Migration that is ready to run.
type script struct {
	name        string
	checksum    string
	spellings   []string // see Migration.spellings
	body        sqlite.Migration
	earlier     earlierBody       // in its place, if the cluster has accepted it under the earlier rules
	first       []hrana.Statement // what must run ahead of it in one database
	hasPragma   bool              // among its statements
	vacuums     bool              // and does nothing else
	follows     string            // see followsMark
	needsFourth bool              // a node that cannot serve format.Fourth would take it for invalid
	invalid     error             // why no further database may get it
	// copied says that it is from a shard's copy, which then also says whether it may run.
	copied bool
}

// is reports whether a checksum is that of this file, however it was saved.
func (s script) is(checksum string) bool { return slices.Contains(s.spellings, checksum) }

// statements returns those that it runs, under either rules.
func (s script) statements() []string {
	all := slices.Clone(s.earlier.statements)
	for _, step := range s.body.Steps {
		all = append(all, step.SQL)
	}
	return all
}

func (s script) check() error {
	if s.invalid != nil {
		return fmt.Errorf("%w migration %q: %v", cluster.ErrInvalid, s.name, s.invalid)
	}
	return nil
}

// rulesMark stands ahead of the stored SQL of each migration that was accepted under today's rules. No file
// can begin with it.
const rulesMark = "-- +migrate flotilla rules 3\n"

// stored reads a migration as the catalog keeps it, with the meaning that it had when it was accepted.
func stored(name, text string) script {
	if sql, marked := strings.CutPrefix(text, rulesMark); marked {
		return Migration{name, sql}.read(parse)
	}
	return Migration{name, text}.read(parseEarlier)
}

// read gives a script even for a file that the rules refuse: the databases that have had it must still
// get those that follow.
func (m Migration) read(rules func(*script, Migration) error) (s script) {
	sums := m.spellings()
	s = script{name: m.Name, checksum: sums[0], spellings: sums, follows: followed(m.SQL)}
	defer func() { // every node parses it, so a panic would end them all
		if cause := recover(); cause != nil {
			s.invalid = fmt.Errorf("a bug in Flotilla keeps it from being read: %v", cause)
		}
	}()
	if s.invalid = m.checkText(); s.invalid == nil {
		s.invalid = rules(&s, m)
	}
	return s
}

func (m Migration) checkText() error {
	switch {
	case !validName.MatchString(m.Name):
		return errors.New("a name is up to 128 letters, digits, '_', '.' and '-'")
	case len(m.SQL) > maxSQL:
		return fmt.Errorf("it is longer than %d bytes", maxSQL)
	}
	for i, line := range strings.Split(m.SQL, "\n") {
		if !utf8.ValidString(line) || strings.ContainsRune(line, 0) {
			return fmt.Errorf("line %d is not UTF-8 text, or has a NUL byte; save the file as UTF-8, or retype that line", i+1)
		}
	}
	return nil
}

var (
	errNoStatement = errors.New("it holds no statement")
	placeholder    = regexp.MustCompile(`\$\{[^}\n]+\}`)
)

// parseNew is parse for a file that has yet to be accepted.
func parseNew(s *script, m Migration) error {
	return cmp.Or(m.checkNoUndoHalf(), parse(s, m))
}

// parse has today's rules: see journal/decisions/migration-rules.md.
func parse(s *script, m Migration) error {
	if at := placeholder.FindStringIndex(m.SQL); at != nil && styleOf(m.Name) == flywayStyle {
		return fmt.Errorf("line %d: Flyway would fill in %.60s; write its value instead",
			1+strings.Count(m.SQL[:at[0]], "\n"), m.SQL[at[0]:at[1]])
	}
	file, err := readMarks(m.SQL)
	if err != nil {
		return err
	}
	statements, err := file.statementsIn(anyTransactions)
	if err != nil {
		return err
	}
	earlier, err := file.statements()
	hasScratch := makeScratchOrdinary(statements)
	s.needsFourth = err != nil || len(earlier) != len(statements) || hasScratch ||
		slices.ContainsFunc(statements, func(s statement) bool { return slices.ContainsFunc(s.comments, comment.speaksOfUndoing) })
	if s.vacuums = len(statements) == 1 && isVacuum(statements[0].sql); s.vacuums {
		return nil
	}
	if err := checkNotUndone(statements); err != nil {
		return err
	}
	var open savepoints
	actions := sqlite.RefuseActions
	drops := classifyDrops(statements)
	for i, next := range statements {
		err := next.check()
		if err == nil && setsForeignKeys.MatchString(next.outline) {
			var on bool
			on, err = open.setting(next.outline)
			// golang-migrate puts each file into a transaction.
			actions = afterPragma(actions, on, next.inTransaction || styleOf(m.Name) == upDownStyle)
		} else if actions == sqlite.RunActions && drops[i] == refilledDelete {
			s.add(next, sqlite.RefuseActions, false) // a rebuild under an ON out of habit
		} else {
			open.follow(next.sql)
			s.add(next, actions, file.byTool)
		}
		if err != nil {
			return fmt.Errorf("line %d: %w", next.line, err)
		}
	}
	if len(s.body.Steps) == 0 && !file.byTool && !strings.Contains(m.SQL, prismaEmpty) {
		s.needsFourth = true
	}
	return nil
}

// afterPragma returns what a file asks for once it has set foreign keys. An ON that SQLite would
// ignore under the file's own tool asks for nothing, and only ends an OFF.
func afterPragma(before sqlite.Actions, on, ignored bool) sqlite.Actions {
	switch {
	case !on:
		return sqlite.SkipActions
	case ignored && before != sqlite.RunActions:
		return sqlite.RefuseActions
	}
	return sqlite.RunActions
}

// add appends a statement, given what its file has asked for so far. The tools that leave marks
// run without foreign keys, unless they are set up otherwise.
func (s *script) add(next statement, actions sqlite.Actions, byTool bool) {
	step := sqlite.Step{SQL: next.sql, Line: next.line, Actions: sqlite.SkipActions}
	unenforced := actions == sqlite.SkipActions || actions == sqlite.RefuseActions && byTool
	switch {
	case changesRows.MatchString(next.outline):
		// A rebuild may copy children ahead of their parents, or old orphans.
		step.Actions, step.Defers = actions, unenforced || onlyInserts(next.sql)
	case renamesTable.MatchString(next.outline) && !unenforced:
		step.Actions = sqlite.RunActions // under legacy_alter_table, references follow a table only so
	}
	s.body.Steps = append(s.body.Steps, step)
	s.hasPragma = s.hasPragma || strings.HasPrefix(next.outline, "PRAGMA")
	s.body.ChecksKeys = s.body.ChecksKeys || changesRows.MatchString(next.outline) ||
		dropsKey.MatchString(next.outline) || renamesTable.MatchString(next.outline) || altersColumn.MatchString(next.outline) ||
		strings.HasPrefix(next.outline, "ALTER") && sqltext.HasKeyword(next.sql, "REFERENCES")
}

// onlyInserts reports a statement that by its own words replaces and updates no row.
func onlyInserts(statement string) bool {
	words := sqlite.Outline(statement, math.MaxInt)
	return starts(words, "INSERT") && !starts(words, "INSERT", "OR", "REPLACE") &&
		!slices.Contains(words, "UPDATE")
}

func starts(words []string, prefix ...string) bool {
	return slices.Equal(words[:min(len(words), len(prefix))], prefix)
}
