package admission

import "github.com/flotilla-db/flotilla/internal/database"

// Vouch is [Controller.Confirm] for a request that no leader will check again, and so refuses
// unless the leader has said yes.
func (g *Controller) Vouch(grant Grant) *Problem {
	switch x, reply := g.askLeader(grant); reply.Status {
	case database.OK:
		return nil
	case database.Unauthorized, database.NoGroup:
		return g.Answer(x, reply).Problem
	default:
		return NotApplied.Because("the database's leader has not confirmed the token: %s", reply.Message)
	}
}
