package migrate

import (
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"

	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// Any comment may be some tool's mark of an undo half, in any language. So a new file is refused if a statement could
// undo one on the other side of a comment. See journal/decisions/migrations-by-effect.md.

// noUndoMark is the line by which a file says that it has no undo half. It is no part of the file's identity.
const noUndoMark = "-- flotilla:no-undo"

var noUndoLine = regexp.MustCompile(`(?im)^[ \t]*--[ \t]*flotilla[ \t]*:[ \t]*no-undo[ \t]*(\r?\n|\z)`)

// checkNoUndoHalf is for a file that no database has had. A stricter rule must not take an accepted one from new databases.
func (m Migration) checkNoUndoHalf() error {
	file, err := readMarks(m.SQL)
	if err != nil {
		return err
	}
	statements, err := file.statementsIn(anyTransactions)
	if err != nil || file.hasDown { // its tool's own mark says where the half is
		return err
	}
	// These tools have no undo half inside a file, so their users' comments may well speak of undoing.
	toolHasNone := styleOf(m.Name) == upDownStyle || prismaStep.MatchString(m.SQL)
	for i, s := range statements {
		for _, c := range s.comments {
			if !toolHasNone && !c.isGenerated() && c.speaksOfUndoing() && !onlyAdds(statements[i:], statements[:i]) {
				return fmt.Errorf("line %d looks like the start of an undo half, which would run too; "+
					"remove that half, or else reword %.60q", c.line, c.text)
			}
		}
	}
	if r, found := firstReversal(statements); found && !noUndoLine.MatchString(strings.TrimPrefix(m.SQL, byteOrderMark)) {
		return fmt.Errorf("line %d could undo line %d, so the comment between them may begin an undo half, which would run too; "+
			"remove that half, or add the line '%s' if all of the file is to run", r.later, r.earlier, noUndoMark)
	}
	return nil
}

// A comment is one line of one that stands ahead of a statement. One inside a statement begins no half.
type comment struct {
	text  string
	line  int
	first bool // it stands ahead of the whole file
}

// commentsIn returns those between two offsets of a section.
func (s section) commentsIn(from, to int, first bool) (found []comment) {
	for line := range strings.Lines(s.sql[from:to]) {
		if text := strings.Trim(line, "; \t\r\n"); text != "" {
			found = append(found, comment{text, s.lineAt(from), first})
		}
		from += len(line)
	}
	return found
}

func (s statement) mayBeginHalf() bool {
	var text strings.Builder
	for _, c := range s.comments {
		if !c.isGenerated() {
			text.WriteString(c.text + "\n")
		}
	}
	return generatedBlock.ReplaceAllString(text.String(), "") != ""
}

var (
	// Prisma heads each step so.
	prismaStep = regexp.MustCompile(`(?m)^\x{FEFF}?-- (Create|Alter|Drop|Redefine)(Tables?|Index)\r?$`)
	// Atlas heads each with one of these sentences, in which Q stands for a quoted name.
	atlasStep = regexp.MustCompile(strings.ReplaceAll(`(?i)^-- ((create|drop) Q (table|view)( after copying rows)?|`+
		`(create|add|drop) (index|column|trigger) Q( (to|from) table: Q)?|copy rows from old table Q to new temporary table Q|`+
		`rename (temporary table Q|a (table|column) from Q) to Q|(disable|enable back) the enforcement of foreign-keys constraints)$`,
		"Q", `"[^"]*"`))
	// Django's sqlmigrate heads each with three lines, and drizzle-kit leaves a note on what it cannot write.
	generatedBlock = regexp.MustCompile(`--\n-- (Create|Delete|Rename|Add|Alter|Remove|Change) ` +
		`(model|field|index|constraint|table|\w+_together|Meta options) .*\n--\n|/\*\nSQLite does not support (?s:.*?)\*/\n`)
)

func (c comment) isGenerated() bool {
	return prismaStep.MatchString(c.text) || atlasStep.MatchString(c.text) || noUndoLine.MatchString(c.text)
}

var (
	// A word also ends where a capital follows, as in migrateDown.
	word = regexp.MustCompile(`\p{Lu}?\p{Ll}+|\p{Lu}+`)
	// These match words in lower case, with a space between them.
	undoWord = regexp.MustCompile(`\b((migrate|goose)?downs?|downgrades?|undo(es)?|roll(s|ed|ing)? ?back|revert(s|ed|ing)?|` +
		`reverse|backwards?|tear ?down|unapply|uninstall|drop below)\b`)
	pointsOn = regexp.MustCompile(`\b(above|below|following|follows|half|here|section|migration|script)\b`)
)

// speaksOfUndoing reports whether a comment does, other than in passing. Ahead of a file's first statement it may well
// say what earlier file this one reverts. Words only ever make the rule stricter.
func (c comment) speaksOfUndoing() bool {
	words := word.FindAllString(c.text, -1)
	text := strings.ToLower(strings.Join(words, " "))
	switch at := undoWord.FindStringIndex(text); {
	case at == nil:
		return false
	case c.first:
		return len(words) <= 3
	default:
		return len(words) <= 5 || at[0] == 0 || pointsOn.MatchString(text)
	}
}

// onlyAdds reports whether statements remove and change nothing, and add nothing to what earlier ones have changed.
func onlyAdds(statements, earlier []statement) bool {
	return !slices.ContainsFunc(statements, func(s statement) bool {
		touches := func(e statement) bool {
			sameObject := e.effect.object == s.effect.object || e.effect.was == s.effect.object
			return sameObject && e.effect.action != makes && (s.effect.column == "" || e.effect.takesAway())
		}
		adds := s.effect.action == makes || s.effect.action == inserts
		return s.effect.action != 0 && (!adds || slices.ContainsFunc(earlier, touches))
	})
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
