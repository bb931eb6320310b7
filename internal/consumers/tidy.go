package consumers

import (
	"context"
	"database/sql/driver"
	"maps"
	"slices"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster/work"
	"github.com/flotilla-db/flotilla/internal/database/feed"
	"github.com/flotilla-db/flotilla/internal/sqlite/sqltext"
)

// Tidying drops the tables and columns that no database has any more, and gives columns the types on which all have come to
// agree. It may copy a whole table, and any tenant can call for it. So it rests for tidyRest times as long as it has worked.
const (
	tidyRest = 9
	// A transaction begins on no further table after tidyTime.
	tidyTime = 200 * time.Millisecond
)

// markUntidy is for a job.
func (t *tables) markUntidy(table string) {
	t.untidy[table] = true
	t.tidier.Ring()
}

func (t *tables) keepTidy(ctx context.Context) {
	for t.tidier.Wait(ctx, work.Forever) {
		for more := true; more && ctx.Err() == nil; {
			var took time.Duration
			more, took = t.tidySome()
			work.Sleep(ctx, tidyRest*took)
		}
	}
}

// tidySome reports whether more is left. A table that it fails on stays as it is, with all of its rows.
func (t *tables) tidySome() (more bool, took time.Duration) {
	var began time.Time
	var done []string
	err := t.commitAlone(func() error {
		if began = time.Now(); len(t.untidy) == 0 {
			return nil
		}
		sources, objects, err := t.survey()
		for deadline := time.Now().Add(tidyTime); err == nil && len(t.untidy) > 0 && time.Now().Before(deadline); {
			for table := range t.untidy {
				delete(t.untidy, table)
				done = append(done, table)
				err = t.tidy(table, sources[sqltext.Upper(table)], objects)
				break
			}
		}
		for i := 0; err != nil && i < len(done)-1; i++ { // which are rolled back with it
			t.untidy[done[i]] = true
		}
		more = len(t.untidy) > 0 && len(done) > 0
		return err
	})
	if err != nil {
		t.logger.Warn("cannot bring a table's columns up to date", "table", done[max(0, len(done)-1):], "error", err)
	}
	return more, time.Since(began)
}

// survey returns the tables of all layouts by name, and the words in each of the user's indexes, views and triggers. Those
// names and words are in upper case.
func (t *tables) survey() (sources map[string][][]column, objects []map[string]bool, _ error) {
	all, err := t.layouts("")
	if err != nil {
		return nil, nil, err
	}
	sources = map[string][][]column{}
	for _, id := range slices.Sorted(maps.Keys(all)) {
		for table, columns := range all[id] {
			sources[sqltext.Upper(table)] = append(sources[sqltext.Upper(table)], columns)
		}
	}
	err = t.query("SELECT sql FROM main.sqlite_schema WHERE type != 'table' AND sql NOT NULL AND tbl_name != ?", func(row []driver.Value) {
		words := map[string]bool{}
		for w := sqltext.Words(row[0].(string)); len(w) > 0; {
			words[sqltext.Upper(w.Name())] = true
		}
		objects = append(objects, words)
	}, placesTable)
	return sources, objects, err
}

// tidy keeps what is the user's, and what one of the user's objects may need.
func (t *tables) tidy(table string, sources [][]column, objects []map[string]bool) error {
	present, exists, err := t.columnsOf(table)
	isNamed := func(name string) bool {
		return slices.ContainsFunc(objects, func(words map[string]bool) bool { return words[sqltext.Upper(table)] && words[sqltext.Upper(name)] })
	}
	switch {
	case err != nil || !exists:
		return err
	case len(sources) == 0:
		if isUsers, err := t.finds("SELECT 1 FROM main." + sqltext.Quoted(table) + " LIMIT 1"); isUsers || err != nil || isNamed(table) {
			return err
		}
		return t.define("DROP TABLE main." + sqltext.Quoted(table))
	}
	types, disputed := map[string]feed.Type{}, map[string]bool{}
	for _, c := range slices.Concat(sources...) {
		if c.isUntyped() { // until it is copied anew
			return nil
		}
		name := sqltext.Upper(c.Name)
		if others, known := types[name]; known {
			disputed[name], c.Type = disputed[name] || !actAlike(others, c.Type), shared(others, c.Type)
		}
		types[name] = c.Type
	}
	var columns []column
	changed := false
	for _, c := range present {
		agreed, used := types[sqltext.Upper(c.Name)]
		if disputed[sqltext.Upper(c.Name)] {
			t.logger.Warn("the databases give a column different types or collations, so comparisons with it may find other rows than there",
				"table", table, "column", c.Name)
		}
		if used {
			changed, columns = changed || !actAlike(c.Type, agreed), append(columns, column{Name: c.Name, Type: agreed})
		} else if c.byUser != "" || isNamed(c.Name) {
			columns = append(columns, c)
		}
	}
	if !changed && len(columns) == len(present) {
		return nil
	}
	return t.rebuild(table, present, columns)
}
