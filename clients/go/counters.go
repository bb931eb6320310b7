package flotilla

import "strings"

// counters are a set of those that SQLite keeps for a connection. A write on another stream, as
// under a caller's key, leaves them behind there, and a wrong one would be stored without an error.
type counters uint8

const (
	lastRowID counters = 1 << iota
	changeCount

	allCounters = lastRowID | changeCount
)

// counterOf returns the one that a function gives, if any.
func counterOf(function string) counters {
	switch {
	case strings.EqualFold(function, "last_insert_rowid"):
		return lastRowID
	case strings.EqualFold(function, "changes"):
		return changeCount
	}
	return 0
}

// setBy has the counters that a statement sets, by its verb.
var setBy = map[string]counters{"insert": allCounters, "replace": allCounters, "update": changeCount, "delete": changeCount}

func countersSetBy(steps []step) (set counters) {
	for _, s := range steps {
		set |= s.sets
	}
	return set
}

// countersGiven returns those that the steps have set. An INSERT may have added no row.
func countersGiven(steps []step, r *reply) counters {
	set := countersSetBy(steps[:len(r.results)])
	if set != 0 && r.cursor == nil && r.results[len(r.results)-1].LastInsertRowID == 0 {
		set &^= lastRowID
	}
	return set
}

// checkCounters refuses steps that would read a counter which their stream lacks.
func checkCounters(steps []step, lacking counters) *Error {
	for _, s := range steps {
		if s.reads&lacking != 0 {
			return misuse("last_insert_rowid() or changes() would be wrong here, since a write under a key of the caller's, " +
				"or in a cluster before version 4, shares none with other calls; use one Batch or transaction, RETURNING, or the write's Result")
		}
		lacking &^= s.sets
	}
	return nil
}
