package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/flotilla-db/flotilla/internal/client"
	"github.com/flotilla-db/flotilla/internal/exports/dump"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// These match the outlines of statements. sqlite3, D1 and Python each begin a dump in their own way.
var (
	turnsKeysOff = regexp.MustCompile(`^PRAGMA FOREIGN_KEYS = OFF`)
	beginsDump   = regexp.MustCompile(turnsKeysOff.String() + `|^PRAGMA DEFER_FOREIGN_KEYS = TRUE|^BEGIN TRANSACTION ;`)
	withinDump   = regexp.MustCompile(beginsDump.String() +
		`|^(INSERT INTO|CREATE (TABLE|VIRTUAL|UNIQUE|INDEX|VIEW|TRIGGER)|ANALYZE|COMMIT|PRAGMA WRITABLE_SCHEMA =|DELETE FROM SQLITE_SEQUENCE)`)
)

func (s scriptStep) outline() string { return strings.Join(sqlite.Outline(s.sql, 4), " ") }

func isDump(steps []scriptStep) bool {
	return len(steps) > 0 && beginsDump.MatchString(steps[0].outline()) &&
		!slices.ContainsFunc(steps, func(s scriptStep) bool {
			return !withinDump.MatchString(s.outline()) || dump.Queries(s.sql)
		})
}

// runPiped runs a script from standard input. A whole dump of objects that the database lacks goes through
// a local file. Anything else runs as it is written.
func (s *shell) runPiped(ctx context.Context, script []byte) error {
	text := script
	if dump.HasCRLF(script) {
		text = bytes.ReplaceAll(script, []byte("\r\n"), []byte("\n"))
	}
	steps, err := parseScript(text)
	if err != nil {
		return err
	}
	d := dump.Recognize(bytes.NewReader(script))
	if d == nil || !isDump(steps) {
		return s.runSteps(ctx, steps)
	}
	dir, err := os.MkdirTemp("", "flotilla-sql-")
	if err != nil {
		return s.runSteps(ctx, steps)
	}
	defer os.RemoveAll(dir)
	path := filepath.Join(dir, "dump.db")
	if d.Load(ctx, path) != nil { // it builds on what the database has, or will fail there too
		return s.runSteps(ctx, steps)
	}
	replay, obstacle := dump.OpenReplay(ctx, path)
	if obstacle == nil {
		defer replay.Close()
		obstacle = s.checkReplay(ctx, replay, turnsKeysOff.MatchString(steps[0].outline()))
	}
	if obstacle == nil {
		return s.replay(ctx, replay)
	}
	if err := s.runSteps(ctx, steps); err != nil {
		return fmt.Errorf("%w\nIt ran as a script and not as a dump, since %v. "+
			"'flotilla db import' makes a new database from any dump", err, obstacle)
	}
	return nil
}

// checkReplay returns why a replay would not have the effect of its dump.
func (s *shell) checkReplay(ctx context.Context, replay *dump.Replay, keysOff bool) error {
	if replay.HasRows(ctx, "libsql_flotilla_migrations") {
		return errors.New("it has a record of migrations")
	}
	existing, err := s.stream.Execute(ctx, "SELECT name FROM sqlite_schema")
	for _, row := range existing.Rows {
		if name := row[0].Text(); replay.Creates(name) {
			return fmt.Errorf("%s exists", printable(name))
		}
	}
	if err != nil || keysOff {
		return err
	}
	return replay.CheckForeignKeys(ctx)
}

func (s *shell) replay(ctx context.Context, replay *dump.Replay) error {
	run := func(sql string) error {
		_, err := s.stream.Execute(ctx, sql)
		return err
	}
	err := run("PRAGMA foreign_keys = OFF")
	if err == nil {
		err = run("BEGIN IMMEDIATE")
	}
	if err == nil {
		err = replay.Run(ctx, run)
	}
	if err == nil {
		if err = run("COMMIT"); client.Uncertain(err) {
			return fmt.Errorf("%w\n%s: the whole dump", err, inDoubt)
		}
	}
	if err != nil {
		return fmt.Errorf("%w\n%s: the whole dump. 'flotilla db import' takes one of any size", err, rolledBack)
	}
	return nil
}
