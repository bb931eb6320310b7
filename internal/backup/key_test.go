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
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	secret := func(text string) *auth.Secret {
		path := filepath.Join(t.TempDir(), "secret")
		must(os.WriteFile(path, []byte(text), 0o600))
		s, err := auth.LoadSecret(path)
		must(err)
		return s
	}
	bucket, err := store.Parse("file://" + t.TempDir())
	must(err)
	old := secret(random(32))
	first, err := Create(t.Context(), bucket, old)
	must(err)
	for range 2 {
		next := secret(random(32))
		must(first.Rekey(t.Context(), next.Accepting(old)))
		a, err := Find(t.Context(), bucket, next, "")
		if must(err); !bytes.Equal(a.key, first.key) {
			t.Error("it has another key")
		}
		if _, err := Find(t.Context(), bucket, old, ""); !errors.Is(err, ErrKey) {
			t.Errorf("with the old secret: %v", err)
		}
		old = next
	}
}
