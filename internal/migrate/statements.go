package migrate

import (
	"errors"
	"slices"
	"strings"

	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// A statement is one of a file's upward half.
type statement struct {
	sql           string
	outline       string // its first words, as sqlite.Outline gives them
	effect        effect
	comments      []comment // ahead of it, or of a BEGIN or COMMIT just before
	line          int
	inTransaction bool // under the file's own tool
}

func outlineOf(sql string) string { return strings.Join(sqlite.Outline(sql, 12), " ") }

func split(sql string) ([]string, error) {
	statements, rest := sqlite.Split(sql)
	if last, open := sqlite.Split(rest + "\n;"); open != "" {
		return nil, errors.New("it ends inside a quote, a comment or a trigger")
	} else if len(last) > 0 {
		statements = append(statements, rest) // the last needs no semicolon
	}
	return statements, nil
}

// A transactionRule says whether a section may begin and commit transactions, and whether it starts inside one.
type transactionRule func(u upward, s section, outlines []string) (mayControl, startsInside bool)

// toolsTransactions allows that only where a tool's marks leave transactions to the file.
func toolsTransactions(u upward, s section, _ []string) (mayControl, startsInside bool) {
	return u.byTool && s.outermost, !s.outermost
}

// anyTransactions also allows it in a file without marks, and in one that steps out of its tool's transaction by a
// COMMIT, to set foreign keys, and back in by a BEGIN.
func anyTransactions(_ upward, s section, outlines []string) (mayControl, startsInside bool) {
	first := slices.IndexFunc(outlines, func(o string) bool { return begins.MatchString(o) || commits.MatchString(o) })
	stepsOut := first >= 0 && commits.MatchString(outlines[first])
	return s.outermost || stepsOut, !s.outermost || stepsOut
}

func (u upward) statements() ([]statement, error) { return u.statementsIn(toolsTransactions) }

// statementsIn leaves out the BEGINs and COMMITs that a rule allows. Our transaction stands for those.
func (u upward) statementsIn(rule transactionRule) (all []statement, _ error) {
	var comments []comment
	for n, section := range u.sections {
		statements, err := split(section.sql)
		if err != nil {
			return nil, err
		}
		outlines := make([]string, len(statements))
		for i, sql := range statements {
			outlines[i] = outlineOf(sql)
		}
		mayControl, startsInside := rule(u, section, outlines)
		text, at, inTransaction := []byte(section.sql+statementEnd), 0, startsInside
		for i, sql := range statements {
			start, end := sqlite.Cut(text[at:])
			comments = append(comments, section.commentsIn(at, at+start, n == 0 && i == 0)...)
			switch {
			case mayControl && !inTransaction && begins.MatchString(outlines[i]):
				inTransaction = true
			case mayControl && inTransaction && commits.MatchString(outlines[i]):
				inTransaction = false
			default:
				all = append(all, statement{sql, outlines[i], effectOf(sql), comments, section.lineAt(at + start), inTransaction})
				comments = nil
			}
			at += end
		}
		if inTransaction && !startsInside {
			return nil, errors.New("it begins a transaction that it does not commit")
		} else if startsInside && !inTransaction {
			return nil, errors.New("it has a COMMIT without a BEGIN")
		}
	}
	return all, nil
}

// check refuses what could leave the migration's transaction, or abuse its rights.
func (s statement) check() error {
	action, _ := sqlite.SavepointOf(s.sql)
	if verb := controlsTransaction.FindString(s.outline); verb != "" && action == sqlite.NoSavepoint {
		return errors.New("it already runs in a transaction, so it cannot hold " + verb + adviceFor(verb))
	}
	// It runs in the same call as the ledger's statements.
	if sqlite.MentionsReserved([]byte(s.sql)) {
		return errors.New("it cannot use a name that starts with libsql_flotilla or _flotilla")
	}
	return nil
}

// savepoints are those that a file has open, outermost first.
type savepoints []string

func (open *savepoints) follow(statement string) {
	action, name := sqlite.SavepointOf(statement)
	named := len(*open) - 1
	for named >= 0 && (*open)[named] != name {
		named--
	}
	switch {
	case action == sqlite.SetsSavepoint:
		*open = append(*open, name)
	case action == sqlite.ReleasesSavepoint && named >= 0:
		*open = (*open)[:named]
	case action == sqlite.RollsBackToSavepoint && named >= 0:
		*open = (*open)[:named+1]
	}
}

// setting reads a statement that sets foreign keys.
func (open savepoints) setting(outline string) (on bool, _ error) {
	if len(open) > 0 {
		return false, errors.New("SQLite would ignore its PRAGMA foreign_keys inside a savepoint")
	}
	var value string
	if match := plainSetting.FindStringSubmatch(outline); match != nil {
		value = match[1] + match[2]
	}
	on = slices.Contains([]string{"ON", "YES", "TRUE", "1"}, value)
	if !on && !slices.Contains([]string{"OFF", "NO", "FALSE", "0"}, value) {
		return false, errors.New("set foreign keys with PRAGMA foreign_keys = ON or OFF, and nothing more")
	}
	return on, nil
}
