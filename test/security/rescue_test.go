package security

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/flotilla-db/flotilla/internal/auth"
	"github.com/flotilla-db/flotilla/test/harness"
)

func TestARescueOfTheRootEndsTheClustersTokensUnlessItIsToKeepThem(t *testing.T) {
	t.Parallel()
	for flag, want := range map[string]struct {
		status int
		said   string
	}{"--keep-tokens=false": {401, "Every token that the cluster had made is revoked"}, "--keep-tokens": {200, "repeat the latest"}} {
		t.Run(flag, func(t *testing.T) {
			t.Parallel()
			c := start(t)
			survivor := c.Nodes[0]
			scoped := func() string {
				var made struct{ Token string }
				c.Eventually("a token is made", func() error {
					return survivor.Admin("POST", "/v1/tokens", map[string]string{"scope": "observe", "subject": "staff"}, &made)
				})
				return made.Token
			}
			before, signed := scoped(), c.NewToken("--admin")
			harness.Kill(c.Nodes[1:]...)
			for _, n := range c.Nodes[1:] {
				n.Wipe()
				n.Start()
			}
			var said string
			c.Eventually("the rescue", func() error {
				out, err := survivor.Command(t, "db", "rescue", "--all", "--accept-data-loss", flag).CombinedOutput()
				if said += string(out); err != nil {
					return fmt.Errorf("%w: %s", err, out)
				}
				return nil
			})
			if c.WaitReady(); !strings.Contains(said, want.said) {
				t.Errorf("the operator is not told: %s", said)
			}
			for token, wanted := range map[string]int{before: want.status, scoped(): 200, signed: 200} {
				for _, n := range c.Nodes {
					c.Eventually(fmt.Sprint("a token gets ", wanted), func() error {
						if status, body := send(n, token, "GET /v1/databases", nil); status != wanted {
							return fmt.Errorf("%d %s", status, body)
						}
						return nil
					})
				}
			}
		})
	}
}

func TestARescueFromARestoredDiskRevivesNoTokenFromTheSecret(t *testing.T) {
	t.Parallel()
	c := start(t)
	survivor, leaked := c.Nodes[0], c.NewToken("--admin")
	copied := survivor.Copy()
	c.Eventually("the revocation", func() error { return survivor.Admin("DELETE", "/v1/tokens/"+auth.IDOf(leaked), nil, nil) })
	harness.Kill(c.Nodes...)
	survivor.Restore(copied)
	survivor.Start()
	var said []byte
	c.Eventually("the rescue", func() error {
		out, err := survivor.Command(t, "db", "rescue", "--all", "--lost", "n2,n3", "--lost-are-off", "--accept-data-loss").CombinedOutput()
		if said = append(said, out...); err != nil {
			return fmt.Errorf("%w: %s", err, out)
		}
		return nil
	})
	c.Eventually("it serves", func() error { return survivor.Admin("GET", "/v1/databases", nil, nil) })
	issuer := regexp.MustCompile(`--issuer (secret-\w+)`).FindSubmatch(said)
	if issuer == nil {
		t.Fatalf("the operator is not told how to make a token: %s", said)
	}
	for what, token := range map[string]string{"the revoked token": leaked, "a new one without the issuer": c.NewToken("--admin")} {
		if status, body := send(survivor, token, "GET /v1/databases", nil); status != 401 || !strings.Contains(body, string(issuer[0])) {
			t.Errorf("%s gets %d %s", what, status, body)
		}
	}
	if status, body := send(survivor, c.NewToken("--admin", "--issuer", string(issuer[1])), "GET /v1/databases", nil); status != 200 {
		t.Errorf("a new token gets %d %s", status, body)
	}
}
