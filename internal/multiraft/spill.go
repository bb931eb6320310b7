package multiraft

import (
	"errors"
	"time"

	"github.com/flotilla-db/flotilla/internal/raftlog"
)

// For want of a quorum, a group's last entries may stay uncommitted, or an unfinished unit, for
// days. No checkpoint can free them and they may not be dropped, since they may yet take effect. So
// they are spilled to a file of their own, and the node's other groups get the log back.

// spillAfter is how long a group must go without a new entry before the rest is not waited for.
const spillAfter = time.Second

// stuck reports whether a group that has nothing to checkpoint holds too much of the log. A unit
// that is still arriving may take what it needs for itself: copying it would be in vain.
func (e *Engine) stuck(g *group) bool {
	excess := g.log.Age() - e.limits.Log/4
	return excess > 0 && (e.now-g.wroteAt > spillAfter ||
		excess > g.log.Bytes(g.log.Base().Index+1, g.log.Last()+1))
}

func (e *Engine) spillNext() {
	s := &e.files
	for len(s.stuck) > 0 && !s.spilling && e.closed == nil {
		g := s.stuck[0]
		if s.stuck = s.stuck[1:]; g.frozen || !e.stuck(g) {
			continue
		}
		spill := g.log.Spill()
		if spill == nil {
			continue
		}
		s.spilling = true
		e.background(spill.Run, func(err error) {
			e.log.FinishSpill(spill)
			s.spilling, s.changed = false, true
			if errors.Is(err, raftlog.ErrDamaged) {
				e.retire(0, err)
			} else if err != nil {
				g.file.retryAt = e.now + time.Second
				s.complain(e, err)
			}
		})
	}
}
