package restore

import (
	"testing"

	"github.com/flotilla-db/flotilla/internal/backup"
)

func TestARescueBelievesOnlyItsOwnDatabasesDeletion(t *testing.T) {
	life := func(group, origin uint64, ending backup.Ending) *backup.Life {
		h := &backup.History{Database: backup.Database{Group: group}, Finals: make([]backup.Object, 1)}
		l := &backup.Life{History: h, Described: true, Ending: ending}
		l.Settings.Origin.Group = origin
		return l
	}
	for about, c := range map[string]struct {
		lives   []*backup.Life
		deleted bool
	}{
		"deleted":                        {[]*backup.Life{life(2, 0, backup.Deleted)}, true},
		"an earlier one was deleted":     {[]*backup.Life{life(1, 0, backup.Deleted), life(2, 0, "")}, false},
		"rescued, and never saved again": {[]*backup.Life{life(2, 0, backup.Rescued)}, false},
		"rescued, and then deleted":      {[]*backup.Life{life(2, 0, backup.Rescued), life(3, 2, backup.Deleted)}, true},
		"its name has passed on":         {[]*backup.Life{life(2, 0, ""), life(3, 0, "")}, true},
	} {
		if got := savedOf(2, c.lives, nil).Deleted; got != c.deleted {
			t.Errorf("%s: it is taken for deleted: %v", about, got)
		}
	}
}
