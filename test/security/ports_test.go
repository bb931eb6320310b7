package security

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"math/big"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/auth"
	"github.com/flotilla-db/flotilla/internal/machine/porttest"
	"github.com/flotilla-db/flotilla/test/harness"
)

func dial(t *testing.T, addr string) net.Conn {
	conn := must(net.Dial("tcp", addr))
	t.Cleanup(func() { conn.Close() })
	conn.SetDeadline(time.Now().Add(harness.Patience))
	return conn
}

// converse sends some bytes, and returns all that comes back before the node hangs up.
func converse(t *testing.T, conn net.Conn, say string) string {
	t.Helper()
	io.WriteString(conn, say)
	heard, err := io.ReadAll(conn)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("the node never hung up")
	}
	return string(heard)
}

func TestPeerPortSpeaksOnlyToHoldersOfTheSecret(t *testing.T) {
	c := start(t)
	const request = "GET / HTTP/1.0\r\n\r\n"
	peer, member := c.Nodes[0].Peer, must(auth.LoadSecret(c.SecretFile)).PeerTLS()
	heard := converse(t, tls.Client(dial(t, peer), member), request)
	if !strings.Contains(heard, "HTTP") {
		t.Fatalf("even a member hears %q", heard)
	}
	if heard := converse(t, dial(t, peer), request); strings.Contains(heard, "HTTP") {
		t.Errorf("without TLS: %q", heard)
	}

	stranger := must(auth.LoadSecret(foreignSecret(t))).PeerTLS().Certificates[0]
	copied := tls.Certificate{
		Certificate: member.Certificates[0].Certificate, PrivateKey: stranger.PrivateKey,
	}
	for name, attack := range map[string]struct {
		certificate tls.Certificate
		version     uint16
	}{
		"no certificate":                 {},
		"another secret":                 {certificate: stranger},
		"the certificate, not its key":   {certificate: copied},
		"the right certificate, TLS 1.2": {member.Certificates[0], tls.VersionTLS12},
	} {
		conn := tls.Client(dial(t, peer), &tls.Config{
			InsecureSkipVerify: true,
			MaxVersion:         attack.version,
			GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
				return &attack.certificate, nil
			},
		})
		if heard := converse(t, conn, request); heard != "" {
			t.Errorf("%s: %q", name, heard)
		}
	}
}

func TestGarbageAndSquattersStopNothing(t *testing.T) {
	c := start(t)
	member := must(auth.LoadSecret(c.SecretFile)).PeerTLS()
	restarted := c.Nodes[2]
	restarted.Kill()
	var squatters []net.Conn
	for _, n := range c.Others(restarted) {
		for i := range 300 {
			junk := make([]byte, 1+i*13)
			rand.Read(junk)
			for _, conn := range []net.Conn{dial(t, n.Peer), dial(t, n.HTTP)} {
				conn.Write(junk)
				conn.Close()
			}
			if i%30 == 0 {
				converse(t, tls.Client(dial(t, n.Peer), member), "\x00FLT"+string(junk))
			}
			squatters = append(squatters, dial(t, n.Peer))
		}
		slow := dial(t, n.HTTP)
		io.WriteString(slow, "POST /db/victim/v2/pipeline HTTP/1.1\r\nHost: ")
		squatters = append(squatters, slow, dial(t, n.HTTP))
	}
	restarted.Start()
	c.WaitReady()
	c.Eventually("the replicas are level", func() error { return restarted.Healthy("victim") })
	expectRead(t, c, c.Token, "victim", 200)
	for _, conn := range squatters {
		converse(t, conn, "")
	}
}

