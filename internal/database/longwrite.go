package database

import (
	"errors"
	"time"

	"github.com/flotilla-db/flotilla/internal/database/timeshare"
	"github.com/flotilla-db/flotilla/internal/machine"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// longWrite is the processor time from which a call on the writer takes turns with other databases' calls.
const longWrite = 8 * time.Millisecond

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

// A writePacer holds the call that runs on a tenant's connection to its turns. What the call waits for the
// processor, in the line or in the kernel, is off its clock for as long as its patience lasts. After that it is refused,
// unless it is the oldest.
type writePacer struct {
	t        *tenant // nil between calls
	x        *executor
	write    *timeshare.Write // nil until the call is a long one
	patience time.Duration
	// The Manager's clock and the thread's, as last read. Both are zero until the first pace.
	at, clock time.Duration
	// waitedElsewhere says that it has since waited for the disk or for memory.
	waitedElsewhere bool
	// givesWayAt is zero unless the turn has earlier writes, and the call can run again.
	givesWayAt time.Duration
}

// run is [executor.run] on the tenant's connection.
func (p *writePacer) run(t *tenant, x *executor, j *job, c conditions) ([]byte, *transaction, error) {
	*p = writePacer{t: t, x: x, patience: t.m.options.writePatience}
	if t.txn == nil && t.head.Unsealed() > 0 && !j.gaveWay {
		p.givesWayAt = t.m.now() + t.m.options.TransactionTimeout/5
	}
	defer p.end()
	return x.run(t, j, t.conn, c)
}

func (p *writePacer) end() {
	if p.write != nil {
		p.write.Leave()
	}
	*p = writePacer{}
}

func (p *writePacer) pace() error {
	if p.t == nil {
		return nil
	}
	m, conn := p.t.m, p.t.conn
	now, clock := m.now(), threadTime(thisThread)
	if f := p.t.large.file; p.givesWayAt != 0 && (now > p.givesWayAt || f != nil && f.Spilled()) {
		return errDelaysOthers
	}
	if p.at == 0 {
		p.at, p.clock = now, clock
	}
	used := clock - p.clock
	if p.write == nil {
		if used < longWrite || used < takeOverGrace && p.x.thread.takingOver.Load() {
			return nil
		}
		x := p.x
		p.write = m.writes.Join(func() bool { return x.whyEnded() != nil })
	}
	var preempted time.Duration
	if !p.waitedElsewhere {
		preempted = max(min(now-p.at-used, p.patience), 0)
	}
	goesOn := p.write.Yield(used, p.patience-preempted)
	p.at, p.clock, p.waitedElsewhere = m.now(), clock, false
	waited := preempted + p.at - now
	p.patience, p.x.started = p.patience-waited, p.x.started+waited
	if conn.Excuse(waited); !goesOn {
		return errStarved
	}
	return nil
}

// standAside comes before a wait for the disk or for memory, which another write may be holding.
func (p *writePacer) standAside() {
	if p.waitedElsewhere = true; p.write != nil {
		p.write.StandAside()
	}
}
