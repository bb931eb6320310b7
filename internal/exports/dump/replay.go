package dump

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/flotilla-db/flotilla/internal/sqlite/sqltext"
)

// batchSize is about how long an INSERT of many rows gets.
const batchSize = 256 << 10

// A Replay turns the file that [Dump.Load] has made into statements that a tenant may run, with foreign keys
// off. A dump's own may not: they write to sqlite_schema, to virtual tables' data and to Flotilla's tables.
type Replay struct {
	db      *sql.DB
	objects []object // in the order of their creation
}

// An object is one of the dump's own tables, indexes, views or triggers.
type object struct {
	kind, name, sql string // kind is as in sqlite_schema, or "virtual"
	hasRowid        bool
	hasShadows      bool // it is a virtual table that stores something
}

// contentOption finds where a full-text table takes its text from, if not from itself.
var contentOption = regexp.MustCompile(`(?i)[(,]\s*content\s*=\s*(''|""|[,)])?`)

// OpenReplay fails if the file holds something that only an import can bring in.
func OpenReplay(ctx context.Context, path string) (*Replay, error) {
	db, err := sql.Open(driverName, path)
	if err != nil {
		return nil, err
	}
	r := &Replay{db: db}
	var o object
	var table string
	err = r.each(ctx, `SELECT coalesce(l.type, s.type), s.name, s.tbl_name, s.sql, l.wr IS 0,
			EXISTS (SELECT 1 FROM pragma_table_list h WHERE l.type = 'virtual' AND h.type = 'shadow'
				AND h.name IN (s.name || '_data', s.name || '_segdir', s.name || '_node'))
		FROM sqlite_schema s LEFT JOIN pragma_table_list(s.name) l ON s.type = 'table' AND l.schema = 'main'
		WHERE s.sql IS NOT NULL ORDER BY s.rowid`,
		[]any{&o.kind, &o.name, &table, &o.sql, &o.hasRowid, &o.hasShadows}, func() error {
			if content := contentOption.FindStringSubmatch(o.sql); o.kind == "virtual" && content != nil && content[1] != "" {
				return fmt.Errorf("%s is a full-text table without content", o.name)
			}
			if o.kind == "virtual" && strings.Contains(sqltext.Upper(o.sql), "LANGUAGEID") {
				return fmt.Errorf("%s is a full-text table of several languages", o.name)
			}
			if o.kind != "shadow" && !sqltext.IsReserved(table) && !sqltext.HasPrefixFold(table, "sqlite_") {
				r.objects = append(r.objects, o)
			}
			return nil
		})
	if err == nil {
		err = r.checkIndexes(ctx)
	}
	if err != nil {
		return nil, errors.Join(err, db.Close())
	}
	return r, nil
}

// indexesAnother reports whether it is a full-text table whose text is elsewhere. A replay rebuilds those.
func (o object) indexesAnother() bool { return o.hasShadows && contentOption.MatchString(o.sql) }

// checkIndexes fails if a rebuild would change what a search finds, as when rows were left out on purpose.
func (r *Replay) checkIndexes(ctx context.Context) error {
	for _, o := range r.objects {
		if !o.indexesAnother() {
			continue
		}
		check := "INSERT INTO %s (%[1]s) VALUES ('integrity-check')"
		if r.isFTS5(ctx, o) {
			check = "INSERT INTO %s (%[1]s, rank) VALUES ('integrity-check', 1)"
		}
		if _, err := r.db.ExecContext(ctx, fmt.Sprintf(check, sqltext.Quoted(o.name))); err != nil {
			return fmt.Errorf("the full-text index %s differs from its content", o.name)
		}
	}
	return nil
}

func (r *Replay) isFTS5(ctx context.Context, o object) bool {
	settings := o.name + "_config"
	return o.hasShadows && !r.Creates(settings) && r.HasRows(ctx, settings)
}

// Close closes the file.
func (r *Replay) Close() error { return r.db.Close() }

// Creates reports whether the dump has an object of that name.
func (r *Replay) Creates(name string) bool {
	return slices.ContainsFunc(r.objects, func(o object) bool { return sqltext.SameName(o.name, name) })
}

// HasRows reports whether there is such a table, with any.
func (r *Replay) HasRows(ctx context.Context, table string) bool {
	return r.db.QueryRowContext(ctx, "SELECT 1 FROM "+sqltext.Quoted(table)).Scan(new(int)) == nil
}

// CheckForeignKeys fails if a row lacks its parent.
func (r *Replay) CheckForeignKeys(ctx context.Context) error {
	var child, parent string
	return r.each(ctx, `SELECT "table", parent FROM pragma_foreign_key_check`, []any{&child, &parent}, func() error {
		return fmt.Errorf("a row of %s has no parent in %s", child, parent)
	})
}

