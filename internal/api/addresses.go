package api

import (
	"encoding/json"
	"maps"
	"net"
	"net/http"
	"slices"

	"github.com/flotilla-db/flotilla/internal/api/admission"
)

// serveAddresses tells the holder of a token for a database, or for its feed, where the nodes are, so that a client
// which was given one address outlives that node.
func (s *Server) serveAddresses(w http.ResponseWriter, r *http.Request, name string) {
	if r.Method != http.MethodGet {
		failMethod(w, r, http.MethodGet)
		return
	}
	grant, p := s.controller.AuthorizeLook(name, tokenOf(r))
	if p == nil {
		p = s.controller.Vouch(grant)
	}
	if trust(r, p == nil); p != nil {
		fail(w, r, p)
		return
	}
	cells, err := s.o.Cluster.Cells()
	if err != nil {
		fail(w, r, admission.NotApplied.Because("%v", err))
		return
	}
	var addresses []string
	for _, cell := range cells {
		addresses = slices.AppendSeq(addresses, maps.Values(cell.Nodes))
	}
	slices.Sort(addresses)
	body, _ := json.Marshal(map[string][]string{"nodes": addresses}) // it has only strings
	s.nameCluster(w)
	// A client that finds its own port there has no proxy between itself and this node, whatever name it knows that by.
	if _, port, err := net.SplitHostPort(r.RemoteAddr); err == nil {
		w.Header().Set("Flotilla-Peer-Port", port)
	}
	respond(w, http.StatusOK, body)
}

func (s *Server) nameCluster(w http.ResponseWriter) {
	if name := s.cluster.String(); name != "" {
		w.Header().Set(admission.ClusterHeader, name)
	}
}

// identify ties the answer to its request, and reports whether that is meant for this cluster. If not, it has refused it.
func (s *Server) identify(w http.ResponseWriter, r *http.Request) bool {
	meant := r.Header.Get(admission.ClusterHeader)
	if echo := r.Header.Get(admission.EchoHeader); echo != "" {
		if w.Header().Set(admission.EchoHeader, echo); meant == "" {
			s.nameCluster(w)
		}
	}
	p := s.cluster.Check([]byte(meant))
	if p != nil {
		fail(w, r, p)
	}
	return p == nil
}
