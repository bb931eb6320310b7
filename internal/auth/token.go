package auth

import (
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"sync"
	"time"

	"github.com/golang-jwt/jwt/v5"
)

const (
	tokenPurpose = "token"
	maxTokenSize = 1024
	// cacheGeneration bounds each half of a Verifier's cache. When the newer half is full the
	// older is dropped, and its tokens are verified again on their next use.
	cacheGeneration = 16384
)

// The ways in which Verify fails. Neither repeats any part of the token.
var (
	ErrInvalid = errors.New("the token is malformed or was not signed with this cluster's secret")
	ErrExpired = errors.New("the token has expired")
)

// Claims say what a token allows: one database, or administration.
type Claims struct {
	ID       string // tells this token from all others
	Database string
	ReadOnly bool
	Admin    bool
	// Unix microseconds. IssuedAt is compared with the moment a database was created or had its
	// tokens revoked, for which JWT's whole seconds are too coarse. It is never zero.
	IssuedAt, ExpiresAt int64
	// Epoch is that moment as the database had it when the cluster made the token, which is good
	// only while it stays the same. It is zero in a token that was made from the secret alone.
	Epoch int64
}

func (c Claims) wellFormed() bool {
	if c.Admin {
		return c.IssuedAt > 0 && c.Database == "" && !c.ReadOnly && c.Epoch == 0
	}
	return c.IssuedAt > 0 && c.Database != ""
}

// payload is Claims as JWT spells them.
type payload struct {
	jwt.RegisteredClaims
	Database     string `json:"db,omitempty"`
	ReadOnly     bool   `json:"ro,omitempty"`
	Admin        bool   `json:"admin,omitempty"`
	IssuedMicros int64  `json:"iat_us"`
	Epoch        int64  `json:"epoch,omitempty"`
}

// DefaultTTL is how long a token lasts unless its maker says otherwise.
const DefaultTTL = 24 * time.Hour

// Sign returns a JWT that expires ttl from now, rounded up to a second. It ignores c.ExpiresAt,
// takes a zero c.IssuedAt to mean now, and draws an ID if c has none.
func (s *Secret) Sign(c Claims, ttl time.Duration) (string, error) {
	now := time.Now()
	if c.IssuedAt == 0 {
		c.IssuedAt = now.UnixMicro()
	}
	if c.ID == "" {
		c.ID = rand.Text()
	}
	if !c.wellFormed() {
		return "", errors.New("a token is either for one database or for full administration")
	}
	expiry := now.Add(ttl).Add(time.Second - 1)
	return jwt.NewWithClaims(jwt.SigningMethodHS256, payload{
		RegisteredClaims: jwt.RegisteredClaims{ID: c.ID, ExpiresAt: jwt.NewNumericDate(expiry)},
		Database:         c.Database,
		ReadOnly:         c.ReadOnly,
		Admin:            c.Admin,
		IssuedMicros:     c.IssuedAt,
		Epoch:            c.Epoch,
	}).SignedString(s.Key(tokenPurpose))
}

// A Verifier checks tokens and remembers the good ones. It is safe for concurrent use.
type Verifier struct {
	key    []byte
	parser *jwt.Parser
	now    func() time.Time

	// Keyed by digest, so that the time a lookup takes tells nothing about other tokens.
	mu           sync.Mutex
	newer, older map[[sha256.Size]byte]Claims
}

// NewVerifier returns a Verifier of the tokens that s signs.
func NewVerifier(s *Secret) *Verifier {
	return &Verifier{
		key: s.Key(tokenPurpose),
		parser: jwt.NewParser(
			jwt.WithValidMethods([]string{jwt.SigningMethodHS256.Alg()}),
			jwt.WithStrictDecoding(),
			jwt.WithoutClaimsValidation(), // expiry is checked on every use, cached or not
		),
		now:   time.Now,
		newer: map[[sha256.Size]byte]Claims{},
	}
}

// Verify returns the claims of a genuine token that has not expired. It keeps no reference to
// token. Revocation is the database's to check, against Epoch or IssuedAt.
func (v *Verifier) Verify(token string) (Claims, error) {
	if len(token) > maxTokenSize {
		return Claims{}, ErrInvalid
	}
	var scratch [maxTokenSize]byte
	digest := sha256.Sum256(append(scratch[:0], token...))

	v.mu.Lock()
	c, fresh := v.newer[digest]
	known := fresh
	if !fresh {
		c, known = v.older[digest]
	}
	v.mu.Unlock()

	if !known {
		var err error
		if c, err = v.parse(token); err != nil {
			return Claims{}, err
		}
	}
	if v.now().UnixMicro() >= c.ExpiresAt {
		return Claims{}, ErrExpired
	}
	if !fresh {
		v.remember(digest, c)
	}
	return c, nil
}

func (v *Verifier) parse(token string) (Claims, error) {
	var p payload
	key := func(*jwt.Token) (any, error) { return v.key, nil }
	_, err := v.parser.ParseWithClaims(token, &p, key)
	if err != nil || p.ExpiresAt == nil {
		return Claims{}, ErrInvalid
	}
	c := Claims{
		ID:        p.ID,
		Database:  p.Database,
		ReadOnly:  p.ReadOnly,
		Admin:     p.Admin,
		IssuedAt:  p.IssuedMicros,
		ExpiresAt: p.ExpiresAt.UnixMicro(),
		Epoch:     p.Epoch,
	}
	if !c.wellFormed() {
		return Claims{}, ErrInvalid
	}
	return c, nil
}

func (v *Verifier) remember(digest [sha256.Size]byte, c Claims) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if len(v.newer) >= cacheGeneration {
		v.older, v.newer = v.newer, map[[sha256.Size]byte]Claims{}
	}
	v.newer[digest] = c
}
