// Package auth owns the cluster's secret and everything derived from it: the certificate with
// which nodes recognise each other, and the tokens that admit clients.
//
// Each use has a key of its own, derived with HKDF, so that nothing signed for one purpose is
// valid for another. The secret itself never leaves the process.
package auth

import (
	"bytes"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/hex"
	"errors"
	"fmt"
	"math/big"
	"os"
	"time"
)

// keySize is the size of every derived key, and the least a secret file may hold.
const keySize = 32

// peerName is the one name that every node's certificate bears. Holding the secret makes a node
// a member; which member it is, it says in the transport's handshake.
const peerName = "peer.flotilla.invalid"

// A Secret is the content of a cluster's secret file.
type Secret struct {
	root []byte
	peer tls.Certificate
	// other is trusted as well while the secret is being changed. It signs nothing.
	other *Secret
}

// WriteSecret makes a new secret file that only its owner can read. It never overwrites one.
func WriteSecret(path string) error {
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return fmt.Errorf("create secret file: %w", err)
	}
	random := make([]byte, keySize)
	rand.Read(random)
	_, err = fmt.Fprintln(f, hex.EncodeToString(random))
	// Survives a power cut after the secret has been handed to other nodes.
	if err = errors.Join(err, f.Sync(), f.Close()); err != nil {
		return fmt.Errorf("write secret file: %w", errors.Join(err, os.Remove(path)))
	}
	return nil
}

// LoadSecret reads a secret file: any 32 or more bytes, not counting surrounding white space.
func LoadSecret(path string) (*Secret, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read secret file: %w", err)
	}
	content = bytes.TrimSpace(content)
	if len(content) < keySize {
		return nil, fmt.Errorf("secret file %s holds fewer than %d bytes", path, keySize)
	}
	s := new(Secret)
	if s.root, err = hkdf.Extract(sha256.New, content, []byte("flotilla secret v1")); err != nil {
		return nil, fmt.Errorf("derive keys: %w", err)
	}
	if s.peer, err = selfSigned(ed25519.NewKeyFromSeed(s.Key("peer certificate"))); err != nil {
		return nil, fmt.Errorf("derive peer certificate: %w", err)
	}
	return s, nil
}

// Key returns 32 bytes that are the same on every node and unrelated to any other purpose's.
func (s *Secret) Key(purpose string) []byte {
	key, err := hkdf.Expand(sha256.New, s.root, purpose, keySize)
	if err != nil {
		panic(err) // only a length that HKDF cannot produce fails
	}
	return key
}

// Accepting returns s, made to trust what another secret signs too.
func (s *Secret) Accepting(other *Secret) *Secret { return &Secret{s.root, s.peer, other} }

// OtherKey is [Secret.Key] of the secret that s accepts besides itself, or nil.
func (s *Secret) OtherKey(purpose string) []byte {
	if s.other == nil {
		return nil
	}
	return s.other.Key(purpose)
}

// String keeps the secret out of logs and error messages.
func (s *Secret) String() string { return "(secret)" }

// PeerTLS returns the configuration for both ends of a connection between nodes: TLS 1.3, in
// which each end proves that it holds a secret that the other trusts.
func (s *Secret) PeerTLS() *tls.Config {
	trusted := x509.NewCertPool()
	trusted.AddCert(s.peer.Leaf)
	if s.other != nil {
		trusted.AddCert(s.other.peer.Leaf)
	}
	return &tls.Config{
		MinVersion:             tls.VersionTLS13,
		Certificates:           []tls.Certificate{s.peer},
		ServerName:             peerName,
		RootCAs:                trusted,
		ClientCAs:              trusted,
		ClientAuth:             tls.RequireAndVerifyClientCert,
		SessionTicketsDisabled: true,
		// Small records help browsers paint early; here they only add system calls.
		DynamicRecordSizingDisabled: true,
	}
}

// selfSigned makes the same certificate on every node, since Ed25519 signs deterministically.
// It is valid at all times, so that a wrong clock cannot split the cluster.
func selfSigned(key ed25519.PrivateKey) (tls.Certificate, error) {
	template := &x509.Certificate{
		SerialNumber: big.NewInt(1),
		Subject:      pkix.Name{CommonName: peerName},
		DNSNames:     []string{peerName},
		NotBefore:    time.Unix(0, 0),
		NotAfter:     time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC),
		KeyUsage:     x509.KeyUsageDigitalSignature,
		ExtKeyUsage:  []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return tls.Certificate{}, err
	}
	leaf, err := x509.ParseCertificate(der)
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key, Leaf: leaf}, err
}
