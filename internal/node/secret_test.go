package node

import (
	"context"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/auth"
	"github.com/flotilla-db/flotilla/internal/cluster/record"
)

// found runs a cluster of one until it exists.
func found(t *testing.T, dir, secret string) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	peer := l.Addr().String()
	l.Close()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go func() {
		for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
			if _, err := os.Stat(filepath.Join(dir, record.File)); err == nil {
				cancel()
			}
		}
	}()
	must(t, Run(ctx, Config{
		Name: "n1", Data: dir, HTTP: "127.0.0.1:0", Peer: peer, Init: []string{"n1=" + peer},
		SecretFile: secret, LogLimit: 8 << 20, Logger: slog.New(slog.DiscardHandler),
	}))
}

func TestDirectoryOpensOnlyWithItsSecret(t *testing.T) {
	dir, own, other := t.TempDir(), filepath.Join(t.TempDir(), "own"), filepath.Join(t.TempDir(), "other")
	must(t, auth.WriteSecret(own))
	must(t, auth.WriteSecret(other))
	start := func(secret, replaces string) error {
		return startAndStop(dir, func(c *Config) {
			c.SecretFile, c.Insecure, c.ReplacesSecret = secret, secret == "", replaces
		})
	}
	refused := func(secret, replaces string) (fingerprint string) {
		t.Helper()
		before := describe(t, dir)
		err := start(secret, replaces)
		if err == nil || describe(t, dir) != before {
			t.Fatalf("with the secret %q: %v, or the directory has changed", secret, err)
		}
		return regexp.MustCompile(`--replaces-secret (\w+)`).FindStringSubmatch(err.Error())[1]
	}
	must(t, start(other, "")) // it has joined nothing, so this counts for nothing
	found(t, dir, own)
	refused("", "")
	fingerprint := refused(other, "")
	must(t, start(own, ""))

	must(t, start(other, fingerprint))
	must(t, start(other, ""))
	refused(own, "")
	refused("", fingerprint) // the flag was left on the command line
}
