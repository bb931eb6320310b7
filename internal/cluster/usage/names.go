package usage

import (
	"maps"
	"sync"
	"time"
)

// nameKept is longer than a call can outlast its replica.
const nameKept = time.Hour

// formerNames has the names of the groups whose replicas have left this node. The engine's loop adds to it.
type formerNames struct {
	mu      sync.Mutex
	byGroup map[uint64]formerName
}

type formerName struct {
	name string
	left time.Time
}

func (f *formerNames) add(group uint64, name string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if name != "" { // a replica that never got its copy has none
		f.byGroup[group] = formerName{name, time.Now()}
	}
}

func (f *formerNames) of(group uint64) string {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.byGroup[group].name
}

func (f *formerNames) expire() {
	f.mu.Lock()
	defer f.mu.Unlock()
	maps.DeleteFunc(f.byGroup, func(_ uint64, n formerName) bool { return time.Since(n.left) > nameKept })
}
