//go:build linux

package fastpath

import (
	"log/slog"
	"net"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/api/admission"
	"github.com/flotilla-db/flotilla/internal/host/pace"
	"github.com/flotilla-db/flotilla/internal/memory"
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

func TestConnectionsGiveWayWhileTheNodesMemoryIsExhausted(t *testing.T) {
	const node, spared = 1 << 30, 2
	account := memory.NewAccount(node)
	f := &fixture{T: t, held: make(chan func(), 1)}
	f.fastPath = must(Open(must(net.Listen("tcp", "127.0.0.1:0")), Options{
		Controller: admission.New(admission.Options{Router: f, Cluster: f}), Logger: slog.New(slog.DiscardHandler),
		Draining: new(atomic.Bool), Pace: new(pace.Pace), MaxConnections: 100, HeaderTimeout: time.Hour, IdleTimeout: time.Hour,
		Memory: account, SpareMemory: spared * httpCost,
	}))
	t.Cleanup(func() { f.fastPath.Shutdown(t.Context()) })
	running := f.dial().send(post("held", "running"))
	answer := <-f.held
	for range 20 {
		f.dial().send(post("acme", "whole"), "POST /db/acme/v3/pipe").expect(200, "whole")
	}
	account.Measured(node)
	for deadline := time.Now().Add(time.Minute); len(f.fastPath.slots) > spared+1; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("%d connections are still open", len(f.fastPath.slots))
		}
	}
	answer()
	running.expect(200, "running")
	account.Measured(0)
	for range 20 {
		f.dial().send(post("acme", "again")).expect(200, "again")
	}
}
