package schema

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	"github.com/flotilla-db/flotilla/internal/sqlite/result"
	"github.com/flotilla-db/flotilla/internal/sqlite/sqltext"
)

// A full-text table can take its content from another table or a view, and then relies on triggers
// to tell it of each change. ALTER COLUMN fires none. An index that missed a change finds the wrong
// rows, and is corrupt once it is told to delete words that it never had.

// keepingFullText runs change, and rebuilds each full-text index whose content then reads otherwise.
func (c DB) keepingFullText(change func() error) error {
	objects, err := c.Objects()
	if err != nil {
		return err
	}
	var tables, digests []string
	for _, o := range objects {
		if o.isFullText() && !isSelfContained(o.SQL) {
			digest, err := c.digestContent(o.Name)
			if err != nil {
				return err
			}
			tables, digests = append(tables, o.Name), append(digests, digest)
		}
	}
	if err := change(); err != nil {
		return err
	}
	for i, table := range tables {
		digest, err := c.digestContent(table)
		if err == nil && digest != digests[i] {
			err = c.rebuild(table)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// sparingContentless runs change, and fails if that alters the text of a table whose triggers name
// a contentless full-text table. Only those triggers know how to make that index again.
func (c DB) sparingContentless(a *Alteration, change func() error) error {
	objects, err := c.Objects()
	if err != nil {
		return err
	}
	fed := slices.IndexFunc(objects, func(index Object) bool {
		return index.isContentless() && slices.ContainsFunc(objects, func(o Object) bool {
			return o.Type == "trigger" && sqltext.SameName(o.Table, a.table) && o.mentions(index.Name)
		})
	})
	if fed < 0 {
		return change()
	}
	text, from := []string{"CAST(" + sqltext.Quoted(a.column) + " AS TEXT)"}, "main."+sqltext.Quoted(a.table)
	before, err := c.digest(text, from+" NOT INDEXED")
	if err == nil {
		err = change()
	}
	if err != nil {
		return err
	}
	after, err := c.digest(text, from+" NOT INDEXED")
	if err == nil && after != before {
		return a.errorf(result.CodeConstraint, "the contentless full-text table %s would keep the old "+
			"text; drop the triggers that feed it first, and fill it anew", objects[fed].Name)
	}
	return err
}

// moduleArguments are the items of a virtual table's definition, which a semicolon does not end.
func moduleArguments(sql string) []sqltext.Span {
	return sqltext.Items(strings.ReplaceAll(sql, ";", "_"))
}

// isSelfContained goes by a virtual table's options. Those that it does not know may name another
// table as its content, or none.
func isSelfContained(sql string) bool {
	known := []string{"tokenize", "prefix", "notindexed", "order", "detail", "columnsize"}
	for _, argument := range moduleArguments(sql) {
		option, _, found := strings.Cut(argument.Of(sql), "=")
		if found && !slices.Contains(known, strings.ToLower(strings.TrimSpace(option))) {
			return false
		}
	}
	return true
}

func (o Object) isContentless() bool {
	content, given := ContentOf(o.SQL)
	return o.isFullText() && given && content == ""
}

// ContentOf returns the option content of a full-text table's definition, which FTS5 takes by any of its prefixes.
func ContentOf(sql string) (table string, given bool) {
	return optionOf(sql, func(name string) bool { return sqltext.HasPrefixFold("content", name) })
}

// ContentRowIDOf returns its option content_rowid, or "".
func ContentRowIDOf(sql string) string {
	column, _ := optionOf(sql, func(name string) bool { return sqltext.HasPrefixFold(name, "content_") })
	return column
}

func optionOf(sql string, is func(name string) bool) (value string, given bool) {
	for _, argument := range sqltext.Items(sql) {
		if w := sqltext.Words(argument.Of(sql)); is(w.Name()) && w.TakeByte('=') {
			return w.Name(), true
		}
	}
	return "", false
}

func (o Object) mentions(name string) bool {
	for w := sqltext.Words(o.SQL); len(w) > 0; {
		if sqltext.SameName(w.Name(), name) {
			return true
		}
	}
	return false
}

func (o Object) isFullText() bool { return strings.HasPrefix(o.Module(), "FTS") }

// Module returns that of a virtual table, in upper case.
func (o Object) Module() string {
	for w := sqltext.Words(o.SQL); o.virtual && len(w) > 0; w.Next() {
		if w.Take("USING") {
			return sqltext.Upper(w.Name())
		}
	}
	return ""
}

// digestContent sums up the text of a full-text table. It returns "" if that cannot be read, as when
// the table has no content or its content is gone.
func (c DB) digestContent(table string) (string, error) {
	columns, err := c.columns(table)
	texts := []string{"CAST(rowid AS TEXT)"}
	for _, column := range columns {
		if column.kind == ordinaryColumn {
			texts = append(texts, "CAST("+sqltext.Quoted(column.name)+" AS TEXT)")
		}
	}
	digest := ""
	if err == nil {
		digest, err = c.digest(texts, "main."+sqltext.Quoted(table))
	}
	if e, ok := err.(*result.Error); ok && e.Code == result.CodeError {
		return "", nil
	}
	return digest, err
}

// digest sums up the values of some expressions over all rows.
func (c DB) digest(expressions []string, from string) (string, error) {
	sum := sha256.New()
	err := c.Query("SELECT "+strings.Join(expressions, ", ")+" FROM "+from, func(row result.Row) {
		for i := range expressions {
			v := row.Column(i)
			fmt.Fprintf(sum, "%d %d %v %d:%s", v.Type, v.Int, v.Float, len(v.Bytes), v.Bytes)
		}
	})
	return string(sum.Sum(nil)), err
}
