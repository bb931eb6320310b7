package healing

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"
)

// A rate holds if 99% of each load's calls succeed within promptly, when it is offered for probeTime.
const probeTime, promptly = 6 * time.Second, 2 * time.Second

// calibrate sets what holds of each stream, beside the others.
func calibrate(t *testing.T, streams []*stream) {
	given := strings.FieldsFunc(*holds, func(r rune) bool { return r == ',' })
	if len(given) > 0 && len(given) != len(streams) {
		t.Fatalf("-holds needs %d rates", len(streams))
	}
	for i, s := range streams {
		s.measure(time.Duration(size{0, 1}.get()) * time.Second) // which opens connections and databases
		if len(given) > 0 {
			var err error
			s.holds, err = strconv.ParseFloat(given[i], 64)
			must(t, err)
		} else {
			s.holds = s.measure(time.Duration(size{500, 3000}.get())*time.Millisecond) / float64(len(streams))
		}
		if s.holds == 0 {
			t.Fatalf("no %s hold", s.name)
		}
	}
	if *full && len(given) == 0 {
		search(t, streams)
	}
	for _, s := range streams {
		t.Logf("%.1f %s a second hold", s.holds, s.name)
	}
}

// measure returns how many calls a second succeed, if each caller waits for its last.
func (s *stream) measure(length time.Duration) float64 {
	began, before := time.Now(), len(s.record())
	var callers sync.WaitGroup
	for range s.callers {
		callers.Go(func() {
			for first := true; first || time.Since(began) < length; first = false {
				s.begin(rand.N(len(s.dbs)), time.Now())()
			}
		})
	}
	callers.Wait()
	served := slices.DeleteFunc(s.record()[before:], func(r record) bool { return !r.succeeded() })
	return float64(len(served)) / time.Since(began).Seconds()
}

// search scales all rates to the highest that holds, within a factor. Fixed callers only give a first guess: a longer queue
// makes some loads cheaper, and loads cost more together than apart.
func search(t *testing.T, streams []*stream) {
	const factor, mostProbes = 1.5, 10
	scale := func(by float64) {
		for _, s := range streams {
			s.holds *= by
		}
	}
	rises := probe(t, streams)
	for range mostProbes {
		if rises {
			if scale(factor); !probe(t, streams) {
				scale(1 / factor)
				return
			}
		} else if scale(1 / factor); probe(t, streams) {
			return
		}
	}
	t.Fatal("the search for what holds has not ended")
}

// probe reports whether the streams' rates hold together. It returns once all its calls have ended.
func probe(t *testing.T, streams []*stream) (held bool) {
	began := time.Now()
	var stops []func()
	for _, s := range streams {
		stops = append(stops, s.offer(s.holds, len(s.dbs)))
	}
	time.Sleep(probeTime)
	for _, stop := range stops {
		stop()
	}
	ended, held := time.Now(), true
	for _, s := range streams {
		for s.underWay.Load() > 0 { // which the client's timeout bounds
			time.Sleep(50 * time.Millisecond)
		}
		w := windowOf(s.record(), began, ended)
		t.Logf("trying %s: %v", s.name, w)
		held = held && w.isWithin(promptly)
	}
	return held
}
