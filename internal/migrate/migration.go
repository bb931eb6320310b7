package migrate

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/flotilla-db/flotilla/internal/cluster"
	"github.com/flotilla-db/flotilla/internal/sqlite"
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
	changesNoRow = regexp.MustCompile(`^(CREATE|ALTER|DROP (INDEX|VIEW|TRIGGER)|SELECT|PRAGMA|` +
		`ANALYZE|REINDEX|SAVEPOINT|RELEASE|ROLLBACK)\b`)
)

// A Migration is a named change to every database.
type Migration struct {
	Name string `json:"name"`
	SQL  string `json:"sql"`
}

// Check reports, as cluster.ErrInvalid, why m could never be applied as it is written.
func (m Migration) Check() error {
	_, err := m.parse()
	return err
}

func (m Migration) checksum() string { return fmt.Sprintf("%x", sha256.Sum256([]byte(m.SQL))) }

const byteOrderMark = "\uFEFF"

// spellings returns the checksums that the file has as other editors and checkouts save it: with LF
// or CRLF, and with or without a byte order mark. The first is its own.
func (m Migration) spellings() []string {
	sums := []string{m.checksum()}
	unix := strings.ReplaceAll(strings.TrimPrefix(m.SQL, byteOrderMark), "\r\n", "\n")
	for _, sql := range []string{unix, strings.ReplaceAll(unix, "\n", "\r\n")} {
		sums = append(sums,
			Migration{SQL: sql}.checksum(), Migration{SQL: byteOrderMark + sql}.checksum())
	}
	return sums
}

// enforcement is how foreign keys must be set for some statements to do what they say. SQLite
// ignores that setting inside a transaction, so it is made once, ahead of all of them.
type enforcement int

const (
	eitherWay enforcement = iota
	keysOn
	// keysOnGuarded is keysOn for a DROP TABLE that must not cascade.
	keysOnGuarded
	// keysOnByChoice is keysOn for a DROP TABLE after the file's own PRAGMA. Only then does a node
	// let the drop cascade.
	keysOnByChoice
	keysOff
)

// and returns what statements that need e and other need together, if that is possible.
func (e enforcement) and(other enforcement) (_ enforcement, possible bool) {
	weaker, stronger := min(e, other), max(e, other)
	return stronger,
		weaker == stronger || weaker == eitherWay || weaker == keysOn && stronger != keysOff
}

// A script is a Migration that is ready to run.
type script struct {
	name        string
	checksum    string
	spellings   []string // see Migration.spellings
	statements  []string // as they were written, less those that set foreign_keys
	foreignKeys enforcement
	saysOff     bool  // it turns foreign keys off itself
	hasPragma   bool  // among its statements
	vacuums     bool  // and does nothing else
	invalid     error // why no further database may get it: see stored
	// copied says that it is from a shard's copy, which then also says whether it may run.
	copied bool
}

// is reports whether a checksum is that of this file, however it was saved.
func (s script) is(checksum string) bool { return slices.Contains(s.spellings, checksum) }

func (m Migration) parse() (script, error) {
	s := m.stored()
	if s.invalid != nil {
		return script{}, fmt.Errorf("%w migration %q: %v", cluster.ErrInvalid, m.Name, s.invalid)
	}
	return s, nil
}

// stored is parse for a migration that the cluster has already accepted, perhaps under laxer rules.
// The databases that have had it must still get those that follow.
func (m Migration) stored() (s script) {
	sums := m.spellings()
	p := parser{
		script: script{name: m.Name, checksum: sums[0], spellings: sums}, setting: keysOnGuarded,
	}
	defer func() { // every node parses it, so a panic would end them all
		if cause := recover(); cause != nil {
			p.invalid = fmt.Errorf("a bug in Flotilla keeps it from being read: %v", cause)
			s = p.script
		}
	}()
	p.invalid = p.parse(m)
	return p.script
}

