package catchup

import (
	"errors"
	"syscall"

	"github.com/flotilla-db/flotilla/internal/multiraft/wire"
	"github.com/flotilla-db/flotilla/internal/pages"
	"github.com/flotilla-db/flotilla/internal/replica/files"
	"github.com/flotilla-db/flotilla/internal/replica/space"
)

// A file is pulled whole only by a replica that has none worth keeping. Any other is repaired: it pulls
// the hashes of the supplier's pages, and then the pages that it lacks.

// step is what a recovery pulls of a file.
type step uint8

const (
	wholeFile step = iota
	hashesOnly
	lackingPages
)

// arrival is a file on its way.
type arrival struct {
	step step
	// file describes it from its first piece on, and copy is its place. A repair has that earlier.
	file *wire.FileCopy
	copy *files.Copy
	// offset counts the bytes that have come, and hashes has them until all those are there.
	offset int64
	hashes []byte
}

func (a *arrival) discardCopy() {
	if a.copy != nil {
		a.copy.Discard()
	}
	*a = arrival{}
}

// repairable reports whether a recovery may keep pages of its replica's file.
func (rc *Receiver) repairable(r *recovery) bool {
	f := rc.replicas.Follower(r.group)
	return f != nil && !r.whole && rc.o.Files.Repairable(f.File())
}

// survey readies a repair before the supplier is asked to pin its file. The recovery stays due if it
// has to wait for other work on the file.
func (rc *Receiver) survey(r *recovery) {
	r.phase = due
	if r.copy = rc.o.Files.NewRepair(rc.replicas.Follower(r.group).File(), rc.stored(r, false)); r.copy != nil {
		r.phase, r.step = storing, hashesOnly
	}
}

// FilePiece takes a part of a file, or of its hashes.
func (rc *Receiver) FilePiece(group uint64, piece wire.FilePiece) {
	r := rc.answered(group, piece.ID)
	if r == nil || piece.Offset != r.offset || piece.Hashes != (r.step == hashesOnly) {
		return
	}
	if r.file != nil && r.file.Index != piece.Copy.Index {
		rc.end(r) // a repeated pull has pinned another file, which would answer every further one
		return
	}
	if r.inStep { // entries no longer do, and a file must wait for a slot
		rc.parked = append(rc.parked, &recovery{group: group, deadline: rc.o.Loop.Now() + transferWait})
		rc.end(r)
		return
	}
	if r.file == nil && !rc.accept(r, piece) {
		return
	}
	rc.charge(r, len(piece.Data))
	r.offset += int64(len(piece.Data))
	data := piece.Data
	switch r.step {
	case wholeFile:
		r.left = r.file.Version.Size - r.offset
	case hashesOnly:
		r.hashes, r.phase = append(r.hashes, data...), due
		if r.offset < r.file.Version.HashesSize() || !rc.plan(r) {
			return
		}
		r.left, data = r.copy.Lacks(), nil
	case lackingPages:
		r.left = r.copy.Lacks() - int64(len(data))
	}
	r.phase = storing
	r.copy.Write(data, r.left <= 0, rc.stored(r, r.left <= 0))
}

// accept reports whether to go on with the file that a first piece describes.
func (rc *Receiver) accept(r *recovery, piece wire.FilePiece) bool {
	size := piece.Copy.Version.Size
	switch {
	case r.step == wholeFile && int64(len(piece.Data)) < size && rc.repairable(r):
		// The log has moved on since the offer. The supplier keeps this file pinned.
		r.needsFile, r.phase = true, due
		return false
	case r.step == hashesOnly && size == 0:
		r.whole = true
		r.startOver()
		return false
	case r.step == wholeFile:
		// Others have started since the offer was judged, and the file may have grown.
		if !rc.fits(r, space.Footprint(size)) {
			return false
		}
		r.copy = rc.o.Files.NewCopy(r.group, r.replica, size)
	}
	r.file = &piece.Copy
	rc.pace.Pay(rc.o.Chunk / 2 * filePercent / 100) // however small it is, it takes syncs
	return true
}

// plan follows the last hash, and reports whether the repair goes on.
func (rc *Receiver) plan(r *recovery) bool {
	room, err := r.copy.Plan(pages.Position{Index: r.file.Index, Version: r.file.Version}, r.hashes)
	if err != nil {
		rc.stored(r, false)(err)
		return false
	}
	r.step, r.hashes = lackingPages, nil
	return rc.repairFits(r, room)
}

// repairFits is fits, and spares the next recovery of the group from finding out again what is needed.
func (rc *Receiver) repairFits(r *recovery, room int64) bool {
	fits := rc.fits(r, room)
	if !fits {
		rc.parked = append(rc.parked, &recovery{group: r.group, room: room, deadline: rc.o.Loop.Now() + transferWait})
	}
	return fits
}

// stored returns what follows some work on a recovery's copy.
func (rc *Receiver) stored(r *recovery, last bool) func(error) {
	return func(err error) {
		switch {
		case r.phase == finished:
		case err != nil:
			rc.o.Loop.Fail("receiving a database's file", err)
			if errors.Is(err, syscall.ENOSPC) {
				rc.endForRoom(r)
			} else {
				rc.end(r)
			}
		case !last:
			r.phase = due
		case !rc.install(r):
			rc.end(r)
		}
	}
}

// install hands a complete copy over, and goes on to the entries that follow it.
func (rc *Receiver) install(r *recovery) bool {
	c := r.copy
	r.copy = nil // a recovery that ends meanwhile must not discard what has become a replica's file
	installing := c.Version() == r.file.Version && c.Current() &&
		rc.replicas.Install(r.group, r.replica, *r.file, c, func() {
			if r.phase != finished {
				r.after, r.needsFile, r.expectsFile = 0, false, false
				r.startOver()
			}
		})
	if !installing {
		r.copy = c
	}
	return installing
}
