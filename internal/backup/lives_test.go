package backup

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/backup/store"
	"github.com/flotilla-db/flotilla/internal/commit"
	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/multiraft/membership"
	"github.com/flotilla-db/flotilla/internal/pages"
)

const second = int64(1e6)

func newCatalog(t *testing.T) Catalog {
	bucket, err := store.Parse("file://" + t.TempDir())
	must(t, err)
	a, err := Create(t.Context(), bucket, nil)
	must(t, err)
	return a.Catalog()
}

type emptyFile struct{ strings.Reader }

func (*emptyFile) Version() pages.Version { return pages.Version{} }

// putLife saves a database whose serial is its group. It is empty at index 1 and the first of some seconds, and has a change
// at each of the others.
func putLife(t *testing.T, a Catalog, db Database, seconds ...int64) (last Point) {
	at := commit.Position{Index: 1, Time: seconds[0] * second}
	settings, _ := json.Marshal(Settings{db.Name, EncodeSettings(membership.Settings{Serial: db.Group})})
	_, err := a.PutDocument(t.Context(), db, Point{Time: at.Time}, a.Point(at), settings)
	must(t, err)
	_, err = a.PutBase(t.Context(), db, Point{}, a.Point(at), new(emptyFile))
	must(t, err)
	head := pages.NewPool(disk.NewMem(nil), pages.Options{}).Store("d", "db", pages.Position{}).Head()
	run := commit.NewRun(db.Group, db.Name, at)
	for i, stamp := range seconds[1:] {
		head.WriteAt([]byte{byte(i + 1)}, 0)
		c := commit.Change{Delta: bytes.Clone(head.Seal())}
		c.Index, c.Changed, c.Time = run.To.Index+1, run.To.Index+1, stamp*second
		c.File, err = pages.VersionAfter(c.Delta, nil)
		must(t, err)
		run.Add(c)
	}
	_, err = a.PutLog(t.Context(), a.Point(at), run)
	must(t, err)
	return a.Point(run.To)
}

func choose(t *testing.T, a Catalog, at At) (*Life, error) {
	lives, err := a.Lives(t.Context(), "acme", new(PackView))
	must(t, err)
	return a.Choose(t.Context(), "acme", lives, at)
}

func TestNoClockOrdersNamesakes(t *testing.T) {
	a, earlier, later := newCatalog(t), Database{"acme", 1}, Database{"acme", 2}
	must(t, a.PutEnd(t.Context(), Epitaph{Database: earlier, Ending: Deleted}, putLife(t, a, earlier, 200, 210)))
	must(t, a.PutEnd(t.Context(), Epitaph{Database: later, Ending: Deleted}, putLife(t, a, later, 100, 110)))
	if l, err := choose(t, a, At{}); err != nil || l.Database != later {
		t.Errorf("the latest state is of %+v: %v", l, err)
	}
	if ends, err := a.Ends(t.Context()); err != nil || len(ends) != 1 || ends[0].Database != later {
		t.Errorf("the last to end is %+v: %v", ends, err)
	}
	if l, err := choose(t, a, At{Time: time.Unix(205, 0)}); !errors.Is(err, ErrNotRestorable) {
		t.Errorf("a time that both claim leads to %+v: %v", l, err)
	}
}

func TestANamesakeIsRefusedWithItsBookmarkOfThatTime(t *testing.T) {
	a, earlier, later := newCatalog(t), Database{"acme", 1}, Database{"acme", 2}
	must(t, a.PutEnd(t.Context(), Epitaph{Database: earlier, Ending: Deleted}, putLife(t, a, earlier, 100, 110, 120)))
	putLife(t, a, later, 200, 210)
	at := At{Time: time.Unix(115, 0)}
	if _, err := choose(t, a, at); !strings.HasSuffix(fmt.Sprint(err), "give --at "+Bookmark{Group: 1, Index: 2}.String()) {
		t.Errorf("got %v", err)
	}
	must(t, a.PutRevival(t.Context(), later, earlier.Group))
	if l, err := choose(t, a, at); err != nil || l.Database != earlier {
		t.Errorf("through an undelete it leads to %+v: %v", l, err)
	}
}

func TestATimeThatAWrongClockLeavesInDoubtIsRefused(t *testing.T) {
	const refused = 0
	for _, c := range []struct {
		about  string
		stamps []int64
		at     int64
		index  uint64
	}{
		{"right clocks", []int64{100, 110, 120, 130}, 125, 3},
		{"a change of leader", []int64{100, 110, 121, 120, 130}, 115, 2},
		{"one fast write", []int64{100, 3700, 120, 130}, 125, refused},
		{"one fast write, and the next after the time", []int64{100, 3700, 130}, 125, refused},
		{"one fast write, and none since", []int64{100, time.Now().Unix() + 3600}, 125, refused},
		{"before a fast write", []int64{100, 110, 120, 3700, 140}, 115, 2},
		{"long after one", []int64{100, 3700, 120, 3800, 3900}, 3850, 4},
		{"one slow write", []int64{100, 110, 50, 130}, 115, refused},
		{"long after one", []int64{100, 110, 50, 130, 140}, 135, 4},
	} {
		a, db := newCatalog(t), Database{"acme", 1}
		putLife(t, a, db, c.stamps...)
		f, _ := disk.NewMem(nil).Open("file", disk.Create)
		got, err := a.Packs(nil).Restore(t.Context(), db, At{Time: time.Unix(c.at, 0)}, time.Time{}, f)
		gap, _ := errors.AsType[*Gap](err)
		if c.index == refused && (gap == nil || gap.Before == nil || gap.After == nil) ||
			c.index != refused && (err != nil || got.Index != c.index) {
			t.Errorf("%s: index %d, want %d: %v", c.about, got.Index, c.index, err)
		}
	}
}

func TestADamagedMarkHidesNoDeletion(t *testing.T) {
	a, db := newCatalog(t), Database{"acme", 1}
	must(t, a.PutEnd(t.Context(), Epitaph{Database: db, Ending: Deleted}, putLife(t, a, db, 100, 110)))
	marks, err := a.marks(t.Context(), deleted)
	must(t, errors.Join(err, a.store.Put(t.Context(), marks[0].key, strings.NewReader("rot"))))
	if ends, err := a.Ends(t.Context()); err != nil || len(ends) != 1 || ends[0].Database != db {
		t.Errorf("the ends are %+v: %v", ends, err)
	}
	must(t, a.sweepEnded(t.Context(), LikelyHorizon(0), func(context.Context, Database) (bool, error) { return true, nil }))
	if _, err := choose(t, a, At{}); !errors.Is(err, ErrNoDatabase) {
		t.Errorf("it has not expired: %v", err)
	}
}

func TestChangesThatComeAfterTheirDatabaseHasExpiredGoToo(t *testing.T) {
	a := newCatalog(t)
	putLife(t, a, Database{"acme", 1}, 100, 110)
	putLife(t, a, Database{"unlisted", 2}, 100, 110)
	l, err := choose(t, a, At{})
	must(t, err)
	must(t, a.deleteObjects(t.Context(), append(l.Bases, l.Documents...)))
	must(t, a.SweepRest(t.Context(), -time.Minute, nil))
	if c, err := a.Census(t.Context(), nil, time.Time{}, new(PackView)); err != nil || c.Nameless > 0 || len(c.Names) != 1 {
		t.Errorf("the census has %+v: %v", c, err)
	}
}
