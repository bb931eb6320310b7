package multiraft

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/flotilla-db/flotilla/internal/multiraft/datadir"
	"github.com/flotilla-db/flotilla/internal/multiraft/digest"
	"github.com/flotilla-db/flotilla/internal/multiraft/entries"
	"github.com/flotilla-db/flotilla/internal/pages"
	"github.com/flotilla-db/flotilla/internal/raftlog"
)

// OpenEngine recovers a node from its disk. The engine's clock starts at zero, and at wall.
func OpenEngine(o Options, env Env, wall time.Time) (*Engine, error) {
	e, err := openEngine(o, env, wall)
	if errors.Is(err, raftlog.ErrDamaged) {
		e.logger.Warn("the log is damaged; this node will rejoin as a new one", "why", err)
		if err = e.dir.MarkRetired(e.self.Incarnation); err == nil {
			e, err = openEngine(o, env, wall)
		}
	}
	if err != nil {
		return nil, err
	}
	return e, nil
}

func openEngine(o Options, env Env, wall time.Time) (*Engine, error) {
	e := &Engine{
		name: o.Name, env: env, fs: o.FS, rand: o.Rand, logger: o.Logger, wall: wall,
		dir:      datadir.New(o.FS),
		pacer:    cmp.Or[pages.Pacer](o.Pacer, pages.FlatOut{}),
		pool:     pages.NewPool(o.FS, pages.Options{Pacer: o.Pacer}),
		groups:   map[uint64]*group{},
		founding: map[uint64]bool{},
		all:      groupSet{slot: slotAll}, touched: groupSet{slot: slotTouched},
		awake: groupSet{slot: slotAwake}, dirty: groupSet{slot: slotDirty},
		hurried: groupSet{slot: slotHurried},
	}
	if e.logger == nil {
		e.logger = slog.New(slog.DiscardHandler)
	}
	e.peers.byName = map[string]*peer{}
	e.peers.states.Store(&map[string]PeerState{})
	e.recoveries.byGroup = map[uint64]*recovery{}
	e.digests = digest.NewQueue(e.background)

	free, total, err := e.fs.Space()
	if err != nil {
		return e, err
	}
	e.limits = o.Limits.withDefaults(total)
	e.setFreeSpace(free)
	floor, err := e.dir.FinishRetiring()
	if err != nil {
		return e, fmt.Errorf("setting the retired identity aside: %w", err)
	}
	e.log, err = raftlog.Open(e.fs, datadir.Log,
		raftlog.Options{SegmentSize: e.limits.Segment, MaxSize: e.limits.Log})
	if err != nil {
		return e, fmt.Errorf("opening the log: %w", err)
	}
	e.limits.Log = e.log.Capacity()
	if err := e.recoverNode(floor); err != nil {
		return e, errors.Join(err, e.log.Close())
	}
	return e, nil
}

func (e *Engine) recoverNode(floor uint64) error {
	if e.log.Meta(metaStanding) == nil {
		// Files without a log are of no known version.
		if err := e.dir.SetReplicasAside(e.pool.Quarantine); err != nil {
			return err
		}
	}
	if err := e.boot(floor); err != nil {
		return err
	}
	for _, stream := range e.log.Streams() {
		if err := e.loadGroup(stream); err != nil {
			return fmt.Errorf("loading group %d: %w", stream.Group(), err)
		}
	}
	if err := e.matchDirectories(); err != nil {
		return err
	}
	// The boot is synced before any peer hears of it, or a crash would look like a rollback.
	batch := e.log.Seal()
	if err := batch.Write(); err != nil {
		return err
	}
	e.log.Done(batch)

	// Those that this node led come first, so that leaders end up spread as they were.
	for _, led := range []bool{true, false} {
		for _, g := range e.all.groups {
			if (g.hard.Vote == g.replica) == led {
				e.remind(g, 0)
			}
		}
	}
	return nil
}

// loadGroup brings a replica back as a sleeping follower. Only entries that Raft has yet to see
// applied are read now; its file is replayed later, in the background or on first use.
func (e *Engine) loadGroup(stream *raftlog.Stream) error {
	base := stream.Base()
	record, err := decodeBase(base.Data)
	if err != nil {
		return err
	}
	g := e.addGroup(stream.Group(), record.replica)
	g.log, g.hard = stream, stream.State()
	g.durableCommit = g.hard.Commit
	g.file = newReplicaFile(record.generation, base.Index, record.version)
	g.file.damaged = record.flags&baseDamaged != 0
	g.file.unpublished = record.flags&baseUnpublished != 0
	if g.hard.Commit > base.Index {
		g.file.blurredTo = g.hard.Commit
	}
	e.setConfig(g, record.config)
	e.self.soleVoter = e.self.soleVoter || g.config.Voters() == 1

	g.applied = g.hard.Commit
	for i := max(base.Index, g.config.Index) + 1; i <= g.applied; i++ {
		if pb.EntryType(stream.Type(i)) != pb.EntryNormal {
			g.applied = i - 1
		}
	}
	for next := g.applied + 1; next <= stream.Last(); {
		stored, err := stream.Read(next, stream.Last()+1, math.MaxInt32).Run()
		if err != nil {
			return err
		}
		g.remember(entries.FromLog(stored))
		next += uint64(len(stored))
	}
	if stream.Last() > base.Index {
		e.dirty.add(g)
	}
	if g.applied < g.hard.Commit {
		e.touched.add(g) // even without a quorum, or the file would stay blurred and hold the log
	}
	return nil
}

// matchDirectories removes files that the log does not name, and notices those that it names but
// are gone.
func (e *Engine) matchDirectories() error {
	named := map[string]bool{}
	for _, g := range e.all.groups {
		named[g.dir(g.file)] = true
	}
	present, err := e.dir.Sweep(named)
	if err != nil {
		return err
	}
	for _, g := range e.all.groups {
		if !present[g.dir(g.file)] && g.file.version.Size > 0 {
			e.damage(g, fs.ErrNotExist)
		}
	}
	return nil
}
