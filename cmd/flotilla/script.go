package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/flotilla-db/flotilla/internal/client"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// A scriptStep is one statement or dot command of a script.
type scriptStep struct {
	line   int // where it starts
	sql    string
	dot    dotCommand // if there is no SQL
	undone bool       // it ran, and then the script rolled it back
}

// parseScript cuts a script into steps, and refuses it if any of them could not be sent as it is.
func parseScript(script []byte) (steps []scriptStep, _ error) {
	newline := []byte("\n")
	for at, line := 0, 1; ; {
		start, end := sqlite.Cut(script[at:])
		line += bytes.Count(script[at:at+start], newline)
		at += start
		text, step := script[at:], scriptStep{line: line}
		var err error
		switch {
		case len(text) == 0:
			return steps, nil
		case text[0] == '.' && (at == 0 || script[at-1] == '\n'):
			text, _, _ = bytes.Cut(text, newline)
			step.dot, err = parseDotCommand(string(text))
		case end > 0:
			text = text[:end-start]
			fallthrough
		case lacksOnlySemicolon(text):
			step.sql = string(text)
			err = client.CheckSQL(step.sql)
		default:
			err = cmp.Or(client.CheckSQL(string(text)),
				errors.New("the input ends inside a string or a trigger"))
		}
		if err == errQuit {
			return steps, nil
		}
		if err != nil {
			return nil, fmt.Errorf("line %d: %w; nothing was run", line, err)
		}
		steps = append(steps, step)
		at, line = at+len(text), line+bytes.Count(text, newline)
	}
}

// lacksOnlySemicolon reports whether text will do as a script's last statement. SQLite also lets
// that end in a comment of either kind.
func lacksOnlySemicolon(text []byte) bool {
	_, end := sqlite.Cut(slices.Concat(text, []byte("\n;*/;")))
	return end > 0
}

// runScript runs a script up to its first error, which then says what became of each part.
func (s *shell) runScript(ctx context.Context, script []byte) error {
	steps, err := parseScript(script)
	if err != nil {
		return err
	}
	return s.runSteps(ctx, steps)
}

func (s *shell) runSteps(ctx context.Context, steps []scriptStep) error {
	settled := 0 // steps before the open transaction, or all so far if there is none
	var open []savepoint
	for i, step := range steps {
		var printErr error
		if step.sql == "" {
			printErr = step.dot(ctx, s)
		} else if _, printed, err := s.query(ctx, step.sql); err != nil {
			return stopped(steps, settled, i, err)
		} else {
			open = followRollbacks(steps[:i+1], settled, open)
			printErr = printed.err
		}
		if !s.stream.InTransaction() {
			settled, open = i+1, nil
		}
		if printErr != nil {
			return fmt.Errorf("line %d: %w%s", step.line, printErr,
				account(steps, settled, i+1, rolledBack))
		}
	}
	if settled < len(steps) {
		return errors.New("the input ended inside a transaction" +
			account(steps, settled, len(steps), rolledBack))
	}
	return nil
}

// A savepoint is one that a script has open.
type savepoint struct {
	name string
	step int
}

// followRollbacks marks what the last of the steps has rolled back, if anything, and returns the
// savepoints that it leaves open. Its transaction began at the step with index began.
func followRollbacks(steps []scriptStep, began int, open []savepoint) []savepoint {
	last := len(steps) - 1
	action, name := sqlite.SavepointOf(steps[last].sql)
	named := len(open) - 1
	for named >= 0 && open[named].name != name {
		named--
	}
	switch {
	case action == sqlite.SetsSavepoint:
		return append(open, savepoint{name, last})
	case action == sqlite.ReleasesSavepoint && named >= 0:
		return open[:named]
	case action == sqlite.RollsBackToSavepoint && named >= 0:
		began, open = open[named].step+1, open[:named+1]
	case sqlite.VerbOf([]byte(steps[last].sql)) != sqlite.Rollback:
		return open
	}
	for i := began; i <= last; i++ {
		steps[i].undone = true
	}
	return open
}

const (
	rolledBack = "Rolled back"
	inDoubt    = "Perhaps committed, perhaps not"
)

// stopped returns the error of a script whose statement at index failed has returned err.
func stopped(steps []scriptStep, settled, failed int, err error) error {
	if len(steps) == 1 {
		return err
	}
	mayCommit := settled == failed || startsWith(steps[failed].sql, "COMMIT", "END", "RELEASE")
	fate := rolledBack
	switch {
	case mayCommit && client.Uncertain(err):
		fate = inDoubt
	case settled == failed:
		fate = "Failed" // its error says if it was not undone
	}
	return fmt.Errorf("line %d: %w%s", steps[failed].line, err,
		account(steps, settled, failed+1, fate))
}

// account tells of the steps that are settled, those up to ran that met a fate, and the rest.
func account(steps []scriptStep, settled, ran int, fate string) string {
	var b strings.Builder
	part := func(what string, steps []scriptStep) {
		isDot := func(s scriptStep) bool { return s.dot != nil }
		steps = slices.DeleteFunc(slices.Clone(steps), isDot)
		if len(steps) == 0 {
			return
		}
		first, last := steps[0], steps[len(steps)-1]
		lines := fmt.Sprint("line ", first.line)
		if end := last.line + strings.Count(strings.TrimSpace(last.sql), "\n"); end > first.line {
			lines = fmt.Sprintf("lines %d to %d", first.line, end)
		}
		fmt.Fprintf(&b, "\n%s: %s, on %s.", what, plural(len(steps), "statement"), lines)
	}
	parts := func(what string, steps []scriptStep) {
		for len(steps) > 0 {
			n, label := 1, what
			for n < len(steps) && steps[n].undone == steps[0].undone {
				n++
			}
			if steps[0].undone {
				label = rolledBack
			}
			part(label, steps[:n])
			steps = steps[n:]
		}
	}
	parts("Done", steps[:settled])
	parts(fate, steps[settled:ran])
	part("Not run", steps[ran:])
	return b.String()
}

// startsWith reports whether a statement's first word is one of these.
func startsWith(sql string, keywords ...string) bool {
	first := sqlite.Outline(sql, 1)
	return len(first) == 1 && slices.Contains(keywords, first[0])
}
