package migrate

import (
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"

	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// A migration that was accepted before format.Third keeps the meaning that 0.1.0 gives it, since some
// databases have had it so. These are those rules, which must not change. They give a whole file one
// setting of foreign keys.

const (
	// checkForeignKeys turns any violation into an error, which is what stops a list of steps.
	checkForeignKeys = `UPDATE libsql_flotilla_migrations SET checksum = NULL
		WHERE EXISTS (SELECT 1 FROM pragma_foreign_key_check)`
	// A file that did not ask for them to be off answers only for the violations that it adds, as
	// it would with them on. Meanwhile its row in the ledger keeps the count.
	countViolations = `UPDATE libsql_flotilla_migrations
		SET applied_at = (SELECT count(*) FROM pragma_foreign_key_check) WHERE name = ?`
	checkViolations = `UPDATE libsql_flotilla_migrations SET applied_at = datetime('now'), checksum =
		iif((SELECT count(*) FROM pragma_foreign_key_check) > applied_at + 0, NULL, checksum)
		WHERE name = ?`
)

var changesNoRow = regexp.MustCompile(`^(CREATE|ALTER|DROP (INDEX|VIEW|TRIGGER)|SELECT|PRAGMA|` +
	`ANALYZE|REINDEX|SAVEPOINT|RELEASE|ROLLBACK)\b`)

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

// An earlierBody is what a script runs under these rules.
type earlierBody struct {
	statements  []string // as they were written, less those that set foreign_keys
	foreignKeys enforcement
	saysOff     bool // it turns foreign keys off itself
}

// steps returns the statements of a migration, and the check that is to follow them.
func (b earlierBody) steps(name string) (steps, check []hrana.Statement) {
	if b.foreignKeys == keysOff && b.saysOff {
		check = append(check, hrana.SQL(checkForeignKeys))
	} else if b.foreignKeys == keysOff {
		steps, check = append(steps, hrana.SQL(countViolations, name)), append(check, hrana.SQL(checkViolations, name))
	}
	for _, statement := range b.statements {
		steps = append(steps, hrana.Statement{SQL: statement, NoRows: true})
	}
	return steps, check
}

// An earlierParser follows a file as SQLite would run it, one statement after another.
type earlierParser struct {
	earlierBody
	name       string
	hasPragma  bool
	setting    enforcement // what the file has set so far
	savepoints savepoints
	// legacy says that it may have set legacy_alter_table. Whether the references to a table follow
	// it to a new name then depends on foreign_keys.
	legacy bool
	alters bool // a column, which checks foreign keys where they are on
	// rebuilds says that it replaces a table, and needs no action of a foreign key. It then runs
	// with them off, wherever its PRAGMAs stand.
	rebuilds bool
}

func parseEarlier(s *script, m Migration) error {
	file, err := readUpward(m.SQL)
	if err != nil {
		return err
	}
	statements, err := file.statements()
	if err != nil {
		return err
	}
	statements = slices.DeleteFunc(statements, func(s statement) bool {
		return s.inTransaction && plainSetting.MatchString(s.outline)
	})
	if s.vacuums = len(statements) == 1 && isVacuum(statements[0].sql); s.vacuums {
		return nil
	}
	p := earlierParser{name: m.Name, setting: keysOnGuarded}
	if file.byTool { // each of those tools has them off, unless it is set up otherwise
		p.setting = keysOff
	}
	if err := p.addAll(statements); err != nil {
		return err
	}
	if len(p.statements) == 0 && !file.byTool && !strings.Contains(m.SQL, prismaEmpty) {
		return errNoStatement
	}
	if p.alters && p.foreignKeys == eitherWay {
		p.foreignKeys = keysOn // or a dry run might turn them off for a neighbour
	}
	s.earlier, s.hasPragma = p.earlierBody, p.hasPragma
	return nil
}

// addAll first reads a file that replaces a table as one that needs no action of a foreign key.
func (p *earlierParser) addAll(statements []statement) error {
	drops := classifyDrops(statements)
	addEach := func(p *earlierParser) (err error) {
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

func (p *earlierParser) add(next statement, drop dropKind) error {
	if err := next.check(); err != nil {
		return err
	}
	statement, outline, words := next.sql, next.outline, sqlite.Outline(next.sql, 12)
	if setsForeignKeys.MatchString(outline) {
		return p.setForeignKeys(outline)
	}
	p.savepoints.follow(statement)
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
func (p *earlierParser) needs(statement string, words []string, drop dropKind) enforcement {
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

func (p *earlierParser) setForeignKeys(outline string) error {
	on, err := p.savepoints.setting(outline)
	switch {
	case on && p.setting == keysOff:
		p.setting = keysOnGuarded // it only puts the default back
	case on:
		p.setting = keysOnByChoice
	default:
		p.setting, p.saysOff = keysOff, true
	}
	return err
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
