package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/multiraft"
)

// a tells the leader that it has no replica, and makes it a moment later. By then the third founder is gone.
func TestAFounderThatWasLateIsCountedOnceItCampaigns(t *testing.T) {
	perform(t, func(s *scene) {
		s.a.crash(false)
		s.db = s.found([]*node{s.b, s.c, s.a})
		s.until("two founders", func() bool { _, has := s.c.status(s.db); return has })
		config := multiraft.Config{Name: s.db.name, Members: s.status(s.c).Config.Members}
		s.insist("no leader is elected", func() {
			s.b.call(func(p *process) { p.engine.Confirm(s.db.id, func(multiraft.Config, error) {}) })
		}, func() bool { return s.status(s.b).Leading || s.status(s.c).Leading })
		s.run(time.Second) // a read that waits would bring heartbeats
		leader, third := s.leaderOf(s.b, s.c), s.b
		if leader == s.b {
			third = s.c
		}
		s.cut(third, leader)
		s.a.boot()
		s.until("the leader to miss a", func() bool { return slices.Contains(s.status(leader).Lost, s.a.name) })
		third.crash(false)
		s.run(5 * time.Second)
		s.db.gone = false // however long that took
		s.foundRest(s.db, config, []*node{s.a})
		s.until("the founding", func() bool { return s.db.founded })
		s.run(10 * time.Second)
		s.check(!slices.Contains(s.status(leader).Lost, s.a.name), "the leader still takes a for absent")
		s.writeAtOneOf(s.a, leader)
		s.mend(third, leader)
		third.boot()
	})
}
