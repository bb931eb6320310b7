package flotilla

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"unicode/utf8"
)

// A verb is what a statement does, as far as retries and transactions are concerned.
type verb uint8

const (
	verbWrite verb = iota // or anything else that is not known to be harmless
	verbRead
	verbPragma
	verbRollbackTo
	verbBegin
	verbCommit
	verbRollback
	verbSavepoint
	verbRelease
)

var verbs = map[string]verb{
	"select": verbRead, "values": verbRead, "explain": verbRead, "pragma": verbPragma,
	"insert": verbWrite, "update": verbWrite, "delete": verbWrite, "replace": verbWrite,
	"begin": verbBegin, "commit": verbCommit, "end": verbCommit, "rollback": verbRollback,
	"savepoint": verbSavepoint, "release": verbRelease,
}

// controls reports whether the statement may begin or end a transaction.
func (v verb) controls() bool { return v >= verbBegin }

// streamSettings are the PRAGMAs that last as long as a stream.
var streamSettings = []string{
	"foreign_keys", "ignore_check_constraints", "legacy_alter_table", "query_only", "recursive_triggers",
}

// maxParameters is more than a node takes.
const maxParameters = 1 << 18

// A statement is one of a script.
type statement struct {
	sql        string
	verb       verb
	parameters []string // in SQLite's order, each with its prefix; "" for one without a name
	setting    string   // the one of streamSettings that it sets, if any
	hasMore    bool     // than TRANSACTION behind its first word
	// reads are the counters that it takes from earlier statements.
	reads, sets counters
}

// An application sends the same few texts again and again. So short ones are remembered, until there are too many.
const maxParsedSize, maxParsed = 2 << 10, 1 << 10

var parsed struct {
	byText sync.Map // []statement
	count  atomic.Int32
}

// parse splits a script where SQLite would. The result must not be changed.
func parse(script string) ([]statement, *Error) {
	if len(script) > maxParsedSize {
		return split(script)
	} else if known, found := parsed.byText.Load(script); found {
		return known.([]statement), nil
	}
	script = strings.Clone(script) // which may be part of a large one
	statements, err := split(script)
	if parsed.count.Add(1)%maxParsed == 0 {
		parsed.byText.Clear()
	} else if err == nil {
		parsed.byText.Store(script, statements)
	}
	return statements, err
}

func split(script string) ([]statement, *Error) {
	if !utf8.ValidString(script) || strings.Contains(script, "\x00") {
		return nil, refuse("SQLITE_MISMATCH", "the SQL is not UTF-8, or has a NUL byte")
	}
	var statements []statement
	for rest := skipSpace(script); rest != ""; {
		if rest[0] == ';' {
			rest = skipSpace(rest[1:])
			continue
		}
		var s statement
		s, rest = cutStatement(rest)
		statements = append(statements, s)
	}
	return statements, nil
}

func cutStatement(script string) (s statement, rest string) {
	var head []string // the first words, in lower case
	indexed := map[string]bool{}
	depth, withVerb, previous, closed, returning := 0, "", "", false, false
	for rest = script; rest != ""; {
		token := rest[:tokenLength(rest)]
		// A semicolon ends nothing in a trigger's body, or in a virtual table's arguments.
		inside := token == ";" && (creates(head, "trigger") && !closed || creates(head, "virtual") && depth > 0)
		if token == ";" && !inside {
			break
		}
		if len(head) < 6 {
			head = append(head, strings.ToLower(token))
		}
		switch token[0] {
		case '(':
			depth++
			if runsNow := !returning && head[0] != "create"; runsNow && strings.HasPrefix(skipSpace(rest[1:]), ")") {
				s.reads |= counterOf(previous)
			}
		case ')':
			depth--
		case '?', ':', '@', '$':
			s.addParameter(token, indexed)
		}
		followsTable := depth == 0 && previous == ")" && isWordByte(token[0]) && !strings.EqualFold(token, "as")
		if head[0] == "with" && withVerb == "" && followsTable {
			withVerb = strings.ToLower(token)
		}
		returning = returning || strings.EqualFold(token, "returning")
		closed = closed || previous == ";" && strings.EqualFold(token, "end")
		previous, rest = token, skipSpace(rest[len(token):])
	}
	s.sql, s.verb = script[:len(script)-len(rest)], verbs[head[0]]
	s.sets = setBy[cmp.Or(withVerb, head[0])]
	s.hasMore = len(head) > 2 || len(head) == 2 && head[1] != "transaction"
	switch {
	case head[0] == "with" && verbs[withVerb] == verbRead:
		s.verb = verbRead
	case s.verb == verbRollback && slices.Contains(head, "to"):
		s.verb = verbRollbackTo
	case s.verb == verbPragma:
		name, sets := pragmaOf(head[1:])
		isOfStream := slices.Contains(streamSettings, name)
		switch {
		case isOfStream && sets:
			s.verb, s.setting = verbRead, name // all that it changes is in the baton
		case isOfStream:
			s.verb = verbRead
		case sets && (name == "user_version" || name == "application_id"):
			s.verb = verbWrite
		}
	}
	return s, rest
}

