package security

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/flotilla-db/flotilla/test/harness"
	"github.com/flotilla-db/flotilla/test/knownbug"
)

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
	for _, request := range []string{"POST /v1/nodes/n1/confirm", "POST /v1/rescue"} {
		if status, body := send(n, leaked.Token, request, nil); status != 403 {
			t.Errorf("%s: %d %s", request, status, body)
		}
	}
	var shown error
	if status, _ := send(n, leaked.Token, "GET /v1/status", nil); status == 200 {
		shown = errors.New("it shows its status")
	}
	knownbug.Expect(t, "lone-node-shows-a-revoked-token-its-status", shown)
}

func TestADeletedRowLeavesTheNodesDisk(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 1, Secure: true})
	n := c.Nodes[0]
	create(t, c, "victim")
	must(n.Exec("victim", "INSERT INTO t VALUES (hex(zeroblob(9000)) || '"+confidential+"')"))
	must(n.Exec("victim", "DELETE FROM t"))
	n.Stop()
	var found error
	must(0, filepath.WalkDir(n.Dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && bytes.Contains(must(os.ReadFile(path)), []byte(confidential)) {
			found = fmt.Errorf("%s has it", path)
		}
		return err
	}))
	knownbug.Expect(t, "deleted-rows-stay-on-disk", found)
}

func TestARemovedMachineIsShutOut(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Secure: true})
	first, removed := c.Nodes[0], c.Join()
	c.WaitReady()
	removed.ExpectExit()
	node := "/v1/nodes/" + removed.Name
	c.Eventually("the drain", func() error { return first.Admin("POST", node+"/drain", nil, nil) })
	c.Eventually("the removal", func() error { return first.Admin("DELETE", node, nil, nil) })
	var admitted error
	// That machine has the same file as all others.
	switch status, body := send(first, newAdmin(t, c).Token, "GET /v1/status", nil); status {
	case 200:
		admitted = errors.New("its secret signs a good admin token")
	case 401:
	default:
		t.Fatal(status, body)
	}
	knownbug.Expect(t, "removed-machine-keeps-the-secret", admitted)
}
