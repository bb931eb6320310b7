package remote

import (
	"context"

	"github.com/flotilla-db/flotilla/internal/auth"
	"github.com/flotilla-db/flotilla/internal/cluster/rpc"
	"github.com/flotilla-db/flotilla/internal/multiraft"
	"github.com/flotilla-db/flotilla/internal/route"
)

// NextEpoch returns an epoch of tokens that is above old and the floor, and that no database has had.
func (g *Groups) NextEpoch(old int64) int64 { return auth.NextEpoch(max(old, g.Revocations.Floor())) }

type cutoff struct {
	Group     uint64
	NotBefore int64
}

// RaiseCutoff has a group go on to a later epoch, and so refuse the tokens of all others. It never goes back.
func (g *Groups) RaiseCutoff(ctx context.Context, r route.Route, notBefore int64) error {
	_, _, err := AtLeader(ctx, g, r, callCutoff, cutoff{r.Group, notBefore})
	return err
}

func (g *Groups) raiseCutoffHere(ctx context.Context, c cutoff) (rpc.None, error) {
	return rpc.None{}, g.Host.Configure(ctx, c.Group, func(s *multiraft.Settings) {
		s.NotBefore = max(s.NotBefore, c.NotBefore)
	})
}
