package survey

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster/account"
	"github.com/flotilla-db/flotilla/internal/cluster/members"
	"github.com/flotilla-db/flotilla/internal/cluster/placement"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/cluster/work"
	"github.com/flotilla-db/flotilla/internal/multiraft"
)

// busiest is how many of the busiest databases a report names.
const busiest = 10

// detail is the part of a report that is about the node's replicas.
type detail struct {
	account.Answer
	// These are of the tenants that the node minds, and come with a tally.
	Shares  []placement.Share `json:",omitempty"`
	Busiest []BusyDatabase    `json:",omitempty"`
}

// AskTally asks for the sums from which the cluster's status is made.
var AskTally = &account.Question{Tally: true}

// books are the sums of the node's tenants, as of the last tally. The next looks only at what has changed.
type books struct {
	mu    sync.Mutex
	basis basis
	sums  *account.Sums
	// apart are the groups that are not in the sums: the system databases, and those whose followers are awaited.
	apart map[uint64]bool
}

// basis is all that the sums depend on besides the replicas.
type basis struct {
	nodes                        *topology.Node // the first; versions that change no node share the list
	shards                       int            // which only ever split
	down                         string
	lowOnSpace, systemLowOnSpace bool
}

func (sv *Survey) local(v *members.View, stats *multiraft.Stats) (account.Local, basis) {
	down := slices.DeleteFunc(topology.Names(v.Nodes), func(node string) bool { return !sv.Down(node) })
	local := account.Local{
		Name: sv.Self.Name, Topology: v.Topology,
		Down:             func(node string) bool { return slices.Contains(down, node) },
		LowOnSpace:       stats.DiskFull || stats.LogStuck,
		SystemLowOnSpace: stats.DiskFree <= stats.DiskPromised || stats.LogStuck,
	}
	return local, basis{&v.Nodes[0], len(v.Shards), strings.Join(down, " "), local.LowOnSpace, local.SystemLowOnSpace}
}

// Run keeps the books up until ctx ends, on a node with so many replicas that a tally could not catch up in time.
func (sv *Survey) Run(ctx context.Context) {
	const many, seldom = 16 << 10, 5 * Interval
	for pause := Interval; work.Sleep(ctx, pause); {
		v, stats := sv.members.View(), sv.Host.Stats()
		if pause = seldom; v != nil && stats.Replicas > many {
			local, on := sv.local(v, &stats)
			sv.updateBooks(local, on, &detail{Answer: *local.Answer(*AskTally)}, map[string]placement.Share{})
			pause = Interval
		}
	}
}

func (sv *Survey) detail(v *members.View, stats *multiraft.Stats, q account.Question) *detail {
	local, on := sv.local(v, stats)
	if q.Tally {
		return sv.tally(local, on)
	}
	if len(q.Spans) > 0 {
		local.Replicas = sv.awaitFollowers(sv.Host.GroupsWhere(q.Concerns))
	} else {
		local.Replicas = sv.awaitFollowers(sv.Host.Statuses(q.Groups))
	}
	return &detail{Answer: *local.Answer(q)}
}

func (sv *Survey) tally(local account.Local, on basis) *detail {
	d, shares := &detail{Answer: *local.Answer(*AskTally)}, map[string]placement.Share{}
	apart, late := sv.updateBooks(local, on, d, shares), account.NewSums(local)
	for _, s := range sv.awaitFollowers(sv.Host.Statuses(apart)) {
		if topology.IsSystem(s.Config.Name) {
			local.Replicas = append(local.Replicas, s)
		} else if !s.Config.Deleted {
			sv.count(&s, late, d)
		}
	}
	late.AddTo(&d.Answer, shares)
	d.Replicas = local.Answer(*AskTally).Replicas
	d.Shares, d.Busiest = slices.Collect(maps.Values(shares)), KeepBusiest(d.Busiest)
	return d
}

// updateBooks brings them up to date and adds them to d and the shares. It returns the groups that they leave out.
func (sv *Survey) updateBooks(local account.Local, on basis, d *detail, shares map[string]placement.Share) []uint64 {
	b := &sv.books
	b.mu.Lock()
	defer b.mu.Unlock()
	groups, every := sv.Host.Changed(on.shards != b.basis.shards)
	if every {
		b.basis, b.sums, b.apart = on, account.NewSums(local), map[uint64]bool{}
	} else if on != b.basis {
		b.basis = on
		b.sums.Rebase(local, sv.Minds)
	}
	sv.Host.EachStatus(groups, func(group uint64, s *multiraft.Status) {
		delete(b.apart, group)
		switch {
		case s != nil && (s.Unheard || topology.IsSystem(s.Config.Name)):
			b.apart[group] = true
			fallthrough
		case s == nil || s.Config.Deleted:
			b.sums.Remove(group)
		default:
			sv.count(s, b.sums, d)
		}
	})
	b.sums.AddTo(&d.Answer, shares)
	return slices.Collect(maps.Keys(b.apart))
}

// count takes a tenant's replica. One with any load has always changed.
func (sv *Survey) count(s *multiraft.Status, sums *account.Sums, d *detail) {
	if sums.Set(s, sv.Minds(s)); s.Leading && s.Load >= 0.05 {
		d.Busiest = append(d.Busiest, BusyDatabase{Name: s.Config.Name, Leader: sv.Self.Name, Rate: s.Load, Size: s.Size})
	}
}

// awaitFollowers is [heard] for statuses that have been read. It reads again only those that it waits for.
func (sv *Survey) awaitFollowers(first []multiraft.Status) []multiraft.Status {
	var unheard []uint64
	return heard(func() []multiraft.Status {
		if unheard != nil {
			return sv.Host.Statuses(unheard)
		}
		for i := range first {
			if first[i].Unheard {
				unheard = append(unheard, first[i].Group)
			}
		}
		return first
	})
}

// heard returns the replicas' statuses, after a moment's wait for followers to answer leaders that
// are new. Without it every creation and every handover would put a sound cluster at risk.
func heard(statuses func() []multiraft.Status) []multiraft.Status {
	const pause, patience = 50 * time.Millisecond, ReportTimeout / 4
	all, unheard := statuses(), map[uint64]*multiraft.Status{}
	for i := range all {
		if all[i].Unheard {
			unheard[all[i].Group] = &all[i]
		}
	}
	for start := time.Now(); len(unheard) > 0 && time.Since(start) < patience; {
		time.Sleep(pause)
		for _, s := range statuses() {
			if earlier := unheard[s.Group]; earlier != nil && !s.Unheard {
				*earlier = s
				delete(unheard, s.Group)
			}
		}
	}
	return all
}

// KeepBusiest sorts databases, and returns the first few.
func KeepBusiest(all []BusyDatabase) []BusyDatabase {
	slices.SortFunc(all, func(a, b BusyDatabase) int { return cmp.Compare(b.Rate, a.Rate) })
	return all[:min(len(all), busiest)]
}

// BusyDatabase is one of the databases with the most calls.
type BusyDatabase struct {
	Name   string  `json:"name"`
	Leader string  `json:"leader"`
	Rate   float64 `json:"rate"`
	Size   int64   `json:"size"`
}
