package backup

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/flotilla-db/flotilla/test/harness"
)

func TestEveryCommandOfTheManual(t *testing.T) {
	t.Parallel()
	s, dir := newSite(t, 3), t.TempDir()
	s.must(os.Symlink(s.SecretFile, filepath.Join(dir, "secret")))
	command := regexp.MustCompile(`(?m)^    \S.*\n`)
	withCommands := func(page string) []string {
		text, err := os.ReadFile("../../docs/" + page)
		s.must(err)
		return slices.DeleteFunc(strings.Split(string(text), "\n## ")[1:], func(section string) bool {
			// test/elastic follows the rescue, which needs no backup.
			return !command.MatchString(section) || strings.HasPrefix(section, "When databases have lost their majority\n")
		})
	}
	sections := append(withCommands("guides/recover.md"), withCommands("reference/backup.md")...)
	var before string
	follow := func(heading string) (output string) {
		t.Helper()
		if !strings.HasPrefix(sections[0], heading+"\n") {
			t.Fatalf("the manual's next section is not %q", heading)
		}
		commands := command.FindAllString(sections[0], -1)
		cmd := exec.Command("bash", "-ec", `flotilla() { "$0" "$@"; }`+"\n"+strings.Join(commands, ""), harness.Binary(t))
		cmd.Dir, cmd.Env = dir, append(harness.Command(t).Env,
			"FLOTILLA_URL="+s.node().URL, "FLOTILLA_TOKEN="+s.Token, "BUCKET="+s.bucket.URL, "BEFORE="+before, "LOST="+now())
		out, err := cmd.CombinedOutput()
		if sections = sections[1:]; err != nil {
			t.Fatalf("%s: %v\n%s", heading, err, out)
		}
		return string(out)
	}
	wantEntries := func(name string) {
		t.Helper()
		if rows := s.exec(name, "SELECT count(*) FROM entries"); rows[0][0] != int64(3) {
			t.Fatalf("%s has %v entries", name, rows)
		}
	}

	s.must(s.node().Create("acme", nil))
	s.exec("acme", "CREATE TABLE entries (n)", "INSERT INTO entries VALUES (1), (2)")
	follow("Starting backup")
	s.awaitSaved()
	if out := follow("Knowing that it works"); strings.Count(out, "Backup is ok") != 3 || !strings.Contains(out, "1 drill passed") {
		t.Errorf("it printed:\n%s", out)
	}
	s.exec("acme", "INSERT INTO entries VALUES (3)")
	before = now()
	s.exec("acme", "DELETE FROM entries")
	follow("Getting a database back")
	wantEntries("acme-before")
	wantEntries("acme")
	if out, err := exec.Command("sqlite3", filepath.Join(dir, "acme.db"), "SELECT count(*) FROM entries").Output(); string(out) != "3\n" {
		t.Errorf("the export has %s entries: %v", out, err)
	}
	s.awaitSaved()
	s = s.destroy()
	follow("Recovering a cluster")
	wantEntries("acme")
	s.awaitSaved()
	follow("Retention, erasure and a new secret")
	s.want(1, "not in the backup", "db undelete acme-before")
	follow("Replacing an archive")
	s.awaitSaved()
	if len(sections) > 0 {
		t.Errorf("a section was not followed: %.30q", sections[0])
	}
}
