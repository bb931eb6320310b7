package api

import (
	"errors"
	"net/http"
	"time"

	"github.com/flotilla-db/flotilla/internal/api/admission"
	"github.com/flotilla-db/flotilla/internal/api/stateless"
	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/internal/database/stock"
	"github.com/flotilla-db/flotilla/internal/format"
	"github.com/flotilla-db/flotilla/internal/hrana"
)

// serveStateless answers a request of libSQL's older APIs, which give every failure as an HTTP error.
func (s *Server) serveStateless(w http.ResponseWriter, r *http.Request, name string, endpoint stateless.Endpoint) {
	if r.Method != http.MethodPost {
		failMethod(w, r, http.MethodPost)
		return
	}
	grant, p := s.controller.Authorize(name, tokenOf(r))
	switch {
	case p != nil:
	case !s.controller.HasCluster():
		p = admission.NotApplied.Because(admission.NoCluster)
	case !s.o.Cluster.Allows(format.Fourth): // an earlier leader would not know that the stream is new to its application
		p = admission.Refused.Because("this path needs `flotilla cluster upgrade` first; until then use v2/pipeline")
	}
	if p != nil {
		fail(w, r, ofUnseenRepeat(r, p))
		return
	}
	clientsTurn(w, r, name)
	call, hold, p := s.readStateless(w, r, grant, endpoint)
	defer hold.Release()
	if trust(r, p == nil); p != nil {
		fail(w, r, ofUnseenRepeat(r, p))
		return
	}
	x := &admission.Exchange{Grant: grant, Kind: database.PipelineV3, Key: keyOf(r), Body: call.Pipeline, Repeats: mayBeKeyedRepeat(r)}
	x.RequestID, x.Traced = r.Header.Get(admission.RequestIDHeader), r.Header.Get(admission.TraceHeader) != ""
	if c := connOf(r); c != nil {
		x.From = c.RemoteAddr()
	}
	if s.redirectToKey(w, r, x, false) {
		return
	}
	nodesTurn(r, name)
	defer x.Watch(r.Context())()
	response := s.controller.Do(x)
	if response.Pause > 0 {
		hold.Wasted()
	}
	defer response.Hold.Release()
	clientsTurn(w, r, name)
	for name, value := range response.Headers {
		w.Header()[name] = []string{value}
	}
	if response.Problem != nil {
		trust(r, false)
		fail(w, r, ofUnseenRepeat(r, response.Problem))
		return
	}
	answer, err := call.Answer(response.Whole())
	switch e, _ := errors.AsType[*hrana.Error](err); {
	case err == nil:
		respond(w, http.StatusOK, answer)
	case e != nil && e.NotUndone: // any 4xx would say that nothing was changed
		body := admission.Reason{Code: e.Code}.Because("%v", e).JSON()
		respond(w, http.StatusInternalServerError, append(body[:len(body)-1], `,"not_undone":true}`...))
	default:
		fail(w, r, problemOfCall(err))
	}
}

// readStateless returns a hold on the pipeline, which can be far larger than the request.
func (s *Server) readStateless(w http.ResponseWriter, r *http.Request, grant admission.Grant, endpoint stateless.Endpoint) (
	call stateless.Call, _ admission.Hold, _ *admission.Problem) {
	allowed := admission.TransferTime(int64(min(uint64(r.ContentLength), uint64(s.controller.MaxBody()))))
	_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(allowed))
	trust(r, r.ContentLength > admission.Small) // the leader is asked about the token before such a body is read
	body, hold, p := s.controller.ReadBody(grant, r.Body, r.ContentLength)
	if p != nil {
		return call, hold, p
	}
	if len(body) > endpoint.MaxBody {
		return call, hold, admission.TooLarge.Because("a request to this path can have at most %d bytes; split it, or use v2/pipeline", endpoint.MaxBody)
	}
	if endpoint.Growth > 1 {
		first := hold
		defer first.Release()
		if hold, p = s.controller.Reserve(grant, int64(len(body)*endpoint.Growth)); p != nil {
			return call, hold, p
		}
	}
	call, err := endpoint.Read(body)
	if _, wellFormed := errors.AsType[*hrana.Error](err); wellFormed {
		return call, hold, problemOfCall(err)
	} else if err != nil {
		return call, hold, admission.BadRequest.Because("the body is malformed: %.200v", err)
	}
	call.Pipeline = stock.Stateless.Sign(call.Pipeline)
	hold.Shrink(int64(len(call.Pipeline)))
	return call, hold, nil
}

func problemOfCall(err error) *admission.Problem {
	e, ok := errors.AsType[*hrana.Error](err)
	switch {
	case !ok:
		return admission.OutcomeUnknown.Because("the result cannot be read: %v", err)
	case e.Code == admission.OutcomeUnknown.Code:
		return admission.OutcomeUnknown.Because("%v", e)
	case e.Code == admission.NotApplied.Code:
		return admission.NotApplied.Because("%v", e)
	}
	return admission.Reason{Status: http.StatusBadRequest, Code: e.Code}.Because("%v", e)
}
