package schema

import (
	"fmt"
	"slices"
	"strings"

	"github.com/flotilla-db/flotilla/internal/sqlite/result"
	"github.com/flotilla-db/flotilla/internal/sqlite/sqltext"
)

// Stock SQLite takes the definitions of sound.go. An
// import mends what they leave only where it can tell that from damage, and otherwise says how to.

// remedyFor says how to mend a file of which the check has made a complaint. Damage can look just
// like what SQL has left behind, so only the file's owner can tell whether that is right.
func remedyFor(complaint string) string {
	const sound = "; unless a disk or a copy did that, "
	switch {
	case strings.HasPrefix(complaint, "NULL value in "):
		return sound + "UPDATE the rows in which typeof() of that column is 'null'"
	case strings.HasPrefix(complaint, "fts5: ") || strings.Contains(complaint, " index for FTS"):
		return sound + "INSERT INTO t(t) VALUES ('rebuild') mends the full-text table t"
	case strings.Contains(complaint, " index "):
		return sound + "REINDEX mends that, or else DROP INDEX"
	}
	return ""
}

// holdsFormerString reports whether an index was made on a string such as "z", which has since become
// a column. Its older entries then have that word, and their rows do not.
func (v *verifier) holdsFormerString(table, sql string, x index, all []index, added []column) (bool, error) {
	rows := "NOT INDEXED" // which means nothing to a table WITHOUT ROWID
	if i := slices.IndexFunc(all, func(x index) bool { return x.primary }); i >= 0 {
		rows = "INDEXED BY " + sqltext.Quoted(all[i].name)
	}
	for _, key := range sqltext.Items(sql) {
		w := sqltext.Words(key.Of(sql))
		for w.TakeByte('(') {
		}
		inQuotes, word := len(w) > 0 && w[0] == '"', w.Name()
		if !inQuotes || !slices.ContainsFunc(added, func(c column) bool { return sqltext.SameName(c.name, word) }) {
			continue
		}
		count := func(through string) (n int64, err error) {
			err = v.Query(fmt.Sprintf("SELECT count(*) FROM main.%s %s WHERE +%s = ?1 COLLATE BINARY",
				sqltext.Quoted(table), through, sqltext.Quoted(word)), func(row result.Row) { n = row.Column(0).Int }, word)
			return n, err
		}
		entries, err := count("INDEXED BY " + sqltext.Quoted(x.name))
		var values int64
		if err == nil && entries > 0 {
			values, err = count(rows)
		}
		if err != nil || entries > values {
			return err == nil, err
		}
	}
	return false, nil
}

// checkShadowIndex refuses what CREATE INDEX does. A full-text table writes with REPLACE, so such an
// index has it delete its own rows.
func (v *verifier) checkShadowIndex(o Object) error {
	if w := sqltext.Words(o.SQL); !w.Take("CREATE") || !w.Take("UNIQUE") {
		return nil
	}
	shadow, err := v.IsShadow(o.Table)
	if !shadow {
		return err
	}
	return &result.Error{Code: result.CodeError, Message: fmt.Sprintf("the UNIQUE index %.60s can make a virtual table delete its own rows "+
		"from %.60s; drop it, and mend a full-text table t with INSERT INTO t(t) VALUES ('rebuild')", o.Name, o.Table)}
}

// nameSubtypes is checkSubtypes for a file, whose owner must be told what to drop.
func nameSubtypes(table Object, indexes []Object) error {
	var creations []string
	for _, x := range indexes {
		creations = append(creations, x.SQL)
	}
	if checkSubtypes(table.SQL, creations...) == nil {
		return nil
	}
	remedy, err := fmt.Sprintf("rebuild the table %.60s", table.Name), checkSubtypes(table.SQL)
	for i := 0; err == nil && i < len(indexes); i++ {
		remedy, err = fmt.Sprintf("drop the index %.60s", indexes[i].Name), checkSubtypes(table.SQL, creations[i])
	}
	if e, ok := err.(*result.Error); ok {
		return &result.Error{Code: e.Code, Message: remedy + ", which is " + e.Message}
	}
	return err
}
