package restore

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/prometheus/common/model"

	"github.com/flotilla-db/flotilla/internal/backup"
	"github.com/flotilla-db/flotilla/internal/backup/saver"
	"github.com/flotilla-db/flotilla/internal/backup/store"
	"github.com/flotilla-db/flotilla/internal/cluster/directory"
	"github.com/flotilla-db/flotilla/internal/cluster/env"
	"github.com/flotilla-db/flotilla/internal/cluster/health"
	"github.com/flotilla-db/flotilla/internal/cluster/outcome"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/cluster/work"
	"github.com/flotilla-db/flotilla/internal/format"
)

const (
	// reportPatience outlasts a report that waits for a store which hangs.
	reportPatience = 3 * time.Second
	// settleTime outlasts a handover.
	settleTime  = 200 * time.Millisecond
	maxProblems = 10
)

// Status is the verdict on the backup, and its figures.
type Status struct {
	State saver.State `json:"state"`
	// URL is the operator's, and Archive that of the cluster's part of it.
	URL     string `json:"url,omitempty"`
	Archive string `json:"archive,omitempty"`
	Keep    string `json:"keep,omitempty"`
	// Lag is the age, in seconds, of the oldest acknowledged write that may be unsaved.
	Lag float64 `json:"lag"`
	// Behind counts the databases for which that is over five minutes, or is not known.
	Behind int `json:"behind"`
	Gaps   int `json:"gaps"`
	// Bytes is the size of what is saved of the databases that exist.
	Bytes int64 `json:"bytes"`
	// Drills counts the databases whose last trial restore has passed.
	Drills int `json:"drills"`
	// Unverified counts the databases that have yet to be read back since the last request to verify.
	Unverified int `json:"unverified"`
	// Stalled says that some node cannot use the archive now.
	Stalled bool `json:"stalled"`
	// Problems are why it is not ok, the worst first.
	Problems []saver.Problem `json:"problems"`

	reserved bool             // see [saver.Report]
	partial  bool             // some member has not reported
	coverage *backup.Coverage // nil unless the nodes have been asked
	covered  int64            // the latest of the reports
	skew     time.Duration    // from this node's clock to most
}

// An inquiry asks for a node's report, and tells it of the caller's topology.
type inquiry struct {
	From    string
	Version uint64
	// Groups asks for all that the node leads. Otherwise only the cluster's own are listed.
	Groups bool
	// Glance asks for what the node knows already, which costs no request to the store.
	Glance   bool
	Requests saver.Requests
	// Covered is that of the caller's [saving], which should outlast its restart.
	Covered int64 `json:",omitempty"`
}

type report struct {
	saver.Report
	Archive  string
	Requests saver.Requests
	// Led sums up the tenants that the node leads, and Listed those that its shards list.
	Led, Listed health.Checksum
	// Clock is the node's time as it was asked, in Unix microseconds, and Covered is that of its [saving]. They need format.Fifth.
	Clock, Covered int64 `json:",omitempty"`
}

// A shardSum is the checksum of a shard's databases, as long as the shard has a revision.
type shardSum struct {
	health.Checksum
	revision uint64
}

func (b *Backup) report(ctx context.Context, q inquiry) (r report, _ error) {
	if err := b.Check(); err != nil {
		return r, err
	}
	b.Offered(q.From, q.Version)
	v, s := b.View(), b.saving.Load()
	if s == nil {
		return r, fmt.Errorf("%w: it has not begun to save", outcome.ErrNotApplied)
	}
	if v.Allows(format.Fifth) {
		if known := s.covered.Load(); q.Covered > known {
			s.covered.CompareAndSwap(known, q.Covered)
		}
		r.Clock, r.Covered = time.Now().UnixMicro(), s.covered.Load()
	}
	s.Join(q.Requests)
	look := s.Report
	if q.Glance {
		look = s.Glance
	}
	r.Requests, r.Report, r.Archive = s.Requests(), look(ctx), s.archive
	for group, revision := range r.Revisions {
		if shard, ok := shardOf(v.Topology, group); ok {
			sum := b.sum(ctx, shard, revision)
			r.Listed.Count, r.Listed.Sum = r.Listed.Count+sum.Count, r.Listed.Sum+sum.Sum
		} else if group != v.Root.Group {
			r.Led.Count, r.Led.Sum = r.Led.Count+1, r.Led.Sum+int64(group&health.IDMask)
			if !q.Groups {
				delete(r.Revisions, group)
			}
		}
	}
	return r, nil
}

