package client

import (
	"crypto/tls"
	"crypto/x509"
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestAClientDeclinesHTTP2(t *testing.T) {
	proxy := httptest.NewUnstartedServer(http.NotFoundHandler())
	proxy.EnableHTTP2, proxy.TLS = true, &tls.Config{NextProtos: []string{"h2", "http/1.1"}}
	proxy.StartTLS()
	defer proxy.Close()
	roots := x509.NewCertPool()
	roots.AddCert(proxy.Certificate())
	c, err := New(proxy.URL, Options{TLS: &tls.Config{RootCAs: roots}})
	if err != nil {
		t.Fatal(err)
	}
	response, err := c.node.http.Get(proxy.URL)
	if err != nil {
		t.Fatal(err)
	}
	if response.Body.Close(); response.ProtoMajor != 1 {
		t.Errorf("it spoke %s", response.Proto)
	}
}
