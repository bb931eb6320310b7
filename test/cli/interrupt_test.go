package cli

import (
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/test/harness"
)

// The command has written, and is stuck on output that nobody reads, so one signal cannot end it.
func TestCommandThatIsInterruptedAgainSaysThatItMayHaveWritten(t *testing.T) {
	n := harness.Start(t, harness.Options{Nodes: 1}).Nodes[0]
	o := operator{t, n}
	o.want(0, line("db create d"))
	o.want(0, line("sql d", "CREATE TABLE t(x)"))
	for _, signal := range []os.Signal{syscall.SIGINT, syscall.SIGTERM} {
		cmd := harness.Command(t, line("sql d --format csv --url", n.URL, "--token", n.Token,
			"INSERT INTO t VALUES (1); SELECT hex(zeroblob(2000000))")...)
		var errs strings.Builder
		cmd.Stderr = &errs
		stdout, err := cmd.StdoutPipe()
		must(t, err)
		must(t, cmd.Start())
		_, err = stdout.Read(make([]byte, 1))
		must(t, err)
		go func() {
			for cmd.Process.Signal(signal) == nil {
				time.Sleep(10 * time.Millisecond)
			}
		}()
		err = cmd.Wait()
		if cmd.ProcessState.ExitCode() != 130 || !strings.Contains(errs.String(), "OUTCOME_UNKNOWN") {
			t.Errorf("%v: %v, and it said %q", signal, err, &errs)
		}
	}
}
