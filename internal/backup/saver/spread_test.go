package saver

import (
	"testing"
	"testing/synctest"
	"time"
)

// busyWorld has one node with a large spool.
func busyWorld(t *testing.T) (*world, *node) {
	w := newWorld(t, 0, 1, 1)
	n := w.nodes[0]
	must(t, n.Flush(t.Context()))
	time.Sleep(2 * packEvery)
	synctest.Wait()
	n.update(func() { n.o.SpoolLimit = 1 << 30 })
	return w, n
}

// writeBusily adds 2 MB a second.
func (w *world) writeBusily(length time.Duration, each func()) {
	for began := time.Now(); time.Since(began) < length; time.Sleep(48 * time.Millisecond) {
		w.write(w.groups[0], 100_000)
		each()
	}
}

func TestAWeeklyBaseGoesSlowlyUnlessSomethingWaits(t *testing.T) {
	const size = 40 << 20
	for name, c := range map[string]struct {
		meanwhile func(*database)
		slow      bool
	}{
		"nothing":             {func(*database) {}, true},
		"its settings":        {func(d *database) { d.documented = nil }, false},
		"the end of the week": {func(d *database) { d.baseAt = d.baseAt.Add(-day) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w, n := busyWorld(t)
				w.writeAt(w.groups[0], []byte{1}, size)
				time.Sleep(2 * packEvery)
				n.update(func() { n.databases[1].baseAt = time.Now().Add(time.Hour - oldestChange) })
				time.Sleep(time.Second)
				n.update(func() { c.meanwhile(n.databases[1]) })
				time.Sleep(packEvery + time.Second)
				if slow := len(w.objects(".base")) == 1; slow != c.slow {
					t.Errorf("slow is %v", slow)
				}
				if time.Sleep(time.Minute); len(w.objects(".base")) != 2 {
					t.Error("it has not ended")
				}
				w.want(OK)
			})
		})
	}
}

func TestWhatElseHurriesABaseOrARegrouping(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 0, 1, 2)
		n := w.nodes[0]
		time.Sleep(2 * packEvery)
		synctest.Wait()
		if n.baseHurries(n.databases[1]) {
			t.Error("a base hurries for nothing")
		}
		w.set(func() { w.stuck = true })
		n.update(func() { n.databases[2].base = noBase })
		if n.scan(); !n.baseHurries(n.databases[1]) {
			t.Error("a database that has no base waits for another's routine one")
		}
		w.set(func() { w.stuck = false })
	})
	for taken, want := range map[int64]bool{60: false, 70: true} {
		s := &Saver{regrouping: regroupState{atLeisure: true}, spoolLimit: 100, spooled: amount{onDisk: taken}}
		if s.regroupingHurries() != want {
			t.Errorf("with %d%% of the spool taken, a regrouping hurries: %v", taken, !want)
		}
	}
}

func TestARegroupingGoesSlowlyUnlessSomethingWaits(t *testing.T) {
	took := func(limit int64, meanwhile func(*node)) (length time.Duration) {
		synctest.Test(t, func(t *testing.T) {
			w, n := busyWorld(t)
			w.set(func() { w.stuck = true })
			n.update(func() { n.o.SpoolLimit = limit })
			var began time.Time
			w.writeBusily(time.Duration(limit>>20)*400*time.Millisecond, func() {
				n.Saver.mu.Lock()
				runs, taken := n.chores[regrouping].runsFor(), n.spooled.onDisk
				n.Saver.mu.Unlock()
				if runs > 0 && began.IsZero() {
					began = time.Now()
					meanwhile(n)
				} else if runs == 0 && !began.IsZero() && length == 0 {
					length = time.Since(began)
				}
				if taken > limit/4*3 {
					t.Fatalf("the spool has %d MiB", taken>>20)
				}
			})
		})
		return length
	}
	if took(100<<20, func(*node) {}) == 0 {
		t.Error("in a spool of ten packs it has not ended")
	}
	const limit = 200 << 20 // twenty packs, so that none by itself makes it hurry
	if slow, hurried := took(limit, func(*node) {}), took(limit, (*node).Tidy); hurried == 0 || slow < hurried*4/3 {
		t.Errorf("it took %v, and %v after an erasure", slow, hurried)
	}
}
