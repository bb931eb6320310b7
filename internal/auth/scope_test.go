package auth

import (
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
)

func TestScopesAndSubjectsSurviveSigning(t *testing.T) {
	s, _ := newSecret(t)
	subject := strings.Repeat("<", maxSubject) // the longest that JSON can make of one
	for typed, want := range map[string]Scope{" Metrics": Metrics, "observe": Observe, "provision": Provision, "ADMIN": ""} {
		got := must(NewVerifier(s).Verify(must(s.Sign(must(Scoped(typed, subject)), time.Hour))))
		if got.Scope != want || got.Admin != (want == "") || got.Subject != subject {
			t.Errorf("%s: %+v", typed, got)
		}
	}
	for scope, subject := range map[string]string{"": "a", "root": "a", "admin": "a\nb", "metrics": subject + "a"} {
		if _, err := Scoped(scope, subject); err == nil {
			t.Errorf("took %q for %q", scope, subject)
		}
	}
}

func TestAScopeThatIsUnknownOrMixedGrantsNothing(t *testing.T) {
	s, _ := newSecret(t)
	for _, claims := range []jwt.MapClaims{
		{"scope": "billing"}, {"scope": "admin"}, {"scope": "metrics", "admin": true},
		{"scope": "", "admin": true}, {"scope": "metrics", "db": "a", "epoch": 7},
		{"admin": true, "match": "a*"}, {"admin": true, "no_ddl": true}, {"db": "a", "epoch": 7, "no_ddl": true}, {"match": "*"},
		{"scope": "observe", "match": "a*"}, {"scope": "sql", "match": ""}, {"scope": "sql", "match": "[a"}, {"scope": "feed", "ro": true},
	} {
		claims["exp"] = time.Now().Add(time.Hour).Unix()
		token := must(jwt.NewWithClaims(jwt.SigningMethodHS256, claims).SignedString(s.Key(tokenPurpose)))
		if _, err := NewVerifier(s).Verify(token); err != ErrInvalid {
			t.Errorf("%v: %v", claims, err)
		}
	}
}

func TestAnAcceptedSecretVerifiesButDoesNotSign(t *testing.T) {
	own, _ := newSecret(t)
	other, _ := newSecret(t)
	both := own.Accepting(other)
	must(NewVerifier(both).Verify(must(other.Sign(Claims{Admin: true}, time.Hour))))
	token := must(both.Sign(Claims{Admin: true}, time.Hour))
	must(NewVerifier(own).Verify(token))
	if _, err := NewVerifier(other).Verify(token); err != ErrInvalid {
		t.Error(err)
	}
}
