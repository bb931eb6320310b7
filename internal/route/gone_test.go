package route

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/internal/format"
)

func TestALeaderLearnsThatAForwardedCallsClientHasGone(t *testing.T) {
	for _, version := range []format.Version{format.Fourth, format.Fifth} {
		simulate(t, func(w *world) {
			var arrived []database.Call
			w.change(func() {
				w.nodes["x"].allows = func(v format.Version) bool { return v <= version }
				w.nodes["a"].script = func(c database.Call) database.Reply {
					arrived = append(arrived, c)
					return database.Reply{}
				}
			})
			given, kept := read, read
			given.Gone, kept.Gone = new(atomic.Bool), new(atomic.Bool)
			first, second := w.strand(given), w.strand(kept)
			given.Gone.Store(true)
			time.Sleep(time.Second)
			w.change(func() {
				if arrived[0].IsGone() != (version == format.Fifth) || arrived[1].IsGone() {
					t.Errorf("at version %d, it takes them for gone: %v, %v", version, arrived[0].IsGone(), arrived[1].IsGone())
				}
			})
			first.is(database.OK) // only the leader can say that it was not applied
			second.is(database.OK)
		})
	}
}
