package consumers

import (
	"context"
	"database/sql/driver"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster/work"
	"github.com/flotilla-db/flotilla/internal/database/feed"
	"github.com/flotilla-db/flotilla/internal/sqlite/sqltext"
)

// Tidying drops the tables and columns that no database has any more, and gives columns the types on which all have come to
// agree. It may copy a whole table, and any tenant can call for it. So it rests for tidyRest times as long as it has worked,
// or as the work has taken that it would undo.
const (
	tidyRest = 9
	// A transaction begins on no further table after tidyTime.
	tidyTime  = 200 * time.Millisecond
	tidyRetry = time.Minute
	// A copy stores a byte for each column in every row. So dead columns stay in a large table that would keep over manyColumns.
	manyColumns = 256
)

// markUntidy is for a job.
func (t *tables) markUntidy(table string) {
	t.untidy[table] = true
	t.tidier.Ring()
}

func (t *tables) keepTidy(ctx context.Context) {
	for pause := work.Forever; t.tidier.Wait(ctx, pause); {
		work.Sleep(ctx, tidyRest*time.Duration(t.widening.Swap(0))) // or a tenant could have that done again at once
		if pause = work.Forever; t.tidyAll(ctx, tidyRest) != nil {
			pause = tidyRetry
			work.Sleep(ctx, tidyRetry/10)
		}
	}
}

// tidyAll rests for so many times as long as each transaction has taken. A table that it fails on stays as it is, with all of
// its rows, for the next time.
func (t *tables) tidyAll(ctx context.Context, rest time.Duration) (failure error) {
	failed := map[string]bool{}
	for ctx.Err() == nil {
		var done []string
		var took time.Duration
		err := t.commitAlone(func() (err error) {
			began := time.Now()
			done, err = t.tidySome(failed)
			took = time.Since(began)
			return err
		}, func() {
			for _, table := range done {
				delete(t.untidy, table)
			}
		})
		if err != nil {
			failure = fmt.Errorf("cannot bring the columns of the mirror's tables %.60q up to date: %w", done[max(0, len(done)-1):], err)
			t.logger.Warn("will try again", "error", failure)
		}
		if len(done) == 0 {
			break
		} else if err != nil {
			failed[done[len(done)-1]] = true
		}
		work.Sleep(ctx, rest*took)
	}
	return failure
}

// tidySome is a job. It returns the tables that it has begun on, of which the last is the cause of any error.
func (t *tables) tidySome(except map[string]bool) (begun []string, _ error) {
	due := slices.DeleteFunc(slices.Sorted(maps.Keys(t.untidy)), func(table string) bool { return except[table] })
	if len(due) == 0 {
		return nil, nil
	}
	sources, objects, err := t.survey()
	for deadline := time.Now().Add(tidyTime); err == nil && len(begun) < len(due) && time.Now().Before(deadline); {
		begun = due[:len(begun)+1]
		err = t.tidy(due[len(begun)-1], sources[sqltext.Upper(due[len(begun)-1])], objects)
	}
	return begun, err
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
		objects = append(objects, wordsOf(row[0].(string)))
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
	var columns, retyped []column
	for _, c := range present {
		agreed, used := types[sqltext.Upper(c.Name)]
		if disputed[sqltext.Upper(c.Name)] {
			t.logger.Warn("the databases give a column different types or collations, so comparisons with it may find other rows than there",
				"table", table, "column", c.Name)
		}
		if used {
			c.Type = agreed
		}
		if retyped = append(retyped, c); used || c.byUser != "" || isNamed(c.Name) {
			columns = append(columns, c)
		}
	}
	if few, err := t.hasFewRows(table); err != nil {
		return err
	} else if !few && len(columns) > manyColumns {
		columns = retyped
	}
	return t.redefine(table, present, columns)
}
