package cluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster/directory"
	"github.com/flotilla-db/flotilla/internal/cluster/rpc"
	"github.com/flotilla-db/flotilla/internal/cluster/systemsql"
	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/internal/multiraft"
	"github.com/flotilla-db/flotilla/internal/route"
)

// Beyond these bounds, work queues at the node.
const (
	maxCreates   = 32 // empty databases being created through it
	maxImports   = 16 // files being uploaded to it, checked and sent on
	maxArrivals  = 16 // imported files being written as its replicas
	foundingRuns = 4  // sets of nodes that one creation tries before it gives up
)

// creator makes databases: it reserves the name, founds the replicas, and publishes the name. A
// crash between those steps leaves a reservation that the next creation of that name, or the
// janitor of any replica, abandons. No file has the name until its node knows that it is published.
type creator struct {
	creates, imports, arrivals slots

	turn   atomic.Uint64 // on the round robin of cells
	groups sync.Map      // the ids of the groups that this node is creating now

	created func(ctx context.Context, name string) // may be nil
}

func (cr *creator) init() {
	cr.creates = make(slots, maxCreates)
	cr.imports = make(slots, maxImports)
	cr.arrivals = make(slots, maxArrivals)
}

func (cr *creator) creating(_ context.Context, group uint64) (bool, error) {
	_, ok := cr.groups.Load(group)
	return ok, nil
}

// creation is one call of Create.
type creation struct {
	*Cluster
	entry directory.Entry // the reservation
	sites []site          // where replicas of entry.Group may exist
	file  *os.File        // nil for an empty database
	ids   []uint64        // every group id that it drew
}

// Create makes a database: an empty one, or a copy of the SQLite file. When it returns nil the
// database is durable and usable at every node.
func (c *Cluster) Create(ctx context.Context, db Ref, file io.Reader) error {
	if err := c.checkName(db.Name); err != nil {
		return err
	}
	err := c.create(ctx, db, file)
	// This mostly waits, so it holds no place in the queue.
	if err == nil && c.creator.created != nil {
		c.creator.created(ctx, db.Name)
	}
	return err
}

func (c *Cluster) create(ctx context.Context, db Ref, file io.Reader) error {
	queue := c.creator.creates
	if file != nil {
		queue = c.creator.imports
	}
	if err := queue.take(ctx); err != nil {
		return err
	}
	defer queue.free()

	cr := &creation{Cluster: c}
	defer cr.close()
	if err := cr.reserve(ctx, db.Name); err != nil {
		return err
	}
	err := db.Check(cr.entry.ID()) // the reservation keeps that from changing
	if err == nil {
		err = c.checkNotForgotten(ctx, db.Name)
	}
	if err == nil {
		err = cr.receive(file)
	}
	if err == nil {
		// From here on it does not matter whether the caller stays. Giving up on a node that is
		// making its replica would leave that replica to appear after it was destroyed.
		err = systemsql.Harmless(cr.found(context.WithoutCancel(ctx)))
	}
	// The caller may be gone, but the name must not be left reserved.
	ending, cancel := context.WithTimeout(context.WithoutCancel(ctx), patience)
	defer cancel()
	if err != nil {
		// This call will never publish, so its replicas are garbage whatever the directory says.
		tell(ending, c, callAbandon, cr.entry.Group, siteNames(cr.sites))
		c.directory.Abandon(ending, db.Name, cr.entry.Group)
		return err
	}
	return cr.publish(ending)
}

func (cr *creation) newGroup() uint64 {
	group := newGroup()
	cr.ids = append(cr.ids, group)
	cr.creator.groups.Store(group, nil)
	return group
}

func (cr *creation) close() {
	for _, group := range cr.ids {
		cr.creator.groups.Delete(group)
	}
	if cr.file != nil {
		cr.file.Close()
		os.Remove(cr.file.Name())
	}
}

