package sqlite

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
	with               // a Change unless it is read-only
)

// VerbOf classifies the first statement in sql.
func VerbOf(sql []byte) Verb {
	verb, _ := classify(sql)
	return verb
}

// OnlyRollsBack reports whether sql is a Rollback and nothing more.
func OnlyRollsBack(sql []byte) bool { return LoneVerbOf(sql) == Rollback }

// LoneVerbOf is VerbOf, but a Commit or a Rollback that another statement follows is Other.
func LoneVerbOf(sql []byte) Verb {
	verb, rest := classify(sql)
	if len(skipEmpty(rest)) > 0 {
		return Other
	}
	return verb
}

// classify also returns what follows a BeginReadOnly, a Commit or a Rollback.
func classify(sql []byte) (Verb, []byte) {
	w := words(skipEmpty(sql))
	switch {
	case w.take("INSERT") || w.take("UPDATE") || w.take("DELETE") || w.take("REPLACE"):
		return Change, nil
	case w.take("WITH"):
		return with, nil
	case w.take("BEGIN"):
		if w.take("IMMEDIATE") || w.take("EXCLUSIVE") {
			return BeginWrite, nil
		}
		w.take("DEFERRED")
		w.take("TRANSACTION")
		if w.take("READONLY") && w.ended() {
			return BeginReadOnly, w
		}
		return Begin, nil
	case w.take("ROLLBACK"):
		if w.skipTransaction(); w.ended() {
			return Rollback, w
		}
		return MayEnd, nil
	case w.take("COMMIT") || w.take("END"):
		w.take("TRANSACTION")
		if w.ended() {
			return Commit, w
		}
		return MayEnd, nil
	case w.take("RELEASE"):
		return MayEnd, nil
	case w.take("SAVEPOINT"):
		return Savepoint, nil
	case w.take("CREATE") || w.take("DROP") || w.take("ALTER"):
		return define, nil
	case w.take("VACUUM"):
		if w.ended() || sameName(w.name(), "main") && w.ended() {
			return vacuum, nil
		}
	}
	return Other, nil
}

// mayFindWork reports a statement that SQLite calls read-only if it finds nothing to do just
// then, as DROP TRIGGER IF EXISTS may. Another run of it could write.
func mayFindWork(sql []byte) bool {
	w := words(sql)
	return w.take("DROP") || w.take("CREATE") || w.take("ALTER") || w.take("REINDEX") ||
		w.take("ANALYZE")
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
	w := words(skipEmpty([]byte(statement)))
	switch {
	case w.take("SAVEPOINT"):
		return SetsSavepoint, upper(w.name())
	case w.take("RELEASE"):
		action = ReleasesSavepoint
	case w.take("ROLLBACK"):
		if w.skipTransaction(); !w.take("TO") {
			return NoSavepoint, ""
		}
		action = RollsBackToSavepoint
	default:
		return NoSavepoint, ""
	}
	w.take("SAVEPOINT")
	return action, upper(w.name())
}

// skipTransaction passes over [TRANSACTION [name]]. SQLite ignores the name.
func (w *words) skipTransaction() {
	if !w.take("TRANSACTION") || w.ended() {
		return
	}
	if ahead := *w; !ahead.take("TO") {
		w.next()
	}
}
