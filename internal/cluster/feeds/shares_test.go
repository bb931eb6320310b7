package feeds

import (
	"context"
	"fmt"
	"testing"

	"github.com/flotilla-db/flotilla/internal/auth"
)

func TestSlowReadersTakeOnlyTheirShare(t *testing.T) {
	const large = 15 << 20
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	var s shares
	var frees []func()
	takes := func(token auth.Digest, name string) bool {
		free, err := s.take(auth.WithStanding(ended, auth.Identity{Digest: token}, nil), name, large)
		if err == nil {
			frees = append(frees, free)
		}
		return err == nil
	}
	if !takes(1, "bolt") || !takes(3, "bolt") || takes(2, "bolt") {
		t.Error("a database's share is not two large entries")
	}
	for i := range 10 {
		takes(1, fmt.Sprint("bolt", i))
	}
	if !takes(2, "acme") {
		t.Error("one token has left no room")
	}
	for _, free := range frees {
		free()
	}
	if len(s.held) > 0 {
		t.Errorf("it still holds %v", s.held)
	}
}
