package independent

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"time"
)

func (c *cluster) certFile() string { return filepath.Join(c.dir, "cert.pem") }
func (c *cluster) keyFile() string  { return filepath.Join(c.dir, "key.pem") }

// certify writes a new certificate for all of the cluster's addresses, and trusts it alone.
func (c *cluster) certify() *tls.Config {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	c.must(err)
	template := &x509.Certificate{NotAfter: time.Now().AddDate(1, 0, 0)}
	for i := range 100 {
		template.IPAddresses = append(template.IPAddresses, net.ParseIP(fmt.Sprint(c.subnet, i)))
	}
	cert, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	c.must(err)
	private, err := x509.MarshalPKCS8PrivateKey(key)
	c.must(err)
	public := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: cert})
	c.must(os.WriteFile(c.certFile(), public, 0o644))
	private = pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: private})
	c.must(os.WriteFile(c.keyFile(), private, 0o600))
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(public)
	return &tls.Config{RootCAs: roots}
}
