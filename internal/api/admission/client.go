package admission

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"sync/atomic"
)

const (
	// ClientHeader is where Flotilla's own clients name themselves, as in "go/0.2.0".
	ClientHeader = "Flotilla-Client"
	// EchoHeader comes back with the answer, which so belongs to its request. Proxies replace a [RequestIDHeader].
	EchoHeader = "Flotilla-Echo"
	// ClusterHeader names the cluster that a request is meant for. One with an [EchoHeader] that names none is told.
	ClusterHeader = "Flotilla-Cluster"
)

// IsOwnClient reports whether a request with that header comes from one.
func IsOwnClient(h http.Header) bool { return h.Get(ClientHeader) != "" }

// A ClusterName lets a client check that an advertised address leads to the same cluster from where it stands.
type ClusterName struct {
	// Issuer returns the name in the cluster's tokens, which is empty until the node knows it.
	Issuer func() string
	last   atomic.Pointer[hashedIssuer]
}

type hashedIssuer struct{ issuer, name string }

// String is empty until the node knows it.
func (c *ClusterName) String() string {
	issuer := c.Issuer()
	if issuer == "" {
		return ""
	}
	last := c.last.Load()
	if last == nil || last.issuer != issuer {
		last = &hashedIssuer{issuer, fmt.Sprintf("%.8x", sha256.Sum256([]byte(issuer)))}
		c.last.Store(last)
	}
	return last.name
}

var misdirected = Reason{http.StatusMisdirectedRequest, "OTHER_CLUSTER"}.Because(
	"this node is not of the cluster that the request names; ask for the list of nodes again")

// Check refuses a request that is meant for another cluster. It comes before any look at the token.
func (c *ClusterName) Check(meant []byte) *Problem {
	if len(meant) > 0 && string(meant) != c.String() {
		return misdirected
	}
	return nil
}
