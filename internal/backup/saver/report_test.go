package saver

import (
	"io"
	"testing"

	"github.com/flotilla-db/flotilla/internal/backup/store"
)

func TestAStoreThatHasFallenSilentNoLongerRefuses(t *testing.T) {
	for keyErr, want := range map[error]State{io.EOF: Behind, store.ErrRefused: Failing} {
		s, r := New(Options{}), new(Report)
		s.chores[uploading].end(store.ErrRefused)
		s.chores[readingKey].end(keyErr)
		s.chores[readingKey].end(keyErr)
		if s.reportChores(r); len(r.Problems) != 2 || r.Problems[1].State != want {
			t.Errorf("with %q for the key, the problems are %v", keyErr, r.Problems)
		}
	}
}
