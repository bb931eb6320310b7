package auth

import "sync/atomic"

// UnknownFloor is the floor of a node that has yet to learn it.
const UnknownFloor = -1

// Revocations is what one node knows of the revocations that concern the whole cluster. The zero
// value knows of none. It is safe for concurrent use.
type Revocations struct {
	floor atomic.Int64
}

// SetFloor sets the least epoch of all databases, which stands in for any that is lower.
func (r *Revocations) SetFloor(floor int64) { r.floor.Store(floor) }

// Floor returns that.
func (r *Revocations) Floor() int64 { return r.floor.Load() }
