// Package budget owns a node's share of its disk. Every read and write is charged to it, and only
// work in the background waits for it, so the log and the clients' reads go first.
//
// A node cannot see its volume's limits, and a volume gives no sign until they are passed. Some then
// stop altogether for a tenth of a second. So the pace starts a little below that of a cloud's
// default volume. It falls when the disk stalls, and rises above that only while work that is urgent
// has to wait for it, or work beside which no client uses the disk, as on a node that is being refilled.
package budget

import (
	"sync"
	"time"
)

const (
	// The starting pace. A cloud's default volume does 3,000 operations and 125 MiB a second, and counts
	// largestOperation as one.
	operationsPerSecond, bytesPerSecond = 2600, 110 << 20
	largestOperation                    = 256 << 10

	// The pace stays between these multiples of that.
	minScale, maxScale = 1.0 / 16, 64
	// It is multiplied by faster for each quickStep that work has waited. A slice of work that takes
	// stallTime multiplies it by slower, at most once in holdTime. For waryTime after that, it rises only
	// for each slowStep.
	faster, slower                = 1.1, 0.7
	quickStep, slowStep           = 20 * time.Millisecond, time.Second
	stallTime, holdTime, waryTime = 30 * time.Millisecond, 500 * time.Millisecond, 5 * time.Second

	// With slightPatience or less, it may pass the starting pace by that slower rule.
	slightPatience = 0.1

	// burst is for how long allowance that was not used is kept.
	burst = 10 * time.Millisecond
	// maxDebt bounds, at the starting pace, how long a slice waits for what others have spent. So the
	// background has about a tenth of the disk whatever they do.
	// Urgent work waits no longer at any pace. On a slow disk the log and the clients' reads alone spend
	// all of the lowest, and would leave nothing for the checkpoints that they need.
	maxDebt = 25 * time.Millisecond

	// So many slices are with the disk at once, and a write to the log waits behind no more.
	patientSlices, urgentSlices = 2, 3
	// Beside them, so many may be read for other nodes.
	suppliedSlices = 2
	// maxRest bounds the rest after a slice. A disk that hangs needs no longer one.
	maxRest = 100 * time.Millisecond
)

// A Budget is safe for concurrent use.
type Budget struct {
	reads    reads
	supplies chan struct{}

	mu    sync.Mutex
	freed sync.Cond

	scale    float64
	patience float64
	// These say until when each allowance has been spent.
	operationsSpent, bytesSpent time.Time
	// waited is the time that slices have waited for allowance since the pace last rose.
	waited    time.Duration
	stalledAt time.Time
	// excusedAt is when Excuse was last called.
	excusedAt time.Time
	// committedAt is when a commit of the file system's journal was last charged for.
	committedAt time.Time
	slices      int
	// behind is set by SetBehind, and took is the mean time of the latest slices.
	behind bool
	took   time.Duration
}

// New returns the budget of a disk of which nothing is known.
func New() *Budget {
	b := &Budget{scale: 1, supplies: make(chan struct{}, suppliedSlices)}
	b.freed.L = &b.mu
	return b
}

// SetPatience says how far background work may give way: from one, down to zero when it is urgent.
func (b *Budget) SetPatience(patience float64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.patience = patience
	b.scale = min(b.scale, b.ceiling())
}

func (b *Budget) ceiling() float64 {
	if b.patience > slightPatience {
		return 1
	}
	return maxScale
}

// SetBehind says whether the disk has lately been too slow for its load. The pace is then at its lowest,
// where one hiccup a second would keep it after the disk has recovered. So urgent work waits no longer
// than a slice takes: as before on a disk that is still slow, and little on one that is not.
func (b *Budget) SetBehind(behind bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.behind = behind
}

// Excuse says that slices are being kept from the CPU. Those that are slow just now tell nothing of the disk.
func (b *Budget) Excuse() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.excusedAt = time.Now()
}

// Scale returns the pace, as a multiple of the one that it started with.
func (b *Budget) Scale() float64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.scale
}

// Charge counts work that the disk has been given.
func (b *Budget) Charge(operations, bytes int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	now := time.Now()
	spend := func(spent *time.Time, seconds float64) {
		debt := max(spent.Sub(now), -burst) + time.Duration(seconds/b.scale*float64(time.Second))
		*spent = now.Add(min(debt, time.Duration(float64(maxDebt)/min(b.scale, 1))))
	}
	spend(&b.operationsSpent, float64(operations)/operationsPerSecond)
	spend(&b.bytesSpent, float64(bytes)/bytesPerSecond)
}

// Debt returns how long work would have to wait for allowance.
func (b *Budget) Debt() time.Duration {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.debt(time.Now())
}

func (b *Budget) debt(now time.Time) time.Duration {
	return max(b.operationsSpent.Sub(now), b.bytesSpent.Sub(now), 0)
}

// Occupy runs a slice of background work in its turn. A slice is a few operations, and about 256 KiB.
func (b *Budget) Occupy(slice func() error) error {
	time.Sleep(b.begin())
	defer b.end()
	began := time.Now()
	err := slice()
	time.Sleep(b.judge(time.Since(began)))
	return err
}

// Supply is Occupy for a read that a replica on another node lacks. That node sets the pace, so the slice waits for
// allowance alone, and not behind checkpoints or a backup.
func (b *Budget) Supply(slice func() error) error {
	b.supplies <- struct{}{}
	defer func() { <-b.supplies }()
	b.mu.Lock()
	wait := b.wait()
	b.mu.Unlock()
	time.Sleep(wait)
	began := time.Now()
	err := slice()
	b.judge(time.Since(began))
	return err
}

// begin takes a place, and returns how long to wait for allowance.
func (b *Budget) begin() time.Duration {
	b.mu.Lock()
	defer b.mu.Unlock()
	for b.slices >= urgentSlices || b.slices >= patientSlices && b.patience > 0 {
		b.freed.Wait()
	}
	b.slices++
	return b.wait()
}

// wait needs mu.
func (b *Budget) wait() time.Duration {
	now := time.Now()
	wait := b.debt(now)
	if b.patience == 0 {
		wait = min(wait, maxDebt)
	}
	step := quickStep
	if probing := b.patience > 0 && b.scale >= 1; probing || now.Sub(b.stalledAt) < waryTime {
		step = slowStep
	}
	if b.waited += wait; b.waited >= step {
		b.scale, b.waited = min(b.scale*faster, b.ceiling()), 0
	}
	if b.behind && b.patience == 0 {
		return min(wait, b.took)
	}
	return wait
}

// judge takes the time that a slice took, and returns how long to leave the disk alone. A slow disk
// that never stalls thus gets fewer slices too. Those rests are the first thing to be given up.
func (b *Budget) judge(took time.Duration) (rest time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if time.Since(b.excusedAt) <= took {
		return 0
	}
	b.took += (took - b.took) / 16
	if now := time.Now(); took >= stallTime && now.Sub(b.stalledAt) >= holdTime {
		b.scale, b.waited, b.stalledAt = max(b.scale*slower, minScale), 0, now
	}
	return min(time.Duration(float64(took)*min(2*b.patience, 1)), maxRest)
}

func (b *Budget) end() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.slices--
	b.freed.Broadcast()
}
