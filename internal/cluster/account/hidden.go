package account

import (
	"math"
	"slices"

	"github.com/flotilla-db/flotilla/internal/cluster/topology"
)

// hidden estimates the databases that left no trace in an account: their shard could not be read,
// and all their replicas are on silent nodes. Names are spread by a hash, so the shards that were
// read show how many a shard of that width has.
func (a *Accountant) hidden(t *topology.Topology, tallies Answers, shards []*shard,
	judged []*Database) (total int) {
	var counted, width float64
	for _, s := range shards {
		if s.unread == nil {
			counted, width = counted+float64(s.count), width+float64(s.To-s.From)
		}
	}
	for _, s := range shards {
		silent := slices.DeleteFunc(t.Cell(s.Cell),
			func(n topology.Node) bool { return tallies[n.Name] != nil })
		if s.unread == nil || len(silent) < t.Replicas {
			continue
		}
		a.mu.Lock()
		last, known := a.checksums[s.Group]
		a.mu.Unlock()
		count := float64(last.Count)
		if width > 0 {
			// This node's last count is exact, unless it is too old to agree with the other shards.
			likely := counted * float64(s.To-s.From) / width
			if !known || math.Abs(count-likely) > 4*math.Sqrt(likely+1) {
				count = math.Round(likely)
			}
		}
		for _, d := range judged {
			if (Span{s.From, s.To}).has(topology.Hash(d.Name)) {
				count--
			}
		}
		total += max(0, int(count))
	}
	return total
}
