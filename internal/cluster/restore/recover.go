package restore

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/flotilla-db/flotilla/internal/backup"
	"github.com/flotilla-db/flotilla/internal/backup/store"
	"github.com/flotilla-db/flotilla/internal/cluster/directory"
	"github.com/flotilla-db/flotilla/internal/cluster/env"
	"github.com/flotilla-db/flotilla/internal/cluster/outcome"
	"github.com/flotilla-db/flotilla/internal/cluster/rpc"
	"github.com/flotilla-db/flotilla/internal/cluster/systemsql"
	"github.com/flotilla-db/flotilla/internal/cluster/tenants"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/cluster/work"
	"github.com/flotilla-db/flotilla/internal/database/feed"
	"github.com/flotilla-db/flotilla/internal/format"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// The states of a [Recovery].
const (
	Running = "running"
	// Complete: every database is as the archive last had it. Otherwise it is Incomplete.
	Complete, Incomplete = "complete", "incomplete"
)

// missing begins the problem of a database that was not made.
const missing = "missing: "

const endsEarly = "it ends before a gap, and may lack later writes"

// recoverAttempts outlasts an election, or a store that stumbles.
const recoverAttempts = 4

// A Recovery is the making of a cluster's databases from another's archive.
type Recovery struct {
	State   string    `json:"state"`
	From    string    `json:"from"`
	Started time.Time `json:"started"`
	LostAt  string    `json:"lost_at,omitempty"`
	// Alive is when the archive last heard from its cluster, if that has beaten.
	Alive time.Time `json:"alive,omitzero"`
	// Whole is the time before which every acknowledged write is known to be in the archive, if that says.
	Whole time.Time `json:"whole,omitzero"`
	Total int       `json:"total"`
	Done  int       `json:"done"`
	// Problems concern the whole. Databases is filled in at the end, in order of name.
	Problems  []string    `json:"problems"`
	Databases []Recovered `json:"databases"`
}

// Recovered is one database's outcome.
type Recovered struct {
	Name string `json:"name"`
	// Mark is its state, if this run has made it.
	*backup.Mark
	// Problem is empty if it is as the archive last had it, by this run or an earlier one.
	Problem string `json:"problem,omitempty"`
	// NeedsTokens says that its tokens had ended after the time that is recovered, as by its deletion.
	NeedsTokens bool `json:"needs_tokens,omitempty"`
}

// A recovery is one run. See repeat.go for what it leaves for the next.
type recovery struct {
	*Backup
	from   *reader
	at     backup.At
	listed time.Time // since when the view of the packs may date
	parts  map[string]json.RawMessage
	// later has the migrations as they were saved since.
	later   []json.RawMessage
	census  *backup.Census
	results []Recovered
	// knowsRestrictions is false if it is not known which tokens were revoked, and which migrations withdrawn or held.
	knowsRestrictions bool
	erasedElsewhere   []string
	sequels           []sequel
	// outdated says that the cluster has left the archive.
	outdated bool
	request  Request
	record   *backup.Record
	// lostAt is zero unless the operator has given a time. All writes before needed must be in the archive.
	lostAt, needed time.Time

	mu sync.Mutex
	Recovery
}

