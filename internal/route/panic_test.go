package route

import (
	"context"
	"os"
	"os/exec"
	"testing"
	"time"
)

func TestAPanicEndsTheProcessBehindAStalledReader(t *testing.T) {
	const child = "FLOTILLA_TEST_PANICS"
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
