package restore

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/flotilla-db/flotilla/internal/auth"
	"github.com/flotilla-db/flotilla/internal/backup"
	"github.com/flotilla-db/flotilla/internal/backup/store"
	"github.com/flotilla-db/flotilla/internal/cluster/env"
	"github.com/flotilla-db/flotilla/internal/cluster/outcome"
	"github.com/flotilla-db/flotilla/internal/cluster/rpc"
	"github.com/flotilla-db/flotilla/internal/cluster/systemsql"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/cluster/work"
	"github.com/flotilla-db/flotilla/internal/multiraft"
)

// The states of a [Recovery].
const (
	Running = "running"
	// Complete: every database is as the archive last had it. Otherwise it is Incomplete.
	Complete, Incomplete = "complete", "incomplete"
)

const endsEarly = "it ends before a gap, and may lack later writes"

// recoverAttempts outlasts an election, or a store that stumbles.
const recoverAttempts = 4

// A Recovery is the making of a cluster's databases from another's archive.
type Recovery struct {
	State   string    `json:"state"`
	From    string    `json:"from"`
	Started time.Time `json:"started"`
	Total   int       `json:"total"`
	Done    int       `json:"done"`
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
}

// A recovery keeps only its time for a repeat: a database is done once its name is taken.
type recovery struct {
	*Backup
	from    *reader
	at      backup.At
	listed  time.Time // since when the view of the packs may date
	parts   map[string]json.RawMessage
	results []Recovered
	// keepsTokens is false if it is not known which were revoked.
	keepsTokens bool
	// earlier has the gaps that the last run has met, by name. A repeat must not look more complete.
	earlier map[string]string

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
func (b *Backup) Recover(ctx context.Context, from, atText string) (*Recovery, error) {
	if err := b.Check(); err != nil {
		return nil, err
	}
	at, err := parseAt(atText)
	if err == nil && at.Bookmark.Group != 0 {
		err = fmt.Errorf("%w at: a bookmark is one database's; give a time", outcome.ErrInvalid)
	}
	if err != nil {
		return nil, err
	}
	location, err := store.Parse(from)
	if err != nil {
		return nil, refusal(err)
	}
	a, err := backup.Find(ctx, location, b.o.Secret, b.View().Backup.Archive)
	if err != nil {
		return nil, refusal(err)
	}
	r := &recovery{Backup: b, from: &reader{a, a.Packs(nil)}, at: at, listed: time.Now(), Recovery: Recovery{
		State: Running, From: a.Location().String(), Started: time.Now().UTC(), Problems: []string{},
	}}
	previous := b.recovery.Load()
	switch last, _ := b.Recovery(ctx); {
	case last == nil:
	case last.State == Running && last.From != r.From:
		return nil, fmt.Errorf("%w: a recovery from %s is running", outcome.ErrRefused, last.From)
	case last.State == Running:
		return last, r.checkMoment(b.View().Topology)
	case last.From == r.From:
		r.earlier = map[string]string{}
		for _, db := range last.Databases {
			if strings.HasPrefix(db.Problem, endsEarly) {
				r.earlier[db.Name] = db.Problem
			}
		}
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

// prepare installs what must be in force before any database is: holds and revocations.
func (r *recovery) prepare(ctx context.Context) ([]*backup.List, error) {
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
	if err := r.Amend(ctx, r.recordMoment); err != nil {
		return nil, err
	}
	if r.parts = rootParts(lists); r.parts == nil {
		r.note("the list of migrations and holds is lost; hold and migrate again")
	} else if err := r.o.Migrations.InstallHolds(ctx, r.parts[migrationsPart]); err != nil {
		return nil, err
	}
	return lists, r.installRevocations(ctx, lists)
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

// installRevocations takes the latest, even for an earlier time, so that no token comes back to life.
func (r *recovery) installRevocations(ctx context.Context, lists []*backup.List) (err error) {
	if !r.at.Latest() {
		if lists, err = r.from.Lists(ctx, time.Time{}); err != nil && !errors.Is(err, backup.ErrDamaged) {
			return unreadable(err)
		}
	}
	var revoked auth.Revoked
	if json.Unmarshal(rootParts(lists)[revokedPart], &revoked) != nil {
		r.note("the list of revoked tokens is lost, so every database needs new tokens; revoke any admin token again")
		return nil
	}
	err = r.Amend(ctx, func(t *topology.Topology) error {
		t.Revoked = t.Revoked.Union(revoked)
		return nil
	})
	if err == nil {
		err = systemsql.Harmless(r.Spread(ctx, r.upNodes()))
	}
	r.keepsTokens = true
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
	if err := r.recoverAll(ctx, lists); err != nil {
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

func (r *recovery) recoverAll(ctx context.Context, lists []*backup.List) error {
	databases, nameless, err := r.from.Census(ctx, lists, r.at.Time)
	if err != nil {
		return err
	}
	if nameless > 0 {
		r.note("the names of %d databases are lost; `flotilla backup export` gets each, given its name", nameless)
	}
	r.update(func() { r.Total = len(databases) })
	r.results = make([]Recovered, len(databases))
	work.Each(databases, maxRestores, func(i int, db backup.Database) {
		for attempt := 1; ; attempt++ {
			var err error
			if r.results[i], err = r.recoverOne(ctx, db); err != nil {
				r.results[i] = Recovered{Name: db.Name, Problem: "missing: " + err.Error()}
			}
			passing := errors.Is(err, outcome.ErrNotApplied) || errors.Is(err, outcome.ErrUnknown) ||
				errors.Is(err, outcome.ErrExists)
			if !passing || attempt == recoverAttempts || !work.Sleep(ctx, time.Duration(attempt)*time.Second) {
				break
			}
		}
		r.update(func() { r.Done++ })
	})
	if r.parts == nil {
		return ctx.Err()
	}
	// Only now, or one that was on trial would find no database to try, and be released.
	return r.o.Migrations.InstallMigrations(ctx, r.parts[migrationsPart])
}

func (r *recovery) recoverOne(ctx context.Context, db backup.Database) (result Recovered, _ error) {
	result.Name = db.Name
	h, later, err := r.holder(ctx, db)
	if gap, ok := errors.AsType[*backup.Gap](err); ok {
		// Before a rescue it was at least the same database.
		if next, failed := r.from.settings(ctx, later[0]); failed == nil && next.Origin.Group == h.Group {
			result.Problem, err = fmt.Sprintf("%s: %v", endsEarly, gap.Cause), nil
		}
	}
	if err != nil {
		return result, unreadable(err)
	}
	settings, err := r.latestSettings(ctx, h, later)
	if errors.Is(err, backup.ErrDamaged) {
		result.Problem = "its settings are lost, so it needs new tokens and its limit"
	} else if err != nil {
		return result, unreadable(err)
	}
	if !r.keepsTokens {
		settings.NotBefore = 0
	}
	reading, cancel := context.WithTimeout(ctx, env.Patience)
	defer cancel()
	switch e, err := r.Directory().Get(reading, db.Name); {
	case err != nil:
		return result, err
	case taken(e) && e.NotBefore != settings.NotBefore && settings.NotBefore != 0:
		// Only a recovery gives a database the epoch that another has had.
		result.Problem = "left alone: the name is taken by another database, or by one whose tokens were revoked since"
		return result, nil
	case taken(e):
		if result.Problem = cmp.Or(result.Problem, r.earlier[db.Name]); result.Problem == "" && h.Lacks(r.at) != nil {
			result.Problem = endsEarly
		}
		return result, nil
	case e.NotBefore >= settings.NotBefore && settings.NotBefore != 0:
		result.Problem = "it needs new tokens, since the name has been used in this cluster"
	}
	err = r.withFile(ctx, func(f *scratch) error { return r.rebuild(ctx, h.Database, f, settings, &result) })
	return result, err
}

// holder returns the database that had a listed one's name at the recovery's time, and those that have had it
// since, also with the gap of [backup.Holder]. A list is saved later than what it tells of.
func (r *recovery) holder(ctx context.Context, db backup.Database) (_ *backup.History, later []*backup.History, _ error) {
	view, err := r.from.packs.View(ctx, r.listed)
	if err != nil {
		return nil, nil, err
	}
	if !r.at.Latest() {
		all, err := r.from.Histories(ctx, db.Name, view)
		if err != nil {
			return nil, nil, err
		}
		if listed := slices.IndexFunc(all, func(h *backup.History) bool { return h.Group == db.Group }); listed >= 0 {
			i, err := backup.Holder(all[listed:], r.at)
			return all[listed+i], all[listed+i+1:], err
		}
	}
	h, err := r.from.History(ctx, db, view)
	return h, nil, err
}

// latestSettings follows a database through its rescues. Each makes a new group, and revocations go on there.
func (r *recovery) latestSettings(ctx context.Context, h *backup.History, later []*backup.History) (
	multiraft.Settings, error) {
	for _, next := range later {
		settings, err := r.from.settings(ctx, next)
		if err != nil {
			return multiraft.Settings{}, err
		} else if settings.Origin.Group == 0 { // another database has taken the name
			break
		} else if settings.Origin.Group != h.Group { // the group between them was never saved
			return multiraft.Settings{}, backup.ErrDamaged
		}
		h = next
	}
	return r.from.settings(ctx, h)
}

// rebuild settles for the last state before a gap, and says so.
func (r *recovery) rebuild(ctx context.Context, db backup.Database, f *scratch, settings multiraft.Settings,
	result *Recovered) error {
	reached, err := r.from.packs.Restore(ctx, db, r.at, r.listed, f)
	for gap, ok := errors.AsType[*backup.Gap](err); ok && gap.Before != nil; gap, ok = errors.AsType[*backup.Gap](err) {
		result.Problem = endsEarly
		if gap.Cause != nil {
			result.Problem += ": " + gap.Cause.Error()
		}
		before, _ := backup.ParseAt(gap.Before.Bookmark)
		reached, err = r.from.packs.Restore(ctx, db, before, r.listed, f)
	}
	if err != nil {
		return unreadable(err)
	}
	result.Mark = new(db.Mark(reached))
	return r.create(ctx, db.Name, f, settings)
}
