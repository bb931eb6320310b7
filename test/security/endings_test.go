package security

import (
	"fmt"
	"strings"
	"testing"

	"github.com/flotilla-db/flotilla/test/harness"
)

// The administrative routes are in api.TestEveryRouteRefusesATokenThatHasEndedInAnyWay. This has real leaders, which alone know an epoch.
func TestEveryWayToADatabaseEndsWithItsToken(t *testing.T) {
	t.Parallel()
	c := start(t)
	first := c.Nodes[0]
	for i, end := range []string{"DELETE /v1/tokens/ID", "POST /v1/databases/NAME/revoke", "DELETE /v1/databases/NAME"} {
		name := fmt.Sprint("firm", i)
		create(t, c, name)
		var token issued
		admin(t, first, "POST /v1/databases/"+name+"/tokens", nil, &token)
		expectRead(t, c, token.Token, name, 200)
		must(first.Exec(name, "INSERT INTO t VALUES ('"+confidential+"')"))
		ways := map[string]func() bool{}
		for _, n := range c.Nodes {
			holder, stream := as(n, token.Token), harness.Stream{Database: name}
			ways["an open socket at "+n.Name] = openSocket(t, n, token.Token, name).reads
			ways["an open stream at "+n.Name] = func() bool {
				_, err := stream.Run(holder, "SELECT * FROM t")
				return err == nil
			}
			ways["a key's result at "+n.Name] = func() bool { return strings.Contains(deleteOnce(holder, name), confidential) }
		}
		for way, reads := range ways {
			if !reads() {
				t.Fatalf("a good token cannot use %s", way)
			}
		}
		if admin(t, first, strings.NewReplacer("NAME", name, "ID", token.ID).Replace(end), nil, nil); strings.HasSuffix(end, "NAME") {
			create(t, c, name)
		}
		for way, reads := range ways {
			if reads() {
				t.Errorf("after %s, the token can use %s", end, way)
			}
		}
		expectRead(t, c, token.Token, name, 401)
	}
}
