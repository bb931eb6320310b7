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