// sum leaves a shard asleep unless it has changed. If it cannot be read, the result matches nothing.
func (b *Backup) sum(ctx context.Context, shard topology.Shard, revision uint64) health.Checksum {
	if last, ok := b.sums.Load(shard.Group); ok && last.(shardSum).revision == revision {
		return last.(shardSum).Checksum
	}
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	count, sum, err := b.Directory().Sum(ctx, shard, health.IDMask)
	if err != nil {
		return health.Checksum{Sum: -1}
	}
	b.sums.Store(shard.Group, shardSum{health.Checksum{Count: count, Sum: sum}, revision})
	return health.Checksum{Count: count, Sum: sum}
}

func (b *Backup) reports(ctx context.Context, t *topology.Topology, q inquiry) map[string]report {
	q.From, q.Version = b.Self.Name, t.Version
	if s := b.saving.Load(); s != nil {
		q.Requests, q.Covered = s.Requests(), s.covered.Load()
	}
	reports, _ := askAll(ctx, b, callReport, q, reportPatience)
	maps.DeleteFunc(reports, func(_ string, r report) bool { return r.Archive != t.Backup.Archive })
	return reports
}

// unaware counts the databases of the nodes that have missed a request to verify or drill. The next inquiry tells them.
func (b *Backup) unaware(reports map[string]report) (databases int) {
	var latest saver.Requests
	for _, r := range reports {
		latest = latest.With(r.Requests)
	}
	if s := b.saving.Load(); s != nil {
		s.Join(latest)
	}
	for _, r := range reports {
		if r.Requests.With(latest) != r.Requests {
			databases += int(r.Led.Count)
		}
	}
	return databases
}

// Status has every node look at the archive, and wakes no tenant's database. The node must be a member.
func (b *Backup) Status(ctx context.Context) Status {
	s := b.status(ctx, inquiry{})
	if s.State == saver.OK {
		b.saveCoverage(ctx, s, env.Patience)
	} else if !s.Stalled {
		b.saveCoverage(ctx, s, coverPatience)
	}
	return s
}

func (b *Backup) status(ctx context.Context, q inquiry) Status {
	t := b.View().Topology
	s := Status{State: saver.Off, Problems: []saver.Problem{}}
	if t.Backup.Archive == "" {
		return s
	}
	at, _ := store.Parse(t.Backup.Archive)
	bucket, _ := at.Split()
	s.State, s.URL, s.Archive = saver.OK, bucket.String(), t.Backup.Archive
	s.Keep = model.Duration(t.Backup.Keep).String()
	if t.Backup.Conflict != "" {
		s.State, s.Stalled = saver.Conflict, true
		s.Problems = append(s.Problems, saver.Problem{State: s.State, Message: "the archive is not this cluster's alone, says " + t.Backup.Conflict})
		return s
	}

	var unaccounted []directory.Entry
	asked, reports := time.Now(), b.reports(ctx, t, q)
	s.skew = byMostClocks(asked, reports).Sub(asked)
	if !accounts(t, reports) {
		if reports, unaccounted = b.accountForEach(ctx, t, q); len(unaccounted) > 0 {
			s.Behind += len(unaccounted)
			s.Problems = append(s.Problems, saver.Problem{State: saver.Unknown, Message: fmt.Sprintf(
				"no node answers for %d of the databases, such as %s", len(unaccounted), unaccounted[0].Name)})
		}
	}
	if t.Allows(format.Fifth) {
		s.coverage = coverageOf(t, asked.Add(s.skew), reports, unaccounted)
	}
	s.Unverified, s.partial = b.unaware(reports), len(reports) < len(t.Members())
	for _, node := range slices.Sorted(maps.Keys(reports)) {
		r := reports[node]
		s.Lag = max(s.Lag, math.Ceil(r.Lag.Seconds()*1000)/1000)
		s.Behind, s.Gaps, s.Bytes = s.Behind+r.Behind, s.Gaps+r.Gaps, s.Bytes+r.Bytes
		s.covered = max(s.covered, r.Covered)
		s.Drills, s.reserved = s.Drills+r.Drills, s.reserved || r.Reserved
		s.Unverified, s.Stalled = s.Unverified+r.Unverified, s.Stalled || r.Stalled
		for _, p := range r.Problems {
			s.Problems = append(s.Problems, saver.Problem{State: p.State, Message: node + ": " + p.Message})
		}
	}
	slices.SortStableFunc(s.Problems, func(a, b saver.Problem) int { return b.State.Compare(a.State) })
	if s.Problems = s.Problems[:min(len(s.Problems), maxProblems)]; len(s.Problems) > 0 {
		s.State = s.Problems[0].State
	}
	return s
}

