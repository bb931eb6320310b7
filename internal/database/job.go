package database

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/flotilla-db/flotilla/internal/database/stream"
	"github.com/flotilla-db/flotilla/internal/multiraft/receipts"
)

// A job is a call from Submit to its reply.
type job struct {
	Call
	done    func(Reply)
	arrived time.Duration
	bill    Bill

	admitted       bool              // by a leader that a majority has confirmed since it arrived
	passedThrottle bool              // the node's throttle has let it through; any other call must ask if it proves large
	gaveWay        bool              // see errDelaysOthers
	needsWriter    bool              // it writes, or leaves a transaction open that may
	staysInLine    bool              // it cannot overtake, or has run and cannot do so again
	unrecorded     []byte            // the result from a reader, which only the writer can record under its key
	ended          stream.Ending     // of its baton's transaction, if that was looked up
	cutoff         int64             // from before its token was checked, since the floor can rise while it runs
	termsOf        leadership        // under which the group's terms were last recorded for it
	position       receipts.Position // for its reply

	// See shared.go. It may share in its present dispatch; it never will; and its response depends on the shared transaction.
	shares, unshared, provisional bool

	keyUse  keyUse
	listing listing
	opens   *fate // of the transaction that it has begun, and left open
	// late says that it came to end a transaction which another call has committed, or may have.
	late bool

	held     bool // for dispatchSafely
	answered atomic.Bool
	// It has been dispatched; and nothing knows of it but the list of held calls, so its memory is free once that is released.
	hadTurn, reusable bool

	// While it waits for the commit that ends its turn, it has a response, a reader that will make
	// one, or both: then the reader takes the transaction that the call began. With neither
	// it waits only to be admitted.
	response []byte
	borrowed int64 // for that or unrecorded, until the job is answered
	wrote    bool
	recorded bool   // see Reply.Recorded
	message  string // of its OK
	reader   *reader
	sharer   leadership // set if a follower may take the reader's place
}

// spareJobs would otherwise be the largest part of a busy node's garbage.
var spareJobs = sync.Pool{New: func() any { return new(job) }}

func newJob(c *Call, done func(Reply), arrived time.Duration) *job {
	j := spareJobs.Get().(*job)
	j.Call, j.done, j.arrived = *c, done, arrived
	return j
}

// wentStraight reports whether a job that is held after its first dispatch has only its answer to come, and has been
// given to no reader, overtaker or operator. Those may keep it beyond its answer.
func (j *job) wentStraight() bool { return !j.needsLoop() && !j.admitted && j.listing.id == 0 }

func (j *job) recycle() {
	*j = job{}
	spareJobs.Put(j)
}