// creates reports whether a statement's first words are those of CREATE TRIGGER or CREATE VIRTUAL.
func creates(head []string, what string) bool {
	for _, optional := range []string{"explain", "query", "plan"} {
		if len(head) > 0 && head[0] == optional {
			head = head[1:]
		}
	}
	if len(head) < 2 || head[0] != "create" {
		return false
	}
	temporary := head[1] == "temp" || head[1] == "temporary"
	return head[1] == what || temporary && what == "trigger" && len(head) > 2 && head[2] == what
}

// pragmaOf takes the words after PRAGMA.
func pragmaOf(words []string) (name string, sets bool) {
	if len(words) > 2 && words[1] == "." {
		words = words[2:]
	}
	if len(words) == 0 {
		return "", false
	}
	return strings.Trim(words[0], "\"'`[]"), len(words) > 1
}

func (s *statement) addParameter(token string, indexed map[string]bool) {
	switch {
	case token == "?":
		s.parameters = append(s.parameters, "")
	case token[0] == '?':
		n, _ := strconv.Atoi(token[1:])
		s.parameters = append(s.parameters, make([]string, max(min(n, maxParameters)-len(s.parameters), 0))...)
	case len(token) > 1 && !indexed[token]:
		s.parameters, indexed[token] = append(s.parameters, token), true
	}
}

// tokenLength measures a word, a quote or a parameter. Anything else comes a byte at a time.
func tokenLength(sql string) int {
	switch first := sql[0]; first {
	case '\'', '"', '`':
		return through(sql, 1, sql[:1]) // a doubled quote looks like two tokens, which does no harm
	case '[':
		return through(sql, 1, "]")
	case '?':
		return len(sql) - len(strings.TrimLeft(sql[1:], "0123456789"))
	default:
		n, named := 1, first == ':' || first == '@'
		for (named || isWordByte(first)) && n < len(sql) && isWordByte(sql[n]) {
			n++
		}
		return n
	}
}

// through returns the length of sql up to the end of the next closer, or else all of it.
func through(sql string, from int, closer string) int {
	if at := strings.Index(sql[from:], closer); at >= 0 {
		return from + at + len(closer)
	}
	return len(sql)
}

func isWordByte(b byte) bool {
	letter, digit := b|0x20 >= 'a' && b|0x20 <= 'z', b >= '0' && b <= '9'
	return letter || digit || b == '_' || b == '$' || b >= utf8.RuneSelf
}

// skipSpace passes over white space, byte order marks and comments.
func skipSpace(sql string) string {
	for sql != "" {
		switch {
		case sql[0] == ' ' || sql[0] >= '\t' && sql[0] <= '\r':
			sql = sql[1:]
		case strings.HasPrefix(sql, "\uFEFF"):
			sql = sql[len("\uFEFF"):]
		case strings.HasPrefix(sql, "--"):
			sql = sql[through(sql, 2, "\n"):]
		case strings.HasPrefix(sql, "/*"):
			sql = sql[through(sql, 2, "*/"):]
		default:
			return sql
		}
	}
	return sql
}
