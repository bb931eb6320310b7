package dump

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/mattn/go-sqlite3"

	"github.com/flotilla-db/flotilla/internal/sqlite/schema"
	"github.com/flotilla-db/flotilla/internal/sqlite/sqltext"
)

// A dump gives new rowids to a table that has no column for them, and a virtual table that has kept the old ones
// would find the wrong rows. Nothing in a dump says whose rowids that has. See journal/decisions/dumps.md.

const keepRowIDs = "make it with '.dump --preserve-rowids', or import the SQLite file"

// noteInsert passes over a statement that computes its rows.
func (d *Dump) noteInsert(statement string, outline []string) {
	rest := outline[slices.Index(outline, "INTO")+1:]
	if len(rest) > 2 && rest[1] == "." {
		rest = rest[2:]
	}
	if len(rest) < 3 || d.withoutRowIDs[rest[0]] || Queries(statement) {
		return
	}
	d.filled[rest[0]] = true
	if rest[1] != "(" || !slices.Contains([]string{"ROWID", "_ROWID_", "OID"}, rest[2]) {
		d.withoutRowIDs[rest[0]] = true
	} else {
		d.rowIDsAs[rest[0]] = rest[2]
	}
}

// CheckRowIDs fails if a virtual table of the file that [Dump.Load] has made may have rowids that were not kept. With
// accepted, it fails only if one is known to have.
func (d *Dump) CheckRowIDs(ctx context.Context, path string, accepted bool) (err error) {
	r, err := open(ctx, path)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, r.Close()) }()
	var virtual []object
	for _, o := range r.objects {
		if o.kind == "virtual" {
			o.shadows = r.partsOf(ctx, o)
			virtual = append(virtual, o)
		}
	}
	if len(virtual) == 0 {
		return nil
	}
	renumbered, err := d.renumbered(ctx, r, virtual)
	if err != nil || len(renumbered) == 0 {
		return err
	}
	for _, o := range virtual {
		if content, _ := schema.ContentOf(o.sql); content != "" && o.indexesAnother() {
			err = r.checkContent(ctx, o, content, renumbered)
		} else if !accepted && d.fills(o) && r.mayHaveRows(ctx, o) {
			err = fmt.Errorf("it gives the rows of %s new rowids, and the virtual table %s may refer to the old ones; %s. "+
				"If it does not, add --accept-new-rowids", renumbered[0], o.name, keepRowIDs)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// partsOf is shadowsOf, but goes by names for a table that needs its application's tokenizer.
func (r *Replay) partsOf(ctx context.Context, o object) []string {
	parts, err := shadowsOf(ctx, o)
	for _, other := range r.objects {
		if err != nil && sqltext.HasPrefixFold(other.name, o.name+"_") {
			parts = append(parts, other.name)
		}
	}
	return parts
}

// renumbered returns the user's tables that have no column for their rowids, and got rows without them.
func (d *Dump) renumbered(ctx context.Context, r *Replay, virtual []object) (tables []string, _ error) {
	var name, columns string // a column that is called oid, say, hides the rowid
	err := r.each(ctx, `SELECT name, (SELECT upper(group_concat(name)) FROM pragma_table_xinfo(t.name))
		FROM pragma_table_list t WHERE type IN ('table', 'shadow') AND NOT wr
		AND (EXISTS (SELECT 1 FROM pragma_index_list(t.name) WHERE origin = 'pk')
			OR NOT EXISTS (SELECT 1 FROM pragma_table_info(t.name) WHERE pk)) ORDER BY name`, []any{&name, &columns}, func() error {
		internal := sqltext.HasPrefixFold(name, "sqlite_") || sqltext.IsReserved(name) ||
			slices.ContainsFunc(virtual, func(v object) bool { return v.owns(name) })
		table := sqltext.Upper(name)
		if !internal && (d.withoutRowIDs[table] || slices.Contains(strings.Split(columns, ","), d.rowIDsAs[table])) {
			tables = append(tables, name)
		}
		return nil
	})
	return tables, err
}

// fills reports whether the dump has data for a virtual table. What a script computes as it runs has the new rowids.
func (d *Dump) fills(o object) bool {
	isFilled := func(table string) bool { return d.filled[sqltext.Upper(table)] }
	return isFilled(o.name) || slices.ContainsFunc(o.shadows, isFilled)
}

// mayHaveRows reads the table's own parts if it can, since one without content cannot always be listed.
func (r *Replay) mayHaveRows(ctx context.Context, o object) bool {
	table := o.name
	if o.owns(o.name + "_docsize") {
		table += "_docsize"
	}
	return r.db.QueryRowContext(ctx, "SELECT 1 FROM "+sqltext.Quoted(table)).Scan(new(int)) != sql.ErrNoRows
}

// checkContent is for an index that names the table or view with its content, and so can be compared with that.
func (r *Replay) checkContent(ctx context.Context, o object, content string, renumbered []string) error {
	isContent := func(name string) bool { return sqltext.SameName(name, content) }
	byRowID := slices.ContainsFunc(renumbered, isContent) &&
		slices.Contains([]string{"", "ROWID", "_ROWID_", "OID"}, sqltext.Upper(schema.ContentRowIDOf(o.sql)))
	if !byRowID && !r.passesRowIDsOn(ctx, content, renumbered) {
		return nil
	}
	if err := r.checkIndex(ctx, o); err != nil {
		return fmt.Errorf("%w, whose rows the dump may have numbered anew; %s", err, keepRowIDs)
	}
	return nil
}

// passesRowIDsOn reports whether a view or virtual table may show the rowids of some tables. SQLite says what it reads.
func (r *Replay) passesRowIDsOn(ctx context.Context, content string, tables []string) (may bool) {
	conn, err := r.db.Conn(ctx)
	if err != nil {
		return true
	}
	defer conn.Close()
	err = conn.Raw(func(raw any) error {
		c := raw.(*sqlite3.SQLiteConn)
		c.RegisterAuthorizer(func(action int, table, column, _ string) int {
			isVirtual := slices.ContainsFunc(r.objects, func(o object) bool { return o.kind == "virtual" && o.name == table })
			may = may || action == sqlite3.SQLITE_READ && (isVirtual || column == "ROWID" && slices.Contains(tables, table))
			return sqlite3.SQLITE_OK
		})
		defer c.RegisterAuthorizer(nil)
		_, err := c.Exec("SELECT * FROM "+sqltext.Quoted(content)+" LIMIT 0", nil)
		return err
	})
	return may || err != nil && slices.ContainsFunc(r.objects, func(o object) bool { return sqltext.SameName(o.name, content) })
}
