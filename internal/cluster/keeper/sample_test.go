package keeper

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/flotilla-db/flotilla/internal/cluster/members"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/multiraft"
)

func TestASampleIsBoundedAndMissesNothingUnusual(t *testing.T) {
	top := topology.New("test", []topology.Node{{Name: "a"}, {Name: "b"}, {Name: "c"}})
	top.Lay(rand.Uint64)
	sa := &sample{view: &members.View{Topology: top, Shares: top.Shares()}, kinds: map[kind]int{}}
	on := func(name, node string) *multiraft.Status {
		config := multiraft.Config{Name: name, Members: []multiraft.Member{{Node: node}}, Want: []string{node}}
		return &multiraft.Status{Config: config, Leading: true}
	}
	for i := range 10 * sampleAll {
		sa.take(on(fmt.Sprint("db", i), "a"))
	}
	if n := len(sa.groups); n < sampleAll || n > sampleAll+2*samplePerKind {
		t.Errorf("it has %d groups", n)
	}
	busy, large, moving := on("busy", "a"), on("large", "a"), on("moving", "b")
	busy.Load, large.Size, moving.Config.Want = 1, 1<<30, []string{"a"}
	for _, s := range []*multiraft.Status{busy, large, moving, on("elsewhere", "b"), on(topology.RootName, "a")} {
		if !sa.take(s) {
			t.Errorf("%s is left out", s.Config.Name)
		}
	}
}
