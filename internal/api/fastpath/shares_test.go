//go:build linux

package fastpath

import (
	"strconv"
	"testing"
	"time"
)

func TestAFewBusyOwnersGiveUpOneShareOfTheConnections(t *testing.T) {
	const owners, share = 4, 10
	var s strangers
	var connections []*standing
	for i := range share * shares {
		st := s.add(0, func() { t.Error("a call that is running lost its connection") })
		st.trust(true)
		st.serve(strconv.Itoa(i % owners))
		connections = append(connections, st)
	}
	now := time.Now()
	s.evictOne()
	closed := 0
	for _, st := range connections {
		if st.awaitClient(now) {
			st.leave()
			closed++
		}
	}
	if closed != share {
		t.Errorf("one newcomer closed %d of %d connections, want %d", closed, len(connections), share)
	}
}
