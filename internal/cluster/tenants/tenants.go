// Package tenants carries out what clients ask about their databases as wholes: it creates, lists,
// describes, exports and deletes them, and revokes their tokens.
package tenants

import (
	"context"
	"io"
	"sync"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster/directory"
	"github.com/flotilla-db/flotilla/internal/cluster/env"
	"github.com/flotilla-db/flotilla/internal/cluster/janitor"
	"github.com/flotilla-db/flotilla/internal/cluster/members"
	"github.com/flotilla-db/flotilla/internal/cluster/remote"
	"github.com/flotilla-db/flotilla/internal/cluster/rpc"
	"github.com/flotilla-db/flotilla/internal/cluster/space"
	"github.com/flotilla-db/flotilla/internal/cluster/survey"
	"github.com/flotilla-db/flotilla/internal/cluster/work"
	"github.com/flotilla-db/flotilla/internal/multiraft"
)

const (
	callForget rpc.Method[string, rpc.None] = "forget"
	callDigest rpc.Method[mark, [32]byte]   = "digest"

	// These must reach the group's leader.
	callTombstone rpc.Method[uint64, *multiraft.Config]   = "tombstone"
	callConfigure rpc.Method[setting, multiraft.Settings] = "configure"
	callMark      rpc.Method[uint64, uint64]              = "mark"
	callExport    rpc.Download[uint64]                    = "export"
	callExportFor rpc.Download[exportOrder]               = "export-for"
)

// Parts are the others that Tenants works through.
type Parts struct {
	Members *members.Members
	Groups  *remote.Groups
	Survey  *survey.Survey
	Janitor *janitor.Janitor
	Space   *space.Space
}

// Tenants is safe for concurrent use.
type Tenants struct {
	*env.Env
	members   *members.Members
	directory *directory.Directory
	groups    *remote.Groups
	survey    *survey.Survey
	janitor   *janitor.Janitor
	space     *space.Space
	tempDir   string        // for imports
	checkTime time.Duration // see database.CheckImport

	creates, imports *work.Shares[int] // by cell
	exports          *work.Shares[uint64]

	creating sync.Map // the ids of the groups that this node is creating now

	created    func(ctx context.Context, name string) error // may be nil
	repeated   func(ctx context.Context, name string) error // likewise
	migrations Migrations                                   // likewise
	ended      func(End)                                    // likewise
}

// New returns a node's part, which keeps imports in tempDir while it checks them.
func New(p Parts, tempDir string, checkTime time.Duration) *Tenants {
	return &Tenants{
		Env: p.Members.Env, members: p.Members, directory: p.Members.Directory(), groups: p.Groups,
		survey: p.Survey, janitor: p.Janitor, space: p.Space, tempDir: tempDir, checkTime: checkTime,
		creates: work.NewShares[int](maxCreates), imports: work.NewShares[int](maxImports),
		exports: work.NewShares[uint64](maxExports),
	}
}

// OnCreate sets work to do on each database created through this node, once it is usable and before
// [Tenants.Create] returns. Call it before any creation.
func (t *Tenants) OnCreate(f func(ctx context.Context, name string) error) { t.created = f }

// OnRepeat sets work to do before the creation of an empty database is told that it exists. Its error takes the place of that.
func (t *Tenants) OnRepeat(f func(ctx context.Context, name string) error) { t.repeated = f }

// Serve answers other nodes from now on.
func (t *Tenants) Serve() {
	p, h := t.Peers, t.Host
	janitor.CallCreating.Handle(p, func(_ context.Context, group uint64) (bool, error) {
		_, ok := t.creating.Load(group)
		return ok, nil
	})
	callForget.Handle(p, func(_ context.Context, name string) (rpc.None, error) {
		t.Router.Forget(name)
		return rpc.None{}, nil
	})
	callDigest.Handle(p, func(ctx context.Context, m mark) ([32]byte, error) {
		return h.Digest(ctx, m.Group, m.Index)
	})
	callTombstone.Handle(p, func(ctx context.Context, group uint64) (*multiraft.Config, error) {
		if err := h.Tombstone(ctx, group); err != nil {
			return nil, err
		}
		if s, ok := h.Status(group); ok && s.Config.Deleted {
			return &s.Config, nil
		}
		return nil, multiraft.ErrDeleted // another call has buried it already
	})
	callConfigure.Handle(p, t.configureHere)
	callMark.Handle(p, h.Mark)
	callExportFor.Handle(p, t.exportReplica)
	callExport.Handle(p, func(ctx context.Context, group uint64) (io.ReadCloser, int64, error) {
		return t.exportReplica(ctx, exportOrder{Group: group})
	})
}
