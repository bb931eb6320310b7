package members

import (
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/format"
)

func (m *Members) install(t *topology.Topology) {
	if t.Allows(format.Future) {
		format.FutureAllowed.Store(true)
	}
	m.installAsToday(t)
}
