package backup

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/backup/store/storetest"
)

func TestAListWithASlowStampIsNotTakenForAnEarlierTime(t *testing.T) {
	const asked = 1000
	type list struct{ stamped, stored int64 }
	for name, c := range map[string]struct {
		lists   [2]list
		doubted bool
	}{
		"right clocks":         {[2]list{{10, 10}, {999, 1001}}, false},
		"stamps that fall":     {[2]list{{998, 998}, {995, 1003}}, true},
		"an idle root":         {[2]list{{10, 10}, {900, 1020}}, true},
		"stored in time":       {[2]list{{950, 950}, {870, 990}}, false},
		"a copy of the bucket": {[2]list{{10, 5000}, {900, 5000}}, false},
	} {
		a := newCatalog(t)
		for i, l := range c.lists {
			o, err := a.PutDocument(t.Context(), Database{Group: 1}, Point{}, Point{Index: uint64(i), Time: l.stamped * second}, []byte("{}"))
			must(t, err)
			must(t, os.Chtimes(filepath.Join(a.location.Directory(), o.Key), time.Time{}, time.Unix(l.stored, 0)))
		}
		lists, err := a.Lists(t.Context(), time.Unix(asked, 0))
		if must(t, err); (lists[0].Doubted != nil) != c.doubted || (lists[0].Time == c.lists[0].stamped*second) != c.doubted {
			t.Errorf("%s: it takes %+v", name, lists[0])
		}
	}
}

func TestADeletionWithASlowStampIsNotPassedOver(t *testing.T) {
	for name, c := range map[string]struct {
		written, stored, asked int64 // seconds after the deletion's stamp
		listed, named          bool
	}{
		"right clocks":           {-60, 0, 1, true, false},
		"ended before its write": {6, 9, 7, false, true},
		"idle":                   {-60, 600, 500, true, true},
		"stored in time":         {6, 600, 700, true, false},
		"a list has dropped it":  {-60, 600, 500, false, false},
	} {
		a, db, ended := newCatalog(t), Database{"acme", 1}, time.Now().Unix()
		last := putLife(t, a, db, ended-100, ended+c.written)
		last.Time = ended * second
		must(t, a.PutEnd(t.Context(), Epitaph{Database: db, Ending: Deleted}, last))
		must(t, os.Chtimes(storetest.Files(t, a.location.Directory(), ".end")[0], time.Time{}, time.Unix(ended+c.stored, 0)))
		list := &List{To: 1}
		if c.listed {
			list.Databases = []Listed{{Database: db}}
		}
		census, err := a.Census(t.Context(), []*List{list}, time.Unix(ended+c.asked, 0), new(PackView))
		if must(t, err); len(census.Names) > 0 != c.named {
			t.Errorf("%s: the census has %v", name, census.Names)
		}
	}
}
