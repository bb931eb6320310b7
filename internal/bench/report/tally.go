package report

import (
	"fmt"
	"math"
	"strconv"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// Millis is a latency. It is infinite, and null in JSON, if it is that of a failed request.
type Millis float64

// Limit is the p99 under which a rate holds.
const Limit Millis = 150

var infinite = Millis(math.Inf(1))

// ToMillis converts a duration.
func ToMillis(d time.Duration) Millis { return Millis(d.Seconds() * 1e3) }

func (m Millis) String() string {
	switch {
	case m == infinite:
		return "inf"
	case m >= 100:
		return fmt.Sprintf("%.0f", float64(m))
	}
	return fmt.Sprintf("%.1f", float64(m))
}

func (m Millis) MarshalJSON() ([]byte, error) {
	if m == infinite {
		return []byte("null"), nil
	}
	return fmt.Appendf(nil, "%.3f", float64(m)), nil
}

func (m *Millis) UnmarshalJSON(b []byte) error {
	if string(b) == "null" {
		*m = infinite
		return nil
	}
	v, err := strconv.ParseFloat(string(b), 64)
	*m = Millis(v)
	return err
}

// A Histogram holds durations to 1%. The zero value is empty. In JSON it is a compressed
// HdrHistogram of microseconds.
type Histogram struct{ hdr *hdrhistogram.Histogram }

const longest = int64(2 * time.Minute / time.Microsecond)

func (h *Histogram) allocate() *hdrhistogram.Histogram {
	if h.hdr == nil {
		h.hdr = hdrhistogram.New(1, longest, 2)
	}
	return h.hdr
}

// Record adds one duration.
func (h *Histogram) Record(d time.Duration) {
	_ = h.allocate().RecordValue(min(max(d.Microseconds(), 0), longest)) // in range, so no error
}

// Add adds all of other's durations.
func (h *Histogram) Add(other Histogram) {
	if other.hdr != nil {
		h.allocate().Merge(other.hdr)
	}
}

// Quantile returns the duration that a share q of those recorded do not exceed.
func (h Histogram) Quantile(q float64) Millis {
	if h.hdr == nil {
		return 0
	}
	return Millis(h.hdr.ValueAtPercentile(100*q)) / 1e3
}

func (h Histogram) MarshalText() ([]byte, error) {
	return h.allocate().Encode(hdrhistogram.V2CompressedEncodingCookieBase)
}

func (h *Histogram) UnmarshalText(b []byte) (err error) {
	h.hdr, err = hdrhistogram.Decode(b)
	return err
}

// A Tally counts requests by outcome.
type Tally struct {
	Offered  int64     `json:"offered"`
	OK       int64     `json:"ok"`
	Refused  int64     `json:"refused,omitzero"`
	Unknown  int64     `json:"unknown,omitzero"`
	Dropped  int64     `json:"dropped,omitzero"`  // the generator had no connection for them
	Excluded int64     `json:"excluded,omitzero"` // sent to a silenced node, or for a database without a majority
	Latency  Histogram `json:"latency,omitzero"`  // of those that are OK
}

// Add adds other to t.
func (t *Tally) Add(other Tally) {
	t.Offered += other.Offered
	t.OK += other.OK
	t.Refused += other.Refused
	t.Unknown += other.Unknown
	t.Dropped += other.Dropped
	t.Excluded += other.Excluded
	t.Latency.Add(other.Latency)
}

// Quantile returns a latency of all offered requests. Any that is not OK is infinitely slow.
func (t Tally) Quantile(q float64) Millis {
	rank := math.Ceil(q * float64(t.Offered-t.Excluded))
	switch {
	case rank == 0:
		return 0
	case rank > float64(t.OK):
		return infinite
	}
	return t.Latency.Quantile(rank / float64(t.OK))
}

// InTime returns the percentage of the requests that were OK within the limit.
func (t Tally) InTime() float64 {
	var quick int64
	if t.Latency.hdr != nil {
		for _, bar := range t.Latency.hdr.Distribution() {
			if Millis(bar.To)/1e3 < Limit {
				quick += bar.Count
			}
		}
	}
	return ratio(100*float64(quick), float64(t.Offered-t.Excluded))
}

// Usage is what one or more nodes consumed over some time.
type Usage struct {
	// Counters, which add up.
	CPU       float64 `json:"cpu_seconds"`
	Syncs     float64 `json:"syncs"`
	LogSyncs  float64 `json:"log_syncs"`
	Entries   float64 `json:"log_entries"`
	Logged    float64 `json:"log_written_bytes"`
	DiskBytes float64 `json:"disk_bytes"`
	Elections float64 `json:"elections"`
	Handovers float64 `json:"handovers"`
	Copied    float64 `json:"copied_bytes"` // to replicas that were catching up
	// Gauges, of which the highest at any one node is kept.
	Memory        float64 `json:"memory_bytes"`
	OpenFiles     float64 `json:"open_files"`
	LogBytes      float64 `json:"log_bytes"`
	RecoveryBytes float64 `json:"recovery_bytes"`
}

// Add adds other's counters to u's, and raises u's gauges to other's.
func (u *Usage) Add(other Usage) {
	u.addCounters(other, 1)
	u.Memory = max(u.Memory, other.Memory)
	u.OpenFiles = max(u.OpenFiles, other.OpenFiles)
	u.LogBytes = max(u.LogBytes, other.LogBytes)
	u.RecoveryBytes = max(u.RecoveryBytes, other.RecoveryBytes)
}

// Since returns what one node consumed between two readings of its totals.
func (u Usage) Since(earlier Usage) Usage {
	if restarted := u.CPU < earlier.CPU || u.Syncs < earlier.Syncs; !restarted {
		u.addCounters(earlier, -1)
	}
	return u
}

func (u *Usage) addCounters(other Usage, sign float64) {
	u.CPU += sign * other.CPU
	u.Syncs += sign * other.Syncs
	u.LogSyncs += sign * other.LogSyncs
	u.Entries += sign * other.Entries
	u.Logged += sign * other.Logged
	u.DiskBytes += sign * other.DiskBytes
	u.Elections += sign * other.Elections
	u.Handovers += sign * other.Handovers
	u.Copied += sign * other.Copied
}

// A Second holds the requests that were due in one second of a phase, whenever they ended.
type Second struct {
	Writes    Tally     `json:"writes"`
	Reads     Tally     `json:"reads"`
	Beside    Beside    `json:"beside,omitzero"`
	Completed int64     `json:"completed"`         // of what the rate counts, in this second
	Refusals  Histogram `json:"refusals,omitzero"` // how long a refusal took
	Lateness  Histogram `json:"lateness,omitzero"` // how long after its time a request set out
	Usage     Usage     `json:"usage"`
	P50       Millis    `json:"p50_ms"` // of writes; like P99, filled in by Phase.Summarize
	P99       Millis    `json:"p99_ms"`
}

// Add adds other to s.
func (s *Second) Add(other Second) {
	s.Writes.Add(other.Writes)
	s.Reads.Add(other.Reads)
	s.Beside.Add(other.Beside)
	s.Completed += other.Completed
	s.Refusals.Add(other.Refusals)
	s.Lateness.Add(other.Lateness)
	s.Usage.Add(other.Usage)
}

// Total adds up seconds.
func Total(seconds []Second) (total Second) {
	for _, s := range seconds {
		total.Add(s)
	}
	return total
}

// Counted returns the requests that a phase's rate counts.
func (s Second) Counted(m Mix) Tally {
	if m.Load == Reads {
		return s.Reads
	}
	return s.Writes
}

// worst returns the p99 of writes or of reads, whichever is higher.
func (s Second) worst() Millis { return max(s.Writes.Quantile(0.99), s.Reads.Quantile(0.99)) }
