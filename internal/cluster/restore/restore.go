// Package restore is backup as the cluster sees it: it runs each node's saver on the archive that the
// topology names, judges all their reports together, and makes databases from an archive.
//
// It stands on top of the control plane, like the migrations. Nothing in the cluster waits for it.
package restore

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/flotilla-db/flotilla/internal/auth"
	"github.com/flotilla-db/flotilla/internal/backup"
	"github.com/flotilla-db/flotilla/internal/backup/saver"
	"github.com/flotilla-db/flotilla/internal/backup/store"
	"github.com/flotilla-db/flotilla/internal/cluster/directory"
	"github.com/flotilla-db/flotilla/internal/cluster/members"
	"github.com/flotilla-db/flotilla/internal/cluster/remote"
	"github.com/flotilla-db/flotilla/internal/cluster/rpc"
	"github.com/flotilla-db/flotilla/internal/cluster/space"
	"github.com/flotilla-db/flotilla/internal/cluster/tenants"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/cluster/work"
	"github.com/flotilla-db/flotilla/internal/commit"
	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/disk/budget"
	"github.com/flotilla-db/flotilla/internal/format"
	"github.com/flotilla-db/flotilla/internal/multiraft"
)

const (
	callProbe    rpc.Method[string, rpc.None]            = "backup-probe"
	callReport   rpc.Method[inquiry, report]             = "backup-report"
	callVerify   rpc.Method[rpc.None, rpc.None]          = "backup-verify"
	callDrill    rpc.Method[rpc.None, rpc.None]          = "backup-drill"
	callTidy     rpc.Method[rpc.None, rpc.None]          = "backup-tidy"
	callFlush    rpc.Method[flush, rpc.None]             = "backup-flush"
	callRecovery rpc.Method[rpc.None, *Recovery]         = "backup-recovery"
	callMend     rpc.Method[hole, *backup.Object]        = "backup-mend"
	callProgress rpc.Method[rpc.None, []Progress]        = "backup-progress"
	callRelease  rpc.Method[retained, map[uint64]uint64] = "backup-releasable"
	callForget   rpc.Method[[]uint64, bool]              = "backup-forget"
	callSaveEnd  rpc.Method[uint64, rpc.None]            = "backup-end"
	// These must reach the group's leader.
	callSaved   rpc.Method[want, saved]       = "backup-saved"
	callOrder   rpc.Method[order, orderState] = "backup-restore"
	callApplied rpc.Method[uint64, uint64]    = "backup-applied"
)

const (
	// spoolShare is the part of a node's disk that packs may take while the store is away.
	spoolShare = 8
	// nodesAtOnce bounds the calls of one question to all nodes.
	nodesAtOnce = 64
	// maxRestores bounds the files that a node rebuilds at once; more queue.
	maxRestores = 8
)

// SpoolDir lies in a node's directory of temporary files, and is the only thing there that outlasts a restart.
const SpoolDir = "spool"

// Host is what backup needs of a *host.Host, beyond what all of the control plane does.
type Host interface {
	Committed() []multiraft.Committed
	SpareDisk() int64
	DiskBudget() *budget.Budget
	Seize(ctx context.Context, group uint64) (*multiraft.Proposer, error)
	Tap(*commit.Buffer)
	Retain(commit.Retention)
	Release(indexes map[uint64]uint64)
	LastState(ctx context.Context, group uint64) (multiraft.Committed, error)
	PinCommitted(ctx context.Context, group uint64) (multiraft.Pinned, error)
	ReadChanges(ctx context.Context, group, after uint64, most int) (*commit.Run, error)
}

// Migrations is what it needs of a *migrate.Migrator.
type Migrations interface {
	// Save returns the migrations and holds, for the methods that install them.
	Save(ctx context.Context) (json.RawMessage, error)
	InstallRestrictions(ctx context.Context, saved json.RawMessage, later ...json.RawMessage) error
	InstallMigrations(ctx context.Context, saved json.RawMessage, later ...json.RawMessage) error
	// Pending returns the migrations that a file would get under a name.
	Pending(ctx context.Context, name string, f *disk.Temp) ([]string, error)
	SavedLate(f *disk.Temp, saved, later json.RawMessage) ([]string, error)
	Inherit(ctx context.Context, source string, group uint64, f *disk.Temp) (pastUnknown bool, _ error)
	tenants.Migrations
	CatchUp(ctx context.Context, name string) error
	// These are for undoing a migration.
	UseBookmarks(func(context.Context, directory.Entry) (string, error))
	Before(ctx context.Context, name, migration string) (bookmark string, _ error)
	Restored(ctx context.Context, name string) error
}

