package auth

import (
	"bytes"
	"maps"
	"math"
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
	token := must(s.Sign(Claims{Database: "a", ReadOnly: true, Epoch: 7}, time.Hour))
	for range 2 {
		c := must(v.Verify(token))
		if c.Database != "a" || !c.ReadOnly || c.Admin || c.Epoch != 7 {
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
		"no expiry":       sign(hs256, key, jwt.MapClaims{"db": "a", "epoch": 7, "iat_us": 1}),
		"no scope":        sign(hs256, key, jwt.MapClaims{"iat_us": 1, "exp": exp}),
	}
	// A later release may narrow a token's rights with any of these.
	for _, claim := range []string{"scope", "tables", "nbf", "aud", "sub", "RO"} {
		narrowed := maps.Clone(admin)
		narrowed[claim] = nil
		forged["the claim "+claim] = sign(hs256, key, narrowed)
	}
	dated := sign(hs256, key, jwt.MapClaims{"db": "a", "iat_us": 1, "exp": exp})
	if _, err := v.Verify(dated); err != ErrNoEpoch {
		t.Errorf("a token without an epoch: %v", err)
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

func TestEpochsRiseAndDoNotReturn(t *testing.T) {
	seen := map[int64]bool{}
	for range 1000 { // as if each were forgotten
		seen[NextEpoch(0)] = true
	}
	if len(seen) < 999 {
		t.Errorf("%d of 1000 are distinct", len(seen))
	}
	epoch := time.Now().UnixMicro()
	for i := range 40_000_000 {
		next := NextEpoch(epoch)
		if next <= epoch {
			t.Fatalf("step %d leads from %d to %d", i, epoch, next)
		}
		epoch = next
	}
	if room := math.MaxInt64 - epoch; room>>22 < 1<<32 {
		t.Errorf("steps are down to %d", room>>22)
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
	v, token := NewVerifier(s), must(s.Sign(Claims{Database: "a", Epoch: 7}, time.Hour))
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
