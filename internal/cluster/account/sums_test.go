package account

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/flotilla-db/flotilla/internal/cluster/placement"
	"github.com/flotilla-db/flotilla/internal/multiraft"
)

func TestSumsThatFollowEachChangeEqualATallyOfAll(t *testing.T) {
	w, random := newWorld(t), rand.New(rand.NewPCG(1, 2))
	local := Local{Name: "n1", Topology: w.topology, Down: func(string) bool { return false }}
	sums, held := NewSums(local), map[uint64]multiraft.Status{}
	for range 2000 {
		s := *w.replicas["n1"][fmt.Sprint("db", random.IntN(100))]
		s.Leading, s.Damaged, s.Size = random.IntN(2) == 0, random.IntN(4) == 0, random.Int64N(1<<20)
		s.Behind = [][]string{nil, {"n1"}, {"n2"}, {"n2", "n3"}}[random.IntN(4)]
		if held[s.Group] = s; random.IntN(4) == 0 {
			delete(held, s.Group)
			sums.Remove(s.Group)
		} else {
			sums.Set(&s, s.Leading)
		}
	}
	got, shares := local.Answer(Question{Tally: true}), map[string]placement.Share{}
	sums.AddTo(got, shares)

	var bytes int64
	for _, s := range held {
		if local.Replicas = append(local.Replicas, s); s.Leading {
			bytes += placement.Footprint(s.Size)
		}
	}
	if want := local.Answer(Question{Tally: true}); !reflect.DeepEqual(got, want) {
		t.Errorf("the sums are %+v, and the tally is %+v", got.Tallies[0], want.Tallies[0])
	}
	if len(shares) != 1 || shares["n1 n2 n3"].Bytes != bytes {
		t.Errorf("the shares are %v, for %d bytes", shares, bytes)
	}
}
