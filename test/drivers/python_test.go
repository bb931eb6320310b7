package drivers

import (
	"cmp"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/flotilla-db/flotilla/test/harness"
)

// python is the one that sees Debian's packages. Name another to try newer releases of SQLAlchemy and Django.
var python = cmp.Or(os.Getenv("FLOTILLA_PYTHON"), "/usr/bin/python3")

func run(t *testing.T, dir string, env []string, command ...string) string {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), command[0], command[1:]...)
	cmd.Dir, cmd.Env = dir, append(os.Environ(), env...)
	var errs strings.Builder
	cmd.Stderr = &errs
	out, err := cmd.Output()
	if err != nil {
		t.Fatalf("%v: %v\n%s%s", command, err, out, &errs)
	}
	return string(out)
}

// installPython installs the package outside the checkout, and returns how to find it.
func installPython(t *testing.T) (env []string) {
	return pipInstall(t, pack(t, "python"))
}

func pipInstall(t *testing.T, source string) (env []string) {
	dir := t.TempDir()
	run(t, dir, nil, python, "-m", "pip", "install", "--no-index", "--no-build-isolation", "--no-cache-dir", "--target", "site", source)
	return []string{"PYTHONPATH=" + filepath.Join(dir, "site"), "PYTHONDONTWRITEBYTECODE=1"}
}

func TestPython(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 1, Secure: true})
	env := append(installPython(t), "FLOTILLA_URL="+c.Nodes[0].URL, "FLOTILLA_TOKEN="+c.Token)
	t.Log(run(t, "python", env, python, "-m", "pytest", "-q", "--tb=short", "-p", "no:cacheprovider"))
}
