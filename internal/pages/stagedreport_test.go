package pages

import (
	"errors"
	"testing"

	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/test/knownbug"
)

// The staged write never commits, so the database is still as the snapshot shows it.
func TestASnapshotBesideAStagedWriteOutlastsTheCheckpointOfEarlierOnes(t *testing.T) {
	report := func(settled bool) error {
		s := install(t, NewPool(disk.NewMem(newRand()), Options{MaxReplayBytes: 200 * blockSize}), "d", randomBlocks(1))
		defer s.Close()
		index, h := uint64(0), s.Head()
		checkpoint := func() {
			_, err := s.Checkpoint(index, CacheAll)
			must(t, err)
		}
		for range 30 {
			_, err := h.WriteAt(randomBlocks(10), s.Size())
			must(t, err)
			index++
			s.Commit(index, h.Seal())
		}
		if h.Close(); settled {
			checkpoint()
		}
		stageRewrite(t, s, &index, func() {})
		v := s.PinUnstaged()
		defer v.Close()
		if checkpoint(); !stillOpen(t, v) {
			return errors.New("the snapshot was ended, although nothing has committed since it began")
		}
		return nil
	}
	must(t, report(true))
	knownbug.Expect(t, "report-after-many-writes-is-ended", report(false))
}
