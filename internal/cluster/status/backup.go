package status

import (
	"context"

	"github.com/flotilla-db/flotilla/internal/cluster/health"
)

// WatchBackup has every verdict ask for the state of the backup. Call it before the node serves.
func (st *Status) WatchBackup(state func(context.Context) health.Backup) { st.backup = state }

// askBackup begins to ask, so that nodes which do not answer are waited for only once.
func (st *Status) askBackup(ctx context.Context) <-chan health.Backup {
	answer := make(chan health.Backup, 1)
	if st.backup == nil || st.members.Check() != nil {
		answer <- health.Backup{State: "off"}
	} else {
		go func() { answer <- st.backup(ctx) }()
	}
	return answer
}
