package sim

import (
	"reflect"

	"github.com/flotilla-db/flotilla/internal/multiraft"
)

// books are a process's replicas as one knows them who reads only those that are said to have changed.
type books struct {
	statuses map[uint64]multiraft.Status
	rounds   int
}

// checkBooks compares them now and then with the truth, and the engine's running counts too.
func (p *process) checkBooks() {
	b, e := &p.books, p.engine
	if b.rounds++; b.rounds%16 != 0 || e.Err() != nil {
		return
	}
	changed, complete := e.TakeChanged()
	if !complete {
		b.statuses = map[uint64]multiraft.Status{}
	}
	for _, id := range changed {
		delete(b.statuses, id)
		if s, ok := e.Status(id); ok {
			b.statuses[id] = s
		}
	}
	truth, counted := e.Groups(), e.Stats()
	counted.Damaged += counted.Departing
	for _, s := range truth {
		known := b.statuses[s.Group]
		// The log forgets terms as it is freed, which no sum depends on.
		if known.Load, known.CommitTerm = s.Load, s.CommitTerm; !reflect.DeepEqual(known, s) {
			p.node.w.failf("books: %s did not tell that\n%+v became\n%+v", p.node.name, known, s)
		}
		if s.Leading {
			counted.Leaders--
		} else if s.Leader == "" {
			counted.Leaderless--
		}
		if s.Damaged {
			counted.Damaged--
		}
	}
	if len(truth) != len(b.statuses) || counted.Leaders != 0 || counted.Leaderless != 0 || counted.Damaged != 0 {
		p.node.w.failf("books: %s has %d replicas for %d, and counts %d leaders, %d without one and %d damaged too many",
			p.node.name, len(b.statuses), len(truth), counted.Leaders, counted.Leaderless, counted.Damaged)
	}
}
