package sim

import (
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/backup"
	"github.com/flotilla-db/flotilla/internal/disk"
)

// The followers commit the write, and it is answered before the leader's own disk has it.
func TestAWriteIsNotDatedAfterItsAnswer(t *testing.T) {
	performBacked(t, func(s *backedScene) {
		s.pass(10 * time.Second)
		leader := s.leader()
		leader.diskDelay = 100 * time.Millisecond
		s.expect(s.write(leader), nil)
		answered := time.Now()
		s.turn.Unlock()
		time.Sleep(time.Millisecond)
		s.turn.Lock()
		leader.diskDelay = 0
		s.pass(20 * time.Second)

		f, _ := disk.NewMem(nil).Open("file", disk.Create)
		db := backup.Database{Name: s.db.name, Group: s.db.id}
		got, err := s.archive.Packs(nil).Restore(s.t.Context(), db, backup.At{Time: answered}, time.Time{}, f)
		s.expect(err, nil)
		if now, _ := s.leader().process.engine.Committed(s.db.id); got.Index < now.Changed {
			s.failf("backup: entry %d had been answered, and the state of that time ends at %d", now.Changed, got.Index)
		}
	})
}
