package topology

import "time"

// Backup says where a cluster saves its databases. It is zero while backup is off, and holds no credentials.
type Backup struct {
	// Archive is the URL of a prefix that is this cluster's alone, directly under the operator's.
	Archive string        `json:"archive"`
	Keep    time.Duration `json:"keep"`
	// Conflict, unless empty, says how a node has found another cluster's writes there. No node saves then.
	Conflict string `json:"conflict,omitempty"`
}

// Recovered is the last recovery that was begun in the cluster.
type Recovered struct {
	// Archive is a name, since one may be reached by several URLs.
	Archive string `json:"archive"`
	// At is a time in UTC, or empty for the latest state.
	At string `json:"at,omitempty"`
	// Whole says that it has ended with every database that the archive's cluster had. It needs format.Fifth.
	Whole bool `json:"whole,omitempty"`
}

// A Former is an archive that the cluster has left, and has yet to mark as outdated.
type Former struct {
	Archive string `json:"archive"`
	// Until is when its history is past keeping, in Unix seconds. From then on one attempt is enough.
	Until int64 `json:"until"`
	// Parted says that it was left in conflict, so another cluster may go on in it.
	Parted bool `json:"parted,omitempty"`
}
