package restore

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/flotilla-db/flotilla/internal/backup"
	"github.com/flotilla-db/flotilla/internal/backup/saver"
	"github.com/flotilla-db/flotilla/internal/cluster/directory"
	"github.com/flotilla-db/flotilla/internal/cluster/env"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/cluster/work"
	"github.com/flotilla-db/flotilla/internal/commit"
	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/format"
	"github.com/flotilla-db/flotilla/internal/multiraft"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// The parts of the root's list.
const migrationsPart, revokedPart, feedPart, clusterPart = "migrations", "revoked", "feed", "cluster"

// savedCluster is the clusterPart, which needs format.Fifth.
type savedCluster struct {
	Version format.Version `json:"version"`
	Keep    time.Duration  `json:"keep"`
}

// formerSharerFor lets a node hear that what it has reserved of a replica that has left is saved.
const formerSharerFor = time.Minute

// source is the node as its saver sees it. The root and the shards are saved like tenants, by their
// leaders and when they change, but as lists and not as files.
type source struct {
	*Backup
	archive  string
	conflict chan error // has room for the first

	mu       sync.Mutex
	settings map[uint64]multiraft.Settings // of the tenants that it led at the last look
	sharers  map[string]time.Time          // the nodes with which it has lately shared a group, and when it last did
}

