// Package rescue carries out an operator's decisions to go on without something: a database's lost
// majority, or a node. It gathers the evidence, and package proof says whether that is enough.
package rescue

import (
	"context"
	"sync/atomic"

	"github.com/flotilla-db/flotilla/internal/cluster/directory"
	"github.com/flotilla-db/flotilla/internal/cluster/env"
	"github.com/flotilla-db/flotilla/internal/cluster/janitor"
	"github.com/flotilla-db/flotilla/internal/cluster/members"
	"github.com/flotilla-db/flotilla/internal/cluster/remote"
	"github.com/flotilla-db/flotilla/internal/cluster/rpc"
	"github.com/flotilla-db/flotilla/internal/cluster/status"
	"github.com/flotilla-db/flotilla/internal/cluster/survey"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/cluster/work"
	"github.com/flotilla-db/flotilla/internal/multiraft"
)

const (
	callFence   rpc.Method[[]topology.Identity, []multiraft.Refusal]  = "fence"
	callForesee rpc.Method[[]multiraft.PeerDisk, []multiraft.Refusal] = "foresee-fence"
	callConfirm rpc.Method[confirmation, rpc.None]                    = "confirm-disk"
	callRetire  rpc.Method[uint64, rpc.None]                          = "retire"
	callGather  rpc.Method[gathering, []source]                       = "gather"
	callFound   rpc.Method[founding, successor]                       = "found-successor"
	callRoot    rpc.Method[rootChange, rpc.None]                      = "change-root"
	callSettle  rpc.Method[successor, rpc.None]                       = "settle-successor"
)

// Parts are the others that an Operator works through.
type Parts struct {
	Members *members.Members
	Groups  *remote.Groups
	Survey  *survey.Survey
	Shelf   Shelf
	Janitor *janitor.Janitor
	Status  *status.Status
}

// Operator is safe for concurrent use.
type Operator struct {
	*env.Env
	members   *members.Members
	directory *directory.Directory
	groups    *remote.Groups
	survey    *survey.Survey
	shelf     Shelf
	janitor   *janitor.Janitor
	status    *status.Status
	archive   Archive // nil in tests without one

	rebuilds work.Slots
	recorded [4096]atomic.Pointer[groupTerm] // the last that RecordTerms has, by group
}

// New returns a node's part in rescues and removals.
func New(p Parts) *Operator {
	return &Operator{
		Env: p.Members.Env, members: p.Members, directory: p.Members.Directory(), groups: p.Groups,
		survey: p.Survey, shelf: p.Shelf, janitor: p.Janitor, status: p.Status,
		rebuilds: make(work.Slots, sourcesAtOnce),
	}
}

// Serve answers other nodes from now on.
func (op *Operator) Serve() {
	callFence.Handle(op.Peers, op.fenceHere)
	callForesee.Handle(op.Peers, op.Host.WouldRefuse)
	callRetire.Handle(op.Peers, op.retireHere)
	callGather.Handle(op.Peers, op.gatherHere)
	callFound.Handle(op.Peers, op.foundHere)
	callRoot.Handle(op.Peers, op.changeRootHere)
	callSettle.Handle(op.Peers, op.settleHere)
	callConfirm.Handle(op.Peers, func(ctx context.Context, q confirmation) (rpc.None, error) {
		return rpc.None{}, op.confirmHere(ctx, q)
	})
}
