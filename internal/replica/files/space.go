package files

import (
	"math"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/flotilla-db/flotilla/internal/multiraft/entries"
	"github.com/flotilla-db/flotilla/internal/replica/space"
)

// Reservation is a file's account with package space: it is promised room as entries enter the log, or are
// replayed after a restart, and settles as they are checkpointed.
type Reservation struct {
	f       *File
	account space.Account
}

// Growth returns the space that the file lacks a promise of, to reach a size.
func (r *Reservation) Growth(size int64) int64 { return r.account.Growth(size) }

// Promise books a size that the file's next entries give it.
func (r *Reservation) Promise(size int64) {
	r.f.s.space.Promise(&r.account, size, r.f.log.Last())
	r.f.Watch()
}

// Lacks returns the space that it lacks a promise of, to take some entries.
func (r *Reservation) Lacks(added []*pb.Entry) int64 {
	d, _ := entries.DemandOf(added)
	return r.account.Growth(d.Size) + r.account.Lacks(d.Rewrites)
}

// PromiseFor books that space.
func (r *Reservation) PromiseFor(added []*pb.Entry) {
	if d, ok := entries.DemandOf(added); ok {
		r.Promise(d.Size)
		r.f.s.space.PromiseRewrites(&r.account, d.Rewrites, max(r.f.log.Last(), added[len(added)-1].GetIndex()))
	}
}

// Logged books entries that have just been added to the replica's log.
func (r *Reservation) Logged(added []*pb.Entry) {
	r.PromiseFor(added)
	r.f.s.space.Logged(&r.account, int64(entries.DataBytes(added)))
	r.f.Watch()
}

// Hold is [space.Ledger.Hold].
func (r *Reservation) Hold(use space.Use, size, logBytes int64) bool {
	r.f.KeepAwake() // for longer than the hold lasts
	return r.f.s.space.Hold(&r.account, use, size, logBytes)
}

// CancelHold undoes it.
func (r *Reservation) CancelHold() { r.f.s.space.Cancel(&r.account) }

// settle brings the account up to date. A file that is out of use does not grow: its entries are
// booked again when they are replayed, onto it or onto a copy.
func (r *Reservation) settle() {
	if !r.f.fedOn() || r.f.owner.Role() == Ended {
		r.close()
	}
	size := r.f.version.Size
	if r.f.store != nil {
		size = max(size, r.f.store.Reached()) // or a long checkpoint would count twice while it runs
	}
	r.f.s.space.Settle(&r.account, size, r.durable(), r.f.log.Last())
}

// durable returns the last entry that needs no more of the disk.
func (r *Reservation) durable() uint64 {
	if r.f.changedSinceBase() {
		return r.f.log.Base()
	}
	return r.f.whole
}

// promiseTail books the entries in memory that follow a file which has just been loaded or installed.
func (r *Reservation) promiseTail() {
	if first := max(r.f.log.FirstInMemory(), r.durable()+1); first <= r.f.log.Last() {
		r.Logged(r.f.log.Slice(first, r.f.log.Last()+1, math.MaxUint64))
	}
}

// close gives back all that the file has been promised.
func (r *Reservation) close() { r.f.s.space.Close(&r.account) }
