package client

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

// inTransaction returns a stream that has written, and the count of the COMMITs that its node has got since.
func inTransaction(t *testing.T, commit func(http.ResponseWriter)) (*Stream, *atomic.Int32) {
	commits := new(atomic.Int32)
	s := serve(t, time.Minute, func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		switch call := string(body); {
		case strings.Contains(call, "COMMIT"):
			commits.Add(1)
			commit(w)
		case strings.Contains(call, "never"):
			t.Errorf("it has sent %s", call)
		default:
			w.Header().Set("Content-Type", "application/json")
			fmt.Fprint(w, `{"baton":"b","results":[{"response":{"result":{"cols":[]}}},{"response":{"is_autocommit":false}}]}`)
		}
	}).Stream("acme")
	for _, sql := range []string{"BEGIN", "DELETE FROM t"} {
		if _, err := s.Execute(t.Context(), sql); err != nil {
			t.Fatal(err)
		}
	}
	return s, commits
}

// A repeated COMMIT may be refused for good, and then only ROLLBACK frees the stream.
func TestACommitInDoubtSaysSoAndNamesTheWayOut(t *testing.T) {
	var lost atomic.Bool
	s, commits := inTransaction(t, func(w http.ResponseWriter) {
		if !lost.Swap(true) {
			panic(http.ErrAbortHandler)
		}
		answer(w, http.StatusUnauthorized, "UNAUTHORIZED")
	})
	for _, sent := range []int32{2, 3} {
		if _, err := s.Execute(t.Context(), "COMMIT"); !Uncertain(err) || commits.Load() != sent {
			t.Errorf("after %d attempts: %v", commits.Load(), err)
		}
		if _, err := s.Execute(t.Context(), "SELECT never"); !s.InDoubt() || err == nil || !strings.Contains(err.Error(), "ROLLBACK") {
			t.Errorf("in doubt: %v; %v", s.InDoubt(), err)
		}
	}
}

func TestNothingJoinsATransactionWhoseCommitHasNotRun(t *testing.T) {
	s, commits := inTransaction(t, func(w http.ResponseWriter) { answer(w, http.StatusUnauthorized, "UNAUTHORIZED") })
	for _, sql := range []string{"COMMIT", "BEGIN /* never */", "DELETE FROM never", "COMMIT"} {
		if _, err := s.Execute(t.Context(), sql); err == nil || commits.Load() != 1 || s.InDoubt() {
			t.Errorf("after %d COMMITs, %s got %v", commits.Load(), sql, err)
		}
	}
}
