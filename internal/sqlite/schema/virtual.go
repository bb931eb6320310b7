package schema

import (
	"fmt"
	"slices"
	"strings"

	"github.com/flotilla-db/flotilla/internal/sqlite/result"
	"github.com/flotilla-db/flotilla/internal/sqlite/sqltext"
)

// An import has each virtual table check itself. But ordinary SQL can leave a full-text index behind
// a content that is not its own, so that is not compared. FTS5 sees to this itself, and FTS4 is told
// that it has no content.

func (v *verifier) checkVirtuals() error {
	var detached []Object
	edits := map[string]string{}
	for _, table := range v.virtuals {
		if sql := table.withoutContent(); sql != "" {
			table.SQL, edits[table.Name] = sql, sql
			detached = append(detached, table)
		} else if err := v.checkVirtual(table); err != nil {
			return err
		}
	}
	defer v.Rollback()
	for _, table := range detached {
		var err error
		if v.Autocommit() { // at first, and if a check has run out of memory
			if err = v.runAll("BEGIN"); err == nil {
				err = v.redefineTables(edits)
			}
		}
		if err == nil {
			err = v.checkVirtual(table)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// withoutContent returns another definition for an FTS4 table that reads its text from elsewhere, or through
// a function. For any other table it returns "".
func (o Object) withoutContent() string {
	options, detached := "", false
	for _, argument := range moduleArguments(o.SQL) {
		option, _, found := strings.Cut(argument.Of(o.SQL), "=")
		switch option = sqltext.Upper(option); {
		case !found: // a column
		case option == "CONTENT" || option == "COMPRESS" || option == "UNCOMPRESS":
			detached = true
		case option != "NOTINDEXED": // which names a column
			options += ", " + argument.Of(o.SQL)
		}
	}
	if !detached || o.Module() != "FTS4" {
		return ""
	}
	return fmt.Sprintf(`CREATE VIRTUAL TABLE %s USING fts4("any text", content=''%s)`, sqltext.Quoted(o.Name), options)
}

// dataOfModules has, for each module that stores anything, the suffix of one table in which it does.
var dataOfModules = map[string]string{
	"FTS3": "_segdir", "FTS4": "_segdir", "FTS5": "_idx", "RTREE": "_node", "RTREE_I32": "_node",
}

// checkModule fails if a table has the data of one of those modules, and its name but for one byte. Any
// other unknown module may be its application's.
func checkModule(table Object, schema []Object) error {
	name := table.Module()
	if dataOfModules[name] != "" {
		return nil
	}
	for module, suffix := range dataOfModules {
		same := 0
		for i := 0; len(name) == len(module) && i < len(name); i++ {
			if name[i] == module[i] {
				same++
			}
		}
		if same == len(module)-1 &&
			slices.ContainsFunc(schema, func(o Object) bool { return sqltext.SameName(o.Name, table.Name+suffix) }) {
			return &result.Error{Code: result.CodeCorrupt, Message: fmt.Sprintf("it is damaged: the module of %.60s is misspelt as %q", table.Name, name)}
		}
	}
	return nil
}

// checkVirtual checks a virtual table. If the check itself fails, it tries whether a sound table would
// have done better.
func (v *verifier) checkVirtual(table Object) error {
	failure := "" // some modules report theirs as a complaint
	v.ForgetRefused()
	damage, err := v.check("integrity_check", sqltext.Quoted(table.Name), func(complaint string) bool {
		unable := strings.HasPrefix(complaint, "unable to validate")
		if unable && strings.HasSuffix(complaint, "SQL logic error") {
			failure = complaint
		}
		return unable
	})
	e, _ := err.(*result.Error)
	if e != nil && e.Code == result.CodeError {
		failure = e.Message
	}
	switch {
	case damage != nil:
		return damage
	case e == result.ErrTimeLimit:
		return ErrSlowCheck
	case failure != "" && !mayBeSound(v.tryCreating(table.SQL)):
		return &result.Error{Code: result.CodeCorrupt, Message: fmt.Sprintf("it is damaged: %.60s does not open: %.200s", table.Name, failure)}
	case e != nil && e.Code == result.CodeNoMemory && (v.askedTooMuch(table) || v.cannotSearch(table)):
		return &result.Error{Code: result.CodeCorrupt, Message: fmt.Sprintf("it is damaged: the full-text index %.60s cannot be read", table.Name)}
	}
	return nil
}

// mayBeSound judges a virtual table that does not open by the outcome of creating it anew. It may need a
// module or a tokenizer that only its application has, or have been given a name that a column has.
func mayBeSound(creation error) bool {
	e, ok := creation.(*result.Error)
	if !ok || e.Code != result.CodeError {
		return creation != nil
	}
	return slices.ContainsFunc(
		[]string{"no such module", "tokenizer", "vtable constructor failed", "reserved fts5 table name"},
		func(excuse string) bool { return strings.Contains(e.Message, excuse) })
}

// maxSoundRequest is more than FTS5 needs for the places of one word in one row. To write those, a connection
// had to hold them twice within its 512 MiB.
const maxSoundRequest = 384 << 20

// askedTooMuch reports whether a check that has just run out of memory wanted more in one piece than a
// sound FTS5 index would. SQLite itself refuses 2 GiB and more, and the statement is then not stopped.
func (v *verifier) askedTooMuch(table Object) bool {
	refused, stopped := v.LargestRefused()
	return table.Module() == "FTS5" && (!stopped || refused > min(4*v.Size(), maxSoundRequest))
}

// cannotSearch is for a table with a row that is too large to check. A search for one rare word reads little
// but the outline of its index.
func (v *verifier) cannotSearch(table Object) bool {
	_, err := v.exists(fmt.Sprintf("SELECT 1 FROM main.%s WHERE %[1]s MATCH 'zqx'", sqltext.Quoted(table.Name)))
	e, ok := err.(*result.Error)
	return ok && e.Code == result.CodeNoMemory && v.askedTooMuch(table)
}
