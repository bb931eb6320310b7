package auth

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"
)

// Revoked is the tokens that were revoked one by one. It is never changed in place.
type Revoked struct {
	// IDs are in the order in which they expire.
	IDs []string `json:"ids,omitempty"`
	// Through is the latest expiry, in Unix seconds, of the ids that have been dropped. It revokes every
	// token that expires no later, so a clock that is wrong or set back brings none to life.
	Through int64 `json:"through,omitempty"`
	// Clusters are the ids of those whose revocations are in the list, as after a recovery. Only such a cluster's
	// tokens can be taken, beside one's own.
	Clusters []string `json:"clusters,omitempty"`
	// Ended are the issuers all of whose tokens are revoked, by a rescue. It is empty before format.Fourth.
	Ended []string `json:"ended,omitempty"`
	// Signers are empty until a rescue has ended the tokens that were made with the secret: see signers.go.
	Signers []Signer `json:"signers,omitempty"`
}

const (
	// keptIDs are kept even if they have expired, so that a clock seldom has a say.
	keptIDs = 1000
	// maxIDs bounds the list, which every node has and writes whole.
	maxIDs = 20_000
)

// ErrRevoked is for a token that [Revocations.Revokes].
var ErrRevoked = errors.New("the token has been revoked")

// ErrRescued is for a token whose issuer has ended.
var ErrRescued = errors.New("the token has been ended by a rescue of _root, which may have lost its revocation")

// ErrTooManyRevoked fails [Revoked.With].
var ErrTooManyRevoked = errors.New("20,000 tokens that have yet to expire are revoked already; end " +
	"this one with `flotilla db revoke`, or if it is an admin token by changing the secret")

// Covers reports whether r revokes all that another does.
func (r Revoked) Covers(other Revoked) bool {
	if len(union(r.Ended, other.Ended)) > len(r.Ended) || len(r.Signers) == 0 && len(other.Signers) > 0 {
		return false
	}
	if r.Through < other.Through || slices.Equal(r.IDs, other.IDs) {
		return r.Through >= other.Through
	}
	own := slices.Sorted(slices.Values(r.IDs))
	return !slices.ContainsFunc(other.IDs, func(id string) bool {
		_, listed := slices.BinarySearch(own, id)
		return !listed && expiryOf(id) > r.Through
	})
}

// Union returns the tokens that either revokes.
func (r Revoked) Union(other Revoked) Revoked {
	ids := slices.Concat(r.IDs, other.IDs)
	slices.SortFunc(ids, func(a, b string) int {
		return cmp.Or(cmp.Compare(expiryOf(a), expiryOf(b)), cmp.Compare(a, b))
	})
	return Revoked{
		slices.Compact(ids), max(r.Through, other.Through), union(r.Clusters, other.Clusters), union(r.Ended, other.Ended),
		unionOfSigners(r.Signers, other.Signers),
	}
}

func union(a, b []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}

// Issuer returns the name under which a cluster makes tokens: its id, with a number once that has ended.
func (r Revoked) Issuer(cluster string) string {
	issuer := cluster
	for n := 2; slices.Contains(r.Ended, issuer); n++ {
		issuer = fmt.Sprint(cluster, ".", n)
	}
	return issuer
}

// WithAllEnded returns r with every token that a cluster has made so far, or has taken over by a recovery.
func (r Revoked) WithAllEnded(cluster string) Revoked {
	r.Ended = union(r.Ended, append(slices.Clip(r.Clusters), r.Issuer(cluster), unnamedIssuer))
	return r
}

// Of returns r as the list of a cluster.
func (r Revoked) Of(cluster string) Revoked {
	r.Clusters = append(slices.Clip(r.Clusters), r.Issuer(cluster))
	return r
}

