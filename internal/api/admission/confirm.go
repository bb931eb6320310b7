package admission

import (
	"errors"
	"sync"
	"sync/atomic"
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
// a revoked token could fill its database's share with calls that it never finishes sending, and one with a
// pattern could take a share for each name that it makes up.
func (g *Controller) confirm(grant Grant) *Problem {
	if !grant.isTenants() || g.revocations.Judge(grant.token) == nil && g.confirmed.has(grant) {
		return nil
	}
	return g.Confirm(grant)
}

// Confirm asks the leader about a grant. A leader that cannot answer counts as consent, since every
// call is checked again.
func (g *Controller) Confirm(grant Grant) *Problem {
	if !grant.isTenants() {
		return nil
	}
	if x, reply := g.askLeader(grant); reply.Status == database.Unauthorized || reply.Status == database.NoGroup {
		return g.Answer(x, reply).Problem
	}
	g.confirmed.add(grant)
	return nil
}

// askLeader makes an empty call.
func (g *Controller) askLeader(grant Grant) (*Exchange, database.Reply) {
	x := &Exchange{Grant: grant, Kind: database.PipelineV3, Body: []byte(`{"requests":[]}`)}
	return x, g.await(x)
}

// A cursor asks the leader again after between minStanding and maxStanding, so that asking takes at most
// a fifth of its time.
const minStanding, maxStanding = 100 * time.Millisecond, 5 * time.Second

// Standing returns what tells whether the rows of a call may still be handed out.
// It fails once the token has ended, or the database is suspended or deleted. It is for one goroutine.
// A client that can renew its token has its latest grant in renewed, which is otherwise nil.
func (g *Controller) Standing(opener Grant, renewed *atomic.Pointer[Grant]) func() error {
	due := time.Now().Add(minStanding)
	return func() error {
		grant := opener
		if renewed != nil {
			grant.token = grant.token.RenewedBy(renewed.Load().token)
		}
		if g.Secure() {
			if err := g.revocations.Judge(grant.token); err != nil {
				return err
			}
		}
		asked := time.Now()
		if asked.Before(due) {
			return nil
		}
		switch _, reply := g.askLeader(grant); {
		case reply.Status == database.Unauthorized, reply.Suspended():
			return errors.New(reply.Message)
		case reply.Status == database.NoGroup:
			return errors.New("the database has been deleted")
		}
		due = time.Now().Add(min(max(4*time.Since(asked), minStanding), maxStanding))
		return nil
	}
}

// isTenants reports whether the grant is an application's, and not an operator's.
func (g Grant) isTenants() bool { return g.epoch != 0 || g.service }
