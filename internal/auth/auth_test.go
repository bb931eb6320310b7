package auth

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
)

func newSecret(t testing.TB) (*Secret, string) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "secret")
	if err := WriteSecret(path); err != nil {
		t.Fatal(err)
	}
	return must(LoadSecret(path)), path
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func TestSecretFile(t *testing.T) {
	s, path := newSecret(t)
	if WriteSecret(path) == nil {
		t.Error("overwrote a secret")
	}
	if mode := must(os.Stat(path)).Mode(); mode.Perm() != 0o600 {
		t.Errorf("mode %v", mode)
	}
	again := must(LoadSecret(path))
	if !bytes.Equal(s.Key("a"), again.Key("a")) || !s.peer.Leaf.Equal(again.peer.Leaf) {
		t.Error("two nodes derive different keys")
	}
	if bytes.Equal(s.Key("a"), s.Key("b")) {
		t.Error("two purposes share a key")
	}
	os.WriteFile(path, []byte("hunter2\n"), 0o600)
	if _, err := LoadSecret(path); err == nil {
		t.Error("accepted a short secret")
	}
}

func TestCachedTokenStillExpires(t *testing.T) {
	s, _ := newSecret(t)
	v := NewVerifier(s)
	token := must(s.Sign(Claims{Database: "a", ReadOnly: true}, time.Hour))
	for range 2 {
		c := must(v.Verify(token))
		if c.Database != "a" || !c.ReadOnly || c.Admin || c.IssuedAt == 0 {
			t.Fatalf("%+v", c)
		}
	}
	v.now = func() time.Time { return time.Now().Add(2 * time.Hour) }
	if _, err := v.Verify(token); err != ErrExpired {
		t.Fatal(err)
	}
}

func TestForgedTokensFail(t *testing.T) {
	s, _ := newSecret(t)
	other, _ := newSecret(t)
	key, exp := s.Key(tokenPurpose), time.Now().Add(time.Hour).Unix()
	sign := func(m jwt.SigningMethod, key any, c jwt.MapClaims) string {
		return must(jwt.NewWithClaims(m, c).SignedString(key))
	}
	hs256 := jwt.SigningMethodHS256
	admin := jwt.MapClaims{"admin": true, "iat_us": 1, "exp": exp}
	good := sign(hs256, key, admin)
	v := NewVerifier(s)
	must(v.Verify(good))
	forged := map[string]string{
		"another secret":  must(other.Sign(Claims{Admin: true}, time.Hour)),
		"another purpose": sign(hs256, s.Key("baton"), admin),
		"no signature":    sign(jwt.SigningMethodNone, jwt.UnsafeAllowNoneSignatureType, admin),
		"another method":  sign(jwt.SigningMethodHS512, key, admin),
		"no expiry":       sign(hs256, key, jwt.MapClaims{"db": "a", "iat_us": 1}),
		"no issue time":   sign(hs256, key, jwt.MapClaims{"db": "a", "exp": exp}),
		"no scope":        sign(hs256, key, jwt.MapClaims{"iat_us": 1, "exp": exp}),
	}
	for i := range good {
		bad := good[:i] + string(good[i]^1) + good[i+1:]
		forged[bad] = bad
	}
	for name, token := range forged {
		if _, err := v.Verify(token); err != ErrInvalid {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func FuzzVerify(f *testing.F) {
	s, _ := newSecret(f)
	other, _ := newSecret(f)
	v := NewVerifier(s)
	f.Add(must(other.Sign(Claims{Admin: true}, time.Hour)))
	f.Fuzz(func(t *testing.T, token string) {
		if _, err := v.Verify(token); err == nil {
			t.Fatal("accepted")
		}
	})
}

func BenchmarkVerify(b *testing.B) {
	s, _ := newSecret(b)
	v, token := NewVerifier(s), must(s.Sign(Claims{Database: "a"}, time.Hour))
	b.Run("cached", func(b *testing.B) {
		for b.Loop() {
			v.Verify(token)
		}
	})
	b.Run("first", func(b *testing.B) {
		for b.Loop() {
			v.parse(token)
		}
	})
}
