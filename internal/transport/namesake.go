package transport

import (
	"context"
	"fmt"
	"net/http"
	"time"
)

// Two processes can have one node's name: a machine is cloned, its settings are copied, or one that
// was replaced starts again. They would take each other's links, and two such copies could be a
// second majority. So a name belongs to the process that answers where its peers dial it. Each
// process draws an id, which goes with its links and requests. A peer that meets a new id asks the
// address that it has, and if another process answers there, tells the newcomer to stop.

const (
	// processPath is answered with the process's id, in headerProcess.
	processPath = "/transport/process"

	// These say who sends a request or an answer: its node, cluster, advertised address and process.
	headerFrom        = "Flotilla-From"
	headerFromCluster = "Flotilla-From-Cluster"
	headerFromAddress = "Flotilla-From-Address"
	headerProcess     = "Flotilla-Process"
	// headerNamesake, in an answer, is hello.Namesake.
	headerNamesake = "Flotilla-Namesake"

	// namesakeWait is how long a silent address keeps a node that has moved from being heard.
	namesakeWait = time.Second
)

// Displaced delivers an error once a peer has found another process running under this node's
// name. The node must then stop: it no longer hears the peers that could object to it.
func (t *Transport) Displaced() <-chan error { return t.displaced }

func (t *Transport) displace(address string) error {
	err := fmt.Errorf("another node named %s is running at %s; stop one of the two, or give this "+
		"one a name and an empty data directory of its own", t.name, address)
	select {
	case t.displaced <- err:
	default:
	}
	return err
}

// hello tells a node who this process is.
func (t *Transport) hello(to string) hello {
	return hello{
		Cluster: t.clusterID(), From: t.name, To: to, Address: t.advertise, Process: t.process,
		Card: t.cardFor(to),
	}
}

func (h hello) setHeaders(header http.Header) {
	header.Set(headerFrom, h.From)
	header.Set(headerFromCluster, h.Cluster)
	header.Set(headerFromAddress, h.Address)
	header.Set(headerProcess, h.Process)
	h.Card.setHeader(header)
}

func helloIn(header http.Header) hello {
	return hello{
		From: header.Get(headerFrom), Cluster: header.Get(headerFromCluster),
		Address: header.Get(headerFromAddress), Process: header.Get(headerProcess), Card: cardIn(header),
	}
}

// namesake returns the address at which another process has a caller's name, or "".
func (t *Transport) namesake(ctx context.Context, caller hello) string {
	cluster := t.clusterID()
	if caller.Process == t.process || cluster == "" ||
		caller.Cluster != cluster && caller.Cluster != "" {
		return ""
	}
	p := t.lookup(caller.From)
	if p == nil {
		return ""
	}
	p.mu.Lock()
	known, address := p.process, p.addr
	p.mu.Unlock()
	// The first to call from the expected address is not checked, which saves a connection for
	// each pair of nodes. If it has a namesake, that one's call brings on the check.
	if known != caller.Process && (known != "" || address != caller.Address) {
		// This node may be the last to hear that the name has passed to the caller.
		there := t.processOf(ctx, caller.From)
		if there.Process != "" && there.Process != caller.Process && !caller.Card.succeeds(there.Card) {
			t.log.Warn("turned away a second node of the same name", "peer", caller.From,
				"address", address, "second", caller.Address)
			return address
		}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.process = caller.Process
	return ""
}

// processOf returns what the process that answers for a node says of itself, if one does.
func (t *Transport) processOf(ctx context.Context, node string) hello {
	ctx, cancel := context.WithTimeout(ctx, namesakeWait)
	defer cancel()
	r, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+node+processPath, nil)
	if err != nil {
		return hello{}
	}
	resp, err := t.control.RoundTrip(r)
	if err != nil {
		return hello{}
	}
	resp.Body.Close()
	return helloIn(resp.Header)
}
