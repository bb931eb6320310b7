package api

import (
	"net/http"
	"time"
)

// Some changes rest on what no version number captures, such as that a silent node is gone for
// good. A request for one may carry a deadline instead, which is by its issuer's clock alone.

// deadlineLifetime is short, since a client that gets no answer waits it out.
const deadlineLifetime = 10 * time.Second

func (a admin) issueDeadline(*http.Request) (int, any, error) {
	return http.StatusOK, map[string]any{
		"deadline": a.cluster.Deadline(deadlineLifetime), "seconds": deadlineLifetime.Seconds(),
	}, nil
}

// inTime refuses a request whose deadline has passed. Its body must have been read, since that too can be late.
func (a admin) inTime(serve Endpoint) Endpoint {
	return func(r *http.Request) (int, any, error) {
		if err := a.checkDeadline(r); err != nil {
			return 0, nil, err
		}
		return serve(r)
	}
}

// byDeadline is inTime for a handler that writes its own answer.
func (a admin) byDeadline(next http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if err := a.checkDeadline(r); err != nil {
			fail(w, r, problemOf(err))
			return
		}
		next(w, r)
	}
}

func (a admin) checkDeadline(r *http.Request) error {
	if query := r.URL.Query(); query.Has("deadline") {
		return a.cluster.CheckDeadline(r.Context(), query.Get("deadline"))
	}
	return nil
}
