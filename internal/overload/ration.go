package overload

// These marks are shares of the log's capacity that wait for checkpoints.
const (
	// From logThrottleAt on, the node refuses a growing share of its writes, unless they are few. A disk that is too slow
	// for its load has begun long before: see [Forecast].
	logThrottleAt = 13.0 / 16
	// From LogShortAt on it takes none. The rest is for what other leaders send, since dropping that would only add
	// recoveries to the disks' work.
	LogShortAt = 15.0 / 16
)

const (
	// The same, as shares of the memory for deltas. The rest goes to a trickle, which has to last through a long checkpoint.
	memoryThrottleAt, memoryShortAt, trickle = 7.0 / 8, 15.0 / 16, 1.0 / 8

	// Most of what a node's disk has to write comes from other leaders. If each went by its own disk alone, those that are a
	// little better off would fill the rest. So nodes that are all too slow take the share of the slowest, down to leastFollowed.
	// One whose disk keeps up goes by no other's, or one sick disk would hold back the cell.
	leastFollowed = 1.0 / 8

	// Checkpoints give way to clients wholly below patientBelow of the log's span, and not at all above impatientAbove.
	patientBelow, impatientAbove = 0.4, 0.85
	// followerPatience is the most that a node has while it runs no calls, as when it has just returned. Its
	// disk then keeps to the budget, but hardly rests.
	followerPatience = 0.1
)

// Stores are how the log, the disk and the memory stand, which all hold changes until their checkpoints.
type Stores struct {
	// Owed is how far the log has grown since the oldest of those changes. Span is how far it should, and Capacity how far it can.
	Owed, Span, Capacity int64
	// Deltas is the memory that they take, of MaxDeltas.
	Deltas, MaxDeltas int64
	Forecast
	// Queued is the bytes on their way to the log, and Full says that it can take no more.
	Queued int64
	Full   bool
	// Saturated says that the disk has been behind for a while, and Peers is the least share that another node takes.
	Saturated bool
	Peers     float64
	// Urgent says that something waits for the work on files, and OnlyFollows that no client does for this node.
	Urgent, OnlyFollows bool
}

// A Forecast is made from the speed of the latest checkpoints.
type Forecast struct {
	// Fits is the share of writes that would bring each file in time, and Binds says that no more may be taken.
	Fits  float64
	Binds bool
	// Lasts is the share with which the log's room would last for long, however full it is.
	Lasts float64
}

// Rations are what the stores leave for writes, and for the work on files.
type Rations struct {
	// Writes is the share of each database's writes to take now. Drains is that with which checkpoints keep up, and Own the
	// same without regard to peers.
	Writes, Drains, Own float64
	// Memory is the share that memory alone would allow, without the trickle.
	Memory float64
	// Bulk is the bytes that large writes may take. They stop where throttling would begin, which leaves the rest to small ones.
	Bulk int64
	// Patience says how far the work on files gives way to clients, from one down to zero.
	Patience float64
}

// Ration decides on them.
func Ration(s Stores) (r Rations) {
	log, memory := part(s.Owed, s.Capacity), part(s.Deltas, s.MaxDeltas)
	r.Memory = fall(memory, memoryThrottleAt, memoryShortAt)
	if memory < 1 {
		r.Own = min(max(fall(log, logThrottleAt, LogShortAt), s.Lasts), max(r.Memory, trickle))
	}
	if s.Binds {
		r.Own = min(r.Own, s.Fits)
	}
	if r.Drains = r.Own; s.Saturated {
		r.Drains = min(r.Own, max(s.Peers, leastFollowed))
	}
	if !s.Full {
		r.Writes = r.Drains
	}
	r.Bulk = min(int64(logThrottleAt*float64(s.Capacity))-s.Owed-s.Queued, int64(memoryThrottleAt*float64(s.MaxDeltas))-s.Deltas)
	if !s.Urgent {
		r.Patience = fall(part(s.Owed, s.Span), patientBelow, impatientAbove)
	}
	if s.OnlyFollows {
		r.Patience = min(r.Patience, followerPatience)
	}
	return r
}

func part(of, whole int64) float64 { return float64(of) / float64(max(whole, 1)) }

// fall goes from one to zero between two marks.
func fall(level, from, to float64) float64 { return min(max((to-level)/(to-from), 0), 1) }
