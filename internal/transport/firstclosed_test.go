package transport

import (
	"io"
	"net"
	"testing"
)

func TestLinksThatWereToBeClosedFirstStillClose(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	var ends []net.Conn
	var releases []func()
	for range 2 * topDescriptors {
		conn, err := net.Dial("tcp", listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		end, err := listener.Accept()
		if err != nil {
			t.Fatal(err)
		}
		defer end.Close()
		ends, releases = append(ends, end), append(releases, closeFirstAtDeath(conn))
		conn.Close()
	}
	for i, end := range ends {
		releases[i]()
		if _, err := end.Read(make([]byte, 1)); err != io.EOF {
			t.Fatalf("link %d: %v", i, err)
		}
	}
}
