package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/flotilla-db/flotilla/internal/client"
	"github.com/flotilla-db/flotilla/internal/exports/dump"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// These match the outlines of statements. sqlite3, D1 and Python each begin a dump in their own way.
var (
	turnsKeysOff = regexp.MustCompile(`^PRAGMA FOREIGN_KEYS = OFF`)
	defersKeys   = regexp.MustCompile(`^PRAGMA DEFER_FOREIGN_KEYS = TRUE`)
	beginsDump   = regexp.MustCompile(turnsKeysOff.String() + `|` + defersKeys.String() + `|^BEGIN TRANSACTION ;`)
	withinDump   = regexp.MustCompile(beginsDump.String() + `|^(INSERT INTO|CREATE (TABLE|VIRTUAL|UNIQUE|INDEX|VIEW|TRIGGER)|` +
		`ANALYZE|COMMIT|ROLLBACK( ;)?$|PRAGMA WRITABLE_SCHEMA =|DELETE FROM SQLITE_SEQUENCE)`)
	// DB Browser for SQLite can put this ahead of each CREATE.
	makesWay = regexp.MustCompile(`^DROP (TABLE|INDEX|VIEW|TRIGGER) IF EXISTS$`)
)

// errUncheckedEnd is for a dump like D1's, which has no transaction.
var errUncheckedEnd = errors.New("it does not end in COMMIT, so nothing shows whether it was cut short; " +
	"if you know that it was not, add --whole")

// dumpFlags take a dump that may not give the database that it was made from. They have no gain to measure, and are
// off because only the user can tell. See journal/decisions/dumps.md.
type dumpFlags struct {
	whole     bool // half a dump would pass for all: give it once the file's size or last rows are checked
	newRowIDs bool // a search could find the wrong rows: give it if no virtual table holds another table's rowids
	keepBytes bool // text in another encoding could not be read: give it if the database really held those bytes
}

func (f *dumpFlags) addTo(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.BoolVar(&f.whole, "whole", false, "take a dump for whole although it does not end in COMMIT, as D1's does not")
	flags.BoolVar(&f.newRowIDs, "accept-new-rowids", false, "take a dump that lacks rowids, although it has a virtual table with rows")
	flags.BoolVar(&f.keepBytes, "keep-bytes", false, "store a dump's text that is not UTF-8 as it is")
}

// toKeepBytes ends the refusal of a dump that is not UTF-8.
const toKeepBytes = "add --keep-bytes, if the database really held those bytes"

// check judges a dump that was loaded into a file.
func (f dumpFlags) check(ctx context.Context, d *dump.Dump, path string) error {
	if err := d.Encoding.Check(toKeepBytes); err != nil && !f.keepBytes {
		return err
	}
	return d.CheckRowIDs(ctx, path, f.newRowIDs)
}

func (s scriptStep) outline() string { return strings.Join(sqlite.Outline(s.sql, 4), " ") }

func (s scriptStep) isFinished() bool {
	_, end := sqlite.Cut([]byte(s.sql))
	return end > 0
}

// mayBeOfDump reports whether a dump could have the statement, or one that was cut to this.
func (s scriptStep) mayBeOfDump() bool {
	outline := s.outline()
	isCut := func(whole string) bool { return strings.HasPrefix(whole, outline) && s.dot == nil && !s.isFinished() }
	return withinDump.MatchString(outline) && !dump.Queries(s.sql) || slices.ContainsFunc([]string{
		"INSERT INTO", "CREATE TABLE", "CREATE VIRTUAL", "CREATE UNIQUE", "CREATE INDEX", "CREATE VIEW", "CREATE TRIGGER",
		"ANALYZE", "DELETE FROM SQLITE_SEQUENCE",
	}, isCut)
}

