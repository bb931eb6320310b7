package dump

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/flotilla-db/flotilla/internal/sqlite/sqltext"
)

// BatchSize is about how much of a dump goes into one call.
const BatchSize = 256 << 10

// A Replay turns the file that [Dump.Load] has made into statements that a tenant may run, with foreign keys
// off. A dump's own may not: they write to sqlite_schema, to virtual tables' data and to Flotilla's tables.
type Replay struct {
	db      *sql.DB
	objects []object
	// LeftOut names the tables in which a cluster kept its own records of the database that was dumped.
	LeftOut []string
}

// An object is one of the dump's own tables, indexes, views or triggers.
type object struct {
	kind, name, sql string // kind is as in sqlite_schema, or "virtual"
	hasRowid        bool
	table           string   // as in sqlite_schema
	shadows         []string // see shadowsOf
}

// open lists all objects of the file but SQLite's own.
func open(ctx context.Context, path string) (*Replay, error) {
	db, err := sql.Open(driverName, path)
	if err != nil {
		return nil, err
	}
	r := &Replay{db: db}
	var o object
	err = r.each(ctx, `SELECT iif(l.type = 'virtual', l.type, s.type), s.name, s.tbl_name, s.sql, l.wr IS 0
		FROM sqlite_schema s LEFT JOIN pragma_table_list(s.name) l ON s.type = 'table' AND l.schema = 'main'
		WHERE s.sql IS NOT NULL ORDER BY s.rowid`,
		[]any{&o.kind, &o.name, &o.table, &o.sql, &o.hasRowid}, func() error {
			if !sqltext.HasPrefixFold(o.table, "sqlite_") {
				r.objects = append(r.objects, o)
			}
			return nil
		})
	if err != nil {
		return nil, errors.Join(err, db.Close())
	}
	return r, nil
}

// OpenReplay fails if the file holds something that only an import can bring in.
func OpenReplay(ctx context.Context, path string) (*Replay, error) {
	r, err := open(ctx, path)
	if err != nil {
		return nil, err
	}
	if err := r.choose(ctx); err != nil {
		return nil, errors.Join(err, r.Close())
	}
	return r, nil
}

// choose keeps the objects that a replay creates. Virtual tables come last, since a node takes no table
// whose name would do for part of one that exists.
func (r *Replay) choose(ctx context.Context) (err error) {
	var virtual, others []object
	for _, o := range r.objects {
		switch {
		case sqltext.SameName(o.name, "libsql_flotilla_migrations") && r.hasRows(ctx, o.name):
			return errors.New("it has a record of migrations")
		case sqltext.HasPrefixFold(o.table, sqltext.ReservedPrefix+"_"):
			r.LeftOut = append(r.LeftOut, o.name)
		case o.kind != "virtual":
			others = append(others, o)
		default:
			if o.shadows, err = shadowsOf(ctx, o); err == nil {
				err = r.checkFullText(ctx, o)
			}
			if err != nil {
				return err
			}
			virtual = append(virtual, o)
		}
	}
	r.objects = append(slices.DeleteFunc(others, func(o object) bool {
		return o.kind == "table" && slices.ContainsFunc(virtual, func(v object) bool { return v.owns(o.name) })
	}), virtual...)
	return nil
}

// Close closes the file.
func (r *Replay) Close() error { return r.db.Close() }

// Creates reports whether the dump has an object of that name.
func (r *Replay) Creates(name string) bool {
	return slices.ContainsFunc(r.objects, func(o object) bool { return sqltext.SameName(o.name, name) })
}

// hasRows reports whether there is such a table, with any.
func (r *Replay) hasRows(ctx context.Context, table string) bool {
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
		} else if o.kind == "table" || len(o.shadows) > 0 {
			if err := r.copyRows(ctx, o, run); err != nil {
				return fmt.Errorf("the rows of %s: %w", o.name, err)
			}
		}
	}
	if r.hasRows(ctx, "sqlite_sequence") {
		var name, counter string
		if err := r.each(ctx, "SELECT quote(name), quote(max(seq)) FROM sqlite_sequence GROUP BY name", []any{&name, &counter}, func() error {
			last = append(last, "DELETE FROM sqlite_sequence WHERE name = "+name,
				"INSERT INTO sqlite_sequence VALUES ("+name+", "+counter+")")
			return nil
		}); err != nil {
			return err
		}
	}
	if r.hasRows(ctx, "sqlite_stat1") {
		last = append(last, "ANALYZE")
	}
	for _, statement := range append(later, last...) {
		if err := run(statement); err != nil {
			return err
		}
	}
	return ctx.Err() // or hasRows may have been wrong
}

// copySettings is for those of an FTS5 table, such as its rank.
func (r *Replay) copySettings(ctx context.Context, o object, run func(sql string) error) error {
	if !o.isFTS5() {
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
		if rows[len(rows)-1] = ')'; len(rows) < BatchSize {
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
