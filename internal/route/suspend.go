package route

import (
	"sync"
	"sync/atomic"

	"github.com/flotilla-db/flotilla/internal/database"
)

// EveryGroup makes SuspendTokens apply to all of this node's replicas.
const EveryGroup = 0

// SuspendTokens keeps calls made with a database's own tokens away from this node's replica of a
// group, until resume is called. They wait as they would for an election.
func (r *Router) SuspendTokens(group uint64) (resume func()) { return r.databases.suspend(group) }

// suspender stands between the router and this node's replicas.
type suspender struct {
	Databases

	any    atomic.Bool // len(groups) > 0, so that an ordinary call takes no lock
	mu     sync.Mutex
	groups map[uint64]int // how often each is suspended; no zeros
}

func (s *suspender) suspend(group uint64) (resume func()) {
	s.count(group, 1)
	return func() { s.count(group, -1) }
}

func (s *suspender) count(group uint64, change int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.groups[group] += change; s.groups[group] == 0 {
		delete(s.groups, group)
	}
	s.any.Store(len(s.groups) > 0)
}

func (s *suspender) suspended(group uint64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.groups[group] > 0 || s.groups[EveryGroup] > 0
}

func (s *suspender) Submit(c database.Call, done func(database.Reply)) {
	if c.IssuedAt != 0 && s.any.Load() && s.suspended(c.Group) {
		done(database.Reply{
			Status:  database.NotLeader,
			Message: "the database is finding out which of its tokens were revoked; retry shortly",
		})
		return
	}
	s.Databases.Submit(c, done)
}
