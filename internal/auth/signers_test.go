package auth

import (
	"errors"
	"testing"
)

func TestOnlyTheLatestSignersTokensAndTheRescuersOutlastARescue(t *testing.T) {
	rescuer, next, other := Identity{Digest: 1}, Identity{Digest: 3}, Identity{Digest: 5}
	first := Revoked{}.WithSignedEnded().Sparing(rescuer)
	second := first.WithSignedEnded().Sparing(next)
	fromOlderDisk := Revoked{}.WithSignedEnded().Sparing(next)
	for what, c := range map[string]struct {
		list   Revoked
		token  Identity
		issuer string
		want   error
	}{
		"before any rescue":                 {Revoked{}.Sparing(rescuer), other, "", nil},
		"a signer's, in a new cluster":      {Revoked{}, other, first.Signer(), nil},
		"the rescuer's":                     {first, rescuer, "", nil},
		"another":                           {first, other, "", ErrRescued},
		"a new one":                         {first, other, first.Signer(), nil},
		"nobody's":                          {first, Identity{}, "", nil},
		"after a rescue that spares these":  {first.WithAllEnded("cluster"), other, first.Signer(), nil},
		"after a second rescue":             {second, other, first.Signer(), ErrRescued},
		"the first rescuer's, by then":      {second.Union(first), rescuer, "", ErrRescued},
		"after a rescue that forgot one":    {fromOlderDisk, other, first.Signer(), ErrRescued},
		"the token that recovers the first": {Revoked{}.Union(first).Sparing(other), other, "", nil},
	} {
		if err := knowing(c.list).JudgeIssuer(c.token, c.issuer); !errors.Is(err, c.want) {
			t.Errorf("%s: %v", what, err)
		}
	}
	if (Revoked{}).Covers(first) || first.Covers(second) || !second.Covers(first) {
		t.Error("a node would forget that tokens have ended")
	}
}
