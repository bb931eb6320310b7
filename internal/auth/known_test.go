package auth

import (
	"errors"
	"testing"

	"github.com/flotilla-db/flotilla/test/knownbug"
)

func TestAnAdminTokenFromTheSecretOpensOneCluster(t *testing.T) {
	signed, opened := Claims{Admin: true, Identity: Identity{Digest: 1}}, 0
	for _, cluster := range []string{"staging", "production"} {
		var known Revocations
		if known.SetRevoked(Revoked{}.Of(cluster)); known.JudgeIssuer(signed.Identity, signed.Issuer()) == nil {
			opened++
		}
	}
	var broken error
	if opened > 1 {
		broken = errors.New("it opens both clusters that have the secret")
	}
	knownbug.Expect(t, "admin-token-opens-every-cluster-of-its-secret", broken)
}