// Run passes the statements to run, up to its first error.
func (r *Replay) Run(ctx context.Context, run func(sql string) error) error {
	var later, last []string // triggers must not see the rows, and a full-text index may read a view
	for _, o := range r.objects {
		if o.kind != "table" && o.kind != "virtual" {
			later = append(later, o.sql)
			continue
		}
		if err := run(o.sql); err != nil {
			return err
		}
		if err := r.copySettings(ctx, o, run); err != nil {
			return err
		}
		if o.indexesAnother() {
			last = append(last, fmt.Sprintf("INSERT INTO %s (%[1]s) VALUES ('rebuild')", sqltext.Quoted(o.name)))
		} else if o.kind == "table" || o.hasShadows {
			if err := r.copyRows(ctx, o, run); err != nil {
				return fmt.Errorf("the rows of %s: %w", o.name, err)
			}
		}
	}
	if r.HasRows(ctx, "sqlite_sequence") {
		var name, counter string
		if err := r.each(ctx, "SELECT quote(name), quote(max(seq)) FROM sqlite_sequence GROUP BY name", []any{&name, &counter}, func() error {
			last = append(last, "DELETE FROM sqlite_sequence WHERE name = "+name,
				"INSERT INTO sqlite_sequence VALUES ("+name+", "+counter+")")
			return nil
		}); err != nil {
			return err
		}
	}
	if r.HasRows(ctx, "sqlite_stat1") {
		last = append(last, "ANALYZE")
	}
	for _, statement := range append(later, last...) {
		if err := run(statement); err != nil {
			return err
		}
	}
	return ctx.Err() // or HasRows may have been wrong
}

// copySettings is for those of an FTS5 table, such as its rank.
func (r *Replay) copySettings(ctx context.Context, o object, run func(sql string) error) error {
	if !r.isFTS5(ctx, o) {
		return nil
	}
	var key, value string
	return r.each(ctx, "SELECT quote(k), quote(v) FROM "+sqltext.Quoted(o.name+"_config")+" WHERE k <> 'version'",
		[]any{&key, &value}, func() error {
			return run(fmt.Sprintf("INSERT INTO %s (%[1]s, rank) VALUES (%s, %s)", sqltext.Quoted(o.name), key, value))
		})
}

func (r *Replay) copyRows(ctx context.Context, o object, run func(sql string) error) error {
	columns, err := r.columns(ctx, o)
	if err != nil {
		return err
	}
	values, targets, selected := make([]any, len(columns)), []any{}, []string{}
	for i, column := range columns {
		targets = append(targets, &values[i])
		selected = append(selected, fmt.Sprintf("iif(typeof(%s) = 'text', CAST(%[1]s AS BLOB), quote(%[1]s))", column))
	}
	table := sqltext.Quoted(o.name)
	var rows []byte
	flush := func() error {
		if len(rows) == 0 {
			return nil
		}
		defer func() { rows = rows[:0] }()
		return run(fmt.Sprintf("INSERT INTO %s (%s) VALUES %s", table, strings.Join(columns, ","), rows[1:]))
	}
	err = r.each(ctx, "SELECT "+strings.Join(selected, ",")+" FROM "+table, targets, func() error {
		rows = append(rows, ",("...)
		for _, value := range values {
			rows = append(appendLiteral(rows, value), ',')
		}
		if rows[len(rows)-1] = ')'; len(rows) < batchSize {
			return nil
		}
		return flush()
	})
	if err != nil {
		return err
	}
	return flush()
}

// columns returns those that can be written, quoted. The rowid is among them if any name reaches it.
func (r *Replay) columns(ctx context.Context, o object) (columns []string, _ error) {
	aliases := []string{"rowid", "_rowid_", "oid"}
	var name string
	var hidden bool
	err := r.each(ctx, "SELECT name, hidden > 0 FROM pragma_table_xinfo(?)", []any{&name, &hidden}, func() error {
		aliases = slices.DeleteFunc(aliases, func(alias string) bool { return sqltext.SameName(alias, name) })
		if !hidden {
			columns = append(columns, sqltext.Quoted(name))
		}
		return nil
	}, o.name)
	if o.hasRowid && len(aliases) > 0 {
		columns = append(columns, aliases[0])
	}
	return columns, err
}

// appendLiteral takes the bytes of a text, or any other value as quote() gives it. That stops at a NUL.
func appendLiteral(b []byte, value any) []byte {
	text, isText := value.([]byte)
	switch {
	case !isText:
		return fmt.Append(b, value)
	case !utf8.Valid(text) || slices.Contains(text, 0):
		return fmt.Appendf(b, "CAST(x'%x' AS TEXT)", text)
	}
	return append(b, "'"+strings.ReplaceAll(string(text), "'", "''")+"'"...)
}

// each calls visit with every row of a query in targets.
func (r *Replay) each(ctx context.Context, query string, targets []any, visit func() error, args ...any) error {
	rows, err := r.db.QueryContext(ctx, query, args...)
	if err != nil {
		return err
	}
	defer rows.Close()
	for rows.Next() {
		if err := rows.Scan(targets...); err != nil {
			return err
		}
		if err := visit(); err != nil {
			return err
		}
	}
	return rows.Err()
}
