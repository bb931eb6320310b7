package guides

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/flotilla-db/flotilla/test/harness"
)

// devURL is where `flotilla dev` listens. The test's node takes its place.
const devURL = "http://127.0.0.1:8080"

var (
	fenced   = regexp.MustCompile("(?s)```\\w*\n(.*?)```")
	fileName = regexp.MustCompile(`^(?://|--) (\S+)\n`)
	indented = regexp.MustCompile(`(?m)(^ {4,}\S.*\n)+`)
)

// A reader follows one page in an empty directory. A fenced block whose first line is a comment with
// a name is a file to save, and an indented block is commands to paste into a shell.
type reader struct {
	*harness.Cluster
	t    *testing.T
	dir  string
	env  []string
	page string
	left map[string][]string // by heading, the commands that have not been run
}

// read starts to follow a page. The test fails if it leaves any commands out.
func read(t *testing.T, c *harness.Cluster, path string) *reader {
	r := &reader{Cluster: c, t: t, dir: t.TempDir(), left: map[string][]string{}}
	text, err := os.ReadFile(filepath.Join("../..", path))
	r.must(err)
	r.page = strings.ReplaceAll(string(text), devURL, c.Nodes[0].URL)
	for _, section := range strings.Split(fenced.ReplaceAllString(r.page, ""), "\n## ")[1:] {
		heading, _, _ := strings.Cut(section, "\n")
		r.left[heading] = indented.FindAllString(section, -1)
	}
	bin := t.TempDir()
	r.must(os.Symlink(harness.Binary(t), filepath.Join(bin, "flotilla")))
	r.env = append(harness.Command(t).Env, "PATH="+bin+":"+os.Getenv("PATH"), "no_proxy=*",
		"FLOTILLA_URL="+c.Nodes[0].URL, "FLOTILLA_TOKEN="+c.Token)
	t.Cleanup(func() {
		for heading, blocks := range r.left {
			if len(blocks) > 0 && !t.Failed() {
				t.Errorf("these commands under %q were not run:\n%s", heading, blocks[0])
			}
		}
	})
	return r
}

func (r *reader) must(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

// save writes a file as the page shows it.
func (r *reader) save(name string) {
	r.t.Helper()
	for _, block := range fenced.FindAllStringSubmatch(r.page, -1) {
		if first := fileName.FindStringSubmatch(block[1]); first != nil && first[1] == name {
			path := filepath.Join(r.dir, name)
			r.must(os.MkdirAll(filepath.Dir(path), 0o700))
			r.must(os.WriteFile(path, []byte(block[1]), 0o600))
			return
		}
	}
	r.t.Fatalf("the page has no file %s", name)
}

// next takes the next block of commands under a heading.
func (r *reader) next(heading string) string {
	r.t.Helper()
	blocks := r.left[heading]
	if len(blocks) == 0 {
		r.t.Fatalf("the page has no more commands under %q", heading)
	}
	r.left[heading] = blocks[1:]
	return blocks[0]
}

// follow runs the next block under a heading.
func (r *reader) follow(heading string, wants ...string) string {
	r.t.Helper()
	return r.run(r.next(heading), wants...)
}

// run requires that commands succeed, and that what they print has all of wants.
func (r *reader) run(commands string, wants ...string) string {
	r.t.Helper()
	output, err := r.try(commands, wants...)
	r.must(err)
	return output
}

func (r *reader) try(commands string, wants ...string) (string, error) {
	ctx, cancel := context.WithTimeout(r.t.Context(), harness.Patience)
	defer cancel()
	shell := exec.CommandContext(ctx, "bash", "-ec", commands)
	shell.Dir, shell.Env = r.dir, r.env
	shell.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	shell.Cancel = func() error { return syscall.Kill(-shell.Process.Pid, syscall.SIGKILL) }
	output, err := shell.CombinedOutput()
	for _, want := range wants {
		if err == nil && !strings.Contains(string(output), want) {
			err = fmt.Errorf("the output lacks %q", want)
		}
	}
	if err != nil {
		err = fmt.Errorf("%s\n%w:\n%s", commands, err, output)
	}
	return string(output), err
}

// await repeats commands until they succeed and print all of wants.
func (r *reader) await(commands string, wants ...string) {
	r.t.Helper()
	r.Eventually("the commands succeed", func() error {
		_, err := r.try(commands, wants...)
		return err
	})
}

// installClient stands in for `npm install`, which needs the network.
func (r *reader) installClient() {
	r.t.Helper()
	root, err := filepath.Abs("../..")
	r.must(err)
	r.env = append(r.env, "CLONE="+root)
	r.run(`"$CLONE/scripts/build-js-client.sh"
		mkdir -p node_modules/@flotilla-db
		ln -s "$CLONE/clients/js" node_modules/@flotilla-db/client`)
}
