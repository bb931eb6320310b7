package database

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/auth"
)

func newToken(t *testing.T) auth.Claims {
	path := filepath.Join(t.TempDir(), "secret")
	err := auth.WriteSecret(path)
	secret, loadErr := auth.LoadSecret(path)
	if err != nil || loadErr != nil {
		t.Fatal(err, loadErr)
	}
	token, _ := secret.Sign(auth.Claims{Admin: true}, time.Hour)
	claims, _ := auth.NewVerifier(secret).Verify(token)
	return claims
}

func (h *fakeHost) revoke(id string) {
	h.m.options.Revocations.SetRevoked(auth.Revoked{IDs: []string{id}})
}

// The node that took the call may have been cut off while its token was revoked.
func TestALeaderJudgesATokenInEveryWay(t *testing.T) {
	token := newToken(t)
	earlier, expired, behind := token.Identity, token.Identity, token.Identity
	earlier.EarlierAdmin, expired.Skew = true, (2 * time.Hour).Microseconds()
	behind.ExpiresAt, behind.Skew = behind.ExpiresAt-expired.Skew, -expired.Skew
	for _, test := range []struct {
		token         auth.Identity
		revoked, want string
	}{
		{token.Identity, auth.EarlierAdmin, "1"},
		{behind, auth.EarlierAdmin, "1"},
		{auth.Identity{Digest: token.Digest}, token.ID, "unauthorized"},
		{token.Identity, token.ID[:26], "unauthorized"},
		{earlier, auth.EarlierAdmin, "unauthorized"},
		{expired, auth.EarlierAdmin, "unauthorized"},
	} {
		h := withTable(t, Options{})
		h.revoke(test.revoked)
		(&client{h: h, call: Call{Token: test.token}}).expect(test.want, all)
		h.expect("1", all)
	}
}

func TestARunningCallEndsWithItsToken(t *testing.T) {
	token := newToken(t)
	for _, sql := range []string{endless, runaway} {
		for _, way := range []struct {
			end  func(*fakeHost)
			want string
		}{
			{func(h *fakeHost) { h.revoke(token.ID) }, "unauthorized"},
			{func(h *fakeHost) { h.m.EndTokens(1, 101, false) }, "unauthorized"},
			{func(h *fakeHost) { h.m.EndTokens(1, 0, true) }, "deleted"},
			{nil, "unauthorized"},
		} {
			h := withTable(t, Options{MaxCallTime: 10 * time.Second})
			h.set(func() { h.settings.NotBefore = 100 })
			c := &client{h: h, call: Call{Token: token.Identity, Epoch: 100}}
			if way.end == nil {
				c.call.Token.ExpiresAt = time.Now().Add(100 * time.Millisecond).UnixMicro()
			}
			reply := c.send(sql)
			if way.end != nil {
				h.awaitActivity(sql, false)
				way.end(h)
			}
			c.check(reply, way.want)
			(&client{h: h, call: Call{System: true}}).expect("1", all)
		}
	}
}

func TestATransactionEndsWithTheRevocationOfAnyOfItsTokens(t *testing.T) {
	first, second := newToken(t), newToken(t)
	for revoked, want := range map[string][2]string{first.ID: {"NOT_APPLIED", "1"}, auth.EarlierAdmin: {"ok", "1,2,3"}} {
		h := withTable(t, Options{})
		c := &client{h: h, call: Call{Token: first.Identity}}
		c.expect("ok ok", "BEGIN", insertTwo)
		c.call.Token = second.Identity
		c.expect("ok", insertThree)
		h.revoke(revoked)
		c.expect(want[0], "COMMIT")
		h.expect(want[1], all)
	}
}
