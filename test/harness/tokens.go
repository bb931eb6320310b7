package harness

import (
	"fmt"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/flotilla-db/flotilla/internal/auth"
)

// IssueToken runs `flotilla db token` with these flags, at one running node after another until it
// succeeds.
func (c *Cluster) IssueToken(database string, flags ...string) (token string) {
	c.t.Helper()
	tries := 0
	c.Eventually("there is a token for "+database, func() error {
		running := slices.DeleteFunc(slices.Clone(c.Nodes), func(n *Node) bool { return !n.Running() })
		n := running[tries%len(running)]
		tries++
		args := append([]string{"db", "token", database, "--url", n.URL, "--token", c.Token}, flags...)
		out, err := Command(c.t, args...).CombinedOutput()
		if token = strings.TrimSpace(string(out)); err != nil {
			return fmt.Errorf("%w: %s", err, out)
		}
		return nil
	})
	return token
}

func (c Client) hasSecret() bool { return c.secretFile != nil && *c.secretFile != "" }

// prove does for a request what --secret-file does for a command.
func (c Client) prove(r *http.Request) error {
	if !c.hasSecret() {
		return nil
	}
	secret, err := auth.LoadSecret(*c.secretFile)
	if err != nil {
		return err
	}
	query := r.URL.Query()
	if !query.Has("deadline") {
		var issued struct{ Deadline string }
		if err := c.Admin(http.MethodGet, "/v1/deadline", nil, &issued); err != nil {
			return err
		}
		query.Set("deadline", issued.Deadline)
		r.URL.RawQuery = query.Encode()
	}
	r.Header.Set(auth.ProofHeader, secret.Proof(query.Get("deadline")))
	return nil
}

// Command prepares `flotilla` with these arguments for the client's node, as an operator who has the secret would.
func (c Client) Command(t testing.TB, args ...string) *exec.Cmd {
	t.Helper()
	cmd := Command(t, append(args, "--url", c.URL, "--token", c.Token)...)
	if c.secretFile != nil {
		cmd.Env = append(cmd.Env, "FLOTILLA_SECRET_FILE="+*c.secretFile)
	}
	return cmd
}
