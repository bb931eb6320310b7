package migrate

import (
	"bytes"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"

	"github.com/flotilla-db/flotilla/internal/sqlite"
	"github.com/flotilla-db/flotilla/internal/sqlite/sqltext"
)

const breakpointText = "--> statement-breakpoint"

// readMarks is readUpward for a file whose marks count only in comments. It refuses one that its tool
// would read otherwise, or that may have an undo half under a mark which is not known.
func readMarks(sql string) (upward, error) {
	sql = strings.TrimPrefix(sql, byteOrderMark)
	blanked := blankQuoted(sql)
	file, err := readUpward(blanked)
	if err != nil {
		return file, err
	}
	if !file.byTool {
		file.sections[0].sql = sql
		return file, file.checkComments()
	}
	lines := strings.Split(sql, "\n")
	for i, bare := range strings.Split(blanked, "\n") {
		seen, unknown := markerOf(lines[i])
		if meant, _ := markerOf(bare); seen != meant || unknown != nil ||
			strings.Count(lines[i], breakpointText) != strings.Count(bare, breakpointText) {
			return file, fmt.Errorf("line %d: its tool would take part of a string for a mark; "+
				"write the string in two parts, joined by ||", i+1)
		}
	}
	if file, err = readUpward(sql); err != nil {
		return file, err
	}
	return file, file.checkComments()
}

// blankQuoted overwrites all but the line ends of what stands in quotes.
func blankQuoted(sql string) string {
	text := []byte(sql)
	for w := sqltext.Words(sqltext.SkipSpace(text)); len(w) > 0; {
		if token := w.Next(); bytes.ContainsAny(token[:1], "'\"`[") {
			for i := 1; i < len(token)-1; i++ {
				if token[i] != '\n' {
					token[i] = '_'
				}
			}
		}
	}
	return string(text)
}

// checkComments looks at those ahead of each statement. One inside a statement begins no half.
func (u upward) checkComments() error {
	first := true
	for _, s := range u.sections {
		if at := strings.Index(s.sql, breakpointText); at >= 0 && u.byTool {
			return fmt.Errorf("line %d: end the line after %s", s.lineAt(at), breakpointText)
		}
		text := []byte(s.sql + statementEnd)
		for at := 0; ; first = false {
			start, end := sqlite.Cut(text[at:])
			if end == 0 {
				break
			}
			next := at + end
			for comment := range strings.Lines(string(text[at : at+start])) {
				if mayBeginUndo(comment, first) {
					return fmt.Errorf("line %d looks like the start of an undo half, which would run too; "+
						"remove that half, or else reword %.60q", s.lineAt(at), strings.TrimSpace(comment))
				}
				at += len(comment)
			}
			at = next
		}
	}
	return nil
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
