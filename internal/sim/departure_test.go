package sim

import (
	"testing"

	"github.com/flotilla-db/flotilla/internal/multiraft"
)

func TestAReplicaOnItsWayAsideDoesNotCountAsDamaged(t *testing.T) {
	inParallel(t)
	performSeed(t, 0, func(s *scene) {
		s.c.served = nil
		s.expect(s.operate(s.c, func(e *multiraft.Engine, done func(error)) {
			e.SetAside(s.db.id, multiraft.AnyReplica, "it is deleted", done)
			s.check(e.Stats().Damaged == 0, "it counts as damaged")
		}), nil)
		s.writeAtOneOf(s.a, s.b)
		s.awaitPlacement(s.db) // until then the group has no node to spare
		s.awaitLevel(s.db)
	})
}
