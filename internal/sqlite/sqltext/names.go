package sqltext

import "strings"

// Upper folds a name as SQLite does, which leaves all but ASCII alone.
func Upper(name string) string {
	b := []byte(name)
	for i := range b {
		if 'a' <= b[i] && b[i] <= 'z' {
			b[i] -= 'a' - 'A'
		}
	}
	return string(b)
}

func SameName(a, b string) bool { return len(a) == len(b) && Upper(a) == Upper(b) }

// Quoted makes a name safe to put in SQL.
func Quoted(name string) string { return `"` + strings.ReplaceAll(name, `"`, `""`) + `"` }

// The names of Flotilla's own tables, which tenants can only read, start with ReservedPrefix. Tools
// such as drizzle-kit drop the tables that they do not know, but leave libsql_* to the server.
// Names that start with shortPrefix are reserved too.
const (
	ReservedPrefix = "libsql" + shortPrefix
	shortPrefix    = "_flotilla"
)

const ReservedRefusal = "names that start with " + ReservedPrefix + " or " + shortPrefix +
	" are reserved"

// IsReserved reports whether only System access may create or change the named object.
func IsReserved(name string) bool {
	return HasPrefixFold(name, ReservedPrefix) || HasPrefixFold(name, shortPrefix)
}

func HasPrefixFold(name, prefix string) bool {
	return len(name) >= len(prefix) && strings.EqualFold(name[:len(prefix)], prefix)
}

// MentionsReserved reports whether a word in sql, quoted or not, is a reserved name.
func MentionsReserved(sql []byte) bool {
	for at := range sql {
		word := sql[at:min(at+len(ReservedPrefix), len(sql))]
		if !endsInWord(sql[:at]) && IsReserved(string(word)) {
			return true
		}
	}
	return false
}

// endsInWord takes bytes above ASCII for separators, since one such sequence is: the byte order
// mark.
func endsInWord(sql []byte) bool {
	return len(sql) > 0 && sql[len(sql)-1] < 0x80 && IsWordByte(sql[len(sql)-1])
}

// Backticked returns sql with backticks around each name that stands in double quotes and is not spared, and those names.
func Backticked(sql string, spared func(name string) bool) (_ string, names map[string]bool) {
	var b strings.Builder
	names, done := map[string]bool{}, 0
	for w := Words(SkipSpace([]byte(sql))); len(w) > 0 && w[0] != 0; {
		at := len(sql) - len(w)
		token := Words(w.Next())
		if end := at + len(token); token[0] == '"' {
			if name := token.Name(); !spared(name) {
				b.WriteString(sql[done:at] + " `" + strings.ReplaceAll(name, "`", "``") + "` ")
				names[name], done = true, end
			}
		}
	}
	return b.String() + sql[done:], names
}
