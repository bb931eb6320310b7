package api

import (
	"cmp"
	"crypto/rand"
	"net/http"
	"strings"

	"github.com/flotilla-db/flotilla/internal/api/admission"
	"github.com/flotilla-db/flotilla/internal/database"
)

// A browser sends a POST again, unknown to its page, if a connection that it has used before closes without an answer.
// So a write of its that could have an Idempotency-Key, and has none, is redirected to a URL that has one.

const keyParameter = "idempotency_key"

func keyOf(r *http.Request) string {
	return cmp.Or(r.Header.Get("Idempotency-Key"), r.URL.Query().Get(keyParameter))
}

// redirectToKey reports whether it has answered the call so.
func redirectToKey(w http.ResponseWriter, r *http.Request, x *admission.Exchange) bool {
	if x.Key != "" || x.Grant.ReadOnly() || r.Header["Origin"] == nil || !strings.HasPrefix(r.UserAgent(), "Mozilla/") {
		return false
	}
	if intent := (&database.Call{Kind: x.Kind, Body: x.Body}).Intent(); !intent.MayChange || !intent.IsWholeStream {
		return false
	}
	w.Header().Set("Location", "?"+keyParameter+"="+rand.Text()) // which holds behind any proxy
	w.WriteHeader(http.StatusTemporaryRedirect)
	return true
}
