package sqlite

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// A text that json() has just returned has a subtype, which it loses when it is stored. json_array
// and its like nest such a text, and quote any other. SQLite computes a new row's index entries before
// the row is stored, so an index on json_array(a) gets entries that no search finds. No index may
// therefore hand such a function a column as it is, not even through a stored column, which any
// UPDATE computes anew. Nor may a foreign key, nor a virtual column that is NOT NULL, since
// SQLite checks those only as the row is written, and trusts them ever after.

// seesSubtypes says of each such function whether it does in its first argument too.
var seesSubtypes = map[string]bool{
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
	for _, item := range items(table) {
		definition := item.of(table)
		w := words(definition)
		name, expression := upper(w.name()), ""
		if as := clauses(definition, "AS"); len(as) > 0 {
			expression = as[0].of(definition)
		}
		generated[name] += expression
	}
	return generated
}

// dependsOnSubtype reports whether a generated column could see the subtype of another.
func (t indexedTable) dependsOnSubtype(column string) bool {
	return maps.Clone(t).check(nil, []string{quoted(column)}) != nil
}

// checkSubtypes fails if one of these CREATE INDEXes, or a UNIQUE, FOREIGN KEY or NOT NULL constraint
// of their table, could see the subtype of a column, or the form of JSONB: see jsonb.go.
func checkSubtypes(table string, indexes ...string) error {
	generated, virtual := generatedColumns(table), indexedTable{}
	var keys, notNull []string
	for _, item := range items(table) {
		definition := item.of(table)
		w := words(definition)
		name, expression := upper(w.name()), ""
		if as := clauses(definition, "AS"); len(as) > 0 && !isStored(definition[as[0].to:]) {
			expression = as[0].of(definition)
		}
		virtual[name] += expression
		switch w := words(definition); {
		case slices.ContainsFunc(beginConstraints, w.take):
			if hasKeyword(definition, "UNIQUE") {
				keys = append(keys, definition)
			}
			keys = append(keys, childColumns(definition)...)
		case hasKeyword(definition, "UNIQUE") || hasKeyword(definition, "REFERENCES"):
			keys = append(keys, quoted(name))
		case saysNotNull(definition) && !isNeverNull(expression):
			notNull = append(notNull, quoted(name))
		}
	}
	var expressions []string
	for _, sql := range indexes {
		w := words(sql)
		for len(w) > 0 && w[0] != '(' { // the table may have a function's name
			w.next()
		}
		expressions = append(expressions, string(w))
	}
	return cmp.Or(generated.checkForms(slices.Concat(expressions, keys)),
		generated.check(expressions, keys), virtual.check(nil, notNull))
}

// childColumns returns the columns that the FOREIGN KEYs among these constraints bind.
func childColumns(constraints string) (names []string) {
	for w := words(constraints); len(w) > 0; {
		if !w.take("FOREIGN") {
			w.next()
		} else if w.take("KEY") && w.takeByte('(') {
			for more := true; more; more = w.takeByte(',') {
				names = append(names, w.item(len(constraints)).of(constraints))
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
			return refused(fmt.Sprintf("an index, key or NOT NULL that depends on %[1]s(%[2]s) would miss rows "+
				"whose %[2]s came from a JSON function; pass it json(%[2]s), %[2]s || '' or %[2]s + 0",
				function, fmt.Sprintf("%.80s", column)))
		}
		expressions = t.takeExpressions(expressions, expressions[i])
	}
	return nil
}

// isStored is given what follows a generated column's expression.
func isStored(rest string) bool {
	w := words(skipSpace([]byte(rest)))
	return w.takeByte(')') && w.take("STORED")
}

// saysNotNull is given a column's definition.
func saysNotNull(definition string) bool {
	for w := words(definition); !w.ended(); {
		if w.takeByte('(') {
			w.item(len(definition))
		} else if !w.take("NOT") {
			w.next()
		} else if w.take("NULL") {
			return true
		}
	}
	return false
}

// isNeverNull reports whether an expression is one call of a function that builds JSON from anything.
func isNeverNull(expression string) bool {
	w := words(expression)
	for w.takeByte('(') {
	}
	name := upper(w.name())
	if !seesSubtypes[name] || !strings.HasPrefix(name, "JSON") || !w.takeByte('(') {
		return false
	}
	for more := true; more; more = w.takeByte(',') {
		w.item(len(expression))
	}
	for w.takeByte(')') {
	}
	return len(w) == 0
}

// takeExpressions appends those of the generated columns that sql is the first to name.
func (t indexedTable) takeExpressions(list []string, sql string) []string {
	for w := words(sql); len(w) > 0; {
		if name := upper(w.name()); t[name] != "" && !w.takeByte('(') {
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
	for w := words(sql); len(w) > 0; {
		first, top := w[0], &stack[len(stack)-1]
		name := w.name()
		_, isColumn := t[upper(name)]
		switch {
		case first == '(':
			var c call
			if inFirst, sees := seesSubtypes[upper(previous)]; sees && inFirst {
				c = call{previous, previous}
			} else if sees {
				c = call{"", previous}
			} else if slices.Contains(keepSubtypes, upper(previous)) {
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

// checkCreation is checkSubtypes for a statement that makes a table, or an index on one. It reports
// whether that is an index that reads storedForms.
func (c *Conn) checkCreation(table, sql string) (hasForms bool, _ error) {
	if w := words(sql); w.take("CREATE") && w.take("TABLE") {
		return false, cmp.Or(checkSubtypes(sql), checkEditedJSON(sql, indexesAndKeys(Object{SQL: sql}, nil)))
	}
	if shadow, err := c.isShadow(table); shadow || err != nil { // whose REPLACEs a UNIQUE one would lead astray
		return false, cmp.Or[error](err, &Error{codeError, "table " + table + " may not be indexed"})
	}
	definition, err := c.tableSQL(table)
	if err != nil {
		return false, err
	}
	return len(storedForms(definition, sql)) > 0,
		cmp.Or(checkSubtypes(definition, sql), checkEditedJSON(definition, []string{sql}))
}

// checkIndexesOf is checkSubtypes for the indexes that a table has.
func (c *Conn) checkIndexesOf(table string) error {
	const query = `SELECT lower(type), sql FROM sqlite_schema WHERE tbl_name = ?1 COLLATE NOCASE
		AND lower(type) IN ('table', 'index')`
	definition, indexes := "", []string(nil)
	err := c.privileged(query, func(row *Stmt) {
		if row.text(0) == "table" {
			definition = row.text(1)
		} else {
			indexes = append(indexes, row.text(1))
		}
	}, table)
	if err != nil {
		return err
	}
	return checkSubtypes(definition, indexes...)
}
