package api

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"slices"

	"github.com/flotilla-db/flotilla/internal/api/admission"
)

// serveAddresses tells the holder of a database's token where the nodes are, so that a client
// which was given one address outlives that node.
func (s *Server) serveAddresses(w http.ResponseWriter, r *http.Request, name string) {
	if r.Method != http.MethodGet {
		failMethod(w, r, http.MethodGet)
		return
	}
	grant, p := s.controller.Authorize(name, admission.Bearer(r.Header.Get("Authorization")))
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
	respond(w, http.StatusOK, body)
}

// nameCluster lets a client check, before it sends a token or a write to an advertised address, that this leads to the
// same cluster from where it stands.
func (s *Server) nameCluster(w http.ResponseWriter) {
	if id := s.o.Cluster.Issuer(); id != "" {
		w.Header().Set("Flotilla-Cluster", fmt.Sprintf("%.8x", sha256.Sum256([]byte(id))))
	}
}
