package directory

import (
	"context"
	"encoding/json"
	"fmt"
	"strconv"
	"strings"

	"github.com/flotilla-db/flotilla/internal/cluster/systemsql"
	"github.com/flotilla-db/flotilla/internal/hrana"
)

// Schema is how far the fleet's migrations are known to have got in one database. It is a hint
// that may lag; a new database starts from the zero value, which is how migrations find it.
type Schema struct {
	Migrated int64  // the database has this migration and all before it
	Refused  int64  // the migration that it then refused, or 0
	Refusal  string // SQLite's reason
}

// PastUnknown is the Migrated of a database that was imported with tables and no word of its migrations.
const PastUnknown = -1

// PastUnknown reports that. It goes for the database's copies too.
func (s Schema) PastUnknown() bool { return s.Migrated == PastUnknown }

// A creation that fails must not lose what the row knew of the name's last database, which may yet be undeleted. So from
// Reserve to Publish, and after Abandon, refused holds that database's group, if it was made here and had no migration.
// lastUnmigrated is that, for a row that is Gone.
const lastUnmigrated = `CASE WHEN migrated != 0 THEN 0
	WHEN EXISTS (SELECT 1 FROM deletions WHERE deletions.id = databases.id) THEN id ELSE refused END`

// Describes reports whether the row's Schema.Migrated holds for a group, which may have been deleted.
func (e Entry) Describes(group uint64) bool {
	return e.Group == group || e.State != Live && uint64(e.Schema.Refused) == group
}

// NotePastUnknown is for a database that is being created.
func (d *Directory) NotePastUnknown(ctx context.Context, name string) error {
	return d.NotePastUnknownOf(ctx, name, 0)
}

// NotePastUnknownOf is also for a live one of some group, whose file is about to be replaced.
func (d *Directory) NotePastUnknownOf(ctx context.Context, name string, group uint64) error {
	_, err := d.change(ctx, name, hrana.SQL(`UPDATE databases SET migrated = ?2, noted = noted + (state = 2)
		WHERE name = ?1 AND (state = 1 AND ?3 = 0 OR state = 2 AND id = ?3) AND `+owned, name, PastUnknown, group))
	return err
}

// NoteAllPastsUnknown is for each database that has had no migration here, since release 0.1.0 may have imported it.
// That includes those that are deleted, and could be undeleted.
func (d *Directory) NoteAllPastsUnknown(ctx context.Context) error {
	_, err := d.onEach(ctx, func(own string) hrana.Statement {
		return hrana.SQL(`UPDATE databases SET migrated = ?, noted = noted + 1 WHERE migrated = 0 AND `+own, PastUnknown)
	})
	return err
}

// Behind is List for the databases that lack migration target and have refused none of current.
func (d *Directory) Behind(ctx context.Context, target int64, current []int64, after string,
	limit int) ([]Entry, bool, error) {
	condition := fmt.Sprintf("migrated < %d AND refused NOT IN (%s)", target, sqlList(current))
	return d.listWhere(ctx, condition, after, limit)
}

// Refusing is List for the databases that have refused one of the migrations.
func (d *Directory) Refusing(ctx context.Context, migrations []int64, after string, limit int) (
	[]Entry, bool, error) {
	return d.listWhere(ctx, "refused IN ("+sqlList(migrations)+")", after, limit)
}

// ForgetRefusals makes the databases that refused one of the migrations count as Behind again.
func (d *Directory) ForgetRefusals(ctx context.Context, migrations []int64) error {
	_, err := d.onEach(ctx, func(own string) hrana.Statement {
		return hrana.SQL(`UPDATE databases SET refused = 0, refusal = '', noted = noted + 1
			WHERE refused IN (` + sqlList(migrations) + `) AND ` + own)
	})
	return err
}

// A Class is what a Census tells databases apart by.
type Class struct {
	Migrated, Refused int64 // as in Schema
	Held              bool
}

// Census counts the Live databases by Class, given the names that are held.
func (d *Directory) Census(ctx context.Context, held []string) (map[Class]int, error) {
	names, _ := json.Marshal(held)
	shards, err := d.onEach(ctx, func(own string) hrana.Statement {
		return hrana.SQL(`
			SELECT migrated, refused, name IN (SELECT value FROM json_each(?)), count(*) FROM databases
			WHERE state = 2 AND `+own+` GROUP BY 1, 2, 3`, string(names))
	})
	if err != nil {
		return nil, systemsql.Harmless(err)
	}
	census := map[Class]int{}
	for _, results := range shards {
		for _, row := range results[0].Rows {
			census[Class{row[0].Int, row[1].Int, row[2].Int == 1}] += int(row[3].Int)
		}
	}
	return census, nil
}

// NoteSchemas records the Schema of each entry, unless its row's has been written since the entry was
// read, or its name has passed to another group. So read the entry before looking at its database.
// A note that is dropped costs another visit, and nothing else. It tries each shard once.
func (d *Directory) NoteSchemas(ctx context.Context, notes []Entry) {
	inBatches(ctx, d, notes, func(e Entry) string { return e.Name },
		func(notes []Entry) (stmts []hrana.Statement) {
			for _, e := range notes {
				stmts = append(stmts, hrana.SQL(`UPDATE databases
					SET migrated = ?1, refused = ?2, refusal = ?3, noted = noted + 1
					WHERE name = ?4 AND id = ?5 AND noted = ?6 AND state = 2 AND `+owned,
					e.Schema.Migrated, e.Schema.Refused, e.Schema.Refusal, e.Name, e.Group, e.Noted))
			}
			return stmts
		},
		func([]Entry, []hrana.Result) {})
}

func sqlList(ids []int64) string {
	texts := make([]string, len(ids))
	for i, id := range ids {
		texts[i] = strconv.FormatInt(id, 10)
	}
	return strings.Join(texts, ", ")
}
