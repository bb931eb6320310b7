package api

import (
	"crypto/rand"
	"net/http"
	"strings"

	"github.com/flotilla-db/flotilla/internal/api/admission"
	"github.com/flotilla-db/flotilla/internal/api/workaround"
	"github.com/flotilla-db/flotilla/internal/database"
)

// A browser sends a POST again, unknown to its page, if a connection that it has used before closes without an answer.
// Deno does too, and so does Go if a proxy tells it in HTTP/2 that a call was not processed. So a write of theirs outside
// a transaction that has no Idempotency-Key is redirected to a URL with one.

const keyParameter = "idempotency_key"

func keyOf(r *http.Request) string {
	if key := r.URL.Query().Get(keyParameter); key != "" {
		return database.StreamKey(key)
	}
	return r.Header.Get("Idempotency-Key")
}

// ofUnseenRepeat is for the refusal of a call. If that has such a key, its page may not know of an attempt before it.
func ofUnseenRepeat(r *http.Request, p *admission.Problem) *admission.Problem {
	switch {
	case !database.IsStreamKey(keyOf(r)):
	case p.Code == admission.NotApplied.Code:
		return admission.OutcomeUnknown.Because("%s%s", database.MayBeRepeat, strings.TrimPrefix(p.Message, p.Code+": "))
	case p.Code == admission.Unauthorized.Code:
		return admission.Unauthorized.Because("%s%s", database.MayBeRepeat, strings.TrimPrefix(p.Message, p.Code+": "))
	}
	return p
}

func repeatsUnasked(r *http.Request) bool {
	agent, client := r.UserAgent(), workaround.Named([]byte(r.Header.Get(workaround.VersionHeader)))
	return r.Header["Origin"] != nil && strings.HasPrefix(agent, "Mozilla/") || workaround.RepeatsUnasked(client, []byte(agent))
}

// redirectToKey reports whether it has answered the call so.
func (s *Server) redirectToKey(w http.ResponseWriter, r *http.Request, x *admission.Exchange) bool {
	if x.Key != "" || x.OwnClient || x.Grant.ReadOnly() || !repeatsUnasked(r) {
		return false
	}
	intent := (&database.Call{Kind: x.Kind, Body: x.Body}).Intent()
	if !intent.MayChange || !intent.IsWholeStream && !intent.StandsAlone {
		return false
	}
	w.Header().Set("Location", "?"+keyParameter+"="+rand.Text()) // which holds behind any proxy
	w.WriteHeader(http.StatusTemporaryRedirect)
	return true
}
