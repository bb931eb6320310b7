package files

// flushShare is the share of the limit at which one file is flushed regardless.
const flushShare = 32

// memory keeps the books of committed deltas that are not yet in their files. As they grow:
//
//	5/8 of the limit   the largest are flushed
//	5/4                flushes no longer give way to clients
//	3/2                more of them run at once
//	2                  followers leave further entries in the log
//	3                  leaders refuse writes
type memory struct {
	limit int64
	// pending and footprint sum those of the files. pressure counts each footprint only up to the
	// size at which it is flushed regardless, or one large transaction would have them all flushed.
	pending, footprint, pressure int64
}

// change books that a file has so many more bytes pending, and a new footprint.
func (m *memory) change(pending, was, is int64) {
	most := m.limit / flushShare
	m.pending += pending
	m.footprint += is - was
	m.pressure += min(is, most) - min(was, most)
}

// pressed reports whether a file's deltas should leave memory. Room is kept for the pages of a
// leader even while the node leads nothing, or it would owe a burst of flushes just as it began to.
func (m *memory) pressed(footprint int64) bool {
	return footprint > m.limit/flushShare || m.pressure > m.limit ||
		min(m.pending, m.pressure) > m.limit*5/8
}

func (m *memory) impatient() bool { return m.pressure >= m.limit*5/4 || m.footprint >= 3*m.limit }
func (m *memory) urgent() bool    { return m.pressure > 3*m.limit/2 }
func (m *memory) hasRoom() bool   { return m.pending < 2*m.limit }
func (m *memory) exhausted() bool { return m.pending > 3*m.limit }
