package multiraft

import (
	"time"

	"github.com/flotilla-db/flotilla/internal/multiraft/loop"
	"github.com/flotilla-db/flotilla/internal/multiraft/wire"
)

// Once another entry has committed in a delta's place, its group will never apply it. But a rescue
// keeps all that one replica's log holds, since it cannot tell what was acknowledged. So the delta
// is refused only when no disk has it any more, and its outcome is unknown if that takes too long.

// overwrittenWait is how long that may take. It allows for a peer that is just coming back in reach.
const overwrittenWait = time.Second

// overwritten is a deposed leader's wait for the disks of its group. The zero value is none.
type overwritten struct{ since, askedAt time.Duration }

// outcomeOfOverwritten is for a proposal that the committed entry at index rules out.
func (ps *proposals) outcomeOfOverwritten(p *proposal, index uint64) (known bool, err error) {
	g, wait := ps.g, &ps.overwritten
	if p.size == 0 {
		return true, ErrNotApplied // a rescue takes no configuration from the log
	}
	if wait.since == 0 {
		*wait = overwritten{since: g.now(), askedAt: -time.Hour}
	}
	mayHold := func(m *member) bool { return m.peer != nil && m.saved < index }
	switch {
	case g.config.Index != p.config:
		return true, ErrUnknown // a replica that has been removed cannot be asked
	case min(g.log.Applied(), g.log.DurableCommit()) >= index && !g.members.any(mayHold):
		return true, ErrNotApplied
	case g.lead != nil || g.state != running || g.now()-wait.since > overwrittenWait:
		return true, ErrUnknown
	case g.now()-wait.askedAt >= loop.Tick/2:
		wait.askedAt = g.now()
		g.log.SaveCommit(index)
		g.broadcast(wire.SaveCommit{Index: index})
	}
	return false, nil
}

// receiveSaveCommit answers only members: after a rescue, an index means another entry to the others.
func (g *group) receiveSaveCommit(from uint64, ask wire.SaveCommit) {
	switch {
	case g.members.find(from) == nil:
	case g.log.DurableCommit() >= ask.Index:
		g.send(from, wire.CommitSaved{Index: g.log.DurableCommit()})
	case g.log.Commit() >= ask.Index:
		g.log.SaveCommit(ask.Index) // it will be asked again
	}
}

func (g *group) receiveCommitSaved(from uint64, answer wire.CommitSaved) {
	if m := g.members.find(from); m != nil {
		m.saved = max(m.saved, answer.Index)
		g.sched.touch()
	}
}
