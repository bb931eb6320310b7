package harness

import (
	"net"
	"os/exec"
	"sync"
	"testing"
)

func keepStartingPrograms(t *testing.T) {
	var starters sync.WaitGroup
	t.Cleanup(starters.Wait)
	for range 4 {
		starters.Go(func() {
			for exec.CommandContext(t.Context(), "true").Run() == nil {
			}
		})
	}
}

func TestAFreeAddressIsFreeWhileOtherTestsStartPrograms(t *testing.T) {
	keepStartingPrograms(t)
	for range 1000 {
		c := &Cluster{t: t, ip: Loopback()}
		l, err := net.Listen("tcp", c.FreeAddress())
		c.must(err)
		c.must(l.Close())
	}
}

func TestAProxyListensAgainAtOnceWhileOtherTestsStartPrograms(t *testing.T) {
	keepStartingPrograms(t)
	c := &Cluster{t: t, ip: Loopback(), network: newNetwork()}
	n := &Node{Peer: c.FreeAddress()}
	for range 1000 {
		stop, err := c.network.serve(n)
		c.must(err)
		stop()
	}
}
