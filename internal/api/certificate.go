package api

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"time"
)

// certificate serves the key pair in two files, and follows changes to them. While they do not
// make a pair, as between the two writes of a renewal, the last good one stays in use.
type certificate struct {
	certFile, keyFile string
	log               *slog.Logger

	mu      sync.Mutex
	pair    *tls.Certificate
	tried   [2]fileStamp // of the files when last read, with success or not
	checked time.Time
}

type fileStamp struct{ modified, size int64 }

const certificateCheckInterval = time.Second

func loadCertificate(certFile, keyFile string, log *slog.Logger) (*certificate, error) {
	c := &certificate{certFile: certFile, keyFile: keyFile, log: log}
	c.tried = c.stamps()
	return c, c.load()
}

func (c *certificate) load() error {
	pair, err := tls.LoadX509KeyPair(c.certFile, c.keyFile)
	if err != nil {
		return fmt.Errorf("loading the TLS certificate: %w", err)
	}
	c.pair = &pair
	return nil
}

func (c *certificate) stamps() (stamps [2]fileStamp) {
	for i, path := range []string{c.certFile, c.keyFile} {
		if info, err := os.Stat(path); err == nil {
			stamps[i] = fileStamp{info.ModTime().UnixNano(), info.Size()}
		}
	}
	return stamps
}

func (c *certificate) get(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Since(c.checked) < certificateCheckInterval {
		return c.pair, nil
	}
	c.checked = time.Now()
	if stamps := c.stamps(); stamps != c.tried {
		c.tried = stamps
		if err := c.load(); err != nil {
			c.log.Warn("keeping the previous TLS certificate", "error", err)
		} else {
			c.log.Info("loaded a new TLS certificate", "file", c.certFile)
		}
	}
	return c.pair, nil
}
