package feeds

import (
	"context"
	"fmt"
	"sync"

	"github.com/flotilla-db/flotilla/internal/auth"
	"github.com/flotilla-db/flotilla/internal/cluster/outcome"
	"github.com/flotilla-db/flotilla/internal/cluster/work"
)

// A large entry is held until its reader has taken the last byte, which may be slow. These bound the bytes of all that a
// node holds so, of those for one token, and of those of one database.
const maxHeld, maxHeldForToken, maxHeldOfDatabase = 128 << 20, 64 << 20, 32 << 20

// shares keeps those bounds. Its zero value holds nothing.
type shares struct {
	mu   sync.Mutex
	held map[any]int64 // by database's name, by token, and in all under nil
}

// take waits until all three shares have the room.
func (s *shares) take(ctx context.Context, name string, bytes int64) (free func(), _ error) {
	bounds := map[any]int64{nil: maxHeld, name: maxHeldOfDatabase}
	if token := auth.Caller(ctx).Digest; token != 0 {
		bounds[token] = maxHeldForToken
	}
	for !s.add(bounds, bytes) {
		if !work.Sleep(ctx, pollPause) {
			return nil, fmt.Errorf("%w: too many large commits are still on their way to readers; retry after a pause", outcome.ErrNotApplied)
		}
	}
	return func() { s.add(bounds, -bytes) }, nil
}

func (s *shares) add(bounds map[any]int64, bytes int64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for holder, most := range bounds {
		if s.held[holder]+bytes > most {
			return false
		}
	}
	if s.held == nil {
		s.held = map[any]int64{}
	}
	for holder := range bounds {
		if s.held[holder] += bytes; s.held[holder] == 0 {
			delete(s.held, holder)
		}
	}
	return true
}
