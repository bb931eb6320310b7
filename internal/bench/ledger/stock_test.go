package ledger

import (
	"os"
	"os/exec"
	"testing"
)

// A process that finds one seed in the cache uses stock SQLite before it has to make another.
func TestSeedsCanBeMadeAfterStockSQLiteHasRun(t *testing.T) {
	const variable = "LEDGER_TEST_SEEDS"
	dir := os.Getenv(variable)
	if dir == "" { // SQLite is configured once, so the test needs a process of its own
		dir = t.TempDir()
		if _, err := SeedFile(dir, 1); err != nil {
			t.Fatal(err)
		}
		child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), variable+"="+dir)
		if out, err := child.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
		return
	}
	for _, seeded := range []int{1, 2} {
		books, err := NewStock(dir).open(seeded)
		if err != nil {
			t.Fatal(err)
		}
		if _, _, err := books.run(Report{}); err != nil {
			t.Fatal(err)
		}
		books.close()
	}
}
