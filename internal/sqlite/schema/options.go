package schema

import "github.com/flotilla-db/flotilla/internal/sqlite/sqltext"

// OptionOf returns an option of a virtual table's definition, by its whole name.
func OptionOf(sql, option string) (value string, given bool) {
	return optionOf(sql, func(name string) bool { return sqltext.SameName(name, option) })
}
