package database

import (
	"time"

	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// A client's execute() opens a stream for each statement, so its PRAGMA foreign_keys = OFF is meant for
// streams that it never reaches. The database remembers such a stray PRAGMA for sqlite/refill.go: until
// it is taken back or put to use, and for Options.KeyLifetime at most. To outlast its leader it is
// recorded under a key that no header can carry, of whose rows the newest counts.

func strayPragma(word sqlite.KeysWord) *Call {
	return &Call{Key: "\x00foreign_keys", Body: []byte{byte(word)}}
}

// noteRefusedOff follows the refusal of a request, which a program may catch, or never look at.
func (x *executor) noteRefusedOff() {
	if x.refusedOff = x.vain.keysOff; x.refusedOff {
		x.conn.Refills().MissKeysOff()
	}
}

// refusedInTransaction reports whether such a PRAGMA lay in a transaction. Only the leader's memory then has it,
// since a transaction that is rolled back changes no byte.
func (x *executor) refusedInTransaction() bool { return x.refusedOff && !x.vain.keysOffOutside }

// wordForOthers returns what the call that has run means for other streams.
func (x *executor) wordForOthers() sqlite.KeysWord {
	committed := x.conn.Commits() != x.commits
	switch session := &x.stream.session; {
	case x.call.ReadOnly || x.call.System:
	case x.refusedOff:
		return sqlite.KeysOff
	case committed && (session.NoForeignKeys || x.conn.Refills().KeysWord() == sqlite.KeysOn):
		return sqlite.KeysOn
	case x.phase == closed || x.stream.onSocket: // which closes its streams unseen
		return x.conn.Refills().KeysWord()
	}
	return sqlite.NoWord
}

// unrecordedPragma is when a stray PRAGMA expires that came while nothing could be written, or zero.
type unrecordedPragma struct{ until counter }

func (p *unrecordedPragma) note(m *Manager, word sqlite.KeysWord) {
	switch word {
	case sqlite.KeysOff:
		p.until.Store(int64(m.now() + m.options.KeyLifetime))
	case sqlite.KeysOn:
		p.until.Store(0)
	}
}

func (p *unrecordedPragma) holds(m *Manager) bool { return m.now() < time.Duration(p.until.Load()) }

// KeysOffElsewhere implements [sqlite.Elsewhere]. A client that keeps a stream outside its transactions
// has it for a connection, and sends its PRAGMAs there. That does not hold of those that end streams unasked.
func (x *executor) KeysOffElsewhere() (bool, error) {
	k := x.keys
	switch {
	case k == nil, x.pipeline.Baton != nil && x.txn == nil && !x.stream.onSocket && x.stream.client == AnyClient:
		return false, nil
	case k.unrecorded.holds(x.m):
		return true, nil
	}
	k.onSpare = true
	m, _, err := k.findKey(strayPragma(sqlite.KeysOff))
	return m == sameBody && err == nil, err
}

// recordPragma needs the connection to be in no transaction.
func (k *keyTable) recordPragma(word sqlite.KeysWord) error {
	m, _, err := k.findKey(strayPragma(sqlite.KeysOff))
	if err != nil || word == sqlite.KeysOn && m != sameBody {
		return err
	}
	return k.recordKey(strayPragma(word), []byte("{}"), nil, idleSlack)
}
