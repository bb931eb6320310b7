package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/peterh/liner"

	"github.com/flotilla-db/flotilla/internal/client"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

const shellHelp = `End a statement with a semicolon. A transaction left idle is rolled back.
.tables                list tables and views
.schema [TABLE]        show CREATE statements
.mode table|csv|json   choose how rows are printed
.quit                  leave; so does Ctrl-D
`

// userObjects leaves out SQLite's and Flotilla's own tables.
const userObjects = `FROM sqlite_schema
	WHERE tbl_name NOT GLOB 'sqlite_*' AND tbl_name NOT GLOB 'libsql_flotilla_*'`

var errQuit = errors.New("quit")

// A shell runs lines of SQL and dot commands on one stream.
type shell struct {
	*remote
	name        string
	stream      *client.Stream
	format      rowFormat
	interactive bool
	unfinished  string // the lines of a statement that has not ended yet
}

// runScript runs all of a script, up to its first error.
func (s *shell) runScript(ctx context.Context, script io.Reader) error {
	lines := bufio.NewReader(script)
	for more := true; more; {
		line, err := lines.ReadString('\n')
		if more = err == nil; !more && err != io.EOF {
			return err
		}
		if err := s.feed(ctx, strings.TrimSuffix(line, "\n")); err == errQuit {
			break
		} else if err != nil {
			return err
		}
	}
	// The last statement needs no semicolon.
	if s.unfinished != "" {
		if err := s.execute(ctx, s.unfinished); err != nil {
			return err
		}
	}
	if s.stream.InTransaction() {
		return errors.New("the input ended inside a transaction, which was rolled back")
	}
	return nil
}

// interact reads from the terminal until the user leaves.
func (s *shell) interact(ctx context.Context) error {
	if _, err := s.stream.Execute(ctx, "SELECT 1"); err != nil {
		return err
	}
	s.interactive = true
	fmt.Fprintf(s.out, "Connected to %s. Type .help for help.\n", s.URL(s.name))
	editor := liner.NewLiner()
	defer editor.Close()
	editor.SetCtrlCAborts(true)
	editor.SetMultiLineMode(true)
	defer keepHistory(editor)()

	for ctx.Err() == nil {
		line, err := editor.Prompt(s.prompt())
		switch {
		case err == liner.ErrPromptAborted:
			s.unfinished = ""
			continue
		case err == io.EOF:
			fmt.Fprintln(s.out)
			return nil
		case err != nil:
			return err
		case strings.TrimSpace(line) != "":
			editor.AppendHistory(line)
		}
		if err := s.feed(ctx, line); err == errQuit {
			return nil
		} else if err != nil {
			fmt.Fprintln(s.errs, printable(err.Error()))
		}
	}
	return ctx.Err()
}

// keepHistory loads the history and returns the function that saves it. The shell works as well
// without, so errors are ignored.
func keepHistory(editor *liner.State) (save func()) {
	home, err := os.UserHomeDir()
	if err != nil {
		return func() {}
	}
	path := filepath.Join(home, ".flotilla_history")
	if f, err := os.Open(path); err == nil {
		editor.ReadHistory(f)
		f.Close()
	}
	return func() {
		if f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600); err == nil {
			editor.WriteHistory(f)
			f.Close()
		}
	}
}

func (s *shell) prompt() string {
	switch {
	case s.unfinished != "":
		return fmt.Sprintf("%*s> ", len(s.name), "...")
	case s.stream.InTransaction():
		return s.name + "*> "
	default:
		return s.name + "> "
	}
}

// feed takes one line, and runs whatever it completes.
func (s *shell) feed(ctx context.Context, line string) error {
	if s.unfinished == "" && strings.HasPrefix(line, ".") {
		return s.dotCommand(ctx, line)
	}
	var statements []string
	statements, s.unfinished = sqlite.Split(s.unfinished + line + "\n")
	for _, statement := range statements {
		if err := s.execute(ctx, statement); err != nil {
			s.unfinished = ""
			return err
		}
	}
	return nil
}

func (s *shell) execute(ctx context.Context, sql string) error {
	began := time.Now()
	result, err := s.stream.Execute(ctx, sql)
	if err != nil {
		return err
	}
	took := time.Since(began).Round(100 * time.Microsecond)
	summary := "ok"
	if len(result.Cols) > 0 {
		rows := s.format(s.out, columnNames(result))
		for _, row := range result.Rows {
			rows.write(row)
		}
		if err := rows.flush(); err != nil {
			return err
		}
		summary = plural(len(result.Rows), "row")
	} else if result.AffectedRows > 0 {
		summary = plural(int(result.AffectedRows), "row") + " changed"
	}
	if s.interactive {
		fmt.Fprintf(s.out, "(%s, %s)\n", summary, took)
	}
	return nil
}

func (s *shell) dotCommand(ctx context.Context, line string) error {
	command, argument, _ := strings.Cut(strings.TrimRight(line, "; \r"), " ")
	argument = strings.TrimSpace(argument)
	switch command {
	case ".quit", ".exit":
		return errQuit
	case ".help":
		_, err := io.WriteString(s.out, shellHelp)
		return err
	case ".tables":
		return s.printLines(ctx,
			"SELECT name "+userObjects+" AND type IN ('table', 'view') ORDER BY name")
	case ".schema":
		query := "SELECT sql || ';' " + userObjects + " AND sql NOT NULL"
		if argument != "" {
			query += " AND tbl_name LIKE '" + strings.ReplaceAll(argument, "'", "''") + "'"
		}
		return s.printLines(ctx, query)
	case ".mode":
		format, ok := rowFormats[argument]
		if !ok {
			return errors.New(".mode takes table, csv or json")
		}
		s.format = format
		return nil
	default:
		return fmt.Errorf("%s is not a command; see .help", command)
	}
}

// printLines prints the first column of a query's rows, bare.
func (s *shell) printLines(ctx context.Context, query string) error {
	result, err := s.stream.Execute(ctx, query)
	for _, row := range result.Rows {
		for line := range strings.SplitSeq(row[0].Text(), "\n") {
			fmt.Fprintln(s.out, printable(strings.ReplaceAll(line, "\t", "    ")))
		}
	}
	return err
}

// close rolls back an open transaction at once, even after an interrupt. Should that fail, the
// node does it a few seconds later.
func (s *shell) close(ctx context.Context) {
	if !s.stream.InTransaction() {
		return
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Second)
	defer cancel()
	s.stream.Close(ctx)
}
