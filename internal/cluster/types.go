package cluster

import "github.com/flotilla-db/flotilla/internal/cluster/health"

// DatabasePage is one page of the directory, in order of name. Next is empty on the last.
type DatabasePage struct {
	Databases []DatabaseEntry `json:"databases"`
	Next      string          `json:"next"`
	// Incomplete says, of a list by state, that part of the directory could not be read. Databases
	// with no replica in reach may then be missing.
	Incomplete bool `json:"incomplete,omitempty"`
}

// DatabaseEntry is what the directory knows without waking the database.
type DatabaseEntry struct {
	Name  string   `json:"name"`
	Nodes []string `json:"nodes"`
	// ID tells a database from an earlier one of the same name.
	ID uint64 `json:"id,string"`
	// Condition is set in a list by state.
	Condition health.Condition `json:"condition,omitempty"`
}

// Database is the state of one database, by its replicas' own word.
type Database struct {
	Name     string    `json:"name"`
	ID       uint64    `json:"id,string"` // see Ref
	Leader   string    `json:"leader"`
	Size     int64     `json:"size"`
	MaxSize  int64     `json:"max_size,omitempty"`
	Cell     int       `json:"cell"`
	Replicas []Replica `json:"replicas"`
}

// The roles of a [Replica].
const (
	RoleLeader      = "leader"
	RoleFollower    = "follower"
	RoleLearner     = "learner"
	RoleUnreachable = "unreachable"
)

// Replica is one copy of a database.
type Replica struct {
	Node    string `json:"node"`
	Role    string `json:"role"`
	Applied uint64 `json:"applied"`
	Damaged bool   `json:"damaged,omitempty"`
}

// Verification compares the bytes of a database's replicas at one log index.
type Verification struct {
	Identical bool `json:"identical"`
	// Damaged names the nodes whose file failed its checksums, even if it has been rebuilt since.
	Damaged  []string        `json:"damaged,omitempty"`
	Replicas []ReplicaDigest `json:"replicas"`
}

// ReplicaDigest is one replica's hash, or the reason why it has none.
type ReplicaDigest struct {
	Node   string `json:"node"`
	Index  uint64 `json:"index"`
	SHA256 string `json:"sha256"`
	Error  string `json:"error,omitempty"`
}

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
}

// Overview is the whole cluster at a glance. Its figures are sums over the nodes, except that P99
// and RecoverySeconds are those of the worst node.
type Overview struct {
	Cluster string `json:"cluster"`
	Cells   int    `json:"cells"`
	Shards  int    `json:"shards"`
	health.Verdict

	// These count tenants' databases, each once.
	Databases   int `json:"databases"`
	AtRisk      int `json:"at_risk"`     // those that one more failure could stop
	Unavailable int `json:"unavailable"` // those that take no writes
	Moving      int `json:"moving"`      // those whose replicas are changing nodes

	Activity
	Nodes   []NodeOverview `json:"nodes"`
	Busiest []BusyDatabase `json:"busiest"`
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

// BusyDatabase is one of the databases with the most calls.
type BusyDatabase struct {
	Name   string  `json:"name"`
	Leader string  `json:"leader"`
	Rate   float64 `json:"rate"`
	Size   int64   `json:"size"`
}

// ValidName reports whether a tenant's database may have this name. Flotilla's own
// databases begin with an underscore, so no client can name them.
func ValidName(name string) bool {
	if name == "" || len(name) > 63 {
		return false
	}
	for i := range len(name) {
		c := name[i]
		alphanumeric := 'a' <= c && c <= 'z' || '0' <= c && c <= '9'
		if !alphanumeric && (i == 0 || c != '_' && c != '-') {
			return false
		}
	}
	return true
}
