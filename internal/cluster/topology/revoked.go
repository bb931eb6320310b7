package topology

import (
	"github.com/flotilla-db/flotilla/internal/auth"
	"github.com/flotilla-db/flotilla/internal/format"
)

// SavedRevocations returns the list for a backup. A cluster that recovers from it then takes this one's tokens.
func (t *Topology) SavedRevocations() auth.Revoked {
	if !t.Allows(format.Third) {
		return t.Revoked
	}
	return t.Revoked.Of(t.Cluster)
}
