package database

import (
	"errors"
	"strings"

	"github.com/flotilla-db/flotilla/internal/database/keys"
	"github.com/flotilla-db/flotilla/internal/database/stock"
	"github.com/flotilla-db/flotilla/internal/database/stream"
	"github.com/flotilla-db/flotilla/internal/format"
	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// This file says which calls may have an idempotency key, and what a key stands for. Package keys stores them, and
// outcome.go answers repeats.

// A keyUse is what a call's key stands for.
type keyUse uint8

const (
	// The call, which stands alone. Its response is recorded with its baton, and so with the state of its stream.
	keysCall keyUse = iota
	// The transaction that the call begins. Nothing is recorded before that commits.
	keysTransaction
)

var (
	errKeyInTransaction = errors.New("an Idempotency-Key needs a call that neither continues a transaction nor leaves one " +
		"open, or a lone BEGIN IMMEDIATE; a COMMIT can be repeated without one")
	errKeyNeedsUpgrade = errors.New("until `flotilla cluster upgrade` has raised the cluster to version 4, " +
		"an Idempotency-Key needs a pipeline call that opens and closes its own stream")
)

// checkKey finds out what the key of the loaded call stands for, unless it may have none.
func (x *executor) checkKey(j *job) error {
	if j.Key == "" || x.pipeline.Baton == nil && x.pipeline.Closes() {
		return nil
	}
	intent := x.stream.Intent(&x.pipeline)
	takesLock := intent.Statements == 1 && intent.First == sqlite.BeginWrite && !x.stream.InTransaction()
	// A client's own key must not be spent on the refusal that some endings give a BEGIN.
	standsAlone := intent.StandsAlone || intent.StartsOver && x.stream.TakesBegin()
	switch unasked := IsStreamKey(j.Key); {
	case unasked && (standsAlone || intent.StartsOver):
	case unasked, !standsAlone && !takesLock:
		return errKeyInTransaction
	case !x.m.options.Allows(format.Fourth): // an earlier leader would refuse the repeat
		return errKeyNeedsUpgrade
	case takesLock:
		j.keyUse = keysTransaction
	}
	return nil
}

// endStrayTransaction rolls back what a keyed call has left open although its text did not say so, as a step with a
// condition can. A repeat would get a baton for it.
func (x *executor) endStrayTransaction(j *job) {
	if j.Key != "" && j.keyUse == keysCall && x.halt == nil && !x.conn.Autocommit() {
		x.giveUp(stream.Undone)
	}
}

// recordsKey reports whether the call's result belongs under its key, unless it is a successful
// read. A read-only token must not be able to fill a database, or take a key from a writer.
func (j *job) recordsKey() bool { return j.Key != "" && j.keyUse == keysCall && !j.ReadOnly }

// identity is what tells a repeat of the call from any other.
func (c *Call) identity() keys.Call {
	if c.Key == "" || IsStreamKey(c.Key) { // so it is the runtime that repeats it, byte for byte
		return keys.Call{Body: c.Body, Token: c.Token.Digest}
	}
	return keys.Call{Body: stock.AsRepeated(c.Body), Token: c.Token.Digest}
}

// recordKey records the result of a call whose key has been missed in this turn.
func (t *tenant) recordKey(j *job, result, scratch []byte, slack keys.Slack) error {
	if !j.keepsResult(result) {
		result = nil // so a repeat gets IDEMPOTENCY_EXPIRED
	}
	return t.keys.Record(j.Key, j.identity(), result, scratch, slack)
}

// maxUnaskedResult is by how much the result that is kept under a [StreamKey] may be larger than its call.
const maxUnaskedResult = 4 << 10

// keepsResult is also false for a cursor whose rows are in a file, which is read once.
func (c *Call) keepsResult(result []byte) bool {
	if IsStreamKey(c.Key) && len(result) > len(c.Body)+maxUnaskedResult {
		return false
	}
	return c.Kind != Cursor || !hrana.HasSpooled(result)
}

// StreamKey makes a key that its client has not asked for: a browser gets one, since that may repeat a call unknown to
// its page. No header can carry such a key.
func StreamKey(key string) string { return "\n" + key }

// IsStreamKey reports whether it is one.
func IsStreamKey(key string) bool { return strings.HasPrefix(key, StreamKey("")) }

// MayBeRepeat begins the refusal of a call that [Call.Repeats] or has a [StreamKey], which cannot say that the call was never applied.
const MayBeRepeat = "the browser or runtime may have sent this before, and that may have been applied; this attempt was refused: "
