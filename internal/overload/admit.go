// Package overload owns the decision to refuse work. It has no state, clock or I/O: others measure, and act on what it says.
//
// [Admit] judges a call by the queues, and [Ration] the writes by where they are stored. Neither reads what the other says.
//
// One rule runs through the first. A burst is queued and worked off, and only a queue that has stood is kept short. Finishing goes
// before beginning, those that send most are refused first, and a quiet database never.
// journal/decisions/one-admission.md has the measurements.
package overload

import "time"

const (
	// MaxCalls bounds the unanswered calls of one database, and maxBytes their bodies. Its first call may be of any size.
	MaxCalls, maxBytes = 2048, 64 << 20
	// Once the node has maxNodeBytes in bodies, each database may have only fairBytes.
	maxNodeBytes, fairBytes = 256 << 20, 256 << 10

	// When databases wait MaxLag for a turn, each may have only one call. A node that is settling gives them settlingLag.
	MaxLag, settlingLag = time.Second, 5 * time.Second

	// While a shortage lasts, a database takes only what it can start within so long, and always one call.
	cpuDelay, DiskDelay = 80 * time.Millisecond, 300 * time.Millisecond
	// FullTurn is roughly how many calls a turn runs.
	FullTurn = 16
	// Calls wait in the rounds too, where no lag shows it. A node that is swamped there shares SwampedCalls for each worker.
	SwampedCalls = 512
)

// A Node is how the node stands.
type Node struct {
	// Its turns have stood in line for the CPU, its rounds have been long, or its disk is too slow for its reads. Each
	// is so only once it has lasted for longer than a hitch.
	ShortOfCPU, Swamped, ShortOfDisk bool
	// Settling says that it has just begun to lead many databases. Its backlog is that work, and will pass.
	Settling bool
	// NoRoomToOpen says that open databases have all the memory that they may.
	NoRoomToOpen bool

	Calls, Bytes       int64 // that are unanswered
	Databases, Workers int64
}

// A Database is how the one stands that a call is for.
type Database struct {
	Open bool
	// Bulk says that it stands in the line of those that do much work in each call.
	Bulk         bool
	Calls, Bytes int64 // that are unanswered
	Queued       int   // of those, for its next turn
	// Lag is how long the first of its line has waited, and DiskWait how long each of its calls lately has for the disk.
	Lag, DiskWait time.Duration
}

// A Call is what is known of one without decoding it.
type Call struct {
	Bytes int64
	// Finishes says that it may end a doubt, or a transaction that others wait for.
	Finishes bool
	// System is the cluster's own, for which clients' calls may be waiting. Returns has been admitted once, and sent round.
	System, Returns bool
}

// A Verdict says whether a call is taken.
type Verdict uint8

// The verdicts. A refusal says whose limit the call would pass.
const (
	Take Verdict = iota
	RefuseForNode
	RefuseForDatabase
)

// Admit decides on a call that has arrived at its database's leader.
func Admit(n Node, d Database, c Call) Verdict {
	bytes, maxLag := d.Bytes+c.Bytes, MaxLag
	if n.Settling && !d.Bulk {
		maxLag = settlingLag
	}
	switch {
	case c.Finishes && d.Calls < 2*MaxCalls && bytes < 2*maxBytes:
		return Take
	case d.Lag > maxLag && (d.Calls > 0 || !d.Open), !d.Open && n.NoRoomToOpen && !c.System:
		return RefuseForNode
	case d.Calls >= MaxCalls || d.Calls > 0 && bytes > maxBytes:
		return RefuseForDatabase
	case bytes > fairBytes && n.Bytes > maxNodeBytes,
		n.ShortOfCPU && d.Lag*time.Duration((d.Queued+FullTurn-1)/FullTurn) > cpuDelay,
		n.ShortOfDisk && d.DiskWait*time.Duration(d.Queued) > DiskDelay,
		n.Swamped && !n.Settling && !c.System && !c.Returns && n.hasItsShare(d):
		return RefuseForNode
	}
	return Take
}

// hasItsShare divides calls among databases. Up to three times as many are shared if that fills their turns, since a
// node that is refusing calls can least afford turns of a few.
func (n Node) hasItsShare(d Database) bool {
	calls, databases := SwampedCalls*n.Workers, max(n.Databases, 1)
	return n.Calls >= calls && d.Calls >= max(calls/databases, min(3*calls/databases, FullTurn), 1)
}
