package tenants

import (
	"context"
	"io"
	"sync"

	"github.com/flotilla-db/flotilla/internal/cluster/systemsql"
	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/internal/database/door"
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
		file, size, err := callExport.CallAround(ctx, t.Peers, leader, r.Nodes, r.Group)
		if err == nil || attempt == 5 {
			return file, size, systemsql.Harmless(err)
		}
	}
}

// maxExports bounds the snapshots that a node streams at once; more queue.
const maxExports = 16

func (t *Tenants) exportReplica(ctx context.Context, group uint64) (io.ReadCloser, int64, error) {
	if err := t.exports.Take(ctx); err != nil {
		return nil, 0, err
	}
	snapshot, err := t.Host.Export(ctx, group)
	if err != nil {
		t.exports.Free()
		return nil, 0, err
	}
	release := func() {
		snapshot.Close()
		t.exports.Free()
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
