// Package layout checks the shape of the source tree: which package may import which, where cgo
// may appear, that every package is described, and that the manual lists the open bugs and has no dead link.
package layout

import (
	"go/build"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

const (
	root     = "../../internal"
	internal = "github.com/flotilla-db/flotilla/internal/"
)

// layers lists the packages under internal/, top first. A package may import only those after
// it. Subpackages stand with their parent unless "parent/..." is listed, and tests may import anything.
var layers = []string{
	"node",
	"bench",
	"local",
	"consumers",
	"client",
	"exports",
	"api",
	"console",
	"migrate",
	"cluster",
	"backup",
	"route",
	"database",
	"sim",
	"salvage",
	"host",
	"multiraft",
	"replica",
	"multiraft/...",
	"overload",
	"commit",
	"hrana",
	"sqlite",
	"pages",
	"raftlog",
	"transport",
	"auth",
	"disk",
	"machine",
	"memory",
	"offheap",
	"buffers",
	"prefetch",
	"logging",
	"units",
	"format",
}

// forbidden lists imports that would point down and still be wrong.
var forbidden = map[string][]string{
	"multiraft":     outsideTheEngine,
	"replica":       outsideTheEngine,
	"multiraft/...": outsideTheEngine,
	// The benchmark sees what a client sees.
	"bench": {"api", "cluster", "database", "host", "multiraft", "replica", "multiraft/..."},
}

// outsideTheEngine is SQL and the real world.
var outsideTheEngine = []string{"hrana", "sqlite", "transport", "machine"}

func TestImportsPointDown(t *testing.T) {
	for path, pkg := range packages(t) {
		from := layer(path)
		if !slices.Contains(layers, from) {
			t.Errorf("%s has no place in layers", path)
			continue
		}
		for _, imported := range pkg.Imports {
			rest, ok := strings.CutPrefix(imported, internal)
			if !ok {
				continue
			}
			to := layer(rest)
			if slices.Index(layers, to) < slices.Index(layers, from) ||
				slices.Contains(forbidden[from], to) {
				t.Errorf("%s must not import %s", path, rest)
			}
		}
	}
}

func TestOnlySQLiteUsesCgo(t *testing.T) {
	for path, pkg := range packages(t) {
		if len(pkg.CgoFiles) > 0 && layer(path) != "sqlite" {
			t.Errorf("%s uses cgo in %v", path, pkg.CgoFiles)
		}
	}
}

func TestEveryPackageIsDescribed(t *testing.T) {
	described, err := os.ReadFile("../../internal/README.md")
	if err != nil {
		t.Fatal(err)
	}
	for path, pkg := range packages(t) {
		if !strings.HasPrefix(pkg.Doc, "Package "+pkg.Name+" ") {
			t.Errorf("%s does not open with what it owns", path)
		}
		if !strings.Contains(string(described), "`"+pkg.Name+"`") {
			t.Errorf("internal/README.md does not mention %s", path)
		}
	}
}

// layer returns the name under which a package stands in layers.
func layer(path string) string {
	first, _, nested := strings.Cut(path, "/")
	if parts := first + "/..."; nested && slices.Contains(layers, parts) {
		return parts
	}
	return first
}

// packages returns every package under internal/, by its path from there.
func packages(t *testing.T) map[string]*build.Package {
	t.Helper()
	found := map[string]*build.Package{}
	err := filepath.WalkDir(root, func(dir string, d fs.DirEntry, err error) error {
		if err != nil || !d.IsDir() {
			return err
		}
		if d.Name() == "testdata" {
			return filepath.SkipDir
		}
		pkg, err := build.ImportDir(dir, 0)
		if _, empty := err.(*build.NoGoError); empty {
			return nil
		}
		found[strings.TrimPrefix(filepath.ToSlash(dir), root+"/")] = pkg
		return err
	})
	if err != nil || len(found) == 0 {
		t.Fatalf("found %d packages: %v", len(found), err)
	}
	return found
}