func (cr *creation) reserve(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	group := cr.newGroup()
	for {
		e, err := cr.directory.Reserve(ctx, name, group, cr.self.Name)
		switch {
		case err != nil:
			return systemsql.Harmless(err)
		case e.State == directory.Live:
			return fmt.Errorf("database %q %w", name, ErrExists)
		case e.State == directory.Creating && e.Group == group:
			cr.entry = e
			return nil
		case e.State == directory.Gone || !cr.reclaim(ctx, e):
			return fmt.Errorf("%w: database %q is being created; try again shortly", ErrNotApplied,
				name)
		}
	}
}

// reclaim abandons a reservation unless its owner says that it is still at work.
func (c *Cluster) reclaim(ctx context.Context, e directory.Entry) bool {
	asking, cancel := context.WithTimeout(ctx, patience/2)
	defer cancel()
	if busy, _ := callCreating.Call(asking, c.peers, e.Owner, e.Group); busy {
		return false
	}
	_, err := c.directory.Abandon(ctx, e.Name, e.Group)
	return err == nil
}

// receive spools an import to a temporary file and checks it.
func (cr *creation) receive(file io.Reader) (err error) {
	if file == nil {
		return nil
	}
	if cr.file, err = os.CreateTemp(cr.o.TempDir, "import-"); err != nil {
		return systemsql.Harmless(err)
	}
	_, err = io.Copy(&spool{to: cr.file, space: &cr.space}, file)
	if _, local := errors.AsType[*os.PathError](err); local || errors.Is(err, multiraft.ErrDiskFull) {
		return systemsql.Harmless(err)
	}
	if err != nil {
		return fmt.Errorf("%w upload: %w", ErrInvalid, err)
	}
	err = database.CheckImport(cr.file.Name())
	if _, bad := errors.AsType[*database.ImportError](err); bad {
		return fmt.Errorf("%w file: %w", ErrInvalid, err)
	}
	return systemsql.Harmless(err)
}

// found makes the replicas. A node is asked only once for a group, so after a failure it starts
// over with another group.
func (cr *creation) found(ctx context.Context) error {
	for run := 1; ; run++ {
		err := cr.foundOnce(ctx)
		if err == nil || run == foundingRuns ||
			!sleep(ctx, time.Duration(run)*100*time.Millisecond) {
			return err
		}
		if err := cr.restart(ctx); err != nil {
			return err
		}
	}
}

func (cr *creation) foundOnce(ctx context.Context) error {
	cell := cr.view().order.Cell(cr.creator.turn.Add(1) - 1)
	choices, err := cr.chooseIn(ctx, cell, order{Databases: 1})
	if err != nil {
		return err
	}
	cr.sites = choices[0]
	// No token that was made before now is for this database.
	cr.entry.NotBefore = cr.nextCutoff(ctx, cr.entry.NotBefore, siteNames(cr.sites))
	f := founding{Group: cr.entry.Group, Campaign: true, Config: multiraft.Config{
		Name: cr.entry.Name, Settings: multiraft.Settings{NotBefore: cr.entry.NotBefore},
	}}
	return cr.foundGroup(ctx, f, cr.sites, cr.file)
}

func (cr *creation) restart(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	tell(ctx, cr.Cluster, callAbandon, cr.entry.Group, siteNames(cr.sites))
	cr.sites = nil
	cr.refreshSurvey(ctx, 50*time.Millisecond) // a node has died, or has a new incarnation
	group := cr.newGroup()
	e, err := cr.directory.Restart(ctx, cr.entry.Name, cr.entry.Group, group)
	if err != nil {
		return err
	}
	if e.Group != group || e.State != directory.Creating {
		return errors.New("another node took this one for dead")
	}
	cr.entry = e
	return nil
}

func (cr *creation) publish(ctx context.Context) error {
	name, r := cr.entry.Name, route.Route{Group: cr.entry.Group, Nodes: siteNames(cr.sites)}
	e, err := cr.directory.Publish(ctx, name, r.Group, r.Nodes, cr.entry.NotBefore)
	if err != nil {
		return err
	}
	if e.Group != r.Group || e.State != directory.Live {
		// Abandoned, or else published by an earlier attempt and deleted since.
		return fmt.Errorf("%w: the name was released while %q was being created", ErrUnknown, name)
	}
	cr.o.Router.Learn(name, r, r.Nodes[0])
	// Janitors destroy a group that the directory has forgotten if a majority was never told.
	return systemsql.Retry(ctx, func() error {
		if told := tell(ctx, cr.Cluster, callPublish, r.Group, r.Nodes); 2*told <= len(r.Nodes) {
			return fmt.Errorf("%w: %q is listed, but its nodes do not answer", ErrUnknown, name)
		}
		return nil
	})
}

