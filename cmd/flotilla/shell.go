package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/peterh/liner"
	"golang.org/x/term"

	"github.com/flotilla-db/flotilla/internal/client"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

const shellHelp = `End a statement with a semicolon. A transaction left idle is rolled back.
.tables [PATTERN]      list tables and views
.schema [TABLE]        show CREATE statements
.mode table|csv|json   choose how rows are printed
.quit                  leave; so does Ctrl-D
`

// userObjects leaves out SQLite's and Flotilla's own tables.
const userObjects = `FROM sqlite_schema
	WHERE tbl_name NOT GLOB 'sqlite_*' AND tbl_name NOT GLOB 'libsql_flotilla_*'`

// minEditedWidth is what the editor needs beside the name of the database, in columns.
const minEditedWidth = 16

var errQuit = errors.New("quit")

// A shell runs SQL and dot commands on one stream.
type shell struct {
	*remote
	name   string
	stream *client.Stream
	format rowFormat
}

// A session is a shell at a terminal.
type session struct {
	*shell
	typed strings.Builder // lines that do not yet end with a whole statement
	// After a BEGIN has failed, what was pasted behind it must not commit statement by statement.
	beginFailed bool
}

// interact reads from the terminal until the user leaves.
func (s *session) interact(ctx context.Context) error {
	if _, err := s.Read(ctx, s.name, "SELECT 1"); err != nil {
		return err
	}
	fmt.Fprintf(s.out, "Connected to %s. Type .help for help.\n", s.URL(s.name))
	// At a narrow terminal the editor would change modes at each prompt, which loses part of a paste.
	if width, _, err := term.GetSize(int(os.Stdout.Fd())); err != nil || width < len(s.name)+minEditedWidth {
		os.Setenv("TERM", "dumb")
	}
	editor := liner.NewLiner()
	defer editor.Close()
	editor.SetCtrlCAborts(true)
	editor.SetMultiLineMode(true)
	editor.SetWordCompleter(insertTab)
	defer keepHistory(editor)()
	defer func() {
		if s.stream.InDoubt() {
			fmt.Fprintln(s.errs, "OUTCOME_UNKNOWN: the last transaction may have committed. Look before you repeat it.")
		} else if s.stream.InTransaction() {
			fmt.Fprintln(s.errs, "What the open transaction has not committed is rolled back.")
		}
	}()

	for ctx.Err() == nil {
		line, err := editor.Prompt(s.prompt())
		switch {
		case err == liner.ErrPromptAborted:
			s.typed.Reset()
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
			fmt.Fprintln(s.errs, printableLines(err.Error()))
		}
	}
	return ctx.Err()
}

