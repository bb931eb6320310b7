package route

import (
	"testing"

	"github.com/flotilla-db/flotilla/internal/auth"
	"github.com/flotilla-db/flotilla/internal/database"
)

func TestALeaderRefusesATokenWhoseIssuerItKnowsToHaveEnded(t *testing.T) {
	spared := auth.Identity{Digest: 3, ExpiresAt: 1 << 62}
	rescued := auth.Revoked{}.WithAllEnded("ours").WithSignedEnded().Sparing(spared)
	var leader auth.Revocations
	leader.SetRevoked(rescued.Of("ours"))
	other := auth.Identity{Digest: 5, ExpiresAt: 1 << 62}
	for token, want := range map[auth.Identity]error{
		other.IssuedBy("ours"): auth.ErrRevoked, other.IssuedBy(""): auth.ErrRevoked,
		other.IssuedBy(rescued.Issuer("ours")): nil, other.IssuedBy(rescued.Signer()): nil, spared.IssuedBy(""): nil,
		other: nil, // through a node of release 0.2
	} {
		d := newDecoder((&callMessage{call: database.Call{Token: token}}).appendHeader(nil))
		d.kind()
		if got := leader.Judge(d.call().call.Token); got != want || !d.ok {
			t.Errorf("%+v: got %v, want %v", token, got, want)
		}
	}
}
