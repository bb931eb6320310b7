package auth

import (
	"crypto/rand"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"

	"github.com/golang-jwt/jwt/v5"
)

// EarlierAdmin stands for the ids of all admin tokens of earlier releases. Nobody has a list of those.
const EarlierAdmin = "earlier-admin"

// An id is random text, a dash and the token's expiry in Unix seconds, which says how long its
// revocation must be kept. Those of earlier releases are only the text. An expiry of fewer digits has been cut short.
var idSyntax = regexp.MustCompile(`^[A-Z2-7]{26}(-[1-9][0-9]{9,11})?$`)

func newID(expiry int64) string { return fmt.Sprintf("%.26s-%d", rand.Text(), expiry) }

// issuedMark begins the id of a token that a node has made. It is in the id, since a revocation has nothing else.
const issuedMark = "ISSUED"

// Issued reports whether a node made the token with this id. Any other was signed by someone who had the
// secret, and is the way into a cluster that is not founded yet or has lost its majority.
func Issued(id string) bool { return strings.HasPrefix(id, issuedMark) }

// never is the expiry of an id that has none.
const never = math.MaxInt64

func expiryOf(id string) int64 {
	_, seconds, _ := strings.Cut(id, "-")
	if expiry, err := strconv.ParseInt(seconds, 10, 64); err == nil {
		return expiry
	}
	return never
}

// ParseID returns an id as tokens spell it, and whether any can have it.
func ParseID(text string) (id string, ok bool) {
	if id = strings.ToUpper(strings.TrimSpace(text)); strings.EqualFold(id, EarlierAdmin) {
		return EarlierAdmin, true
	}
	return id, idSyntax.MatchString(id) && !(Issued(id) && expiryOf(id) == never)
}

// IDOf returns the id in a token, which it does not verify, or "".
func IDOf(token string) string {
	var claims jwt.RegisteredClaims
	if _, _, err := jwt.NewParser().ParseUnverified(strings.TrimSpace(token), &claims); err != nil {
		return ""
	}
	return claims.ID
}
