package admission

import (
	"sync"
	"time"

	"github.com/flotilla-db/flotilla/internal/database"
)

// confirmationLife is how long a revoked token may go on reserving memory.
const confirmationLife = 10 * time.Second

// confirmations are the grants that a leader has lately not refused. All end together, which
// bounds the set by the rate of calls.
type confirmations struct {
	mu     sync.Mutex
	grants map[Grant]bool
	until  time.Time
}

func (c *confirmations) has(grant Grant) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.grants[grant] && time.Now().Before(c.until)
}

func (c *confirmations) add(grant Grant) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if now := time.Now(); !now.Before(c.until) {
		c.grants, c.until = map[Grant]bool{}, now.Add(confirmationLife)
	}
	c.grants[grant] = true
}

// confirm is Confirm before a grant takes from a budget, unless it was confirmed lately. Otherwise
// a revoked token could fill its database's share with calls that it never finishes sending.
func (g *Controller) confirm(grant Grant) *Problem {
	if grant.epoch == 0 || time.Now().UnixMicro() < grant.expiresAt && g.confirmed.has(grant) {
		return nil
	}
	return g.Confirm(grant)
}

// Confirm asks the leader about a grant, with an empty call. A leader that cannot answer counts as
// consent, since every call is checked again.
func (g *Controller) Confirm(grant Grant) *Problem {
	switch {
	case grant.epoch == 0:
		return nil
	case time.Now().UnixMicro() >= grant.expiresAt: // a socket can outlive its token
		return Unauthorized.Because("the token has expired; make a new one with `flotilla db token %s`",
			grant.Database)
	}
	x := &Exchange{Grant: grant, Kind: database.PipelineV3, Body: []byte(`{"requests":[]}`)}
	reply := g.await(x)
	if reply.Status == database.Unauthorized || reply.Status == database.NoGroup {
		return g.Answer(x, reply).Problem
	}
	g.confirmed.add(grant)
	return nil
}