func isDump(steps []scriptStep) bool {
	if len(steps) < 2 || !beginsDump.MatchString(steps[0].outline()) {
		return false
	}
	// Without a transaction, a script that drops is more likely a person's.
	begins := startsWith(steps[0].sql, "BEGIN") || startsWith(steps[1].sql, "BEGIN")
	for _, s := range steps {
		if !s.mayBeOfDump() && !(begins && makesWay.MatchString(s.outline())) {
			return false
		}
	}
	// One that creates nothing is known by a start that a person would hardly type.
	return defersKeys.MatchString(steps[0].outline()) || beginsDump.MatchString(steps[1].outline()) ||
		slices.ContainsFunc(steps, func(s scriptStep) bool { return startsWith(s.sql, "CREATE") })
}

// bodyOf returns a dump's statements without those of its transactions, or why it is not whole.
func bodyOf(steps []scriptStep, whole bool) (body []scriptStep, _ error) {
	open, committed := false, false
	for _, step := range steps {
		switch verb := sqlite.VerbOf([]byte(step.sql)); {
		case verb == sqlite.Rollback:
			return nil, fmt.Errorf("line %d: %w", step.line, dump.ErrRollsBack)
		case verb == sqlite.Commit:
			open, committed = false, true
		case !step.isFinished():
			return nil, fmt.Errorf("line %d: %w", step.line, dump.ErrNoSemicolon)
		case verb == sqlite.MayEnd || verb == sqlite.Begin && open:
			return nil, fmt.Errorf("line %d: %w", step.line, dump.ErrNoCommit)
		case verb == sqlite.Begin:
			open = true
		case !turnsKeysOff.MatchString(step.outline()):
			body, committed = append(body, step), false
		}
	}
	switch {
	case open:
		return nil, dump.ErrNoCommit
	case !committed && !whole && !startsWith(steps[0].sql, "BEGIN"):
		return nil, errUncheckedEnd
	}
	return body, nil
}

// runPiped runs a script from standard input. One that looks like a dump is one transaction.
func (s *shell) runPiped(ctx context.Context, script []byte, flags dumpFlags) error {
	if err := refuseBinary(script); err != nil {
		return err
	}
	script, err := io.ReadAll(dump.Decode(bytes.NewReader(script)))
	if err != nil {
		return err
	}
	steps, stray, err := parsePiped(script, flags.keepBytes)
	if err != nil {
		return err
	} else if !isDump(steps) {
		return s.runSteps(ctx, steps)
	}
	body, err := bodyOf(steps, flags.whole)
	if err != nil {
		return fmt.Errorf("nothing of the dump was loaded: %w", err)
	}
	keysOff := turnsKeysOff.MatchString(steps[0].outline())
	obstacle, err := s.replay(ctx, script, keysOff, flags)
	if obstacle == nil {
		return err
	} else if stray {
		return fmt.Errorf("nothing of the dump was loaded: only 'flotilla db import --keep-bytes' can keep its bytes, since %w", obstacle)
	}
	err = s.inOneTransaction(ctx, keysOff, func() error { return s.runInBatches(ctx, body) })
	if err != nil {
		return fmt.Errorf("%w\nIt ran as it is written, since %v", err, obstacle)
	}
	return nil
}

// refuseBinary names the files that are taken for scripts by mistake.
func refuseBinary(script []byte) error {
	if bytes.HasPrefix(script, []byte(sqliteHeader)) {
		return errors.New("the input is a SQLite file, and not SQL; see 'flotilla db import'")
	}
	return refusePacked("the input", bytes.NewReader(script))
}

// parsePiped reports stray for a dump with bytes that are not UTF-8. Its steps then lack those, and must not be run.
func parsePiped(script []byte, keepBytes bool) (steps []scriptStep, stray bool, err error) {
	if dump.HasCRLF(script) {
		script = bytes.ReplaceAll(script, []byte("\r\n"), []byte("\n"))
	}
	if steps, err = parseScript(script); err == nil || utf8.Valid(script) {
		return steps, false, err
	}
	if steps, err = parseScript(bytes.ToValidUTF8(script, []byte("?"))); err != nil {
		return nil, false, err
	}
	keep := toKeepBytes
	if !isDump(steps) {
		keep = "write such text as CAST(x'...' AS TEXT)"
	} else if keepBytes {
		return steps, true, nil
	}
	var encoding dump.Encoding
	encoding.See(script, 1)
	return nil, false, fmt.Errorf("nothing was run: %w", encoding.Check(keep))
}

