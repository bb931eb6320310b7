package cluster

import (
	"github.com/flotilla-db/flotilla/internal/database/feed"
	"github.com/flotilla-db/flotilla/internal/format"
)

// Allows reports whether the cluster has a version, once this node is a member.
func (f Fleet) Allows(v format.Version) bool { return f.View().Allows(v) }

var noFleetFeed feed.Setting

// FleetFeed returns the setting of the change feed for all databases. It takes no lock, and must not be changed.
func (c *Cluster) FleetFeed() *feed.Setting {
	if v := c.members.View(); v != nil {
		return &v.Feed
	}
	return &noFleetFeed
}
