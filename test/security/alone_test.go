package security

import (
	"fmt"
	"strings"
	"testing"

	"github.com/flotilla-db/flotilla/test/harness"
)

func expectNothingServed(t *testing.T, n *harness.Node, token string) {
	t.Helper()
	for _, request := range []string{
		"GET /v1/nodes", "GET /v1/cells", "GET /v1/set-aside", "DELETE /v1/set-aside/n1/1",
		"GET /v1/databases?state=unavailable", "GET /v1/backup", "GET /debug/pprof/heap",
		"GET /v1/status", "GET /metrics", "POST /v1/cluster/init", "POST /v1/nodes/" + n.Name + "/confirm",
		"POST /v1/rescue", "POST /v1/databases/victim/rescue", "GET /v1/databases/victim/id", "GET /v1/deadline",
	} {
		method, path, _ := strings.Cut(request, " ")
		if err := as(n, token).Admin(method, path, nil, new([]byte)); harness.Status(err) != 503 {
			t.Errorf("%s at %s: %v", request, n, err)
		}
	}
}

// A node that is out of touch takes a token that was signed with the secret, so its revocation must not pass for done.
func TestTheSecretsOwnTokenIsRevokedOnlyOnceEveryNodeKnows(t *testing.T) {
	c := harness.Start(t, harness.Options{Nodes: 3, Secure: true})
	away, path := c.Nodes[2], "/v1/tokens/"
	leaked := newAdmin(t, c)
	away.Kill()
	c.Eventually("the revocation names the node that it has missed", func() error {
		err := c.Nodes[0].Admin("DELETE", path+leaked.ID, nil, nil)
		if err == nil {
			t.Fatal("the revocation passed for done")
		}
		if _, missed, _ := strings.Cut(err.Error(), "has not reached"); !strings.Contains(missed, away.Name) {
			return err
		}
		return nil
	})
	away.Start()
	c.Eventually("the revocation", func() error { return c.Nodes[0].Admin("DELETE", path+leaked.ID, nil, nil) })
	harness.Kill(c.Nodes...)
	away.Start()
	c.Eventually("the node refuses the token by itself", func() error {
		err := as(away, leaked.Token).Admin("GET", "/v1/status", nil, nil)
		if err == nil {
			t.Fatal("the revoked token was served")
		}
		if harness.Status(err) != 401 {
			return err
		}
		return nil
	})
}

// The two hear each other, and neither has heard of the revocation.
func TestNodesThatRestartWithoutTheirCellServeNoTokenThatMayBeRevoked(t *testing.T) {
	c := harness.Start(t, harness.Options{Nodes: 5, Secure: true})
	away, others, leaked := c.Nodes[:2], c.Nodes[2:], issueAdmin(t, c)
	for _, n := range away {
		n.Kill()
	}
	c.Eventually("the revocation", func() error {
		return others[0].Admin("DELETE", "/v1/tokens/"+leaked.ID, nil, nil)
	})
	for _, n := range others {
		n.Kill()
	}
	for _, n := range away {
		n.Start()
		c.Eventually("an operator sees its status", func() error { return n.Admin("GET", "/v1/status", nil, nil) })
		expectNothingServed(t, n, leaked.Token)
	}
	c.Eventually("a confirmation", func() error {
		return away[0].Admin("POST", "/v1/nodes/"+away[0].Name+"/confirm", nil, nil)
	})

	others[0].Start()
	c.Eventually("the node tells the tokens apart", func() error {
		err := as(away[0], leaked.Token).Admin("GET", "/v1/cells", nil, nil)
		if err == nil {
			t.Error("the revoked token was served")
		}
		if harness.Status(err) != 401 {
			return fmt.Errorf("the revoked one got %v", err)
		}
		return away[0].Admin("GET", "/v1/cells", nil, nil)
	})
}

// The others may have revoked a token in their last second, while this node was paused.
func TestASurvivorDoesNoActForATokenThatMayBeRevoked(t *testing.T) {
	c := harness.Start(t, harness.Options{Nodes: 3, Secure: true})
	harness.Kill(c.Nodes[1:]...)
	c.Eventually("it refuses a profile", func() error {
		if err := c.Nodes[0].Admin("GET", "/debug/pprof/heap", nil, new([]byte)); harness.Status(err) != 503 {
			return fmt.Errorf("it answered %v", err)
		}
		return nil
	})
}

func TestALoneRestoredNodeServesARevokedTokenNothing(t *testing.T) {
	t.Parallel()
	c := start(t)
	n, leaked := c.Nodes[0], newAdmin(t, c)
	old := n.Copy()
	c.Eventually("the revocation", func() error { return n.Admin("DELETE", "/v1/tokens/"+leaked.ID, nil, nil) })
	harness.Kill(c.Nodes...)
	n.Restore(old)
	n.Start()
	c.Eventually("it answers", func() error { return n.Admin("GET", "/v1/status", nil, nil) })
	for _, request := range []string{"POST /v1/nodes/n1/confirm", "POST /v1/cluster/confirm", "POST /v1/rescue"} {
		if status, body := send(n, leaked.Token, request, nil); status != 403 {
			t.Errorf("%s: %d %s", request, status, body)
		}
	}
	for _, request := range []string{"GET /v1/status", "GET /metrics"} {
		if status, body := send(n, leaked.Token, request, nil); status != 503 {
			t.Errorf("%s: %d %s", request, status, body)
		}
	}
	if out, _ := n.Command(t, "status").CombinedOutput(); !strings.Contains(string(out), "flotilla node confirm n1") {
		t.Errorf("the holder of the secret is told:\n%s", out)
	}
}
