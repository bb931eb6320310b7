package upgrade

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/flotilla-db/flotilla/test/harness"
)

// earlierPrograms are a release's clients and mirror, which its users go on running while the nodes change.
type earlierPrograms struct {
	binary    string // whose `sql` is on the Go client
	source    string
	consumers string // the mirror's directory
}

func newEarlierPrograms(t *testing.T, binary, consumers string) *earlierPrograms {
	e := &earlierPrograms{binary, filepath.Dir(filepath.Dir(binary)), consumers}
	run(t, exec.Command("../../scripts/build-js-client.sh")) // which installs the compiler
	modules, err := filepath.Abs("../../clients/js/node_modules")
	must(t, err)
	js := filepath.Join(e.source, "clients/js")
	must(t, os.Symlink(modules, filepath.Join(js, "node_modules")))
	run(t, exec.Command(filepath.Join(modules, ".bin/tsc"), "--project", js))
	return e
}

// Each of these pays once under its key, however often it runs, and then prints the number of payments.
const (
	payInPython = `
import sys, flotilla
db = flotilla.connect(sys.argv[1])
flotilla.once("python", lambda: db.transact(lambda db: db.execute("INSERT INTO payments VALUES (?)", [1])))
print(db.execute("SELECT count(*) FROM payments").fetchone()[0])`
	payInJavaScript = `
import { createClient, once } from "./clients/js/dist/index.js";
const db = createClient({ url: process.argv[1] });
await once("js", () => db.transact((tx) => tx.execute("INSERT INTO payments VALUES (2)")));
console.log(String((await db.execute("SELECT count(*) FROM payments")).rows[0][0]));
db.close();`
)

func (m *mixture) useEarlierPrograms(name string, at *harness.Node) {
	t, e := m.t, m.earlier
	released := func(args ...string) *exec.Cmd {
		cmd := command(t, at, args...)
		cmd.Path = e.binary
		return cmd
	}
	name += "-earlier"
	must(t, at.Create(name, nil))
	run(t, released("sql", name, "CREATE TABLE payments (n); BEGIN; INSERT INTO payments VALUES (0); COMMIT"))
	url := at.URL + "/db/" + name + "/?authToken=" + m.c.IssueToken(name)
	for i, program := range [][]string{
		{"python3", "-B", "-c", payInPython, url},
		{"node", "--input-type=module", "-e", payInJavaScript, url},
	} {
		for range 2 {
			cmd := exec.Command(program[0], program[1:]...)
			cmd.Dir, cmd.Env = e.source, append(os.Environ(), "PYTHONPATH=clients/python")
			same(t, "the payments after the release's client in "+program[0], run(t, cmd), fmt.Sprint(i+2))
		}
	}
	m.c.Eventually("the release's mirror is up to date", func() error { return released(mirrorOnce(e.consumers)...).Run() })
	m.checkMirror(e.consumers)
}

func (m *mixture) checkMirror(dir string) {
	for name := range m.sums {
		same(m.t, "the mirrored sum of "+name, askMirror(m.t, dir, "SELECT sum(amount) FROM entries", name), fmt.Sprint(m.sums[name]))
	}
}
