package workaround

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/internal/database/stock"
	"github.com/flotilla-db/flotilla/internal/hrana"
)

// VersionHeader is where the native client and the Go driver name themselves.
const VersionHeader = "X-Libsql-Client-Version"

// A Runtime is what a request's headers show of the code that has sent it.
type Runtime struct {
	Agent    []byte // User-Agent
	Language []byte // Accept-Language
	HasMode  bool   // Sec-Fetch-Mode
}

// RepeatsUnasked reports whether a client's runtime may send a call twice: see api/once.go.
//
// Of the fetch functions outside browsers, only Node's is known not to, and Bun's from 1.3.14. Deno's shows under any User-Agent,
// by an Accept-Language that Node's sends only with a mode. Go repeats only in HTTP/2, which a proxy may speak to it unseen.
// But Go's own User-Agent names the protocol, and any other leaves that open.
func RepeatsUnasked(c stock.Client, r Runtime) bool {
	if version, isBun := bytes.CutPrefix(r.Agent, []byte("Bun/")); isBun {
		var n [3]int
		_, _ = fmt.Sscanf(string(version), "%d.%d.%d", &n[0], &n[1], &n[2]) // what it cannot read is early
		return slices.Compare(n[:], []int{1, 3, 14}) < 0
	}
	isDeno := bytes.HasPrefix(r.Agent, []byte("Deno/")) || string(r.Language) == "*" && !r.HasMode
	return isDeno || c == stock.GoDriver && string(r.Agent) != "Go-http-client/1.1"
}

// Both clients that are followed put their baton first, even if it is null.
const batonFirst = `{"baton":`

// Named returns the client that names itself by that value of VersionHeader.
func Named(version []byte) stock.Client {
	switch rest, named := bytes.CutPrefix(version, []byte("libsql-remote-")); {
	case named && bytes.HasPrefix(rest, []byte("go")):
		return stock.GoDriver
	case named:
		return stock.Native
	}
	return stock.AnyClient
}

// Identify tells a call's client by the value of its VersionHeader, and by its body.
func Identify(version []byte, kind database.Kind, body []byte) stock.Client {
	switch named := Named(version); {
	case named != stock.AnyClient:
		return named
	case kind == database.PipelineV2:
	case isNative(body):
		return stock.Native
	case isServerless(kind, body):
		return stock.Serverless
	}
	return stock.AnyClient
}

// Follows reports whether a call needs a Tracker. For the others, [stock.Client.Sign] is enough.
func Follows(c stock.Client, body []byte) bool {
	return c == stock.Native || c == stock.Serverless || c == stock.GoDriver && followsGo(body)
}

// isNative knows that client behind a proxy that drops its header: no other ends a batch with this field.
func isNative(body []byte) bool {
	const batchEnd = `],"replication_index":null}}`
	if rest, ok := bytes.CutSuffix(body, []byte(`]}`)); ok {
		rest = bytes.TrimSuffix(rest, []byte(`,{"type":"close"}`))
		body = bytes.TrimSuffix(rest, []byte(`,{"type":"get_autocommit"}`))
	}
	return bytes.HasSuffix(body, []byte(batchEnd))
}

// isServerless knows that client, which does not name itself, by how its calls begin and end. Each has one
// request, and then asks whether a transaction is open.
func isServerless(kind database.Kind, body []byte) bool {
	if kind == database.Cursor {
		return bytes.HasPrefix(body, []byte(batonFirst)) && bytes.HasSuffix(body, []byte(
			`{"stmt":{"sql":"SELECT 1","args":[],"named_args":[],"want_rows":false},"condition":{"type":"is_autocommit"}}]}}`))
	}
	if !bytes.HasSuffix(body, []byte(`,{"type":"get_autocommit"}]}`)) {
		return false
	}
	_, rest, ok := cutBaton(body)
	rest, listed := bytes.CutPrefix(rest, []byte(`,"requests":[{"type":"`))
	request, _, _ := bytes.Cut(rest, []byte(`"`))
	if string(request) == "batch" && !bytes.Contains(rest, []byte(`],"named_args":[`)) {
		return false
	}
	return ok && listed && slices.Contains([]string{"sequence", "batch", "describe"}, string(request))
}

// cutBaton takes the baton, which is nil if null, off the start of a body.
func cutBaton(body []byte) (baton, rest []byte, ok bool) {
	if rest, ok = bytes.CutPrefix(body, []byte(batonFirst+"null")); ok {
		return nil, rest, true
	}
	if rest, ok = bytes.CutPrefix(body, []byte(batonFirst+`"`)); !ok {
		return nil, nil, false
	}
	baton, rest, ok = bytes.Cut(rest, []byte(`"`))
	return slices.Clip(baton), rest, ok
}

// withBaton reverses cutBaton.
func withBaton(baton, rest []byte) []byte {
	return append(hrana.AppendString([]byte(batonFirst), baton), rest...)
}
