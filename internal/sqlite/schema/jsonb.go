package schema

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"hash/maphash"
	"maps"
	"slices"
	"strings"

	"github.com/flotilla-db/flotilla/internal/sqlite/result"
	"github.com/flotilla-db/flotilla/internal/sqlite/sqltext"
)

// One JSON value has many forms as JSONB. Here a text always gets the same one: see jsonb.c. But in
// stock SQLite and in earlier versions it does not, and an import takes the STORED columns that they
// have written. So no index or key may hold those bytes, but only what is read from them.

// KeepForms are the functions that can return such a form. So does jsonb_extract, of an object or an
// array, but no definition says what its path will hold. It is left to checkStoredForms.
var KeepForms = []string{
	"JSONB", "JSONB_SET", "JSONB_INSERT", "JSONB_ARRAY_INSERT", "JSONB_REPLACE", "JSONB_REMOVE", "JSONB_PATCH",
}

// checkForms fails if one of these expressions or constraints could show such a form.
func (t indexedTable) checkForms(list []string) error {
	t = maps.Clone(t)
	for i := 0; i < len(list); i++ {
		for _, name := range shownBy(list[i]) {
			if function, called := strings.CutSuffix(name, "()"); called && slices.Contains(KeepForms, function) {
				return result.Refused(fmt.Sprintf("an index or key on what %s returns would miss rows, since equal JSON "+
					"can have other bytes; pass it through json(), or use ->>", strings.ToLower(name)))
			} else if t[name] != "" {
				list, t[name] = append(list, t[name]), ""
			}
		}
	}
	return nil
}

// rememberForms return a text, for which stock SQLite remembers the JSONB that it was made from.
var rememberForms = []string{
	"JSON_SET", "JSON_INSERT", "JSON_ARRAY_INSERT", "JSON_REPLACE", "JSON_REMOVE", "JSON_PATCH",
}

// editorUnderExtraction returns such a function, if an index or a key has it and shows what jsonb_extract
// returns. Stock SQLite would compute other entries.
func (t indexedTable) editorUnderExtraction(sql string) string {
	unseen, shown := maps.Clone(t), shownBy(sql)
	for i := 0; i < len(shown); i++ {
		if expression := unseen[shown[i]]; expression != "" {
			shown, unseen[shown[i]] = append(shown, shownBy(expression)...), ""
		}
	}
	if !slices.Contains(shown, "JSONB_EXTRACT()") {
		return ""
	}
	unseen = maps.Clone(t)
	for i, list := 0, []string{sql}; i < len(list); i++ {
		for w := sqltext.Words(list[i]); len(w) > 0; {
			if name := sqltext.Upper(w.Name()); slices.Contains(rememberForms, name) && w.TakeByte('(') {
				return name
			}
		}
		list = unseen.takeExpressions(list, list[i])
	}
	return ""
}

// checkEditedJSON is for new indexes and keys. Those that exist work here, and Export sees to them.
func checkEditedJSON(table string, indexesAndKeys []string) error {
	if !strings.Contains(sqltext.Upper(table+strings.Join(indexesAndKeys, "")), "JSONB_EXTRACT") {
		return nil
	}
	generated := generatedColumns(table)
	for _, sql := range indexesAndKeys {
		if editor := generated.editorUnderExtraction(sql); editor != "" {
			return result.Refused(fmt.Sprintf("other programs would find rows missing from an index or key that has "+
				"both jsonb_extract() and %s(); use json_extract() or ->>", strings.ToLower(editor)))
		}
	}
	return nil
}

// HasEditedJSON reports whether a table has an index or a key that checkEditedJSON would refuse.
func HasEditedJSON(table Object, schema []Object) bool {
	return checkEditedJSON(table.SQL, indexesAndKeys(table, table.indexesIn(schema))) != nil
}

// shownBy returns the names in sql, and its functions as NAME(), but for those that are read as JSON.
func shownBy(sql string) (names []string) {
	type call struct {
		function string
		from     int // in names
	}
	var stack []call
	isOperand := false // a string elsewhere may be taken for a name
	for w, previous := sqltext.Words(sql), ""; len(w) > 0; {
		first, from := w[0], len(names)
		name := sqltext.Upper(w.Name())
		switch {
		case first == '(':
			stack = append(stack, call{previous, from})
		case first == ')' && len(stack) > 0:
			c := stack[len(stack)-1]
			if stack, from = stack[:len(stack)-1], c.from; strings.HasPrefix(c.function, "JSON") {
				names = append(names[:from], c.function+"()")
			}
		case first == '\'' && isOperand:
		case len(w) == 0 || w[0] != '(':
			names = append(names, name)
		}
		isOperand = strings.IndexByte("=<>|", first) >= 0
		if previous = name; bytes.HasPrefix(w, []byte("->")) {
			names = names[:from]
		}
	}
	return names
}

