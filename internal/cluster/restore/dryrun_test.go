package restore

import (
	"testing"

	"github.com/flotilla-db/flotilla/internal/backup"
	"github.com/flotilla-db/flotilla/internal/multiraft/membership"
)

func TestADryRunCountsWhatARescueKeptOrSaysThatItCannot(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		origin membership.Origin
		want   Loss
	}{
		"a rescue of what was saved":     {membership.Origin{Group: 1, Index: 7}, Loss{Batches: 2}},
		"a rescue of more":               {membership.Origin{Group: 1, Index: 57}, Loss{Batches: 52}},
		"a rescue of an unknown state":   {membership.Origin{Group: 1}, Loss{Batches: 2, Uncounted: true}},
		"a rescue of an unsaved rescue":  {membership.Origin{Group: 9, Index: 3}, Loss{Batches: 2, Uncounted: true}},
		"another database with the name": {membership.Origin{}, Loss{Batches: 2, Uncounted: true}},
	} {
		saved := &backup.Life{History: &backup.History{
			Database: backup.Database{Group: 1}, Bases: []backup.Object{{To: backup.Point{Index: 7, Changed: 7}}},
		}}
		lives := withPresent([]*backup.Life{saved}, 2, membership.Settings{Origin: c.origin})
		if got := lossInEarlierLives(lives, backup.Bookmark{Group: 1, Index: 5}); got != c.want {
			t.Errorf("%s: %+v, want %+v", name, got, c.want)
		}
	}
}

func TestTheDryRunOfAnOlderNodeIsNotTakenForComplete(t *testing.T) {
	t.Parallel()
	if got := (Rewound{Commits: 3}).Foreseen(); got != (Loss{Batches: 3, Uncounted: true}) {
		t.Errorf("an older node's is %+v", got)
	}
	if got := (Rewound{Loss: &Loss{}}).Foreseen(); got != (Loss{}) {
		t.Errorf("one of no writes is %+v", got)
	}
}
