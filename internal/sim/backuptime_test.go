package sim

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/backup"
	"github.com/flotilla-db/flotilla/internal/backup/saver"
	"github.com/flotilla-db/flotilla/internal/commit"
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

// It wakes to its followers' acknowledgements, and only then to the news of its successor.
func TestAPausedLeaderDatesNoWriteAfterItsSuccessors(t *testing.T) {
	dated := 0
	performBacked(t, func(s *backedScene) {
		s.pass(10 * time.Second)
		s.awaitWrite(s.db)
		s.run(100 * time.Millisecond)
		old, changes := s.leader(), commit.NewBuffer(1<<30, nil)
		old.process.engine.Tap(changes)
		others := slices.DeleteFunc([]*node{s.a, s.b, s.c}, func(n *node) bool { return n == old })
		before := s.status(old).LastIndex
		s.begin(old, s.db, call{write: true, size: 1})
		s.until("a follower to have it", func() bool { return s.status(others[0]).LastIndex > before || s.status(others[1]).LastIndex > before })
		old.paused = true
		s.pass(time.Second)
		s.writeAtOneOf(others...)
		answered := time.Now()
		s.pass(time.Second)
		old.resume()
		s.pass(time.Second)
		for _, run := range changes.Take() {
			dated++
			s.check(run.To.Time <= answered.UnixMicro(), "a write is dated after the answer to a later one")
		}
	})
	if dated == 0 {
		t.Error("no old leader has applied its write")
	}
}

// save has a node's saver save the present, and returns its answer.
func (s *backedScene) save(n *node) (saved saver.Saved) {
	ctx, cancel := context.WithTimeout(s.t.Context(), 3*time.Second)
	defer cancel()
	answer, at := make(chan saver.Saved, 1), s.savers[n]
	go func() {
		saved, _ := at.Save(ctx, s.db.id, time.Time{})
		answer <- saved
	}()
	s.turn.Unlock()
	time.Sleep(time.Millisecond) // in which the node learns nothing
	s.turn.Lock()
	for len(answer) == 0 && s.err == nil {
		s.pass(time.Second)
	}
	if s.err == nil {
		saved = <-answer
	}
	return saved
}

func TestALeaderWithASlowDiskCountsNoWriteAsSavedThatItsFileLacks(t *testing.T) {
	performBacked(t, func(s *backedScene) {
		s.pass(10 * time.Second)
		leader := s.leader()
		before, _ := leader.process.engine.Committed(s.db.id)
		leader.diskDelay = 100 * time.Millisecond
		s.expect(s.write(leader), nil)
		leader.diskDelay = 0
		s.turn.Unlock()
		time.Sleep(time.Second)
		report := s.savers[leader].Report(s.t.Context())
		s.turn.Lock()
		s.check(report.Lag >= time.Second || len(report.Revisions) == 0, "the lag leaves out an acknowledged write")
		if saved := s.save(leader); !saved.Enough || saved.Head.Changed <= before.Changed {
			s.failf("backup: a write followed entry %d, and the present is saved as %+v", before.Index, saved)
		}
	})
}

// A consumer may look between an acknowledgement and the round that answers the write. A busy leader is mostly there.
func TestACommitThatIsNotAnsweredYetIsDatedNow(t *testing.T) {
	looks := 0
	performBacked(t, func(s *backedScene) {
		s.pass(10 * time.Second)
		leader, began := s.leader(), time.Now()
		answer := s.begin(leader, s.db, call{write: true})
		s.until("an answer", func() bool {
			if len(leader.process.inbox) > 0 {
				leader.process.inbox = append(leader.process.inbox, func() {
					if c, _ := leader.process.engine.Committed(s.db.id); c.Overtaken != 0 {
						looks++
						s.check(c.Overtaken >= began.UnixMicro(), "a write counts as unsaved from before it began")
					}
				})
			}
			return *answer != errUnanswered
		})
	})
	if looks == 0 {
		t.Error("no look has come between a commit and its round")
	}
}