// progress is nil for a nil recovery.
func (r *recovery) progress() *Recovery {
	if r == nil {
		return nil
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	return new(r.Recovery)
}

func (r *recovery) update(change func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	change()
}

func (r *recovery) note(format string, args ...any) {
	r.update(func() { r.Problems = append(slices.Clip(r.Problems), fmt.Sprintf(format, args...)) })
}

// Recovery returns the last one that any node has begun since it started.
func (b *Backup) Recovery(ctx context.Context) (last *Recovery, _ error) {
	if err := b.Check(); err != nil {
		return nil, err
	}
	answers, failures := askAll(ctx, b, callRecovery, rpc.None{}, env.Patience)
	for _, r := range answers {
		if r != nil && (last == nil || r.Started.After(last.Started)) {
			last = r
		}
	}
	if last == nil && len(failures) > 0 {
		return nil, fmt.Errorf("%w: not all nodes answer", outcome.ErrNotApplied)
	} else if last == nil {
		return nil, fmt.Errorf("%w: no running node has begun a recovery; if one was under way, ask for it again, "+
			"and it will resume", outcome.ErrRefused)
	}
	return last, nil
}

// Recover begins to make every database that an archive has and whose name is free, with its limit and
// its tokens, and then installs the migrations. It writes nothing to the archive. While the same recovery
// is running, it returns that.
func (b *Backup) Recover(ctx context.Context, q Request) (*Recovery, error) {
	if err := b.Check(); err != nil {
		return nil, err
	}
	at, lostAt, err := q.times()
	if err != nil {
		return nil, err
	}
	location, err := store.Parse(q.From)
	if err != nil {
		return nil, refusal(err)
	}
	a, err := backup.Find(ctx, location, b.o.Secret, b.View().Backup.Archive)
	if err != nil {
		return nil, refusal(err)
	}
	r := &recovery{Backup: b, from: &reader{a.Catalog(), a.Packs(nil)}, at: at, Recovery: Recovery{
		State: Running, From: a.Location().String(), Started: time.Now().UTC(), LostAt: q.LostAt, Problems: []string{},
	}}
	r.lostAt, r.request = lostAt, q
	previous := b.recovery.Load()
	switch last, _ := b.Recovery(ctx); {
	case last == nil:
	case last.State == Running && last.From != r.From:
		return nil, fmt.Errorf("%w: a recovery from %s is running", outcome.ErrRefused, last.From)
	case last.State == Running && last.LostAt != q.LostAt:
		return nil, fmt.Errorf("%w: a recovery with another --lost-at is running; repeat this once it has ended", outcome.ErrRefused)
	case last.State == Running:
		return last, r.checkMoment(b.View().Topology)
	}
	lists, err := r.prepare(ctx)
	if err != nil {
		return nil, err
	}
	if !b.recovery.CompareAndSwap(previous, r) {
		return b.recovery.Load().progress(), nil
	}
	b.recoveries <- func(ctx context.Context) { r.run(ctx, lists) }
	return r.progress(), nil
}

// prepare installs what must be in force before any database is: holds, withdrawals and revocations.
func (r *recovery) prepare(ctx context.Context) ([]*backup.List, error) {
	record, err := r.awaitRecord(ctx, r.at.Time)
	if r.record, r.listed = record, time.Now(); err != nil {
		return nil, unreadable(err)
	}
	lists, err := r.from.Lists(ctx, r.at.Time)
	if errors.Is(err, backup.ErrDamaged) {
		r.note("a list is unreadable, so a database that was never saved may be missing unnoticed: %v", err)
	} else if err != nil {
		return nil, unreadable(err)
	}
	if len(lists) == 0 && err == nil {
		return nil, fmt.Errorf("%w: nothing had been saved by then in %s, which was started at %s", outcome.ErrRefused,
			r.From, r.from.Started.Format(time.RFC3339))
	}
	latest := lists
	if !r.at.Latest() {
		if latest, err = r.from.Lists(ctx, time.Time{}); unlessDamaged(err) != nil {
			return nil, unreadable(err)
		}
	}
	if err := r.begin(ctx, latest); err != nil {
		return nil, err
	}
	if err := r.checkEnding(ctx, lists, latest); err != nil {
		return nil, unreadable(err)
	}
	err = r.installRevocations(ctx, latest)
	r.checkSequels()
	if r.parts = rootParts(lists); r.parts == nil {
		r.note("the list of migrations and holds is lost; hold and migrate again, and repeat any `feed on --all`")
	}
	if err == nil {
		err = cmp.Or(r.o.Migrations.InstallRestrictions(ctx, r.parts[migrationsPart], r.later...), r.installFeed(ctx))
	}
	if i := slices.IndexFunc(lists, func(l *backup.List) bool { return l.Parts != nil }); err == nil && i >= 0 && lists[i].Doubted != nil {
		r.note("the nodes' clocks and the store's times disagree, so the last migrations before that time may be missing, " +
			"and later holds are taken too; check both with `flotilla migrate`")
		if later := lists[i].Doubted.Parts[migrationsPart]; later != nil {
			err = r.o.Migrations.InstallRestrictions(ctx, later, r.later...)
		}
	}
	return lists, err
}

// begin makes the first changes to the cluster. That must have the old one's version, whose formats its files may have.
func (r *recovery) begin(ctx context.Context, latest []*backup.List) error {
	var old savedCluster
	if json.Unmarshal(rootParts(latest)[clusterPart], &old); r.record.Kept {
		old.Version = max(old.Version, format.Fifth)
	} else if r.record.Beat.Count > 0 || rootParts(latest)[feedPart] != nil {
		old.Version = max(old.Version, format.Fourth)
	}
	if !r.View().Allows(old.Version) {
		return fmt.Errorf("%w: the archive is of a cluster at version %d, and this one's is lower; run `flotilla cluster upgrade`",
			outcome.ErrRefused, old.Version)
	}
	err := r.Amend(ctx, func(t *topology.Topology) error {
		t.Backup.Keep = cmp.Or(t.Backup.Keep, old.Keep)
		return r.recordMoment(t)
	})
	if err != nil {
		return err
	}
	return r.doubtUsage(ctx)
}

// installFeed takes over the setting of the change feed for all databases, unless this cluster has been given one.
func (r *recovery) installFeed(ctx context.Context) error {
	var saved feed.Setting
	switch part := r.parts[feedPart]; {
	case part == nil:
		return nil
	case json.Unmarshal(part, &saved) != nil:
		r.note("the change feed's setting for all databases was not taken over; repeat `feed on --all`")
		return nil
	}
	err := r.Amend(ctx, func(t *topology.Topology) error {
		if t.Feed.Edition == 0 {
			t.Feed = saved
		}
		return nil
	})
	if err != nil {
		return err
	}
	return systemsql.Harmless(r.Spread(ctx, r.upNodes()))
}

// doubtUsage has reports say that they lack the old cluster's counts, which no archive has.
func (r *recovery) doubtUsage(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, env.Patience)
	defer cancel()
	return r.Directory().DoubtUsage(ctx, directory.DayOf(r.Wall()))
}

