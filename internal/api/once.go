package api

import (
	"crypto/rand"
	"net/http"
	"strings"

	"github.com/flotilla-db/flotilla/internal/api/admission"
	"github.com/flotilla-db/flotilla/internal/api/workaround"
	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/internal/format"
)

// A browser sends a POST again, unknown to its page, if a connection that it has used before closes without an answer.
// Deno and earlier releases of Bun do too, and so does Go if a proxy tells it in HTTP/2 that a call was not processed. So a write of theirs outside
// a transaction that has no Idempotency-Key is redirected to a URL with one.

const keyParameter = "idempotency_key"

func keyOf(r *http.Request) string {
	if key := r.URL.Query().Get(keyParameter); key != "" {
		return database.StreamKey(key)
	}
	return r.Header.Get("Idempotency-Key")
}

// ofUnseenRepeat is for the refusal of a call. If that has a key, its page may not know of an attempt before it.
func ofUnseenRepeat(r *http.Request, p *admission.Problem) *admission.Problem {
	switch {
	case !database.IsStreamKey(keyOf(r)) && !mayBeKeyedRepeat(r):
	case p.Code == admission.NotApplied.Code:
		return admission.OutcomeUnknown.Because("%s%s", database.MayBeRepeat, strings.TrimPrefix(p.Message, p.Code+": "))
	case p.Code == admission.Unauthorized.Code:
		return admission.Unauthorized.Because("%s%s", database.MayBeRepeat, strings.TrimPrefix(p.Message, p.Code+": "))
	}
	return p
}

// mayBeKeyedRepeat leaves out our own clients, which know their runtimes.
func mayBeKeyedRepeat(r *http.Request) bool {
	return keyOf(r) != "" && !admission.IsOwnClient(r.Header) && repeatsUnasked(r)
}

func repeatsUnasked(r *http.Request) bool {
	agent, client := r.UserAgent(), workaround.Named([]byte(r.Header.Get(workaround.VersionHeader)))
	runtime := workaround.Runtime{
		Agent: []byte(agent), Language: []byte(r.Header.Get("Accept-Language")), HasMode: r.Header["Sec-Fetch-Mode"] != nil,
	}
	return r.Header["Origin"] != nil && strings.HasPrefix(agent, "Mozilla/") || workaround.RepeatsUnasked(client, runtime)
}

// redirectToKey reports whether it has answered the call so. atStream says that its URL is that of a transaction.
func (s *Server) redirectToKey(w http.ResponseWriter, r *http.Request, x *admission.Exchange, atStream bool) bool {
	if x.Key != "" || x.OwnClient || x.Grant.ReadOnly() || !repeatsUnasked(r) {
		return false
	}
	intent := (&database.Call{Kind: x.Kind, Body: x.Body}).Intent()
	isOutside := !atStream && (intent.IsWholeStream || intent.StandsAlone)
	startsOver := intent.StartsOver && s.o.Cluster.Allows(format.Fifth) // an earlier leader would refuse its key
	if !intent.MayChange || !isOutside && !startsOver {
		return false
	}
	w.Header().Set("Location", "?"+keyParameter+"="+rand.Text()) // which holds behind any proxy
	w.WriteHeader(http.StatusTemporaryRedirect)
	return true
}
