package api

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/flotilla-db/flotilla/internal/api/admission"
	"github.com/flotilla-db/flotilla/test/knownbug"
)

// Without it, a client may go on outside its transaction.
func TestACallThatFindsNoRoomGetsItsBatonBack(t *testing.T) {
	t.Parallel()
	f := start(t, Options{Budget: admission.Small})
	a := f.do("POST /db/acme/v3/cursor", text(fmt.Sprintf(
		`{"baton":"mine","batch":{"steps":[{"stmt":{"sql":"INSERT INTO t VALUES ('%s')"}}]}}`,
		strings.Repeat("x", admission.Small))))
	if !strings.Contains(a.body, "too many large requests") {
		t.Fatalf("it found room: %s %s", a.Status, a.body)
	}
	var broken error
	if a.StatusCode != http.StatusOK || !strings.Contains(a.body, `"baton":"mine`) {
		broken = fmt.Errorf("got %s %s", a.Status, a.body)
	}
	knownbug.Expect(t, "busy-node-refuses-without-the-baton", broken)
}