func (s *source) Replicas() (replicas []saver.Replica) {
	v, settings, sharers := s.View(), map[uint64]multiraft.Settings{}, map[string]time.Time{}
	now := time.Now()
	for _, c := range s.o.Host.Committed() {
		r := saver.Replica{
			Database: backup.Database{Name: c.Config.Name, Group: c.Group}, Current: c.Current, Position: c.Position,
			Revision: c.Config.Index + uint64(v.Floor), Founding: c.Config.Index == 0, Deleted: c.Config.Deleted,
			Founded: c.Founded, Rescued: c.Config.Settings.Origin.Group != 0, Retains: c.Retains,
			Overtaken: c.Overtaken, Applied: c.Applied,
		}
		for _, m := range c.Config.Members {
			sharers[m.Node] = now
		}
		if c.Config.System() {
			shard, isShard := shardOf(v.Topology, c.Group)
			r.Name, r.Revision = "", c.File.Sum+shard.To
			r.Current = c.Current && (isShard || c.Group == v.Root.Group)
		} else if c.Current {
			c.Config.Settings.NotBefore = max(c.Config.Settings.NotBefore, v.Floor)
			settings[c.Group] = c.Config.Settings
		}
		replicas = append(replicas, r)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for node, at := range s.sharers {
		if _, still := sharers[node]; !still && now.Sub(at) < formerSharerFor {
			sharers[node] = at
		}
	}
	s.settings, s.sharers = settings, sharers
	return replicas
}

func shardOf(t *topology.Topology, group uint64) (topology.Shard, bool) {
	for _, s := range t.Shards {
		if s.Group == group {
			return s, true
		}
	}
	return topology.Shard{}, false
}

func (s *source) Tap(buffer *commit.Buffer)         { s.o.Host.Tap(buffer) }
func (s *source) Retain(r commit.Retention)         { s.o.Host.Retain(r) }
func (s *source) Release(indexes map[uint64]uint64) { s.o.Host.Release(indexes) }

// retained lists groups whose changes a node keeps for an archive.
type retained struct {
	Archive string
	saver.Question
}

func (s *source) AskLeaders(ctx context.Context, q saver.Question, answer func(map[uint64]uint64)) {
	ctx, cancel := context.WithTimeout(ctx, env.Patience)
	defer cancel()
	s.mu.Lock()
	sharers := s.sharers
	s.mu.Unlock()
	var wg sync.WaitGroup
	defer wg.Wait()
	for node := range sharers {
		if node == s.Self.Name || s.Down(node) {
			continue
		}
		wg.Go(func() {
			if indexes, err := callRelease.Call(ctx, s.Peers, node, retained{s.archive, q}); err == nil {
				answer(indexes)
			}
		})
	}
}

// peer is the node as other nodes' savers see it. It answers only those of its own archive.
type peer struct{ *Backup }

func (b peer) releasableHere(_ context.Context, r retained) (map[uint64]uint64, error) {
	if s := b.saving.Load(); s != nil && s.archive == r.Archive {
		return s.Answer(r.Question), nil
	}
	return nil, nil
}

func (s *source) Pin(ctx context.Context, group uint64) (saver.Snapshot, commit.Position, error) {
	pinned, err := s.o.Host.PinCommitted(ctx, group)
	return pinned.Snapshot, pinned.At, err
}

func (s *source) ReadChanges(ctx context.Context, group, after uint64, most int) (*commit.Run, error) {
	return s.o.Host.ReadChanges(ctx, group, after, most)
}

// A hole follows the head of a group's chain.
type hole struct {
	Archive string
	Group   uint64
	Head    backup.Point
}

func (s *source) MendElsewhere(ctx context.Context, group uint64, head backup.Point) *backup.Object {
	status, _ := s.Host.Status(group)
	for _, node := range status.Config.Nodes() {
		if node == s.Self.Name || s.Down(node) {
			continue
		}
		if o := s.mendAt(ctx, node, group, head); o != nil {
			return o
		}
	}
	return nil
}

func (s *source) MendFromFormer(ctx context.Context, group uint64, head backup.Point) *backup.Object {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	status, _ := s.Host.Status(group)
	others := slices.DeleteFunc(s.upNodes(), func(node string) bool { return slices.Contains(status.Config.Nodes(), node) })
	var first atomic.Pointer[backup.Object]
	work.Each(others, nodesAtOnce, func(_ int, node string) {
		if o := s.mendAt(ctx, node, group, head); o != nil && first.CompareAndSwap(nil, o) {
			cancel()
		}
	})
	return first.Load()
}

func (s *source) mendAt(ctx context.Context, node string, group uint64, head backup.Point) *backup.Object {
	ctx, cancel := context.WithTimeout(ctx, env.Patience)
	defer cancel()
	o, err := callMend.Call(ctx, s.Peers, node, hole{s.archive, group, head})
	if err != nil {
		return nil
	}
	return o
}

func (b peer) mendHere(ctx context.Context, h hole) (*backup.Object, error) {
	if s := b.saving.Load(); s != nil && s.archive == h.Archive {
		return s.MendFrom(ctx, h.Group, h.Head)
	}
	return nil, nil
}

func (s *source) Confirm(ctx context.Context, group uint64) error {
	_, err := s.Host.Confirm(ctx, group)
	return err
}

func (s *source) Document(ctx context.Context, db backup.Database) (any, error) {
	ctx, cancel := context.WithTimeout(ctx, env.Patience)
	defer cancel()
	if db.Group == s.View().Root.Group {
		return s.rootList(ctx)
	}
	if shard, ok := shardOf(s.View().Topology, db.Group); ok {
		entries, err := s.Directory().Locations(ctx, shard)
		list := &backup.List{From: shard.From, To: shard.To, Rescues: s.View().Rescues}
		for _, e := range entries {
			list.Databases = append(list.Databases, backup.Listed{
				Database: backup.Database{Name: e.Name, Group: e.Group}, Hash: topology.Hash(e.Name),
				PastUnknown: e.Schema.PastUnknown(),
			})
		}
		return list, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	settings, ok := s.settings[db.Group]
	if !ok {
		return nil, &multiraft.NotLeaderError{}
	}
	return &backup.Settings{Name: db.Name, Config: backup.EncodeSettings(settings)}, nil
}

func (s *source) rootList(ctx context.Context) (*backup.List, error) {
	migrations, err := s.o.Migrations.Save(ctx)
	if err == nil {
		_, err = s.ReadRoot(ctx) // the view may be older than the root's file
	}
	if err != nil {
		return nil, err
	}
	revoked, err := json.Marshal(s.View().SavedRevocations())
	parts := map[string]json.RawMessage{migrationsPart: migrations, revokedPart: revoked}
	if setting := s.View().Feed; setting.Edition != 0 { // which needs format.Fourth
		parts[feedPart], _ = json.Marshal(setting) // it has nothing that can fail
	}
	if v := s.View(); v.Allows(format.Fifth) {
		parts[clusterPart], _ = json.Marshal(savedCluster{v.ClusterVersion, v.Backup.Keep})
	}
	return &backup.List{Parts: parts, Rescues: s.View().Rescues}, err
}

// Ended reports whether the directory no longer has a database.
func (b *Backup) Ended(ctx context.Context, db backup.Database) (bool, error) {
	e, err := b.entry(ctx, db.Name)
	return err == nil && (e.Group != db.Group || e.State != directory.Live), err
}

func (s *source) Keep() time.Duration { return cmp.Or(s.View().Backup.Keep, DefaultKeep) }

func (s *source) Drill(ctx context.Context, fill func(disk.File) error) error {
	return s.withFile(ctx, func(f *scratch) error {
		if err := fill(f); err != nil {
			return err
		}
		size, err := f.Size()
		if err != nil {
			return err
		}
		var verdict string
		err = s.inspect(io.NewSectionReader(f, 0, size), func(conn *sqlite.Conn) error {
			defer context.AfterFunc(ctx, conn.Interrupt)()
			return cmp.Or(conn.Query("PRAGMA ignore_check_constraints = ON", nil, nil),
				conn.Query("PRAGMA integrity_check(1)", nil, func(row *sqlite.Stmt) { verdict = string(row.Column(0).Bytes) }))
		})
		// A tenant's own SQL can put a full-text index out of step, or drop the table that it reads. Those are checked last.
		tenants := strings.Contains(verdict, "inverted index for FTS") || strings.HasPrefix(verdict, "fts5: ")
		if e, ok := err.(*sqlite.Error); ok && e != sqlite.ErrInterrupted {
			verdict, tenants, err = e.Message, e.Code == "SQLITE_ERROR", nil
		}
		if err == nil && verdict != "ok" && !tenants {
			// The verdict can quote a tenant's names and values, and this reaches the log and the scope observe.
			err = fmt.Errorf("%w: PRAGMA integrity_check on `flotilla backup export` of it says why", saver.ErrUnsound)
		}
		return err
	})
}

func (s *source) Conflict(why error) {
	select {
	case s.conflict <- why:
	default:
	}
}

// Near leaves out the nodes of other cells.
func (s *source) Near(node string) bool {
	v := s.View()
	n := v.Node(node)
	return n == nil || n.State == topology.Removed || n.Cell == v.Self.Cell
}

func (s *source) Standing(node string) (up, removed bool) {
	n := s.View().Node(node)
	return n != nil && n.State != topology.Removed && !s.Down(node), n != nil && n.State == topology.Removed
}

func (s *source) Steward() bool {
	_, ok := s.Members.Steward()
	return ok
}
