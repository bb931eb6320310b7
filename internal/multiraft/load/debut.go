package load

import "time"

// A node that starts in a busy cell hears from all its leaders at once. With thousands of those it has no CPU to
// forward a share of the calls as well, and they are better off at the others until that has passed.
const (
	// The CPU's figure takes measuredAfter to show that.
	measuredAfter = 600 * time.Millisecond
	// After longestDebut it takes its share whatever that says.
	longestDebut = 20 * time.Second
)

// A Debut is the time from a node's start until it first has CPU to spare. It never begins again.
type Debut struct {
	servingSince time.Duration
	over         bool
}

// Note takes whether the node speaks for its replicas yet, and whether it could take calls, as by [Spare].
func (d *Debut) Note(now time.Duration, serving, fit bool) {
	if !serving {
		d.servingSince = now
	}
	d.over = d.over || now >= longestDebut || fit && now-d.servingSince >= measuredAfter
}

// Over reports whether it is.
func (d *Debut) Over() bool { return d.over }
