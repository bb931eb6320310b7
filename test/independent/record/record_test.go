package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/flotilla-db/flotilla/test/harness"
)

// These tests are not parallel, since each keeps its CPUs busy.

func TestTheRecordHoldsUnderOverloadOnNodesOfOneCPU(t *testing.T) {
	harness.NeedRoot(t)
	recordAndJudge(t, harness.Binary(t), "-profile=overload")
}

func TestTheRecordHoldsWithTheRaceDetector(t *testing.T) {
	harness.NeedRoot(t)
	binary := filepath.Join(t.TempDir(), "flotilla")
	// Without -trimpath, so that it shares its packages with the other tests under the detector.
	succeed(t, exec.Command("go", "build", "-race", "-o", binary, "../../../cmd/flotilla"))
	recordAndJudge(t, binary, "-profile=overload", "-pin=false", "-clients=12", "-pause=30", "-longest=60000")
}

func recordAndJudge(t *testing.T, binary string, flags ...string) {
	succeed(t, exec.Command("../../../scripts/build-js-client.sh"))
	cmd := exec.Command("./run.sh", append(flags, "-time=25s")...)
	cmd.Env = append(os.Environ(), "FLOTILLA="+binary)
	succeed(t, cmd)
}

func succeed(t *testing.T, cmd *exec.Cmd) {
	t.Helper()
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("%v: %v\n%s", cmd.Args, err, out)
	}
}
