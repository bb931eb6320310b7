package dump

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/flotilla-db/flotilla/internal/sqlite"
	"github.com/flotilla-db/flotilla/internal/sqlite/schema"
	"github.com/flotilla-db/flotilla/internal/sqlite/sqltext"
)

// A dump gives new rowids to a table that has no column for them, and an index that has kept the old ones would find
// the wrong rows.

var errRenumbered = errors.New("whose rows the dump may have numbered anew; make it with '.dump --preserve-rowids', " +
	"or import the SQLite file")

// CheckRowIDs is for a file that [Dump.Load] has made.
func (d *Dump) CheckRowIDs(ctx context.Context, path string) error {
	return d.checkEach(ctx, path, func(r *Replay, o object) error {
		if err := r.checkContent(ctx, o); err != nil {
			return err
		}
		return d.checkFed(ctx, r, o)
	})
}

// CheckTriggers is the part of CheckRowIDs that a replay needs, since that rebuilds an index of another table's content.
func (d *Dump) CheckTriggers(ctx context.Context, path string) error {
	return d.checkEach(ctx, path, func(r *Replay, o object) error { return d.checkFed(ctx, r, o) })
}

// checkEach checks each virtual table, unless the dump has kept the rowids.
func (d *Dump) checkEach(ctx context.Context, path string, check func(*Replay, object) error) (err error) {
	if d.hasRowIDs {
		return nil
	}
	r, err := open(ctx, path)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, r.Close()) }()
	for _, o := range r.objects {
		if o.kind == "virtual" && err == nil {
			err = check(r, o)
		}
	}
	return err
}

// renumbers reports whether a name for the rowid of a table or view stands for none of its columns.
func (r *Replay) renumbers(ctx context.Context, table, rowid string) (renumbered bool, err error) {
	err = r.db.QueryRowContext(ctx, `SELECT EXISTS (SELECT 1 FROM pragma_table_list(?1) WHERE type = 'table' AND NOT wr)
		AND (EXISTS (SELECT 1 FROM pragma_index_list(?1) WHERE origin = 'pk')
			OR NOT EXISTS (SELECT 1 FROM pragma_table_info(?1) WHERE pk))
		AND NOT EXISTS (SELECT 1 FROM pragma_table_info(?1) WHERE name = ?2 COLLATE NOCASE)
		OR EXISTS (SELECT 1 FROM sqlite_schema WHERE type = 'view' AND name = ?1 COLLATE NOCASE AND sql LIKE '%rowid%')`,
		table, rowid).Scan(&renumbered)
	return renumbered, err
}

// checkContent is for an index that names the table with its content.
func (r *Replay) checkContent(ctx context.Context, o object) error {
	content, _ := schema.ContentOf(o.sql)
	if content == "" {
		return nil
	}
	renumbered, err := r.renumbers(ctx, content, schema.ContentRowIDOf(o.sql))
	if o.shadows, _ = shadowsOf(ctx, o); renumbered && o.indexesAnother() { // or it has its application's tokenizer
		if err := r.checkIndex(ctx, o); err != nil {
			return fmt.Errorf("%w, %w", err, errRenumbered)
		}
	}
	return err
}

// checkFed is for any other that a trigger gives a table's rowids. If it has just those that the table has now, none has changed.
func (d *Dump) checkFed(ctx context.Context, r *Replay, o object) error {
	if content, _ := schema.ContentOf(o.sql); content != "" {
		return nil
	}
	for _, trigger := range r.objects {
		if trigger.kind != "trigger" || d.filledLate[sqltext.Upper(trigger.table)] {
			continue
		}
		if rowid := rowIDFor(trigger, o); rowid != "" {
			if renumbered, err := r.renumbers(ctx, trigger.table, rowid); err != nil {
				return err
			} else if renumbered && !r.hasRowIDsOf(ctx, o, trigger.table, rowid) {
				return fmt.Errorf("the index %s has other rowids than %s, %w", o.name, trigger.table, errRenumbered)
			}
		}
	}
	return nil
}

// rowIDFor returns the name by which a trigger reads its row's rowid, if it does so and mentions an index.
func rowIDFor(trigger, index object) string {
	tokens := sqlite.Outline(trigger.sql, len(trigger.sql))
	if !slices.Contains(tokens, sqltext.Upper(index.name)) {
		return ""
	}
	for i := 2; i < len(tokens); i++ {
		switch tokens[i] {
		case "ROWID", "_ROWID_", "OID":
			if of := tokens[i-2] + tokens[i-1]; of == "NEW." || of == "OLD." || selects(tokens, i, trigger.table) {
				return tokens[i]
			}
		case "LAST_INSERT_ROWID":
			if !slices.Contains(tokens[:i], ";") { // or else it may be another table's
				return "ROWID"
			}
		}
	}
	return ""
}

// selects reports whether the token at i is the first column of a SELECT, and one of a table.
func selects(tokens []string, i int, table string) bool {
	from := slices.Index(tokens[i:], "FROM")
	if from < 0 {
		return false
	}
	source := tokens[i+from+1:] // the table, and perhaps AS and its alias
	if source = source[:min(len(source), 3)]; len(source) == 0 || source[0] != sqltext.Upper(table) {
		return false
	}
	return tokens[i-1] == "SELECT" || i > 2 && tokens[i-3] == "SELECT" && tokens[i-1] == "." && slices.Contains(source, tokens[i-2])
}

// hasRowIDsOf reports whether an index is known to have those of a table, or none. It reads the index's own tables,
// which needs no tokenizer.
func (r *Replay) hasRowIDsOf(ctx context.Context, index object, table, rowid string) (same bool) {
	for _, part := range []string{"_docsize", "_content", "_rowid"} {
		if r.Creates(index.name + part) {
			err := r.db.QueryRowContext(ctx, fmt.Sprintf(`SELECT NOT EXISTS (%s) OR NOT EXISTS (%[1]s EXCEPT %s) AND NOT EXISTS (%[2]s EXCEPT %[1]s)`,
				"SELECT rowid FROM "+sqltext.Quoted(index.name+part), "SELECT "+rowid+" FROM "+sqltext.Quoted(table))).Scan(&same)
			return same && err == nil
		}
	}
	return !r.hasRows(ctx, table)
}
