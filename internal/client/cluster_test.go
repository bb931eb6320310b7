package client

import (
	"fmt"
	"net/http"
	"path/filepath"
	"testing"

	"github.com/flotilla-db/flotilla/internal/auth"
)

// behindDeadlines returns a client with the secret, of a node whose deadlines pass at once.
func behindDeadlines(t *testing.T, handler http.HandlerFunc) *Client {
	c := serve(t, 0, func(w http.ResponseWriter, r *http.Request) {
		if w.Header().Set("Content-Type", "application/json"); r.URL.Path == "/v1/deadline" {
			fmt.Fprint(w, `{"deadline":"d"}`)
		} else {
			handler(w, r)
		}
	})
	file := filepath.Join(t.TempDir(), "secret")
	if err := auth.WriteSecret(file); err != nil {
		t.Fatal(err)
	}
	secret, err := auth.LoadSecret(file)
	if err != nil {
		t.Fatal(err)
	}
	c.secret = secret
	return c
}

func TestAStatusDoesWithoutAProofThatTheNodeCannotCheck(t *testing.T) {
	t.Parallel()
	c := behindDeadlines(t, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Query().Has("deadline") {
			answer(w, http.StatusConflict, "REFUSED")
		} else {
			fmt.Fprint(w, `{"databases":7}`)
		}
	})
	if o, err := c.Overview(t.Context()); err != nil || o.Databases != 7 {
		t.Errorf("%d databases, %v", o.Databases, err)
	}
}

func TestAStopWhoseAnswerIsCutShortMayHaveHappened(t *testing.T) {
	t.Parallel()
	c := behindDeadlines(t, func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "\n\n") })
	if _, err := c.Stop(t.Context()); !Uncertain(err) {
		t.Errorf("got %v", err)
	}
}
