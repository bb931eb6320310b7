package schema

import (
	"fmt"
	"slices"
	"strings"

	"github.com/flotilla-db/flotilla/internal/sqlite/result"
	"github.com/flotilla-db/flotilla/internal/sqlite/sqltext"
)

// shadowSuffixes has the tables in which each module may keep its data, by what follows the virtual table's name. To ask SQLite
// would compile all views, and with no limit on the time.
var shadowSuffixes = map[string]string{
	"FTS3": fts3Shadows, "FTS4": fts3Shadows, "FTS5": "CONFIG CONTENT DATA DOCSIZE IDX",
	"RTREE": rtreeShadows, "RTREE_I32": rtreeShadows,
}

const fts3Shadows, rtreeShadows = "CONTENT DOCSIZE SEGDIR SEGMENTS STAT", "NODE PARENT ROWID"

// Shadows returns the names, in upper case, that SQLite takes for those of virtual tables' own. It has false for one that the
// virtual table does without. A table of such a name is an ordinary one, but SQLite lets nobody write to it.
func Shadows(objects []Object) map[string]bool {
	shadows := map[string]bool{}
	for _, o := range objects {
		for suffix := range strings.FieldsSeq(shadowSuffixes[o.Module()]) {
			shadows[sqltext.Upper(o.Name)+"_"+suffix] = !o.lacksShadow(suffix)
		}
	}
	return shadows
}

func (o Object) lacksShadow(suffix string) bool {
	option := func(wanted string) (string, bool) {
		return optionOf(o.SQL, func(name string) bool { return sqltext.SameName(name, wanted) })
	}
	switch {
	case o.Module() == "FTS3": // which has no options
		return suffix == "DOCSIZE"
	case suffix == "CONTENT":
		_, elsewhere := ContentOf(o.SQL)
		unindexed, _ := option("contentless_unindexed")
		return elsewhere && unindexed != "1"
	case suffix == "DOCSIZE":
		size, _ := option("columnsize")
		_, asFTS3 := option("matchinfo")
		return size == "0" || asFTS3
	}
	return false
}

// frozenTables returns the tables that SQLite takes for a shadow of the very index whose content they are.
func (c DB) frozenTables() (names []string, _ error) {
	objects, err := c.Objects()
	for _, o := range objects {
		if !o.isFullText() {
			continue
		}
		content, _ := ContentOf(o.SQL)
		if own, named := Shadows([]Object{o})[sqltext.Upper(content)]; named && !own {
			names = append(names, content)
		}
	}
	return names, err
}

// checkFrozen fails for one of those, unless it is known.
func (c DB) checkFrozen(known []string) error {
	frozen, err := c.frozenTables()
	for _, name := range frozen {
		if !slices.Contains(known, name) {
			return &result.Error{Code: result.CodeError, Message: fmt.Sprintf("SQLite takes the table %.80q for part of the full-text "+
				"index whose name it begins with, so nothing could write to it; give one of the two another name first", name)}
		}
	}
	return err
}

// NameVirtualTable runs a statement that creates or renames one, unless no write to its content could follow.
func (c DB) NameVirtualTable(run func() error) error {
	if !c.IsNewSQL() {
		return run()
	}
	return c.Atomically(func() error {
		known, err := c.frozenTables()
		if err == nil {
			err = run()
		}
		if err != nil {
			return err
		}
		return c.checkFrozen(known)
	})
}
