package transport

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/flotilla-db/flotilla/internal/machine"
)

// The peers learn of a process's death when Linux closes its links. It closes the highest descriptors first, at some 15 µs
// each, and links are older than a busy node's thousands of clients and files. So each that it has dialled also gets one of
// topDescriptors, at the top of the first mostDescriptors. A process that has fewer than leastDescriptors cannot spare them.
const topDescriptors, leastDescriptors, mostDescriptors = 32, 8 << 10, 64 << 10

// closeFirstAtDeath does that for a connection if it can. The connection stays open until release is called too.
func closeFirstAtDeath(conn net.Conn) (release func()) {
	release = func() {}
	socket, ok := conn.(syscall.Conn)
	top := min(machine.Descriptors(), mostDescriptors)
	if !ok || top < leastDescriptors {
		return release
	}
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { // it fails only if the link has ended
			high, err := unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, top-topDescriptors)
			if err == nil && high >= top {
				unix.Close(high)
			} else if err == nil {
				release = func() { unix.Close(high) }
			}
		})
	}
	return release
}
