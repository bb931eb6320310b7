package saver

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestACrashJustAfterABaseLeavesNoGapBeforeIt(t *testing.T) {
	for name, unsaved := range map[string]func(*world, *group){
		"only in the buffer": func(w *world, g *group) {
			w.write(g, 100)
			w.write(g, 100)
			w.freeLog(g)
		},
		"only in the log": func(w *world, g *group) {
			w.write(g, 100)
			w.write(g, 100)
			w.nodes[0].Saver.buffer.Take()
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w := newWorld(t, 0, 2, 1)
				g := w.groups[0]
				holdBases := func(hold bool) {
					w.mu.Lock()
					defer w.mu.Unlock()
					w.stuck = hold
				}
				holdBases(true)
				for range 15 {
					w.write(g, 100_000)
					time.Sleep(packEvery)
				}
				must(t, w.nodes[0].Flush(t.Context()))
				unsaved(w, g)
				synctest.Wait()
				holdBases(false)
				for began := time.Now(); len(w.objects(".base")) < 2; synctest.Wait() {
					if time.Sleep(100 * time.Millisecond); time.Since(began) > time.Minute {
						t.Fatal(w.state())
					}
				}
				w.crash(0)
				time.Sleep(time.Minute)
				if missing := w.audit(g); missing > 0 {
					t.Errorf("%d states cannot be restored", missing)
				}
				w.want(OK)
			})
		})
	}
}
