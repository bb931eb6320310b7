package salvage

import (
	"context"
	"testing"

	"github.com/flotilla-db/flotilla/internal/multiraft/datadir"
	"github.com/flotilla-db/flotilla/internal/multiraft/identity"
	"github.com/flotilla-db/flotilla/internal/multiraft/loop/looptest"
	"github.com/flotilla-db/flotilla/internal/multiraft/witness"
)

func TestLogThatIsOlderThanItsDirectoryIsNotSound(t *testing.T) {
	for _, lostBatches := range []uint64{0, 1} {
		n := newNode(1)
		table := identity.New(looptest.New(1).Loop, nil)
		check(table.Boot(n.log, nil))
		d := n.create(1, "acme", 5000)
		d.commit(d.write())
		var seen witness.Record
		standing := table.Standing()
		standing.Position += lostBatches
		seen.Note(standing, nil)
		check(datadir.New(n.mem, nil).WriteStanding(seen.Encode()))

		r := run(t, n.mem, nil)
		if lostBatches == 0 {
			r.want(true, map[string][]byte{"acme.db": d.content})
			continue
		}
		r.want(false, map[string][]byte{"unverified/acme.db": d.content})
		if must(Choose(context.Background(), []Input{{"n0", r.out}}, newMem(0))).Complete() {
			t.Error("it is chosen without a doubt")
		}
	}
}
