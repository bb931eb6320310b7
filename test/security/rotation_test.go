package security

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/flotilla-db/flotilla/test/harness"
)

// TestTheSecretChangesUnderLoad follows "Changing the secret" in docs/reference/security.md. Its writers use the
// nodes that a load balancer would, and never repeat a call.
func TestTheSecretChangesUnderLoad(t *testing.T) {
	c := start(t)
	oldSecret, newSecret := c.SecretFile, foreignSecret(t)
	oldAdmin, oldToken := c.Token, c.IssueToken("thief")

	var (
		mu      sync.RWMutex // guards the next three
		token   = oldToken
		serving = c.Nodes
		over    bool
		written atomic.Int64
		writers sync.WaitGroup
	)
	change := func(do func()) {
		mu.Lock()
		defer mu.Unlock()
		do()
	}
	write := func(i int) bool {
		mu.RLock()
		defer mu.RUnlock()
		_, err := as(serving[i%len(serving)], token).Exec("thief", "INSERT INTO t VALUES (1)")
		if written.Add(1); err != nil {
			t.Error(err)
		}
		return err == nil && !over
	}
	for first := range 3 {
		writers.Go(func() {
			for i := first; write(i); i++ {
			}
		})
	}
	finish := func() {
		change(func() { over = true })
		writers.Wait()
	}
	defer finish()

	stream := harness.Stream{Database: "thief"}
	roll := func(flags ...string) {
		for _, n := range c.Nodes {
			change(func() { serving = c.Others(n) })
			n.Stop()
			n.Flags = flags
			n.Start()
			n.WaitReady()
			c.Eventually("three replicas", func() error { return n.Healthy("thief") })
			must(stream.Run(as(n, token), "SELECT 1")) // its baton is still good
		}
	}
	roll("--other-secret-file", newSecret)
	roll("--secret-file", newSecret, "--other-secret-file", oldSecret)

	c.SecretFile = newSecret
	c.Token = c.NewToken("--admin")
	for _, n := range c.Nodes {
		n.Token = c.Token
	}
	renewed := c.IssueToken("thief")
	change(func() { token = renewed })
	roll("--secret-file", newSecret)
	finish()

	expectRead(t, c, oldToken, "thief", 401)
	expectRead(t, c, oldAdmin, "thief", 401)
	rows := must(c.Nodes[0].Exec("thief", "SELECT count(*) FROM t"))
	if got := strings.Trim(fmt.Sprint(rows[0]), "[]"); got != fmt.Sprint(written.Load()) {
		t.Errorf("%s rows after %d writes", got, written.Load())
	}
}
