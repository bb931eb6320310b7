package format

import "fmt"

// Version is a cluster's version: it says which formats its nodes may write and send. It is
// replicated, never falls, and rises only when an operator asks and every node can read it. So
// nodes of two builds can run side by side, and until then the older build can be put back.
// Allows, in package topology, is the test for it.
type Version int

// Each version says what it allows that the one before did not.
const (
	// First is the version of a cluster that was founded before there were any.
	First Version = iota + 1
	// Second is that of 0.1.0. Both allow the same, since no earlier build can run beside that one.
	Second
	// Third is that of the release after 0.1.0. CHANGELOG.md lists what waits for it.
	Third

	next
)

// Range is the versions at which a build can serve.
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
