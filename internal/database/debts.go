package database

import (
	"github.com/flotilla-db/flotilla/internal/machine"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// debts is the memory that a database has borrowed from the node for what waits: responses for their
// commit, and transactions for their next call.
type debts struct {
	m        *Manager
	held     counter // for responses
	between  counter // for transactions; its part of Manager.between
	ofWriter int64   // the part of that for tenant.txn, which belongs to the turn
}

// A connection's first megabytes come from no pool, so that no small call is ever short of memory. But
// thousands of transactions may be waiting for their clients. So what each keeps of those between two
// calls is borrowed, beyond what an ordinary one needs, and the call that would keep too much is refused.
// The readers of one database may have a readersShare of the budget for that.

// freeBetween is not counted on the writer, and maxIdleReader not on a reader.
const freeBetween = 512 << 10

// keepBetween sets kept to what a connection keeps beyond free, and reports whether there is room for that.
func (d *debts) keepBetween(kept *int64, conn *sqlite.Conn, free int64) bool {
	more := max(min(conn.Memory(), sqlite.OwnMemory)-free, 0) - *kept
	if more == 0 {
		return true
	}
	if node := d.m.options.pool.Node; more < 0 {
		node.Repay(-more)
	} else if !node.Borrow(d.between.Load(), more) {
		return false
	}
	*kept += more
	limit, all, own := d.m.options.betweenMemory, d.m.between.Add(more), d.between.Add(more)
	return more < 0 || all <= limit && (own <= limit/readersShare || kept == &d.ofWriter)
}

func (d *debts) forgetBetween(kept *int64) {
	if *kept != 0 {
		d.m.options.pool.Node.Repay(*kept)
		d.m.between.Add(-*kept)
		d.between.Add(-*kept)
		*kept = 0
	}
}

// freeHeld is the largest response that waits for its commit without a loan. Turns go on while a
// commit takes its time, so thousands may be waiting.
const freeHeld = 16 << 10

// mayHold reports whether the node has lent the room for a response, which must else be undone. The loan
// lasts until the job is answered, and serves for any later response that is no larger.
func (d *debts) mayHold(j *job, response []byte) bool {
	more := int64(len(response)) - j.borrowed
	if len(response) <= freeHeld || more <= 0 || j.System {
		return true
	}
	if !d.m.options.pool.Node.Borrow(d.held.Load()+machine.Relayed.Held(j.Group), more) {
		return false
	}
	j.borrowed += more
	d.held.Add(more)
	return true
}

func (d *debts) repayHeld(j *job) {
	if j.borrowed > 0 {
		d.m.options.pool.Node.Repay(j.borrowed)
		d.held.Add(-j.borrowed)
	}
}
