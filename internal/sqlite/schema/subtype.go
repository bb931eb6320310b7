package schema

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/flotilla-db/flotilla/internal/sqlite/result"
	"github.com/flotilla-db/flotilla/internal/sqlite/sqltext"
)

// A text that json() has just returned has a subtype, which it loses when it is stored. json_array
// and its like nest such a text, and quote any other. SQLite computes a new row's index entries before
// the row is stored, so an index on json_array(a) gets entries that no search finds. No index may
// therefore hand such a function a column as it is, not even through a stored column, which any
// UPDATE computes anew. Nor may a foreign key, nor a virtual column that is NOT NULL, since
// SQLite checks those only as the row is written, and trusts them ever after.

// SeesSubtypes says of each such function whether it does in its first argument too.
var SeesSubtypes = map[string]bool{
	"SUBTYPE": true, "JSON_QUOTE": true, "FTS5_LOCALE": true,
	"JSON_ARRAY": true, "JSONB_ARRAY": true, "JSON_OBJECT": true, "JSONB_OBJECT": true,
	"JSON_SET": false, "JSONB_SET": false, "JSON_REPLACE": false, "JSONB_REPLACE": false,
	"JSON_INSERT": false, "JSONB_INSERT": false, "JSON_ARRAY_INSERT": false, "JSONB_ARRAY_INSERT": false,
}

// keepSubtypes are the tokens before a parenthesis out of which a value can come as it went in.
var keepSubtypes = []string{
	"(", ",", "+", "THEN", "ELSE", "CAST", "COALESCE", "IFNULL", "NULLIF", "IF", "IIF", "MIN", "MAX",
	"LIKELY", "UNLIKELY", "LIKELIHOOD", "ALL", "DISTINCT",
}

// beginConstraints tell a table's constraints, which need no commas between them, from its columns.
var beginConstraints = []string{"CONSTRAINT", "PRIMARY", "UNIQUE", "CHECK", "FOREIGN"}

// An indexedTable has a table's columns, by their names in upper case. A generated one has its
// expression until that has been checked.
type indexedTable map[string]string

func generatedColumns(table string) indexedTable {
	generated := indexedTable{}
	for _, item := range sqltext.Items(table) {
		definition := item.Of(table)
		w := sqltext.Words(definition)
		name, expression := sqltext.Upper(w.Name()), ""
		if as := sqltext.Clauses(definition, "AS"); len(as) > 0 {
			expression = as[0].Of(definition)
		}
		generated[name] += expression
	}
	return generated
}

// dependsOnSubtype reports whether a generated column could see the subtype of another.
func (t indexedTable) dependsOnSubtype(column string) bool {
	return maps.Clone(t).check(nil, []string{sqltext.Quoted(column)}) != nil
}

// checkSubtypes fails if one of these CREATE INDEXes, or a UNIQUE, FOREIGN KEY or NOT NULL constraint
// of their table, could see the subtype of a column, or the form of JSONB: see jsonb.go.
func checkSubtypes(table string, indexes ...string) error {
	generated, virtual := generatedColumns(table), indexedTable{}
	var keys, notNull []string
	for _, item := range sqltext.Items(table) {
		definition := item.Of(table)
		w := sqltext.Words(definition)
		name, expression := sqltext.Upper(w.Name()), ""
		if as := sqltext.Clauses(definition, "AS"); len(as) > 0 && !isStored(definition[as[0].To:]) {
			expression = as[0].Of(definition)
		}
		virtual[name] += expression
		switch w := sqltext.Words(definition); {
		case slices.ContainsFunc(beginConstraints, w.Take):
			if sqltext.HasKeyword(definition, "UNIQUE") {
				keys = append(keys, definition)
			}
			keys = append(keys, childColumns(definition)...)
		case sqltext.HasKeyword(definition, "UNIQUE") || sqltext.HasKeyword(definition, "REFERENCES"):
			keys = append(keys, sqltext.Quoted(name))
		case saysNotNull(definition) && !isNeverNull(expression):
			notNull = append(notNull, sqltext.Quoted(name))
		}
	}
	var expressions []string
	for _, sql := range indexes {
		w := sqltext.Words(sql)
		for len(w) > 0 && w[0] != '(' { // the table may have a function's name
			w.Next()
		}
		expressions = append(expressions, string(w))
	}
	return cmp.Or(generated.checkForms(slices.Concat(expressions, keys)),
		generated.check(expressions, keys), virtual.check(nil, notNull))
}

// checkChecks fails if one of a table's CHECKs could see the subtype of a column, and so pass a row that breaks it once stored.
func (c DB) checkChecks(table string) error {
	if !c.IsNewSQL() {
		return nil
	}
	return generatedColumns(table).check(checksOf(table), nil)
}

func checksOf(table string) (expressions []string) {
	for _, check := range sqltext.Clauses(table, "CHECK") {
		expressions = append(expressions, check.Of(table))
	}
	return expressions
}

// childColumns returns the columns that the FOREIGN KEYs among these constraints bind.
func childColumns(constraints string) (names []string) {
	for w := sqltext.Words(constraints); len(w) > 0; {
		if !w.Take("FOREIGN") {
			w.Next()
		} else if w.Take("KEY") && w.TakeByte('(') {
			for more := true; more; more = w.TakeByte(',') {
				names = append(names, w.Item(len(constraints)).Of(constraints))
			}
		}
	}
	return names
}

