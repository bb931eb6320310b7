package deploy

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"net"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"
)

// In HTTP/2, HAProxy tells the client of a node that dies that its call was not processed, and Go sends that again.
func TestHAProxyDeclinesHTTP2(t *testing.T) {
	lender := httptest.NewTLSServer(nil) // of a certificate
	defer lender.Close()
	key, err := x509.MarshalPKCS8PrivateKey(lender.TLS.Certificates[0].PrivateKey)
	must(t, err)
	dir := t.TempDir()
	for name, content := range map[string][]byte{
		"haproxy.cfg":        slices.Concat(read(t, "../../deploy/haproxy.cfg"), []byte("backend flotilla_any\n")),
		"flotilla-cells.map": nil,
		"both.pem": slices.Concat(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: lender.Certificate().Raw}),
			pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})),
	} {
		must(t, os.WriteFile(filepath.Join(dir, name), content, 0o600))
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	socket, err := listener.(*net.TCPListener).File()
	must(t, err)
	listener.Close()

	program, err := exec.LookPath("haproxy")
	if err != nil {
		program = "/usr/sbin/haproxy"
	}
	proxy := exec.CommandContext(t.Context(), program, "-db", "-n", "10", "-f", "haproxy.cfg")
	proxy.Dir, proxy.Stderr, proxy.ExtraFiles = dir, t.Output(), []*os.File{socket}
	proxy.Env = append(os.Environ(), "FLOTILLA_BIND=fd@3", "FLOTILLA_CERT=both.pem")
	must(t, proxy.Start())
	socket.Close()
	t.Cleanup(func() { proxy.Wait() })

	roots := x509.NewCertPool()
	roots.AddCert(lender.Certificate())
	conn, err := tls.DialWithDialer(&net.Dialer{Timeout: 2 * time.Minute}, "tcp", listener.Addr().String(),
		&tls.Config{RootCAs: roots, NextProtos: []string{"h2", "http/1.1"}})
	must(t, err)
	defer conn.Close()
	// No answer would leave it to HAProxy's default, which is HTTP/2 from 2.8 on.
	if got := conn.ConnectionState().NegotiatedProtocol; got != "http/1.1" {
		t.Errorf("it chose %q", got)
	}
}
