package backup

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/flotilla-db/flotilla/internal/auth"
	"github.com/flotilla-db/flotilla/internal/backup/store"
)

func TestOnlyTheNewSecretOpensAnArchiveAfterARekey(t *testing.T) {
	secret := func(text string) *auth.Secret {
		path := filepath.Join(t.TempDir(), "secret")
		must(t, os.WriteFile(path, []byte(text), 0o600))
		s, err := auth.LoadSecret(path)
		must(t, err)
		return s
	}
	bucket, err := store.Parse("file://" + t.TempDir())
	must(t, err)
	old := secret(random(32))
	first, err := Create(t.Context(), bucket, old)
	must(t, err)
	for range 2 {
		next := secret(random(32))
		must(t, first.Rekey(t.Context(), next.Accepting(old)))
		a, err := Find(t.Context(), bucket, next, "")
		if must(t, err); !bytes.Equal(a.key, first.key) {
			t.Error("it has another key")
		}
		if _, err := Find(t.Context(), bucket, old, ""); !errors.Is(err, ErrKey) {
			t.Errorf("with the old secret: %v", err)
		}
		old = next
	}
}
