package api

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"log/slog"
	"math/big"
	"os"
	"path/filepath"
	"testing"
	"time"
)

// writePair writes a self-signed certificate with a serial number, and its key. It has expired if that is zero.
func writePair(t *testing.T, certFile, keyFile string, serial int64) {
	_, private, err := ed25519.GenerateKey(nil)
	check(t, err)
	writePairOf(t, private, certFile, keyFile, serial)
}

func writePairOf(t *testing.T, private crypto.Signer, certFile, keyFile string, serial int64) {
	template := &x509.Certificate{SerialNumber: big.NewInt(serial), NotAfter: time.Now().AddDate(int(serial), 0, -1)}
	cert, err := x509.CreateCertificate(rand.Reader, template, template, private.Public(), private)
	check(t, err)
	key, err := x509.MarshalPKCS8PrivateKey(private)
	check(t, err)
	for path, block := range map[string]*pem.Block{
		certFile: {Type: "CERTIFICATE", Bytes: cert}, keyFile: {Type: "PRIVATE KEY", Bytes: key},
	} {
		check(t, os.WriteFile(path, pem.EncodeToMemory(block), 0o600))
		check(t, os.Chtimes(path, time.Time{}, time.Unix(serial, 0)))
	}
}

func TestCertificateFollowsItsFiles(t *testing.T) {
	dir := t.TempDir()
	certFile, keyFile := filepath.Join(dir, "cert"), filepath.Join(dir, "key")
	if _, err := New(Options{CertFile: certFile, KeyFile: keyFile}); err == nil {
		t.Fatal("started without its certificate")
	}
	writePair(t, certFile, keyFile, 1)
	f := start(t, Options{CertFile: certFile, KeyFile: keyFile})
	conn, err := tls.Dial("tcp", f.addr, &tls.Config{InsecureSkipVerify: true})
	check(t, err)
	conn.Close()

	c, err := loadCertificate(certFile, keyFile, slog.New(slog.DiscardHandler))
	check(t, err)
	expect := func(serial int64) {
		t.Helper()
		c.checked = time.Time{}
		if pair, _ := c.get(nil); pair.Leaf.SerialNumber.Int64() != serial {
			t.Fatalf("serving certificate %v, want %d", pair.Leaf.SerialNumber, serial)
		}
	}
	writePair(t, certFile, filepath.Join(dir, "elsewhere"), 2) // half a renewal
	expect(1)
	writePair(t, certFile, keyFile, 3)
	expect(3)

	// A key that is unusable for a moment, and then mended with no change of its size or time.
	writePair(t, certFile, keyFile, 4)
	key, err := os.ReadFile(keyFile)
	check(t, err)
	rewrite := func(contents []byte) {
		check(t, os.WriteFile(keyFile, contents, 0o600))
		check(t, os.Chtimes(keyFile, time.Time{}, time.Unix(4, 0)))
	}
	rewrite(make([]byte, len(key)))
	expect(3)
	rewrite(key)
	expect(4)

	writePair(t, certFile, keyFile, 0)
	expect(4)
	writePair(t, certFile, keyFile, 5)
	leaf, err := os.ReadFile(certFile)
	check(t, err)
	check(t, os.WriteFile(certFile, append(leaf, leaf[:100]...), 0o600)) // cut inside its intermediate
	expect(4)

	renew := func(curve elliptic.Curve, serial int64) {
		private, err := ecdsa.GenerateKey(curve, rand.Reader)
		check(t, err)
		writePairOf(t, private, certFile, keyFile, serial)
	}
	renew(elliptic.P384(), 6)
	expect(6)
	renew(elliptic.P224(), 7) // with which TLS does not sign
	expect(6)
}
