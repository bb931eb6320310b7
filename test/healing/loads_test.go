package healing

import (
	"context"
	"crypto/rand"
	"database/sql"
	"errors"
	"fmt"
	"strings"
	"sync"

	flotilla "github.com/flotilla-db/flotilla/clients/go"
)

// A load is one kind of call. Each call that writes adds two rows to lines, under its ref.
type load struct {
	name      string
	databases size
	schema    func() []string
	// callers keep a cluster busy without overloading it.
	callers int
	// most calls are under way at once, so that the test's own memory is bounded.
	most      size
	onlyReads bool
	call      func(ctx context.Context, db *sql.DB, ref int) error
}

// A size is a number for each form of the test.
type size struct{ small, full int }

func (s size) get() int {
	if *full {
		return s.full
	}
	return s.small
}

const (
	linesTable = "CREATE TABLE lines (ref, amount)"
	addLine    = "INSERT INTO lines VALUES (?, ?)"
)

func schemaOf(statements ...string) func() []string { return func() []string { return statements } }

func series(length int) string {
	return fmt.Sprintf("(WITH RECURSIVE c(x) AS (SELECT 1 UNION ALL SELECT x + 1 FROM c WHERE x < %d) SELECT x FROM c)", length)
}

// post sends the two lines, and more, as one batch.
func post(ctx context.Context, db *sql.DB, ref int, more ...flotilla.Statement) error {
	_, err := flotilla.Batch(ctx, db, append(more, flotilla.SQL(addLine, ref, 1), flotilla.SQL(addLine, ref, -1))...)
	return err
}

// A batch or a transaction revalues all accounts. That costs a node enough that a few CPUs can offer five times what holds.
const revalue = "UPDATE accounts SET balance = balance + ?"

var accounts = schemaOf("CREATE TABLE accounts (id INTEGER PRIMARY KEY, balance)", "INSERT INTO accounts SELECT x, 0 FROM "+series(2000))

var batches = &load{
	name: "batches", databases: size{12, 240}, callers: 256, most: size{5000, 100_000},
	schema: accounts,
	call: func(ctx context.Context, db *sql.DB, ref int) error {
		return post(ctx, db, ref, flotilla.SQL(revalue, ref%7))
	},
}

var transactions = &load{
	name: "transactions", databases: size{12, 240}, callers: 128, most: size{5000, 100_000},
	schema: accounts,
	call: func(ctx context.Context, db *sql.DB, ref int) error {
		return flotilla.Transact(ctx, db, func(tx *sql.Tx) error {
			var last int
			if err := tx.QueryRowContext(ctx, "SELECT ifnull(max(rowid), 0) FROM lines").Scan(&last); err != nil {
				return err
			} else if last%2 != 0 {
				return fmt.Errorf("%w: half of a posting", errWrong)
			} else if _, err := tx.ExecContext(ctx, addLine, ref, 1); err != nil {
				return err
			}
			_, err := tx.ExecContext(ctx, revalue+"; "+addLine, ref%7, ref, -1)
			return err
		})
	},
}

var errWrong = errors.New("a wrong answer")

var reports = &load{
	name: "reports", databases: size{12, 80}, callers: 9, most: size{5000, 100_000}, onlyReads: true,
	schema: schemaOf("CREATE TABLE one AS SELECT 1"),
	call: func(ctx context.Context, db *sql.DB, _ int) error {
		const rows = 500_000
		var count int
		err := db.QueryRowContext(ctx, "SELECT count(*) FROM "+series(rows)+", one").Scan(&count)
		if err == nil && count != rows {
			return fmt.Errorf("%w: %d rows", errWrong, count)
		}
		return err
	},
}

var scan = sync.OnceValue(func() []byte {
	b := make([]byte, 4<<20)
	rand.Read(b)
	return b
})

var largeRows = &load{
	name: "rows", databases: size{6, 24}, callers: 6, most: size{40, 400},
	schema: schemaOf("CREATE TABLE scans (id INTEGER PRIMARY KEY, body)"),
	// Each takes the place of the last, so that the disk does not fill, and shifts its bytes, so that every page changes.
	call: func(ctx context.Context, db *sql.DB, ref int) error {
		return post(ctx, db, ref, flotilla.SQL("REPLACE INTO scans VALUES (1, ?)", scan()[ref%1000:]))
	},
}

// With -full, a node cannot keep all that it leads of these open.
var largeSchemas = &load{
	name: "schemas", databases: size{12, 360}, callers: 24, most: size{5000, 100_000},
	schema: auditedTables,
	call:   func(ctx context.Context, db *sql.DB, ref int) error { return post(ctx, db, ref) },
}

// auditedTables are 120 tables of 25 columns, each with the usual three triggers. They take 3.5 MB when open.
func auditedTables() []string {
	var columns, pairs []string
	for i := range 25 {
		columns, pairs = append(columns, fmt.Sprintf("field_%d TEXT", i)), append(pairs, fmt.Sprintf("'field_%d', ROW.field_%[1]d", i))
	}
	row := func(which string) string {
		return "json_object(" + strings.ReplaceAll(strings.Join(pairs, ", "), "ROW", which) + ")"
	}
	schema := []string{"CREATE TABLE audit (at, name, what, old, new)"}
	for i := range 120 {
		schema = append(schema, fmt.Sprintf("CREATE TABLE table_%d (id INTEGER PRIMARY KEY, %s)", i, strings.Join(columns, ", ")))
		for event, rows := range map[string]string{"INSERT": "NULL, " + row("new"), "UPDATE": row("old") + ", " + row("new"), "DELETE": row("old") + ", NULL"} {
			schema = append(schema, fmt.Sprintf(
				"CREATE TRIGGER audit_%d_%s AFTER %[2]s ON table_%[1]d BEGIN INSERT INTO audit VALUES (unixepoch(), %[1]d, '%[2]s', %s); END", i, event, rows))
		}
	}
	return schema
}

// postings are those of the tenants beside one that floods.
var postings = &load{
	name: "others", databases: size{12, 60}, most: size{5000, 100_000},
	schema: schemaOf(),
	call:   func(ctx context.Context, db *sql.DB, ref int) error { return post(ctx, db, ref) },
}
