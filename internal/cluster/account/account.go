// Package account finds the condition of every database that the directory lists, and wakes none.
//
// It takes up to three steps, and a cluster at rest only the first:
//
//  1. For each shard of the directory, a checksum of the databases that it lists is compared with
//     the nodes' tallies. If they agree, the leaders' counts are the truth.
//  2. Otherwise the shard's databases are listed, and judged one by one by all their replicas. Only the
//     cells that have anything of the shard are asked.
//  3. Nodes answer at different moments, so a handover or a deletion can look like trouble. If few
//     databases are in trouble, they are looked at again.
package account

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/flotilla-db/flotilla/internal/cluster/directory"
	"github.com/flotilla-db/flotilla/internal/cluster/health"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
)

const (
	// readTimeout is how long a shard has to answer before it counts as unreadable.
	readTimeout = 3 * time.Second
	// checksumLasts is how long a shard that has not changed is left asleep.
	checksumLasts = time.Minute
	// settleTime outlasts a handover. More than maxSuspects in trouble are no coincidence.
	settleTime, maxSuspects = 100 * time.Millisecond, 512
	shardsAtOnce            = 32
	// A shard of more than maxListed databases is not listed just because some are electing leaders.
	maxListed = 2048
)

// Directory is what an Accountant needs of a *directory.Directory.
type Directory interface {
	Sum(ctx context.Context, s topology.Shard, mask int64) (count, sum int64, err error)
	Locations(ctx context.Context, s topology.Shard) ([]directory.Entry, error)
	GetMany(ctx context.Context, names []string) map[string]directory.Entry
}

// Answers are by node. Nodes that did not answer are left out.
type Answers map[string]*Answer

// Accountant is safe for concurrent use.
type Accountant struct {
	directory Directory
	ask       func(context.Context, Question) Answers

	mu        sync.Mutex
	checksums map[uint64]checksum // by the shard's group
}

// checksum is a shard's, as of an index of its log.
type checksum struct {
	health.Checksum
	applied uint64
	readAt  time.Time
}

// New returns an accountant that puts its questions to all nodes through ask.
func New(d Directory, ask func(context.Context, Question) Answers) *Accountant {
	return &Accountant{directory: d, ask: ask, checksums: map[uint64]checksum{}}
}

// Result is the account of a cluster.
type Result struct {
	Counts  health.Counts   // of tenants' databases
	Systems []health.System // the root, and then the shards
	// Judged are the tenants' databases that were judged one by one, in order of name.
	Judged []*Database
	// Hidden estimates the databases that are missing from Counts, if the account is not Complete.
	Hidden int
	// Changes is different after any change of the root or the directory, or zero if that is unknown.
	Changes uint64
}

// Complete reports whether all of the directory was read. If not, databases without a replica in
// reach are missing.
func (r Result) Complete() bool {
	return !slices.ContainsFunc(r.Systems, func(s health.System) bool { return s.Unread != "" })
}

// Database is one database's part of a Result.
type Database struct {
	directory.Entry
	Condition health.Condition

	moving, deleted bool
	applied         uint64
	holders         []string // the nodes that have a replica, or by some replica's word should
}

// Count accounts for all databases, given the nodes' answers to a Question for their Tally.
func (a *Accountant) Count(ctx context.Context, t *topology.Topology, tallies Answers) Result {
	return a.take(ctx, t, tallies, false)
}

// Name is Count, but also puts every database that is in trouble in Judged.
func (a *Accountant) Name(ctx context.Context, t *topology.Topology, tallies Answers) Result {
	return a.take(ctx, t, tallies, true)
}

// shard is one shard's progress through the steps.
type shard struct {
	topology.Shard
	own    *Database
	tally  health.Tally
	agreed bool // the tally accounts for it
	count  int64
	listed []directory.Entry
	unread error
}

