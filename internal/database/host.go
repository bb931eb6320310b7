package database

import (
	"errors"
	"strings"
	"time"

	"github.com/flotilla-db/flotilla/internal/host"
	"github.com/flotilla-db/flotilla/internal/multiraft"
	"github.com/flotilla-db/flotilla/internal/multiraft/receipts"
	"github.com/flotilla-db/flotilla/internal/pages"
)

// engine is what a Manager needs of host.Host.
type engine interface {
	Lead(group uint64, lost func(), done func(leadership, error))
	PinAt(group uint64, at multiraft.Commit, done func(*pages.Snapshot, error))
	Beside(done func(error)) func(error)
	Kick()
	Hurry()
	Interactive() bool
	Resume()
	LoopShare() float64
	Swamped() bool
}

// leadership is what it needs of multiraft.Proposer.
type leadership interface {
	Head() *pages.Head
	Settings() multiraft.Settings
	System() bool
	Lost() bool
	Admit(write bool) error
	AdmitInPlace() error
	AdmitSize(bytes int) error
	AdmitStaged(bytes int) error
	Throttle() error
	Charge(bytes int) error
	Commit(delta []byte, done func(error))
	Confirm(done func(error))
	Position() receipts.Position
	Honours(receipts.Ticket) bool
	Enclose(list []byte)
	Inquire(receipts.Ticket, func(receipts.Outcome, []byte, error))
	Count(calls int)
	Announce() multiraft.Commit
	Hold(bool)
	Release()
}

type raftHost struct{ *host.Host }

func (h raftHost) Lead(group uint64, lost func(), done func(leadership, error)) {
	h.Host.Lead(group, lost, func(t *multiraft.Proposer, err error) { done(t, err) })
}

// refusal answers a call that the host would not let run.
func refusal(err error) Reply {
	if notLeader, ok := errors.AsType[*multiraft.NotLeaderError](err); ok {
		return Reply{Status: NotLeader, Leader: notLeader.Leader}
	}
	switch {
	case errors.Is(err, multiraft.ErrStopped), errors.Is(err, multiraft.ErrDamaged):
		return Reply{Status: NotLeader}
	case errors.Is(err, multiraft.ErrNoGroup):
		return Reply{Status: NoGroup}
	case errors.Is(err, multiraft.ErrDeleted):
		return Reply{Status: Deleted}
	case errors.Is(err, multiraft.ErrNoQuorum):
		// The others may well have a majority, and a leader.
		return Reply{Status: NotLeader,
			Message: "too few of the database's replicas can be reached; retry later"}
	case errors.Is(err, multiraft.ErrOverloaded):
		return notApplied(writesOverloaded)
	case errors.Is(err, multiraft.ErrDiskFull):
		return notApplied(diskFull)
	}
	return notApplied(err.Error())
}

func notApplied(message string) Reply { return Reply{Status: NotApplied, Message: message} }

const (
	diskFull           = "the disks have no room for this write; retry once space has been freed"
	noTempSpace        = "the disk has no room for temporary files; retry once space has been freed"
	noMemory           = "other calls hold the memory that this one needs; retry after a pause"
	noTime             = "the call ran out of time on a busy node; retry, or do less at once"
	notReady           = "the database is still being brought up to date from its log; retry shortly"
	nodeOverloaded     = "the node is overloaded; retry after a pause"
	writesOverloaded   = "the node is overloaded with writes; retry after a pause"
	databaseOverloaded = "the database has too many calls waiting; retry after a pause"
	tooManyReads       = "the node has more long reads than it can serve soon; retry after a pause"
)

// Pause returns how long a client should wait before it repeats a call that was refused for overload, and otherwise zero.
// It goes by the message, which is all that travels between nodes.
func (r *Reply) Pause() time.Duration {
	switch {
	case r.Status != NotApplied || !strings.HasSuffix(r.Message, afterAPause):
		return 0
	case r.Message == tooManyReads:
		return time.Second
	}
	return 100 * time.Millisecond
}

const afterAPause = "; retry after a pause"

// Crowded reports whether the call was refused unread, because its database had too many others waiting.
func (r *Reply) Crowded() bool {
	return r.Status == NotApplied && (r.Message == nodeOverloaded || r.Message == databaseOverloaded)
}
