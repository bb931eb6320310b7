package stock

import (
	"sync"
	"time"
)

// Memory is what a database knows of its clients' other streams. The zero value is empty.
type Memory struct {
	begins bareBegins // belongs to the worker whose turn it is

	mu sync.Mutex
	// pending has what clients have said of foreign keys while nothing could be written, by the notes' keys.
	pending map[string]pendingWord
}

// NeededUntil returns how long it must outlive its closed database, whose clients may only be pausing.
func (m *Memory) NeededUntil() (until time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, w := range m.pending {
		until = max(until, w.until)
	}
	for _, b := range m.begins {
		until = max(until, b.until)
	}
	return until
}
