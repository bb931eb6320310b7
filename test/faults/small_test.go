package faults

import (
	"testing"

	"github.com/flotilla-db/flotilla/test/harness"
)

// On a large machine, no other trial has a node whose rounds also serve its clients and links.
func TestNodesOfOneCPU(t *testing.T) {
	tr := start(t, harness.Options{Secure: true, Proxy: true, OneCPU: true})
	for _, fault := range []func(){tr.killLeader, tr.pauseLeader, tr.isolateLeader, tr.stopLeader, tr.wipeLeader} {
		fault()
		tr.allWhole()
	}
	tr.finish()
}
