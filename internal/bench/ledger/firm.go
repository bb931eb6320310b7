package ledger

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
)

// An Outcome is what a client learned about one request.
type Outcome uint8

const (
	Unknown Outcome = iota // OUTCOME_UNKNOWN, a timeout or a broken connection
	OK                     // acknowledged
	Refused                // NOT_APPLIED
	Dropped                // never sent: the generator had no connection for it in time
	Wrong                  // an answer that this workload must never get; it fails the audit
)

// A Firm is one database, and the history of what it was asked in this run.
type Firm struct {
	Name   string
	Weight float64 // share of the whole load; zero for a quiet firm
	Seeded int     // postings that it holds before the run
	Reused bool    // it existed before the run, so postings of earlier runs may precede ours
	key    uint64

	mu       sync.Mutex
	clock    uint32      // ticks at every send and answer, so it orders them as real time does
	postings []attempt   // by sequence number
	reads    []reading   // only those that were answered
	inside   []inside    // the reads that postings made
	reports  []reporting // only those that were answered
	wrong    error       // the first wrong answer
}

type attempt struct {
	sent, answered uint32 // answered is never unless the outcome is OK
	outcome        Outcome
}

const never = math.MaxUint32

type reading struct {
	sent, answered   uint32
	account, balance int64
}

// inside is the balance of its debit account that a posting read before it wrote.
type inside struct {
	seq     uint32
	balance int64
}

// NewFirm returns a quiet firm whose database starts with about size bytes of postings.
func NewFirm(name string, size float64) *Firm {
	return &Firm{Name: name, Seeded: max(1, int(size/bytesPerPosting)), key: rand.Uint64()}
}

// BeginPosting makes the next posting. Call it before the posting is sent.
func (f *Firm) BeginPosting() Posting {
	f.mu.Lock()
	f.clock++
	seq := len(f.postings)
	f.postings = append(f.postings, attempt{sent: f.clock, answered: never})
	f.mu.Unlock()
	return newPosting(f.key, uint32(seq))
}

// EndPosting records a posting's outcome.
func (f *Firm) EndPosting(p Posting, o Outcome) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.postings[p.Seq].outcome = o
	if o == OK {
		f.clock++
		f.postings[p.Seq].answered = f.clock
	}
}

// BeginRead returns the moment to pass to EndRead. Call it before the read is sent.
func (f *Firm) BeginRead() uint32 {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.clock++
	return f.clock
}

// EndRead records the balance that a read returned.
func (f *Firm) EndRead(sent uint32, account, balance int64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.clock++
	f.reads = append(f.reads, reading{sent, f.clock, account, balance})
}

// EndReadIn records the balance of its debit account that a posting read in its transaction.
func (f *Firm) EndReadIn(p Posting, sent uint32, balance int64) {
	f.EndRead(sent, p.Debit, balance)
	f.mu.Lock()
	defer f.mu.Unlock()
	f.inside = append(f.inside, inside{p.Seq, balance})
}

// Complain records a wrong answer, which fails the audit.
func (f *Firm) Complain(err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.wrong == nil {
		f.wrong = err
	}
}

// A Shape says how many firms there are and how large.
type Shape struct {
	Databases int     `json:"databases"`
	Busy      int     `json:"busy"`
	Scale     float64 `json:"size_scale"` // 1: busy firms hold 5 to 200 MB
}

const (
	quietSize   = 10e3
	smallest    = 5e6
	Largest     = 200e6 // bytes in the largest firm at scale 1
	sizeSkew    = 0.93  // the Pareto exponent that makes the mean 20 MB
	sizeClasses = 16    // firms of one class start from the same file
	loadSkew    = 20    // the busiest firm's load over the least busy one's
)

// Firms returns part i of n of the firms, the largest and busiest first. Each generator takes
// one part, so it alone knows its firms' histories and can audit them by itself.
// If own lists ranks, those are the part's busy firms instead of the ones dealt to it. If any of
// them is a quiet firm's, it is dealt no quiet ones either.
func (s Shape) Firms(i, n int, own ...int) []*Firm {
	total := 0.0
	for rank := range s.Busy {
		total += s.load(rank)
	}
	var firms []*Firm
	ranks := slices.Sorted(slices.Values(own))
	ownsQuiet := len(ranks) > 0 && ranks[len(ranks)-1] >= s.Busy
	for round := 0; round*n < s.Databases && !ownsQuiet; round++ {
		rank := round*n + i
		if round%2 == 1 { // dealing back and forth evens out the parts' loads
			rank = round*n + n - 1 - i
		}
		if rank < s.Databases && (rank >= s.Busy || len(own) == 0) {
			ranks = append(ranks, rank)
		}
	}
	for _, rank := range ranks {
		name := fmt.Sprintf("firm-%06d", rank)
		if rank < s.Busy {
			f := NewFirm(name, s.size(rank))
			f.Weight = s.load(rank) / total
			firms = append(firms, f)
		} else {
			firms = append(firms, NewFirm(name, quietSize))
		}
	}
	return firms
}

// standing runs from 0 for the first busy firm to 1 for the last.
func (s Shape) standing(rank int) float64 { return float64(rank) / float64(max(1, s.Busy-1)) }

func (s Shape) load(rank int) float64 { return math.Pow(loadSkew, -s.standing(rank)) }

func (s Shape) size(rank int) float64 {
	const span = Largest / smallest
	tail := math.Pow(span, -sizeSkew)
	ratio := math.Pow(tail+s.standing(rank)*(1-tail), -1/sizeSkew)
	class := math.Round(math.Log(ratio) / math.Log(span) * (sizeClasses - 1))
	return s.Scale * smallest * math.Pow(span, class/(sizeClasses-1))
}

// Size returns about how many bytes the firm's database holds before the run.
func (f *Firm) Size() int64 { return int64(f.Seeded) * bytesPerPosting }