func (a *Accountant) take(ctx context.Context, t *topology.Topology, tallies Answers,
	names bool) (result Result) {
	systems := []*Database{system(topology.RootName, t.Root)}
	shards := make([]*shard, len(t.Shards))
	for i, s := range t.Shards {
		shards[i] = &shard{Shard: s, own: system(topology.ShardName(i), s.System)}
		systems = append(systems, shards[i].own)
	}
	// Each later question would wait again for a cell of which no node has answered.
	silent := slices.DeleteFunc(t.Cells(), func(cell int) bool {
		return slices.ContainsFunc(t.Cell(cell),
			func(n topology.Node) bool { return tallies[n.Name] != nil })
	})
	judge(t, systems, tallies)
	a.lookAgain(ctx, t, silent, systems)

	var g errgroup.Group
	g.SetLimit(shardsAtOnce)
	for _, s := range shards {
		g.Go(func() error { s.unread = a.read(ctx, s, tallies, names); return nil })
	}
	g.Wait()

	result.Systems = []health.System{{Name: systems[0].Name, Condition: systems[0].Condition}}
	for _, s := range shards {
		own := health.System{Name: s.own.Name, Condition: s.own.Condition}
		if s.unread != nil {
			own.Unread = s.unread.Error()
		}
		if result.Systems = append(result.Systems, own); s.agreed {
			result.Counts.Add(s.tally.Counts)
		}
	}
	result.Judged = a.judgeEach(ctx, t, silent, tallies, slices.DeleteFunc(slices.Clone(shards),
		func(s *shard) bool { return s.agreed }))
	for _, d := range result.Judged {
		result.Counts.Note(d.Condition, d.moving)
	}
	result.Hidden, result.Changes = a.hidden(t, tallies, shards, result.Judged), changes(systems)
	return result
}

func changes(systems []*Database) (sum uint64) {
	for _, d := range systems {
		if !d.led() {
			return 0
		}
		sum += d.Group + d.applied
	}
	return sum
}

// led reports whether applied is a leader's index. Only that shows that nothing has changed.
func (d *Database) led() bool { return d.Condition == health.Fine || d.Condition == health.OneZone }

func system(name string, s topology.System) *Database {
	return &Database{Entry: directory.Entry{Name: name, Group: s.Group, Nodes: s.Nodes}}
}

