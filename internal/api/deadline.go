package api

import (
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster"
)

// Some changes rest on what no version number captures, such as that a silent node is gone for
// good. A request for one may carry a deadline instead, which is by the nodes' clocks alone.

// deadlineLifetime is short, since a client that gets no answer waits it out.
const deadlineLifetime = 10 * time.Second

func issueDeadline(*http.Request) (int, any, error) {
	return http.StatusOK, map[string]any{
		"deadline": strconv.FormatInt(time.Now().Add(deadlineLifetime).UnixMilli(), 10),
		"seconds":  deadlineLifetime.Seconds(),
	}, nil
}

// checkDeadline is to be called once the body has been read, since that too can be late.
func checkDeadline(r *http.Request) error {
	query := r.URL.Query()
	if !query.Has("deadline") {
		return nil
	}
	deadline, err := strconv.ParseInt(query.Get("deadline"), 10, 64)
	if err != nil {
		return fmt.Errorf("%w deadline: take one from /v1/deadline", cluster.ErrInvalid)
	}
	if late := time.Since(time.UnixMilli(deadline)); late >= 0 {
		return fmt.Errorf("%w: the request arrived %s after its deadline; send it again, and to "+
			"one node directly if their clocks differ", cluster.ErrRefused, late.Round(time.Millisecond))
	}
	return nil
}
