package auth

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
)

// A token that is signed with the secret alone is made without the cluster, so only a clock could tell when. To end
// those that exist, a cluster takes from then on only the ones that name an issuer which it has just drawn.

// signerMark begins the name of such an issuer.
const signerMark = "secret-"

// A Signer is one. It is written only from format.Fourth on.
type Signer struct {
	Name string `json:"name"`
	// Spared is a token that counts as the signer's, since it has run the rescue or the recovery.
	Spared Digest `json:"spared,string"`
}

// IsSigner reports whether an issuer could be a [Signer].
func IsSigner(issuer string) bool { return strings.HasPrefix(issuer, signerMark) }

// Signer returns the issuer that a token from the secret must name, or nothing if it need name none.
func (r Revoked) Signer() string {
	if good := r.goodSigners(); len(good) > 0 {
		return good[0].Name
	}
	return ""
}

func (r Revoked) goodSigners() []Signer {
	return slices.DeleteFunc(slices.Clone(r.Signers), func(s Signer) bool { return slices.Contains(r.Ended, s.Name) })
}

// WithSignedEnded returns r with every token that has been made with the secret so far.
func (r Revoked) WithSignedEnded() Revoked {
	for _, s := range r.Signers {
		r.Ended = union(r.Ended, []string{s.Name})
	}
	r.Signers = []Signer{{Name: signerMark + strings.ToLower(rand.Text()[:12])}}
	return r
}

// Sparing returns r without one token that has ended only for lack of the right signer.
func (r Revoked) Sparing(token Identity) Revoked {
	if name := r.Signer(); name != "" {
		r.Signers = unionOfSigners(r.Signers, []Signer{{name, token.Digest}})
	}
	return r
}

func unionOfSigners(a, b []Signer) []Signer {
	return slices.Compact(slices.SortedFunc(slices.Values(slices.Concat(a, b)), func(a, b Signer) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Spared, b.Spared))
	}))
}

// JudgeIssuer fails if all tokens of a [Claims.Issuer] have ended, or their revocations are unknown here.
func (r *Revocations) JudgeIssuer(token Identity, issuer string) error {
	set := r.revoked.Load()
	switch {
	case set == nil: // a node that has no cluster yet cannot tell, and lets in no SQL
		return nil
	case issuer == "" || IsSigner(issuer):
		return set.judgeSigned(token, issuer)
	case slices.Contains(set.ended, issuer):
		return ErrRescued
	case issuer != unnamedIssuer && !slices.Contains(set.clusters, issuer):
		return ErrForeign
	}
	return nil
}

// judgeSigned takes any signer while there is none, as in a new cluster that is to be recovered into.
func (set *revokedSet) judgeSigned(token Identity, issuer string) error {
	vouches := func(s Signer) bool { return s.Name == issuer || s.Spared == token.Digest }
	if len(set.signers) == 0 || token.Digest == 0 || slices.ContainsFunc(set.signers, vouches) {
		return nil
	}
	return fmt.Errorf("%w, and `flotilla token --admin` now needs `--issuer %s`", ErrRescued, set.signers[0].Name)
}

// issuerHasEnded is the part of [Revocations.JudgeIssuer] that a leader repeats, since the node that took the call may have
// missed a rescue. An issuer that it does not know may be one that it has yet to hear of.
func (set *revokedSet) issuerHasEnded(token Identity) bool {
	spares := func(s Signer) bool { return s.Spared == token.Digest }
	return slices.Contains(set.endedIssuers, token.Issuer) && !slices.ContainsFunc(set.signers, spares)
}
