package node

import (
	"context"
	"log/slog"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/auth"
	"github.com/flotilla-db/flotilla/internal/client"
	"github.com/flotilla-db/flotilla/internal/machine/porttest"
)

// found runs a cluster of one until it exists.
func found(t *testing.T, dir, secret string) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	c := loneFounder(t, dir)
	c.SecretFile, c.Insecure = secret, false
	s, err := auth.LoadSecret(secret)
	must(t, err)
	token, err := s.Sign(auth.Claims{Admin: true}, time.Hour)
	must(t, err)
	go func() {
		initCluster(ctx, c.HTTP, token)
		cancel()
	}()
	must(t, Run(ctx, c))
}

// loneFounder returns the command line of an insecure cluster of one.
func loneFounder(t *testing.T, dir string) Config {
	addresses := [2]string{porttest.Reserve(t, "127.0.0.1"), porttest.Reserve(t, "127.0.0.1")}
	return Config{
		Name: "n1", Data: dir, HTTP: addresses[0], Peer: addresses[1], Init: []string{"n1=" + addresses[1]},
		Insecure: true, LogLimit: 8 << 20, Logger: slog.New(slog.DiscardHandler),
	}
}

// initCluster asks a node to found its cluster until it has, or ctx ends.
func initCluster(ctx context.Context, address, token string) {
	c, _ := client.New(address, client.Options{Token: token})
	for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		if _, err := c.Init(ctx); err == nil {
			return
		}
	}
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
