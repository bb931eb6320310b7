package backup

import (
	"bytes"
	"context"
	"errors"
	"io"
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

// A secretive store refuses to say that an object is missing.
type secretive struct{ store.Store }

func (s secretive) Get(ctx context.Context, key string, offset, length int64) (io.ReadCloser, error) {
	r, err := s.Store.Get(ctx, key, offset, length)
	if errors.Is(err, store.ErrNotFound) {
		err = store.ErrRefused
	}
	return r, err
}

func TestARekeyedArchiveOpensInAStoreThatRefusesMissingObjects(t *testing.T) {
	bucket, err := store.Parse("file://" + t.TempDir())
	must(t, err)
	a, err := Create(t.Context(), bucket, nil)
	must(t, err)
	a.store = secretive{a.store}
	must(t, a.Rekey(t.Context(), nil))
	must(t, a.CheckKey(t.Context(), nil))
}

func TestAnArchiveBeginsToBeatInAStoreThatRefusesMissingObjects(t *testing.T) {
	bucket, err := store.Parse("file://" + t.TempDir())
	must(t, err)
	a, err := Create(t.Context(), bucket, nil)
	must(t, err)
	a.store = secretive{a.store}
	for count := range int64(2) {
		last, err := a.Catalog().LastBeat(t.Context())
		if must(t, err); last.Count != count {
			t.Errorf("the last beat is %+v, want number %d", last, count)
		}
		must(t, a.Catalog().PutBeat(t.Context(), Beat{Count: count + 1}))
	}
}
