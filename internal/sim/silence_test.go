package sim

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/disk"
)

// This tries the check itself. The calls are made up, so a never warns unless the script says so.
func TestSilenceIsJudgedOnceTheNodeCouldHaveSpoken(t *testing.T) {
	for _, c := range []struct{ another, warns, atOnce, later bool }{
		{atOnce: true, later: true},
		{another: true, later: true},
		{another: true, warns: true},
	} {
		perform(t, func(s *scene) {
			p, f := s.a.process, &failure{needMedium, "", syscall.EIO}
			for range 11 {
				_ = p.fail(f, disk.OpRead, "log")
			}
			if s.run(6 * time.Second); c.another {
				f = &failure{needMedium, "", syscall.EIO}
			}
			silent := func() bool { return s.err != nil && strings.Contains(s.err.Error(), "silence") }
			_ = p.fail(f, disk.OpRead, "log")
			atOnce := silent()
			p.warned = c.warns
			s.run(noticeWithin)
			if later := silent(); atOnce != c.atOnce || later != c.later {
				t.Errorf("%+v: blamed at once: %v, and later: %v", c, atOnce, later)
			} else if later {
				s.err = nil
			}
		})
	}
}
