package load

import (
	"math"
	"math/rand/v2"
	"runtime"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/flotilla-db/flotilla/internal/bench/ledger"
	"github.com/flotilla-db/flotilla/internal/machine/poll"
)

const writesPerRead = 10

// A Flow is calls of one kind on some firms. Firm i gets Rate × Shares[i] of them a second.
type Flow struct {
	Kind   Kind
	Firms  []*ledger.Firm
	Shares []float64
	Rate   float64
	Timed  Timer // for reports
	// Punctual spends a waking of a thread on each call, so as to send it on time. Go's timers are up to a millisecond late.
	Punctual bool
}

// OneFirm returns a flow that all goes to one firm.
func OneFirm(kind Kind, firm *ledger.Firm, rate float64) Flow {
	return Flow{Kind: kind, Firms: []*ledger.Firm{firm}, Shares: []float64{1}, Rate: rate}
}

// A Stream is an open-loop load on some firms, with the record of how it was answered.
type Stream struct {
	*Recorder
	target Target

	rate   atomic.Uint64 // bits of a float64: the main flow's
	end    atomic.Int64  // nothing is due at or after this offset from the start
	pacers sync.WaitGroup
}

// Offer starts a stream at start. If the main flow is of postings, it comes with a tenth as many
// reads. The flows beside it are tallied apart. Half of all batches carry idempotency keys.
func Offer(t Target, start time.Time, main Flow, beside ...Flow) *Stream {
	s := &Stream{target: t, Recorder: newRecorder(start, main.Kind)}
	s.SetRate(main.Rate)
	s.end.Store(math.MaxInt64)
	// Pacers write to sockets themselves. Their Poisson processes add up to a Poisson process.
	pacers := (runtime.GOMAXPROCS(0) + 1) / 2
	rate := func() float64 { return math.Float64frombits(s.rate.Load()) / float64(pacers) }
	for range pacers {
		s.pacers.Go(func() { s.pace(main, rate, false) })
	}
	for _, f := range beside {
		s.pacers.Go(func() { s.pace(f, func() float64 { return f.Rate }, true) })
	}
	return s
}

// SetRate changes the main flow's rate from now on.
func (s *Stream) SetRate(rate float64) { s.rate.Store(math.Float64bits(rate)) }

// Stop ends the load at the next whole second, and waits for every call to end.
// It returns the length of the load in seconds.
func (s *Stream) Stop() int {
	seconds := max(0, int(time.Since(s.start)/time.Second)+1)
	s.end.Store(int64(seconds) * int64(time.Second))
	s.pacers.Wait()
	s.inFlight.Wait()
	return seconds
}

func sleeper(punctual bool) (sleepUntil func(time.Time), release func()) {
	if punctual {
		if w, err := poll.NewWaiter(); err == nil { // or else the report shows the lateness
			return func(due time.Time) {
				for time.Now().Before(due) {
					w.Wait(due)
				}
			}, w.Close
		}
	}
	return func(due time.Time) { time.Sleep(time.Until(due)) }, func() {}
}

func (s *Stream) pace(f Flow, rate func() float64, beside bool) {
	// Arrivals have no memory, so a long wait may be cut short and drawn anew at the new rate.
	const patience = 100 * time.Millisecond
	done, total, cumulative := s.ended, 0.0, []float64(nil)
	for _, share := range f.Shares {
		total += share
		cumulative = append(cumulative, total)
	}
	reads := 0.0 // for each of the flow's own calls
	if f.Kind.Posts() && !beside {
		reads = 1.0 / writesPerRead
	}
	sleepUntil, release := sleeper(f.Punctual)
	defer release()
	for offset := time.Duration(0); ; {
		wait := rand.ExpFloat64() / (rate() * total * (1 + reads))
		offset += time.Duration(min(wait, patience.Seconds()) * float64(time.Second))
		due := s.start.Add(offset)
		sleepUntil(due)
		if offset >= time.Duration(s.end.Load()) {
			return
		}
		if wait >= patience.Seconds() {
			continue
		}
		firm := f.Firms[sort.SearchFloat64s(cumulative, rand.Float64()*total)]
		c := &Call{Kind: f.Kind, Firm: firm, Due: due, beside: beside, done: done}
		if rand.Float64()*(1+reads) < reads {
			c.Kind = Read
		}
		switch c.Kind {
		case Batch:
			c.Keyed = rand.IntN(2) == 0
		case Read:
			c.Account = ledger.RandomAccount()
		case Report, DeferredReport:
			c.Report, c.Timed = ledger.RandomReport(), f.Timed
		}
		s.offered(c)
		c.start(s.target)
	}
}
