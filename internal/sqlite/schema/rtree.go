package schema

import (
	"bytes"
	"cmp"
	"fmt"
	"strings"

	"github.com/flotilla-db/flotilla/internal/sqlite/result"
	"github.com/flotilla-db/flotilla/internal/sqlite/sqltext"
)

// ClearNodes zeroes what follows the last entry of each node of an R-tree. A node has its depth and
// its number of entries in two bytes each, and an entry an id of eight bytes and four for each bound.
func ClearNodes(c DB, table Object) error {
	entry := 4
	for _, argument := range moduleArguments(table.SQL) {
		if !strings.HasPrefix(argument.Of(table.SQL), "+") {
			entry += 4
		}
	}
	defer c.SetOption(Defensive, false)()
	nodes := "main." + sqltext.Quoted(table.Name+"_node")
	var dirty [][2]int64 // a node, and how much of it is in use
	err := c.Query("SELECT nodeno, data FROM "+nodes, func(row result.Row) {
		if data := row.Column(1).Bytes; len(data) >= 4 {
			used := min(4+entry*(int(data[2])<<8|int(data[3])), len(data))
			if len(bytes.TrimLeft(data[used:], "\x00")) > 0 {
				dirty = append(dirty, [2]int64{row.Column(0).Int, int64(used)})
			}
		}
	})
	err = cmp.Or(err, c.runAll("PRAGMA cache_spill = ON", "BEGIN"))
	for i := 0; err == nil && i < len(dirty); i++ {
		err = c.runAll(fmt.Sprintf("UPDATE %s SET data = unhex(hex(substr(data, 1, %d)) || "+
			"hex(zeroblob(length(data) - %[2]d))) WHERE nodeno = %d", nodes, dirty[i][1], dirty[i][0]))
	}
	if err != nil {
		return err
	}
	return c.runAll("COMMIT")
}
