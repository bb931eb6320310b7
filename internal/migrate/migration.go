package migrate

import (
	"crypto/sha256"
	"fmt"
	"regexp"
	"strings"

	"github.com/flotilla-db/flotilla/internal/cluster"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// maxSQL bounds a migration, which travels to every database.
const maxSQL = 512 << 10

var (
	validName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_.-]{0,127}$`)

	// These match sqlite.Outline.
	controlsTransaction = regexp.MustCompile(`^(BEGIN|COMMIT|END|ROLLBACK|VACUUM)\b`)
	rollsBackTo         = regexp.MustCompile(`^ROLLBACK (TRANSACTION )?TO `)
	setsForeignKeys     = regexp.MustCompile(`^PRAGMA (MAIN \. )?FOREIGN_KEYS [=(] (\S+)`)
	meansOn             = regexp.MustCompile(`^(ON|YES|TRUE|1)$`)
)

// A Migration is a named change to every database.
type Migration struct {
	Name string `json:"name"`
	SQL  string `json:"sql"`
}

// Check reports, as cluster.ErrInvalid, why m could never be applied safely.
func (m Migration) Check() error {
	_, err := m.parse()
	return err
}

// A script is a Migration that is ready to run.
type script struct {
	name       string
	checksum   string
	statements []string
	// noForeignKeys is set if the SQL turns them off, as the usual way to rebuild a table does.
	// SQLite ignores that inside a transaction, and DROP TABLE would then cascade.
	noForeignKeys bool
}

func (m Migration) parse() (script, error) {
	invalid := func(why string) (script, error) {
		return script{}, fmt.Errorf("%w migration %q: %s", cluster.ErrInvalid, m.Name, why)
	}
	switch {
	case !validName.MatchString(m.Name):
		return invalid("a name is up to 128 letters, digits, '_', '.' and '-'")
	case len(m.SQL) > maxSQL:
		return invalid(fmt.Sprintf("it is longer than %d bytes", maxSQL))
	case strings.ContainsRune(m.SQL, 0):
		return invalid("it holds a NUL byte")
	}
	statements, rest := sqlite.Split(m.SQL + "\n;")
	if rest != "" {
		return invalid("it ends inside a quote, a comment or a trigger")
	}
	s := script{name: m.Name, checksum: fmt.Sprintf("%x", sha256.Sum256([]byte(m.SQL)))}
	for _, statement := range statements {
		outline := strings.Join(sqlite.Outline(statement, 6), " ")
		if verb := controlsTransaction.FindString(outline); verb != "" &&
			!rollsBackTo.MatchString(outline) {
			return invalid("it already runs in a transaction, so it cannot hold " + verb)
		}
		// It runs in the same call as the ledger's statements, and so with their rights.
		if sqlite.MentionsReserved([]byte(statement)) {
			return invalid("it cannot use a name that starts with libsql_flotilla or _flotilla")
		}
		if setting := setsForeignKeys.FindStringSubmatch(outline); setting != nil {
			s.noForeignKeys = s.noForeignKeys || !meansOn.MatchString(setting[2])
			continue
		}
		s.statements = append(s.statements, statement)
	}
	if len(s.statements) == 0 {
		return invalid("it holds no statement")
	}
	return s, nil
}
