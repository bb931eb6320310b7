package auth

import (
	"strings"
	"time"

	"github.com/zeebo/xxh3"
)

// A Digest stands for a token's id where that would be too long. Zero is no token's.
type Digest uint64

func digestOf(id string) Digest { return Digest(xxh3.HashString(id)) | 1 }

// stemOf stands for the random part of an id, which is unique by itself.
func stemOf(id string) Digest {
	stem, _, _ := strings.Cut(id, "-")
	return digestOf(stem)
}

// An Identity is what [Revocations.Judge] needs of a token. It goes wherever the token's act does.
// The zero value is nobody's, and never ends.
type Identity struct {
	// Digest is of its id. Until the cluster is upgraded, nodes tell each other no more than this.
	Digest Digest
	// Stem is of the id's random part, so that a revocation holds whose id has lost or changed its expiry.
	Stem Digest
	// ExpiresAt is in Unix microseconds.
	ExpiresAt int64
	// Skew is how many microseconds the clock of the node that took the token is ahead of this one's.
	// Only that clock decides on its expiry.
	Skew int64
	// EarlierAdmin says that the id [EarlierAdmin] revokes it.
	EarlierAdmin bool
	// Issuer is of its [Claims.Issuer], or zero if only the node that took it has judged that. It needs format.Fifth.
	Issuer Digest
}

// IssuedBy returns the identity with its issuer.
func (t Identity) IssuedBy(issuer string) Identity {
	t.Issuer = digestOf(issuer)
	return t
}

func identityOf(id string, admin bool, expiry time.Time) Identity {
	return Identity{
		Digest: digestOf(id), Stem: stemOf(id), ExpiresAt: expiry.UnixMicro(),
		EarlierAdmin: admin && expiryOf(id) == never,
	}
}

// RenewedBy returns the identity for judging, at once, what a client goes on with under another token. It expires
// with the later of the two. Its clock is set back, and not its expiry forward, since revocations go by that too.
func (t Identity) RenewedBy(next Identity) Identity {
	if until := min(next.ExpiresAt, time.Now().Add(time.Hour).UnixMicro()); until > t.ExpiresAt {
		t.Skew = t.ExpiresAt - until
	}
	return t
}

// Clock returns the time at the node that took the token, in Unix microseconds, or zero for nobody's.
// It travels with the identity, so that another node's clock has no say in the expiry.
func (t Identity) Clock() int64 {
	if t.ExpiresAt == 0 {
		return 0
	}
	return time.Now().UnixMicro() + t.Skew
}

// SetClock takes a [Identity.Clock] that has just arrived.
func (t *Identity) SetClock(clock int64) {
	if t.ExpiresAt != 0 {
		t.Skew = clock - time.Now().UnixMicro()
	}
}

func (t Identity) expired(now time.Time) bool { return now.UnixMicro()+t.Skew >= t.ExpiresAt }
