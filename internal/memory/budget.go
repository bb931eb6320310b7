package memory

// A Budget is the most that each user of a node's memory may take, in bytes. These are all the shares that follow the
// node's size. The [Account] lowers Queued, Pending, LargeWrites and Transactions as the others grow. Those fit
// the node together, which a test asserts.
type Budget struct {
	// Queued is for deltas that are not committed yet, and Tails for the applied entries that slow followers may need.
	Queued, Tails int64
	// Pending is for committed deltas that are in no checkpoint, and the pages that leaders hold until then.
	Pending int64
	// LargeWrites is for all of those but one, until they are in a checkpoint.
	LargeWrites int64
	// Checkpoints is for the pages that they gather, Heads for those that leaders have read last, and Rereads for those
	// that queries have read twice.
	Checkpoints, Heads, Rereads int64
	// OpenDatabases is for their connections, and Transactions for what those keep between two calls.
	OpenDatabases, Transactions int64
	// Connections is what clients' connections keep however short of memory the node is.
	Connections int64
	// Spare is what the arena of a busy node keeps of the memory that has been freed. To give it back splits huge pages,
	// and the next checkpoint would only take it again.
	Spare int64
}

// BudgetOf returns that of a node with so many bytes.
func BudgetOf(node int64) Budget {
	// What a process needs whatever its load weighs most on a small node.
	spare := node - min(node*3/4, 512<<20)
	return Budget{
		Queued: min(node/6, 512<<20), Tails: min(node/48, 256<<20),
		Pending:     min(spare/2, max(4<<30, node/4)),
		LargeWrites: node / 12,
		Checkpoints: node / 24, Heads: node / 24, Rereads: min(node/48, 256<<20),
		OpenDatabases: node / 12, Transactions: node / 6, Connections: node / 8,
		Spare: min(node/12, 256<<20),
	}
}
