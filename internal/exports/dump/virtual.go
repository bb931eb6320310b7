package dump

import (
	"context"
	"database/sql"
	"fmt"
	"slices"
	"strings"

	"github.com/flotilla-db/flotilla/internal/sqlite/schema"
	"github.com/flotilla-db/flotilla/internal/sqlite/sqltext"
)

// shadowsOf returns the tables in which a virtual one keeps its data, by creating it in an empty database.
// SQLite itself goes by their names, which an ordinary table can have too.
func shadowsOf(ctx context.Context, o object) (shadows []string, _ error) {
	db, err := sql.Open(driverName, ":memory:")
	if err != nil {
		return nil, err
	}
	defer db.Close()
	db.SetMaxOpenConns(1) // each would have its own memory
	create := o.sql
	content, _ := schema.ContentOf(o.sql)
	if content != "" { // FTS4 may take its columns from there
		create = "CREATE TABLE " + sqltext.Quoted(content) + ` ("any text");` + create
	}
	if _, err := db.ExecContext(ctx, create); err != nil {
		return nil, fmt.Errorf("the virtual table %s: %w", o.name, err)
	}
	var name string
	err = (&Replay{db: db}).each(ctx, "SELECT name FROM sqlite_schema WHERE type = 'table' AND rootpage > 0 AND name <> ?",
		[]any{&name}, func() error {
			shadows = append(shadows, name)
			return nil
		}, content)
	return shadows, err
}

func (o object) owns(table string) bool {
	return slices.ContainsFunc(o.shadows, func(name string) bool { return sqltext.SameName(name, table) })
}

func (o object) isFTS5() bool     { return o.owns(o.name + "_config") }
func (o object) isFullText() bool { return o.isFTS5() || o.owns(o.name+"_segdir") }

// indexesAnother reports whether it is a full-text table whose text is elsewhere. A replay rebuilds those.
func (o object) indexesAnother() bool { return o.isFullText() && !o.owns(o.name+"_content") }

// checkFullText fails unless a replay would give the table all that a search finds in it.
func (r *Replay) checkFullText(ctx context.Context, o object) error {
	switch content, given := schema.ContentOf(o.sql); {
	case !o.isFullText():
	case given && content == "":
		return fmt.Errorf("%s is a full-text table without content", o.name)
	case strings.Contains(sqltext.Upper(o.sql), "LANGUAGEID"):
		return fmt.Errorf("%s is a full-text table of several languages", o.name)
	case o.indexesAnother():
		return r.checkIndex(ctx, o)
	}
	return nil
}

// checkIndex fails if a rebuild would change what a search finds, as when rows were left out on purpose.
func (r *Replay) checkIndex(ctx context.Context, o object) error {
	check := "INSERT INTO %s (%[1]s) VALUES ('integrity-check')"
	if o.isFTS5() {
		check = "INSERT INTO %s (%[1]s, rank) VALUES ('integrity-check', 1)"
	}
	if _, err := r.db.ExecContext(ctx, fmt.Sprintf(check, sqltext.Quoted(o.name))); err != nil {
		return fmt.Errorf("the full-text index %s differs from its content", o.name)
	}
	return nil
}
