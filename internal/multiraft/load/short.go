package load

import "time"

// Short reports whether this node's CPU has nothing left for work that can be done without.
func (m *Meter) Short() bool { return m.usage.CPU > fullAbove }

// ShortLately is for such work that takes a while. An overload has lulls.
func (m *Meter) ShortLately() bool { return m.loop.Now() < m.shortUntil }

const fullAbove, longestLull = 90, time.Second
