package api

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"sync"
	"time"
)

// certificate serves the key pair in two files, and follows changes to them. While they do not
// make a pair, as between the two writes of a renewal, or no client would take it, the last good one stays in use.
type certificate struct {
	certFile, keyFile string
	log               *slog.Logger

	mu      sync.Mutex
	pair    *tls.Certificate
	loaded  [2][]byte // what the files held when pair was made
	failure string    // the last that was logged, since a success
	checked time.Time
}

const certificateCheckInterval = time.Second

func loadCertificate(certFile, keyFile string, log *slog.Logger) (*certificate, error) {
	c := &certificate{certFile: certFile, keyFile: keyFile, log: log}
	_, err := c.load()
	return c, err
}

// load reads the files each time. Their sizes and times would not show that a key has become
// readable, or that a passing error has passed.
func (c *certificate) load() (changed bool, _ error) {
	cert, certErr := os.ReadFile(c.certFile)
	key, keyErr := os.ReadFile(c.keyFile)
	if c.pair != nil && bytes.Equal(cert, c.loaded[0]) && bytes.Equal(key, c.loaded[1]) {
		return false, nil
	}
	pair, err := tls.X509KeyPair(cert, key)
	if err == nil && c.pair != nil {
		err = c.checkSuccessor(pair, cert)
	}
	if err = cmp.Or(certErr, keyErr, err); err != nil {
		return false, fmt.Errorf("loading the TLS certificate: %w", err)
	}
	c.pair, c.loaded = &pair, [2][]byte{cert, key}
	return true, nil
}

// checkSuccessor refuses a certificate that would fail every new connection, given the file that has it.
func (c *certificate) checkSuccessor(pair tls.Certificate, file []byte) error {
	next, now := pair.Leaf, time.Now()
	valid := func(leaf *x509.Certificate) bool { return !now.Before(leaf.NotBefore) && !now.After(leaf.NotAfter) }
	for block := new(pem.Block); block != nil; {
		block, file = pem.Decode(file)
	}
	switch {
	case bytes.Contains(file, []byte("-----BEGIN")):
		return errors.New("its file is cut short")
	case valid(c.pair.Leaf) && !valid(next):
		return fmt.Errorf("it is valid only from %v to %v", next.NotBefore, next.NotAfter)
	}
	return tryHandshake(pair)
}

// tryHandshake finds out, in memory, whether TLS can use a key.
func tryHandshake(pair tls.Certificate) error {
	server, client := net.Pipe()
	defer server.Close()
	server.SetDeadline(time.Now().Add(5 * time.Second)) // a pipe has no buffer, and a failure may have both ends write
	go func() {
		defer client.Close()
		tls.Client(client, &tls.Config{InsecureSkipVerify: true}).Handshake() // the server fails if this does
	}()
	return tls.Server(server, &tls.Config{Certificates: []tls.Certificate{pair}, SessionTicketsDisabled: true}).Handshake()
}

func (c *certificate) get(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Since(c.checked) < certificateCheckInterval {
		return c.pair, nil
	}
	c.checked = time.Now()
	switch changed, err := c.load(); {
	case changed:
		c.failure = ""
		c.log.Info("loaded a new TLS certificate", "file", c.certFile)
	case err != nil && err.Error() != c.failure:
		c.failure = err.Error()
		c.log.Warn("keeping the previous TLS certificate", "error", err)
	}
	return c.pair, nil
}