func (r *recovery) moment() topology.Recovered {
	_, archive := r.from.Location().Split()
	m := topology.Recovered{Archive: archive}
	if !r.at.Latest() {
		m.At = r.at.Time.UTC().Format(time.RFC3339Nano)
	}
	return m
}

// checkMoment refuses to resume with another time. What the first run has made would pass for that time's.
func (r *recovery) checkMoment(t *topology.Topology) error {
	if first, now := t.Recovered, r.moment(); first.Archive == now.Archive && first.At != now.At {
		return fmt.Errorf("%w: this cluster has begun to recover that archive at %s; ask for the same to resume, "+
			"or start an empty cluster for another time", outcome.ErrRefused, cmp.Or(first.At, "its latest state"))
	}
	return nil
}

func (r *recovery) recordMoment(t *topology.Topology) error {
	err := r.checkMoment(t)
	if err == nil {
		t.Recovered = r.moment()
	}
	return err
}

func rootParts(lists []*backup.List) map[string]json.RawMessage {
	for _, l := range lists {
		if l.Parts != nil {
			return l.Parts
		}
	}
	return nil
}

func (r *recovery) run(ctx context.Context, lists []*backup.List) {
	r.Log.Info("recovering from a backup", "from", r.From)
	err := r.recoverAll(ctx, lists)
	if err == nil {
		err = r.checkTimeOfLoss(ctx)
	}
	if err == nil {
		err = r.noteWhole(ctx)
	}
	if err != nil {
		r.note("it has stopped, and resumes if it is repeated: %v", err)
	}
	r.update(func() {
		r.State, r.Databases = Complete, r.results
		if len(r.Problems) > 0 || slices.ContainsFunc(r.results, func(db Recovered) bool { return db.Problem != "" }) {
			r.State = Incomplete
		}
	})
	r.Log.Info("the recovery has ended", "state", r.State, "databases", len(r.results))
}

// noteWhole lets the readers of feeds take a name that has no database for deleted.
func (r *recovery) noteWhole(ctx context.Context) error {
	isMissing := func(db Recovered) bool { return strings.HasPrefix(db.Problem, missing) }
	if len(r.progress().Problems) > 0 || slices.ContainsFunc(r.results, isMissing) || !r.View().Allows(format.Fifth) {
		return nil
	}
	return r.Amend(ctx, func(t *topology.Topology) error {
		if t.Recovered == r.moment() {
			t.Recovered.Whole = true
		}
		return nil
	})
}

func (r *recovery) recoverAll(ctx context.Context, lists []*backup.List) error {
	view, err := r.from.packs.View(ctx, r.listed)
	if err == nil {
		r.census, err = r.from.Census(ctx, lists, r.at.Time, view)
	}
	for _, s := range r.sequels {
		if err == nil {
			err = r.heedErasures(ctx, s)
		}
	}
	if err != nil {
		return err
	}
	if r.census.Nameless > 0 {
		r.note("the names of %d databases are lost; `flotilla backup export` gets each, given its name", r.census.Nameless)
	}
	r.update(func() { r.Total = len(r.census.Names) })
	r.results = make([]Recovered, len(r.census.Names))
	work.Each(r.census.Names, maxRestores, func(i int, name string) {
		for attempt := 1; ; attempt++ {
			var err error
			if r.results[i], err = r.recoverOne(ctx, name); err != nil {
				r.results[i] = Recovered{Name: name, Problem: missing + err.Error()}
			}
			passing := errors.Is(err, outcome.ErrNotApplied) || errors.Is(err, outcome.ErrUnknown) ||
				errors.Is(err, outcome.ErrExists)
			if !passing || attempt == recoverAttempts || !work.Sleep(ctx, time.Duration(attempt)*time.Second) {
				break
			}
		}
		r.update(func() { r.Done++ })
	})
	if err := r.noteSurplus(ctx); err != nil || r.parts == nil || !r.knowsRestrictions {
		return err
	}
	// Only now, or one that was on trial would find no database to try, and be released.
	return r.o.Migrations.InstallMigrations(ctx, r.parts[migrationsPart], r.later...)
}

