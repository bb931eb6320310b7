// Package saver keeps an archive level with the databases that one node leads, and says how far it has got.
//
// Committed changes are copied into a buffer, and every few seconds become one pack for all databases.
// Each database's chain is found in the archive when the node begins to lead it, and is extended by
// acknowledged uploads after that. Whatever a chain lacks, for any reason, is mended in one way: from a
// replica's log, or if that is gone by a new base. So buffers and spools may drop what they like, and
//
//  1. a store that is away holds no log, and one that works delays writes only where a log must wait for it (5);
//  2. every acknowledged write is saved, counted in the lag, or inside a listed gap;
//  3. a database that has not changed is not woken, and nothing is uploaded for it;
//  4. while the store works, the replicas keep each change until it is saved ([commit.UntilReleased]);
//  5. what is late, in the way of a full log or about to leave the node, they copy to their disks (reserve.go). A
//     log that finds no room for that waits for the upload (letgo.go).
package saver

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/flotilla-db/flotilla/internal/auth"
	"github.com/flotilla-db/flotilla/internal/backup"
	"github.com/flotilla-db/flotilla/internal/backup/store"
	"github.com/flotilla-db/flotilla/internal/commit"
	"github.com/flotilla-db/flotilla/internal/disk"
)

const (
	packEvery  = 5 * time.Second
	bufferSize = 32 << 20
	// watchEvery is how often the key and the packs are looked at, and retryAfter how soon failed work is
	// tried again.
	watchEvery, retryAfter = time.Minute, time.Second
	// A node that has uploaded nothing for restAfter has seen all of its own objects, and looks for them less often.
	// The beat still shows a rollback. See journal/decisions/bucket-requests.md.
	restAfter, watchAtRestEvery = 2 * watchEvery, 10 * time.Minute
	// lastPackTime is how long a stop waits for the last packs to go up.
	lastPackTime = 3 * time.Second
	// resumeTime is how long it may take to save what has waited for its admission.
	resumeTime = 20 * time.Second

	// A base takes a snapshot, a part's memory and the disk's time, so few go at once.
	planners, baseWriters = 8, 2
)

// A Replica is what a node has of one database.
type Replica struct {
	backup.Database
	// Current says that the node leads it, and so must save it. Otherwise its Position is zero.
	Current bool
	commit.Position
	// Revision changes whenever its document may have.
	Revision uint64
	// Founding says that it is as old as its database.
	Founding bool
	// Deleted says that it has applied its tombstone, and is about to be destroyed or to become [Remains].
	Deleted bool
	// Founded is multiraft.Committed.Founded, and Rescued says that its first file was another group's.
	Founded *commit.Position
	Rescued bool
	// Retains, Overtaken and Applied are those of a multiraft.Committed.
	Retains   bool
	Overtaken int64
	Applied   uint64
}

// A Snapshot is a pinned file.
type Snapshot interface {
	backup.File
	Close()
}

// A Source is the node. Only Confirm may wake a tenant's database.
type Source interface {
	Replicas() []Replica
	// Tap has the changes that the node applies as a leader put into a buffer, or with nil no longer.
	Tap(*commit.Buffer)
	// Retain and Release are those of a host.Host.
	Retain(commit.Retention)
	Release(indexes map[uint64]uint64)
	// AskLeaders calls [Saver.Answer] at the nodes that may lead some groups, and passes each answer on.
	AskLeaders(ctx context.Context, q Question, answer func(map[uint64]uint64))
	// AskForKey calls [Saver.SealedKey] at other nodes, and passes on each that it gets.
	AskForKey(ctx context.Context, answer func(sealed []byte))
	Pin(ctx context.Context, group uint64) (Snapshot, commit.Position, error)
	// ReadChanges is multiraft.Engine.ReadChanges.
	ReadChanges(ctx context.Context, group, after uint64, most int) (*commit.Run, error)
	// MendElsewhere calls [Saver.MendFrom] at the nodes of a group's other replicas, until one has a log.
	MendElsewhere(ctx context.Context, group uint64, head backup.Point) *backup.Object
	// MendFromFormer is that at all other nodes, since one that the group has left may have a reserve. It is a last resort.
	MendFromFormer(ctx context.Context, group uint64, head backup.Point) *backup.Object
	// Confirm returns nil once the node has shown that it leads a group, and has all that was committed.
	Confirm(ctx context.Context, group uint64) error
	// Document returns a *backup.Settings or a *backup.List, no older than the last call to Replicas.
	Document(ctx context.Context, db backup.Database) (any, error)
	// Ended reports whether the directory no longer has a database.
	Ended(ctx context.Context, db backup.Database) (bool, error)
	// Ends returns those that a shard has recorded after the one with some number, and the number of the last.
	Ends(ctx context.Context, shard uint64, after int64) (_ []backup.Epitaph, last int64, _ error)
	// Remains returns those of the databases that were deleted before all of them was known to be saved.
	Remains() []Remains
	// Keep returns for how long history must be kept.
	Keep() time.Duration
	// Drill has a temporary file filled, and checks it. It fails with fill's error, [ErrUnsound] or its own.
	Drill(ctx context.Context, fill func(disk.File) error) error
	// Conflict is told that the archive has another cluster's writes. It does not block.
	Conflict(why error)

	// Near reports whether another node usually shares databases with this one.
	Near(node string) bool
	// Standing says whether another node is up, or has been removed from the cluster.
	Standing(node string) (up, removed bool)
	// Steward reports whether this node should regroup the packs that those have left behind.
	Steward() bool
}