// read compares a shard with the tallies, and lists it unless that is enough.
func (a *Accountant) read(ctx context.Context, s *shard, tallies Answers, names bool) (err error) {
	if c := s.own.Condition; c == health.Lost || c == health.NoMajority {
		return errors.New("it has no majority") // and asking would only wait
	}
	for _, answer := range tallies {
		if tally := answer.Tallies[s.From]; tally != nil {
			s.tally.Add(*tally)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	listed, err := a.checksum(ctx, s)
	if err != nil {
		return err
	}
	s.count = listed.Count
	accounts := s.tally.Accounts(listed)
	if counts, ok := s.tally.Estimate(listed); ok && !accounts && listed.Count > maxListed {
		s.tally.Counts, accounts = counts, true
	}
	troubled := s.tally.Counts.In(health.AtRisk, health.Unavailable) > 0
	if s.agreed = accounts && !(names && troubled); !s.agreed {
		s.listed, err = a.directory.Locations(ctx, s.Shard)
	}
	return err
}

func (a *Accountant) checksum(ctx context.Context, s *shard) (_ health.Checksum, err error) {
	a.mu.Lock()
	c := a.checksums[s.Group]
	a.mu.Unlock()
	if s.own.led() && c.applied == s.own.applied && time.Since(c.readAt) < checksumLasts {
		return c.Checksum, nil
	}
	c = checksum{applied: s.own.applied, readAt: time.Now()}
	if c.Count, c.Sum, err = a.directory.Sum(ctx, s.Shard, health.IDMask); err == nil {
		a.mu.Lock()
		a.checksums[s.Group] = c
		a.mu.Unlock()
	}
	return c.Checksum, err
}

// judgeEach judges the databases of some shards. The directory was read before the nodes are asked,
// so a database that it lists has had its replicas made. For a shard that could not be read, the
// replicas in reach stand in.
func (a *Accountant) judgeEach(ctx context.Context, t *topology.Topology, silent []int, tallies Answers,
	shards []*shard) (databases []*Database) {
	if len(shards) == 0 {
		return nil
	}
	var q Question
	var unread []Span
	concerned := scope{t, map[int]bool{}}
	for _, s := range shards {
		concerned.addShard(s.Shard, tallies)
		if q.Spans = append(q.Spans, Span{s.From, s.To}); s.unread != nil {
			unread = append(unread, Span{s.From, s.To})
		}
		for _, e := range s.listed {
			databases = append(databases, &Database{Entry: e})
			concerned.add(e.Nodes...)
		}
	}
	q.Except = concerned.others(silent)
	answers := a.ask(ctx, q)
	databases = append(databases, heldIn(unread, answers)...)
	judge(t, databases, answers)
	a.lookAgain(ctx, t, silent, databases)
	databases = slices.DeleteFunc(databases, func(d *Database) bool { return d.deleted })
	slices.SortFunc(databases, func(a, b *Database) int { return cmp.Compare(a.Name, b.Name) })
	return databases
}

// heldIn returns the databases that have a replica among the answers, and a name in the spans.
func heldIn(spans []Span, answers Answers) []*Database {
	held := map[uint64]*Database{}
	for _, node := range slices.Sorted(maps.Keys(answers)) {
		for _, r := range answers[node].Replicas {
			hash := topology.Hash(r.Name)
			if !slices.ContainsFunc(spans, func(s Span) bool { return s.has(hash) }) {
				continue
			}
			if held[r.Group] == nil {
				held[r.Group] = &Database{Entry: directory.Entry{Name: r.Name, Group: r.Group}}
			}
			held[r.Group].Nodes = append(held[r.Group].Nodes, node)
		}
	}
	return slices.Collect(maps.Values(held))
}

func judge(t *topology.Topology, databases []*Database, answers Answers) {
	replicas := map[uint64][]health.Replica{}
	for node, answer := range answers {
		for _, r := range answer.Replicas {
			r.Node = node
			replicas[r.Group] = append(replicas[r.Group], r)
		}
	}
	silent := func(node string) bool {
		n := t.Node(node)
		return answers[node] == nil && (n == nil || n.State != topology.Removed)
	}
	for _, d := range databases {
		switch found := replicas[d.Group]; {
		case len(found) > 0:
			var best health.Replica
			d.Condition, best = health.Judge(found, t.Replicas)
			d.moving, d.deleted, d.applied = best.Moving, best.Deleted, best.Applied
			if !d.led() {
				d.holders = holdersOf(found)
			}
		case slices.ContainsFunc(d.Nodes, silent):
			d.Condition = health.NoMajority
		default:
			d.Condition = health.Lost
		}
	}
}

// lookAgain judges the databases that are in trouble a second time, if they are few.
func (a *Accountant) lookAgain(ctx context.Context, t *topology.Topology, silent []int,
	all []*Database) {
	var q Question
	var suspects []*Database
	for _, d := range all {
		if !d.led() && !d.deleted {
			suspects, q.Groups = append(suspects, d), append(q.Groups, d.Group)
		}
	}
	if len(suspects) == 0 || len(suspects) > maxSuspects {
		return
	}
	select {
	case <-time.After(settleTime):
	case <-ctx.Done():
		return
	}
	concerned := scope{t, map[int]bool{}}
	for _, d := range suspects {
		concerned.add(slices.Concat(d.Nodes, d.holders)...)
	}
	q.Except = concerned.others(silent)
	judge(t, suspects, a.ask(ctx, q))

	// One that has no majority left may have been deleted since the directory was read.
	var names []string
	suspects = slices.DeleteFunc(suspects, func(d *Database) bool {
		return d.State != directory.Live || d.Condition.State() != health.Unavailable
	})
	for _, d := range suspects {
		names = append(names, d.Name)
	}
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	entries := a.directory.GetMany(ctx, names)
	for _, d := range suspects {
		if e, ok := entries[d.Name]; ok && (e.State != directory.Live || e.Group != d.Group) {
			d.deleted = true
		}
	}
}