// site is a node chosen for a new replica.
type site struct {
	Node        string
	Incarnation uint64
}

func siteNames(sites []site) []string {
	names := make([]string, len(sites))
	for i, s := range sites {
		names[i] = s.Node
	}
	return names
}

// founding asks a node for its founding replica of a group.
type founding struct {
	Group    uint64
	Config   multiraft.Config
	Campaign bool
	Size     int64 // of its file
}

// foundGroup founds a group on the sites. The first is to lead, and so is asked last.
func (c *Cluster) foundGroup(ctx context.Context, f founding, sites []site, file *os.File) error {
	for i, s := range sites {
		f.Config.Members = append(f.Config.Members,
			multiraft.Member{Replica: uint64(i + 1), Node: s.Node, Incarnation: s.Incarnation})
	}
	var size int64
	if file != nil {
		info, err := file.Stat()
		if err != nil {
			return err
		}
		size = info.Size()
	}
	f.Size = size
	// Nodes of other cells are not watched, so a silent one is noticed only by this limit.
	const slowest = 256 << 10 // bytes a second, queueing included
	ctx, cancel := context.WithTimeout(ctx, 6*patience+time.Duration(size/slowest)*time.Second)
	defer cancel()
	found := func(m multiraft.Member, f founding) error {
		var section *io.SectionReader
		if size > 0 {
			section = io.NewSectionReader(file, 0, size)
		}
		_, err := callFound.CallFile(ctx, c.peers, m.Node, f, section)
		return err
	}
	follower := f
	follower.Campaign = false
	err := parallel(f.Config.Members[1:], len(sites), func(_ int, m multiraft.Member) error {
		return found(m, follower)
	})
	if err != nil {
		return err
	}
	return found(f.Config.Members[0], f)
}

// sizedReader lets the engine refuse a file before it has taken any space.
type sizedReader struct {
	io.Reader
	size int64
}

func (r sizedReader) Size() int64 { return r.size }

func (c *Cluster) foundReplica(ctx context.Context, f founding, file io.Reader) (none, error) {
	if file != nil {
		if err := c.creator.arrivals.take(ctx); err != nil {
			return none{}, err
		}
		defer c.creator.arrivals.free()
		file = sizedReader{file, f.Size}
	}
	// If the creator dies, nobody else knows of this replica.
	defer c.janitor.checkLater(f.Group)
	err := c.host.Found(ctx, f.Group, f.Config, file, f.Campaign)
	if err == nil && ctx.Err() != nil {
		// The creator has given the group up, and its word to destroy may have come too early.
		err = ctx.Err()
		_ = c.abandonHere(context.WithoutCancel(ctx), f.Group)
	}
	return none{}, err
}

// abandonHere destroys a founding replica on the word of its creator, who has given the group up
// without having tried to publish it.
func (c *Cluster) abandonHere(ctx context.Context, group uint64) error {
	if s, ok := c.host.Status(group); ok && s.Unpublished {
		return c.host.Destroy(ctx, group, s.Replica, s.Config.Rescue.Count)
	}
	return nil
}

// tell informs nodes that a group is published, or gone for good, and returns how many have heard.
// The others find out through their janitors.
func tell[Q any](ctx context.Context, c *Cluster, m rpc.Method[Q, none], news Q,
	nodes []string) int {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	var heard atomic.Int64
	each(nodes, len(nodes), func(_ int, node string) {
		if c.down(node) {
			return
		}
		_, err := m.Call(ctx, c.peers, node, news)
		if err == nil || errors.Is(err, multiraft.ErrNoGroup) {
			heard.Add(1)
		}
	})
	return int(heard.Load())
}