// Options describe a node and its archive.
type Options struct {
	Archive store.Location
	Secret  *auth.Secret // nil on an insecure cluster
	Node    string
	Source  Source
	// Spool has an empty directory, which takes up to SpoolLimit bytes. It never takes
	// more than it leaves Spare for the tenants.
	Spool      backup.SpoolDisk
	SpoolLimit int64
	Spare      func() int64
	Log        *slog.Logger
	// Barred has it write nothing to the archive until [Saver.Admit], as if the store were away.
	Barred bool
	// OldLeaders, if set, reports whether a leader may ignore [Question.Urgent]. No log then waits for an upload.
	OldLeaders func() bool
	// AllowsFifth, if set, reports whether it may save what format.Coverage numbers.
	AllowsFifth func() bool
	// AllForget, if set, calls [Saver.Forget] at every node, and reports whether each has answered false.
	AllForget func(ctx context.Context, groups []uint64) bool
}

func (o *Options) allForget(ctx context.Context, groups []uint64) bool {
	return o.AllForget == nil || o.AllForget(ctx, groups)
}

func (o *Options) allowsFifth() bool { return o.AllowsFifth != nil && o.AllowsFifth() }

// A Saver is safe for concurrent use.
type Saver struct {
	o       Options
	started time.Time
	buffer  *commit.Buffer
	// These are set once, before opened is closed.
	archive  *backup.Archive
	spool    *backup.Spool
	reserve  *backup.Reserve
	farPacks *backup.Packs // for the databases that may have come from another cell
	opened   chan struct{}

	packNow, checkKeyNow, tidyNow, remainsNow, takeBackNow bell

	largeMend turn       // admits one at a time
	scanning  sync.Mutex // orders scans, so that none replaces a later one

	savingRemains  singleflight.Group
	openingRemains sync.Mutex // each takes a temporary file

	mu sync.Mutex
	// changed is broadcast whenever there may be other work, or some has ended.
	changed     *sync.Cond
	changes     uint64               // counts those times
	databases   map[uint64]*database // those that it leads
	replicas    map[uint64]presence
	awayAt      time.Time // when the key last could not be read, or it was barred; peers may be so a little longer
	plannedUpTo time.Time // see planInTurn
	alarmedAt   time.Time // when a loss last had every chain looked for
	doubtedAt   time.Time
	alarmDue    bool      // another has been found since
	lookedUpTo  time.Time // by the store's clock; see lookForRollback
	sampledAt   time.Time // when a report last had some looked for
	scannedAt   time.Time
	hasHeads    bool // in the archive
	lacksBase   bool // some database that it leads, as of the last scan
	packedAt    time.Time
	packs       *backup.Packs
	queue       []*queued      // in the spool, and not yet in the archive
	uploaded    []*backup.Pack // in both
	spooled     amount
	leftover    int64 // the bytes that earlier processes have left in the spool
	spoolLimit  int64 // as of the last pack
	chores      [numChores]attempt
	regrouping  regroupState
	// verifyFrom is when an operator last asked for everything to be read back, and drillFrom restored too.
	verifyFrom, drillFrom time.Time
	// lostPack is the last sign that one was lost or damaged, and doubt the last backup.PackView.Doubt.
	lostPack loss
	doubt    int64
	missing  int // of that view's packs
	deleted  deleted
	// remainsTriedAt is when the last look at the node's [Remains] began that has ended.
	remainsTriedAt time.Time
	urged          urging
	awake          awake
	conflict       error
	barred         bool
	restarted      bool      // an earlier process of this node has had the archive open
	admittedAt     time.Time // zero unless it has been barred
}

