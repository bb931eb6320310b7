package cluster

import "github.com/flotilla-db/flotilla/internal/format"

// Allows reports whether the cluster has a version, once this node is a member.
func (f Fleet) Allows(v format.Version) bool { return f.View().Allows(v) }
