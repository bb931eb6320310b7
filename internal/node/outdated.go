package node

import (
	"sync/atomic"

	"github.com/flotilla-db/flotilla/internal/cluster"
	"github.com/flotilla-db/flotilla/internal/database"
)

// A versionGate keeps clients' calls, which an older node may forward, from the databases of an outdated cluster.
type versionGate struct {
	databases *database.Manager
	cluster   atomic.Pointer[cluster.Cluster] // set before the node can lead
}

func (g *versionGate) Submit(call database.Call, done func(database.Reply)) {
	if c := g.cluster.Load(); c != nil && !call.System {
		if err := c.Outdated(); err != nil {
			done(database.Reply{Status: database.NotApplied, Message: err.Error()})
			return
		}
	}
	g.databases.Submit(call, done)
}
