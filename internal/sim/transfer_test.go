package sim

import (
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/multiraft"
)

func TestBalancingEndsNoTransaction(t *testing.T) {
	perform(t, func(s *scene) {
		s.run(2 * time.Second) // the scene's own client gives its proposer up
		var proposer *multiraft.Proposer
		s.expect(s.operate(s.a, func(e *multiraft.Engine, done func(error)) {
			e.Lead(s.db.id, nil, func(p *multiraft.Proposer, err error) {
				proposer = p
				done(err)
			})
		}), nil)
		proposer.Hold(true)
		for range 50 {
			s.transfer(s.a, s.b)
			s.run(100 * time.Millisecond)
		}
		s.check(!proposer.Lost(), "the transaction was ended")
		proposer.Hold(false)
		s.makeLeader(s.b)
	})
}
