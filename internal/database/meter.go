package database

import (
	"time"

	"github.com/flotilla-db/flotilla/internal/hrana"
)

// Usage is what clients' calls to a database have taken. Flotilla's own calls count for nothing.
type Usage struct {
	// Calls are those that got a response, and the rows are those of their statements.
	Calls, RowsWritten, RowsReturned int64
	// CPU includes calls that failed, or had to be run again.
	CPU time.Duration
}

// Plus returns the sum.
func (u Usage) Plus(v Usage) Usage {
	return Usage{u.Calls + v.Calls, u.RowsWritten + v.RowsWritten, u.RowsReturned + v.RowsReturned, u.CPU + v.CPU}
}

// A meter has an open database's Usage since it was last taken. Any goroutine may add to it.
type meter struct {
	calls, rowsWritten, rowsReturned, cpu counter
	// hadTurn says that the database's size may have changed. It is guarded by Manager.mu.
	hadTurn bool
}

// A Bill is what the latest run of a call will add to the Usage, if the call gets its response.
type Bill struct {
	Due                       bool // it is a client's, and has a request
	RowsWritten, RowsReturned int64
}

func (m *meter) charge(b Bill) {
	if b.Due {
		m.calls.Add(1)
		m.rowsWritten.Add(b.RowsWritten)
		m.rowsReturned.Add(b.RowsReturned)
	}
}

// A thread's clock costs a system call. So a turn of under shortTurn is taken to have worked throughout, and
// so is the thread from its last reading to the start of a longer one, if that is under meterSlack.
const (
	shortTurn  = 300 * time.Microsecond
	meterSlack = time.Millisecond
)

// meteredTurn is runTurn, and charges the processor's time unless no client's call was in it.
func (t *tenant) meteredTurn(w *worker, start, maxWait time.Duration) {
	from := w.Thread().EstimateTime(meterSlack, start)
	w.x.billed = false
	if t.runTurn(w, start, maxWait); !w.x.billed {
		return
	}
	now := t.m.now()
	worked := now - start
	if worked > shortTurn {
		worked = max(w.Thread().TimeWithin(0, now)-from, 0)
	}
	t.meter.cpu.Add(int64(worked))
}

// readMeter moves a database's usage to the Manager's. The caller holds mu.
func (m *Manager) readMeter(t *tenant) {
	c := &t.meter
	u := Usage{c.calls.Swap(0), c.rowsWritten.Swap(0), c.rowsReturned.Swap(0), time.Duration(c.cpu.Swap(0))}
	if u != (Usage{}) || c.hadTurn {
		m.usage[t.group], c.hadTurn = m.usage[t.group].Plus(u), t.calls.Load() > 0
	}
}

// TakeUsage returns, by group, what has been used at this node since the last call. A database
// whose size may have changed is there even if it has used nothing.
func (m *Manager) TakeUsage() map[uint64]Usage {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, t := range m.tenants {
		m.readMeter(t)
	}
	taken := m.usage
	m.usage = map[uint64]Usage{}
	return taken
}

// measure ends a statement that has succeeded.
func (x *executor) measure(returned, scanned, written int64) hrana.Stats {
	x.bill.RowsReturned += returned
	return statsOf(returned, scanned, written, x.endStatement())
}

func statsOf(returned, scanned, written int64, took time.Duration) hrana.Stats {
	if returned == 0 {
		took = took.Truncate(time.Millisecond) // so that a write's result has a short form: see keys.Abbreviate
	}
	return hrana.Stats{RowsRead: max(returned, scanned), RowsWritten: written, Duration: took}
}

// billable is false for Flotilla's own calls, and for the console's look at a schema: no other call is read-only
// without an application's token.
func (c *Call) billable() bool { return !c.System && (c.isTenants() || !c.ReadOnly) }
