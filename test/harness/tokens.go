package harness

import (
	"fmt"
	"slices"
	"strings"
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
