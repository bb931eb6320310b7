package workaround

import (
	"bytes"
	"slices"

	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/internal/hrana"
)

// VersionHeader is where the native client and the Go driver name themselves.
const VersionHeader = "X-Libsql-Client-Version"

// DenoAgent begins the User-Agent of Deno, whose fetch repeats calls as a browser does: see api/once.go.
const DenoAgent = "Deno/"

// Both clients that are followed put their baton first, even if it is null.
const batonFirst = `{"baton":`

// Identify tells a call's client by the value of its VersionHeader, and by its body.
func Identify(version []byte, kind database.Kind, body []byte) database.Client {
	switch rest, named := bytes.CutPrefix(version, []byte("libsql-remote-")); {
	case named && bytes.HasPrefix(rest, []byte("go")):
		return database.GoDriver
	case named:
		return database.Native
	case kind == database.PipelineV2:
	case isNative(body):
		return database.Native
	case isServerless(kind, body):
		return database.Serverless
	}
	return database.AnyClient
}

// Follows reports whether a call needs a Tracker. For the others, [database.Client.Sign] is enough.
func Follows(c database.Client, body []byte) bool {
	return c == database.Native || c == database.Serverless || c == database.GoDriver && followsGo(body)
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
