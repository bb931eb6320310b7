package tenants

import (
	"cmp"
	"context"
	"io"
	"sync"

	"github.com/flotilla-db/flotilla/internal/auth"
	"github.com/flotilla-db/flotilla/internal/cluster/systemsql"
	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/internal/database/door"
	"github.com/flotilla-db/flotilla/internal/format"
	"github.com/flotilla-db/flotilla/internal/route"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// Export returns a linearizable snapshot of a database as a SQLite file, and its size.
func (t *Tenants) Export(ctx context.Context, db Ref) (io.ReadCloser, int64, error) {
	r, err := t.resolve(ctx, db)
	if err != nil {
		return nil, 0, err
	}
	for attempt := 1; ; attempt++ {
		// The export may queue for long, so look for the leader with a call that does not.
		_, leader, err := t.groups.Confirm(ctx, r)
		if err != nil {
			return nil, 0, t.janitor.Deleted(ctx, db.Name, r, err)
		}
		file, size, err := t.askForExport(ctx, leader, r)
		if err == nil || attempt == 5 {
			return file, size, systemsql.Harmless(err)
		}
	}
}

// maxExports bounds the snapshots that a node streams at once for one token; more queue. A client may read them slowly.
const maxExports = 16

// An exportOrder needs format.Fifth.
type exportOrder struct {
	Group uint64
	// For is the digest of the caller's token. Without one, the database has the share.
	For auth.Digest
}

func (t *Tenants) askForExport(ctx context.Context, leader string, r route.Route) (io.ReadCloser, int64, error) {
	if !t.members.View().Allows(format.Fifth) {
		return callExport.CallAround(ctx, t.Peers, leader, r.Nodes, r.Group)
	}
	return callExportFor.CallAround(ctx, t.Peers, leader, r.Nodes, exportOrder{r.Group, auth.Caller(ctx).Digest})
}

func (t *Tenants) exportReplica(ctx context.Context, order exportOrder) (io.ReadCloser, int64, error) {
	group, owner := order.Group, cmp.Or(uint64(order.For), order.Group)
	if err := t.exports.Take(ctx, owner); err != nil {
		return nil, 0, err
	}
	snapshot, err := t.Host.Export(ctx, group)
	if err != nil {
		t.exports.Free(owner)
		return nil, 0, err
	}
	release := func() {
		snapshot.Close()
		t.exports.Free(owner)
	}
	o := database.FileOptions(t.tempDir)
	o.TempSpace = sqlite.NewTempSpace(sync.OnceValue(t.spareDisk))
	status, _ := t.Host.Status(group)
	file, err := sqlite.Export(ctx, snapshot, o, door.Export(status.Config.Name))
	if err != nil {
		release()
		return nil, 0, err
	}
	return export{io.NewSectionReader(file, 0, file.Size()), func() {
		file.Close()
		release()
	}}, file.Size(), nil
}

// spareDisk is nothing if it cannot be told.
func (t *Tenants) spareDisk() int64 {
	stats := t.Host.Stats()
	free, _, _ := t.FS.Space()
	return free - stats.DiskPromised - stats.Reserve
}

type export struct {
	io.Reader
	release func()
}

func (e export) Close() error { e.release(); return nil }
