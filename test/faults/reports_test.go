package faults

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/test/harness"
)

// Long reads run on snapshots, which outlive their leader, and may run on a follower.
func TestLongReads(t *testing.T) {
	tr := start(t, harness.Options{Nodes: 5, Proxy: true})
	for range 8 {
		tr.spawn(100*time.Millisecond, func(rng *rand.Rand) {
			if l := tr.ledgers[rng.IntN(hot)]; rng.IntN(3) == 0 {
				l.reportAndPost(rng)
			} else {
				_ = l.report(tr.anyNode())
			}
		})
	}
	tr.work()

	n := tr.victim()
	tr.note("pausing %s", n)
	n.Pause()
	tr.allWritable()
	tr.askForReports(n, n.Resume)

	for _, n := range []*harness.Node{tr.victim(), tr.follower()} {
		tr.note("isolating %s", n)
		tr.Isolate(n)
		tr.allWritable(tr.Others(n)...)
		tr.askForReports(n, tr.Heal)
		tr.work()
	}

	// This follower can be sent reads by the other nodes, but hears of no commit.
	leader := tr.victim()
	behind := tr.pick(tr.followersOf(leader))
	tr.note("%s does not hear %s", behind, leader)
	tr.Cut(leader, behind)
	for _, n := range tr.Others(leader, behind) {
		tr.askForReports(n, tr.work)
	}
	tr.Heal()

	tr.stopLeader()
	each(tr, "all hot databases give a report", hot, func(i int) error { return tr.ledgers[i].report(tr.liveNode()) })
	tr.finish()
}

// followersOf returns the nodes that follow a leader in some hot database.
func (tr *trial) followersOf(leader *harness.Node) (followers []*harness.Node) {
	for _, l := range tr.ledgers[:hot] {
		d, _ := tr.liveNode().Describe(l.name)
		for _, r := range d.Replicas {
			if d.Leader == leader.Name && r.Node != leader.Name {
				followers = append(followers, tr.Node(r.Node))
			}
		}
	}
	if len(followers) == 0 { // leadership has moved meanwhile
		return tr.Others(leader)
	}
	return followers
}

func (tr *trial) follower() *harness.Node { return tr.pick(tr.followersOf(tr.victim())) }

// askForReports is interrogate for long reads, several of each hot database at once.
func (tr *trial) askForReports(n *harness.Node, meanwhile func()) {
	c := n.Client
	c.Timeout = clientTimeout
	var wg sync.WaitGroup
	defer wg.Wait()
	for i := range 4 * hot {
		wg.Go(func() { _ = tr.ledgers[i%hot].report(c) })
	}
	tr.linger(200 * time.Millisecond)
	meanwhile()
}

// delaySQL takes some tens of milliseconds.
const delaySQL = `WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 100000)
	SELECT count(*) FROM n`

// report reads the state before and after a delay. Both must be the same.
func (l *ledger) report(c harness.Client) error {
	call := l.begin("report", c, 0)
	results, err := c.Exec(l.name, "BEGIN", readSQL, delaySQL, readSQL, "COMMIT")
	if err != nil {
		l.end(call, nil, err)
		return err
	}
	if call = l.end(call, results[1], nil); l.state(results[3]) != call.saw {
		l.violation("%s changed from %v to %v during a report", l.name, call.saw, results[3])
	}
	return nil
}

// reportAndPost is converse after a long read, for which the transaction gives up its lock.
func (l *ledger) reportAndPost(rng *rand.Rand) {
	stream, c := &harness.Stream{Database: l.name}, l.anyNode()
	look, call := l.begin("deferred", c, 0), l.begin("resumed", c, l.ids.Add(1))
	results, err := stream.Run(c, "BEGIN DEFERRED", delaySQL, readSQL)
	if err != nil {
		l.end(look, nil, err)
		return
	}
	saw := l.end(look, results[2], nil).saw
	if rng.IntN(2) == 0 {
		results, err = stream.Finish(l.anyNode(), readSQL, "COMMIT")
		if l.classify(l.name, streamError(err)) == succeeded && l.state(results[0]) != saw {
			l.violation("%s changed from %v to %v during a transaction", l.name, saw, results[0])
		}
		return
	}
	next := saw.after(call.id)
	advance := fmt.Sprintf("UPDATE head SET length = %d, chain = %d", next.length, next.chain)
	statements := append(append([]string{advance}, entrySQL(call.id)...), readSQL, "COMMIT")
	if results, err = stream.Finish(l.anyNode(), statements...); err != nil {
		l.end(call, nil, streamError(err))
		return
	}
	l.end(call, results[len(results)-2], nil)
}
