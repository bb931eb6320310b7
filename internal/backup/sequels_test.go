package backup

import (
	"testing"
	"time"
)

func TestOnlyALaterPackVoidsTheMarkOfAClusterThatLeftInConflict(t *testing.T) {
	a, ctx := newCatalog(t), t.Context()
	outdatedAfter := func(p Pack) bool {
		_, err := putPack(ctx, a.Archive, p.Key(), nil, nil)
		must(t, err)
		view, err := a.Packs(nil).View(ctx, time.Now())
		must(t, err)
		outdated, err := a.Outdated(ctx, view)
		must(t, err)
		return outdated
	}
	p := Pack{Node: "n", Run: "0000000a", Seq: 1, Time: time.Now().Add(time.Hour).UnixMicro()}
	outdatedAfter(p)
	if must(t, a.outdate(ctx, true)); !outdatedAfter(p) {
		t.Error("a pack that is only copied voids it")
	}
	if p.Seq, p.Time = 2, p.Time+1; outdatedAfter(p) {
		t.Error("a later pack does not")
	}
}
