//go:build linux

package fastpath

import (
	"crypto/tls"
	"net/http"
	"net/http/httptest"
	"reflect"
	"testing"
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
