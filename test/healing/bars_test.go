package healing

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"regexp"
	"slices"
	"sync"
	"testing"
	"time"
)

const (
	// quick bounds a refusal, the p99 beside a flood, and that of a load which is otherwise far quicker.
	quick = 150 * time.Millisecond
	// The usual load is watched for so long before a trouble, and again once it must be normal. step is the grain of what is reported.
	watched, step = 10 * time.Second, 5 * time.Second
)

// A verdict holds what was seen of one trouble against the bars.
type verdict struct {
	*testing.T
	usual        []*stream
	began, ended time.Time // the trouble
	normalAfter  time.Duration
	refusals     []time.Duration // meanwhile, in order
}

var peakMemory = regexp.MustCompile(`VmHWM:.*`)

// observe causes a trouble, and logs how the calls fared.
func observe(t *testing.T, tr *trial, usual []*stream, normalAfter time.Duration, cause func()) *verdict {
	v := &verdict{T: t, usual: usual, normalAfter: normalAfter}
	stopScraping := scrape(t, tr)
	time.Sleep(watched)
	tr.takeRefusals()
	attempts := tr.attempts.Load()
	v.began = time.Now()
	cause()
	v.ended, attempts = time.Now(), tr.attempts.Load()-attempts
	for name, times := range tr.takeRefusals() {
		slices.Sort(times)
		t.Logf("meanwhile: %d refusals of %s (p50 %v, p99 %v)", len(times), name, percentile(times, 50), percentile(times, 99))
		v.refusals = append(v.refusals, times...)
	}
	slices.Sort(v.refusals)
	time.Sleep(normalAfter + watched + time.Second)
	stopScraping()
	t.Logf("meanwhile: %.0f attempts a second, and %d refusals for overload (p50 %v, p99 %v)", float64(attempts)/v.ended.Sub(v.began).Seconds(),
		len(v.refusals), percentile(v.refusals, 50), percentile(v.refusals, 99))
	for _, n := range tr.Nodes {
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", n.PID())) // the harness reports one that has died
		t.Logf("%s: %s", n, bytes.Join(bytes.Fields(peakMemory.Find(status)), []byte(" ")))
	}
	for _, s := range tr.streams {
		calls := s.record()
		for from := v.began.Add(-watched); from.Before(v.ended.Add(normalAfter + watched - step/2)); from = from.Add(step) {
			if w := windowOf(calls, from, from.Add(step)); w.begun > 0 {
				t.Logf("%s from %3.0f s: %v", s.name, from.Sub(v.began).Seconds(), w)
			}
		}
	}
	return v
}

// scrape requires that each node which is ready answers /metrics within a second.
func scrape(t *testing.T, tr *trial) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var scrapers sync.WaitGroup
	slowest := make([]time.Duration, len(tr.Nodes))
	for i, n := range tr.Nodes {
		scrapers.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(time.Second) {
				began := time.Now()
				if err := n.Admin(http.MethodGet, "/metrics", nil, nil); err == nil || n.Running() {
					slowest[i] = max(slowest[i], time.Since(began))
				}
			}
		})
	}
	return func() {
		cancel()
		scrapers.Wait()
		bar(t, slices.Max(slowest) < time.Second, "/metrics answers within %v", slices.Max(slowest).Round(time.Millisecond))
	}
}

func bar(t *testing.T, isMet bool, format string, args ...any) {
	t.Helper()
	if isMet {
		t.Logf("met: "+format, args...)
	} else {
		t.Errorf("MISSED: "+format, args...)
	}
}

// hasItsShare reports whether 80% of what holds was served within some time.
func (s *stream) hasItsShare(from, to time.Time) (has bool, text string) {
	w := windowOf(s.record(), from, to)
	share := float64(w.served) / w.seconds / s.holds
	return share >= 0.8, fmt.Sprintf("%s: %.0f%% of what holds is served, of %.0f%% offered", s.name, 100*share, 100*float64(w.begun)/w.seconds/s.holds)
}

func eachHasItsShare(streams []*stream, from, to time.Time) (err error) {
	for _, s := range streams {
		if has, text := s.hasItsShare(from, to); !has {
			err = errors.Join(err, errors.New(text))
		}
	}
	return err
}

func (v *verdict) ofBurst() {
	for _, s := range v.usual {
		has, text := s.hasItsShare(v.began, v.ended)
		bar(v.T, has, "%s", text)
	}
	bar(v.T, percentile(v.refusals, 99) < quick, "99%% of the refusals take %v", percentile(v.refusals, 99))
	v.isNormalAgain()
}

func (v *verdict) ofOutage() {
	v.isNormalAgain()
	for _, s := range v.usual {
		var cleared time.Duration
		for _, r := range s.record() {
			if r.began.Before(v.ended) && r.ended.IsZero() {
				cleared = max(cleared, time.Since(v.ended))
			} else if r.began.Before(v.ended) {
				cleared = max(cleared, r.ended.Sub(v.ended))
			}
		}
		bar(v.T, cleared < v.normalAfter, "%s: the backlog lasts %v", s.name, cleared.Round(100*time.Millisecond))
	}
}

func (v *verdict) ofFlood() {
	w := windowOf(v.usual[0].record(), v.began, v.ended)
	bar(v.T, w.isWithin(quick), "the others: %v", w)
}

// isNormalAgain requires that 99% of the new calls succeed, within twice their earlier p99 if that is not quick.
func (v *verdict) isNormalAgain() {
	for _, s := range v.usual {
		calls, end := s.record(), v.ended.Add(v.normalAfter+watched)
		earlier := slices.DeleteFunc(slices.Clone(calls), func(r record) bool { return r.ended.After(v.began) }) // those have met the trouble
		normal := max(quick, 2*percentile(windowOf(earlier, v.began.Add(-watched), v.began).times, 99))
		var since time.Duration
		for since < v.normalAfter && !windowOf(calls, v.ended.Add(since), end).isWithin(normal) {
			since += time.Second
		}
		w := windowOf(calls, v.ended.Add(since), end)
		bar(v.T, w.isWithin(normal), "%s: normal is %v, and from %v after the trouble: %v", s.name, normal, since, w)
	}
}
