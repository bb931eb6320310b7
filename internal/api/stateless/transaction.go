package stateless

import (
	"fmt"
	"slices"

	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

func (q query) verb() sqlite.Verb { return sqlite.VerbOf([]byte(*q.Q)) }

func (q query) beginsOrEnds() bool { return q.verb().IsBegin() || q.verb().IsEnd() }

func (q query) bearingOnKeys() sqlite.Bearing {
	return sqlite.ForeignKeysOff.BearingOf(q.verb(), []byte(*q.Q))
}

func (q query) turnsKeysOff() bool { return q.bearingOnKeys() == sqlite.Sets }

func (q query) setsKeys() bool { return q.turnsKeysOff() || q.bearingOnKeys() == sqlite.TakesBack }

// inTransaction gives a list a BEGIN and a COMMIT unless it has its own, and returns where it has added them. SQLite ignores
// PRAGMA foreign_keys in a transaction, so those at either end stay outside it.
func inTransaction(list []query) (_ []query, added []int, _ error) {
	if slices.ContainsFunc(list, query.beginsOrEnds) {
		return list, nil, checkPairs(list)
	} else if len(list) == 1 {
		return list, nil, nil
	}
	from, to := 0, len(list)
	for from < to && list[from].setsKeys() {
		from++
	}
	for from < to && list[to-1].setsKeys() {
		to--
	}
	if slices.ContainsFunc(list, query.turnsKeysOff) && slices.ContainsFunc(list[from:to], query.setsKeys) {
		return nil, nil, refusal("SQLITE_MISUSE", "the list is one transaction, within which PRAGMA foreign_keys has no effect; "+
			"put that first or last, or give the list a BEGIN and a COMMIT of its own")
	}
	begin, commit := []query{{Q: new("BEGIN")}}, []query{{Q: new("COMMIT")}}
	return slices.Concat(list[:from], begin, list[from:to], commit, list[to:]), []int{from, to + 1}, nil
}

// checkPairs refuses a list that would fail at a BEGIN, COMMIT or ROLLBACK or at its end, and so after it has committed a part.
func checkPairs(list []query) error {
	begun, saved := false, false // by a BEGIN; or perhaps by a SAVEPOINT
	for i, q := range list {
		switch verb := q.verb(); {
		case verb.IsBegin() && begun:
			return refusal("SQLITE_ERROR", "statement %d cannot start a transaction within a transaction", i+1)
		case verb.IsBegin():
			begun = true
		case verb.IsEnd() && !begun && !saved:
			return refusal("SQLITE_ERROR", "at statement %d no transaction is active; add a BEGIN, or leave it out", i+1)
		case verb.IsEnd():
			begun, saved = false, false
		case verb == sqlite.Savepoint:
			saved = true
		}
	}
	if begun {
		return refusal("SQLITE_MISUSE", "the statements would leave a transaction open; end it with COMMIT")
	}
	return nil
}

func refusal(code, format string, args ...any) error {
	return &hrana.Error{Code: code, Message: "nothing was run: " + fmt.Sprintf(format, args...)}
}
