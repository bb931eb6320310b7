// Package large tries results and writes that are larger than memory on real nodes. The writes take minutes, and ten
// times their database of the disk, so those tests run only if FLOTILLA_SOAK_LARGE gives a size in MiB.
package large

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/test/harness"
)

const maxResident = 1500 << 20

type firm struct {
	*harness.Cluster
	t    *testing.T
	rows int
}

func newFirm(t *testing.T, o harness.Options) *firm {
	size, err := strconv.Atoi(os.Getenv("FLOTILLA_SOAK_LARGE"))
	if err != nil {
		t.Skip("set FLOTILLA_SOAK_LARGE to a size in MiB")
	}
	o.Nodes, o.Flags, o.DiskSize = 3, []string{"--log-limit", "256MiB"}, o.DiskSize*int64(size)<<20
	f := &firm{harness.Start(t, o), t, size * 4096}
	for _, name := range []string{"big", "small"} {
		f.must(f.Nodes[0].Create(name, nil))
		f.run("sql", name, "CREATE TABLE t (id INTEGER PRIMARY KEY, n NOT NULL, ref, a, b, memo)")
	}
	f.timed("INSERT", "sql", "big", fmt.Sprintf(`WITH RECURSIVE s(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM s WHERE i < %d)
		INSERT INTO t SELECT i, 2, hex(randomblob(24)), i, i, printf('%%0180d', i) FROM s`, f.rows))
	return f
}

