package sim

import (
	"testing"
	"time"
)

// Two lose power some seconds before the rest, and it is one of the rest that does not come back.
func TestPowerLossInTwoWavesAndOneDeadMachineNeedNoOperator(t *testing.T) {
	for _, rule := range bothRules {
		for _, gap := range []time.Duration{2 * time.Second, keptFor} {
			enactAmong(t, 5, rule(func(s *scene) {
				s.nodes[3].crash(true)
				s.nodes[4].crash(true)
				s.run(gap)
				s.expect(s.write(s.a), nil)
				s.cutPower()
				s.heal(s.a, s.b, s.nodes[3], s.nodes[4])
				s.writeAtOneOf(s.a, s.b)
			}))
		}
	}
}
