package keeper

import (
	"math/bits"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/flotilla-db/flotilla/internal/cluster/members"
	"github.com/flotilla-db/flotilla/internal/cluster/survey"
	"github.com/flotilla-db/flotilla/internal/multiraft"
)

const (
	// A sample has the first sampleAll groups. Beyond those it takes enough of each kind for one round's work.
	sampleAll, samplePerKind = 4096, maxTransfers
	// One that leaves groups out serves for this long for each of the node's replicas: 30 s for 600,000.
	sampleLasts = 50 * time.Microsecond
)

// A sample is the groups that rounds plan with. Of quiet ones on the same nodes one is as good to move as
// another, so a node that minds very many need not describe them all.
type sample struct {
	view   *members.View
	groups []uint64
	kinds  map[kind]int
	// others counts the groups that it leaves out.
	others *survey.Census
	// named are the nodes that share any group with this one.
	named map[string]bool
	// until is when the next is due.
	until time.Time
}

// kind is what planning goes by, in a quiet group at rest.
type kind struct {
	nodes          uint64 // the sum of their hashes
	home, sizeBits int
	leading, stays bool
}

// take adds a group, unless it has enough like it.
func (sa *sample) take(s *multiraft.Status) bool {
	if len(sa.groups) >= sampleAll && s.Load < 0.1 && s.Config.Placed() && !s.Config.System() {
		k := kind{
			home: sa.view.CellFor(s.Config.Name), stays: sa.view.Stays(s.Config.Name),
			sizeBits: bits.Len64(uint64(s.Size >> 20)), leading: s.Leading,
		}
		for _, node := range s.Config.Want {
			k.nodes += xxh3.HashString(node)
		}
		if sa.kinds[k]++; sa.kinds[k] > samplePerKind {
			return false
		}
	}
	sa.groups = append(sa.groups, s.Group)
	return true
}

// readSample returns the statuses of the sample's groups that this node minds. It reports whether it has drawn a
// new sample for that.
func (r *round) readSample() (statuses []multiraft.Status, fresh bool) {
	if sa := r.sample; sa != nil && r.now.Before(sa.until) {
		r.rest += time.Duration(len(sa.groups)) * restPerReplica
		return slices.DeleteFunc(r.Host.Statuses(sa.groups), func(s multiraft.Status) bool { return !r.Minds(&s) }), false
	}
	sa := &sample{view: r.view, kinds: map[kind]int{}, others: survey.NewCensus(), named: map[string]bool{}}
	var replicas time.Duration
	statuses = r.Host.GroupsWhere(func(s *multiraft.Status) bool {
		for _, m := range s.Config.Members {
			sa.named[m.Node] = true
		}
		if replicas++; r.Minds(s) && sa.take(s) {
			return true
		}
		r.survey.Count(sa.others, s)
		return false
	})
	if r.sample = sa; len(sa.groups) > sampleAll && sa.others.Databases > 0 {
		sa.until = time.Now().Add(replicas * sampleLasts)
	} else {
		r.rest += replicas * restPerReplica
	}
	return statuses, true
}
