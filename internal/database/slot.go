package database

import "time"

type tenantState uint8

const (
	resting tenantState = iota
	ready               // in Manager.ready
	running             // in a turn
	rerun               // in a turn, and due another
)

// A slot is all that the scheduler knows of a tenant: nothing of streams or SQL. It is guarded by Manager.mu.
type slot struct {
	state                          tenantState
	readyAt                        time.Duration
	usedAt                         time.Duration
	overlapUntil, interactiveUntil time.Duration
	footprint                      int64 // see residence
	turnBegan, takeOverEnd         time.Duration
	overtaking                     bool   // a goroutine is about to
	inbox                          []*job // for the next turn
	gathered                       []*job // for the next burst; fewer than fullTurn
	grant                          *grant // for the next turn
	backlog                        int    // queue.len() as the last turn left it
	diskCost                       diskCost
	awaitsGrant                    bool         // asking, and with calls, as the last turn left it
	bulky                          bool         // yielding() as the last turn left it
	inTransaction                  bool         // txn != nil as the last turn left it
	shownTxn                       *transaction // that one, for operators
}

// schedule sees to it that t gets a turn that begins after now. The caller holds mu.
func (m *Manager) schedule(t *tenant, now time.Duration) {
	switch t.state {
	case resting:
		if m.ready.len() == 0 {
			m.caughtUp = now
		}
		t.state, t.readyAt = ready, now
		m.ready.lineOf(t).push(t)
	case running:
		t.state = rerun
	}
}

// expectedDelay is how long the calls that are queued now would keep another one waiting.
func (s *slot) expectedDelay(lag time.Duration) time.Duration {
	queued := len(s.inbox) + s.backlog
	return lag * time.Duration((queued+callsPerTurn-1)/callsPerTurn)
}
