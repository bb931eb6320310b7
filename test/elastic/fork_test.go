package elastic

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/test/harness"
)

// startForkable returns a fleet whose disks can be restored unnoticed.
func startForkable(t *testing.T) *fleet {
	return startFleet(t, harness.Options{Secure: true, DiskSize: 512 << 20, Flags: []string{"--log-limit", "32MiB"}}, 2)
}

// fork has n2 and n3 go on without what is done meanwhile, which only n1 then knows. That one is left down.
func (f *fleet) fork(meanwhile func()) {
	n1, n2, n3 := f.Nodes[0], f.Nodes[1], f.Nodes[2]
	f.audit()
	snapshot := n2.Snapshot()
	n3.Kill()
	meanwhile()
	harness.Kill(n1, n2)
	n2.RestoreSnapshot(snapshot)
	n2.Start()
	n3.Start()
	for _, n := range []*harness.Node{n2, n3} {
		f.awaitSuccess(n, "node", "confirm", n.Name)
	}
	f.insert(n2, f.databases[0])
}

// awaitSuccess repeats a command until it exits 0.
func (f *fleet) awaitSuccess(via *harness.Node, args ...string) {
	f.t.Helper()
	f.Eventually(fmt.Sprint(args, " succeeds"), func() error {
		if out, err := via.Command(f.t, args...).CombinedOutput(); err != nil {
			return fmt.Errorf("%w: %s", err, out)
		}
		return nil
	})
}

// rejoin starts n1, which finds that its history was given up.
func (f *fleet) rejoin() {
	f.Nodes[0].Start()
	f.Eventually("n1 has set its replicas aside", func() error {
		out, _ := f.Nodes[1].Command(f.t, "set-aside", "list").Output()
		if !strings.Contains(string(out), "its history may differ") {
			return errors.New(string(out))
		}
		return nil
	})
	f.WaitReady()
	f.awaitSuccess(f.Nodes[1], "status")
	f.audit()
}

func TestARescueIgnoresAHistoryThatWasGivenUp(t *testing.T) {
	t.Parallel()
	f := startForkable(t)
	n1, n2, n3 := f.Nodes[0], f.Nodes[1], f.Nodes[2]
	written, deleted := f.databases[0], f.databases[1]
	f.fork(func() {
		f.Eventually("a database is deleted", func() error { return n1.Delete(deleted) })
		time.Sleep(13 * time.Second) // from then on, either can restart without n3
		for i := range 8 {           // so that this history has the higher terms
			n := f.Nodes[i%2]
			n.Kill()
			n.Start()
			f.Eventually("a write", func() error { _, err := n1.Exec(written, "PRAGMA user_version = 1"); return err })
		}
	})
	f.rejoin()
	for _, name := range f.databases {
		f.insert(n1, name)
	}
	f.audit()

	harness.Kill(n2, n3)
	for _, n := range []*harness.Node{n2, n3} {
		n.Wipe()
		n.Start()
	}
	f.awaitSuccess(n1, "db", "rescue", "--all", "--accept-data-loss")
	f.WaitReady()
	f.audit()
}

// revokeToken returns a new token that has been revoked by its id.
func (f *fleet) revokeToken(at *harness.Node) string {
	var made struct{ Token, ID string }
	f.Eventually("a token is made", func() error {
		return at.Admin(http.MethodPost, "/v1/tokens", map[string]string{"scope": "admin", "subject": "leaked", "ttl": "24h"}, &made)
	})
	f.Eventually("it is revoked", func() error { return at.Admin(http.MethodDelete, "/v1/tokens/"+made.ID, nil, nil) })
	return made.Token
}

func TestANodeThatReturnsFromAnotherHistoryUndoesNoRevocation(t *testing.T) {
	t.Parallel()
	f := startForkable(t)
	var revoked []string
	f.fork(func() {
		for range 4 {
			revoked = append(revoked, f.revokeToken(f.Nodes[0]))
		}
	})
	revoked = append(revoked, f.revokeToken(f.Nodes[1]))
	f.rejoin()
	f.Eventually("the tokens of both histories are refused", func() error {
		for i, token := range revoked {
			for _, n := range f.Nodes {
				_, err := harness.Client{URL: n.URL, Token: token}.Exec(f.databases[0], "SELECT 1")
				if harness.Status(err) != http.StatusUnauthorized {
					return fmt.Errorf("token %d at %s: %v", i, n, err)
				}
			}
		}
		return nil
	})
}

func TestANodeThatReturnsFromAnotherHistoryLeavesTheBackupOn(t *testing.T) {
	t.Parallel()
	bucket := t.TempDir()
	f := startForkable(t)
	n1, n2 := f.Nodes[0], f.Nodes[1]
	f.fork(func() {
		for range 3 { // so that this history leaps further than the living one
			harness.Kill(n1, n2)
			for _, n := range []*harness.Node{n1, n2} {
				n.Start()
				f.awaitSuccess(n, "node", "confirm", n.Name) // which is harmless
			}
			f.revokeToken(n1)
		}
	})
	f.awaitSuccess(n2, "backup", "start", "file://"+bucket)
	f.rejoin()
	for _, n := range f.Nodes {
		f.revokeToken(n) // which leaves all with one topology
		var backup struct{ State string }
		f.Eventually("the backup's state", func() error { return n.Admin(http.MethodGet, "/v1/backup", nil, &backup) })
		if backup.State == "off" {
			t.Errorf("the backup is off at %s", n)
		}
	}
}
