package clients

import (
	"fmt"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/flotilla-db/flotilla/test/harness"
)

// codeBlock matches commands, or a file that begins with its name.
var codeBlock = regexp.MustCompile("(?s)```\\w+\n(?:// (\\S+)\n)?(.*?)```")

// offlineNpx runs installed programs only, and stands in for the one command that would download another.
const offlineNpx = `npx() {
	if [ "$2" = migrate ]; then node "$JS/tools/prisma-dev.js" "$5"; else node_modules/.bin/"$@"; fi
}
`

func TestRecipes(t *testing.T) {
	install(t, "js")
	js, err := filepath.Abs("js")
	check(t, err)
	page, err := os.ReadFile("../../docs/reference/orms.md")
	check(t, err)
	sections := strings.Split(string(page), "\n## ")
	if len(sections) != 4 {
		t.Fatalf("the page has %d recipes", len(sections)-1)
	}
	for _, recipe := range sections[1:] {
		t.Run(strings.Fields(recipe)[0], func(t *testing.T) {
			t.Parallel()
			c, dir := harness.Start(t, harness.Options{Secure: true}), t.TempDir()
			ours := filepath.Join(dir, "../node_modules/@flotilla-db") // where Node.js looks next
			check(t, os.MkdirAll(ours, 0o700))
			check(t, os.Symlink(filepath.Join(js, "../../../clients/js"), filepath.Join(ours, "client")))
			check(t, os.Symlink(filepath.Join(js, "node_modules"), filepath.Join(dir, "node_modules")))
			check(t, os.Symlink(harness.Command(t).Path, filepath.Join(dir, "flotilla")))
			env := append(os.Environ(), "PATH="+dir+":"+os.Getenv("PATH"), "JS="+js,
				"FLOTILLA_URL="+startProxy(t, httptest.NewUnstartedServer(nil), c.Nodes), "FLOTILLA_TOKEN="+c.Token,
				"PRISMA_SCHEMA_ENGINE_BINARY=/bin/false", "CHECKPOINT_DISABLE=1")
			run := func(commands string) error {
				shell := exec.CommandContext(t.Context(), "bash", "-exc", offlineNpx+commands)
				shell.Dir, shell.Env = dir, env
				if output, err := shell.CombinedOutput(); err != nil {
					return fmt.Errorf("%w:\n%s", err, output)
				}
				return nil
			}
			for _, block := range codeBlock.FindAllStringSubmatch(sections[0]+recipe, -1) {
				if file, text := block[1], block[2]; file != "" {
					check(t, os.WriteFile(filepath.Join(dir, file), []byte(text), 0o600))
				} else {
					check(t, run(text))
				}
			}
			c.Eventually("the invoice has a currency", func() error {
				return run(`flotilla sql acme "SELECT cents || currency FROM invoices" | grep 1200EUR`)
			})
		})
	}
}
