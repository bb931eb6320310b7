package schema

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/flotilla-db/flotilla/internal/sqlite/result"
	"github.com/flotilla-db/flotilla/internal/sqlite/sqltext"
)

// MergeFullText leaves a full-text index without the words of deleted rows. If it has none, and is in one
// piece, nothing is written.
func MergeFullText(c DB, table Object) error {
	defer c.SetOption(EnforceForeignKeys, false)()
	optimize := fmt.Sprintf("INSERT INTO main.%s(%[1]s) VALUES ('optimize')", sqltext.Quoted(table.Name))
	// The first may only finish a merge that began before some of the deletions.
	if err := c.runAll("PRAGMA cache_spill = ON", "BEGIN", optimize, optimize, "COMMIT"); err != nil || table.Module() != "FTS5" {
		return err
	}
	const structureRow = " WHERE id = 10"
	data := "main." + sqltext.Quoted(table.Name+"_data")
	var structure []byte
	err := c.Query("SELECT block FROM "+data+structureRow, func(row result.Row) { structure = toMergeAgain(row.Column(0).Bytes) })
	if err != nil || structure == nil {
		return err
	}
	defer c.SetOption(Defensive, false)()
	return c.runAll("BEGIN", fmt.Sprintf("UPDATE %s SET block = x'%x'%s", data, structure, structureRow), optimize, "COMMIT")
}

// FTS5 records a deletion as the row's words with a mark, and drops those only in a merge into its highest
// level. Levels that have become empty still count, and a lone segment is never merged. So 'optimize' can
// leave them for good.
//
// toMergeAgain is given the structure record of an index (https://sqlite.org/fts5.html#structure_record_format).
// If that has one segment, below the highest level, it returns a record with one level, in which an empty
// segment follows that one. The other format, which begins with 0xff, is for tables that mark no words.
func toMergeAgain(record []byte) []byte {
	const cookie, counts = 4, 2 // of levels and of segments, which are small
	if len(record) <= cookie+counts || record[cookie] == 0xff || record[cookie+1] != 1 {
		return nil
	}
	writes, levels := cutVarints(record[cookie+counts:], 1)
	// A level begins with how many of its segments are being merged, and how many it has.
	rest, found := bytes.CutPrefix(bytes.TrimLeft(levels, "\x00"), []byte{1})
	segment, higherLevels := cutVarints(rest, 3) // its id, first page and last page
	if !found || len(segment) == 0 || len(higherLevels) == 0 {
		return nil
	}
	otherID := 1 + segment[0]%2
	return slices.Concat(record[:cookie], []byte{1, 2}, writes, []byte{0, 2}, segment, []byte{otherID, 0, 0})
}

// cutVarints needs only their lengths, which are as in Go's encoding.
func cutVarints(b []byte, count int) (varints, rest []byte) {
	end := 0
	for range count {
		_, n := binary.Uvarint(b[end:])
		end += max(n, 0)
	}
	return b[:end], b[end:]
}
