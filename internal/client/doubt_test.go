package client

import (
	"strings"
	"testing"
)

// A repeated COMMIT may be refused for good, and then only ROLLBACK frees the stream.
func TestACommitInDoubtSaysSoAndNamesTheWayOut(t *testing.T) {
	s := &Stream{transaction: committing}
	if err := s.transaction.admit("SELECT"); !s.InDoubt() || err == nil || !strings.Contains(err.Error(), "ROLLBACK") {
		t.Errorf("in doubt: %v; %v", s.InDoubt(), err)
	}
}
