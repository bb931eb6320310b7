// Package console owns the web console: a few static files, embedded as they are written.
//
// The files hold no data and need no token. The page learns everything through the public HTTP
// API with the operator's own token, and touches a database only when the operator opens it.
package console

import (
	"embed"
	"net/http"
	"path"
)

//go:embed assets
var assets embed.FS

// policy lets the page load and call nothing but its own node, so that even a tenant's text that
// reached the page as markup could neither run nor carry the token away.
const policy = "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'"

// Handler serves the page at / and its files under /console/.
func Handler() http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, name := path.Split(r.URL.Path)
		if r.URL.Path == "/" {
			name = "index.html"
		}
		h := w.Header()
		h.Set("Content-Security-Policy", policy)
		h.Set("X-Content-Type-Options", "nosniff")
		h.Set("Cache-Control", "no-cache") // an upgraded node must not meet an old script
		http.ServeFileFS(w, r, assets, "assets/"+name)
	})
}