// A parser follows a file as SQLite would run it, one statement after another.
type parser struct {
	script
	setting    enforcement // what the file has set so far
	savepoints []string    // that are open, outermost first
	// legacy says that it may have set legacy_alter_table. Whether the references to a table follow
	// it to a new name then depends on foreign_keys.
	legacy bool
	alters bool // a column, which checks foreign keys where they are on
	// rebuilds says that it replaces a table, and needs no action of a foreign key. It then runs
	// with them off, wherever its PRAGMAs stand.
	rebuilds bool
}

func (p *parser) parse(m Migration) error {
	switch {
	case !validName.MatchString(m.Name):
		return errors.New("a name is up to 128 letters, digits, '_', '.' and '-'")
	case len(m.SQL) > maxSQL:
		return fmt.Errorf("it is longer than %d bytes", maxSQL)
	}
	for i, line := range strings.Split(m.SQL, "\n") {
		if !utf8.ValidString(line) || strings.ContainsRune(line, 0) {
			return fmt.Errorf("line %d is not UTF-8 text; convert the file, as with iconv", i+1)
		}
	}
	file, err := readUpward(m.SQL)
	if err != nil {
		return err
	}
	statements, err := file.statements()
	if err != nil {
		return err
	}
	if file.byTool { // each of those tools has them off, unless it is set up otherwise
		p.setting = keysOff
	}
	if err := p.addAll(statements); err != nil {
		return err
	}
	switch {
	case len(p.statements) > 0:
	case p.vacuums || file.byTool || strings.Contains(m.SQL, prismaEmpty):
		p.statements = []string{"SELECT 1"}
	default:
		return errors.New("it holds no statement")
	}
	if p.alters && p.foreignKeys == eitherWay {
		p.foreignKeys = keysOn // or a dry run might turn them off for a neighbour
	}
	return nil
}

func split(sql string) ([]string, error) {
	statements, rest := sqlite.Split(sql)
	if last, open := sqlite.Split(rest + "\n;"); open != "" {
		return nil, errors.New("it ends inside a quote, a comment or a trigger")
	} else if len(last) > 0 {
		statements = append(statements, rest) // the last needs no semicolon
	}
	return statements, nil
}

// statements leaves out what has no effect where a tool runs the file: a setting of foreign keys
// inside a transaction. Where the tool leaves transactions to the file, ours stands for those.
func (u upward) statements() (all []string, _ error) {
	for _, section := range u.sections {
		statements, err := split(section.sql)
		if err != nil {
			return nil, err
		}
		mayBegin, inTransaction := u.byTool && section.outermost, !section.outermost
		for _, statement := range statements {
			outline := strings.Join(sqlite.Outline(statement, 12), " ")
			switch {
			case mayBegin && !inTransaction && begins.MatchString(outline):
				inTransaction = true
			case mayBegin && inTransaction && commits.MatchString(outline):
				inTransaction = false
			case !inTransaction || !plainSetting.MatchString(outline):
				all = append(all, statement)
			}
		}
		if mayBegin && inTransaction {
			return nil, errors.New("it begins a transaction that it does not commit")
		}
	}
	return all, nil
}

// addAll first reads a file that replaces a table as one that needs no action of a foreign key.
func (p *parser) addAll(statements []string) error {
	if p.vacuums = len(statements) == 1 && isVacuum(statements[0]); p.vacuums {
		return nil
	}
	drops := classifyDrops(statements)
	addEach := func(p *parser) (err error) {
		for i := 0; err == nil && i < len(statements); i++ {
			err = p.add(statements[i], drops[i])
		}
		if slices.Contains(drops, refilledDelete) && p.foreignKeys != keysOff {
			p.statements = append(p.statements, fmt.Sprintf(endGuards, p.name))
		}
		return err
	}
	if attempt := *p; slices.Contains(drops, replacingDrop) {
		if attempt.rebuilds = true; addEach(&attempt) == nil {
			*p = attempt
			return nil
		}
	}
	return addEach(p)
}

