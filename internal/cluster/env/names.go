package env

import (
	"maps"
	"sync"
	"time"

	"github.com/flotilla-db/flotilla/internal/multiraft"
)

// nameKept is longer than a call can outlast its replica.
const nameKept = time.Hour

// FormerNames has the names of the groups whose replicas have left this node. The engine's loop adds to it.
type FormerNames struct {
	mu      sync.Mutex
	byGroup map[uint64]formerName
	swept   time.Time
}

type formerName struct {
	name string
	left time.Time
}

// WatchFormerNames returns those that leave from now on.
func (e *Env) WatchFormerNames() *FormerNames {
	f := &FormerNames{byGroup: map[uint64]formerName{}}
	e.Host.Subscribe(multiraft.Events{Gone: f.add})
	return f
}

func (f *FormerNames) add(group uint64, name string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	now := time.Now()
	if now.Sub(f.swept) > time.Minute {
		f.swept = now
		maps.DeleteFunc(f.byGroup, func(_ uint64, n formerName) bool { return now.Sub(n.left) > nameKept })
	}
	if name != "" { // a replica that never got its copy has none
		f.byGroup[group] = formerName{name, now}
	}
}

// Of returns a group's, or "".
func (f *FormerNames) Of(group uint64) string {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.byGroup[group].name
}
