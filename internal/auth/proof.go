package auth

import (
	"crypto/hmac"
	"encoding/hex"
)

// ProofHeader carries a [Secret.Proof] of a request's deadline.
const ProofHeader = "Flotilla-Proof"

// Proof shows that its maker has the secret now, if the challenge is fresh. A token shows only that someone once had.
func (s *Secret) Proof(challenge string) string {
	return hex.EncodeToString(s.Key("proof " + challenge))
}

// Proves reports whether a proof is of a challenge, by a secret that s trusts.
func (s *Secret) Proves(proof, challenge string) bool {
	return challenge != "" && hmac.Equal([]byte(proof), []byte(s.Proof(challenge))) ||
		s.other != nil && s.other.Proves(proof, challenge)
}
