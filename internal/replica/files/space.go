package files

import (
	"math"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/flotilla-db/flotilla/internal/multiraft/entries"
	"github.com/flotilla-db/flotilla/internal/replica/space"
)

// A file keeps its account with package space: it is promised room as entries enter the log, or are
// replayed after a restart, and settles as they are checkpointed.

// Growth returns the space that the file lacks a promise of, to reach a size.
func (f *File) Growth(size int64) int64 { return f.account.Growth(size) }

// Promise books a size that the file's next entries give it.
func (f *File) Promise(size int64) {
	f.s.space.Promise(&f.account, size, f.log.Last())
	f.Watch()
}

// Lacks returns the space that it lacks a promise of, to take some entries.
func (f *File) Lacks(added []*pb.Entry) int64 {
	d, _ := entries.DemandOf(added)
	return f.account.Growth(d.Size) + f.account.Lacks(d.Rewrites)
}

// PromiseFor books that space.
func (f *File) PromiseFor(added []*pb.Entry) {
	if d, ok := entries.DemandOf(added); ok {
		f.Promise(d.Size)
		f.s.space.PromiseRewrites(&f.account, d.Rewrites, max(f.log.Last(), added[len(added)-1].GetIndex()))
	}
}

// Logged books entries that have just been added to the replica's log.
func (f *File) Logged(added []*pb.Entry) {
	f.PromiseFor(added)
	f.s.space.Logged(&f.account, int64(entries.DataBytes(added)))
	f.Watch()
}

// Hold is [space.Ledger.Hold].
func (f *File) Hold(use space.Use, size, logBytes int64) bool {
	f.KeepAwake() // for longer than the hold lasts
	return f.s.space.Hold(&f.account, use, size, logBytes)
}

// CancelHold undoes it.
func (f *File) CancelHold() { f.s.space.Cancel(&f.account) }

// settle brings the account up to date. A file that is out of use does not grow: its entries are
// booked again when they are replayed, onto it or onto a copy.
func (f *File) settle() {
	if !f.fedOn() || f.owner.Role() == Ended {
		f.s.space.Close(&f.account)
	}
	size := f.version.Size
	if f.store != nil {
		size = max(size, f.store.Reached()) // or a long checkpoint would count twice while it runs
	}
	f.s.space.Settle(&f.account, size, f.durable(), f.log.Last())
}

// durable returns the last entry that needs no more of the disk.
func (f *File) durable() uint64 {
	if f.changedSinceBase() {
		return f.log.Base()
	}
	return f.whole
}

// promiseTail books the entries in memory that follow a file which has just been loaded or installed.
func (f *File) promiseTail() {
	if first := max(f.log.FirstInMemory(), f.durable()+1); first <= f.log.Last() {
		f.Logged(f.log.Slice(first, f.log.Last()+1, math.MaxUint64))
	}
}
