package multiraft

import (
	"errors"

	"github.com/flotilla-db/flotilla/internal/replica/files"
)

// Refusals. After any of these, nothing was changed.
var (
	ErrNoGroup     = errors.New("this node has no replica of the database")
	ErrDeleted     = errors.New("the database was deleted")
	ErrNoQuorum    = errors.New("a majority of the database's replicas cannot be reached")
	ErrOverloaded  = errors.New("the node is overloaded")
	ErrDiskFull    = errors.New("the disk is nearly full")
	ErrDamaged     = errors.New("the replica's file is damaged and is being rebuilt")
	ErrTooFewFiles = errors.New("most of the database's replicas cannot use their files; " +
		"writes resume once one is repaired")
	ErrOutruns = errors.New("the database is written faster than its missing replica can be copied; " +
		"retry after a pause")
	ErrIncarnation = errors.New("the node has taken a new identity")
	ErrExists      = errors.New("this node already has a replica of the database")
	ErrStarting    = errors.New("the node is still asking its peers what they remember of it")
	ErrBehind      = errors.New("the replica has yet to apply that entry")
	ErrNoCopy      = files.ErrNoCopy
	ErrNoDigest    = errors.New("the replica could not hash its file at that index")
)

// Outcomes of a proposal that is not known to have committed.
var (
	// ErrNotApplied is proof that the proposal has not taken effect and never will.
	ErrNotApplied = errors.New("the proposal was not applied")
	// ErrUnknown means that it takes effect wholly or not at all.
	ErrUnknown = errors.New("the outcome of the proposal is unknown")
)

// Reasons why an engine no longer runs.
var (
	// ErrStopped says nothing about the outcome of the call that returns it.
	ErrStopped = errors.New("the node has stopped")
	// ErrRetired means that the node has forgotten something it once synced. Opened again, it
	// takes a new identity and is given new replicas.
	ErrRetired = errors.New("the node's identity is retired")
)

// ErrFilesBehind is the end of a stop that has left some writes out of the files, through no fault of
// the disk's.
var ErrFilesBehind = errors.New("some databases' files may lack their latest writes; " +
	"nothing is lost, and the next start brings them level")

// NotLeaderError refuses a request that only the group's leader can serve. Nothing ran.
type NotLeaderError struct {
	// Leader is the node to ask instead, or empty if none is known.
	Leader string
}

func (e *NotLeaderError) Error() string {
	if e.Leader == "" {
		return "the database has no leader at the moment"
	}
	return "the database is led by " + e.Leader
}
