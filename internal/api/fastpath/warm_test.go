//go:build linux

package fastpath

import (
	"crypto/tls"
	"net/http"
	"net/http/httptest"
	"reflect"
	"slices"
	"testing"
	"time"
)

func TestTheStateOfATLSConnectionIsFound(t *testing.T) {
	server := httptest.NewTLSServer(nil)
	defer server.Close()
	c, err := tls.Dial("tcp", server.Listener.Addr().String(), server.Client().Transport.(*http.Transport).TLSClientConfig)
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	if s := locate(c); s.in[1].Size == 0 || s.out[1].Size == 0 || s.in == s.out || s.input.Kind() != reflect.Slice {
		t.Errorf("this release of Go has other fields: %+v", s)
	}
}

// It takes the race detector to fail this.
func TestAConnectionThatStirsDuringItsCallLeavesTheReplyAlone(t *testing.T) {
	bothWays(t, Options{}, func(f *fixture) {
		c := f.dial()
		for range 10 {
			c.send(post("held", "first"))
			answer := <-f.held
			c.send(post("a", "second"))
			time.Sleep(2 * time.Millisecond)
			answer()
			c.expect(200, "first")
			c.expect(200, "second")
		}
	})
}

// One that is both posted and stirred can pass to net/http between the two.
func TestAConnectionThatIsGoneIsNotLookedInto(t *testing.T) {
	kept := new(conn)
	var warmed, stepped []*conn
	new(loop).attendAll([]*conn{{state: gone}, kept, {state: gone}},
		func(c *conn) { warmed = append(warmed, c) },
		func(c *conn, _ *loop) error { stepped = append(stepped, c); return nil })
	if want := []*conn{kept}; !slices.Equal(warmed, want) || !slices.Equal(stepped, want) {
		t.Errorf("of one that the loop has, %d were warmed and %d attended to", len(warmed), len(stepped))
	}
}
