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
