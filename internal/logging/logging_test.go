package logging

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
)

func TestAStalledReaderLosesOnlyWhatDoesNotFit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lines, length = 3000, 1024
		r, w := io.Pipe()
		q, before := NewQueue(w), Dropped()
		q.TellDrops(slog.New(slog.NewTextHandler(q, nil)))
		var want bytes.Buffer
		for i := range lines {
			line := fmt.Appendf(nil, "%0*d\n", length-1, i)
			if q.Write(line); i < queueLimit/length {
				want.Write(line)
			}
			clear(line) // as a logger reuses its buffer
		}
		q.Flush() // which gives up
		const dropped = lines - queueLimit/length
		if Dropped()-before != dropped {
			t.Errorf("%d lines were dropped, want %d", Dropped()-before, dropped)
		}

		go func() { synctest.Wait(); q.Flush(); w.Close() }()
		got, _ := io.ReadAll(r)
		var rest []string
		for line := range strings.Lines(string(got)) {
			if kept, _ := want.ReadString('\n'); line != kept {
				rest = append(rest, line)
			}
		}
		if len(rest) != 1 || !strings.HasSuffix(rest[0], fmt.Sprintf(" lines=%d\n", dropped)) {
			t.Errorf("beside the first lines it wrote %.300q", rest)
		}
	})
}

func TestAReaderThatHasGoneIsNoError(t *testing.T) {
	r, w := io.Pipe()
	r.Close()
	q, before := NewQueue(w), Dropped()
	q.TellDrops(slog.New(slog.NewTextHandler(q, nil)))
	for range 3 {
		if n, err := q.Write([]byte("line\n")); n != 5 || err != nil {
			t.Fatalf("Write returned %d, %v", n, err)
		}
	}
	if q.Flush(); Dropped()-before != 3 {
		t.Errorf("%d lines were dropped, want 3", Dropped()-before)
	}
}
