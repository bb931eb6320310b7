package migrate

import (
	"errors"
	"fmt"
	"regexp"
	"sort"
	"strings"
)

// Other tools steer a file by comments, which SQLite would pass over. Like those tools, this file
// reads them line by line; marks.go sees to those inside strings. It takes more spellings than they do,
// since one that it missed would run an undo half. See journal/decisions/migration-tools.md.

// A marker is a comment that means something to a tool.
type marker int

const (
	noMarker marker = iota
	upMarker
	downMarker
	endMarker           // of a statement, which then needs no semicolon
	noTransactionMarker // for the whole file
	expandMarker        // environment variables in the lines that follow
	literalMarker       // ends that
	idleMarker          // changes nothing here
)

var (
	// goose and sql-migrate.
	annotation  = regexp.MustCompile(`(?i)^--[-\s]*\+(\s*)(?:goose|migrate)(.*)`)
	annotations = map[string]marker{
		"up": upMarker, "up notransaction": upMarker, "down": downMarker,
		"down notransaction": downMarker, "statementbegin": idleMarker, "statementend": endMarker,
		"no transaction": noTransactionMarker, "envsub on": expandMarker, "envsub off": literalMarker,
	}
	dbmateMarker = regexp.MustCompile(`(?i)^--\s*migrate\s*:\s*(up|down)(\s.*)?$`)
	outsideOne   = regexp.MustCompile(`(?i)\b(notransaction|transaction:false)\b`)
	breakpoint   = regexp.MustCompile(`(^|;)\s*--> statement-breakpoint|--> statement-breakpoint\s*$`)
	// dbmate refuses a file whose undo half is marked so.
	misspeltDown = regexp.MustCompile(`(?i)^--[-\s]*migrate(\s*:|[-_\s]*down\W*$)`)
	swallowed    = regexp.MustCompile(`(^|[\r;])\s*--[^\r]*\r\s*\S`)
	// The undo halves of Play, MyBatis, tern and several Node.js runners, whose files are refused.
	otherDown = regexp.MustCompile(`(?i)^(--|#)[-\s]*` +
		`(down( migration)?|!downs|//\s*@undo|create above / drop below)[-\s]*$`)
)

// prismaEmpty is all that Prisma writes when a schema has not changed.
const prismaEmpty = "-- This is an empty migration."

// drizzleCustom starts a file that drizzle-kit leaves to a person. One statement needs no breakpoint.
const drizzleCustom = "-- Custom SQL migration file, put you"

// A section is SQL that its tool runs in one go.
type section struct {
	sql       string
	outermost bool // the tool begins no transaction around it
	firstLine int
	starts    []int // where in sql each line of the file starts, from firstLine on
}

// lineAt returns the line of the file that a byte of the section is from.
func (s section) lineAt(offset int) int {
	return s.firstLine + sort.SearchInts(s.starts, offset+1) - 1
}

// An upward is the part of a file that its tool would run on the way up.
type upward struct {
	sections []section
	byTool   bool // the file has a tool's markers
	hasDown  bool // among them is that of an undo half
}

func markerOf(line string) (marker, error) {
	line = strings.TrimSpace(line)
	if match := dbmateMarker.FindStringSubmatch(line); match != nil {
		return annotations[strings.ToLower(match[1])], nil
	}
	match := annotation.FindStringSubmatch(line)
	if match == nil {
		return noMarker, nil
	}
	words := strings.Fields(strings.ToLower(strings.ReplaceAll(match[2], "--", "")))
	switch command := strings.Join(words, " "); {
	case annotations[command] == noMarker && match[1] == "": // or else it is a list's item
		return 0, fmt.Errorf("%.60q is no annotation that Flotilla knows", line)
	default:
		return annotations[command], nil
	}
}

