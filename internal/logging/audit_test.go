package logging

import (
	"bufio"
	"context"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// stalledAudit returns a log that nothing has read yet, at a level that hides all other lines.
func stalledAudit(t *testing.T, path string) (*Audit, *Queue, *bufio.Scanner) {
	reader, writer := io.Pipe()
	q := NewQueue(writer)
	a := NewAudit(q, func(w io.Writer) slog.Handler {
		return slog.NewTextHandler(w, &slog.HandlerOptions{Level: slog.LevelError})
	})
	if err := a.Keep(path, func(error) {}); err != nil {
		t.Fatal(err)
	}
	limit := time.AfterFunc(time.Minute, func() { writer.Close() })
	t.Cleanup(func() {
		limit.Stop()
		go io.Copy(io.Discard, reader)
	})
	return a, q, bufio.NewScanner(reader)
}

func awaitLine(t *testing.T, lines *bufio.Scanner, text string) {
	t.Helper()
	for lines.Scan() {
		if strings.Contains(lines.Text(), text) {
			return
		}
	}
	t.Fatalf("no line has %q", text)
}

func TestNoLesserLineDisplacesAnAct(t *testing.T) {
	a, q, lines := stalledAudit(t, filepath.Join(t.TempDir(), "missing", "audit"))
	filler := strings.Repeat("x", 32<<10)
	for range 2 * int(Act) / len(filler) {
		q.Write([]byte(filler + "\n"))
		a.Log(Refusal, filler)
		a.Log(Routine, filler)
	}
	a.Log(Act, "erased")
	a.Flush() // which neither the reader nor the disk holds up
	awaitLine(t, lines, "msg=erased")
}

func TestLinesThatNothingReadOutliveTheProcess(t *testing.T) {
	path := filepath.Join(t.TempDir(), "audit")
	crashed, _, _ := stalledAudit(t, path)
	for _, act := range []string{"exported", "erased"} {
		crashed.Log(Act, act)
		crashed.Flush()
	}
	_, _, lines := stalledAudit(t, path)
	awaitLine(t, lines, "msg=exported")
	awaitLine(t, lines, "msg=erased")
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
		if _, err := os.Stat(path); err != nil {
			break
		} else if time.Now().After(deadline) {
			t.Fatal("the file stays after its lines were read")
		}
	}
}

func TestAFailedSyncOfTheFileIsReported(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "audit")
	if err := os.Symlink(os.DevNull, path); err != nil { // which takes a write, and no sync
		t.Fatal(err)
	}
	a, _, _ := stalledAudit(t, path)
	failed, report := context.WithCancelCause(context.Background())
	if err := a.Keep(path, report); err != nil {
		t.Fatal(err)
	}
	a.Log(Act, "erased")
	select {
	case <-failed.Done():
	case <-time.After(30 * time.Second):
		t.Fatal("nobody was told")
	}
}
