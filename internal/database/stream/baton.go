package stream

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"hash"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/flotilla-db/flotilla/internal/format"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// A baton is a stream, in URL-safe base64:
//
//	version | varint... | [size, home] | [size, opening] | (id, size, text)... | signature
//
// The signature also covers the group's id, so that a baton opens no other database, nor a later
// one of the same name. Any node may append a mark, which can only cost the holder a transaction.
const (
	markSign      = "~" // as many times as the mark's value
	signatureSize = 16
)

// The flags of a session. A new one needs no new version, which would end every open stream during
// an upgrade: a node refuses only the batons that have a flag it does not know.
const (
	noForeignKeys = 1 << iota
	deferForeignKeys
	choseForeignKeys
	hasHome
	needsSnapshot
	firstSwitch    // of sqlite.Switches
	ignoredKeysOff = firstSwitch << len(sqlite.SwitchNames)
	missedKeysOff  = ignoredKeysOff << 1
	knownFlags     = missedKeysOff<<1 - 1
)

var batonEncoding = base64.RawURLEncoding.Strict()

// ErrBaton is for one that is malformed, or wrongly signed.
var ErrBaton = errors.New("the baton was not issued for this database; open a new stream")

// A Mark says what has happened to a stream's calls since its baton was issued.
type Mark uint8

const (
	Unmarked Mark = iota
	// One failed as a whole. The leader may never have seen it, and must not commit the rest of a
	// transaction without it.
	Gap
	// One that may have committed the transaction has an unknown outcome.
	InDoubt
	// A ROLLBACK has failed as a whole, and its call was told that the stream is in autocommit mode.
	// The client may still ask about the transaction, or go on without it.
	Abandoned
	// It has gone on.
	movedOn
	// The others give the stream an ending, whatever transaction the baton names. One of them alone is the baton
	// of a stream that has had no other call.
	asUnbegun
	asBarred
	asLost
	asOver
	asMixed
	asUntold
)

var markedEndings = [...]Ending{
	asUnbegun: Unbegun, asBarred: Barred, asLost: Lost, asOver: Over, asMixed: Mixed, asUntold: Untold,
}

func cutMark(baton []byte) ([]byte, Mark) {
	bare := bytes.TrimRight(baton, markSign)
	return bare, Mark(min(len(baton)-len(bare), len(markedEndings)-1))
}

// WithMark returns a baton with that mark in place of its own.
func WithMark(baton []byte, m Mark) []byte {
	bare, _ := cutMark(baton)
	return append(slices.Clip(bare), strings.Repeat(markSign, int(m))...)
}

// UnbegunBaton is the baton of a stream that has had only a BEGIN, which was refused.
var UnbegunBaton = string(WithMark(nil, asUnbegun))

// MarkGap returns the baton to go on with after a call that may have been lost.
func MarkGap(baton []byte) []byte {
	if _, had := cutMark(baton); baton == nil || had > Gap {
		return baton
	}
	if s := Peek(baton); s.Step.Txn != 0 && s.Step.CommitRow == 0 {
		return WithMark(baton, asLost) // one on a snapshot outlives a gap, but that call may have ended it
	}
	return WithMark(baton, Gap)
}

// InTransaction reports whether a baton's holder takes itself to be in a transaction, which may have
// ended. It does not check the baton.
func InTransaction(baton []byte) bool {
	s := Peek(baton)
	return s.InTransaction()
}

// AfterCommit takes the batons before and after a COMMIT. If that has failed or is in doubt, it returns one that
// waits for the client to end the transaction, and otherwise nil.
func AfterCommit(before, after []byte) []byte {
	switch s := Peek(after); {
	case s.InTransaction() && (s.Step.Txn != 0 || s.Ended == Undone || s.Ended == Committed):
		return after
	case s.Ended == Over && Peek(before).Step.Txn != 0:
		return WithMark(after, asLost)
	}
	return nil
}

// A Codec signs and checks batons. It is for one goroutine.
type Codec struct {
	key   []byte
	mac   hash.Hash         // made on first use
	sum   [sha256.Size]byte // what sign returns, until it is called again
	other *Codec            // whose batons are taken too, or nil
}

// NewCodec returns one that signs with a key. It also takes the batons of another, unless that is nil.
func NewCodec(key, other []byte) Codec {
	c := Codec{key: key}
	if other != nil {
		c.other = &Codec{key: other}
	}
	return c
}

func (c *Codec) sign(payload []byte, group uint64) []byte {
	if c.mac == nil {
		c.mac = hmac.New(sha256.New, c.key)
	}
	c.mac.Reset()
	c.mac.Write(binary.BigEndian.AppendUint64(c.sum[:0], group))
	c.mac.Write(payload)
	return c.mac.Sum(c.sum[:0])[:signatureSize]
}