// A lineReader collects the sections of a file.
type lineReader struct {
	upward
	half          marker // upMarker, downMarker, or noMarker ahead of both
	text          strings.Builder
	firstLine     int   // of text
	starts        []int // as in a section
	outermost     bool  // of the current section
	noTransaction bool
	dropsReturns  bool // the tool reads CRLF as LF
	expands       bool
	doubtfulLine  int // where an undo half of an unknown tool may start
	doubtfulAt    int // the same, in text
}

// readUpward leaves out a file's undo halves.
func readUpward(sql string) (upward, error) {
	r := lineReader{firstLine: 1}
	number := 0
	for line := range strings.Lines(strings.TrimPrefix(sql, byteOrderMark)) {
		number++
		r.starts = append(r.starts, r.text.Len())
		if err := r.read(line, number); err != nil {
			return upward{}, fmt.Errorf("line %d: %w", number, err)
		}
	}
	if r.half == noMarker && r.doubtfulLine > 0 && holdsSQL(r.text.String()[r.doubtfulAt:]) {
		return upward{}, fmt.Errorf("line %d looks like the start of an undo half, which would "+
			"run too; remove that half, or else the comment", r.doubtfulLine)
	}
	r.endSection()
	if len(r.sections) == 0 {
		return upward{}, errors.New("it has an undo half, and no mark for the other")
	}
	for i := range r.sections {
		r.sections[i].outermost = r.sections[i].outermost || r.noTransaction || !r.byTool
	}
	return r.upward, nil
}

func (r *lineReader) read(line string, number int) error {
	if swallowed.MatchString(line) {
		return errors.New("a comment would swallow the lines after it, which end in CR alone; " +
			"save the file with LF or CRLF")
	}
	m, err := markerOf(line)
	r.byTool = r.byTool || m != noMarker
	switch m {
	case upMarker, downMarker:
		if r.half == noMarker && holdsSQL(r.text.String()) {
			return errors.New("SQL stands ahead of this first mark, and so in neither half")
		}
		if r.half != noMarker {
			r.endSection()
		}
		r.text.Reset()
		r.firstLine, r.starts = number+1, nil
		r.hasDown = r.hasDown || m == downMarker
		r.half, r.outermost = m, outsideOne.MatchString(line)
		r.dropsReturns = !dbmateMarker.MatchString(strings.TrimSpace(line))
	case endMarker:
		r.text.WriteString(statementEnd)
	case noTransactionMarker:
		r.noTransaction = true
	case expandMarker, literalMarker:
		r.expands = m == expandMarker
	case noMarker:
		if r.expands && r.half != downMarker && strings.Contains(line, "$") {
			return errors.New("goose would put in an environment variable; write its value instead")
		}
		if r.half == upMarker && !r.dropsReturns && misspeltDown.MatchString(strings.TrimSpace(line)) {
			return fmt.Errorf("%.60q is not -- migrate:down, so what follows would run too",
				strings.TrimSpace(line))
		}
		r.readSQL(line, number)
	}
	return err
}

// statementEnd also ends a comment on the statement's last line.
const statementEnd = "\n;\n"

func (r *lineReader) readSQL(line string, number int) {
	if r.doubtfulLine == 0 && otherDown.MatchString(strings.TrimSpace(line)) {
		r.doubtfulLine, r.doubtfulAt = number, r.text.Len()
	}
	r.byTool = r.byTool || number == 1 && strings.HasPrefix(line, drizzleCustom)
	if breakpoint.MatchString(line) {
		r.byTool, line = true, breakpoint.ReplaceAllLiteralString(line, statementEnd)
	} else if text, found := strings.CutSuffix(line, "\r\n"); found && r.dropsReturns {
		line = text + "\n"
	}
	r.text.WriteString(line)
}

func (r *lineReader) endSection() {
	if r.half != downMarker {
		r.sections = append(r.sections, section{r.text.String(), r.outermost, r.firstLine, r.starts})
	}
}

func holdsSQL(text string) bool {
	statements, err := split(text)
	return err != nil || len(statements) > 0
}
