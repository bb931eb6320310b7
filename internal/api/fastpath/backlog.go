//go:build linux

package fastpath

import (
	"cmp"
	"errors"
	"syscall"

	"golang.org/x/sys/unix"
)

// Backlog returns how many written bytes the kernel has yet to send, and whether the client's host has
// acknowledged everything, a CloseWrite included. It fails once the client has closed or reset the connection.
func (c *passedConn) Backlog() (unsent int, acknowledged bool, _ error) {
	conn, ok := c.socket.ordinary().(syscall.Conn)
	if !ok {
		return 0, false, errors.ErrUnsupported
	}
	raw, err := conn.SyscallConn()
	if err != nil {
		return 0, false, err
	}
	var info *unix.TCPInfo
	closed := raw.Control(func(fd uintptr) { info, err = unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO) })
	if err = cmp.Or(closed, err); err != nil {
		return 0, false, err
	}
	if info.State == unix.BPF_TCP_CLOSE || info.State == unix.BPF_TCP_CLOSE_WAIT {
		return 0, false, unix.ENOTCONN
	}
	return int(info.Notsent_bytes), info.Notsent_bytes == 0 && info.Unacked == 0, nil
}