// dependsOnForm reports whether a generated column may be computed from JSONB in any way.
func (t indexedTable) dependsOnForm(column string) bool {
	t = maps.Clone(t)
	list := t.takeExpressions(nil, sqltext.Quoted(column))
	for i := 0; i < len(list); i++ {
		list = t.takeExpressions(list, list[i])
	}
	return slices.ContainsFunc(list, func(sql string) bool { return strings.Contains(sqltext.Upper(sql), "JSONB") })
}

// storedForms returns the definitions of a table's STORED columns that may be computed from JSONB, and
// that one of these indexes or keys reads, if only through other columns.
func storedForms(table string, indexes ...string) (found []sqltext.Span) {
	if !strings.Contains(sqltext.Upper(table), "JSONB") {
		return nil
	}
	generated := generatedColumns(table)
	unread := maps.Clone(generated)
	for i, list := 0, slices.Clone(indexes); i < len(list); i++ {
		list = unread.takeExpressions(list, list[i])
	}
	for _, item := range sqltext.Items(table) {
		definition := item.Of(table)
		w, as := sqltext.Words(definition), sqltext.Clauses(definition, "AS")
		name := sqltext.Upper(w.Name())
		if len(as) > 0 && isStored(definition[as[0].To:]) && unread[name] == "" && generated.dependsOnForm(name) {
			found = append(found, item)
		}
	}
	return found
}

// indexesAndKeys returns the SQL of these indexes, and the parts of their table's that make a UNIQUE one.
func indexesAndKeys(table Object, indexes []Object) (list []string) {
	for _, item := range sqltext.Items(table.SQL) {
		if definition := item.Of(table.SQL); sqltext.HasKeyword(definition, "UNIQUE") {
			list = append(list, definition)
		}
	}
	for _, index := range indexes {
		list = append(list, index.SQL)
	}
	return list
}

// checkStoredForms fails if one of these indexes would lose a row to an UPDATE of another column, which gives
// stored JSONB the form that it gets here. If any has another, the indexes are compared with a table in which
// those columns are virtual, and ordinary ones take their places in the row. That is rolled back.
func (c DB) checkStoredForms(name string, indexes ...string) error {
	table, err := c.tableSQL(name)
	if err != nil {
		return err
	}
	sql, forms, differs := table, storedForms(table, indexes...), false
	if len(sqltext.Items(table))+len(forms) > c.Limit(ColumnCount, -1) {
		return nil // as in addTwins
	}
	hash := maphash.String(complaintSeed, table) // for names that are no word of the definition
	for i, item := range slices.Backward(forms) {
		definition := item.Of(table)
		w, as := sqltext.Words(definition), sqltext.Clauses(definition, "AS")[0]
		if !differs {
			differs, err = c.exists(fmt.Sprintf("SELECT 1 FROM main.%s WHERE +%s COLLATE BINARY IS NOT +(%s)",
				sqltext.Quoted(name), sqltext.Quoted(w.Name()), as.Of(definition)))
			if err = unlessItsOwn(err); err != nil {
				return err
			}
		}
		rest := sqltext.Words(sqltext.SkipSpace([]byte(definition[as.To:])))
		rest.Next() // the parenthesis
		rest.Next() // STORED
		sql = item.Replace(sql, fmt.Sprintf(`"%x %d" %s, %s) %s`,
			hash, i, typeIn(definition), definition[:as.To], []byte(rest)))
	}
	if !differs {
		return nil
	}
	passed := errors.New("to be rolled back")
	if err = c.Atomically(func() error { return cmp.Or(c.compareRedefined(name, sql), passed) }); err != passed {
		return err
	}
	return nil
}

// compareRedefined gives a table another definition, and fails if an index then disagrees with it.
func (c DB) compareRedefined(table, sql string) error {
	err := c.EditSchema(func() error {
		return c.Query("UPDATE sqlite_schema SET sql = ?2"+thatTable, nil, table, sql)
	})
	if err != nil {
		return err
	}
	complaint, err := indexComplaint(c, table)
	if complaint != "" {
		return &result.Error{Code: result.CodeError, Message: fmt.Sprintf("an UPDATE of %.60s would change its STORED JSONB, which "+
			"another SQLite wrote, and leave %.100q; go without that index until all rows have had an UPDATE here",
			table, complaint)}
	}
	return unlessItsOwn(err)
}

// unlessItsOwn passes over the failure of an expression, as that of a virtual column on older rows.
func unlessItsOwn(err error) error {
	if e, ok := err.(*result.Error); ok && e.Code == result.CodeError {
		return nil
	}
	return err
}

// CreateOverForms runs a CREATE INDEX that reads storedForms.
func (c DB) CreateOverForms(table, sql string, run func() error) error {
	return c.Atomically(func() error {
		if err := run(); err != nil {
			return err
		}
		return c.checkStoredForms(table, sql)
	})
}
