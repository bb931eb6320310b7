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

func (c *checker) take(size int) []byte {
	if c.live == nil {
		c.live = map[*byte]bool{}
	}
	b := bytes.Repeat([]byte{unwritten}, size)[:size:size]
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
	b[0] = poison
	for n := 1; n < len(b); n *= 2 {
		copy(b[n:], b[:n])
	}
	c.ring[c.next], c.next = b, (c.next+1)%quarantined
}
