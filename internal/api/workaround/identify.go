package workaround

import (
	"bytes"
	"slices"

	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/internal/database/stock"
	"github.com/flotilla-db/flotilla/internal/hrana"
)

// VersionHeader is where the native client and the Go driver name themselves.
const VersionHeader = "X-Libsql-Client-Version"

// RepeatsUnasked reports whether the runtime of a client with that User-Agent may send a call twice: see api/once.go.
// Deno's fetch does, as a browser's. Go does only in HTTP/2, which a proxy may speak to it unseen. But Go's own
// User-Agent names the protocol, and any other leaves that open.
func RepeatsUnasked(c stock.Client, agent []byte) bool {
	return bytes.HasPrefix(agent, []byte("Deno/")) || c == stock.GoDriver && string(agent) != "Go-http-client/1.1"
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
