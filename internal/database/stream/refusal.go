package stream

import (
	"slices"

	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// A node that fails a call as a whole has only its baton and its text. It leaves a mark on the baton, from which
// the next leader takes the stream's ending: see ending.go.

// A prior is what the client had before the call.
type prior uint8

const (
	noTransaction prior = iota
	doomed              // a transaction that has written nothing, and never will
	askable             // one that has committed, or may have
	confused            // the ending is mixed

	priors
)

// A move is what the call was to do about that.
type move uint8

const (
	goesOn     move = iota
	mayEnd          // it has a RELEASE, or a COMMIT or ROLLBACK under a condition
	endsLater       // it has a COMMIT or a ROLLBACK, behind other statements
	endsAtOnce      // it starts with one
	abandons        // see [State.Abandons]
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
var refusals = [priors][moves]Mark{
	noTransaction: {opens: asUnbegun, wrapped: asUntold, restarted: asUntold, reopens: asUnbegun, mayReopened: asMixed},
	doomed: {
		endsLater: asLost, endsAtOnce: asOver, abandons: asOver,
		opens: asUnbegun, wraps: asLost, wrapped: asMixed, restarted: asUntold, reopens: asUnbegun, mayReopened: asMixed,
	},
	askable: {
		mayEnd: InDoubt, endsLater: InDoubt, endsAtOnce: InDoubt, abandons: Abandoned,
		opens: asUnbegun, wraps: asMixed, wrapped: asMixed, restarted: asMixed, reopens: asMixed, mayReopened: asMixed,
	},
	confused: {endsAtOnce: asUntold, abandons: asUntold, opens: asUnbegun},
}

func (s *State) prior() prior {
	switch {
	case s.Step.CommitRow != 0 || s.Ended == Committed:
		return askable
	case s.Ended == Mixed:
		return confused
	case s.Step.Txn != 0 || s.Ended.Believed() || s.Ended == Barred:
		return doomed
	}
	return noTransaction
}

func (s *State) move(p *hrana.Pipeline, i Intent, mayHaveRun bool) move {
	m := goesOn
	switch {
	case s.Abandons(p):
		m = abandons
	case i.Opens && !i.Ends && (i.Begins() || s.prior() < askable):
		m = opens
	case p.Baton == nil && !s.OnSocket && !(mayHaveRun && i.hasOwn) && slices.ContainsFunc(p.Requests, storesBegin):
		m = opens // it is told that the text is stored, and may go on as if that had run
	case i.Opens && mayHaveRun:
		m = mayReopened
	case i.Opens:
		m = reopens
	case i.hasOwn && mayHaveRun && i.Begins() && transitions[s.Ended][onBegin].runs:
		m = restarted
	case i.hasOwn && mayHaveRun:
		m = wrapped
	case i.hasOwn:
		m = wraps
	case i.First.IsEnd():
		m = endsAtOnce
	case i.Ends:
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
	return verb.IsBegin() || verb == sqlite.Savepoint
}

// A Refusal is the failure of a call as a whole.
type Refusal struct {
	Had        Mark // the baton's, as [State.TakeMark] has returned it
	MayHaveRun bool
	Barred     bool // the call begins a transaction which its client can never have
}

// BatonAfter returns the baton to go on with, or nil.
func (s *State) BatonAfter(p *hrana.Pipeline, i Intent, r Refusal) []byte {
	if m := s.markAfter(s.move(p, i, r.MayHaveRun), r); !p.Closes() && (len(p.Baton) > 0 || m > movedOn) {
		return WithMark(p.Baton, m)
	}
	return nil
}

func (s *State) markAfter(m move, r Refusal) Mark {
	switch next := refusals[s.prior()][m]; {
	case next == asLost && s.Step.Txn == 0: // it has an ending already
	case next == asUnbegun && s.AwaitsBegin:
	case r.Barred && !s.AwaitsBegin:
		return asBarred
	case next > movedOn:
		return next
	default:
		return max(r.Had, next, Gap)
	}
	return max(r.Had, Gap)
}

// AsksOutcome reports whether the answer to a call tells the client how a transaction has ended
// that may have committed.
func (s *State) AsksOutcome(i Intent) bool {
	switch {
	case i.Begins():
		return false
	case s.prior() == askable:
		return i.MayEnd || s.Mark >= InDoubt || s.Ended == Committed
	}
	return i.MayEnd && (s.Ended == Mixed || s.Ended == Untold)
}

// Abandons reports whether a call only rolls a transaction back, and asks whether the stream is free.
// A socket adds that question to every call, unknown to its client.
func (s *State) Abandons(p *hrana.Pipeline) bool {
	return s.prior() != noTransaction && !s.OnSocket &&
		len(p.Requests) == 2 && p.Requests[1].Type == hrana.GetAutocommit && s.OnlyEnd(p) == sqlite.Rollback
}
