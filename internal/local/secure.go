package local

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"io/fs"
	"net"
	"os"
	"time"

	"github.com/flotilla-db/flotilla/internal/auth"
)

const certFile, keyFile = "cert.pem", "key.pem"

// secure gives the cluster a secret, if it has none yet, and a new certificate for loopback.
func (c *Cluster) secure() (err error) {
	if err := auth.WriteSecret(c.SecretFile()); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	if c.Secret, err = auth.LoadSecret(c.SecretFile()); err != nil {
		return err
	}
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	template := &x509.Certificate{
		IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)},
		NotBefore:   time.Now().Add(-time.Hour),
		NotAfter:    time.Now().AddDate(1, 0, 0),
	}
	cert, certErr := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	der, keyErr := x509.MarshalPKCS8PrivateKey(key)
	certPEM := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: cert})
	keyPEM := pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der})
	c.TLS = &tls.Config{RootCAs: x509.NewCertPool()}
	c.TLS.RootCAs.AppendCertsFromPEM(certPEM)
	return errors.Join(certErr, keyErr,
		os.WriteFile(c.path(certFile), certPEM, 0o644),
		os.WriteFile(c.path(keyFile), keyPEM, 0o600))
}
