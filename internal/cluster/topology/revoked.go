package topology

import "github.com/flotilla-db/flotilla/internal/auth"

// SavedRevocations returns the list for a backup. A cluster that recovers from it then takes this one's tokens.
func (t *Topology) SavedRevocations() auth.Revoked { return t.Revoked.Of(t.Cluster) }
