package database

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

var errBaton = errors.New("the baton was not issued for this database; open a new stream")

// A mark says what has happened to a stream's calls since its baton was issued.
type mark uint8

const (
	unmarked mark = iota
	// One failed as a whole. The leader may never have seen it, and must not commit the rest of a
	// transaction without it.
	gap
	// One that may have committed the transaction has an unknown outcome.
	inDoubt
	// A ROLLBACK has failed as a whole, and its call was told that the stream is in autocommit mode.
	// The client may still ask about the transaction, or go on without it.
	abandoned
	// It has gone on.
	movedOn
	// The others give the stream an ending, whatever transaction the baton names. One of them alone is the baton
	// of a stream that has had no other call. Release 0.1.0 takes them all for the first.
	asUnbegun
	asBarred
	asLost
	asOver
	asMixed
	asUntold
)

var markedEndings = [...]ending{
	asUnbegun: unbegun, asBarred: barred, asLost: lost, asOver: over, asMixed: mixed, asUntold: untold,
}

func cutMark(baton []byte) ([]byte, mark) {
	bare := bytes.TrimRight(baton, markSign)
	return bare, mark(min(len(baton)-len(bare), len(markedEndings)-1))
}

func withMark(baton []byte, m mark) []byte {
	bare, _ := cutMark(baton)
	return append(slices.Clip(bare), strings.Repeat(markSign, int(m))...)
}

// Unbegun is the baton of a stream that has had only a BEGIN, which was refused.
var Unbegun = string(withMark(nil, asUnbegun))

// MarkGap returns the baton to go on with after a call that may have been lost.
func MarkGap(baton []byte) []byte {
	if _, had := cutMark(baton); baton == nil || had > gap {
		return baton
	}
	if s := peekBaton(baton); s.step.txn != 0 && s.step.commitRow == 0 {
		return withMark(baton, asLost) // one on a snapshot outlives a gap, but that call may have ended it
	}
	return withMark(baton, gap)
}

// InTransaction reports whether a baton's holder takes itself to be in a transaction, which may have
// ended. It does not check the baton.
func InTransaction(baton []byte) bool {
	s := peekBaton(baton)
	return s.inTransaction()
}

// IsCutShort reports whether it does, although that transaction cannot go on.
func IsCutShort(baton []byte) bool {
	s := peekBaton(baton)
	return s.inTransaction() && (s.mark != unmarked || s.ended != notEnded)
}

// AfterCommit takes the batons before and after a COMMIT. If that has failed or is in doubt, it returns one that
// waits for the client to end the transaction, and otherwise nil.
func AfterCommit(before, after []byte) []byte {
	switch s := peekBaton(after); {
	case s.inTransaction() && (s.step.txn != 0 || s.ended == undone || s.ended == committed):
		return after
	case s.ended == over && peekBaton(before).step.txn != 0:
		return withMark(after, asLost)
	}
	return nil
}

type batonCodec struct {
	key   []byte
	mac   hash.Hash         // made on first use
	sum   [sha256.Size]byte // what sign returns, until it is called again
	other *batonCodec       // whose batons are taken too, or nil
}

func (o *Options) batonCodec() batonCodec {
	c := batonCodec{key: o.BatonKey}
	if o.OtherBatonKey != nil {
		c.other = &batonCodec{key: o.OtherBatonKey}
	}
	return c
}

func (c *batonCodec) sign(payload []byte, group uint64) []byte {
	if c.mac == nil {
		c.mac = hmac.New(sha256.New, c.key)
	}
	c.mac.Reset()
	c.mac.Write(binary.BigEndian.AppendUint64(c.sum[:0], group))
	c.mac.Write(payload)
	return c.mac.Sum(c.sum[:0])[:signatureSize]
}

