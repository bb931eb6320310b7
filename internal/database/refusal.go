package database

import (
	"bytes"
	"slices"

	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// A node that fails a call as a whole has only its baton and its text. It leaves a mark on the baton, from which
// the next leader takes the stream's ending: see belief.go.

// A stake is what the client had before the call.
type stake uint8

const (
	noStake  stake = iota
	doomed         // a transaction that has written nothing, and never will
	askable        // one that has committed, or may have
	confused       // the ending is mixed

	stakes
)

// A move is what the call was to do about that.
type move uint8

const (
	goesOn     move = iota
	mayEnd          // it has a RELEASE, or a COMMIT or ROLLBACK under a condition
	endsLater       // it has a COMMIT or a ROLLBACK, behind other statements
	endsAtOnce      // it starts with one
	abandons        // see [stream.abandons]
	// The others have a transaction of their own.
	opens       // it starts one, and leaves it open
	wraps       // it has a whole one, and was not run
	wrapped     // the same, but it may have run
	restarted   // the same, and its BEGIN would have ended what the stream was refusing
	reopens     // it has more than one, leaves the last open, and was not run
	mayReopened // the same, but it may have run

	moves
)

// refusals has the mark. Where it has none, the baton keeps its own, or else gets a gap.
var refusals = [stakes][moves]mark{
	noStake: {opens: asUnbegun, wrapped: asUntold, restarted: asUntold, reopens: asUnbegun, mayReopened: asMixed},
	doomed: {
		endsLater: asLost, endsAtOnce: asOver, abandons: asOver,
		opens: asUnbegun, wraps: asLost, wrapped: asMixed, restarted: asUntold, reopens: asUnbegun, mayReopened: asMixed,
	},
	askable: {
		mayEnd: inDoubt, endsLater: inDoubt, endsAtOnce: inDoubt, abandons: abandoned,
		opens: asUnbegun, wraps: asMixed, wrapped: asMixed, restarted: asMixed, reopens: asMixed, mayReopened: asMixed,
	},
	confused: {endsAtOnce: asUntold, abandons: asUntold, opens: asUnbegun},
}

func (s *stream) stake() stake {
	switch {
	case s.step.commitRow != 0 || s.ended == committed:
		return askable
	case s.ended == mixed:
		return confused
	case s.step.txn != 0 || s.ended.believed() || s.ended == barred:
		return doomed
	}
	return noStake
}

func (s *stream) move(p *hrana.Pipeline, i Intent, mayHaveRun bool) move {
	m := goesOn
	switch {
	case s.abandons(p):
		m = abandons
	case i.Opens && !i.ends && (i.Begins() || s.stake() < askable):
		m = opens
	case p.Baton == nil && !s.onSocket && !(mayHaveRun && i.hasOwn) && slices.ContainsFunc(p.Requests, storesBegin):
		m = opens // it is told that the text is stored, and may go on as if that had run
	case i.Opens && mayHaveRun:
		m = mayReopened
	case i.Opens:
		m = reopens
	case i.hasOwn && mayHaveRun && i.Begins() && transitions[s.ended][onBegin].runs:
		m = restarted
	case i.hasOwn && mayHaveRun:
		m = wrapped
	case i.hasOwn:
		m = wraps
	case isEnd(i.First):
		m = endsAtOnce
	case i.ends:
		m = endsLater
	case i.MayEnd:
		m = mayEnd
	}
	return m
}

func storesBegin(r hrana.Request) bool {
	if r.Type != hrana.StoreSQL {
		return false
	}
	verb := sqlite.VerbOf(r.Stmt.SQL)
	return isBegin(verb) || verb == sqlite.Savepoint
}

// markForRefusal returns the mark to go on with. had is the baton's, as [stream.takeMark] has left it.
func (s *stream) markForRefusal(m move, had mark, c *Call) mark {
	switch next := refusals[s.stake()][m]; {
	case next == asLost && s.step.txn == 0: // it has an ending already
	case next == asUnbegun && s.client.awaitsBegin():
	case c.barred && !s.client.awaitsBegin():
		return asBarred
	case c.OldNodes && next == asMixed && s.stake() == askable:
		return max(had, inDoubt)
	case c.OldNodes && next == asMixed:
		return asUnbegun
	case c.OldNodes && next == asUntold:
	case next > movedOn:
		return next
	default:
		had = max(had, next)
	}
	return max(had, gap)
}

// asksOutcome reports whether the answer to a call tells the client how a transaction has ended
// that may have committed.
func (s *stream) asksOutcome(i Intent) bool {
	switch {
	case i.Begins():
		return false
	case s.stake() == askable:
		return i.MayEnd || s.mark >= inDoubt || s.ended == committed
	}
	return i.MayEnd && (s.ended == mixed || s.ended == untold)
}

var errForeignEnd = &sqlite.Error{Code: hrana.CodeOutcomeUnknown,
	Message: "the baton was not issued for this database, or is from before a rescue or a change of secret, so the stream " +
		"cannot tell whether its transaction has committed; open a new stream, and look in the database"}

// asksAboutForeignBaton is for a call whose baton is refused. That must not pass for the end of a transaction that may
// have committed.
func asksAboutForeignBaton(p *hrana.Pipeline) bool {
	s := peekBaton(p.Baton)
	s.takeMark(p)
	i := s.intent(p)
	return i.MayEnd && s.asksOutcome(i)
}

// loseTransactionOf is for a malformed call, whose answer has no baton to mark. No COMMIT may go on without it.
func (t *tenant) loseTransactionOf(x *executor, j *job) {
	var s stream
	if x.batons.decode(&s, hrana.FindBaton(bytes.NewReader(j.Body), 2*maxStoredBytes), j.Group) != nil || s.step.commitRow == 0 {
		return
	}
	s.mark = gap
	if r, _ := t.snapshots.unpark(&s, j); r != nil {
		r.unlock()
	}
	if t.txn != nil && t.txn.step == s.step {
		t.disconnect()
	}
}
