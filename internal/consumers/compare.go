package consumers

import (
	"database/sql/driver"
	"slices"
	"strings"

	"github.com/flotilla-db/flotilla/internal/database/feed"
	"github.com/flotilla-db/flotilla/internal/sqlite/sqltext"
)

// A database's rows are replaced in one transaction, for which all others wait. But most rows outlast a restore, a VACUUM or
// a reset. So an export is first compared with the mirror on another connection, and only what differs is written.

// maxDifferences bounds the keys that are kept of one database. A table with more is copied whole.
const maxDifferences = 100_000

// differences has the keys of the rows that differ, for each table that need not be copied whole.
type differences map[string][]driver.Value

// compare leaves out any table that it fails on. Only the database's own step changes its rows, so the result lasts.
func (t *tables) compare(database string, s *feed.Snapshot, path string) differences {
	reader, err := t.openReader()
	if err != nil {
		return nil
	}
	defer reader.disconnect()
	id, former, err := (&tables{store: reader}).layoutOf(database)
	if err != nil || id == "" || reader.exec("ATTACH ? AS export", path) != nil {
		return nil
	}
	found, room := differences{}, int64(maxDifferences)
	for _, shape := range s.Shapes {
		table, columns := validName(shape.Table), exportedColumns(s, shape)
		if len(shape.Key) > 1 || !slices.Equal(former[table], columns) {
			continue
		}
		var keys []driver.Value
		err := reader.query(selectDifferences(shape, table, columns), func(row []driver.Value) { keys = append(keys, row[0]) }, database, room+1)
		if err == nil && int64(len(keys)) <= room {
			found[table], room = keys, room-int64(len(keys))
		}
	}
	return found
}

// exportedKey is the expression for the key of a table that has one of a single value.
func exportedKey(shape *feed.Shape) string {
	if len(shape.Key) == 0 {
		return shape.RowID
	}
	return sqltext.Quoted(shape.Columns[shape.Key[0]].Name)
}

// selectDifferences compares types and bytes. It gives the keys of the rows that only one side has exactly so, each once.
func selectDifferences(shape *feed.Shape, table string, columns []column) string {
	var ours, theirs []string
	for i, c := range columns {
		m, x := "m."+sqltext.Quoted(c.Name), "x."+sqltext.Quoted(shape.Columns[i].Name)
		ours, theirs = append(ours, "+"+m+" COLLATE BINARY, typeof("+m+")"), append(theirs, "+"+x+", typeof("+x+")")
	}
	key, mirrored := "+x."+exportedKey(shape)+" COLLATE BINARY", " FROM main."+sqltext.Quoted(table)+" m WHERE m._database = ?1"
	exported := " FROM export." + sqltext.Quoted(shape.Table) + " x NOT INDEXED"
	return "SELECT " + key + exported + " WHERE NOT EXISTS (SELECT 1" + mirrored + " AND m._key = " + key +
		" AND (" + strings.Join(ours, ", ") + ") IS (" + strings.Join(theirs, ", ") + "))" +
		" UNION ALL SELECT +m._key" + mirrored + " AND m._key NOT IN (SELECT " + key + exported + ") LIMIT ?2"
}

// patch is for a job that has the export attached.
func (t *tables) patch(database string, shape *feed.Shape, c change, keys []driver.Value) (err error) {
	key := exportedKey(shape)
	insert := insertInto(c.table, c.columns) + selectExported(shape) + " WHERE " + key + " = ?2 AND +" + key + " = ?2 COLLATE BINARY"
	for i := 0; i < len(keys) && err == nil; i++ {
		err = t.write(database, &change{table: c.table, key: keys[i]})
	}
	for i := 0; i < len(keys) && err == nil; i++ {
		err = t.exec(insert, database, keys[i])
	}
	return err
}