func (p *parser) add(statement string, drop dropKind) error {
	words := sqlite.Outline(statement, 12)
	outline := strings.Join(words, " ")
	action, savepoint := sqlite.SavepointOf(statement)
	if verb := controlsTransaction.FindString(outline); verb != "" && action == sqlite.NoSavepoint {
		return errors.New("it already runs in a transaction, so it cannot hold " + verb + adviceFor(verb))
	}
	// It runs in the same call as the ledger's statements, and so with their rights.
	if sqlite.MentionsReserved([]byte(statement)) {
		return errors.New("it cannot use a name that starts with libsql_flotilla or _flotilla")
	}
	if setsForeignKeys.MatchString(outline) {
		return p.setForeignKeys(outline)
	}
	p.followSavepoints(action, savepoint)
	p.legacy = p.legacy || slices.Contains(words, "PRAGMA") &&
		strings.Contains(strings.ToLower(statement), "legacy_alter_table")
	p.alters = p.alters || altersColumn.MatchString(outline)
	// ALTER COLUMN only checks foreign keys, so where they are on, the check at a file's end will do too.
	if !changesNoRow.MatchString(outline) || addsReferenceWithDefault(statement, words) ||
		p.legacy && renamesTable.MatchString(outline) ||
		p.setting == keysOff && altersColumn.MatchString(outline) {
		var possible bool
		switch p.foreignKeys, possible = p.foreignKeys.and(p.needs(statement, words, drop)); {
		case possible:
		case p.foreignKeys == keysOff:
			return fmt.Errorf("it changes rows both with foreign keys on and with them off, which "+
				"one transaction cannot; start a new file ahead of %.60q", statement)
		default:
			return errors.New("it drops tables that may cascade, after PRAGMA foreign_keys = ON, and " +
				"others that must not, and in one transaction all would; start a new file for the former")
		}
	}
	p.hasPragma = p.hasPragma || strings.HasPrefix(outline, "PRAGMA")
	if drop == refilledDelete && p.foreignKeys != keysOff {
		p.statements = append(p.statements, guardRefill(p.name, emptiedBy(words), statement)...)
	} else {
		p.statements = append(p.statements, statement)
	}
	return nil
}

// needs returns the setting for a statement whose effect depends on it.
func (p *parser) needs(statement string, words []string, drop dropKind) enforcement {
	switch {
	case p.setting == keysOff || p.rebuilds && (drop == replacingDrop || drop == scratchDrop || onlyInserts(statement)):
		return keysOff
	case words[0] != "DROP":
		return keysOn
	case drop != finalDrop && drop != scratchDrop:
		return keysOnGuarded
	}
	return p.setting
}

func (p *parser) setForeignKeys(outline string) error {
	if len(p.savepoints) > 0 {
		return errors.New("SQLite would ignore its PRAGMA foreign_keys inside a savepoint")
	}
	var value string
	if match := plainSetting.FindStringSubmatch(outline); match != nil {
		value = match[1] + match[2]
	}
	switch on := slices.Contains([]string{"ON", "YES", "TRUE", "1"}, value); {
	case on && p.setting == keysOff:
		p.setting = keysOnGuarded // it only puts the default back
	case on:
		p.setting = keysOnByChoice
	case slices.Contains([]string{"OFF", "NO", "FALSE", "0"}, value):
		p.setting, p.saysOff = keysOff, true
	default:
		return errors.New("set foreign keys with PRAGMA foreign_keys = ON or OFF, and nothing more")
	}
	return nil
}

func (p *parser) followSavepoints(action sqlite.SavepointAction, name string) {
	named := len(p.savepoints) - 1
	for named >= 0 && p.savepoints[named] != name {
		named--
	}
	switch {
	case action == sqlite.SetsSavepoint:
		p.savepoints = append(p.savepoints, name)
	case action == sqlite.ReleasesSavepoint && named >= 0:
		p.savepoints = p.savepoints[:named]
	case action == sqlite.RollsBackToSavepoint && named >= 0:
		p.savepoints = p.savepoints[:named+1]
	}
}

// addsReferenceWithDefault reports a new column that SQLite allows only with foreign keys off.
func addsReferenceWithDefault(statement string, words []string) bool {
	if words[0] != "ALTER" {
		return false
	}
	words = sqlite.Outline(statement, math.MaxInt)
	i := slices.Index(words, "DEFAULT")
	return slices.Contains(words, "REFERENCES") &&
		i >= 0 && i+1 < len(words) && words[i+1] != "NULL"
}
