package database

import (
	"errors"
	"time"

	"github.com/flotilla-db/flotilla/internal/database/scheduler"
	"github.com/flotilla-db/flotilla/internal/machine"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// errDelaysOthers ends a call that has kept the earlier writes of its turn from their commit. It runs again after that.
var errDelaysOthers = errors.New("the call needs a turn of its own")

// tooManyWrites bounds the line. Each has a thread, and up to 8 MiB that it has borrowed from nobody. Most have far less, so
// a burst of them may be longer while the memory that the node measures is small.
func tooManyWrites(waiting int) bool {
	each := int64(4 << 20)
	if rest := machine.Account.Entries()[2]; max(rest, sqlite.MemoryInUse()) > machine.Memory()/5 {
		each = 32 << 20
	}
	return int64(waiting) >= min(machine.Memory()/each, 2048)
}

// A writePacer paces the call that runs on a tenant's connection, and takes what that waits off its clock.
type writePacer struct {
	scheduler.WritePacer
	t *tenant // nil between calls
	x *executor
	// givesWayAt is zero unless the turn has earlier writes, and the call can run again.
	givesWayAt time.Duration
}

// run is [executor.run] on the tenant's connection.
func (p *writePacer) run(t *tenant, x *executor, j *job, c conditions) ([]byte, *transaction, error) {
	*p = writePacer{WritePacer: t.m.scheduler.BeginWrite(x, x.thread, t.m.options.writePatience), t: t, x: x}
	if t.txn == nil && t.head.Unsealed() > 0 && !j.gaveWay {
		p.givesWayAt = t.m.now() + t.m.options.TransactionTimeout/5
	}
	defer p.end()
	return x.run(t, j, t.conn, c)
}

func (p *writePacer) end() {
	p.End()
	*p = writePacer{}
}

func (p *writePacer) pace() error {
	if p.t == nil {
		return nil
	}
	// If it failed later, all that it has done would be done again.
	if o := &p.t.m.options; p.t.conn.Shared() && p.t.m.now()-p.x.started > min(o.TransactionTimeout, o.MaxCallTime)/10 {
		return sqlite.ErrShared
	}
	if p.mustGiveWay() {
		return errDelaysOthers
	}
	waited, goesOn := p.Pace()
	if waited != 0 {
		p.x.started += waited
		p.t.conn.Excuse(waited)
	}
	if !goesOn {
		return errStarved
	}
	return nil
}

func (p *writePacer) mustGiveWay() bool {
	if p.givesWayAt == 0 {
		return false
	}
	staged := p.t.large.file
	return p.t.m.now() > p.givesWayAt || staged != nil && staged.Spilled()
}

// Ended implements [scheduler.Write].
func (x *executor) Ended() bool { return x.whyEnded() != nil }
