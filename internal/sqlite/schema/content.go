package schema

import (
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
