package multiraft

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math"
	"path"
	"strings"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/pages"
	"github.com/flotilla-db/flotilla/internal/raftlog"
)

// The engine's part of the data directory.
const (
	logDir = "log"
	// replicaDir has a directory for each replica, named GROUP-REPLICA-GENERATION.
	replicaDir = "db"
	// retiredDir keeps a retired identity's files, each until its replacement has arrived.
	retiredDir = "retired"
	// retiredMarker says that the log and the files belong to a retired identity.
	retiredMarker = "retiring"
)

// OpenEngine recovers a node from its disk. The engine's clock starts at zero, and at wall.
func OpenEngine(o Options, env Env, wall time.Time) (*Engine, error) {
	e, err := openEngine(o, env, wall)
	if errors.Is(err, raftlog.ErrDamaged) {
		e.logger.Warn("the log is damaged; this node will rejoin as a new one", "why", err)
		if err = markRetired(o.FS, e.self.incarnation); err == nil {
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
		pool:     pages.NewPool(o.FS, pages.Options{Yield: o.Yield}),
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
	e.digests.byMark = map[mark]*digest{}

	free, total, err := e.fs.Space()
	if err != nil {
		return e, err
	}
	e.limits = o.Limits.withDefaults(total)
	e.setFreeSpace(free)
	floor, err := e.finishRetiring()
	if err != nil {
		return e, fmt.Errorf("setting the retired identity aside: %w", err)
	}
	e.log, err = raftlog.Open(e.fs, logDir,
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
		if err := e.setReplicasAside(); err != nil {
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

// finishRetiring moves a retired identity's log and files out of the way. It can be repeated after
// a crash at any point, because the marker goes last.
func (e *Engine) finishRetiring() (floor uint64, err error) {
	marker, err := disk.ReadFile(e.fs, retiredMarker)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	if err := e.setAside(logDir, logDir); err != nil {
		return 0, err
	}
	if err := e.syncDirs(retiredDir, "."); err != nil {
		return 0, err
	}
	if err := e.fs.RemoveAll(retiredMarker); err != nil {
		return 0, err
	}
	// If the marker came back after a crash, it would retire the next identity too.
	d := decoder{rest: marker}
	return d.uint(), e.fs.SyncDir(".")
}

func (e *Engine) setReplicasAside() error {
	dirs, err := e.list(replicaDir)
	if err != nil || len(dirs) == 0 {
		return err
	}
	for _, dir := range dirs {
		from := path.Join(replicaDir, dir)
		if err := e.pool.Quarantine(from); err != nil {
			return err
		}
		group, _, _ := strings.Cut(dir, "-")
		if err := e.setAside(from, group); err != nil {
			return err
		}
	}
	// Back in their old place after a crash, they would be taken for strays and removed.
	return e.syncDirs(retiredDir, replicaDir, ".")
}

func (e *Engine) setAside(from, name string) error {
	if err := e.fs.MkdirAll(retiredDir); err != nil {
		return err
	}
	if entries, err := e.list(from); err != nil || len(entries) == 0 {
		return errors.Join(err, e.fs.RemoveAll(from))
	}
	to := path.Join(retiredDir, name)
	if err := e.fs.RemoveAll(to); err != nil {
		return err
	}
	return e.fs.Rename(from, to)
}

func (e *Engine) syncDirs(dirs ...string) error {
	for _, dir := range dirs {
		if err := e.fs.SyncDir(dir); err != nil {
			return err
		}
	}
	return nil
}

func (e *Engine) list(dir string) ([]string, error) {
	names, err := e.fs.List(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return names, err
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
	g.file.damaged = record.damaged
	if g.hard.Commit > base.Index {
		g.file.blurredTo = g.hard.Commit
	}
	e.setConfig(g, record.config)
	e.self.soleVoter = e.self.soleVoter || g.config.voters() == 1

	g.applied = g.hard.Commit
	for i := max(base.Index, g.config.Index) + 1; i <= g.applied; i++ {
		if pb.EntryType(stream.Type(i)) != pb.EntryNormal {
			g.applied = i - 1
		}
	}
	for next := g.applied + 1; next <= stream.Last(); {
		entries, err := stream.Read(next, stream.Last()+1, math.MaxInt32).Run()
		if err != nil {
			return err
		}
		g.remember(raftEntries(entries))
		next += uint64(len(entries))
	}
	if stream.Last() > base.Index {
		e.dirty.add(g)
	}
	if g.applied < g.hard.Commit {
		e.touched.add(g) // even without a quorum, or the file would stay blurred and hold the log
	}
	return nil
}

// matchDirectories removes files that the log does not name, which a crash has left of a transfer
// or a removal, and notices those that it names but are gone.
func (e *Engine) matchDirectories() error {
	dirs, err := e.list(replicaDir)
	if err != nil {
		return err
	}
	strays := map[string]bool{}
	for _, dir := range dirs {
		strays[path.Join(replicaDir, dir)] = true
	}
	for _, g := range e.all.groups {
		if dir := g.dir(g.file); strays[dir] {
			delete(strays, dir)
		} else if g.file.version.Size > 0 {
			e.damage(g, fs.ErrNotExist)
		}
	}
	for _, dir := range dirs {
		if dir = path.Join(replicaDir, dir); strays[dir] {
			if err := e.fs.RemoveAll(dir); err != nil {
				return err
			}
		}
	}
	retired, err := e.list(retiredDir)
	e.files.retired = map[string]bool{}
	for _, name := range retired {
		if name != logDir {
			e.files.retired[name] = true
		}
	}
	return err
}
