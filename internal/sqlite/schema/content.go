package schema

import (
	"fmt"
	"strings"

	"github.com/flotilla-db/flotilla/internal/sqlite/sqltext"
)

// OptionValues returns every name that a module might read from the options of a virtual table's definition. FTS5 takes
// one word, and FTS4 all that follows the equals sign unless that is quoted.
func OptionValues(sql string) (names []string) {
	for _, argument := range moduleArguments(sql) {
		if _, value, found := strings.Cut(argument.Of(sql), "="); found {
			w := sqltext.Words(value)
			names = append(names, w.Name(), value)
		}
	}
	return names
}

// rebuild makes a full-text index anew. Its tenant can read the index, so the content must be one that it may read.
func (c DB) rebuild(table string) error {
	sql := fmt.Sprintf("INSERT INTO main.%s(%[1]s) VALUES ('rebuild')", sqltext.Quoted(table))
	if err := c.CheckBarred(sql); err != nil {
		return err
	}
	return c.runAll(sql)
}
