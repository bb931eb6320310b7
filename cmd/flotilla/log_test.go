package main

import (
	"io"
	"log"
	"log/slog"
	"strings"
	"testing"

	"github.com/spf13/cobra"
)

// net/http, for one, writes to the standard logger while it holds a connection's lock.
func TestALibrarysLogGoesThroughTheQueue(t *testing.T) {
	defer log.SetFlags(log.Flags())
	defer log.SetOutput(log.Writer())
	defer slog.SetDefault(slog.Default())
	reader, stalled := io.Pipe()
	cmd := new(cobra.Command)
	cmd.SetErr(stalled)
	if _, _, err := (&logFlags{"info", "text"}).open(cmd, "n1"); err != nil {
		t.Fatal(err)
	}
	log.Print("from a library")
	go func() { flushLog(cmd); stalled.Close() }()
	if text, _ := io.ReadAll(reader); !strings.Contains(string(text), "from a library") {
		t.Errorf("the log has %q", text)
	}
}
