package upgrade

import (
	"bufio"
	"debug/elf"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

func releaseBuild(t *testing.T) string {
	dir := t.TempDir()
	runMake(t, "", "release", "DIST="+dir)
	sums, _ := filepath.Glob(filepath.Join(dir, "*.sha256"))
	if len(sums) != 1 {
		t.Fatalf("the checksums are %q", sums)
	}
	check := exec.Command("sha256sum", "--check", sums[0])
	check.Dir = dir
	run(t, check)
	return strings.TrimSuffix(sums[0], ".sha256")
}

// dev runs `flotilla dev` outside the checkout, and once it is up tries SQLite's optional parts, through a host name.
func dev(t *testing.T, binary string, flags ...string) {
	cmd := exec.CommandContext(t.Context(), binary, append([]string{"dev", "--port", "0"}, flags...)...)
	cmd.Dir, cmd.Stderr = t.TempDir(), t.Output()
	output, err := cmd.StdoutPipe()
	must(t, err)
	must(t, cmd.Start())
	var said, answer string
	for lines := bufio.NewScanner(output); lines.Scan(); said += lines.Text() + "\n" {
		if _, url, up := strings.Cut(lines.Text(), "Its console is at "); up {
			url = strings.Replace(url, "127.0.0.1", "localhost", 1)
			created, _ := exec.Command(binary, "db", "create", "acme", "--url", url).CombinedOutput()
			out, _ := exec.Command(binary, "sql", "acme", "--url", url, `CREATE VIRTUAL TABLE t USING fts5(a);
				INSERT INTO t VALUES ('root of'); SELECT a || ' ' || sqrt(1764) FROM t('root')`).CombinedOutput()
			answer = string(created) + string(out)
			must(t, cmd.Process.Signal(os.Interrupt))
		}
	}
	if err := cmd.Wait(); err != nil || !strings.Contains(answer, "root of 42") {
		t.Errorf("%v: %s%s", err, said, answer)
	}
	t.Log(said)
}

func TestTheReleaseNeedsNoLibrary(t *testing.T) {
	t.Parallel()
	binary := releaseBuild(t)
	file, err := elf.Open(binary)
	must(t, err)
	defer file.Close()
	for _, p := range file.Progs {
		if p.Type == elf.PT_INTERP || p.Type == elf.PT_DYNAMIC {
			t.Errorf("it has a %v", p.Type)
		}
	}
	symbols, err := file.Symbols()
	must(t, err)
	for _, s := range symbols {
		if s.Name == "getaddrinfo" || s.Name == "getpwuid_r" {
			t.Errorf("it has %s, which loads libraries", s.Name)
		}
	}
	version := strings.Fields(run(t, exec.Command(binary, "version")))[2]
	if !strings.HasPrefix(filepath.Base(binary), "flotilla-"+version+"-linux-") {
		t.Errorf("%s says that it is %s", binary, version)
	}
	dev(t, binary, "--nodes", "1")
}

// This installs the last commit as `go install` would from the network, and fetches the modules anew.
func TestInstalledBuildsRunTheDemoSoak(t *testing.T) {
	if os.Getenv("FLOTILLA_SOAK") == "" {
		t.Skip("it runs only with FLOTILLA_SOAK")
	}
	const module = "github.com/flotilla-db/flotilla"
	root, err := filepath.Abs("../..")
	must(t, err)
	dir := t.TempDir()
	install := exec.Command("go", "install", "-trimpath",
		"-tags", "sqlite_fts5,sqlite_math_functions,sqlite_dbstat,sqlite_preupdate_hook", module+"/cmd/flotilla@HEAD")
	install.Dir, install.Env = dir, append(os.Environ(),
		"GOFLAGS=-modcacherw", "GOBIN="+dir, "GOMODCACHE="+filepath.Join(dir, "modules"), "GOPRIVATE="+module,
		"GIT_CONFIG_COUNT=1", "GIT_CONFIG_KEY_0=url.file://"+root+".insteadOf", "GIT_CONFIG_VALUE_0=https://"+module)
	run(t, install)
	dev(t, filepath.Join(dir, "flotilla"), "--demo")
	dev(t, releaseBuild(t), "--demo")
}
