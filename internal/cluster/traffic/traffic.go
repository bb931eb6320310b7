// Package traffic owns the rates that a node shows its operators. Counting a request takes no lock
// and no memory; in return a latency may read up to an eighth too high.
package traffic

import (
	"math"
	"math/bits"
	"sync"
	"sync/atomic"
	"time"

	"github.com/flotilla-db/flotilla/internal/machine"
	"github.com/flotilla-db/flotilla/internal/multiraft"
)

// Rates are a node's figures over the last second or two, for operators.
type Rates struct {
	Requests, P99         float64 // a second; milliseconds
	CPU, CPUShare         float64 // in cores; of all that the node may use
	Syncs, EntriesPerSync float64
}

var cpus = sync.OnceValue(machine.CPUs)

// Meter turns counters into rates. The zero value is ready.
type Meter struct {
	// CPUTime, if set, stands in for the process's.
	CPUTime func() time.Duration

	// latencies counts requests by microseconds, in eight buckets to each doubling.
	latencies [64 * 8]atomic.Uint32
	latest    atomic.Pointer[Rates]

	// As of the last sample.
	at    time.Time
	cpu   time.Duration
	stats multiraft.Stats
}

// Observe counts one SQL request from a client. It takes no lock.
func (m *Meter) Observe(latency time.Duration) {
	micros := uint64(max(latency.Microseconds(), 8))
	shift := bits.Len64(micros) - 4
	m.latencies[8*shift+int(micros>>shift&7)].Add(1)
}

// bucketEnd returns the milliseconds at which a bucket of latencies ends.
func bucketEnd(i int) float64 { return math.Ldexp(float64(9+i%8), i/8) / 1000 }

// Rates returns those of the last window.
func (m *Meter) Rates() Rates {
	if r := m.latest.Load(); r != nil {
		return *r
	}
	return Rates{}
}

// Sample ends a window, unless it is too short to mean much. Only one goroutine may call it.
func (m *Meter) Sample(now time.Time, stats multiraft.Stats) {
	seconds := now.Sub(m.at).Seconds()
	if seconds < 1 {
		return
	}
	cpu := machine.CPUTime()
	if m.CPUTime != nil {
		cpu = m.CPUTime()
	}
	syncs := float64(stats.LogSyncs - m.stats.LogSyncs)
	r := &Rates{
		CPU:            (cpu - m.cpu).Seconds() / seconds,
		Syncs:          syncs / seconds,
		EntriesPerSync: float64(stats.LogEntries-m.stats.LogEntries) / max(syncs, 1),
	}
	r.CPUShare = r.CPU / cpus()
	requests, p99 := m.drain()
	r.Requests, r.P99 = float64(requests)/seconds, p99
	m.at, m.cpu, m.stats = now, cpu, stats
	m.latest.Store(r)
}

func (m *Meter) drain() (requests int, p99 float64) {
	var counts [len(m.latencies)]int
	for i := range counts {
		counts[i] = int(m.latencies[i].Swap(0))
		requests += counts[i]
	}
	for i, slower := len(counts)-1, 0; i >= 0; i-- {
		if slower += counts[i]; slower > requests/100 {
			return requests, bucketEnd(i)
		}
	}
	return 0, 0
}
