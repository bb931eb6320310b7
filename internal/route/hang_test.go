package route

import (
	"bytes"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/buffers"
	"github.com/flotilla-db/flotilla/internal/database"
)

func (n *node) ReadsHang() bool {
	n.w.mu.Lock()
	defer n.w.mu.Unlock()
	return n.unfit
}

func TestACallThatHangsAtTheNodeThatTookItEnds(t *testing.T) {
	for _, test := range []struct {
		call database.Call
		want database.Status
	}{{write, database.Unknown}, {keyed, database.OK}, {read, database.OK}} {
		simulate(t, func(w *world) {
			w.change(func() { w.nodes["a"].delay = 2 * time.Minute })
			began, o := time.Now(), w.submit("a", "db", test.call)
			w.change(func() { w.nodes["a"].unfit, w.groups[1].leader = true, "b" })
			o.is(test.want)
			if took := time.Since(began); took < unfitFor || took > unfitFor+2*freshFor {
				w.t.Errorf("%s ended after %v", test.call.Body, took)
			}
			// The late reply must not be taken for that of the call which has its memory now.
			w.change(func() { w.nodes["a"].delay, w.nodes["b"].delay = 0, 3*time.Minute })
			if r := w.submit("a", "db", database.Call{Body: []byte("next")}); string(r.is(database.OK).Body) != "next" {
				w.t.Error("the next call got its reply")
			}
		})
	}
}

func TestALongCallAtASoundNodeIsNotGivenUp(t *testing.T) {
	simulate(t, func(w *world) {
		w.change(func() { w.nodes["a"].delay, w.nodes["a"].unfit = 2*time.Minute, true })
		o := w.submit("a", "db", write)
		time.Sleep(unfitFor / 2)
		w.change(func() { w.nodes["a"].unfit = false })
		o.is(database.OK)
	})
}

func TestAnAttemptThatWasGivenUpKeepsItsBody(t *testing.T) {
	simulate(t, func(w *world) {
		var kept []byte
		w.change(func() {
			a := w.nodes["a"]
			a.delay, a.unfit = time.Hour, true
			a.script = func(c database.Call) database.Reply { kept = c.Body; return database.Reply{} }
		})
		sql := bytes.Repeat([]byte("write"), 100)
		body := buffers.Clone(sql)
		w.submit("a", "db", database.Call{Body: body}).is(database.Unknown)
		if buffers.Free(body); !bytes.Equal(kept, sql) {
			w.t.Errorf("it would go on with %.20q", kept)
		}
	})
}