func TestSmuggledRequestIsNotServed(t *testing.T) {
	c := start(t)
	head := "POST /db/victim/v2/pipeline HTTP/1.1\r\nHost: x\r\n"
	inner := fmt.Sprintf("%sAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s",
		head, c.Token, len(readAll), readAll)
	for _, framing := range []string{
		fmt.Sprintf("Content-Length: %d\r\n\r\n%s", len(inner), inner),
		fmt.Sprintf("Content-Length: 0\r\nContent-Length: %d\r\n\r\n%s", len(inner), inner),
		fmt.Sprintf("Content-Length: 0\r\nTransfer-Encoding : chunked\r\n\r\n%s", inner),
		fmt.Sprintf("Content-Length: 6\r\nTransfer-Encoding: chunked\r\n\r\n"+
			"%04x\r\n%s\r\n0\r\n\r\n", len(inner), inner),
	} {
		conn := dial(t, c.Nodes[0].HTTP)
		io.WriteString(conn, head+framing)
		conn.(*net.TCPConn).CloseWrite()
		if heard := converse(t, conn, ""); strings.Count(heard, "HTTP/1.1 ") != 1 {
			t.Errorf("%.60q: %s", framing, heard)
		}
	}
}

// certify writes a key pair for 127.0.0.1, and returns a client that trusts only that.
func certify(certFile, keyFile string) *http.Client {
	public, private, _ := ed25519.GenerateKey(nil)
	template := &x509.Certificate{
		SerialNumber: big.NewInt(1),
		NotAfter:     time.Now().Add(time.Hour),
		IPAddresses:  []net.IP{net.IPv4(127, 0, 0, 1)},
	}
	der := must(x509.CreateCertificate(rand.Reader, template, template, public, private))
	key := must(x509.MarshalPKCS8PrivateKey(private))
	os.WriteFile(certFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}), 0o600)
	os.WriteFile(keyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), 0o600)
	trusted := x509.NewCertPool()
	trusted.AddCert(must(x509.ParseCertificate(der)))
	return &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: trusted}}}
}

func freeAddress(t *testing.T) string { return porttest.Reserve(t, "127.0.0.1") }

func TestClientPortTakesOnlyTLSAndFollowsItsCertificate(t *testing.T) {
	c := start(t)
	dir, addr := t.TempDir(), freeAddress(t)
	certFile, keyFile := filepath.Join(dir, "cert"), filepath.Join(dir, "key")
	first := certify(certFile, keyFile)
	node := harness.Command(t, "serve", "--name", "tls", "--data", filepath.Join(dir, "data"),
		"--http", addr, "--peer", c.FreeAddress(), "--join", c.Nodes[0].Peer,
		"--secret-file", c.SecretFile, "--tls-cert", certFile, "--tls-key", keyFile)
	if err := node.Start(); err != nil {
		t.Fatal(err)
	}
	defer func() { node.Process.Kill(); node.Wait() }()

	readsWith := func(client *http.Client) func() error {
		return func() error {
			url := "https://" + addr + "/db/victim/v2/pipeline"
			r := must(http.NewRequest("POST", url, strings.NewReader(readAll)))
			r.Header.Set("Authorization", "Bearer "+c.Token)
			resp, err := client.Do(r)
			if err != nil {
				return err
			}
			defer resp.Body.Close()
			if body, _ := io.ReadAll(resp.Body); !bytes.Contains(body, []byte(confidential)) {
				return fmt.Errorf("got %s", body)
			}
			return nil
		}
	}
	c.Eventually("it serves over TLS", readsWith(first))
	secure := openSocketWith(t, first, "https://"+addr, c.Token, "victim")
	heard := converse(t, dial(t, addr), "GET /healthz HTTP/1.0\r\n\r\n")
	if strings.Contains(heard, " 200 ") {
		t.Errorf("without TLS: %q", heard)
	}
	old := &tls.Config{
		InsecureSkipVerify: true, MinVersion: tls.VersionTLS10, MaxVersion: tls.VersionTLS11,
	}
	if tls.Client(dial(t, addr), old).Handshake() == nil {
		t.Error("TLS 1.1 was accepted")
	}
	c.Eventually("it serves the new certificate", readsWith(certify(certFile, keyFile)))
	if !secure.reads() {
		t.Error("a WebSocket over TLS does not outlast the renewal")
	}
}

func TestServeNeedsASecretOrToBeToldOtherwise(t *testing.T) {
	peer := freeAddress(t)
	out, err := harness.Command(t, "serve", "--name", "n", "--data", t.TempDir(),
		"--http", freeAddress(t), "--peer", peer, "--init", "n="+peer).CombinedOutput()
	if err == nil || !bytes.Contains(out, []byte("insecure")) {
		t.Fatalf("%v: %s", err, out)
	}
}
