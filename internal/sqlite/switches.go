package sqlite

import (
	"cmp"
	"slices"

	"github.com/flotilla-db/flotilla/internal/sqlite/result"
	"github.com/flotilla-db/flotilla/internal/sqlite/sqltext"
)

// Switches has a bit for each of the SwitchNames that a session has turned on. On the connection they are
// on only between that session's Enter and Leave, so no other SQL meets them.
type Switches uint8

// SwitchNames are PRAGMAs that are off until they are set. Their order travels in batons.
//
// case_sensitive_like is none of them. It changes what the LIKE of an index or a generated column means,
// so one session could spoil an index for all.
var SwitchNames = [...]string{
	"ignore_check_constraints", "legacy_alter_table", "query_only", "recursive_triggers",
}

const ignoresChecks, queryOnly Switches = 1 << 0, 1 << 2

func isSwitch(pragma string) bool {
	return slices.ContainsFunc(SwitchNames[:], func(name string) bool { return sqltext.SameName(name, pragma) })
}

// pragmasFrom returns the statements that turn other switches into these.
func (s Switches) pragmasFrom(other Switches) (sql string) {
	for i, name := range SwitchNames {
		if bit := Switches(1) << i; s&bit > other&bit {
			sql += ";PRAGMA " + name + " = ON;"
		} else if s&bit < other&bit {
			sql += ";PRAGMA " + name + " = OFF;"
		}
	}
	return sql
}

// setSwitches makes a Fault of a failure.
func (c *Conn) setSwitches(s Switches) {
	if s != c.switches && c.fault == nil {
		c.forgetStatements() // as in Enter
		err := c.configureWith(s.pragmasFrom(c.switches))
		c.switches, c.fault = s, cmp.Or(c.fault, err)
	}
}

// readSwitches follows a setting, whose argument only SQLite can interpret. A failure is a Fault.
func (c *Conn) readSwitches() error {
	defer c.pauseClock()()
	var now Switches
	for i, name := range SwitchNames {
		on, err := c.number("PRAGMA " + name)
		now, c.fault = now|Switches(on)<<i, cmp.Or(c.fault, err)
	}
	// A full-text table would fail to write the entries that it has kept in memory, and drop them.
	if now&queryOnly != 0 && c.Writing() {
		c.fault = cmp.Or(c.fault, c.runAll("PRAGMA query_only = OFF"))
		return result.Refused("query_only cannot be turned on in a transaction that writes")
	}
	c.switches = now
	return nil
}
