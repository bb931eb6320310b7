package upgrade

import (
	"fmt"
	"net/http"
	"slices"
	"testing"

	"github.com/flotilla-db/flotilla/test/harness"
)

// The release's groups have no serials, and it has rescued some in place. All but one of its nodes are emptied.
func TestReleasedDataCanBeRescued(t *testing.T) {
	t.Parallel()
	c, f := unpack(t, "testdata/d1d15c9-stopped.tar.gz")
	startAll(t, c)
	f.check(t, c)
	survivor := c.Nodes[0]
	var held []string
	for name := range f.Databases {
		d, err := survivor.Describe(name)
		must(t, err)
		for _, r := range d.Replicas {
			if r.Node == survivor.Name {
				held = append(held, name)
			}
		}
	}
	harness.Kill(c.Others(survivor)...)
	for _, n := range c.Others(survivor) {
		n.Wipe()
		n.Start()
	}
	c.Eventually("what it holds is rescued", func() error {
		out, _ := command(t, survivor, "db", "rescue", "--all", "--accept-data-loss").CombinedOutput()
		for _, name := range held {
			if _, err := survivor.Exec(name, "SELECT 1"); err != nil {
				return fmt.Errorf("%w: %s", err, out)
			}
		}
		return nil
	})
	same(t, "the migrations", migrations(t, survivor), f.Migrations)
	for _, name := range held {
		want, got := f.Databases[name], inspect(t, survivor, name)
		if got.ID == want.ID {
			t.Errorf("%s has its old id", name)
		}
		got.ID = want.ID
		same(t, name, got, want)
	}
	for _, k := range f.Keys {
		if slices.Contains(held, k.Database) {
			same(t, "the answer to "+k.Key+" in "+k.Database, k.send(t, survivor), k.Answer)
		}
	}
	for _, k := range f.Tokens {
		if k.try(survivor).Read == "" {
			t.Errorf("a token of %s (%s) has outlived the directory", k.Database, k.Note)
		}
	}
	for _, name := range f.Deleted {
		if _, err := survivor.Describe(name); harness.Status(err) != http.StatusNotFound {
			t.Errorf("%s was deleted, and now: %v", name, err)
		}
	}
}