func (f *firm) must(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

type byteCount int64

func (c *byteCount) Write(p []byte) (int, error) {
	*c += byteCount(len(p))
	return len(p), nil
}

func (f *firm) try(at *harness.Node, out io.Writer, args ...string) error {
	var errs strings.Builder
	cmd := harness.Command(f.t, append(args, "--url", at.URL)...)
	cmd.Stdout, cmd.Stderr = out, &errs
	if err := cmd.Run(); err != nil {
		return fmt.Errorf("flotilla %.80q: %w: %s", args, err, &errs)
	}
	return nil
}

func (f *firm) run(args ...string) string {
	f.t.Helper()
	var out strings.Builder
	f.must(f.try(f.Nodes[0], &out, args...))
	return out.String()
}

// timed runs a command while the neighbour writes and the firm reads, and logs what they saw.
func (f *firm) timed(what string, args ...string) {
	f.t.Helper()
	var wg sync.WaitGroup
	done := make(chan struct{})
	watch := func(name, sql string, pause time.Duration) *string {
		summary := new(string)
		wg.Go(func() {
			var took []time.Duration
			for failed := 0; ; {
				began := time.Now()
				if _, err := f.Nodes[1].Exec(name, sql); err != nil {
					if failed++; failed == 1 {
						f.t.Logf("%s: %v", name, err)
					}
				}
				took = append(took, time.Since(began).Round(time.Millisecond))
				select {
				case <-time.After(pause):
				case <-done:
					slices.Sort(took)
					*summary = fmt.Sprintf("p99 %v, worst %v, %d of %d failed", took[len(took)*99/100], took[len(took)-1], failed, len(took))
					return
				}
			}
		})
		return summary
	}
	neighbour := watch("small", "INSERT INTO t (n) VALUES (1)", 10*time.Millisecond)
	reads := watch("big", "SELECT n FROM t WHERE id = 77", 200*time.Millisecond)
	began, printed := time.Now(), new(byteCount)
	err := f.try(f.Nodes[0], printed, args...)
	took := time.Since(began).Round(100 * time.Millisecond)
	time.Sleep(5 * time.Second) // for the checkpoint that follows
	close(done)
	wg.Wait()
	f.t.Logf("%s: %v, printed %d MiB, peak %d MiB; neighbour: %s; own reads: %s", what, took, *printed>>20, f.peak()>>20, *neighbour, *reads)
	f.must(err)
}

// peak returns the most memory that any node has had.
func (f *firm) peak() (most int64) {
	for _, n := range f.Nodes {
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", n.PID()))
		f.must(err)
		_, text, _ := strings.Cut(string(status), "VmHWM:")
		var kib int64
		fmt.Sscan(text, &kib)
		most = max(most, kib<<10)
	}
	if most > maxResident || most == 0 {
		f.t.Errorf("a node has had %d MiB", most>>20)
	}
	return most
}

// n returns the value of that column, which every row must share.
func (f *firm) n() (n int) {
	f.t.Helper()
	var out strings.Builder
	f.Eventually("it can be read", func() error {
		out.Reset()
		return f.try(f.Nodes[0], &out, "sql", "big", "--format", "csv", "SELECT min(n) a, max(n) b, count(*) c FROM t")
	})
	var most, rows int
	if fmt.Sscanf(out.String(), "a,b,c\n%d,%d,%d", &n, &most, &rows); n != most || rows != f.rows {
		f.t.Fatalf("a write is applied in part: %s", &out)
	}
	return n
}

const update = "UPDATE t SET n = n + 1"

func TestMaintenance(t *testing.T) {
	f := newFirm(t, harness.Options{})
	f.timed("nothing", "sql", "big", "SELECT 1")
	for _, sql := range []string{"CREATE INDEX by_ref ON t (ref)", update, "ALTER TABLE t DROP COLUMN a", "DROP INDEX by_ref", "VACUUM"} {
		f.timed(sql, "sql", "big", sql)
	}
	dir := t.TempDir()
	for i, sql := range []string{"CREATE INDEX by_ref ON t (ref)", update + ";" + update, "ALTER TABLE t DROP COLUMN b; DROP INDEX by_ref", "VACUUM"} {
		f.must(os.WriteFile(filepath.Join(dir, fmt.Sprintf("00%d_step.sql", i+1)), []byte(sql+";"), 0o600))
		f.timed("migration: "+sql, "migrate", dir)
	}
	f.timed("CSV", "sql", "big", "--format", "csv", "SELECT * FROM t")
	f.timed("export", "db", "export", "big", "-")
	if n := f.n(); n != 5 {
		t.Errorf("n is %d", n)
	}
	f.Eventually("its replicas agree", func() error { return f.Nodes[0].Verify("big") })
}

// staged waits until so many quarters of the database have been staged at some node, or done is closed.
func (f *firm) staged(quarters int, done <-chan struct{}) {
	for want := int64(f.rows) * 256 * int64(4+quarters) / 4; ; {
		if d, err := f.Nodes[0].Describe("big"); err == nil && d.Size >= want {
			return
		}
		select {
		case <-done:
			return
		case <-time.After(20 * time.Millisecond):
		}
	}
}

func TestACrashLeavesAllOrNothing(t *testing.T) {
	f := newFirm(t, harness.Options{DiskSize: 10})
	f.run("backup", "start", "file://"+t.TempDir())
	for i := range 8 {
		before, done := f.n(), make(chan struct{})
		d, err := f.Nodes[0].Describe("big")
		f.must(err)
		go func() {
			defer close(done)
			err = f.try(f.Node(d.Leader), io.Discard, "sql", "big", update)
		}()
		victims := f.Nodes
		if f.staged([]int{1, 3, 4, 9}[i/2], done); i%2 == 0 {
			victims = []*harness.Node{f.Node(d.Leader)}
		}
		harness.PowerLoss(victims...)
		<-done
		for _, n := range victims {
			n.Start()
		}
		f.WaitReady()
		after := f.n()
		if t.Logf("%v lost power: n went from %d to %d; %.60v", victims, before, after, err); after != before+1 && (err == nil || after != before) {
			t.Fatal("that is wrong")
		}
		f.Eventually("its replicas agree", func() error { return f.Nodes[0].Verify("big") })
	}
	t.Log(f.run("db", "history", "big"))
}
