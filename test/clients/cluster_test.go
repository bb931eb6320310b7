// Package clients runs stock libSQL clients and ORMs, unmodified, against five real nodes. They
// reach them through a round-robin proxy, with tokens, and leaders are killed under them.
package clients

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"sync/atomic"
	"testing"

	"github.com/flotilla-db/flotilla/test/harness"
)

type cluster struct {
	*harness.Cluster
	url string // of the proxy
}

func startCluster(t *testing.T) cluster {
	return startClusterWith(t, func(string) []string { return nil })
}

// startClusterWith gives flags the URL of the proxy.
func startClusterWith(t *testing.T, flags func(url string) []string) cluster {
	proxy := httptest.NewUnstartedServer(nil)
	c := harness.Start(t, harness.Options{Nodes: 5, Secure: true, Flags: flags("http://" + proxy.Listener.Addr().String())})
	return cluster{c, startProxy(t, proxy, c.Nodes)}
}

// startProxy starts a plain load balancer: each request goes to the next node that accepts a
// connection, and none is ever sent twice.
func startProxy(t *testing.T, proxy *httptest.Server, nodes []*harness.Node) string {
	var turn atomic.Int64
	dial := func(ctx context.Context, network, _ string) (conn net.Conn, err error) {
		first := int(turn.Add(1))
		for i := range nodes {
			address := nodes[(first+i)%len(nodes)].HTTP
			if conn, err = new(net.Dialer).DialContext(ctx, network, address); err == nil {
				break
			}
		}
		return conn, err
	}
	proxy.Config.Handler = &httputil.ReverseProxy{
		Rewrite: func(r *httputil.ProxyRequest) {
			r.Out.URL.Scheme, r.Out.URL.Host = "http", "cluster"
		},
		Transport: &http.Transport{DialContext: dial, DisableKeepAlives: true},
		ErrorHandler: func(w http.ResponseWriter, _ *http.Request, err error) {
			http.Error(w, err.Error(), http.StatusBadGateway)
		},
	}
	proxy.Start()
	t.Cleanup(proxy.Close)
	return proxy.URL
}

func (c cluster) token(database string, readOnly bool) string {
	return c.IssueToken(database, fmt.Sprintf("--read-only=%v", readOnly))
}

func (c cluster) leader(database string) (leader *harness.Node) {
	c.Eventually("a leader of "+database, func() error {
		d, err := c.Nodes[0].Describe(database)
		if err != nil || d.Leader == "" {
			return fmt.Errorf("%+v, %v", d, err)
		}
		leader = c.Node(d.Leader)
		return nil
	})
	return leader
}

func (c cluster) killLeader(database string) { c.leader(database).Kill() }

// pauseFollowers leaves the database's leader alone in the cluster.
func (c cluster) pauseFollowers(database string) {
	leader := c.leader(database)
	for _, n := range c.Nodes {
		if n != leader {
			n.Pause()
		}
	}
}

func (c cluster) resumePaused() {
	for _, n := range c.Nodes {
		if n.Paused() {
			n.Resume()
		}
	}
}

func (c cluster) restartKilled() {
	for _, n := range c.Nodes {
		if !n.Running() {
			n.Start()
		}
	}
	c.WaitReady()
}
