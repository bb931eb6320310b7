package stock

// ChecksAhead reports whether statements may be checked before the earlier ones of their transaction have run.
// [Guard.CheckWrite] then refuses none, and [Guard.CheckStatement] says what it would say later, if those succeed.
func (g *Guard) ChecksAhead() bool {
	if g.conn == nil {
		return true
	}
	mayBeHeld := !g.call.Closes && !g.counters.hidden && g.conn.Autocommit() // see lostCounters
	return !g.doomed.Opens && !mayBeHeld
}
