package stock

import (
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"github.com/flotilla-db/flotilla/internal/auth"
	"github.com/flotilla-db/flotilla/internal/database/keys"
	"github.com/flotilla-db/flotilla/internal/sqlite"
	"github.com/flotilla-db/flotilla/internal/sqlite/schema"
)

// A program may ignore the refusal of its PRAGMA foreign_keys = OFF, or go on after a script has failed ahead of its ON.
// Its next calls have the bytes of a cascade that is meant. So the database notes that the token has missed an OFF, and
// refuses its actions: until it says ON, or expires. To outlast its leader, the note
// is recorded under a key that no header can carry.

func noteKey(token auth.Digest) string {
	const prefix = "\x00foreign_keys"
	if token == 0 {
		return prefix
	}
	return string(binary.BigEndian.AppendUint64([]byte(prefix), uint64(token)))
}

// KeysWord returns what the call that has run means for its client's other streams: KeysMissed, KeysOn or NoWord.
func (g *Guard) KeysWord() sqlite.KeysWord {
	if g.conn == nil {
		return sqlite.NoWord
	}
	word := g.conn.Refills().KeysWord()
	leftOff := word == sqlite.KeysOff && g.call.Stream.Session.NoForeignKeys && !g.doomed.isDump()
	switch {
	case g.refusedOff, leftOff && (g.call.Client.DropsStreams() || g.call.Client == GoDriver || g.hidesEnd()):
		return sqlite.KeysMissed
	case word == sqlite.KeysOn:
		return word
	}
	return sqlite.NoWord
}

// MustChangeNothing reports whether the call's OFF was refused within its transaction, which leaves the file as it was.
func (g *Guard) MustChangeNothing() bool { return g.refusedOff && !g.doomed.keysOffOutside }

// ActionRefusal is [sqlite.KeysGuesser] for the call.
func (g *Guard) ActionRefusal(saidOn bool, m *Memory, k *keys.Table, now time.Duration) (sqlite.ActionRefusal, error) {
	if g.own.conn != nil {
		return g.own.actionRefusal(), nil
	}
	c := &g.call
	// A client that keeps a stream outside its transactions has it for a connection, and sends its PRAGMAs there.
	keepsStream := c.Pipeline.Baton != nil && !g.continues && !c.Stream.OnSocket && c.Client == AnyClient
	switch {
	case g.mayMigrate():
		return actionInMigration, nil
	case saidOn:
		return nil, nil
	case c.Stream.MissedKeysOff:
		return schema.UnexpectedAction, nil
	case k == nil, keepsStream, g.missedNone:
		return nil, nil
	}
	if missed, err := m.hasMissedOff(noteKey(c.Token), k, now); !missed || err != nil {
		g.missedNone = err == nil
		return nil, err
	}
	return schema.UnexpectedAction, nil
}

// A pendingWord is a KeysMissed or a KeysOn that is not yet recorded.
type pendingWord struct {
	word  sqlite.KeysWord
	until time.Duration
	// expiry is its token's, if it is a KeysMissed.
	expiry time.Time
	// before is the first row of keys that an ON does not take back, since another leader may write that later.
	before int64
}

// overrides is given the row of the recorded note, or 0.
func (w pendingWord) overrides(row int64) bool {
	return w.word == sqlite.KeysMissed || w.word == sqlite.KeysOn && row != 0 && row < w.before
}

func recordedOff(k *keys.Table, key string) (row int64, _ error) {
	return k.FindNote(key, byte(sqlite.KeysMissed))
}

func (m *Memory) hasMissedOff(key string, k *keys.Table, now time.Duration) (bool, error) {
	k.ReadAside()
	row, err := recordedOff(k, key)
	m.mu.Lock()
	defer m.mu.Unlock()
	if w := m.pending[key]; now < w.until && w.overrides(row) {
		return w.word == sqlite.KeysMissed, err
	}
	return row != 0, err
}

// Note takes a [Guard.KeysWord] other than NoWord, and the keys as its call has seen them.
func (m *Memory) Note(token auth.Identity, word sqlite.KeysWord, k *keys.Table, now, lifetime time.Duration) (err error) {
	w := pendingWord{word: word, until: now + lifetime}
	if word == sqlite.KeysOn {
		if w.before, err = k.NextRow(); err != nil {
			return err
		}
	} else {
		w.expiry = expiryOf(token)
		w.until = now + max(lifetime, time.Until(w.expiry))
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	maps.DeleteFunc(m.pending, func(_ string, w pendingWord) bool { return now >= w.until })
	if m.pending == nil {
		m.pending = map[string]pendingWord{}
	}
	m.pending[noteKey(token.Digest)] = w
	return nil
}

// expiryOf gives the callers of an insecure cluster the lifetime of an ordinary token.
func expiryOf(token auth.Identity) time.Time {
	if token.ExpiresAt == 0 {
		return time.Now().Add(auth.DefaultTTL)
	}
	return time.UnixMicro(token.ExpiresAt - token.Skew)
}

// HasUnrecorded reports whether Record has anything to look at.
func (m *Memory) HasUnrecorded() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return len(m.pending) > 0
}

// Record writes the notes. The connection must be in no transaction.
func (m *Memory) Record(k *keys.Table, now time.Duration) error {
	m.mu.Lock()
	pending := m.pending
	m.pending = nil
	m.mu.Unlock()
	for _, key := range slices.Sorted(maps.Keys(pending)) {
		row, err := recordedOff(k, key)
		if w := pending[key]; err == nil && now < w.until && w.overrides(row) {
			err = k.RecordNote(key, byte(w.word), w.expiry)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