func (r *recovery) recoverOne(ctx context.Context, name string) (result Recovered, err error) {
	defer sqlite.Contain(&err)
	result.Name = name
	holding, err := r.census.Holding(ctx, name)
	switch {
	case err != nil:
		return result, unreadable(err)
	case len(holding.Lives) == 0:
		return result, holding.Gap
	case holding.Gap != nil:
		result.Problem = fmt.Sprintf("%s: %v", endsEarly, holding.Gap.Cause)
	default:
		if why := cmp.Or(r.lacks(holding.Lives[0]), r.lacksEnd(holding)); why != nil {
			result.Problem = why.Error()
		}
	}
	settings, err := r.latestSettings(ctx, holding.Lives)
	if errors.Is(err, backup.ErrDamaged) {
		result.Problem = "its settings are lost, so it needs new tokens and its limit"
	} else if err == errMissed {
		result.Problem = cmp.Or(result.Problem, err.Error())
	} else if err != nil {
		return result, unreadable(err)
	}
	if result.NeedsTokens = err == nil && settings.NotBefore == 0; !r.knowsRestrictions {
		settings.NotBefore = 0
	}
	l := holding.Lives[0]
	from := provenance{
		Archive: r.moment().Archive, Group: l.Group, Newest: l.Newest().Index, Settled: l.Passes(r.at),
		Access: access{settings.NotBefore, settings.MaxSize, settings.Suspension},
	}
	switch e, err := r.entry(ctx, name); {
	case err != nil:
		return result, err
	case taken(e):
		problem, err := r.compare(ctx, e, l, from)
		return Recovered{Name: name, Problem: cmp.Or(problem, result.Problem), NeedsTokens: result.NeedsTokens}, err
	case e.NotBefore > 0:
		if erased, err := r.erasedHere(ctx, name); erased || err != nil {
			return Recovered{Name: name, Problem: "not made, since it has been erased in this cluster"}, err
		}
		if e.NotBefore >= settings.NotBefore && settings.NotBefore != 0 {
			result.Problem = cmp.Or(result.Problem, "it needs new tokens, since the name has been used in this cluster")
		}
	}
	err = r.withFile(ctx, func(f *scratch) error {
		reached, err := r.rebuild(ctx, l.Database, f, &result)
		if err == nil {
			err = r.checkLedger(f, &result)
		}
		if err != nil {
			return err
		}
		result.Mark, from.Reached, from.Problem = new(l.Mark(reached)), reached.Index, result.Problem
		f.pastUnknown = !holding.PastKnown
		return r.create(ctx, tenants.Ref{Name: name}, f, settings, func(ctx context.Context, group uint64) error {
			text, _ := json.Marshal(from) // it holds nothing that can fail
			return r.Directory().RecordSource(ctx, name, group, string(text))
		})
	})
	return result, err
}

// rebuild settles for the last state before a gap, and says so.
func (r *recovery) rebuild(ctx context.Context, db backup.Database, f *scratch, result *Recovered) (backup.Point, error) {
	reached, gap, err := r.from.packs.RestoreNearest(ctx, db, r.at, r.listed, f)
	if gap != nil {
		if result.Problem = endsEarly; gap.Cause != nil {
			result.Problem += ": " + gap.Cause.Error()
		}
	}
	return reached, unreadable(err)
}

// checkLedger names the migrations that had run by the recovery's time, though the list of that time lacks them.
func (r *recovery) checkLedger(f *scratch, result *Recovered) error {
	if bytes.Equal(r.parts[migrationsPart], r.later[0]) {
		return nil
	}
	late, err := r.o.Migrations.SavedLate(f.Temp, r.parts[migrationsPart], r.later[0])
	if len(late) > 0 {
		result.Problem = cmp.Or(result.Problem, fmt.Sprintf("it has %s, which the cluster had not saved by then; "+
			"run `flotilla migrate` with your folder, or other databases will lack that", strings.Join(late, ", ")))
	}
	return err
}
