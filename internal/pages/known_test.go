package pages

import (
	"testing"

	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/test/knownbug"
)

// VACUUM writes every page in one call. The first 256 MiB are only booked here, to spare the memory.
func TestOneCallCanRewriteALargeDatabase(t *testing.T) {
	h := install(t, NewPool(disk.NewMem(newRand()), Options{}), "d", nil).Head()
	h.unsealed = 256 << 20
	_, err := h.WriteAt(randomBlocks(1), 0)
	if err != nil {
		wantError(t, err, ErrTooLarge)
	}
	knownbug.Expect(t, "promise2-parts-of-sqlite-are-refused", err)
}

// The database is larger than the snapshots' memory, as one of 200 MB is.
func TestALargeSnapshotOutlastsItsReplicaOnAFullDisk(t *testing.T) {
	pool := NewPool(disk.NewMem(newRand()), Options{MaxReplayBytes: 64 * blockSize})
	s := install(t, pool, "d", randomBlocks(100))
	v := s.Pin()
	defer v.Close()
	stillOpen(t, v)
	s.Discard()
	s.Close()
	if !stillOpen(t, v) {
		t.Fatal("it was ended while the disk had room")
	}
	if pool.LimitReplaced(0) {
		pool.MoveReplaced()
	}
	_, err := readAll(v)
	if err != nil {
		wantError(t, err, ErrTooOld)
	}
	knownbug.Expect(t, "full-disk-ends-snapshots-of-a-large-removed-replica", err)
}
