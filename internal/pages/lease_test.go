package pages

import (
	"testing"

	"github.com/flotilla-db/flotilla/internal/disk"
)

// The database is larger than the snapshots' memory, as one of 200 MB is.
func TestALargeSnapshotOutlastsItsReplicaOnAFullDisk(t *testing.T) {
	pool := NewPool(disk.NewMem(newRand()), Options{MaxReplayBytes: 64 * blockSize})
	s := install(t, pool, "d", randomBlocks(100))
	v := s.Pin()
	defer v.Close()
	stillOpen(t, v)
	s.Discard()
	s.Lease(true)
	s.Close()
	if !stillOpen(t, v) {
		t.Fatal("it was ended while the disk had room")
	}
	if pool.LimitReplaced(0) {
		pool.MoveReplaced()
	}
	if _, err := readAll(v); err != nil {
		t.Error(err)
	}
}
