package cli

import (
	"syscall"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/test/harness"
	"github.com/flotilla-db/flotilla/test/knownbug"
)

func TestSIGTERMRightAfterTheStartGivesAnExitCode(t *testing.T) {
	nobody := harness.Prepare(t, harness.Options{Nodes: 1}).FreeAddress()
	serve := harness.Command(t, "serve", "--name=n1", "--data", t.TempDir(), "--insecure",
		"--http=127.0.0.1:0", "--peer=127.0.0.1:0", "--join", nobody)
	must(t, serve.Start())
	defer time.AfterFunc(5*time.Second, func() { serve.Process.Kill() }).Stop()
	must(t, serve.Process.Signal(syscall.SIGTERM))
	broken := serve.Wait()
	if serve.ProcessState.Sys().(syscall.WaitStatus).Signal() != syscall.SIGTERM {
		broken = nil
	}
	knownbug.ExpectRace(t, "early-sigterm-kills-a-node", broken)
}
