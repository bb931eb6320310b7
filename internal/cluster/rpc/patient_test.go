package rpc

import (
	"bytes"
	"context"
	"io"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

type deadlineRecorder struct {
	*httptest.ResponseRecorder
	deadline time.Time
}

func (r *deadlineRecorder) SetWriteDeadline(at time.Time) error {
	r.deadline = at
	return nil
}

func TestAPatientFileWaitsForItsReader(t *testing.T) {
	w := &deadlineRecorder{ResponseRecorder: httptest.NewRecorder()}
	writeFile(w, Patient{io.NopCloser(strings.NewReader("row")), 9 * time.Hour}, 3)
	if left := time.Until(w.deadline); left < 8*time.Hour {
		t.Errorf("it waits for %v", left)
	}
}

func TestAPatientFileWaitsThroughARelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := startInBubble(t, func(string) bool { return true })
		p.ServeRelay()
		const rows, size = Download[string]("rows"), 1 << 20
		rows.Handle(p, func(context.Context, string) (io.ReadCloser, int64, error) {
			return Patient{io.NopCloser(bytes.NewReader(make([]byte, size))), time.Hour}, size, nil
		})
		file, _, err := p.postVia(t.Context(), "a", "b", string(rows), "", nil)
		if err != nil {
			t.Fatal(err)
		}
		defer file.Close()
		time.Sleep(2 * unread)
		if n, err := io.Copy(io.Discard, file); n != size {
			t.Errorf("%d bytes came, and then %v", n, err)
		}
	})
}

func TestARelayIsAsPatientAsTheFile(t *testing.T) {
	p, node, _ := start(t)
	p.ServeRelay()
	Download[int]("rows").Handle(p, func(context.Context, int) (io.ReadCloser, int64, error) {
		return Patient{io.NopCloser(strings.NewReader("row")), 9 * time.Hour}, 3, nil
	})
	w := &deadlineRecorder{ResponseRecorder: httptest.NewRecorder()}
	p.Mux.ServeHTTP(w, httptest.NewRequest("POST", prefix+relayMethod,
		strings.NewReader(`{"Node":"`+node+`","Method":"rows","Request":0}`)))
	if left := time.Until(w.deadline); left < 8*time.Hour || w.Body.String() != "row" {
		t.Errorf("it waits for %v, and has passed on %q", left, w.Body)
	}
}
