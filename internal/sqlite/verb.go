package sqlite

import "bytes"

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
	MayEnd             // RELEASE, or a COMMIT or ROLLBACK that names something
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
		w.take("TRANSACTION")
		if w.ended() {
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
		if w.take("MAIN"); w.ended() {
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

// words is SQL text that starts at a token.
type words []byte

// take passes over the next token if it is this keyword.
func (w *words) take(keyword string) bool {
	sql, n := *w, len(keyword)
	if len(sql) < n || !bytes.EqualFold(sql[:n], []byte(keyword)) ||
		len(sql) > n && isWordByte(sql[n]) {
		return false
	}
	*w = skipSpace(sql[n:])
	return true
}

func (w words) ended() bool { return len(w) == 0 || w[0] == ';' || w[0] == 0 }

func isWordByte(b byte) bool {
	return b|0x20 >= 'a' && b|0x20 <= 'z' || b >= '0' && b <= '9' || b == '_' || b == '$' ||
		b >= 0x80
}

// skipSpace passes over white space and comments.
func skipSpace(sql []byte) []byte {
	for len(sql) > 0 {
		switch {
		case sql[0] == ' ' || sql[0] >= '\t' && sql[0] <= '\r':
			sql = sql[1:]
		case bytes.HasPrefix(sql, []byte("\uFEFF")):
			sql = sql[len("\uFEFF"):]
		case bytes.HasPrefix(sql, []byte("--")):
			_, sql, _ = bytes.Cut(sql, []byte("\n"))
		case bytes.HasPrefix(sql, []byte("/*")):
			_, sql, _ = bytes.Cut(sql[2:], []byte("*/"))
		default:
			return sql
		}
	}
	return sql
}

// skipEmpty passes over empty statements too.
func skipEmpty(sql []byte) []byte {
	sql = skipSpace(sql)
	for len(sql) > 0 && sql[0] == ';' {
		sql = skipSpace(sql[1:])
	}
	return sql
}
