package admission

import "net/http"

// ClientHeader is where Flotilla's own clients name themselves, as in "go/0.2.0".
const ClientHeader = "Flotilla-Client"

// IsOwnClient reports whether a request with that header comes from one.
func IsOwnClient(h http.Header) bool { return h.Get(ClientHeader) != "" }
