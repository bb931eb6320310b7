package datadir

import (
	"strings"
	"testing"
)

func TestTheLastReleaseKeepsAnUnsavedCopy(t *testing.T) {
	const neverPurged = "its history may differ from its database's" // as 0.1.0 has it
	if !strings.HasPrefix(Unsaved, neverPurged) {
		t.Error("0.1.0 would purge it")
	}
	if IsForked(Unsaved) {
		t.Error("it passes for a copy of another history")
	}
}
