package host

import (
	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/pages"
)

// InBackground charges other files on the node's disk to its budget, and returns what work on them must wait for.
func (h *Host) InBackground(fs disk.FS) (disk.FS, pages.Pacer) {
	return h.slack.disk.Meter(fs), &h.slack
}
