package route

import (
	"errors"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/test/knownbug"
)

func TestACallThatHangsAtTheNodeThatTookItEnds(t *testing.T) {
	var broken error
	simulate(t, func(w *world) {
		w.change(func() { w.nodes["a"].delay = 2 * time.Minute })
		o := w.submit("a", "db", write)
		w.change(func() { w.nodes["a"].unfit = true })
		select {
		case <-o.replies:
		case <-time.After(time.Minute):
			broken = errors.New("it has no answer after a minute")
			<-o.replies
		}
	})
	knownbug.Expect(t, "call-to-a-node-whose-reads-hang-is-never-answered", broken)
}