// New returns a saver, which does nothing until Run.
func New(o Options) *Saver {
	s := &Saver{
		o: o, started: time.Now(), plannedUpTo: time.Now(),
		spoolLimit: o.SpoolLimit, opened: make(chan struct{}), databases: map[uint64]*database{},
		packNow: make(bell, 1), checkKeyNow: make(bell, 1), tidyNow: make(bell, 1), remainsNow: make(bell, 1),
		takeBackNow: make(bell, 1), largeMend: make(turn, 1), barred: o.Barred,
	}
	s.changed, s.buffer = sync.NewCond(&s.mu), commit.NewBuffer(bufferSize, s.packNow.ring)
	return s
}

// Run saves until ctx ends. It then gives the last packs a moment, and waits for no store that hangs.
func (s *Saver) Run(ctx context.Context) {
	s.o.Source.Tap(s.buffer)
	defer s.o.Source.Tap(nil)
	lasting, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer s.broadcast()
	defer stop()
	keys := &opener{Saver: s}
	keys.reopen(ctx)
	s.update(func() { s.restarted = s.Archive() != nil })
	go keys.borrowKey(ctx)
	go keys.watchKey(lasting)
	var retaining sync.WaitGroup
	defer retaining.Wait() // or it could undo what the caller sets next
	retaining.Go(func() { s.retain(ctx) })
	for s.Archive() == nil {
		select {
		case <-s.opened:
		case <-s.packNow:
			if s.buffer.HalfFull() { // large writes wait for that to end, and there is no key to seal a pack with
				s.buffer.Take()
			}
		case <-ctx.Done():
			return
		}
	}
	go (&tidier{Saver: s, earlier: s.spool.EarlierRuns()}).tidy(ctx) // before those are sent and dropped
	go s.uploadPacks(lasting)
	go s.takeBack(lasting)
	go s.readBack(ctx)
	go s.readBackDeleted(ctx)
	go s.tendRemains(ctx)
	go s.sweepRest(ctx)
	go (&headKeeper{Saver: s}).run(ctx)
	go s.releaseFollowers(ctx)
	go s.keepReserve(ctx)
	light, bases := newWorkerPool((*database).nextLightJob), newWorkerPool((*database).nextBaseJob)
	for range planners {
		go s.work(ctx, light)
	}
	for range baseWriters {
		go s.work(ctx, bases)
	}
	for s.pack(); s.packNow.wait(ctx, packEvery); {
		s.pack()
	}
	s.pack()
	last, cancel := context.WithTimeout(lasting, lastPackTime)
	defer cancel()
	s.await(last, func() bool { return len(s.queue) == 0 || !s.mayWrite() })
}

// Archive returns the archive, or nil while it has not been opened.
func (s *Saver) Archive() *backup.Archive {
	select {
	case <-s.opened:
		return s.archive
	default:
		return nil
	}
}

// mayWrite needs s.mu.
func (s *Saver) mayWrite() bool {
	return s.chores[readingKey].err == nil && s.conflict == nil && !s.barred
}

// Admit ends [Options.Barred].
func (s *Saver) Admit() {
	s.update(func() {
		if s.barred {
			s.barred, s.admittedAt, s.awayAt = false, time.Now(), time.Now()
		}
	})
}

// resuming reports whether changes have piled up only because it is or has just been barred. It needs s.mu.
func (s *Saver) resuming() bool {
	return s.barred && s.storeWorks(giveUpAfter) || time.Since(s.admittedAt) < resumeTime
}

// DeclareConflict has the cluster write nothing more, since another is alive in the archive.
func (s *Saver) DeclareConflict(why error) { s.declareConflict(why) }

// await waits until ready, which runs under s.mu, returns true. It returns false if ctx ends first.
func (s *Saver) await(ctx context.Context, ready func() bool) bool {
	defer context.AfterFunc(ctx, s.broadcast)()
	s.mu.Lock()
	defer s.mu.Unlock()
	for ctx.Err() == nil {
		if ready() {
			return true
		}
		s.changed.Wait()
	}
	return false
}

// update runs change under s.mu, and has all who wait look again.
func (s *Saver) update(change func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	change()
	s.changes++
	s.changed.Broadcast()
}

func (s *Saver) broadcast() { s.update(func() {}) }

// A bell wakes one loop early. Rings that come while it works count as one.
type bell chan struct{}

func (b bell) ring() {
	select {
	case b <- struct{}{}:
	default:
	}
}

// wait returns when the bell rings or d has passed, and false if ctx has ended instead.
func (b bell) wait(ctx context.Context, d time.Duration) bool {
	select {
	case <-b:
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// sleep sets no timer that is due at once, which can crash the race detector in a test's bubble.
func sleep(ctx context.Context, d time.Duration) bool {
	if d <= 0 {
		return ctx.Err() == nil
	}
	return bell(nil).wait(ctx, d)
}
