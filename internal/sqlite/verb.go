package sqlite

import "github.com/flotilla-db/flotilla/internal/sqlite/sqltext"

// A Verb tells apart the statements that need special handling. It comes from a glance at their
// first words, so the sandbox relies on it only to permit, never to refuse.
type Verb uint8

// The verbs.
const (
	Other         Verb = iota
	Change             // INSERT, UPDATE or DELETE
	Begin              // deferred
	BeginWrite         // BEGIN IMMEDIATE or EXCLUSIVE
	BeginReadOnly      // libSQL's BEGIN [TRANSACTION] READONLY
	Commit             // or END
	Rollback           // of the whole transaction
	MayEnd             // RELEASE, ROLLBACK TO, or a COMMIT that names something
	Savepoint          // makes one
	vacuum             // without INTO
	define             // CREATE, DROP or ALTER
	setting            // a PRAGMA that sets a flag of the Session; only the authorizer can tell
	migration          // RunMigration
	with               // a Change unless it is read-only
)

// MayChange reports whether such a statement may change rows or the schema.
func (v Verb) MayChange() bool { return v == Change || v == with || v == define }

// IsBegin reports whether it is any BEGIN.
func (v Verb) IsBegin() bool { return v == Begin || v == BeginWrite || v == BeginReadOnly }

// IsEnd reports whether it is a COMMIT or a ROLLBACK of the whole transaction.
func (v Verb) IsEnd() bool { return v == Commit || v == Rollback }

// VerbOf classifies the first statement in sql.
func VerbOf(sql []byte) Verb {
	verb, _ := classify(sql)
	return verb
}

// LoneVerbOf is VerbOf, but a Commit or a Rollback that another statement follows is Other.
func LoneVerbOf(sql []byte) Verb {
	_, lone := VerbsOf(sql)
	return lone
}

// VerbsOf is VerbOf and LoneVerbOf in one.
func VerbsOf(sql []byte) (verb, lone Verb) {
	verb, rest := classify(sql)
	if len(rest) > 0 && len(sqltext.SkipEmpty(rest)) > 0 {
		return verb, Other
	}
	return verb, verb
}

// classify also returns what follows a BeginReadOnly, a Commit or a Rollback.
func classify(sql []byte) (Verb, []byte) {
	w := sqltext.Words(sqltext.SkipEmpty(sql))
	switch {
	case w.Take("INSERT") || w.Take("UPDATE") || w.Take("DELETE") || w.Take("REPLACE"):
		return Change, nil
	case w.Take("WITH"):
		return with, nil
	case w.Take("BEGIN"):
		if w.Take("IMMEDIATE") || w.Take("EXCLUSIVE") {
			return BeginWrite, nil
		}
		w.Take("DEFERRED")
		w.Take("TRANSACTION")
		if w.Take("READONLY") && w.Ended() {
			return BeginReadOnly, w
		}
		return Begin, nil
	case w.Take("ROLLBACK"):
		if skipTransaction(&w); w.Ended() {
			return Rollback, w
		}
		return MayEnd, nil
	case w.Take("COMMIT") || w.Take("END"):
		w.Take("TRANSACTION")
		if w.Ended() {
			return Commit, w
		}
		return MayEnd, nil
	case w.Take("RELEASE"):
		return MayEnd, nil
	case w.Take("SAVEPOINT"):
		return Savepoint, nil
	case w.Take("CREATE") || w.Take("DROP") || w.Take("ALTER"):
		return define, nil
	case w.Take("VACUUM"):
		if w.Ended() || sqltext.SameName(w.Name(), "main") && w.Ended() {
			return vacuum, nil
		}
	}
	return Other, nil
}

// mayFindWork reports a statement that SQLite calls read-only if it finds nothing to do just
// then, as DROP TRIGGER IF EXISTS may. Another run of it could write.
func mayFindWork(sql []byte) bool {
	w := sqltext.Words(sql)
	return w.Take("DROP") || w.Take("CREATE") || w.Take("ALTER") || w.Take("REINDEX") ||
		w.Take("ANALYZE")
}

// A SavepointAction is what a statement does to a savepoint.
type SavepointAction uint8

// The actions.
const (
	NoSavepoint SavepointAction = iota
	SetsSavepoint
	ReleasesSavepoint
	RollsBackToSavepoint
)

// SavepointOf returns what a statement does to a savepoint, and a name for that which is the same
// wherever SQLite takes two for the same.
func SavepointOf(statement string) (action SavepointAction, name string) {
	w := sqltext.Words(sqltext.SkipEmpty([]byte(statement)))
	switch {
	case w.Take("SAVEPOINT"):
		return SetsSavepoint, sqltext.Upper(w.Name())
	case w.Take("RELEASE"):
		action = ReleasesSavepoint
	case w.Take("ROLLBACK"):
		if skipTransaction(&w); !w.Take("TO") {
			return NoSavepoint, ""
		}
		action = RollsBackToSavepoint
	default:
		return NoSavepoint, ""
	}
	w.Take("SAVEPOINT")
	return action, sqltext.Upper(w.Name())
}

// skipTransaction passes over [TRANSACTION [name]]. SQLite ignores the name.
func skipTransaction(w *sqltext.Words) {
	if !w.Take("TRANSACTION") || w.Ended() {
		return
	}
	if ahead := *w; !ahead.Take("TO") {
		w.Next()
	}
}
