package feeds

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/flotilla-db/flotilla/internal/cluster/env"
	"github.com/flotilla-db/flotilla/internal/cluster/outcome"
	"github.com/flotilla-db/flotilla/internal/cluster/systemsql"
	"github.com/flotilla-db/flotilla/internal/cluster/work"
	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/internal/database/feed"
	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/internal/sqlite/schema"
	"github.com/flotilla-db/flotilla/internal/sqlite/sqltext"
)

// A Wish is a setting as an operator asks for it, and is shown it.
type Wish struct {
	Keep    string   `json:"keep,omitempty"`
	MaxSize int64    `json:"max_size,omitempty"`
	Tables  []string `json:"tables,omitempty"`
	// FutureTables spares the Tables [Feeds.CheckTables].
	FutureTables bool `json:"future_tables,omitempty"`
}

// Shown is the answer about a setting.
type Shown struct {
	On bool `json:"on"`
	Wish
}

// To prove that a fleet lacks a table would wake all of it. So only a sample is asked, a few at a time until all are found.
const maxSample, sampleAtOnce = 256, 16

const listTables = "SELECT name, iif(rootpage > 0, '', sql) FROM sqlite_schema WHERE lower(type) = 'table'"

// CheckTables refuses a name that is no ordinary table of a database, or for "" of any. A feed would record nothing for it,
// and nobody be told.
func (f *Feeds) CheckTables(ctx context.Context, name string, tables []string) error {
	if err := f.check(); err != nil || len(tables) == 0 {
		return err
	}
	sample, where := []string{name}, name
	if name == "" {
		var err error
		if sample, where, err = f.sample(ctx); err != nil {
			return err
		}
	}
	missing := slices.Clone(tables)
	for names := range slices.Chunk(sample, sampleAtOnce) {
		found, errs := make([][]string, len(names)), make([]error, len(names))
		work.Each(names, sampleAtOnce, func(i int, name string) { found[i], errs[i] = f.tablesOf(ctx, name) })
		for _, recordable := range slices.Concat(found...) {
			missing = slices.DeleteFunc(missing, func(table string) bool { return sqltext.SameName(table, recordable) })
		}
		if len(missing) == 0 {
			return nil
		} else if failure := firstFailure(errs, name == ""); failure != nil {
			return failure
		}
	}
	return fmt.Errorf("%w tables: %.200q is not an ordinary table of %s; if it is still to come, add --future-tables, or \"future_tables\": true",
		outcome.ErrInvalid, missing[0], where)
}

// firstFailure passes over a sampled database that has just been deleted.
func firstFailure(errs []error, sampled bool) error {
	for _, err := range errs {
		if err != nil && !(sampled && errors.Is(err, outcome.ErrNotFound)) {
			return err
		}
	}
	return nil
}

// sample returns names at even steps through all, and how to speak of them.
func (f *Feeds) sample(ctx context.Context) (names []string, which string, _ error) {
	all, err := f.Changed(ctx, ctx, "", "")
	if err == nil && !all.Certain && len(all.Databases) == 0 {
		err = fmt.Errorf("%w: %w", outcome.ErrNotApplied, all.Silence())
	}
	count := len(all.Databases)
	for i := range min(count, maxSample) {
		names = append(names, all.Databases[i*count/min(count, maxSample)].Name)
	}
	if count > maxSample {
		return names, fmt.Sprintf("any of the %d databases that were asked", maxSample), err
	}
	return names, "any database", err
}

func (f *Feeds) tablesOf(ctx context.Context, name string) (tables []string, _ error) {
	ctx, cancel := context.WithTimeout(ctx, env.Patience)
	defer cancel()
	err := systemsql.Retry(ctx, func() error {
		r, err := f.groups.Locate(ctx, name)
		if err != nil {
			return err
		}
		db := systemsql.DB(func(c database.Call, done func(database.Reply)) { f.Router.SubmitTo(r, c, done) })
		results, err := db.Steps(ctx, hrana.SQL(listTables))
		if errors.Is(err, systemsql.ErrNoDatabase) {
			return errMoved(name)
		} else if err == nil {
			var objects []schema.Object
			for _, row := range results[0].Rows {
				objects = append(objects, schema.NewObject("table", row[0].Text(), row[0].Text(), row[1].Text()))
			}
			tables = feed.Recordable(objects)
		}
		return refusalOf(err)
	})
	if errors.Is(err, outcome.ErrUnknown) {
		return nil, systemsql.Harmless(err)
	}
	return tables, err
}
