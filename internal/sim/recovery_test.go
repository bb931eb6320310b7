package sim

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/disk"
)

// The limit is on the directory, spare files included: while the log is kept for a peer that is
// away, and while no checkpoint can free it.
func TestLogFilesStayWithinTheLimit(t *testing.T) {
	perform(t, func(s *scene) {
		writeUntilRefused := func() (refused bool) {
			for i := 0; i < 300 && !refused; i++ {
				answer := s.begin(s.a, s.db, call{write: true})
				s.until("an answer", func() bool {
					for _, n := range []*node{s.a, s.b} {
						size := int64(len(n.files("log/"))) * s.limits.Segment
						s.check(size <= s.limits.Log, n.name+"'s log is over its limit")
					}
					return *answer != errUnanswered
				})
				refused = *answer != nil
				s.run(20 * time.Millisecond)
			}
			return refused
		}
		s.c.crash(false)
		s.check(!writeUntilRefused(), "an absent peer stopped the writes")
		s.b.trap = func(op disk.Op, name string) error {
			if op == disk.OpWrite && strings.HasPrefix(name, "db/") {
				return syscall.ENOSPC
			}
			return nil
		}
		s.check(writeUntilRefused(), "a log that cannot be freed took every write")
		s.b.trap = nil
	})
}
