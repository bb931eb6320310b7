package node

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/auth"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/machine/porttest"
	"github.com/flotilla-db/flotilla/test/harness"
)

// A trio is a secure cluster of three whole nodes. They run in the test's process, so it can do what no command can.
type trio struct {
	t        *testing.T
	secret   *auth.Secret
	nodes    []*node
	operator harness.Client
}

func startTrio(t *testing.T) *trio {
	secretFile := filepath.Join(t.TempDir(), "secret")
	must(t, auth.WriteSecret(secretFile))
	secret, err := auth.LoadSecret(secretFile)
	must(t, err)
	c := &trio{t: t, secret: secret}
	var founders []string
	for i := range 3 {
		n := &node{secret: secret, Config: Config{
			Name: fmt.Sprint("n", i+1), Data: t.TempDir(), HTTP: porttest.Reserve(t, "127.0.0.1"),
			Peer: porttest.Reserve(t, "127.0.0.1"), SecretFile: secretFile, LogLimit: 64 << 20,
		}}
		c.nodes, founders = append(c.nodes, n), append(founders, n.Name+"="+n.Peer)
	}
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	for _, n := range c.nodes {
		starting, started := context.WithCancelCause(t.Context())
		n.Init, n.Logger = founders, slog.New(slog.NewTextHandler(onMessage(func(line string) {
			if strings.Contains(line, "msg=listening") {
				started(nil)
			}
		}), nil))
		running.Go(func() { started(n.run(t.Context())) })
		if <-starting.Done(); context.Cause(starting) != context.Canceled {
			t.Fatal(context.Cause(starting))
		}
	}
	c.operator = clientOf(c.nodes[0], c.sign(auth.Claims{Admin: true}, auth.DefaultTTL))
	eventually(t, c.operator.Init)
	for _, n := range c.nodes {
		eventually(t, func() error { return clientOf(n, "").Admin(http.MethodGet, "/readyz", nil, nil) })
	}
	return c
}

func clientOf(n *node, token string) harness.Client {
	return harness.Client{URL: "http://" + n.HTTP, Token: token}
}

func eventually(t *testing.T, try func() error) {
	t.Helper()
	for began := time.Now(); ; time.Sleep(50 * time.Millisecond) {
		if err := try(); err == nil || time.Since(began) > harness.Patience {
			must(t, err)
			return
		}
	}
}

func (c *trio) sign(claims auth.Claims, ttl time.Duration) string {
	token, err := c.secret.Sign(claims, ttl)
	must(c.t, err)
	return token
}

// order repeats an operator's request until it succeeds, or gets the code that says that it has, if there is one.
func (c *trio) order(method, path, done string) {
	c.t.Helper()
	eventually(c.t, func() error {
		if err := c.operator.Admin(method, path, nil, nil); done == "" || harness.Code(err) != done {
			return err
		}
		return nil
	})
}

// create makes a database with one row, and returns the epoch of its tokens.
func (c *trio) create(database string) (epoch int64) {
	c.order(http.MethodPut, "/v1/databases/"+database, "ALREADY_EXISTS")
	eventually(c.t, func() (err error) {
		if _, err = c.operator.Exec(database, "CREATE TABLE IF NOT EXISTS t AS SELECT '"+confidential+"' AS v"); err == nil {
			epoch, err = c.nodes[0].cluster.TokenEpoch(c.t.Context(), database)
		}
		return err
	})
	return epoch
}

// amend changes the topology, and returns once every node has it.
func (c *trio) amend(edit func(*topology.Topology)) {
	members := c.nodes[0].cluster.Fleet().Members
	eventually(c.t, func() error {
		return members.Amend(c.t.Context(), func(t *topology.Topology) error { edit(t); return nil })
	})
	for _, n := range c.nodes {
		eventually(c.t, func() error { return members.Entrust(c.t.Context(), n.Name) })
	}
}
