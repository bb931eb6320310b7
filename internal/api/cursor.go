package api

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"strconv"

	"github.com/flotilla-db/flotilla/internal/api/admission"
	"github.com/flotilla-db/flotilla/internal/cluster/rpc"
	"github.com/flotilla-db/flotilla/internal/hrana"
)

const callSpooled rpc.Download[string] = "spooled-rows"

// Spool has the rows of this node's cursors that were too many for their responses.
type Spool struct {
	Open func(id string) (io.ReadCloser, int64, error)
	// Mates returns the nodes through which one that is out of reach may be asked.
	Mates func() []string
}

// serveSpool lets the other nodes fetch those.
func (s *Server) serveSpool() {
	if s.o.Peers != nil && s.o.Spool.Open != nil {
		callSpooled.Handle(s.o.Peers, func(_ context.Context, id string) (io.ReadCloser, int64, error) {
			file, size, err := s.o.Spool.Open(id)
			// The other node reads it once its client has had all rows before, and hangs up on a client that pauses.
			const largestCursor = 8 << 30
			return rpc.Patient{ReadCloser: file, For: admission.TransferTime(largestCursor)}, size, err
		})
	}
}

func (s *Server) fetchSpooled(ctx context.Context, rows hrana.Spooled) (file io.ReadCloser, err error) {
	switch {
	case rows.Node == s.o.Node:
		file, _, err = s.o.Spool.Open(rows.ID)
	case s.o.Cluster.HTTPAddress(rows.Node) == "": // a response may come from a file, and so name any address
		err = errors.New("the rows are at no node of this cluster")
	default:
		file, _, err = callSpooled.CallAround(ctx, s.o.Peers, rows.Node, s.o.Spool.Mates(), rows.ID)
	}
	return file, err
}

// streamCursor sends a response that has spooled rows, for as long as the client keeps reading. Only its last line goes
// through last, which takes any write for the end of the response.
func (s *Server) streamCursor(w, last http.ResponseWriter, r *http.Request, grant admission.Grant, body []byte) {
	entries := s.controller.ReadEntries(r.Context(), grant, body).While(s.controller.Standing(grant, nil))
	defer entries.Close()
	w.Header()["Content-Type"] = contentTypeJSON
	// HTTP/1.0, in which nginx asks by default, has no chunks. Without a length any end would be taken for that of the
	// rows, since some clients do not miss the end of a step.
	if !r.ProtoAtLeast(1, 1) {
		w.Header().Set("Content-Length", strconv.FormatInt(hrana.ExpandedSize(body), 10))
	}
	out := bufio.NewWriterSize(&transfer{w: w}, 64<<10)
	line := entries.Next()
	for ; !entries.Done(); line = entries.Next() {
		for piece := range slices.Chunk(line, out.Size()) { // each has its own time
			if _, err := out.Write(piece); err != nil {
				return
			}
		}
	}
	if out.Flush() == nil {
		_, _ = (&transfer{w: last}).Write(line)
	}
}
