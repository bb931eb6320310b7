package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/flotilla-db/flotilla/internal/auth"
	"github.com/flotilla-db/flotilla/internal/backup/store"
	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/format"
)

// keyDocument is what key-N holds.
type keyDocument struct {
	Format  int       `json:"format"`
	Key     []byte    `json:"key"`
	Started time.Time `json:"started"`
	Branch  uint16    `json:"branch,omitempty"`
}

// keyName is an archive's first. A higher number has the same key under another secret.
const keyName, keyLayout = "key-1", "key-%d"

const keyPurpose = "backup"

// outerKey is fixed for an insecure cluster, whose secret is nil.
func outerKey(secret *auth.Secret) key {
	if secret == nil {
		return key("an insecure cluster has no secret")
	}
	return secret.Key(keyPurpose)
}

// keys returns the names of the archive's keys, and the highest number among them.
func (a *Archive) keys(ctx context.Context) (names []string, last int, _ error) {
	items, err := a.store.List(ctx, "")
	for _, item := range items {
		var n int
		if fmt.Sscanf(item.Name, keyLayout, &n); item.Name == fmt.Sprintf(keyLayout, n) {
			names, last = append(names, item.Name), max(last, n)
		}
	}
	return names, last, err
}

func (a *Archive) readKey(ctx context.Context, secret *auth.Secret) (keyDocument, error) {
	doc, err := a.readKeyAt(ctx, keyName, secret)
	if !errors.Is(err, ErrKey) && !errors.Is(err, store.ErrRefused) { // as some stores answer for a missing object
		return doc, err
	}
	names, _, unlisted := a.keys(ctx)
	for _, name := range names {
		if doc, err = a.readKeyAt(ctx, name, secret); !errors.Is(err, ErrKey) {
			break
		}
	}
	return doc, cmp.Or(unlisted, err)
}

// readKeyAt also tries the other secret that a node accepts while they are changed.
func (a *Archive) readKeyAt(ctx context.Context, name string, secret *auth.Secret) (doc keyDocument, _ error) {
	err := (&Archive{store: a.store, key: outerKey(secret)}).getJSON(ctx, name, &doc)
	if errors.Is(err, errAltered) && secret != nil && secret.OtherKey(keyPurpose) != nil {
		err = (&Archive{store: a.store, key: secret.OtherKey(keyPurpose)}).getJSON(ctx, name, &doc)
	}
	switch {
	case errors.Is(err, store.ErrNotFound):
		return doc, fmt.Errorf("%w: %s is missing from %s", ErrKey, name, a.location)
	case errors.Is(err, ErrDamaged):
		return doc, fmt.Errorf("%w: it was written under another secret, or %s is damaged", ErrKey, a.location.Join(name))
	case err == nil && doc.Format > format.Archive:
		return doc, fmt.Errorf("%w: %s is %w", ErrKey, a.location, disk.ErrUnknownFormat)
	}
	return doc, err
}

// CheckKey fails unless the archive could be opened anew. Without its key, all else in it is useless.
func (a *Archive) CheckKey(ctx context.Context, secret *auth.Secret) error {
	_, err := a.readKey(ctx, secret)
	return err
}

// Rekey leaves the archive's key sealed under one secret alone. The old seals go only once the new one has
// been read back, so it may be interrupted and repeated.
func (a *Archive) Rekey(ctx context.Context, secret *auth.Secret) error {
	old, last, err := a.keys(ctx)
	if err != nil {
		return err
	}
	doc, err := a.readKey(ctx, secret)
	name := fmt.Sprintf(keyLayout, last+1)
	if err == nil {
		err = (&Archive{store: a.store, key: outerKey(secret)}).putJSON(ctx, name, doc)
	}
	if err == nil {
		_, err = a.readKeyAt(ctx, name, secret)
	}
	if err != nil {
		return err
	}
	return a.delete(ctx, old...)
}
