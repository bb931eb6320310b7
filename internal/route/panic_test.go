package route

import (
	"bytes"
	"context"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/test/knownbug"
)

// child is set for the process in which a test has its panic.
const child = "FLOTILLA_TEST_PANICS"

func TestAPanicInACallersCodeEndsOnlyItsCall(t *testing.T) {
	simulate(t, func(w *world) {
		w.nodes["x"].Submit("db", write, func(database.Reply) { panic("a planted bug") })
		beside := w.submit("x", "db", read)
		time.Sleep(time.Second)
		beside.is(database.OK)
		w.submit("x", "db", read).is(database.OK)
	})
}

func TestAPanicInTheRouterEndsNoProcess(t *testing.T) {
	if os.Getenv(child) != "" {
		simulate(t, func(w *world) {
			w.nodes["x"].SetCells(Cells{Home: func(string) int { panic("a planted bug") }})
			w.submit("x", "db", write)
			time.Sleep(time.Second)
			w.submit("x", "db", read).is(database.OK)
		})
		return
	}
	process := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	process.Env = append(os.Environ(), child+"=1")
	out, broken := process.CombinedOutput()
	if broken != nil && !bytes.Contains(out, []byte("panic: a planted bug")) {
		t.Fatalf("%v: %s", broken, out)
	}
	knownbug.Expect(t, "panic-in-the-router-ends-the-node", broken)
}

func TestAPanicEndsTheProcessBehindAStalledReader(t *testing.T) {
	if os.Getenv(child) != "" {
		r := &Router{epoch: time.Now(), paused: []*call{nil}}
		go os.Stderr.Write(make([]byte, 1<<20))
		time.AfterFunc(100*time.Millisecond, r.sweep)
		time.Sleep(time.Minute)
		return
	}
	unread, log, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer unread.Close()
	defer log.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	process := exec.CommandContext(ctx, os.Args[0], "-test.run=^"+t.Name()+"$")
	process.Env, process.Stderr = append(os.Environ(), child+"=1"), log
	if err := process.Run(); process.ProcessState.ExitCode() != 2 {
		t.Errorf("it ended with %v", err)
	}
}