// insertTab completes any word with a tab, which the editor would otherwise drop.
func insertTab(line string, at int) (head string, completions []string, tail string) {
	runes := []rune(line)
	return string(runes[:at]), []string{"\t"}, string(runes[at:])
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

func (s *session) prompt() string {
	switch {
	case s.typed.Len() > 0:
		return fmt.Sprintf("%*s> ", len(s.name), "...")
	case s.stream.InTransaction() || s.beginFailed:
		return s.name + "*> "
	default:
		return s.name + "> "
	}
}

// feed takes one line. Once the lines end with a whole statement it runs them, up to an error.
func (s *session) feed(ctx context.Context, line string) error {
	continued := s.typed.Len() > 0
	if !continued && strings.HasPrefix(line, ".") {
		command, err := parseDotCommand(line)
		if err != nil {
			return err
		}
		return command(ctx, s.shell)
	}
	s.typed.WriteString(line + "\n")
	if continued && !strings.Contains(line, ";") && !strings.Contains(line, "*/") {
		return nil // it can end nothing, and a long paste is not scanned again for each line
	}
	statements, rest := sqlite.Split(s.typed.String())
	if rest != "" {
		return nil
	}
	s.typed.Reset()
	for i, statement := range statements {
		if err := s.execute(ctx, statement); err != nil {
			for _, skipped := range statements[i+1:] {
				s.withhold(skipped)
			}
			return err
		}
	}
	return nil
}

func (s *session) begins(sql string) bool {
	return !s.stream.InTransaction() && startsWith(sql, "BEGIN", "SAVEPOINT")
}

// withhold notes a statement that is not sent, so that the rest of its transaction is not committed.
func (s *session) withhold(sql string) {
	s.beginFailed = s.beginFailed || s.begins(sql)
	s.stream.Withhold()
}

func (s *session) execute(ctx context.Context, sql string) error {
	begins := s.begins(sql)
	switch {
	case s.beginFailed && sqlite.VerbOf([]byte(sql)) == sqlite.Rollback:
		s.beginFailed = false
		return nil
	case s.beginFailed && !startsWith(sql, "BEGIN"):
		return errors.New("not run, since the transaction did not begin; type ROLLBACK; to go on")
	case strings.ContainsRune(sql, utf8.RuneError):
		// The editor has put this in place of whatever was not UTF-8.
		s.withhold(sql)
		return errors.New("not run, since the terminal sent text that is not UTF-8; " +
			"if you mean U+FFFD, write char(65533)")
	}
	began := time.Now()
	result, printed, err := s.query(ctx, sql)
	s.beginFailed = begins && err != nil
	if client.Uncertain(err) && s.stream.InTransaction() && startsWith(sql, "COMMIT", "END") {
		return fmt.Errorf("%w\ntype COMMIT; again to find out", err)
	}
	if err != nil {
		return err
	}
	took := time.Since(began).Round(100 * time.Microsecond)
	summary := "ok"
	if printed.rows != nil {
		summary = plural(printed.count, "row")
	} else if result.AffectedRows > 0 {
		summary = plural(int(result.AffectedRows), "row") + " changed"
	}
	fmt.Fprintf(s.out, "(%s, %s)\n", summary, took)
	return printed.err
}

type dotCommand func(context.Context, *shell) error

// parseDotCommand returns errQuit for the command that leaves.
func parseDotCommand(line string) (dotCommand, error) {
	list := func(query string) dotCommand {
		return func(ctx context.Context, s *shell) error { return s.printLines(ctx, query) }
	}
	command, argument, _ := strings.Cut(strings.TrimRight(line, "; \r"), " ")
	argument = strings.TrimSpace(argument)
	like := ""
	if argument != "" {
		like = " AND tbl_name LIKE '" + strings.ReplaceAll(argument, "'", "''") + "'"
	}
	switch command {
	case ".quit", ".exit":
		return nil, errQuit
	case ".help":
		return func(_ context.Context, s *shell) error {
			_, err := io.WriteString(s.out, shellHelp)
			return err
		}, nil
	case ".tables":
		return list("SELECT " + anyText("name") + userObjects + like +
			" AND type IN ('table', 'view') ORDER BY name"), nil
	case ".schema":
		return list("SELECT " + anyText("sql || ';'") + userObjects + like + " AND sql NOT NULL"), nil
	case ".mode":
		format, ok := rowFormats[argument]
		if !ok {
			return nil, errors.New(".mode takes table, csv or json")
		}
		return func(_ context.Context, s *shell) error { s.format = format; return nil }, nil
	default:
		return nil, fmt.Errorf("%s is not a command; see .help", command)
	}
}

// anyText selects a text even if it is not UTF-8. The bytes of a database in UTF-16 would be of no use.
func anyText(expression string) string {
	return fmt.Sprintf("iif(CAST('a' AS BLOB) = x'61', CAST(%[1]s AS BLOB), %[1]s) ", expression)
}

// printLines prints the first column of a query's rows, bare.
func (s *shell) printLines(ctx context.Context, query string) error {
	result, err := s.stream.Execute(ctx, query)
	for _, row := range result.Rows {
		for line := range strings.SplitSeq(strings.ToValidUTF8(row[0].Text(), "\uFFFD"), "\n") {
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
