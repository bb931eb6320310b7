package load

// Short reports whether this node's CPU has nothing left for work that can be done without.
func (m *Meter) Short() bool { return m.usage.CPU > fullAbove }

const fullAbove = 90
