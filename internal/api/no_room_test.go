package api

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/flotilla-db/flotilla/internal/api/admission"
)

// Without it, a client may go on outside its transaction.
func TestACallThatFindsNoRoomGetsItsBatonBack(t *testing.T) {
	t.Parallel()
	large := strings.Repeat("x", admission.Small)
	insert := `"stmt":{"sql":"INSERT INTO t VALUES (?)","args":[{"type":"text","value":"` + large + `"}]}`
	pipeline := `,"requests":[{"type":"execute",` + insert + `},{"type":"get_autocommit"}]}`
	for name, c := range map[string]struct {
		endpoint string
		body     io.Reader
		status   int
	}{
		"a cursor": {"cursor", text(`{"baton":"mine","batch":{"steps":[{"stmt":{"sql":"SELECT '` + large +
			`'"}}]}}`), http.StatusOK},
		"a pipeline":      {"pipeline", text(`{"baton":"mine"` + pipeline), http.StatusOK},
		"of unknown size": {"pipeline", io.MultiReader(text(`{"baton":"mine"` + pipeline)), http.StatusOK},
		"a new stream":    {"pipeline", text(`{"baton":null` + pipeline), http.StatusServiceUnavailable},
		"a huge baton":    {"pipeline", text(`{"baton":"` + large + `"` + pipeline), http.StatusGatewayTimeout},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			// The message comes once for each request, or twice for the whole.
			a := start(t, Options{Budget: admission.Small}).do("POST /db/acme/v3/"+c.endpoint, c.body)
			if a.StatusCode != c.status || strings.Count(a.body, "too many large requests") != 2 ||
				c.status == http.StatusOK && (!strings.Contains(a.body, `"baton":"mine`) ||
					strings.Contains(a.body, `"mine"`)) {
				t.Errorf("got %s %s", a.Status, a.body)
			}
		})
	}
}
