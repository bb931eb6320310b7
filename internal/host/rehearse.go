package host

import "github.com/flotilla-db/flotilla/internal/pages"

// RehearseWith is [files.Scheduler.RehearseWith].
func (h *Host) RehearseWith(read func(*pages.Rehearsal)) {
	h.post(func() { h.engine.RehearseWith(read) })
}
