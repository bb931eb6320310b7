// Package porttest keeps ports for the servers that a test will start.
package porttest

import (
	"net/netip"
	"syscall"
	"testing"
)

// Reserve returns an IP:PORT that the kernel gives to nobody else until the test ends. Connections
// to it are refused, except while a server listens there.
//
// The port is held by a socket that is bound but never listens, so it is not in the way of a server,
// which sets SO_REUSEADDR too. A listener would be, even once closed: a child that is being forked shares it.
func Reserve(t testing.TB, ip string) string {
	t.Helper()
	must := func(err error) {
		if err != nil {
			t.Fatalf("reserving a port at %s: %v", ip, err)
		}
	}
	address := netip.MustParseAddr(ip)
	fd, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	must(err)
	syscall.CloseOnExec(fd)
	t.Cleanup(func() { syscall.Close(fd) })
	must(syscall.SetsockoptInt(fd, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1))
	must(syscall.Bind(fd, &syscall.SockaddrInet4{Addr: address.As4()}))
	bound, err := syscall.Getsockname(fd)
	must(err)
	return netip.AddrPortFrom(address, uint16(bound.(*syscall.SockaddrInet4).Port)).String()
}
