package resend

import (
	"context"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster/rpc"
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
		begin := func(database, request string, reaches Delivery, want error) *Write {
			t.Helper()
			synctest.Wait()
			w, err := g.Begin(database, []byte(request), func(context.Context) Delivery { return reaches })
			if err != want {
				t.Errorf("got %v, want %v", err, want)
			}
			return w
		}
		begin("acme", "x", Reaches, nil)
		begin("acme", "x", Lost, nil)
		begin("acme", "y", Reaches, nil)
		begin("other", "x", Reaches, nil)
		begin("acme", "x", Reaches, ErrRepeat).End(false)
		begin("acme", "x", Reaches, ErrRepeat).End(true)
		begin("acme", "x", Reaches, nil)

		g.last.Process = "restarted"
		begin("acme", "y", Reaches, ErrRepeat)

		for i := range maxNotes {
			begin("greedy", strconv.Itoa(i), Lost, nil)
		}
		begin("greedy", "z", Reaches, ErrUnnoted)
		begin("acme", "z", Reaches, nil)
	})
}

func TestANoteLastsADay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := start(t, disk.NewMem(nil))
		for _, want := range []error{nil, ErrRepeat, nil} {
			w, err := g.Begin("acme", []byte("x"), nil)
			if err != want {
				t.Errorf("got %v, want %v", err, want)
			}
			w.End(false)
			time.Sleep(24*time.Hour - time.Second)
		}
	})
}

func TestANoteFollowsItsDatabaseToAnotherCell(t *testing.T) {
	var present Layout
	join := func() (*Guard, Layout) {
		mux := http.NewServeMux()
		server := httptest.NewServer(mux)
		t.Cleanup(server.Close)
		name := server.Listener.Addr().String()
		peers := &rpc.Peers{Self: name, Client: server.Client(), Mux: mux, Down: func(string) bool { return false }}
		g, err := New(disk.NewMem(nil), peers, func() Layout { return present })
		if err != nil {
			t.Fatal(err)
		}
		return g, func(string) []string { return []string{name} }
	}
	from, before := join()
	to, after := join()
	present = before
	w, err := from.Begin("acme", []byte("x"), nil)
	if err != nil {
		t.Fatal(err)
	}
	w.End(false)
	handed := from.handOver(before, nil)

	present, to.earlier = after, []Layout{before}
	if _, err := to.Begin("acme", []byte("x"), nil); err != ErrRepeat {
		t.Errorf("just after the move, the repeat got %v", err)
	}
	from.handOver(after, handed)
	to.earlier = nil
	if _, err := to.Begin("acme", []byte("x"), nil); err != ErrRepeat {
		t.Errorf("long after the move, the repeat got %v", err)
	}
}
