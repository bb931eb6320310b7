package host

import (
	"github.com/flotilla-db/flotilla/internal/disk/budget"
)

// DiskBudget returns that of the node's disk, for others who use it.
func (h *Host) DiskBudget() *budget.Budget { return h.slack.disk }
