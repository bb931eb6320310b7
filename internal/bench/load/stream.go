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
)

const writesPerRead = 10

// A Stream is an open-loop load on some firms, with the record of how it was answered.
type Stream struct {
	*Recorder
	target     Target
	firms      []*ledger.Firm
	cumulative []float64 // running sum of the firms' shares of the rate

	rate   atomic.Uint64 // bits of a float64: writes per second at a total share of 1
	end    atomic.Int64  // nothing is due at or after this offset from the start
	pacers sync.WaitGroup
}

// Offer starts a stream at start. Firm i gets rate × shares[i] writes a second, half of them
// with idempotency keys, and a tenth as many reads.
func Offer(t Target, firms []*ledger.Firm, shares []float64, rate float64, start time.Time,
) *Stream {
	s := &Stream{target: t, firms: firms}
	s.Recorder = &Recorder{start: start, firms: map[*ledger.Firm]stall{}}
	total := 0.0
	for _, share := range shares {
		total += share
		s.cumulative = append(s.cumulative, total)
	}
	s.SetRate(rate)
	s.end.Store(math.MaxInt64)
	// Pacers write to sockets themselves. Their Poisson processes add up to a Poisson process.
	pacers := (runtime.GOMAXPROCS(0) + 1) / 2
	for range pacers {
		s.pacers.Go(func() { s.pace(total, float64(pacers)) })
	}
	return s
}

// SetRate changes the rate from now on.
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

func (s *Stream) pace(total, pacers float64) {
	// Arrivals have no memory, so a long wait may be cut short and drawn anew at the new rate.
	const patience = 100 * time.Millisecond
	done := s.ended
	for offset := time.Duration(0); ; {
		writes := math.Float64frombits(s.rate.Load()) * total / pacers
		wait := rand.ExpFloat64() / (writes + writes/writesPerRead)
		offset += time.Duration(min(wait, patience.Seconds()) * float64(time.Second))
		due := s.start.Add(offset)
		time.Sleep(time.Until(due))
		if offset >= time.Duration(s.end.Load()) {
			return
		}
		if wait >= patience.Seconds() {
			continue
		}
		firm := s.firms[sort.SearchFloat64s(s.cumulative, rand.Float64()*total)]
		c := &Call{Firm: firm, Due: due, done: done}
		if rand.IntN(writesPerRead+1) == 0 {
			c.Account = ledger.RandomAccount()
		} else {
			c.Keyed = rand.IntN(2) == 0
		}
		s.offered(c)
		c.start(s.target)
	}
}
