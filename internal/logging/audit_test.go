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

	"golang.org/x/sys/unix"

	"github.com/flotilla-db/flotilla/test/harness"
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

func TestOnAFullDiskAnActHasItsLineOrIsRefused(t *testing.T) {
	harness.NeedRoot(t)
	dir := t.TempDir()
	if err := unix.Mount("tmpfs", dir, "tmpfs", 0, "size=2m"); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = unix.Unmount(dir, unix.MNT_DETACH) })
	path := filepath.Join(dir, "audit")
	crashed, _, _ := stalledAudit(t, path)
	crashed.Reserve(dir)
	if err := os.WriteFile(filepath.Join(dir, "filler"), make([]byte, 4<<20), 0o600); !lacksRoom(err) {
		t.Fatal("the disk is not full:", err)
	}
	crashed.Log(Act, "erased")
	crashed.Flush()
	for acts := 0; crashed.Log(Act, strings.Repeat("x", 64<<10)); acts++ {
		if crashed.Flush(); acts > 100 {
			t.Fatal("acts go on without their lines")
		}
	}
	if kept, err := os.ReadFile(path); !strings.Contains(string(kept), "msg=erased") {
		t.Error("a crash would lose the line:", err)
	}
}
