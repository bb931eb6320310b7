package resend

import (
	"context"
	"math/rand/v2"
	"strconv"
	"testing"
	"testing/synctest"

	"github.com/flotilla-db/flotilla/internal/disk"
)

func start(t *testing.T, fsys disk.FS) *Guard {
	g, err := New(fsys, nil, nil)
	if err != nil {
		t.Fatal(err)
	}
	return g
}

func TestANoteOutlastsAPowerLoss(t *testing.T) {
	for seed := range uint64(20) {
		fsys := disk.NewMem(rand.New(rand.NewPCG(seed, 1)))
		if _, err := start(t, fsys).Begin("acme", []byte("x"), nil); err != nil {
			t.Fatal(err)
		}
		fsys.PowerLoss()
		if _, err := start(t, fsys).Begin("acme", []byte("x"), nil); err != ErrRepeat {
			t.Errorf("seed %d: the repeat got %v", seed, err)
		}
	}
}

func TestALostWriteCostsOneRefusalThatIsHeard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := start(t, disk.NewMem(nil))
		begin := func(database, request string, reaches bool, want error) *Write {
			t.Helper()
			synctest.Wait()
			w, err := g.Begin(database, []byte(request), func(context.Context) bool { return reaches })
			if err != want {
				t.Errorf("got %v, want %v", err, want)
			}
			return w
		}
		begin("acme", "x", true, nil)
		begin("acme", "x", false, nil)
		begin("acme", "y", true, nil)
		begin("other", "x", true, nil)
		begin("acme", "x", true, ErrRepeat).End(false)
		begin("acme", "x", true, ErrRepeat).End(true)
		begin("acme", "x", true, nil)

		g.last.Process = "restarted"
		begin("acme", "y", true, ErrRepeat)

		for i := range maxNotes {
			begin("greedy", strconv.Itoa(i), false, nil)
		}
		begin("greedy", "z", true, ErrUnnoted)
		begin("acme", "z", true, nil)
	})
}
