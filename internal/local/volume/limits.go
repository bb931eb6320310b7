// Package volume owns a model of a cloud's network disk: an ext4 file system on a block device
// whose every operation takes time, many at once, and whose reads and writes share one limit on
// operations and one on bytes. Its blocks are kept in memory, so that the machine's own disk plays
// no part, and its power can be cut.
//
//	ext4 → loop device → a file served through FUSE → the server process's memory
//
// The server is a second copy of the running program. It takes everything down when the process
// that made the volume closes it or dies. journal/decisions/reference-nodes.md has the reasons.
package volume

import (
	"math"
	"math/rand/v2"
	"time"
)

// Limits say how fast a volume is. A zero field is no limit.
type Limits struct {
	Operations int   `json:"operations_per_s"` // reads and writes together
	Bytes      int64 `json:"bytes_per_s"`      // likewise
	// The median time that a small operation takes while the volume is within its limits.
	ReadLatency  time.Duration `json:"read_latency_ns"`
	WriteLatency time.Duration `json:"write_latency_ns"`
}

// Counts are what a volume has done.
type Counts struct {
	Reads        int64 `json:"reads"`
	Writes       int64 `json:"writes"`
	ReadBytes    int64 `json:"read_bytes"`
	WrittenBytes int64 `json:"written_bytes"`
	ReadMillis   int64 `json:"read_ms"` // summed over operations, waiting included
	WriteMillis  int64 `json:"write_ms"`
	// The reads and writes, among those above, of the blocks of files that match Options.Log.
	LogOperations int64 `json:"log_operations"`
	LogBytes      int64 `json:"log_bytes"`
}

// Plus returns c with sign times other added.
func (c Counts) Plus(sign int64, other Counts) Counts {
	c.Reads += sign * other.Reads
	c.Writes += sign * other.Writes
	c.ReadBytes += sign * other.ReadBytes
	c.WrittenBytes += sign * other.WrittenBytes
	c.ReadMillis += sign * other.ReadMillis
	c.WriteMillis += sign * other.WriteMillis
	c.LogOperations += sign * other.LogOperations
	c.LogBytes += sign * other.LogBytes
	return c
}

// Options describe a volume.
type Options struct {
	Dir  string // where it is mounted; made for it, and removed with it
	Size int64
	// Dirty is how much the kernel lets be unwritten before it makes a writer wait; 0: its default.
	Dirty int64
	Log   string // a pattern, relative to Dir, of the files whose traffic is also counted apart
}

const (
	largestOperation = 256 << 10             // the kernel splits a larger request
	burst            = 20 * time.Millisecond // for how long unused allowance is kept
	spread           = 0.3                   // of the latency's logarithm: p99 is twice the median
	transferPerByte  = 2 * time.Nanosecond   // so the largest operation takes 0.5 ms longer
)

// A schedule admits operations in their order of arrival, as fast as the limits allow.
type schedule struct {
	Limits
	// Until when each allowance has been spent. They lie in the future while operations queue.
	operationsSpent, bytesSpent time.Time
}

// admit returns when an operation that arrives now starts, and how long it then takes.
func (s *schedule) admit(now time.Time, size int, write bool,
) (start time.Time, took time.Duration) {
	start = now
	spend := func(spent *time.Time, amount, perSecond float64) {
		if perSecond == 0 {
			return
		}
		if oldest := now.Add(-burst); spent.Before(oldest) {
			*spent = oldest
		}
		*spent = spent.Add(time.Duration(amount / perSecond * float64(time.Second)))
		if spent.After(start) {
			start = *spent
		}
	}
	spend(&s.operationsSpent, 1, float64(s.Operations))
	spend(&s.bytesSpent, float64(size), float64(s.Bytes))
	if took = s.ReadLatency; write {
		took = s.WriteLatency
	}
	if took == 0 {
		return start, 0
	}
	took = time.Duration(float64(took) * math.Exp(spread*rand.NormFloat64()))
	return start, took + time.Duration(size)*transferPerByte
}
