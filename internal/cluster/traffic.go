package cluster

import (
	"math"
	"math/bits"
	"sync/atomic"
	"time"

	"github.com/flotilla-db/flotilla/internal/machine"
	"github.com/flotilla-db/flotilla/internal/multiraft"
)

// rates are a node's figures over the last second or two, for operators.
type rates struct {
	Requests, P99         float64 // a second; milliseconds
	CPU                   float64
	Syncs, EntriesPerSync float64
}

// traffic turns counters into rates.
type traffic struct {
	// latencies counts requests by microseconds, in eight buckets to each doubling.
	latencies [64 * 8]atomic.Uint32
	latest    atomic.Pointer[rates]

	// As of the last sample; they belong to the keeper.
	at    time.Time
	cpu   time.Duration
	stats multiraft.Stats
}

// Observe counts one SQL request from a client. It takes no lock.
func (c *Cluster) Observe(latency time.Duration) {
	micros := uint64(max(latency.Microseconds(), 8))
	shift := bits.Len64(micros) - 4
	c.traffic.latencies[8*shift+int(micros>>shift&7)].Add(1)
}

// bucketEnd returns the milliseconds at which a bucket of latencies ends.
func bucketEnd(i int) float64 { return math.Ldexp(float64(9+i%8), i/8) / 1000 }

func (t *traffic) rates() rates {
	if r := t.latest.Load(); r != nil {
		return *r
	}
	return rates{}
}

// sample ends a window, unless it is too short to mean much.
func (t *traffic) sample(now time.Time, stats multiraft.Stats) {
	seconds := now.Sub(t.at).Seconds()
	if seconds < 1 {
		return
	}
	cpu := machine.CPUTime()
	syncs := float64(stats.LogSyncs - t.stats.LogSyncs)
	r := &rates{
		CPU:            (cpu - t.cpu).Seconds() / seconds,
		Syncs:          syncs / seconds,
		EntriesPerSync: float64(stats.LogEntries-t.stats.LogEntries) / max(syncs, 1),
	}
	requests, p99 := t.drain()
	r.Requests, r.P99 = float64(requests)/seconds, p99
	t.at, t.cpu, t.stats = now, cpu, stats
	t.latest.Store(r)
}

func (t *traffic) drain() (requests int, p99 float64) {
	var counts [len(t.latencies)]int
	for i := range counts {
		counts[i] = int(t.latencies[i].Swap(0))
		requests += counts[i]
	}
	for i, slower := len(counts)-1, 0; i >= 0; i-- {
		if slower += counts[i]; slower > requests/100 {
			return requests, bucketEnd(i)
		}
	}
	return 0, 0
}
