package api

import (
	"encoding/json"
	"io"
	"net/http"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster/shutdown"
)

const (
	stopRoute = "POST /v1/cluster/stop"
	// stopPulse is how often the caller of a stop is sent a blank line, so that no proxy takes it for dead.
	stopPulse = time.Second
)

// stopCluster answers once all nodes have stopped, which is long after this server has. So it takes the
// connection away from the server, and ends the answer by closing that.
func (s *Server) stopCluster(w http.ResponseWriter, r *http.Request) {
	plan, err := s.o.Shutdown.Prepare(r.Context())
	if err != nil {
		fail(w, r, problemOf(err))
		return
	}
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Transfer-Encoding", "identity")
	w.WriteHeader(http.StatusOK)
	conn, _, err := http.NewResponseController(w).Hijack()
	if err != nil {
		panic(http.ErrAbortHandler)
	}
	outcomes, sent := make(chan []shutdown.Outcome, 1), make(chan struct{})
	go func() {
		defer close(sent)
		defer conn.Close()
		for { // a caller that has gone changes nothing
			select {
			case all := <-outcomes:
				_ = conn.SetWriteDeadline(time.Now().Add(headerTimeout))
				_ = json.NewEncoder(conn).Encode(map[string]any{"nodes": all})
				return
			case <-time.After(stopPulse):
				_ = conn.SetWriteDeadline(time.Now().Add(headerTimeout))
				_, _ = io.WriteString(conn, "\n")
			}
		}
	}()
	plan.Start(func(all []shutdown.Outcome) {
		outcomes <- all
		<-sent
	})
}
