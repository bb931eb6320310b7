package auth

import (
	"cmp"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"
)

// Revoked is the tokens that were revoked one by one. It is never changed in place.
type Revoked struct {
	// IDs are in the order in which they expire.
	IDs []string `json:"ids,omitempty"`
	// Through is the latest expiry, in Unix seconds, of the ids that have been dropped. It revokes every
	// token that expires no later, so a clock that is wrong or set back brings none to life.
	Through int64 `json:"through,omitempty"`
}

const (
	// keptIDs are kept even if they have expired, so that a clock seldom has a say.
	keptIDs = 1000
	// maxIDs bounds the list, which every node has and writes whole.
	maxIDs = 20_000
)

// ErrRevoked is for a token that [Revocations.Ends].
var ErrRevoked = errors.New("the token has been revoked")

// ErrTooManyRevoked fails [Revoked.With].
var ErrTooManyRevoked = errors.New("20,000 tokens that have yet to expire are revoked already; end " +
	"this one with `flotilla db revoke`, or if it is an admin token by changing the secret")

// Union returns the tokens that either revokes.
func (r Revoked) Union(other Revoked) Revoked {
	ids := slices.Concat(r.IDs, other.IDs)
	slices.SortFunc(ids, func(a, b string) int {
		return cmp.Or(cmp.Compare(expiryOf(a), expiryOf(b)), cmp.Compare(a, b))
	})
	return Revoked{slices.Compact(ids), max(r.Through, other.Through)}
}

// With returns r with one more id, and without some that have expired.
func (r Revoked) With(id string, now time.Time) (Revoked, error) {
	next := r.Union(Revoked{IDs: []string{id}})
	for len(next.IDs) > keptIDs && expiryOf(next.IDs[0]) < now.Unix() {
		next = Revoked{next.IDs[1:], max(next.Through, expiryOf(next.IDs[0]))}
	}
	if len(next.IDs) > max(maxIDs, len(r.IDs)) {
		return r, ErrTooManyRevoked
	}
	return next, nil
}

// A Digest stands for a token's id where that would be too long. Zero is no token's.
type Digest uint64

func digestOf(id string) Digest { return Digest(xxh3.HashString(id)) | 1 }

// UnknownFloor is the floor of a node that has yet to learn it.
const UnknownFloor = -1

// Awareness is how sure a node is that it has missed no revocation.
type Awareness uint8

const (
	// OutOfTouch may have missed any.
	OutOfTouch Awareness = iota
	// Survivor has seen the others stop, and may have missed their last.
	Survivor
	// Unconfirmed has heard its whole cell, but may have missed one that only emptied or restored disks had.
	Unconfirmed
	// Current has missed none.
	Current
)

// Revocations is what one node knows of the revocations that concern the whole cluster. The zero
// value knows of none. It is safe for concurrent use.
type Revocations struct {
	floor   atomic.Int64
	revoked atomic.Pointer[revokedSet]
}

type revokedSet struct {
	digests map[Digest]bool
	through int64
}

// SetFloor sets the least epoch of all databases, which stands in for any that is lower.
func (r *Revocations) SetFloor(floor int64) { r.floor.Store(floor) }

// Floor returns that.
func (r *Revocations) Floor() int64 { return r.floor.Load() }

// SetRevoked replaces the tokens that were revoked one by one.
func (r *Revocations) SetRevoked(revoked Revoked) {
	set := &revokedSet{make(map[Digest]bool, len(revoked.IDs)), revoked.Through}
	for _, id := range revoked.IDs {
		set.digests[digestOf(id)] = true
	}
	r.revoked.Store(set)
}

// Lists reports whether a token is revoked by its own id.
func (r *Revocations) Lists(token Digest) bool {
	set := r.revoked.Load()
	return set != nil && set.digests[token]
}

// Ends reports whether a token is revoked in any way but by its database's epoch.
func (r *Revocations) Ends(c Claims) bool {
	set := r.revoked.Load()
	return set != nil && (set.digests[c.Digest] || c.ExpiresAt <= set.through*1e6 ||
		c.Admin && len(set.digests) > 0 && expiryOf(c.ID) == never && set.digests[digestOf(EarlierAdmin)])
}
