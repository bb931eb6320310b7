package backup

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/backup/store"
)

func TestACensusLeavesNoDatabaseOutUnawares(t *testing.T) {
	ctx := t.Context()
	bucket, err := store.Parse("file://" + t.TempDir())
	must(t, err)
	a, err := Create(ctx, bucket, nil)
	must(t, err)
	deleted, rescued := Database{"deleted", 1}, Database{"rescued", 2}
	list, err := json.Marshal(List{To: 1, Databases: []Listed{{Database: deleted}, {Database: rescued}}})
	must(t, err)
	for second := range int64(2) {
		_, err = a.PutDocument(ctx, Database{Group: 3}, Point{}, Point{Time: (second + 1) * 1e6}, list)
		must(t, err)
	}
	must(t, errors.Join(a.PutEnd(ctx, Epitaph{Database: deleted}, Point{Index: 9, Time: 3e6}),
		a.PutEnd(ctx, Epitaph{Database: rescued}, Point{Time: 3e6})))
	must(t, a.sweepLists(ctx, LikelyHorizon(0)))
	lists, err := a.Lists(ctx, time.Time{})
	must(t, err)
	if dbs, err := a.Catalog().Census(ctx, lists, time.Time{}, new(PackView)); err != nil || !slices.Equal(dbs.Names, []string{"rescued"}) {
		t.Errorf("the census has %v: %v", dbs, err)
	}
	if _, err := a.Lists(ctx, time.Unix(1, 0)); !errors.Is(err, ErrNotRestorable) {
		t.Errorf("the lists of a time that has expired: %v", err)
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// The root was rescued, and a token revoked after that. Its old list must not stand in for the new one.
func TestAnEarlierRootDoesNotSayWhatIsRevoked(t *testing.T) {
	ctx := t.Context()
	bucket, err := store.Parse("file://" + t.TempDir())
	must(t, err)
	a, err := Create(ctx, bucket, nil)
	must(t, err)
	var last Object
	for group := range uint64(2) {
		last, err = a.PutDocument(ctx, Database{Group: group + 1}, Point{}, Point{Time: int64(group + 1)}, []byte(`{"parts":{"a":1}}`))
		must(t, err)
	}
	must(t, a.store.Delete(ctx, last.Key))
	must(t, a.store.Put(ctx, markerKey(last.Key), strings.NewReader("rot")))
	if lists, err := a.Lists(ctx, time.Time{}); len(lists) > 0 || !errors.Is(err, ErrDamaged) {
		t.Errorf("got %d lists, and %v", len(lists), err)
	}
}

func TestADeletionOutlastsTheLossOfItsMark(t *testing.T) {
	ctx := t.Context()
	bucket, err := store.Parse("file://" + t.TempDir())
	must(t, err)
	a, err := Create(ctx, bucket, nil)
	must(t, err)
	db := Database{"brief", 1}
	_, err = a.PutDocument(ctx, db, Point{}, Point{Time: 1}, []byte(`{"name":"brief"}`))
	must(t, errors.Join(err, a.PutEnd(ctx, Epitaph{Database: db}, Point{Index: 9, Time: 2})))
	marks, err := a.marks(ctx, deleted)
	must(t, errors.Join(err, a.store.Delete(ctx, marks[0].key)))
	if dbs, err := a.Catalog().Census(ctx, nil, time.Time{}, new(PackView)); err != nil || len(dbs.Names) > 0 {
		t.Errorf("the census has %v: %v", dbs, err)
	}
}

func TestALateUploadDoesNotUndoAnErasure(t *testing.T) {
	ctx := t.Context()
	bucket, err := store.Parse("file://" + t.TempDir())
	must(t, err)
	a, err := Create(ctx, bucket, nil)
	must(t, err)
	db := Database{"erased", 1}
	upload := func(at int64) {
		_, err := a.PutDocument(ctx, db, Point{}, Point{Time: at}, []byte(`{"name":"erased"}`))
		must(t, err)
	}
	upload(1)
	_, err = a.Catalog().MarkErased(ctx, db.Name, nil, new(PackView), func(context.Context, Database) (bool, error) { return true, nil })
	must(t, err)
	upload(2)
	lives, err := a.Catalog().Lives(ctx, db.Name, new(PackView))
	must(t, err)
	if _, err := a.Catalog().Choose(ctx, db.Name, lives, At{}); !errors.Is(err, ErrNoDatabase) {
		t.Errorf("got %v", err)
	}
}
