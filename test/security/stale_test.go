package security

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/test/harness"
)

// Two nodes that lose the others one after another stay each other's keepers, and could go on committing.
func TestALeaderThatIsOutOfTouchTakesNoToken(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 5, Secure: true, Proxy: true})
	create(t, c, "victim")
	var leaked issued
	admin(t, c.Nodes[0], "POST /v1/databases/victim/tokens", nil, &leaked)
	described := must(c.Nodes[0].Describe("victim"))
	holders := []*harness.Node{c.Node(described.Leader)}
	for _, r := range described.Replicas {
		if r.Node != described.Leader {
			holders = append(holders, c.Node(r.Node))
		}
	}
	thief := as(holders[0], leaked.Token)
	write := func(d time.Duration) (err error) {
		for until := time.Now().Add(d); time.Now().Before(until); time.Sleep(200 * time.Millisecond) {
			_, err = thief.Exec("victim", "INSERT INTO t VALUES ('early')")
		}
		return err
	}
	for _, n := range holders[:2] {
		for _, other := range c.Others(holders...) {
			c.Cut(n, other)
			c.Cut(other, n)
		}
	}
	if err := write(20 * time.Second); err != nil {
		t.Fatalf("three of five refuse the token: %v", err)
	}
	c.Isolate(holders[:2]...)
	_ = write(3 * time.Second)
	c.Eventually("the revocation", func() error { return holders[2].Admin("DELETE", "/v1/tokens/"+leaked.ID, nil, nil) })
	time.Sleep(10 * time.Second)
	if _, err := thief.Exec("victim", "INSERT INTO t VALUES ('late')"); !harness.Refused(err) {
		t.Errorf("10 s after its revocation, the token gets %v", err)
	}
	c.Heal()
	c.Eventually("good tokens work again", func() error {
		_, err := holders[0].Exec("victim", "SELECT * FROM t")
		return err
	})
}

// farCell returns the nodes of a cell that does not have the root.
func farCell(t *testing.T, c *harness.Cluster) []*harness.Node {
	var root struct{ Cell int }
	var layout struct {
		Cells []struct {
			Cell  int
			Nodes map[string]string
		}
	}
	admin(t, c.Nodes[0], "GET /v1/databases/_root", nil, &root)
	admin(t, c.Nodes[0], "GET /v1/cells", nil, &layout)
	var far []*harness.Node
	for _, cell := range layout.Cells {
		if cell.Cell != root.Cell {
			far = slices.DeleteFunc(slices.Clone(c.Nodes), func(n *harness.Node) bool { return cell.Nodes[n.Name] == "" })
		}
	}
	return far
}

// Of a cell that is cut off from the root, two nodes have missed the revocation, two have lost it, and one is down.
func TestACellThatMayHaveForgottenARevocationTakesNoIssuedToken(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 10, Secure: true, Proxy: true})
	far := farCell(t, c)
	leaked, near := issueAdmin(t, c), c.Others(far...)[0]
	old := []string{far[0].Copy(), far[1].Copy()}
	harness.Kill(far[2:4]...)
	c.Eventually("the revocation", func() error { return near.Admin("DELETE", "/v1/tokens/"+leaked.ID, nil, nil) })
	harness.Kill(far[0], far[1], far[4])
	for i, path := range old {
		far[i].Restore(path)
	}
	c.Isolate(far...)
	for _, n := range far[:4] {
		n.Start()
	}
	for _, n := range far[:4] {
		c.Eventually("the four hear each other", func() error { return n.Admin("GET", "/v1/cells", nil, nil) })
		if status, _ := send(n, leaked.Token, "POST /v1/tokens", strings.NewReader(`{"scope":"admin","subject":"thief"}`)); status != 503 {
			t.Errorf("the revoked token gets %d from %s", status, n)
		}
	}
}

func TestACursorEndsWithItsTokenOrASuspension(t *testing.T) {
	t.Parallel()
	c := start(t)
	n := c.Nodes[0]
	for i, end := range []string{
		"GET /v1/databases/NAME", "POST /v1/databases/NAME/suspend", "DELETE /v1/tokens/ID", "POST /v1/databases/NAME/revoke",
		"DELETE /v1/databases/NAME",
	} {
		name := fmt.Sprint("firm", i)
		create(t, c, name)
		var token issued
		admin(t, n, "POST /v1/databases/"+name+"/tokens", nil, &token)
		s := openSocket(t, n, token.Token, name)
		ask := func(request string) string {
			return s.exchange(`{"type":"request","request_id":9,"request":{` + request + `}}`)
		}
		ask(`"type":"open_cursor","stream_id":1,"cursor_id":1,"batch":{"steps":[{"stmt":{"sql":"SELECT 'private' AS x"}}]}`)
		admin(t, n, strings.NewReplacer("NAME", name, "ID", token.ID).Replace(end), nil, nil)
		time.Sleep(200 * time.Millisecond)
		if got := ask(`"type":"fetch_cursor","cursor_id":1,"max_count":9`); strings.Contains(got, "private") != (i == 0) {
			t.Errorf("after %s, the cursor gives %s", end, got)
		}
	}
}

func TestAWholeCellThatRestartsWithoutTheRootTakesIssuedTokens(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 10, Secure: true})
	far, good, leaked := farCell(t, c), issueAdmin(t, c), issueAdmin(t, c)
	c.Eventually("the revocation", func() error { return c.Nodes[0].Admin("DELETE", "/v1/tokens/"+leaked.ID, nil, nil) })
	harness.Kill(c.Nodes...)
	for _, n := range far {
		n.Start()
	}
	for _, n := range far {
		c.Eventually("the node answers", func() error { return n.Admin("GET", "/v1/cells", nil, nil) })
		c.Eventually("the good token works", func() error {
			if status, _ := send(n, good.Token, "GET /metrics", nil); status != 200 {
				return fmt.Errorf("it gets %d from %s", status, n)
			}
			return nil
		})
		if status, _ := send(n, leaked.Token, "GET /metrics", nil); status != 401 {
			t.Errorf("the revoked token gets %d from %s", status, n)
		}
	}
}

func TestACursorOutlastsATokenThatItsSocketHasRenewed(t *testing.T) {
	t.Parallel()
	c := start(t)
	n := c.Nodes[0]
	const life = 8 * time.Second
	sockets := map[string]socket{}
	for _, name := range []string{"renewed", "revoked", "lapsed"} {
		create(t, c, name)
		var first, second issued
		admin(t, n, "POST /v1/databases/"+name+"/tokens", nil, &second)
		admin(t, n, "POST /v1/databases/"+name+"/tokens", map[string]string{"ttl": life.String()}, &first)
		s := openSocket(t, n, first.Token, name)
		s.exchange(`{"type":"request","request_id":2,"request":{"type":"open_cursor","stream_id":1,"cursor_id":1,` +
			`"batch":{"steps":[{"stmt":{"sql":"SELECT 'private' AS x"}}]}}}`)
		if sockets[name] = s; name != "lapsed" {
			s.exchange(fmt.Sprintf(`{"type":"hello","jwt":%q}`, second.Token))
		}
		if name == "revoked" {
			admin(t, n, "DELETE /v1/tokens/"+first.ID, nil, nil)
		}
	}
	time.Sleep(life + time.Second)
	for name, s := range sockets {
		got := s.exchange(`{"type":"request","request_id":3,"request":{"type":"fetch_cursor","cursor_id":1,"max_count":9}}`)
		if strings.Contains(got, "private") != (name == "renewed") {
			t.Errorf("the cursor of the %s token gives %s", name, got)
		}
	}
}
