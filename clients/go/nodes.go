package flotilla

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A node that has answered nobody for maxSilence is probed, and left if that takes over
	// probeTimeout. Together they are about the time in which its databases get other leaders.
	maxSilence   = 200 * time.Millisecond
	probeTimeout = 800 * time.Millisecond
	// Once that probe has taken stallAfter, calls go elsewhere if that risks nothing, to be waiting for the next leader.
	stallAfter = 100 * time.Millisecond

	// A node that is down is probed again after a quarter of the time that it has been so.
	minProbePause, maxProbePause = 100 * time.Millisecond, 30 * time.Second

	listLife, listRetry = 5 * time.Minute, 10 * time.Second
	// A named address that has been unused for so long is probed again, since it may have passed to another program.
	trustLife = 10 * time.Second

	// clusterHeader tells the nodes of one cluster from whatever else listens at an address that it advertises.
	clusterHeader = "Flotilla-Cluster"
)

// A node is an address that calls can go to. A given one may be a load balancer.
type node struct {
	url   string
	given bool
	// isDirect says that it is known to be a node, and no balancer.
	isDirect atomic.Bool

	// Guarded by nodes.mu.
	downSince time.Time // zero while it is up
	heard     time.Time // when it last gave a result
	probed    time.Time // when the last probe ended
	probing   bool
	cluster   string                // as the last probe has found it
	suspected time.Time             // when the probe began, if that is for silence
	failed    bool                  // it is down since a call got no answer, and not merely unproven
	attempts  map[*attempt]struct{} // under way; nil unless it is being watched
}

func (n *node) isStalled() bool {
	return n.probing && n.heard.Before(n.suspected) && time.Since(n.suspected) >= stallAfter
}

// nodes knows where the cluster is, and which addresses work from here. An address that the
// cluster has named is down until a probe has found that cluster there. So a call never waits for
// one that a firewall hides, nor goes to a stranger that has the same address on this side of a tunnel.
// A balancer may have several clusters behind it, so a database goes to such an address only once it is known to be in that cluster.
type nodes struct {
	http     http.RoundTripper
	scheme   string // of all, so that no token goes from TLS to plain HTTP
	given    []*node
	discover bool
	// reached says that a node has answered at some time. Until then, failure means a bad address.
	reached atomic.Bool

	mu       sync.Mutex
	all      []*node
	byHost   map[string]*node
	turn     int
	nextList time.Time
	list     list
}

// A list has the nodes of a cluster, and the token that it has named them for.
type list struct {
	cluster, token string
	nodes          map[*node]bool
}

func newNodes(urls []string, discover bool, transport http.RoundTripper) (*nodes, error) {
	if len(urls) == 0 {
		return nil, errors.New("flotilla: no node was given")
	}
	s := &nodes{http: transport, discover: discover, byHost: map[string]*node{}}
	for i, address := range urls {
		u, err := url.Parse(strings.TrimRight(strings.TrimSpace(address), "/"))
		switch {
		case err != nil, u.Host == "", u.Scheme != "http" && u.Scheme != "https":
			return nil, fmt.Errorf("flotilla: address %d is not like https://HOST:PORT or http://HOST:PORT", i+1)
		case u.User != nil, u.RawQuery != "", u.Fragment != "", databasePath.MatchString(u.Path):
			return nil, fmt.Errorf("flotilla: the address of %s must have no user, database or parameters", u.Host)
		case i > 0 && u.Scheme != s.scheme:
			return nil, errors.New("flotilla: the addresses must be all https or all http")
		}
		n := &node{url: u.String(), given: true}
		s.scheme, s.given, s.byHost[u.Host] = u.Scheme, append(s.given, n), n
	}
	s.all = slices.Clone(s.given)
	return s, nil
}

// pick returns the leader, or else the next node that is up, or else the next that was given.
// It passes over avoid, which may be nil, if it can.
func (s *nodes) pick(d *database, token string, avoid *node) *node {
	s.mu.Lock()
	defer s.mu.Unlock()
	leader, home := d.leader.Load(), s.homeOf(d, token)
	if leader != nil && leader != avoid && s.serves(leader, home) && !leader.isStalled() {
		return leader
	}
	if n := s.nextUp(home, avoid); n != nil {
		return n
	}
	for _, n := range []*node{leader, avoid} {
		if n != nil && s.serves(n, home) {
			return n
		}
	}
	return s.given[(slices.Index(s.given, avoid)+1)%len(s.given)]
}

// homeOf needs mu. A database that has had no answer is in the listed cluster if a node of that is given, or if that has taken its token.
func (s *nodes) homeOf(d *database, token string) string {
	if d.home != "" {
		return d.home
	}
	isDirect := func(n *node) bool { return n.isDirect.Load() || s.list.nodes[n] }
	if token != "" && token == s.list.token || slices.ContainsFunc(s.given, isDirect) {
		return s.list.cluster
	}
	return ""
}

// serves needs mu.
func (s *nodes) serves(n *node, home string) bool {
	return s.isUp(n) && (n.given || home != "" && n.cluster == home)
}

// nextUp needs mu.
func (s *nodes) nextUp(home string, avoid *node) *node {
	for range s.all {
		s.turn = (s.turn + 1) % len(s.all)
		if n := s.all[s.turn]; n != avoid && s.serves(n, home) && !n.isStalled() {
			return n
		}
	}
	return nil
}