// check looks at expressions, and at the columns that they or the constraints depend on.
func (t indexedTable) check(expressions, constraints []string) error {
	for _, sql := range constraints {
		expressions = t.takeExpressions(expressions, sql)
	}
	for i := 0; i < len(expressions); i++ {
		if function, column := t.exposed(expressions[i]); function != "" {
			return result.Refused(fmt.Sprintf("an index, key, CHECK or NOT NULL that depends on %[1]s(%[2]s) would miss rows "+
				"whose %[2]s came from a JSON function; pass it json(%[2]s), %[2]s || '' or %[2]s + 0",
				function, fmt.Sprintf("%.80s", column)))
		}
		expressions = t.takeExpressions(expressions, expressions[i])
	}
	return nil
}

// isStored is given what follows a generated column's expression.
func isStored(rest string) bool {
	w := sqltext.Words(sqltext.SkipSpace([]byte(rest)))
	return w.TakeByte(')') && w.Take("STORED")
}

// saysNotNull is given a column's definition.
func saysNotNull(definition string) bool {
	for w := sqltext.Words(definition); !w.Ended(); {
		if w.TakeByte('(') {
			w.Item(len(definition))
		} else if !w.Take("NOT") {
			w.Next()
		} else if w.Take("NULL") {
			return true
		}
	}
	return false
}

// isNeverNull reports whether an expression is one call of a function that builds JSON from anything.
func isNeverNull(expression string) bool {
	w := sqltext.Words(expression)
	for w.TakeByte('(') {
	}
	name := sqltext.Upper(w.Name())
	if !SeesSubtypes[name] || !strings.HasPrefix(name, "JSON") || !w.TakeByte('(') {
		return false
	}
	for more := true; more; more = w.TakeByte(',') {
		w.Item(len(expression))
	}
	for w.TakeByte(')') {
	}
	return len(w) == 0
}

// takeExpressions appends those of the generated columns that sql is the first to name.
func (t indexedTable) takeExpressions(list []string, sql string) []string {
	for w := sqltext.Words(sql); len(w) > 0; {
		if name := sqltext.Upper(w.Name()); t[name] != "" && !w.TakeByte('(') {
			list, t[name] = append(list, t[name]), ""
		}
	}
	return list
}

// exposed returns a function in sql that may see the subtype of a column, and that column.
func (t indexedTable) exposed(sql string) (function, column string) {
	type call struct{ seer, laterSeer string } // of this argument, and of those that follow
	const operators = "|*/%-&<>=!"             // whose result is a new value; a + may be unary
	stack, previous, isOperand := []call{{}}, "", false
	for w := sqltext.Words(sql); len(w) > 0; {
		first, top := w[0], &stack[len(stack)-1]
		name := w.Name()
		_, isColumn := t[sqltext.Upper(name)]
		switch {
		case first == '(':
			var c call
			if inFirst, sees := SeesSubtypes[sqltext.Upper(previous)]; sees && inFirst {
				c = call{previous, previous}
			} else if sees {
				c = call{"", previous}
			} else if slices.Contains(keepSubtypes, sqltext.Upper(previous)) {
				c = call{top.seer, top.seer}
			}
			stack = append(stack, c)
		case first == ')' && len(stack) > 1:
			stack = stack[:len(stack)-1]
		case first == ',':
			top.seer = top.laterSeer
		case top.seer != "" && isColumn && (first != '\'' || previous == ".") && !isOperand &&
			(len(w) == 0 || strings.IndexByte(operators+"+(.", w[0]) < 0):
			return top.seer, name
		}
		previous, isOperand = name, strings.IndexByte(operators, first) >= 0
	}
	return "", ""
}

// CheckCreation is checkSubtypes for a statement that makes a table, or an index on one. It reports
// whether that is an index that reads staleColumns.
func (c DB) CheckCreation(table, sql string) (readsStale bool, _ error) {
	if w := sqltext.Words(sql); w.Take("CREATE") && w.Take("TABLE") {
		return false, cmp.Or(checkSubtypes(sql), c.checkChecks(sql), checkEditedJSON(sql, indexesAndKeys(Object{SQL: sql}, nil)))
	}
	if shadow, err := c.IsShadow(table); shadow || err != nil { // whose REPLACEs a UNIQUE one would lead astray
		return false, cmp.Or[error](err, &result.Error{Code: result.CodeError, Message: "table " + table + " may not be indexed"})
	}
	definition, err := c.tableSQL(table)
	if err != nil {
		return false, err
	}
	return len(staleColumns(definition, sql)) > 0,
		cmp.Or(checkSubtypes(definition, sql), checkEditedJSON(definition, []string{sql}))
}

// checkIndexesOf is checkSubtypes for the indexes that a table has.
func (c DB) checkIndexesOf(table string) error {
	const query = `SELECT lower(type), sql FROM sqlite_schema WHERE tbl_name = ?1 COLLATE NOCASE
		AND lower(type) IN ('table', 'index')`
	definition, indexes := "", []string(nil)
	err := c.Query(query, func(row result.Row) {
		if row.Text(0) == "table" {
			definition = row.Text(1)
		} else {
			indexes = append(indexes, row.Text(1))
		}
	}, table)
	if err != nil {
		return err
	}
	return checkSubtypes(definition, indexes...)
}
