package bench

import (
	"bufio"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/bench/report"
	"github.com/flotilla-db/flotilla/test/harness"
)

const reference = monthEnd + "--nodes 3 --reference --memory 1GiB --disk-size 1GiB "

func mountsUnder(t *testing.T, dir string) int {
	mounts, err := os.ReadFile("/proc/self/mounts")
	if err != nil {
		t.Fatal(err)
	}
	return strings.Count(string(mounts), " "+dir+"/")
}

func TestReferenceNodesStartColdAndLosePower(t *testing.T) {
	harness.NeedRoot(t)
	t.Parallel()
	dir := t.TempDir()
	err := flotilla(t, reference+"--phases begin/2s,cold/2s,power-all/1s "+
		"--dir %[1]s --seeds %[1]s --out %[1]s/report", dir)
	if err != nil || mountsUnder(t, dir) != 0 {
		t.Fatal(err, mountsUnder(t, dir))
	}
	wantAudited(t, filepath.Join(dir, "report"))
	r, _ := report.Load(filepath.Join(dir, "report.json"))
	for _, p := range r.Phases {
		var reads, log float64
		var resident int64
		for _, m := range p.Summary.Machines {
			reads, log, resident = reads+m.Reads, log+m.LogOperations, resident+m.Resident
		}
		if len(p.Summary.Machines) != 3 || reads == 0 || log == 0 || resident == 0 {
			t.Fatal(p.Name, "\n", r.Table())
		}
	}
}

func TestAnEndedRunLeavesNothingMounted(t *testing.T) {
	harness.NeedRoot(t)
	t.Parallel()
	for _, signal := range []syscall.Signal{syscall.SIGINT, syscall.SIGKILL} {
		dir := t.TempDir()
		cmd := harness.Command(t, strings.Fields(reference+"--dir "+dir+" --seeds "+dir)...)
		// The disks' servers inherit this, so Wait returns only once they too have ended.
		var complaints strings.Builder
		cmd.Stderr, cmd.WaitDelay = &complaints, 2*time.Minute
		stdout, err := cmd.StdoutPipe()
		if err != nil || cmd.Start() != nil {
			t.Fatal("cannot start the benchmark", err)
		}
		for lines := bufio.NewScanner(stdout); lines.Scan(); {
			if strings.Contains(lines.Text(), "acknowledged/s") {
				break
			}
		}
		during := mountsUnder(t, dir)
		_ = cmd.Process.Signal(signal) // if it has ended, there were no mounts
		err = cmd.Wait()
		if left := mountsUnder(t, dir); during != 3 || left != 0 ||
			strings.Contains(complaints.String(), "volume") {
			t.Errorf("%v: %d mounts, and then %d; %v: %s", signal, during, left, err, &complaints)
		}
	}
}
