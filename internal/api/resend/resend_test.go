package resend

import (
	"context"
	"strconv"
	"testing"
	"testing/synctest"
)

func TestALostWriteCostsOneRefusalThatIsHeard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := New(nil, nil)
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
