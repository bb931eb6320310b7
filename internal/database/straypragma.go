package database

import (
	"encoding/binary"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// Libraries end streams unknown to the application, so its PRAGMA foreign_keys = OFF may be meant for streams that it
// never reaches. Their calls have the bytes of a cascade that is meant. So the database keeps each token's last word
// for sqlite/refill.go: until it is taken back, and for Options.KeyLifetime at most. To outlast its leader it is
// recorded under a key that no header can carry, of whose rows the newest counts.

// strayKeys returns those that count for a call, and first the one for its OFF. Release 0.1.0 has one for all tokens.
func (c *Call) strayKeys() []string {
	const shared = "\x00foreign_keys"
	if c.OldNodes || c.Token.Digest == 0 {
		return []string{shared}
	}
	return []string{string(binary.BigEndian.AppendUint64([]byte(shared), uint64(c.Token.Digest))), shared}
}

// noteRefusedOff follows the refusal of a request, which a program may catch, or never look at.
func (x *executor) noteRefusedOff() {
	if x.refusedOff = x.vain.keysOff; x.refusedOff {
		x.conn.Refills().MissKeysOff()
		x.stream.missedKeysOff = true
	}
}

// scriptLeavesOff reports whether the call is one request, as of executeMultiple(), that ends with foreign keys off.
func (x *executor) scriptLeavesOff() bool { return x.vain.LeavesKeysOff() && x.vain.requests == 1 }

// leavesIdleOff reports whether such a script has run to its end, and its stream's, with no use for its OFF.
// That can then be meant only for later calls.
func (x *executor) leavesIdleOff() bool {
	return x.scriptLeavesOff() && (x.phase == closed || x.call.marked(lastMark)) && !x.vain.isDump() &&
		!x.failed && x.halt == nil && x.conn.Fault() == nil && x.conn.Refills().OffWasIdle()
}

// wordForOthers returns what the call that has run means for its client's other streams.
func (x *executor) wordForOthers() sqlite.KeysWord {
	s, word := &x.stream, x.conn.Refills().KeysWord()
	used := s.session.NoForeignKeys && x.conn.Commits() != x.commits
	// The others' documents say that each script has a connection of its own.
	unaware := s.client != AnyClient || x.pipeline.Baton == nil && x.vain.Statements == 1 && x.vain.requests == 1
	switch {
	case x.call.ReadOnly || x.call.System:
	case x.refusedOff:
		return sqlite.KeysMissed
	case word == sqlite.KeysOn, x.vain.isDump():
		return word
	case x.idleOff, s.session.NoForeignKeys && x.vain.leavesKeysOff && unaware,
		s.client.dropsStreams() && (used || s.session.NoForeignKeys && word == sqlite.KeysOff && s.inTransaction()):
		return sqlite.KeysMissed
	case used && x.scriptLeavesOff():
		return sqlite.KeysOff
	case used:
		return sqlite.KeysOn
	case x.phase == closed || s.onSocket: // which closes its streams unseen
		return word
	}
	return sqlite.NoWord
}

// keepWord comes after a call on the writer. mayWrite needs the connection to be in no transaction. Words that could not
// be recorded go with the next that can, or with the next commit.
func keepWord(t *tenant, x *executor, word sqlite.KeysWord, mayWrite bool) error {
	p := &t.strayPragma
	if word == sqlite.NoWord && (x.call.System || x.conn.Commits() == x.commits || p.isEmpty()) {
		return nil
	}
	// A transaction that is refused changes no byte.
	if err := p.note(t.keys, x.call, word); err != nil ||
		!mayWrite || x.refusedOff && !x.vain.keysOffOutside || t.leadership.Admit(true) != nil {
		return err
	}
	words := p.take()
	for _, key := range slices.Sorted(maps.Keys(words)) {
		had, row, err := t.keys.recordedWord(key)
		if w := words[key]; err == nil && w.overrides(had, row) {
			err = t.keys.recordKey(&Call{Key: key, Body: []byte{byte(w.word)}}, []byte("{}"), nil, idleSlack)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// unrecordedPragma has the words that came while nothing could be written, by their keys.
type unrecordedPragma struct {
	mu    sync.Mutex
	words map[string]unrecordedWord
}

type unrecordedWord struct {
	word  sqlite.KeysWord
	until time.Duration
	// before is the first row of keys that an ON does not take back, since another leader may write that later.
	before int64
}

func (w unrecordedWord) overrides(had sqlite.KeysWord, row int64) bool {
	switch w.word {
	case sqlite.KeysOn:
		return had != sqlite.NoWord && row < w.before
	case sqlite.KeysOff:
		return had != sqlite.KeysMissed
	}
	return w.word == sqlite.KeysMissed
}

// note takes the keys as the call has seen them.
func (p *unrecordedPragma) note(k *keyTable, c *Call, word sqlite.KeysWord) (err error) {
	now, keys := k.m.now(), c.strayKeys()
	w := unrecordedWord{word: word, until: now + k.m.options.KeyLifetime}
	if word != sqlite.KeysOn {
		keys = keys[:1]
	} else if w.before, err = k.nextRow(); err != nil {
		return err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	maps.DeleteFunc(p.words, func(_ string, w unrecordedWord) bool { return now >= w.until })
	if p.words == nil {
		p.words = map[string]unrecordedWord{}
	}
	for _, key := range keys {
		if word == sqlite.KeysOn || w.overrides(p.words[key].word, 0) {
			p.words[key] = w
		}
	}
	return nil
}

func (p *unrecordedPragma) isEmpty() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return len(p.words) == 0
}

func (p *unrecordedPragma) take() (words map[string]unrecordedWord) {
	p.mu.Lock()
	defer p.mu.Unlock()
	words, p.words = p.words, nil
	return words
}

func (p *unrecordedPragma) word(m *Manager, key string) unrecordedWord {
	p.mu.Lock()
	defer p.mu.Unlock()
	if w, found := p.words[key]; found && m.now() < w.until {
		return w
	}
	return unrecordedWord{}
}

// StrayWord implements [sqlite.Elsewhere]. A client that keeps a stream outside its transactions
// has it for a connection, and sends its PRAGMAs there. That does not hold of those that end streams unasked.
func (x *executor) StrayWord() (sqlite.KeysWord, error) {
	k, s := x.keys, &x.stream
	switch {
	case s.missedKeysOff:
		return sqlite.KeysMissed, nil
	case k == nil, x.pipeline.Baton != nil && x.txn == nil && !s.onSocket && s.client == AnyClient:
		return sqlite.NoWord, nil
	}
	standing := sqlite.NoWord
	for _, key := range x.call.strayKeys() {
		k.onSpare = true
		word, row, err := k.recordedWord(key)
		if _, own := statementError(err); err != nil && !own {
			x.halt = err // the spare's fault is the call's
		}
		if later := k.unrecorded.word(x.m, key); later.overrides(word, row) {
			word = later.word
		}
		if err != nil || word == sqlite.KeysMissed {
			return word, err
		} else if word == sqlite.KeysOff {
			standing = word
		}
	}
	return standing, nil
}

// recordedWord returns the OFF that stands under a key, with its row, or NoWord.
func (k *keyTable) recordedWord(key string) (sqlite.KeysWord, int64, error) {
	defer k.closeSpare()
	err, hash := k.loadIndex(), xxh3.HashString128(key)
	id, known := k.index[hash.Lo]
	if !known {
		return sqlite.NoWord, 0, err
	}
	for _, word := range [...]sqlite.KeysWord{sqlite.KeysMissed, sqlite.KeysOff} {
		switch m, _, err := k.compare(id, hash.Hi, []byte{byte(word)}); {
		case err != nil || m == otherID:
			return sqlite.NoWord, 0, err
		case m == sameBody:
			return word, id, nil
		}
	}
	delete(k.index, hash.Lo) // which spares later statements the look
	return sqlite.NoWord, 0, nil
}
