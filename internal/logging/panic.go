package logging

import (
	"fmt"
	"os"
	"runtime/debug"
	"time"
)

// ExitOnPanic, when it is deferred, ends the process as a panic does, but gives the reader of the log only a second.
// The runtime would wait for ever, and nothing restarts a node that hangs.
func ExitOnPanic() {
	if cause := recover(); cause != nil {
		const code = 2
		time.AfterFunc(time.Second, func() { os.Exit(code) })
		fmt.Fprintf(os.Stderr, "panic: %v\n\n%s", cause, debug.Stack())
		os.Exit(code)
	}
}
