package tenants

import (
	"github.com/flotilla-db/flotilla/internal/cluster/health"
)

// DatabasePage is one page of the directory, in order of name. Next is empty on the last.
type DatabasePage struct {
	Databases []DatabaseEntry `json:"databases"`
	Next      string          `json:"next"`
	// Incomplete says that part of the directory could not be read. A list by state may then lack
	// databases with no replica in reach, and a partial list lacks names of the MissingCells.
	Incomplete   bool  `json:"incomplete,omitempty"`
	MissingCells []int `json:"missing_cells,omitempty"`
}

// DatabaseEntry is what the directory knows without waking the database.
type DatabaseEntry struct {
	Name  string   `json:"name"`
	Nodes []string `json:"nodes"`
	// ID tells a database from an earlier one of the same name.
	ID uint64 `json:"id,string"`
	// PastUnknown says that it was imported with tables, and no word of the migrations that it has had.
	PastUnknown bool `json:"past_unknown,omitempty"`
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
	// Suspended says that it refuses its clients' calls, or with WritesOnly their writes.
	Suspended  bool `json:"suspended,omitempty"`
	WritesOnly bool `json:"writes_only,omitempty"`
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
