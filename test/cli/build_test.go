package cli

import (
	"bufio"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

func TestABuildWithoutTagsRunsDevAndRefusesToServe(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	binary, data := filepath.Join(dir, "flotilla"), filepath.Join(dir, "data")
	build := exec.Command("go", "build", "-tags=", "-buildvcs=false", "-o", binary, "../../cmd/flotilla")
	if out, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}

	out, err := exec.CommandContext(t.Context(), binary, "serve", "--name", "n1", "--data", data, "--insecure",
		"--http", "127.0.0.1:0", "--peer", "127.0.0.1:1", "--init", "n1=127.0.0.1:1").CombinedOutput()
	if _, missing := os.Stat(data); err == nil || missing == nil || !strings.Contains(string(out), "make build") {
		t.Errorf("serve: %v: %s", err, out)
	}
	makefile, err := os.ReadFile("../../Makefile")
	if err != nil {
		t.Fatal(err)
	}
	if tags := regexp.MustCompile(`(?m)^TAGS *= (\S+)`).FindSubmatch(makefile)[1]; !strings.Contains(string(out), "-tags "+string(tags)) {
		t.Errorf("serve does not name the Makefile's tags, %s: %s", tags, out)
	}

	dev := exec.Command(binary, "dev", "--nodes", "1", "--port", "0")
	output, err := dev.StdoutPipe()
	if err == nil {
		err = dev.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	said := ""
	for lines := bufio.NewScanner(output); lines.Scan(); said += lines.Text() + "\n" {
		if strings.HasPrefix(lines.Text(), "The cluster is up") {
			_ = dev.Process.Signal(os.Interrupt) // or it has ended, which Wait reports
		}
	}
	if err := dev.Wait(); err != nil || !strings.Contains(said, "(FTS5, the mathematical functions, dbstat)") ||
		!strings.Contains(said, "The cluster is up") {
		t.Errorf("dev: %v: %s", err, said)
	}
}