// Health is for the verdict on the cluster, which monitors and consoles ask for all day. So it goes by the nodes' last looks.
func (b *Backup) Health(ctx context.Context) health.Backup {
	return b.status(ctx, inquiry{Glance: true}).Health()
}

// Health returns its part in the verdict on the cluster.
func (s Status) Health() health.Backup {
	h := health.Backup{State: string(s.State), Lag: s.Lag, Behind: s.Behind, Gaps: s.Gaps, Bytes: s.Bytes}
	for _, p := range s.Problems {
		h.Problems = append(h.Problems, p.Message)
	}
	return h
}

// systems returns the databases that are saved as lists.
func systems(t *topology.Topology) []directory.Entry {
	all := []directory.Entry{{Name: topology.RootName, Group: t.Root.Group}}
	for i, s := range t.Shards {
		all = append(all, directory.Entry{Name: topology.ShardName(i), Group: s.Group})
	}
	return all
}

// dropLed leaves the databases that no report has.
func dropLed(all []directory.Entry, reports map[string]report) []directory.Entry {
	led := map[uint64]uint64{}
	for _, r := range reports {
		maps.Copy(led, r.Revisions)
		for _, group := range r.Ending {
			led[group] = 0
		}
	}
	return slices.DeleteFunc(all, func(e directory.Entry) bool {
		_, ok := led[e.Group]
		return ok
	})
}

// accounts reports whether the nodes lead exactly the databases that the directory lists.
func accounts(t *topology.Topology, reports map[string]report) bool {
	var rest health.Checksum
	for _, r := range reports {
		rest.Count, rest.Sum = rest.Count+r.Listed.Count-r.Led.Count, rest.Sum+r.Listed.Sum-r.Led.Sum
	}
	return rest == health.Checksum{} && len(dropLed(systems(t), reports)) == 0
}

// accountForEach names the databases that nobody saves. Nodes answer at different moments, so one that
// is handed over or deleted may seem to be among them, and they are looked at again.
func (b *Backup) accountForEach(ctx context.Context, t *topology.Topology, q inquiry) (map[string]report, []directory.Entry) {
	q.Groups = true
	reading, cancel := context.WithTimeout(ctx, reportPatience)
	defer cancel()
	lists, unread := make([][]directory.Entry, len(t.Shards)), make([]directory.Entry, len(t.Shards))
	work.Each(t.Shards, nodesAtOnce, func(i int, s topology.Shard) {
		var err error
		if lists[i], err = b.Directory().Locations(reading, s); err != nil {
			unread[i] = directory.Entry{Name: "those of " + topology.ShardName(i), Group: s.Group}
		}
	})
	unread = slices.DeleteFunc(unread, func(e directory.Entry) bool { return e.Name == "" })
	reports := b.reports(ctx, t, q)
	missing := dropLed(slices.Concat(append(lists, systems(t))...), reports)
	if len(missing) > 0 && len(unread) == 0 && work.Sleep(ctx, settleTime) {
		reports = b.reports(ctx, t, q)
		missing = b.stillListed(ctx, dropLed(missing, reports))
	}
	return reports, append(missing, unread...)
}

func (b *Backup) stillListed(ctx context.Context, entries []directory.Entry) []directory.Entry {
	ctx, cancel := context.WithTimeout(ctx, reportPatience)
	defer cancel()
	var names []string
	for _, e := range entries {
		if !topology.IsSystem(e.Name) {
			names = append(names, e.Name)
		}
	}
	now := b.Directory().GetMany(ctx, names)
	return slices.DeleteFunc(entries, func(e directory.Entry) bool {
		row, read := now[e.Name]
		return read && (row.Group != e.Group || row.State != directory.Live)
	})
}
