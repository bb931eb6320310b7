package database

import (
	"cmp"
	"maps"
	"time"

	"github.com/flotilla-db/flotilla/internal/database/keys"
	"github.com/flotilla-db/flotilla/internal/database/stock"
	"github.com/flotilla-db/flotilla/internal/database/stream"
	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// This file is where calls meet the guesses of package stock.

// lastMark ends the body of a Socket call whose stream is closed after it.
const lastMark = `,"last":true}`

// MarkLast adds it.
func MarkLast(body []byte) []byte { return append(body[:len(body)-1], lastMark...) }

// isStock reports whether anything is guessed about the call.
func (c *Call) isStock() bool { return !c.System && !c.OwnClient }

func (c *Call) client() stock.Client {
	if !c.isStock() {
		return stock.AnyClient
	}
	return stock.Signer(c.Body)
}

// carry tells a stream what has brought its call.
func (c *Call) carry(s *stream.State) {
	s.OnSocket, s.OnCursor = c.Kind == Socket, c.Kind == Cursor
	s.Habits = c.client().Habits(s.OnCursor)
}

// Intent reads a call at any node. A malformed one has no statements.
func (c *Call) Intent() (intent stock.Intent) {
	p := pipelines.Get().(*hrana.Pipeline)
	defer pipelines.Put(p)
	_ = p.Glance(func() error {
		err := decode(p, c)
		if err == nil {
			s := stream.Peek(p.Baton)
			c.carry(&s)
			intent = stock.IntentOf(&s, p)
		}
		return err
	})
	return intent
}

// endsAnotherStream reports whether any error of the call is to be [stock.ErrOtherStream].
func (c *Call) endsAnotherStream(s *stream.State, p *hrana.Pipeline) bool {
	mayBeRetry := p.Baton == nil && c.Kind != Socket && c.Key == ""
	return mayBeRetry && !c.OwnClient && s.OnlyEnd(p).IsEnd() && c.client() != stock.Stateless
}

func (x *executor) stockCall() stock.Call {
	return stock.Call{
		Client: x.call.client(), Token: x.call.Token.Digest, Stream: &x.stream, Body: x.call.Body, Pipeline: &x.pipeline,
		Closes: x.pipeline.Closes() || x.call.marked(lastMark), HasKey: x.call.Key != "",
	}
}

// beginGuard comes before the loaded call runs.
func (x *executor) beginGuard() {
	if x.mask = nil; x.call.endsAnotherStream(&x.stream, &x.pipeline) {
		x.mask = stock.ErrOtherStream
	}
	x.conn.Refills().Trust(x.call.System)
	x.conn.Refills().SetGuesser(x)
	switch {
	case x.call.System:
		x.guard = stock.Guard{}
	case x.call.OwnClient:
		x.guard.BeginOwn(x.stockCall(), x.conn)
	case x.txn != nil:
		x.guard.Begin(x.stockCall(), x.conn, &x.txn.client)
	default:
		x.guard.Begin(x.stockCall(), x.conn, nil)
	}
}

// checkStatement releases a statement if it refuses it. stmt is nil within a script.
func (x *executor) checkStatement(s *sqlite.Stmt, stmt *hrana.Stmt) error {
	if x.call.NoDDL && s.ChangesSchema() {
		s.Release()
		return sqlite.ErrNoDDL
	}
	err := x.guard.CheckStatement(s, stmt, !x.readOnly())
	if err != nil {
		s.Release()
	}
	return err
}

// ActionRefusal implements [sqlite.KeysGuesser].
func (x *executor) ActionRefusal(saidOn bool) (sqlite.ActionRefusal, error) {
	refusal, err := x.guard.ActionRefusal(saidOn, x.clients, x.keys, x.m.now())
	if _, own := statementError(err); err != nil && !own {
		x.halt = err // the fault of the connection that has read the notes is the call's
	}
	return refusal, err
}

// keysWord returns what the call that has run means for the foreign keys of its client's other streams.
func (x *executor) keysWord() sqlite.KeysWord {
	if x.call.ReadOnly {
		return sqlite.NoWord
	}
	return x.guard.KeysWord()
}

func (t *tenant) noteKeysWord(j *job, word sqlite.KeysWord, k *keys.Table) error {
	return t.clients.Note(j.Token, word, k, t.m.now(), t.m.options.KeyLifetime)
}

// recordKeysWord comes after a call on the writer. mayWrite needs the connection to be in no transaction. What cannot
// be recorded goes with the next word that can, or with the next commit.
func (t *tenant) recordKeysWord(x *executor, j *job, word sqlite.KeysWord, mayWrite bool) error {
	if word != sqlite.NoWord {
		if err := t.noteKeysWord(j, word, t.keys); err != nil {
			return err
		}
	} else if j.System || x.conn.Commits() == x.commits || !t.clients.HasUnrecorded() {
		return nil
	}
	if !mayWrite || t.sharing.isOpen() || x.guard.MustChangeNothing() || t.leadership.Admit(true) != nil {
		return nil
	}
	return t.clients.Record(t.keys, t.m.now())
}

// refuseStock reports whether it has refused the loaded call for what its client has done on other streams.
func (t *tenant) refuseStock(x *executor, j *job) bool {
	switch s := x.stream.Step; j.client() {
	case stock.HungUp:
		if s.Txn != 0 && (t.txn == nil || t.txn.step != s) {
			t.answer(j, notApplied("the transaction has gone on"))
			return true
		}
	case stock.GoDriver:
		o := &t.m.options
		turn := stock.Turn{Arrived: j.arrived, Now: t.m.now(), MaxIdle: o.maxIdle(), Timeout: o.TransactionTimeout}
		if t.txn != nil {
			turn.Open, turn.Step = t.txn.client, t.txn.step
		}
		if !j.ReadOnly && t.clients.PartedFromItsBegin(x.stockCall(), turn) {
			t.answer(j, notApplied(stock.MeantForBareBegin))
			return true
		}
	}
	return false
}

// closedClients has, by group, what closed databases still know of their clients. It is guarded by Manager.mu.
type closedClients map[uint64]*stock.Memory

// keep comes as a tenant is dropped.
func (c closedClients) keep(t *tenant, now time.Duration) {
	if t.clients.NeededUntil() > now {
		maps.DeleteFunc(c, func(_ uint64, m *stock.Memory) bool { return m.NeededUntil() <= now })
		c[t.group] = t.clients
	}
}

// take comes as one is made.
func (c closedClients) take(group uint64) *stock.Memory {
	m := cmp.Or(c[group], new(stock.Memory))
	delete(c, group)
	return m
}