// Options are the parts of a node that backup works through.
type Options struct {
	Members    *members.Members
	Groups     *remote.Groups
	Tenants    *tenants.Tenants
	Host       Host
	Shelf      Shelf
	Migrations Migrations
	Secret     *auth.Secret // nil on an insecure cluster
	// TempDir lies in DataDir, and is emptied at each start but for SpoolDir.
	DataDir, TempDir string
	// SyncFailed is told of each failed sync in SpoolDir.
	SyncFailed func(error)
}

// Backup is one node's part. It is safe for concurrent use.
type Backup struct {
	*members.Members
	o        Options
	space    *space.Space
	restores *work.Shares[int]

	changed work.Bell
	saving  atomic.Pointer[saving] // nil while backup is off
	sums    sync.Map               // the last shardSum of each shard that the node has led, by group
	reader  atomic.Pointer[reader]
	// admitted has the time since which this process may change each archive, by URL. See writer.go.
	admitted sync.Map

	downloads sync.Map // a set of *download
	tasks     sync.Map // each *task, by the ID of its order
	lastTasks sync.Map // the last *task of each group, until it ends

	recoveries chan func(context.Context) // to Run, which outlives the request
	recovery   atomic.Pointer[recovery]   // the last that this node began
}

// saving is a node's work on one archive.
type saving struct {
	*saver.Saver
	archive string
	covered atomic.Int64 // the Sent of the last coverage that is known to be saved, unless that is in doubt
}

// New must precede the start of the cluster's parts.
func New(o Options) *Backup {
	b := &Backup{
		Members: o.Members, o: o, space: space.New(o.Members.Env), restores: work.NewShares[int](maxRestores),
		changed: work.NewBell(), recoveries: make(chan func(context.Context), 1),
	}
	b.Subscribe(members.Events{Changed: func(_, _ *members.View) { b.changed.Ring() }})
	callProbe.Handle(b.Peers, b.probe)
	callAdmit.Handle(b.Peers, b.admitHere)
	callAdmitted.Handle(b.Peers, b.admittedHere)
	callLastSaved.Handle(b.Peers, peer{b}.lastSavedHere)
	callReport.Handle(b.Peers, b.report)
	callSaved.Handle(b.Peers, b.savedHere)
	callForget.Handle(b.Peers, b.forgetHere)
	callSaveEnd.Handle(b.Peers, b.saveEndHere)
	callMend.Handle(b.Peers, peer{b}.mendHere)
	callRelease.Handle(b.Peers, peer{b}.releasableHere)
	callOrder.Handle(b.Peers, b.orderHere)
	callApplied.Handle(b.Peers, b.appliedHere)
	callProgress.Handle(b.Peers, b.progressHere)
	o.Migrations.UseBookmarks(b.bookmark)
	for call, tell := range map[rpc.Method[rpc.None, rpc.None]]func(*saver.Saver){
		callVerify: (*saver.Saver).Verify, callDrill: (*saver.Saver).Drill, callTidy: (*saver.Saver).Tidy,
	} {
		call.Handle(b.Peers, b.withSaver(func(_ context.Context, s *saving) error {
			tell(s.Saver)
			return nil
		}))
	}
	callDoubt.Handle(b.Peers, b.withSaver(doubtHere))
	callFlush.Handle(b.Peers, peer{b}.flushHere)
	callVacate.Handle(b.Peers, b.withSaver(func(ctx context.Context, s *saving) error { return s.Vacate(ctx) }))
	callKey.Handle(b.Peers, peer{b}.keyHere)
	callRecovery.Handle(b.Peers, func(context.Context, rpc.None) (*Recovery, error) {
		return b.recovery.Load().progress(), nil
	})
	return b
}

func (b *Backup) withSaver(do func(context.Context, *saving) error) func(context.Context, rpc.None) (rpc.None, error) {
	return func(ctx context.Context, _ rpc.None) (none rpc.None, err error) {
		if s := b.saving.Load(); s != nil {
			err = do(ctx, s)
		}
		return none, err
	}
}

// Run saves the databases that this node leads, whenever backup is on, until ctx ends.
func (b *Backup) Run(ctx context.Context) {
	var wg sync.WaitGroup
	defer wg.Wait()
	wg.Go(func() {
		for {
			select {
			case run := <-b.recoveries:
				run(ctx)
			case <-ctx.Done():
				return
			}
		}
	})
	if b.Host.Stats().Copied {
		b.forgetPlaces()
	}
	for !b.Served() && b.changed.Wait(ctx, 100*time.Millisecond) {
	}
	for ctx.Err() == nil {
		pause := work.Forever
		if to := b.View().Backup; to.Archive != "" && to.Conflict == "" {
			err := b.save(ctx, to.Archive)
			if b.Upkeep.Note("starting the backup", err); err == nil {
				continue
			}
			b.o.Host.Retain(commit.BestEffort)
			pause = time.Second
		} else {
			b.o.Host.Retain(commit.NoConsumer)
			b.Upkeep.Note("starting the backup", b.dropSpools(""))
		}
		b.changed.Wait(ctx, pause)
	}
}

