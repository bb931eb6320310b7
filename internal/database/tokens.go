package database

import (
	"errors"
	"slices"
	"sync/atomic"

	"github.com/flotilla-db/flotilla/internal/auth"
	"github.com/flotilla-db/flotilla/internal/database/stream"
	"github.com/flotilla-db/flotilla/internal/multiraft"
	"github.com/flotilla-db/flotilla/internal/multiraft/membership"
)

// A call's token is judged when the call leaves the queue, at each sweep while it runs, and when its last
// statement has run, which is before any of it can commit.

// cutoff returns the epoch that tokens must have.
func (t *tenant) cutoff(settings multiraft.Settings) int64 {
	return max(settings.NotBefore, t.m.options.Revocations.Floor())
}

func (t *tenant) refuseToken(j *job, settings multiraft.Settings) (_ Reply, bad bool) {
	known := t.m.options.Revocations
	switch err := known.Judge(j.Token); {
	case err != nil:
		return tokenRefusal(err)
	case j.Epoch != 0 && known.Floor() == auth.UnknownFloor:
		return refusal(multiraft.ErrNoQuorum), true
	case j.Token.Digest != 0 && known.Stale():
		if known.CutOff() {
			return Reply{Status: NotLeader, Message: leaderOutOfTouch}, true
		}
		return Reply{Status: NotLeader}, true // so the call comes again
	case j.revoked(t.cutoff(settings)):
		return tokenRefusal(auth.ErrRevoked)
	case settings.Suspension == membership.Suspended && !j.exempt():
		return refusal(errSuspended), true
	}
	return Reply{}, false
}

const leaderOutOfTouch = "the database's leader reaches neither half of its cell nor the root, so it cannot tell " +
	"whether the token has been revoked"

var errDeleted = errors.New("the database has been deleted")

// tokenRefusal returns the reply for an error of [tenant.judge].
func tokenRefusal(err error) (_ Reply, ok bool) {
	switch err {
	case auth.ErrExpired, auth.ErrRevoked:
		return Reply{Status: Unauthorized, Message: err.Error()}, true
	case errDeleted:
		return Reply{Status: Deleted}, true
	}
	return Reply{}, false
}

// endedTokens is what this node was told of a database after its leader had let calls in. A long read may
// run at a follower, or at a node that no longer has a replica.
type endedTokens struct {
	below   counter // an epoch
	deleted atomic.Bool
}

// judge returns why a call that was let in may not go on, if there is a reason. Any goroutine may ask.
func (t *tenant) judge(j *job) error {
	switch {
	case t.ended.deleted.Load() && !j.System:
		return errDeleted
	case j.Epoch != 0 && j.Epoch < t.ended.below.Load():
		return auth.ErrRevoked
	}
	return t.m.options.Revocations.Judge(j.Token)
}

// judge is [tenant.judge] for a running call, and also for the earlier calls of its transaction.
func (w *watch) judge() error {
	err := w.tenant.judge(w.call)
	if err == nil && w.txn != nil && w.tenant.m.revokesAny(w.txn) {
		return stream.ErrLost
	}
	return err
}

// revokesAny reports whether a token that has called a transaction is revoked. One that has merely expired
// does not count: a client may renew its token in the middle of a transaction.
func (m *Manager) revokesAny(txn *transaction) bool {
	return slices.ContainsFunc(txn.tokens, m.options.Revocations.Revokes)
}

// calledBy notes the token of one of a transaction's calls.
func (o *origin) calledBy(token auth.Identity) {
	known := func(t auth.Identity) bool { return t.Digest == token.Digest }
	if token.Digest != 0 && !slices.ContainsFunc(o.tokens, known) {
		o.tokens = append(slices.Clip(o.tokens), token) // earlier steps share the list
	}
}

// endCallsOfEndedTokens needs mu.
func (m *Manager) endCallsOfEndedTokens() {
	m.eachCall(func(w *watch) {
		if err := w.judge(); err != nil {
			w.end(err)
		}
	})
}

// EndTokens undoes a database's calls at this node whose tokens are from before an epoch, or all of them
// if it is deleted. That must have been committed.
func (m *Manager) EndTokens(group uint64, epoch int64, deleted bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if t := m.tenants[group]; t != nil {
		t.ended.below.Store(max(epoch, t.ended.below.Load()))
		t.ended.deleted.CompareAndSwap(false, deleted)
		m.endCallsOfEndedTokens()
	}
}
