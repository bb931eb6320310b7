package upgrade

import (
	"cmp"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/flotilla-db/flotilla/test/harness"
)

// hooks turn today's code into the next release's. Each replaces one text in a package under internal/,
// and adds the file of that package's name from testdata/next.
var hooks = []struct{ pkg, old, new string }{
	{"format", "\tnext\n", "\tFuture\n\tnext\n"},
	{"cluster/members", "func (m *Members) install(", "func (m *Members) installAsToday("},
	{"raftlog", "case recordTrim:", "case recordFuture:\ncase recordTrim:"},
	{"raftlog", "func (l *Log) appendEntries(", "func (l *Log) appendEntriesAsToday("},
	{"multiraft/entries", "func AppendPiece(", "func appendPieceAsToday("},
	{"multiraft/entries", "func decodePiece(", "func decodePieceAsToday("},
	{"multiraft/wire", "func (f *Frame) decodeBody(", "func (f *Frame) decodeBodyAsToday("},
	{"multiraft", "func (e *Engine) Receive(", "func (e *Engine) receiveAsToday("},
}

// newKinds are what the next build prints as it first uses each.
var newKinds = []string{"logged a new kind of record", "read a new kind of entry", "received a new kind of message"}

func newKindsUsed(n *harness.Node) (used []string) {
	for _, kind := range newKinds {
		if strings.Contains(n.Log(), kind) {
			used = append(used, kind)
		}
	}
	return used
}

// nextBuild is today's code with one more cluster version, which allows newKinds.
func nextBuild(t *testing.T) string {
	root, err := filepath.Abs("../..")
	must(t, err)
	dir, replaced := t.TempDir(), map[string]string{}
	for _, h := range hooks {
		pkg, name := filepath.Join(root, "internal", h.pkg), filepath.Base(h.pkg)
		replaced[filepath.Join(pkg, "future.go")] = filepath.Join(root, "test/upgrade/testdata/next", name+".go")
		sources, _ := filepath.Glob(filepath.Join(pkg, "*.go"))
		found := 0
		for _, source := range sources {
			text, err := os.ReadFile(cmp.Or(replaced[source], source))
			must(t, err)
			if count := strings.Count(string(text), h.old); count > 0 && !strings.HasSuffix(source, "_test.go") {
				found += count
				replaced[source] = filepath.Join(dir, name+"-"+filepath.Base(source))
				must(t, os.WriteFile(replaced[source], []byte(strings.ReplaceAll(string(text), h.old, h.new)), 0o644))
			}
		}
		if found != 1 {
			t.Fatalf("%q is %d times in %s: mend the hook", h.old, found, h.pkg)
		}
	}
	overlay, binary := filepath.Join(dir, "overlay.json"), filepath.Join(dir, "flotilla")
	text, err := json.Marshal(map[string]any{"Replace": replaced})
	must(t, err)
	must(t, os.WriteFile(overlay, text, 0o644))
	runMake(t, "-overlay="+overlay, "build", "BINARY="+binary)
	return binary
}

func runMake(t *testing.T, goFlags string, args ...string) {
	t.Helper()
	cmd := exec.Command("make", args...)
	cmd.Dir, cmd.Env = "../..", append(os.Environ(), "GOFLAGS=-buildvcs=false "+goFlags)
	run(t, cmd)
}
