// Package workaround keeps three stock clients within their transactions. All lose track of one in
// ways that only the node which accepts their calls can see: by a call's URL, or by its connection. The
// workarounds that need neither are in package database/stock.
//
// Each call of such a client gets a [Visit], which may change it, answer it, and change its response.
// No other call pays for any of this. journal/decisions/client-transactions.md has the options and their numbers.
package workaround

import (
	"io"
	"net"
	"net/http"
	"sync"

	"github.com/flotilla-db/flotilla/internal/api/admission"
	"github.com/flotilla-db/flotilla/internal/cluster/rpc"
	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/internal/database/stock"
	"github.com/flotilla-db/flotilla/internal/hrana"
)

// Options configures a Tracker.
type Options struct {
	Controller *admission.Controller
	Node       string // this node's name
	PublicURL  string // under which clients reach it, or ""
	TLS        bool
	// Peers reaches the nodes for which IsMember holds. A node that is alone needs neither.
	Peers    *rpc.Peers
	IsMember func(node string) bool
}

// A Tracker follows the clients of one node. It is safe for concurrent use.
type Tracker struct {
	o         Options
	haproxies recent[host] // see healthCheck
	// skimmers have left a connection with rows unread. Their pools may close one after a few rows too.
	skimmers recent[host]
	readers  recent[host]      // have read many rows to their end
	skimmed  recent[statement] // whose rows a client has left unread
	released recent[string]    // the ids of connections that their clients have closed by choice

	mu     sync.Mutex
	direct map[net.Conn]*directConn // the open ones
	byID   map[string]*directConn
}

// New makes a Tracker.
func New(o Options) *Tracker {
	t := &Tracker{o: o, direct: map[net.Conn]*directConn{}, byID: map[string]*directConn{}}
	t.readers.lasts = readerFor
	if o.Peers != nil {
		askFate.Handle(o.Peers, t.fate)
	}
	return t
}

// A Visit is one call that has come over HTTP.
type Visit struct {
	Request *http.Request
	Conn    net.Conn // nil if unknown
	// URLBaton is what follows [StreamPath] in its path, if that is there.
	URLBaton string
	Exchange *admission.Exchange
}

// Do is [admission.Controller.Do] with the workarounds for the call's client, which it returns too.
func (t *Tracker) Do(v Visit) (admission.Response, stock.Client) {
	x := v.Exchange
	if x.OwnClient {
		return t.o.Controller.Do(x), stock.AnyClient
	}
	client := Identify([]byte(v.Request.Header.Get(VersionHeader)), x.Kind, x.Body)
	if v.URLBaton != "" {
		client = stock.Serverless
	}
	switch {
	case x.Key != "" && !database.IsStreamKey(x.Key) && !t.o.Controller.SignsKeyed():
		return t.o.Controller.Do(x), stock.AnyClient
	case client == stock.Native:
		return t.doNative(v), client
	case client == stock.GoDriver && followsGo(x.Body):
		return t.doGo(x), client
	case client == stock.Serverless:
		return t.doServerless(v), client
	}
	return t.send(x, client, x.Body), client
}

func (t *Tracker) send(x *admission.Exchange, client stock.Client, body []byte) admission.Response {
	x.Body = client.Sign(body)
	return t.o.Controller.Do(x)
}

// bar is [admission.Controller.Bar]. The leader must learn of a PRAGMA foreign_keys = OFF that is refused with the call.
func (t *Tracker) bar(x *admission.Exchange, why string) admission.Response {
	if intentOf(x.Kind, x.Body).LeavesKeysOff() {
		t.tell(x.Grant, stock.AnyClient,
			[]byte(`{"requests":[{"type":"sequence","sql":"PRAGMA foreign_keys = OFF"},{"type":"close"}]}`))
	}
	return t.o.Controller.Bar(x, why)
}

// tell sends a pipeline whose response is for nobody.
func (t *Tracker) tell(grant admission.Grant, client stock.Client, body []byte) {
	r := t.send(&admission.Exchange{Grant: grant, Kind: database.PipelineV3}, client, body)
	r.Hold.Release()
}

// EndTransaction is for a call that cannot be read. If its start has a baton, no COMMIT may go on without it.
func (t *Tracker) EndTransaction(grant admission.Grant, call io.Reader) {
	if baton := hrana.FindBaton(io.LimitReader(call, admission.Small), admission.Small); baton != nil {
		t.tell(grant, stock.HungUp, hrana.CloseCall(baton))
	}
}

func intentOf(kind database.Kind, body []byte) stock.Intent {
	return (&database.Call{Kind: kind, Body: body}).Intent()
}
