package schema

import (
	"bytes"
	"fmt"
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
// array, but no definition says what its path will hold. It is left to checkStale.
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

// checkEditedJSON is for new indexes and keys. For those that exist, see edited.go.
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
	return slices.ContainsFunc(t.sources(column), func(sql string) bool { return strings.Contains(sqltext.Upper(sql), "JSONB") })
}
