package client

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

// A repeated COMMIT may be refused for good, and then only ROLLBACK frees the stream.
func TestACommitInDoubtSaysSoAndNamesTheWayOut(t *testing.T) {
	s := &Stream{transaction: committing}
	if err := s.transaction.admit("SELECT"); !s.InDoubt() || err == nil || !strings.Contains(err.Error(), "ROLLBACK") {
		t.Errorf("in doubt: %v; %v", s.InDoubt(), err)
	}
}

func TestNothingJoinsATransactionWhoseCommitHasNotRun(t *testing.T) {
	var calls atomic.Int32
	s := serve(t, time.Minute, func(w http.ResponseWriter, _ *http.Request) {
		calls.Add(1)
		answer(w, http.StatusUnauthorized, "UNAUTHORIZED")
	}).Stream("acme")
	s.transaction = open
	for _, sql := range []string{"COMMIT", "BEGIN", "DELETE FROM t", "COMMIT"} {
		before := calls.Load()
		if _, err := s.Execute(t.Context(), sql); err == nil || (calls.Load() > before) != (sql == "COMMIT") || s.InDoubt() {
			t.Errorf("%s was sent %d times, and got %v", sql, calls.Load()-before, err)
		}
	}
}
