package auth

import (
	"strings"
	"testing"
	"time"
)

func adminWith(id string, expiry int64) Identity { return identityOf(id, true, time.Unix(expiry, 0)) }

func knowing(r Revoked) *Revocations {
	known := new(Revocations)
	known.SetRevoked(r)
	return known
}

func TestATokenIsRevokedByTheIDThatItShows(t *testing.T) {
	s, _ := newSecret(t)
	v := NewVerifier(s)
	token, other := must(s.Sign(Claims{Admin: true}, time.Hour)), must(s.Sign(Claims{Admin: true}, time.Hour))
	id, ok := ParseID(strings.ToLower(IDOf(token + "\r\n")))
	known := knowing(must(Revoked{}.With(id, time.Now())))
	if !ok || !known.Revokes(must(v.Verify(token)).Identity) || known.Revokes(must(v.Verify(other)).Identity) {
		t.Errorf("%q revokes the wrong tokens", id)
	}
	for _, text := range []string{"", "acme", token, id[1:], id + "-1"} {
		if _, ok := ParseID(text); ok {
			t.Errorf("%q passes for an id", text)
		}
	}
}

func TestTheAdminTokensOfEarlierReleasesEndTogether(t *testing.T) {
	known, old := knowing(must(Revoked{}.With(EarlierAdmin, time.Now()))), strings.Repeat("A", 26)
	tenant := identityOf(old, false, time.Unix(100, 0))
	if !known.Revokes(adminWith(old, 100)) || known.Revokes(adminWith(newID(100), 100)) || known.Revokes(tenant) {
		t.Error("the wrong tokens have ended")
	}
}

func TestAClockThatIsAheadBringsNoRevokedTokenBack(t *testing.T) {
	var r Revoked
	var ids []string
	for i := range int64(keptIDs + 100) {
		ids = append(ids, newID(1000+i))
		r = must(r.With(ids[i], time.Unix(1<<35, 0)))
	}
	known := knowing(r)
	for _, id := range ids {
		if !known.Revokes(adminWith(id, expiryOf(id))) {
			t.Fatalf("%s works again", id)
		}
	}
	if len(r.IDs) != keptIDs || known.Revokes(adminWith(newID(1100), 1100)) {
		t.Errorf("%d are kept, and all through %d are revoked", len(r.IDs), r.Through)
	}
}

func TestTheListOfRevokedTokensIsBounded(t *testing.T) {
	var r Revoked
	for range maxIDs {
		r.IDs = append(r.IDs, newID(2000))
	}
	if _, err := r.With(newID(3000), time.Unix(1000, 0)); err != ErrTooManyRevoked {
		t.Errorf("one more: %v", err)
	}
	must(r.With(r.IDs[0], time.Unix(1000, 0)))
	must(r.With(newID(3000), time.Unix(2001, 0)))
}

func TestAPartOfAnIDRevokesItsTokenOrIsRefused(t *testing.T) {
	s, _ := newSecret(t)
	for _, token := range []string{must(s.Sign(Claims{Admin: true}, time.Hour)), must(s.Issue(Claims{Admin: true}, time.Hour))} {
		claims := must(NewVerifier(s).Verify(token))
		for n := range len(claims.ID) {
			for _, text := range []string{claims.ID[:n], claims.ID[:n] + "9" + claims.ID[n+1:]} {
				if id, ok := ParseID(text); ok && !knowing(Revoked{IDs: []string{id}}).Revokes(claims.Identity) {
					t.Errorf("%s passes for an id, and does not revoke %s", id, claims.ID)
				}
			}
		}
	}
}
