package harness

import (
	"net"
	"os/exec"
	"sync"
	"testing"
)

func TestAFreeAddressIsFreeWhileOtherTestsStartPrograms(t *testing.T) {
	var starters sync.WaitGroup
	t.Cleanup(starters.Wait)
	for range 4 {
		starters.Go(func() {
			for exec.CommandContext(t.Context(), "true").Run() == nil {
			}
		})
	}
	for range 1000 {
		c := &Cluster{t: t, ip: Loopback()}
		l, err := net.Listen("tcp", c.FreeAddress())
		c.must(err)
		c.must(l.Close())
	}
}