// replay takes a dump through a local file, which can run statements that a tenant may not. It returns an
// obstacle, and has changed nothing, if that would not have the effect of the dump.
func (s *shell) replay(ctx context.Context, script []byte, keysOff bool, flags dumpFlags) (obstacle, _ error) {
	d := dump.Recognize(bytes.NewReader(script))
	if d == nil {
		return errors.New("it begins with a long comment"), nil
	}
	dir, err := os.MkdirTemp("", "flotilla-sql-")
	if err != nil {
		return err, nil
	}
	defer os.RemoveAll(dir)
	path := filepath.Join(dir, "dump.db")
	if err := d.Load(ctx, path); err != nil {
		return fmt.Errorf("it does not load by itself (%w)", err), nil
	}
	if err := flags.check(ctx, d, path); err != nil {
		return nil, fmt.Errorf("nothing of the dump was loaded: %w", err)
	}
	replay, err := dump.OpenReplay(ctx, path)
	if err != nil {
		return err, nil
	}
	defer replay.Close()
	if err := s.checkReplay(ctx, d, replay, keysOff); err != nil {
		return err, nil
	}
	err = s.inOneTransaction(ctx, true, func() error {
		return replay.Run(ctx, func(sql string) error { return s.stream.Sequence(ctx, sql) })
	})
	if err == nil && replay.LeftOut != nil {
		fmt.Fprintf(s.errs, "Note: only 'flotilla db import' brings Flotilla's own records: %s.\n",
			printable(strings.Join(replay.LeftOut, ", ")))
	}
	return nil, err
}

// checkReplay returns why a replay would not have the effect of its dump.
func (s *shell) checkReplay(ctx context.Context, d *dump.Dump, replay *dump.Replay, keysOff bool) error {
	existing, err := s.stream.Execute(ctx, "SELECT name FROM sqlite_schema")
	for _, row := range existing.Rows {
		if name := row[0].Text(); replay.Creates(name) || d.Drops(name) {
			return fmt.Errorf("%s exists", printable(name))
		}
	}
	if err != nil || keysOff {
		return err
	}
	return replay.CheckForeignKeys(ctx)
}

// runInBatches spares a round trip for each row, for which a transaction has no time.
func (s *shell) runInBatches(ctx context.Context, steps []scriptStep) error {
	var batch strings.Builder
	first := 0
	for i, step := range steps {
		if batch.WriteString(step.sql); batch.Len() < dump.BatchSize && i < len(steps)-1 {
			continue
		}
		if err := s.stream.Sequence(ctx, batch.String()); err != nil {
			return fmt.Errorf("lines %d to %d: %w", steps[first].line, step.line, err)
		}
		batch.Reset()
		first = i + 1
	}
	return nil
}

func (s *shell) inOneTransaction(ctx context.Context, keysOff bool, load func() error) (err error) {
	if keysOff {
		_, err = s.stream.Execute(ctx, "PRAGMA foreign_keys = OFF")
	}
	if err == nil {
		_, err = s.stream.Execute(ctx, "BEGIN IMMEDIATE")
	}
	if err == nil {
		err = load()
	}
	if err == nil {
		if _, err = s.stream.Execute(ctx, "COMMIT"); client.Uncertain(err) {
			return fmt.Errorf("%w\n%s: the whole dump", err, inDoubt)
		}
	}
	if err != nil {
		return fmt.Errorf("%w\n%s: the whole dump. 'flotilla db import' makes a new database from any dump, "+
			"of any size", err, rolledBack)
	}
	return nil
}
