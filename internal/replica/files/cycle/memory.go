package cycle

// fileShare is the share of the limit at which one file is checkpointed regardless.
const fileShare = 8

// Memory keeps the books of committed deltas that are in no checkpoint, and of the pages that leaders
// hold until then. As they grow:
//
//	11/16 of the limit   files are checkpointed ahead of their turn
//	13/16                that no longer gives way to clients
//	7/8                  leaders refuse a growing share of the writes: see package overload
//	1, in deltas         followers leave further entries in the log
//
// While the node is short of memory, the first two marks are shares of soft, and the others of hard.
type Memory struct {
	limit, soft, hard int64
	// pending and footprint sum those of the files. pressure counts each footprint only up to the size
	// at which it is checkpointed regardless, or one large transaction would have them all checkpointed.
	pending, footprint, pressure int64
}

// NewMemory returns empty books.
func NewMemory(limit int64) Memory { return Memory{limit: limit, soft: limit, hard: limit} }

// Afford sets soft and hard. It keeps enough for small writes to go on, whatever else has taken the memory.
func (m *Memory) Afford(soft, hard int64) {
	m.soft, m.hard = min(max(soft, m.limit/4), m.limit), min(max(hard, m.limit/2), m.limit)
}

// Change books that a file has so many more bytes pending, and a new footprint.
func (m *Memory) Change(pending, was, is int64) {
	most := m.limit / fileShare
	m.pending += pending
	m.footprint += is - was
	m.pressure += min(is, most) - min(was, most)
}

// Pending returns the bytes of the deltas.
func (m *Memory) Pending() int64 { return m.pending }

// Footprint adds the leaders' pages.
func (m *Memory) Footprint() int64 { return m.footprint }

// TooLarge reports whether a file with that footprint is checkpointed regardless.
func (m *Memory) TooLarge(footprint int64) bool { return footprint > m.limit/fileShare }

// Pressed reports whether some deltas should leave memory.
func (m *Memory) Pressed() bool { return max(m.pressure, m.pending) > m.soft*11/16 }

// Impatient reports whether that must no longer give way to clients.
func (m *Memory) Impatient() bool { return m.pressure >= m.soft*13/16 || m.footprint >= m.soft }

// Tight reports whether leaders will soon refuse writes.
func (m *Memory) Tight() bool { return m.pressure > m.hard*3/4 }

// HasRoom reports whether followers may take more deltas.
func (m *Memory) HasRoom() bool { return m.pending < m.hard }

// Load returns how much of its limit counts as taken, when writes are rationed.
func (m *Memory) Load() (taken, limit int64) { return max(m.pressure, m.pending/2), m.hard }