// dropSpools removes those of all archives but one.
func (b *Backup) dropSpools(except string) (err error) {
	spools, _ := os.ReadDir(filepath.Join(b.o.TempDir, SpoolDir))
	for _, spool := range spools {
		if strings.TrimSuffix(spool.Name(), placeSuffix) != except {
			err = errors.Join(err, os.RemoveAll(filepath.Join(b.o.TempDir, SpoolDir, spool.Name())))
		}
	}
	return err
}

// save runs a saver for as long as the topology names its archive.
func (b *Backup) save(ctx context.Context, archive string) error {
	location, err := store.Parse(archive)
	if err != nil {
		return err
	}
	_, total, err := b.FS.Space()
	if err != nil {
		return err
	}
	_, name := location.Split()
	spool := filepath.Join(b.o.TempDir, SpoolDir, name)
	if err := errors.Join(b.dropSpools(name), os.MkdirAll(spool, 0o700)); err != nil {
		return err
	}
	on := backup.SpoolDisk{Guard: b.space.Spool}
	if on.FS, err = b.o.openSpool(spool); err != nil {
		return err
	}
	on.FS, on.Pacer = b.o.Host.DiskBudget().Meter(on.FS), b.o.Host.DiskBudget()
	s, from := &saving{archive: archive}, &source{Backup: b, archive: archive, conflict: make(chan error, 1)}
	w := &writer{Backup: b, saving: s, placeFile: spool + placeSuffix}
	s.Saver = saver.New(saver.Options{
		Archive: location, Secret: b.o.Secret, Node: b.Self.Name, Source: from, Log: b.Log,
		Spool: on, SpoolLimit: total / spoolShare, Spare: b.o.Host.SpareDisk, Barred: !w.admitAtOnce(),
		OldLeaders:  func() bool { return !b.View().Allows(format.Fourth) },
		AllowsFifth: func() bool { return b.View().Allows(format.Fifth) },
		AllForget:   b.allForget,
	})
	b.saving.Store(s)
	defer b.saving.Store(nil)
	ctx, stop := context.WithCancel(ctx)
	var writing sync.WaitGroup
	defer writing.Wait() // or it could leave a file among the spools
	writing.Go(func() {
		if why := w.run(ctx); why != nil {
			s.DeclareConflict(why)
		}
	})
	writing.Go(func() { w.cover(ctx) })
	writing.Go(func() { b.heedRevocations(ctx, s) })
	go b.recordConflict(ctx, s, from.conflict)
	go func() {
		defer stop()
		for to := b.View().Backup; to.Archive == archive; to = b.View().Backup {
			if to.Conflict != "" {
				s.Halt(errors.New(to.Conflict))
			}
			if to.Conflict != "" || !b.changed.Wait(ctx, work.Forever) {
				return
			}
		}
	}()
	s.Run(ctx)
	return nil
}

// recordConflict stops the other nodes too, and for good. The signs of a conflict fade as the cluster goes on.
func (b *Backup) recordConflict(ctx context.Context, s *saving, found <-chan error) {
	archive := s.archive
	select {
	case <-ctx.Done():
	case why := <-found:
		go b.markContested(context.WithoutCancel(ctx), s, why)
		for b.Amend(ctx, func(t *topology.Topology) error {
			if t.Backup.Archive == archive && t.Backup.Conflict == "" {
				t.Backup.Conflict = fmt.Sprintf("%s: %v", b.Self.Name, why)
			}
			return nil
		}) != nil && work.Sleep(ctx, time.Second) {
		}
		b.Spread(context.WithoutCancel(ctx), b.upNodes())
	}
}

// askAll puts a question to every node that is not known to be down, and returns the outcomes by node.
func askAll[Q, A any](ctx context.Context, b *Backup, m rpc.Method[Q, A], q Q, patience time.Duration) (
	answers map[string]A, failures map[string]error) {
	return askEach(ctx, b, b.upNodes(), m, q, patience)
}

func askEach[Q, A any](ctx context.Context, b *Backup, nodes []string, m rpc.Method[Q, A], q Q, patience time.Duration) (
	answers map[string]A, failures map[string]error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var mu sync.Mutex
	answers, failures = map[string]A{}, map[string]error{}
	work.Each(nodes, nodesAtOnce, func(_ int, node string) {
		answer, err := m.Call(ctx, b.Peers, node, q)
		mu.Lock()
		defer mu.Unlock()
		if err != nil {
			failures[node] = err
		} else {
			answers[node] = answer
		}
	})
	return answers, failures
}

func (b *Backup) upNodes() (nodes []string) {
	for _, n := range b.View().Members() {
		if !b.Down(n.Name) {
			nodes = append(nodes, n.Name)
		}
	}
	return nodes
}

// A reader is an archive that is open for restores, with the footers of all nodes' packs.
type reader struct {
	backup.Catalog
	packs *backup.Packs
}