func (c *batonCodec) encode(s *stream, group uint64) []byte {
	flags := int64(s.session.Switches) * firstSwitch
	if s.session.NoForeignKeys {
		flags |= noForeignKeys
	}
	if s.session.ChoseForeignKeys {
		flags |= choseForeignKeys
	}
	if s.session.DeferForeignKeys {
		flags |= deferForeignKeys
	}
	if s.session.IgnoredKeysOff {
		flags |= ignoredKeysOff
	}
	if s.missedKeysOff {
		flags |= missedKeysOff
	}
	if s.home != "" {
		flags |= hasHome
	}
	if s.needsSnapshot {
		flags |= needsSnapshot
	}
	b := append(make([]byte, 0, 64+s.storedBytes), format.Baton)
	for _, n := range [...]int64{
		s.session.LastInsertRowID, s.session.Changes, s.session.TotalChanges, flags,
		int64(s.step.txn), int64(s.step.number), s.step.commitRow, int64(s.ended),
	} {
		b = binary.AppendVarint(b, n)
	}
	if s.home != "" {
		b = append(binary.AppendVarint(b, int64(len(s.home))), s.home...)
	}
	if s.needsSnapshot {
		b = append(binary.AppendVarint(b, int64(len(s.opening))), s.opening...)
	}
	for _, sql := range s.stored {
		b = binary.AppendVarint(binary.AppendVarint(b, int64(sql.id)), int64(len(sql.text)))
		b = append(b, sql.text...)
	}
	return batonEncoding.AppendEncode(nil, append(b, c.sign(b, group)...))
}

// decode reads a baton into s. A nil baton opens a new stream.
func (c *batonCodec) decode(s *stream, baton []byte, group uint64) error {
	return readBaton(s, baton, func(payload, signature []byte) bool {
		return hmac.Equal(signature, c.sign(payload, group)) ||
			c.other != nil && hmac.Equal(signature, c.other.sign(payload, group))
	})
}

// peekBaton reads a baton without checking it, for decisions that concern only its holder.
func peekBaton(baton []byte) (s stream) {
	if readBaton(&s, baton, func(_, _ []byte) bool { return true }) != nil {
		return stream{}
	}
	return s
}

func readBaton(s *stream, baton []byte, signed func(payload, signature []byte) bool) error {
	s.reset()
	if baton == nil {
		return nil
	}
	if baton, s.mark = cutMark(baton); len(baton) == 0 && s.mark > movedOn {
		return nil
	}
	b, err := batonEncoding.AppendDecode(nil, baton)
	end := len(b) - signatureSize
	if err != nil || end < 1 || b[0] != format.Baton || !signed(b[:end], b[end:]) {
		return errBaton
	}
	// An insecure cluster's key is no secret, so even a signed baton may be malformed.
	b, valid := b[1:end], true
	next := func() int64 {
		n, size := binary.Varint(b)
		b, valid = b[max(size, 0):], valid && size > 0
		return n
	}
	s.session.LastInsertRowID, s.session.Changes, s.session.TotalChanges = next(), next(), next()
	flags := next()
	s.session.NoForeignKeys = flags&noForeignKeys != 0
	s.session.ChoseForeignKeys = flags&choseForeignKeys != 0
	s.session.DeferForeignKeys = flags&deferForeignKeys != 0
	s.session.IgnoredKeysOff = flags&ignoredKeysOff != 0
	s.missedKeysOff = flags&missedKeysOff != 0
	s.session.Switches = sqlite.Switches(flags % ignoredKeysOff / firstSwitch)
	s.step = step{txn: uint64(next()), number: uint64(next()), commitRow: next()}
	s.ended, s.needsSnapshot = ending(next()), flags&needsSnapshot != 0
	nextText := func() (text string) {
		size := next()
		if valid = valid && size >= 0 && size <= int64(len(b)); valid {
			text, b = string(b[:size]), b[size:]
		}
		return text
	}
	if flags&hasHome != 0 {
		s.home = nextText()
	}
	if s.needsSnapshot && len(b) > 0 {
		s.opening = nextText()
		valid = valid && (s.opening == "" || sqlite.VerbOf([]byte(s.opening)) == sqlite.Savepoint)
	}
	for valid && len(b) > 0 {
		id, size := next(), next()
		if size < 0 || size > int64(len(b)) || !utf8.Valid(b[:size]) || s.store(int32(id), b[:size]) != nil {
			return errBaton
		}
		b = b[size:]
	}
	if !valid || s.ended >= endings || flags&^knownFlags != 0 {
		return errBaton
	}
	return nil
}
