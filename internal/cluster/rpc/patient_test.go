package rpc

import (
	"io"
	"net/http/httptest"
	"strings"
	"testing"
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