// With returns r with one more id, and without some that have expired.
func (r Revoked) With(id string, now time.Time) (Revoked, error) {
	next := r.Union(Revoked{IDs: []string{id}})
	for len(next.IDs) > keptIDs && expiryOf(next.IDs[0]) < now.Unix() {
		next.IDs, next.Through = next.IDs[1:], max(next.Through, expiryOf(next.IDs[0]))
	}
	if len(next.IDs) > max(maxIDs, len(r.IDs)) {
		return r, ErrTooManyRevoked
	}
	return next, nil
}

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
	saved   atomic.Pointer[revokedSet] // see SetSaved
	// freshUntil is nil if the knowledge never goes stale.
	freshUntil atomic.Pointer[time.Time]
	cutOff     atomic.Bool
}

type revokedSet struct {
	digests         map[Digest]bool
	through         int64
	earlierAdmin    bool
	clusters, ended []string
	signers         []Signer // that have not ended
	endedIssuers    []Digest
}

// SetFloor sets the least epoch of all databases, which stands in for any that is lower.
func (r *Revocations) SetFloor(floor int64) { r.floor.Store(floor) }

// Floor returns that.
func (r *Revocations) Floor() int64 { return r.floor.Load() }

// SetRevoked replaces the tokens that were revoked one by one.
func (r *Revocations) SetRevoked(revoked Revoked) { r.revoked.Store(newRevokedSet(revoked)) }

// SetSaved replaces the ids that the backup has as revoked, which count beside those.
func (r *Revocations) SetSaved(ids []string) { r.saved.Store(newRevokedSet(Revoked{IDs: ids})) }

func newRevokedSet(revoked Revoked) *revokedSet {
	set := &revokedSet{
		digests: make(map[Digest]bool, 2*len(revoked.IDs)), through: revoked.Through,
		earlierAdmin: slices.Contains(revoked.IDs, EarlierAdmin), clusters: revoked.Clusters, ended: revoked.Ended,
		signers: revoked.goodSigners(),
	}
	for _, issuer := range revoked.Ended {
		set.endedIssuers = append(set.endedIssuers, digestOf(issuer))
	}
	if len(set.signers) > 0 {
		set.endedIssuers = append(set.endedIssuers, digestOf(""))
	}
	for _, id := range revoked.IDs {
		set.digests[digestOf(id)], set.digests[stemOf(id)] = true, true
	}
	return set
}

// Revokes reports whether a token is revoked in any way but by its database's epoch.
func (r *Revocations) Revokes(t Identity) bool {
	return r.revoked.Load().revokes(t) || r.saved.Load().revokes(t)
}

func (set *revokedSet) revokes(t Identity) bool {
	return set != nil && (set.digests[t.Digest] || set.digests[t.Stem] || set.issuerHasEnded(t) ||
		t.EarlierAdmin && set.earlierAdmin || t.ExpiresAt != 0 && t.ExpiresAt <= set.through*1e6)
}

// Judge returns [ErrExpired] or [ErrRevoked] if a token has ended by now. Whatever a token sets off asks
// this as it takes effect. Only a database's leader can add the last way, the epoch.
func (r *Revocations) Judge(t Identity) error {
	switch {
	case t.ExpiresAt != 0 && t.expired(time.Now()):
		return ErrExpired
	case r.Revokes(t):
		return ErrRevoked
	}
	return nil
}

// FreshUntil says for how long tenants' data may be served by what is known.
func (r *Revocations) FreshUntil(t time.Time) { r.freshUntil.Store(&t) }

// Stale reports whether that time has passed.
func (r *Revocations) Stale() bool {
	until := r.freshUntil.Load()
	return until != nil && HasPassed(*until)
}

// HasPassed reports whether the end of a lease has, by the monotonic clock or by the wall's. The first stands still while
// a machine is suspended, and the second can be set back.
func HasPassed(end time.Time) bool {
	now := time.Now()
	return !now.Before(end) || now.UnixNano() >= end.UnixNano()
}

// SetCutOff says whether the node has tried in vain to renew its knowledge, and sees no way to.
func (r *Revocations) SetCutOff(is bool) { r.cutOff.Store(is) }

// CutOff returns that.
func (r *Revocations) CutOff() bool { return r.cutOff.Load() }
