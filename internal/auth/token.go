package auth

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"slices"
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

// The ways in which Verify fails. None repeats any part of the token.
var (
	ErrInvalid = errors.New("the token is malformed, has claims that this node does not know, or was " +
		"not signed with this cluster's secret")
	ErrNoEpoch = errors.New("tokens from `flotilla token --db` are no longer accepted")
	ErrForeign = errors.New("the token was made by another cluster with the same secret")
	ErrExpired = errors.New("the token has expired")
)

// Claims say what a token allows: one database, everything, or one scope.
type Claims struct {
	ID string // tells this token from all others
	Identity
	Database string
	ReadOnly bool
	Admin    bool
	Scope    Scope
	Match    Pattern // the databases of a service's scope
	NoDDL    bool    // the scope SQL may not change a schema
	// Cluster is the id of the one that made it. For a token from the secret alone it is empty, or a [Signer].
	Cluster string
	Subject string // who holds it, for the audit log
	// Epoch is the database's when the cluster made the token, which is good only while that stays
	// the same. See [NextEpoch].
	Epoch int64
}

// unnamedIssuer stands for any cluster in the tokens that one has made before cluster version 3.
const unnamedIssuer = "unnamed"

// Issuer is the Cluster, and is empty only for a token that was made with the secret alone.
func (c Claims) Issuer() string {
	if c.Cluster == "" && (c.Database != "" || Issued(c.ID)) {
		return unnamedIssuer
	}
	return c.Cluster
}

func (c Claims) wellFormed() bool {
	switch {
	case c.Match != "" && !c.Scope.IsService(), c.NoDDL && c.Scope != SQL:
		return false
	case c.Database != "" || c.Epoch != 0:
		return c.Database != "" && c.Epoch > 0 && !c.Admin && c.Scope == ""
	case c.ReadOnly && c.Scope != SQL:
		return false
	case c.Admin:
		return c.Scope == ""
	}
	return c.Scope.known() && c.Match.wellFormed()
}

// payload is Claims as JWT spells them. Of the registered claims it has only jti, sub, iss and exp.
type payload struct {
	jwt.RegisteredClaims
	Database     string  `json:"db,omitempty"`
	ReadOnly     bool    `json:"ro,omitempty"`
	Admin        bool    `json:"admin,omitempty"`
	Scope        Scope   `json:"scope,omitempty"`
	Match        Pattern `json:"match,omitempty"`
	NoDDL        bool    `json:"no_ddl,omitempty"`
	IssuedMicros int64   `json:"iat_us"` // for people; nothing is judged by it
	Epoch        int64   `json:"epoch,omitempty"`
}

// knownClaims are all that a token may have. Any other may be meant to narrow its rights.
var knownClaims = []string{"jti", "sub", "iss", "exp", "db", "ro", "admin", "scope", "match", "no_ddl", "iat_us", "epoch"}

// UnmarshalJSON refuses claims that are not known, or empty.
func (p *payload) UnmarshalJSON(text []byte) error {
	var claims map[string]json.RawMessage
	if err := json.Unmarshal(text, &claims); err != nil {
		return err
	}
	for name, value := range claims {
		if !slices.Contains(knownClaims, name) || string(value) == "null" || string(value) == `""` {
			return ErrInvalid
		}
	}
	type plain payload
	return json.Unmarshal(text, (*plain)(p))
}

// ErrTooLong is for claims that no [Verifier] would read.
var ErrTooLong = errors.New("the subject and the pattern are too long for one token")

// DefaultTTL is how long a token lasts unless its maker says otherwise.
const DefaultTTL = 24 * time.Hour

// Sign returns a JWT with a new id, which expires ttl from now, rounded up to a second. It ignores
// those two in c.
func (s *Secret) Sign(c Claims, ttl time.Duration) (string, error) { return s.sign(c, ttl, "") }

// Issue is Sign for a node that has been asked for a token: see [Issued].
func (s *Secret) Issue(c Claims, ttl time.Duration) (string, error) {
	return s.sign(c, ttl, issuedMark)
}

func (s *Secret) sign(c Claims, ttl time.Duration, mark string) (string, error) {
	now := time.Now()
	if !c.wellFormed() {
		return "", errors.New("a token is for one epoch of one database, for one scope, or for full administration")
	}
	expiry := now.Add(ttl).Add(time.Second - 1)
	token, err := jwt.NewWithClaims(jwt.SigningMethodHS256, payload{
		RegisteredClaims: jwt.RegisteredClaims{
			ID: mark + newID(expiry.Unix())[len(mark):], Subject: c.Subject, Issuer: c.Cluster,
			ExpiresAt: jwt.NewNumericDate(expiry),
		},
		Database:     c.Database,
		ReadOnly:     c.ReadOnly,
		Admin:        c.Admin,
		Scope:        c.Scope,
		Match:        c.Match,
		NoDDL:        c.NoDDL,
		IssuedMicros: now.UnixMicro(),
		Epoch:        c.Epoch,
	}).SignedString(s.Key(tokenPurpose))
	if len(token) > maxTokenSize {
		return "", ErrTooLong
	}
	return token, err
}

// A Verifier checks tokens and remembers the good ones. It is safe for concurrent use.
type Verifier struct {
	keys   jwt.VerificationKeySet
	parser *jwt.Parser
	now    func() time.Time

	// Keyed by digest, so that the time a lookup takes tells nothing about other tokens.
	mu           sync.Mutex
	newer, older map[[sha256.Size]byte]Claims
}

// NewVerifier returns a Verifier of the tokens that s signs.
func NewVerifier(s *Secret) *Verifier {
	keys := jwt.VerificationKeySet{Keys: []jwt.VerificationKey{s.Key(tokenPurpose)}}
	if other := s.OtherKey(tokenPurpose); other != nil {
		keys.Keys = append(keys.Keys, other)
	}
	return &Verifier{
		keys: keys,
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
// token. Revocation is for [Revocations] and the database to check.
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
	if c.expired(v.now()) {
		return Claims{}, ErrExpired
	}
	if !fresh {
		v.remember(digest, c)
	}
	return c, nil
}

func (v *Verifier) parse(token string) (Claims, error) {
	var p payload
	key := func(*jwt.Token) (any, error) { return v.keys, nil }
	_, err := v.parser.ParseWithClaims(token, &p, key)
	if err != nil || p.ExpiresAt == nil {
		return Claims{}, ErrInvalid
	}
	c := Claims{
		ID:       p.ID,
		Identity: identityOf(p.ID, p.Admin, p.ExpiresAt.Time),
		Database: p.Database,
		ReadOnly: p.ReadOnly,
		Admin:    p.Admin,
		Scope:    p.Scope,
		Match:    p.Match,
		NoDDL:    p.NoDDL,
		Subject:  p.Subject,
		Cluster:  p.Issuer,
		Epoch:    p.Epoch,
	}
	switch {
	case c.Database != "" && c.Epoch == 0: // only a clock could tell whether it has been revoked
		return Claims{}, ErrNoEpoch
	case !c.wellFormed():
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