// isUp needs mu. It has a node that is down probed, when that is due.
func (s *nodes) isUp(n *node) bool {
	if !n.given && time.Since(n.heard) > trustLife && time.Since(n.probed) > trustLife {
		n.setUp(false)
	}
	if n.downSince.IsZero() {
		return true
	}
	if time.Since(n.probed) > min(max(time.Since(n.downSince)/4, minProbePause), maxProbePause) && !n.probing {
		n.probing = true
		go s.probe(n)
	}
	return false
}

// probe is called by whoever has set n.probing.
func (s *nodes) probe(n *node) {
	began := time.Now()
	status, cluster, _ := s.get(n, "/readyz", "", probeTimeout)
	s.mu.Lock()
	defer s.mu.Unlock()
	wasSilent := !n.suspected.IsZero()
	n.probing, n.probed, n.suspected = false, time.Now(), time.Time{}
	hiddenByBalancer := n.given && status > 0 && status < http.StatusInternalServerError
	ready := status == http.StatusOK && cluster != ""
	n.cluster = cmp.Or(cluster, n.cluster)
	n.setUp(ready || hiddenByBalancer || n.heard.After(began))
	n.failed = n.failed || wasSilent && !n.downSince.IsZero()
}

func (n *node) setUp(up bool) {
	if up {
		n.downSince, n.failed = time.Time{}, false
	} else if n.downSince.IsZero() {
		n.downSince = time.Now()
	}
}

func (s *nodes) noteFailure(n *node) {
	s.mu.Lock()
	defer s.mu.Unlock()
	n.setUp(false)
	n.failed = true
}

func (s *nodes) hasFailed(n *node) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return !s.isUp(n) && n.failed || n.isStalled()
}

// noteAnswer returns the node that an answer names as the leader, or nil if that is not to be used. served
// says that it is a result, which a node that is cut off from its peers cannot give.
func (s *nodes) noteAnswer(a *attempt, served bool) *node {
	n := a.node
	s.reached.Store(true)
	s.mu.Lock()
	defer s.mu.Unlock()
	if served {
		n.heard = time.Now()
		n.setUp(true)
	}
	leader, cluster := s.named(n, a.leader), a.cluster
	if cluster == "" && leader != nil && s.list.nodes[leader] { // a node of release 0.2 names none
		cluster = s.list.cluster
	}
	if cluster != "" && n.given {
		a.call.home = cluster
	}
	return leader
}

// named needs mu. A far node's loopback address is not this machine's.
func (s *nodes) named(by *node, host string) *node {
	if n := s.byHost[host]; n != nil || host == "" || !s.discover {
		return n
	}
	n := &node{url: s.scheme + "://" + host, downSince: time.Now()}
	if u, err := url.Parse(n.url); err != nil || u.Host != host || isLocal(n) && !isLocal(by) {
		return nil
	}
	s.all, s.byHost[host] = append(s.all, n), n
	return n
}

func isLocal(n *node) bool {
	u, _ := url.Parse(n.url) // as it was when the node was made
	ip := net.ParseIP(u.Hostname())
	return u.Hostname() == "localhost" || ip.IsLoopback() || ip.IsUnspecified()
}

// refreshList asks a node for the others now and then, in the background, so that one address is
// enough to outlive its node.
func (s *nodes) refreshList(from *node, d *database, token string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.discover || time.Now().Before(s.nextList) {
		return
	}
	s.nextList = time.Now().Add(listRetry)
	go func() {
		var named struct{ Nodes []string }
		status, cluster, body := s.get(from, "/db/"+d.name+"/nodes", token, listRetry)
		if status == http.StatusOK && json.Unmarshal(body, &named) == nil {
			s.setList(from, d, list{cluster: cluster, token: token}, named.Nodes)
		}
	}()
}

func (s *nodes) setList(from *node, d *database, l list, hosts []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	listed := map[*node]bool{}
	l.nodes, d.home = listed, cmp.Or(l.cluster, d.home)
	s.list, s.nextList = l, time.Now().Add(listLife)
	for _, host := range hosts {
		listed[s.named(from, host)] = true
	}
	for host, n := range s.byHost {
		if !n.given && !listed[n] {
			delete(s.byHost, host)
		}
	}
	s.all = slices.DeleteFunc(s.all, func(n *node) bool { return !n.given && !listed[n] })
}

// get returns the status 0 if there is no whole answer.
func (s *nodes) get(n *node, path, token string, timeout time.Duration) (status int, cluster string, body []byte) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	var local string
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(c httptrace.GotConnInfo) { local = c.Conn.LocalAddr().String() }})
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, n.url+path, nil)
	if err != nil {
		return 0, "", nil
	}
	request.Header = newHeader(token)
	request.Close = true // a node serves calls more cheaply on a connection that has had nothing else
	response, err := s.http.RoundTrip(request)
	if err != nil {
		return 0, "", nil
	}
	defer response.Body.Close()
	if port := response.Header.Get("Flotilla-Peer-Port"); port != "" && strings.HasSuffix(local, ":"+port) {
		n.isDirect.Store(true)
	}
	if body, err = io.ReadAll(io.LimitReader(response.Body, maxOtherBody)); err != nil {
		return 0, "", nil
	}
	return response.StatusCode, response.Header.Get(clusterHeader), body
}