// Encode returns the baton of a stream on a database.
func (c *Codec) Encode(s *State, group uint64) []byte {
	flags := int64(s.Session.Switches) * firstSwitch
	if s.Session.NoForeignKeys {
		flags |= noForeignKeys
	}
	if s.Session.ChoseForeignKeys {
		flags |= choseForeignKeys
	}
	if s.Session.DeferForeignKeys {
		flags |= deferForeignKeys
	}
	if s.Session.IgnoredKeysOff {
		flags |= ignoredKeysOff
	}
	if s.MissedKeysOff {
		flags |= missedKeysOff
	}
	if s.Home != "" {
		flags |= hasHome
	}
	if s.NeedsSnapshot {
		flags |= needsSnapshot
	}
	b := append(make([]byte, 0, 64+s.storedBytes), format.Baton)
	for _, n := range [...]int64{
		s.Session.LastInsertRowID, s.Session.Changes, s.Session.TotalChanges, flags,
		int64(s.Step.Txn), int64(s.Step.Number), s.Step.CommitRow, int64(s.Ended),
	} {
		b = binary.AppendVarint(b, n)
	}
	if s.Home != "" {
		b = append(binary.AppendVarint(b, int64(len(s.Home))), s.Home...)
	}
	if s.NeedsSnapshot {
		b = append(binary.AppendVarint(b, int64(len(s.Opening))), s.Opening...)
	}
	for _, sql := range s.stored {
		b = binary.AppendVarint(binary.AppendVarint(b, int64(sql.id)), int64(len(sql.text)))
		b = append(b, sql.text...)
	}
	return batonEncoding.AppendEncode(nil, append(b, c.sign(b, group)...))
}

// Decode reads a baton into s. A nil baton opens a new stream.
func (c *Codec) Decode(s *State, baton []byte, group uint64) error {
	return readBaton(s, baton, func(payload, signature []byte) bool {
		return hmac.Equal(signature, c.sign(payload, group)) ||
			c.other != nil && hmac.Equal(signature, c.other.sign(payload, group))
	})
}

// Peek reads a baton without checking it, for decisions that concern only its holder.
func Peek(baton []byte) (s State) {
	if readBaton(&s, baton, func(_, _ []byte) bool { return true }) != nil {
		return State{}
	}
	return s
}

func readBaton(s *State, baton []byte, signed func(payload, signature []byte) bool) error {
	s.Reset()
	if baton == nil {
		return nil
	}
	if baton, s.Mark = cutMark(baton); len(baton) == 0 && s.Mark > movedOn {
		return nil
	}
	b, err := batonEncoding.AppendDecode(nil, baton)
	end := len(b) - signatureSize
	if err != nil || end < 1 || b[0] != format.Baton || !signed(b[:end], b[end:]) {
		return ErrBaton
	}
	// An insecure cluster's key is no secret, so even a signed baton may be malformed.
	b, valid := b[1:end], true
	next := func() int64 {
		n, size := binary.Varint(b)
		b, valid = b[max(size, 0):], valid && size > 0
		return n
	}
	s.Session.LastInsertRowID, s.Session.Changes, s.Session.TotalChanges = next(), next(), next()
	flags := next()
	s.Session.NoForeignKeys = flags&noForeignKeys != 0
	s.Session.ChoseForeignKeys = flags&choseForeignKeys != 0
	s.Session.DeferForeignKeys = flags&deferForeignKeys != 0
	s.Session.IgnoredKeysOff = flags&ignoredKeysOff != 0
	s.MissedKeysOff = flags&missedKeysOff != 0
	s.Session.Switches = sqlite.Switches(flags % ignoredKeysOff / firstSwitch)
	s.Step = Step{Txn: uint64(next()), Number: uint64(next()), CommitRow: next()}
	s.Ended, s.NeedsSnapshot = Ending(next()), flags&needsSnapshot != 0
	nextText := func() (text string) {
		size := next()
		if valid = valid && size >= 0 && size <= int64(len(b)); valid {
			text, b = string(b[:size]), b[size:]
		}
		return text
	}
	if flags&hasHome != 0 {
		s.Home = nextText()
	}
	if s.NeedsSnapshot && len(b) > 0 {
		s.Opening = nextText()
		valid = valid && (s.Opening == "" || sqlite.VerbOf([]byte(s.Opening)) == sqlite.Savepoint)
	}
	for valid && len(b) > 0 {
		id, size := next(), next()
		if size < 0 || size > int64(len(b)) || !utf8.Valid(b[:size]) || s.Store(int32(id), b[:size]) != nil {
			return ErrBaton
		}
		b = b[size:]
	}
	if !valid || s.Ended >= endings || flags&^knownFlags != 0 {
		return ErrBaton
	}
	return nil
}
