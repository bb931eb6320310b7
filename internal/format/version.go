package format

import "fmt"

// Version is a cluster's version: it says which formats its nodes may write and send. It is
// replicated, never falls, and rises only when every node can read it, and beyond [OldestServed] only
// when an operator asks. So nodes of two builds can run side by side, and until then the older build can be put back.
// Allows, in package topology, is the test for it.
type Version int

// Each version says what it allows that the one before did not.
const (
	// First is the version of a cluster that was founded before there were any.
	First Version = iota + 1
	// Second is that of 0.1.0. Both allow the same, since no earlier build can run beside that one.
	Second
	// Third is that of commit 8c37632c.
	Third
	// Fourth is that of release 0.2. CHANGELOG.md lists what waits for it.
	Fourth
	// Fifth is that of release 0.3. CHANGELOG.md lists what waits for it.
	Fifth

	next
)

// OldestServed is the oldest version whose formats this build writes. It raises an older cluster to that by itself.
const OldestServed = Third

// Range is the versions whose data a build opens.
type Range struct {
	Oldest Version `json:"oldest"`
	Newest Version `json:"newest"`
}

// Readable returns the range of this build.
func Readable() Range { return Range{First, next - 1} }

// Has reports whether v is in the range.
func (r Range) Has(v Version) bool { return r.Oldest <= v && v <= r.Newest }

func (r Range) String() string {
	if r.Oldest == r.Newest {
		return fmt.Sprint(r.Oldest)
	}
	return fmt.Sprintf("%d to %d", r.Oldest, r.Newest)
}
