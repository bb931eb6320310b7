package migrate

import (
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"

	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// A file may have an undo half under a mark that is not known. But a comment may also speak of undoing and begin
// none, as "Reverse lookup" does above an index.

// A comment is one line of one.
type comment struct {
	text string
	line int
}

// doubtfulComments returns those ahead of a statement that speak of undoing. One inside a statement begins no half.
func (u upward) doubtfulComments() (found []comment) {
	first := true
	for _, s := range u.sections {
		text := []byte(s.sql + statementEnd)
		for at := 0; ; first = false {
			start, end := sqlite.Cut(text[at:])
			if end == 0 {
				break
			}
			next := at + end
			for line := range strings.Lines(string(text[at : at+start])) {
				if mayBeginUndo(line, first) {
					found = append(found, comment{line, s.lineAt(at)})
				}
				at += len(line)
			}
			at = next
		}
	}
	return found
}

var (
	// A word also ends where a capital follows, as in migrateDown.
	word = regexp.MustCompile(`\p{Lu}?\p{Ll}+|\p{Lu}+`)
	// These match words in lower case, with a space between them.
	undoWord = regexp.MustCompile(`\b((migrate|goose)?downs?|downgrades?|undo(es)?|roll(s|ed|ing)? ?back|revert(s|ed|ing)?|` +
		`reverse|backwards?|tear ?down|unapply|uninstall|drop below)\b`)
	pointsOn = regexp.MustCompile(`\b(above|below|following|follows|half|here|section|migration|script)\b`)
)

// mayBeginUndo reports whether a line of comment speaks of undoing, other than in passing. Ahead of a
// file's first statement it may well say what earlier file this one reverts.
func mayBeginUndo(comment string, first bool) bool {
	words := word.FindAllString(comment, -1)
	text := strings.ToLower(strings.Join(words, " "))
	switch at := undoWord.FindStringIndex(text); {
	case at == nil:
		return false
	case first:
		return len(words) <= 3
	default:
		return len(words) <= 5 || at[0] == 0 || pointsOn.MatchString(text)
	}
}

// checkNotUndone refuses a file that makes sure of a table and then drops it unused, as only an undo half would.
func checkNotUndone(statements []statement) error {
	unused := map[string]bool{}
	for _, s := range statements {
		switch words := sqlite.Outline(s.sql, math.MaxInt); {
		case starts(words, "DROP", "TABLE") && unused[tableName(words[2:])]:
			return fmt.Errorf("line %d looks like part of an undo half: it drops a table that the file has only "+
				"created; remove that half, or else the CREATE TABLE", s.line)
		case starts(words, "CREATE", "TABLE", "IF", "NOT") && !slices.Contains(words, "SELECT"):
			unused[tableName(words[2:])] = true
		case words[0] != "CREATE" || slices.Contains(words, "SELECT"):
			for _, word := range words {
				delete(unused, word)
			}
		}
	}
	return nil
}

var (
	// Prisma heads each step so, and has no undo halves.
	prismaStep = regexp.MustCompile(`(?m)^\x{FEFF}?-- (Create|Alter|Drop|Redefine)(Tables?|Index)\r?$`)
	// Atlas heads each step with a sentence that quotes its table.
	atlasStep = regexp.MustCompile(`(?i)^--\s*(create|add|drop|copy|rename)\b[^"]*"`)
	quoted    = regexp.MustCompile(`"[^"]*"`)
)

// accountsForUndo reports whether a file's own tool says where its undo half is, or that it has none.
func (u upward) accountsForUndo(m Migration) bool {
	return u.hasDown || styleOf(m.Name) == upDownStyle || prismaStep.MatchString(m.SQL)
}

// isHarmless reports whether a comment that mayBeginUndo has found cannot begin one.
func (c comment) isHarmless(statements []statement) bool {
	if atlasStep.MatchString(strings.TrimSpace(c.text)) && !mayBeginUndo(quoted.ReplaceAllString(c.text, ""), false) {
		return true
	}
	// To undo is to remove or change something, or else to put back what was removed, or to add rows that offset others.
	changed := map[string]bool{}
	for _, s := range statements {
		words := sqlite.Outline(s.sql, math.MaxInt)
		name, adds := s.adds(words)
		switch {
		case s.line >= c.line && (!adds || changed[name]):
			return false
		case !adds:
			for _, word := range words {
				changed[word] = true
			}
		case s.line < c.line && onlyInserts(s.sql):
			changed[name] = true
		}
	}
	return true
}

// adds returns the object or column that a statement makes, or the table that it fills, if it does no more.
func (s statement) adds(words []string) (name string, adds bool) {
	after := func(keywords ...string) []string {
		return words[1+slices.IndexFunc(words, func(word string) bool { return slices.Contains(keywords, word) }):]
	}
	switch {
	case starts(words, "CREATE"):
		return tableName(after("TABLE", "INDEX", "VIEW", "TRIGGER")), true
	case onlyInserts(s.sql):
		return tableName(after("INTO")), true
	case starts(words, "ALTER") && slices.Contains(words, "ADD"):
		column := after("ADD")
		if starts(column, "COLUMN") {
			column = column[1:]
		}
		return tableName(column), true
	}
	return "", starts(words, "ANALYZE") || setsForeignKeys.MatchString(s.outline)
}
