package schema

import (
	"cmp"
	"errors"
	"slices"
	"strings"

	"github.com/flotilla-db/flotilla/internal/sqlite/sqltext"
)

// QuotedStrings returns what stands in double quotes in the definitions of a table and its indexes, and is
// none of its columns. Without a table it is for all.
func (c DB) QuotedStrings(table string) (map[string]bool, error) {
	found := map[string]bool{}
	objects, err := c.Objects()
	for _, o := range objects {
		if o.Type != "table" && o.Type != "index" || o.virtual || table != "" && !sqltext.SameName(o.Table, table) ||
			!strings.Contains(o.SQL, `"`) {
			continue
		}
		columns, err := c.columns(o.Table)
		if err != nil {
			return nil, err
		}
		previous := ""
		for w := sqltext.Words(o.SQL); len(w) > 0; {
			quoted := w[0] == '"'
			name := w.Name()
			if quoted && !slices.Contains(precedeNames, previous) &&
				!slices.ContainsFunc(columns, func(c column) bool { return sqltext.SameName(c.name, name) }) {
				found[name] = true
			}
			if previous == "REFERENCES" && w.TakeByte('(') { // the parent's columns
				for len(w) > 0 && !w.TakeByte(')') {
					w.Next()
				}
			}
			previous = sqltext.Upper(name)
		}
	}
	return found, err
}

var precedeNames = []string{"TABLE", "INDEX", "ON", "CONSTRAINT", "REFERENCES", "DEFAULT"}

// HasLateNames reports whether a definition may have names in double quotes that compiling it does not look up.
func HasLateNames(sql string) bool {
	w := sqltext.Words(sql)
	return strings.Contains(sql, `"`) && (w.Take("CREATE") && (w.Take("VIEW") || w.Take("TRIGGER")) ||
		w.Take("ALTER") && (sqltext.HasKeyword(sql, "CHECK") || sqltext.HasKeyword(sql, "AS")))
}

var errTried = errors.New("the definition is to be rolled back")

// TryDefinition runs such a definition, compiles statements that use what it has made, and rolls it back.
func (c DB) TryDefinition(sql string) error {
	before, err := c.Objects()
	if err != nil {
		return err
	}
	err = c.Atomically(func() error {
		if a, _ := ParseAlteration([]byte(sql)); a != nil {
			return cmp.Or(c.AlterColumn(a), errTried)
		}
		if err := c.runAll(sql); err != nil {
			return err
		}
		after, err := c.Objects()
		if err == nil && len(after) > len(before) {
			err = c.CompileUses(after[len(after)-1])
		}
		return cmp.Or(err, errTried)
	})
	if err == errTried {
		return nil
	}
	return err
}

// CompileUses is for a view or a trigger.
func (c DB) CompileUses(o Object) error {
	table := "main." + sqltext.Quoted(o.Table)
	for w := sqltext.Words(o.SQL); o.Type == "trigger" && len(w) > 0; w.Next() {
		switch {
		case w.Take("INSERT"):
			return c.Compile("INSERT INTO " + table + " DEFAULT VALUES")
		case w.Take("DELETE"):
			return c.Compile("DELETE FROM " + table)
		case w.Take("UPDATE"):
			columns, err := c.columns(o.Table)
			if err != nil {
				return err
			}
			var all []string
			for _, column := range columns {
				if column.kind == ordinaryColumn {
					all = append(all, sqltext.Quoted(column.name)+" = NULL")
				}
			}
			return c.Compile("UPDATE " + table + " SET " + strings.Join(all, ", "))
		}
	}
	return c.Compile("SELECT * FROM " + table)
}

// TryInPlaceOf is TryDefinition for another text of a view or a trigger.
func TryInPlaceOf(c DB, o Object, sql string) error {
	err := c.Atomically(func() error {
		if err := c.runAll("DROP " + o.Type + " main." + sqltext.Quoted(o.Name)); err != nil {
			return err
		}
		return cmp.Or(c.TryDefinition(sql), errTried)
	})
	if err == errTried {
		return nil
	}
	return err
}
