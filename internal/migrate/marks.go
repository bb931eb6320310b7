package migrate

import (
	"bytes"
	"fmt"
	"strings"

	"github.com/flotilla-db/flotilla/internal/sqlite/sqltext"
)

const breakpointText = "--> statement-breakpoint"

// readMarks is readUpward for a file whose marks count only in comments. It refuses one that its tool
// would read otherwise.
func readMarks(sql string) (upward, error) {
	sql = strings.TrimPrefix(sql, byteOrderMark)
	blanked := blankQuoted(sql)
	file, err := readUpward(blanked)
	if err != nil {
		return file, err
	}
	if !file.byTool {
		file.sections[0].sql = sql
		return file, nil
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
	for _, s := range file.sections {
		if at := strings.Index(s.sql, breakpointText); at >= 0 {
			return file, fmt.Errorf("line %d: end the line after %s", s.lineAt(at), breakpointText)
		}
	}
	return file, nil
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
