package transport

import (
	"net"
	"os"
	"slices"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// probedAfter returns, for each end of each connection to n, how long it may be idle before the
// kernel probes it. It is zero for an end that is never probed.
func (n *node) probedAfter(t *testing.T) (idle []time.Duration) {
	open, err := os.ReadDir("/proc/self/fd")
	if err != nil {
		t.Fatal(err)
	}
	isOurs := func(a unix.Sockaddr) bool {
		inet, ok := a.(*unix.SockaddrInet4)
		return ok && inet.Port == n.listener.Addr().(*net.TCPAddr).Port
	}
	seen := map[string]bool{} // a socket may have two descriptors
	for _, entry := range open {
		fd, _ := strconv.Atoi(entry.Name())
		socket, _ := os.Readlink("/proc/self/fd/" + entry.Name())
		if seen[socket] {
			continue
		}
		seen[socket] = true
		near, _ := unix.Getsockname(fd)
		if far, err := unix.Getpeername(fd); err == nil && (isOurs(near) || isOurs(far)) {
			on, _ := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_KEEPALIVE)
			seconds, _ := unix.GetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_KEEPIDLE)
			idle = append(idle, time.Duration(on*seconds)*time.Second)
		}
	}
	return idle
}

// A node may have a thousand idle links, which must be closed before the kernel would probe them.
func TestIdleLinksAreNotProbed(t *testing.T) {
	bothWays(t, func(t *testing.T, o Options) {
		a, b := pair(t, o)
		a.reach(t, b)
		// An idle link is found only by the second tick after its last message.
		idle := b.probedAfter(t)
		if len(idle) != 2 || slices.Min(idle) <= 2*defaultLimits.idle {
			t.Errorf("its ends are probed after %v", idle)
		}
	})
}

// Nothing else tells a control call that its peer has vanished.
func TestControlConnectionsAreProbedSoon(t *testing.T) {
	bothWays(t, func(t *testing.T, o Options) {
		a, b := pair(t, o)
		response, err := a.Client().Head("http://b/")
		if err != nil {
			t.Fatal(err)
		}
		response.Body.Close()
		idle := b.probedAfter(t)
		if !slices.Equal(idle, []time.Duration{keepAlive.Idle, keepAlive.Idle}) {
			t.Errorf("its ends are probed after %v", idle)
		}
	})
}
