package salvage

import (
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/multiraft/datadir"
	"github.com/flotilla-db/flotilla/internal/multiraft/membership"
	"github.com/flotilla-db/flotilla/internal/pages"
)

// replicaOfThree returns a new node with one replica of acme.
func replicaOfThree(replica uint64) *db {
	d := newNode(1).create(1, "acme", 100)
	d.base.Config.Members = []membership.Member{{Replica: 1, Node: "a"}, {Replica: 2, Node: "b"}, {Replica: 3, Node: "c"}}
	if d.base.Replica = replica; replica != 1 {
		check(d.mem.Rename(d.dir, datadir.Replica(1, replica, d.base.Generation)))
		d.dir = datadir.Replica(1, replica, d.base.Generation)
		d.store = d.pool.Store(d.dir, "acme", pages.Position{Index: 1, Version: d.base.Version})
		d.head = d.store.Head()
	}
	d.saveBase(1)
	return d
}

func (d *db) commitIn(term uint64) {
	d.term = term
	d.commit(d.write())
}

func TestAChoiceFromAMinorityIsUnverified(t *testing.T) {
	a, b := replicaOfThree(1), replicaOfThree(2)
	b.commitIn(2)
	chooseFrom(t, a.node, newNode(2)).want(false, map[string][]byte{"unverified/acme.db": a.content})
	chooseFrom(t, a.node, b.node).want(true, map[string][]byte{"acme.db": b.content})
}

func TestAHistoryThatWasGivenUpIsNeverPreferred(t *testing.T) {
	abandoned, living := replicaOfThree(1), replicaOfThree(2)
	abandoned.commitIn(9)
	living.commitIn(2)
	living.commitIn(2)
	chooseFrom(t, abandoned.node, living.node).want(false, map[string][]byte{})

	abandoned.retireAsForked()
	chooseFrom(t, abandoned.node, living.node).want(false, map[string][]byte{"unverified/acme.db": living.content})
	chooseFrom(t, abandoned.node, newNode(2)).want(false, map[string][]byte{"unverified/acme.db": abandoned.content})
}

func (n *node) retireAsForked() {
	dir := datadir.New(n.mem, n.pool)
	check(dir.MarkRetired(datadir.Forked))
	check(dir.FinishRetiring(time.Now()))
}

func TestAForkedDisksCopyBeatsOneThatOnlyLags(t *testing.T) {
	marked, lagging := replicaOfThree(1), replicaOfThree(2)
	lagging.commitIn(2)
	marked.commitIn(2)
	marked.commitIn(3)
	marked.retireAsForked()
	chooseFrom(t, marked.node, lagging.node).want(false, map[string][]byte{"unverified/acme.db": marked.content})
}
