package offheap

import "bytes"

// Checked returns an arena for tests and tools. Its memory is Go's, and is never used twice. It
// overwrites what is freed, so a later read gets nonsense, and a later write or a second Free panics.
func Checked() *Arena { return new(Arena) }

// Checks reports whether it is such an arena. To keep memory from it for reuse would hide mistakes.
func (a *Arena) Checks() bool { return !a.mapped }

const (
	// As a pointer poison faults, and no delta begins with it.
	poison, unwritten = 0xdb, 0xcd
	quarantined       = 64
)

// A checker keeps a checked arena's allocations alive, and watches those that were freed last.
type checker struct {
	live map[*byte]bool
	ring [quarantined][]byte
	next int
}

func (c *checker) keep(b []byte) []byte {
	if c.live == nil {
		c.live = map[*byte]bool{}
	}
	c.live[&b[0]] = true
	return b
}

func (c *checker) giveBack(b []byte) {
	if !c.live[&b[0]] {
		panic(freedTwice)
	} else if oldest := c.ring[c.next]; bytes.Count(oldest, []byte{poison}) != len(oldest) {
		panic("offheap: memory was written after it was freed")
	}
	delete(c.live, &b[0])
	clear(b) // by words, or the collector might see half a pointer
	b[0] = poison
	for n := 1; n < len(b); n *= 2 {
		copy(b[n:], b[:n])
	}
	c.ring[c.next], c.next = b, (c.next+1)%quarantined
}
