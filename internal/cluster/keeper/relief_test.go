package keeper

import (
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster/env"
	"github.com/flotilla-db/flotilla/internal/cluster/members"
	"github.com/flotilla-db/flotilla/internal/cluster/placement"
	"github.com/flotilla-db/flotilla/internal/cluster/survey"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/multiraft"
)

type allUp struct{ env.Host }

func (allUp) Peer(string) multiraft.PeerState { return multiraft.PeerUp }

func TestANodeThatReturnsAtPeakLeadsWhatItHasLevel(t *testing.T) {
	copying := multiraft.Stats{Recovering: 200, RecoveryBytes: 1 << 30}
	replaying := multiraft.Stats{Recovering: 200, RecoveryBytes: 1 << 30, Replaying: 200}
	for name, c := range map[string]struct {
		refusing bool
		returned multiraft.Stats
		moves    int
	}{
		"calls are refused":      {true, copying, 1},
		"none is refused":        {false, copying, 0},
		"it replays its own log": {true, replaying, 0},
	} {
		a, b := &placement.Node{Name: "a", Up: true, Load: 3000}, &placement.Node{Name: "b", Up: true}
		r := &round{
			Keeper: &Keeper{Env: &env.Env{Host: allUp{}}, timing: newTiming(time.Hour)},
			View:   placement.View{Self: a, Cell: []*placement.Node{a, b}}, view: &members.View{Topology: new(topology.Topology)},
			reports: map[string]*survey.Report{
				"a": {Refusing: c.refusing, Census: survey.NewCensus()},
				"b": {Stats: c.returned, Census: survey.NewCensus()},
			},
		}
		r.assess()
		level := &placement.Group{Leading: true, Load: 100, Voters: r.Cell}
		behind := &placement.Group{Leading: true, Load: 200, Voters: r.Cell, Behind: r.Cell[1:]}
		moves := r.Shed([]*placement.Group{level, behind}, 2)
		if len(moves) != c.moves || c.moves > 0 && moves[0].Group != level {
			t.Errorf("%s: %v", name, moves)
		}
	}
}
