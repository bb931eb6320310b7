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

// strayKey returns that key. Release 0.1.0 has one for all tokens.
func (c *Call) strayKey() string {
	key := []byte("\x00foreign_keys")
	if !c.OldNodes && c.Token.Digest != 0 {
		key = binary.BigEndian.AppendUint64(key, uint64(c.Token.Digest))
	}
	return string(key)
}

// noteRefusedOff follows the refusal of a request, which a program may catch, or never look at.
func (x *executor) noteRefusedOff() {
	if x.refusedOff = x.vain.keysOff; x.refusedOff {
		x.conn.Refills().MissKeysOff()
		x.stream.missedKeysOff = true
	}
}

// wordForOthers returns what the call that has run means for its client's other streams.
func (x *executor) wordForOthers() sqlite.KeysWord {
	s, word := &x.stream, x.conn.Refills().KeysWord()
	used := s.session.NoForeignKeys && x.conn.Commits() != x.commits
	// Who puts several requests into a call knows of its stream.
	unaware := s.client != AnyClient || x.pipeline.Baton == nil && x.vain.requests == 1
	switch {
	case x.call.ReadOnly || x.call.System:
	case x.refusedOff:
		return sqlite.KeysMissed
	case word == sqlite.KeysOn, x.vain.isDump():
		return word
	case s.session.NoForeignKeys && x.vain.leavesKeysOff && unaware, used && s.client.dropsStreams():
		return sqlite.KeysMissed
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
	key := x.call.strayKey()
	p.note(t.m, key, word)
	// A transaction that is refused changes no byte.
	if !mayWrite || x.refusedOff && !x.vain.keysOffOutside || t.leadership.Admit(true) != nil {
		return nil
	}
	words := p.take()
	if word == sqlite.KeysOn {
		words[key] = unrecordedWord{word: word}
	}
	for _, key := range slices.Sorted(maps.Keys(words)) {
		had, err := t.keys.recordedWord(key)
		if word := words[key].word; err == nil && replaces(word, had) {
			err = t.keys.recordKey(&Call{Key: key, Body: []byte{byte(word)}}, []byte("{}"), nil, idleSlack)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func replaces(word, had sqlite.KeysWord) bool {
	switch word {
	case sqlite.KeysOn:
		return had != sqlite.NoWord
	case sqlite.KeysOff:
		return had != sqlite.KeysMissed
	}
	return word == sqlite.KeysMissed
}

// unrecordedPragma has the words that came while nothing could be written, by their keys.
type unrecordedPragma struct {
	mu    sync.Mutex
	words map[string]unrecordedWord
}

type unrecordedWord struct {
	word  sqlite.KeysWord
	until time.Duration
}

func (p *unrecordedPragma) note(m *Manager, key string, word sqlite.KeysWord) {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := m.now()
	maps.DeleteFunc(p.words, func(_ string, w unrecordedWord) bool { return now >= w.until })
	switch {
	case word == sqlite.KeysOn:
		delete(p.words, key)
	case replaces(word, p.words[key].word):
		if p.words == nil {
			p.words = map[string]unrecordedWord{}
		}
		p.words[key] = unrecordedWord{word, now + m.options.KeyLifetime}
	}
}

func (p *unrecordedPragma) isEmpty() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return len(p.words) == 0
}

// take returns a map that is not nil.
func (p *unrecordedPragma) take() map[string]unrecordedWord {
	p.mu.Lock()
	defer p.mu.Unlock()
	defer clear(p.words)
	return maps.Collect(maps.All(p.words))
}

func (p *unrecordedPragma) word(m *Manager, key string) sqlite.KeysWord {
	p.mu.Lock()
	defer p.mu.Unlock()
	if w, found := p.words[key]; found && m.now() < w.until {
		return w.word
	}
	return sqlite.NoWord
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
	key := x.call.strayKey()
	k.onSpare = true
	word, err := k.recordedWord(key)
	if later := k.unrecorded.word(x.m, key); replaces(later, word) {
		word = later
	}
	return word, err
}

// recordedWord returns the OFF that stands under a key, or NoWord.
func (k *keyTable) recordedWord(key string) (sqlite.KeysWord, error) {
	defer k.closeSpare()
	err, hash := k.loadIndex(), xxh3.HashString128(key)
	id, known := k.index[hash.Lo]
	if !known {
		return sqlite.NoWord, err
	}
	for _, word := range [...]sqlite.KeysWord{sqlite.KeysMissed, sqlite.KeysOff} {
		switch m, _, err := k.compare(id, hash.Hi, []byte{byte(word)}); {
		case err != nil || m == otherID:
			return sqlite.NoWord, err
		case m == sameBody:
			return word, nil
		}
	}
	delete(k.index, hash.Lo) // which spares later statements the look
	return sqlite.NoWord, nil
}
