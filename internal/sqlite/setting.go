package sqlite

import (
	"slices"
	"strconv"
	"strings"

	"github.com/flotilla-db/flotilla/internal/sqlite/sqltext"
)

// A Setting is a value of a session's PRAGMA, other than its default.
type Setting struct {
	name string
	on   bool
}

// ForeignKeysOff is the one whose lack can cost rows.
var ForeignKeysOff = Setting{"foreign_keys", false}

// Settings are those without which a statement succeeds with another effect. Without the others it fails.
var Settings = [...]Setting{
	ForeignKeysOff, {"query_only", true}, {"recursive_triggers", true}, {"legacy_alter_table", true},
	{"ignore_check_constraints", true}, // without which INSERT OR IGNORE leaves a row out
}

func (s Setting) String() string {
	if s.on {
		return "PRAGMA " + s.name + " = ON"
	}
	return "PRAGMA " + s.name + " = OFF"
}

// A Bearing is what a statement means for a Setting.
type Bearing uint8

// The bearings.
const (
	NoBearing Bearing = iota
	Sets
	TakesBack
	MayUse // it may be what the setting was meant for
)

// BearingOf goes by a statement's first words.
func (s Setting) BearingOf(verb Verb, sql []byte) Bearing {
	w := sqltext.Words(sql)
	switch {
	case w.Ended() || verb == Commit || verb == Rollback, s.name != "query_only" && w.Take("CREATE"):
		return NoBearing
	case !w.Take("PRAGMA"):
		return MayUse
	}
	name := w.Name()
	if w.TakeByte('.') {
		name = w.Name()
	}
	if !sqltext.SameName(name, s.name) || !w.TakeByte('=') && !w.TakeByte('(') {
		return NoBearing
	}
	if w.TakeByte('+'); isTrue(w.Name()) == s.on {
		return Sets
	}
	return TakesBack
}

// isTrue takes the argument of a PRAGMA as SQLite does, which keeps the low byte of a number.
func isTrue(argument string) bool {
	digits, base := strings.TrimSuffix(argument, strings.TrimLeft(argument, "0123456789")), 10
	if hex, ok := strings.CutPrefix(sqltext.Upper(argument), "0X"); ok {
		digits, base = hex, 16
	}
	n, err := strconv.ParseInt(digits, base, 32)
	return err == nil && uint8(n) != 0 || slices.Contains([]string{"ON", "YES", "TRUE"}, sqltext.Upper(argument))
}
