package status

import (
	"github.com/flotilla-db/flotilla/internal/cluster/health"
	"github.com/flotilla-db/flotilla/internal/cluster/survey"
	"github.com/flotilla-db/flotilla/internal/format"
)

// The states of a [Node].
const (
	NodeUp       = "up"
	NodeDown     = "down"
	NodeDraining = "draining"
	NodeDrained  = "drained"
)

// Node is one member of the cluster. Its counts leave out Flotilla's own databases, and are zero
// while it is down.
type Node struct {
	Name     string `json:"name"`
	State    string `json:"state"`
	Cell     int    `json:"cell"`
	Zone     string `json:"zone"`
	HTTP     string `json:"http"`
	Peer     string `json:"peer"`
	Replicas int    `json:"replicas"`
	Leaders  int    `json:"leaders"`
	// Version names its build, and Reads has the cluster versions at which that can serve. Both are
	// left out while it is down.
	Version string       `json:"version,omitempty"`
	Reads   format.Range `json:"reads,omitzero"`
	// Joined tells it from other nodes that have had its name.
	Joined int `json:"-"`
}

// Overview is the whole cluster at a glance. Its figures are sums over the nodes, except that P99
// and RecoverySeconds are those of the worst node.
type Overview struct {
	Cluster        string         `json:"cluster"`
	ClusterVersion format.Version `json:"cluster_version"`
	Cells          int            `json:"cells"`
	Shards         int            `json:"shards"`
	health.Verdict

	// These count tenants' databases, each once.
	Databases   int `json:"databases"`
	AtRisk      int `json:"at_risk"`     // those that one more failure could stop
	Unavailable int `json:"unavailable"` // those that take no writes
	Moving      int `json:"moving"`      // those whose replicas are changing nodes
	// Incomplete says that part of the directory could not be read, so that the counts are not exact.
	// Databases and Unavailable then include Estimated databases of which no replica is in reach.
	Incomplete bool `json:"incomplete"`
	Estimated  int  `json:"estimated"`

	Backup health.Backup `json:"backup"`

	Activity
	Nodes   []NodeOverview        `json:"nodes"`
	Busiest []survey.BusyDatabase `json:"busiest"`
}

// NodeOverview is one node's part of an [Overview].
type NodeOverview struct {
	Node
	Activity
	Load           float64 `json:"load"`  // calls a second on the databases that it leads
	CPU            float64 `json:"cpu"`   // 1 is one whole core
	Awake          int     `json:"awake"` // replicas that are not asleep
	SyncsPerSecond float64 `json:"syncs_per_second"`
	EntriesPerSync float64 `json:"entries_per_sync"`
	Elections      uint64  `json:"elections"`
	LogBytes       int64   `json:"log_bytes"`
	DiskFree       int64   `json:"disk_free"`
}

// Activity holds the figures that both a node and the cluster have.
type Activity struct {
	Rate    float64 `json:"rate"`    // SQL requests a second from clients
	P99     float64 `json:"p99_ms"`  // of those requests, over the last few seconds
	Damaged int     `json:"damaged"` // replicas that failed their checksums

	Recovering      int     `json:"recovering"` // replicas that are catching up or wait to
	RecoveryBytes   int64   `json:"recovery_bytes"`
	RecoverySeconds float64 `json:"recovery_seconds"` // an estimate of the time left; 0 if unknown
}
