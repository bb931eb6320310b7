package backup

import (
	"context"
	"sync"
	"time"
)

// At the disk's speed a regrouping takes a fifth of a CPU for half a minute, and a busy node has no such slack.
// So it goes only as fast as it must. See journal/decisions/bucket-requests.md.
const (
	// Hurried, it outruns the packs that come meanwhile by regroupLead, and ends within regroupTime.
	regroupLead, regroupTime = 4, regroupPatience * 3 / 4
	slowestRegrouping        = 4 << 20 // bytes a second
	// Otherwise it keeps only this part of that pace, and gives way for as much longer.
	leisure = 3.0 / 8
)

// A pace spreads reads evenly. It is safe for concurrent use, and nil has none wait.
type pace struct {
	bytesPerSecond float64
	hurried        func() bool // nil always is

	mu   sync.Mutex
	next time.Time
}

func regroupPace(packs []*Pack) *pace {
	var total int64
	for _, p := range packs {
		total += p.Size
	}
	rate := max(slowestRegrouping, float64(total)/regroupTime.Seconds())
	if n := len(packs); n > 1 {
		between := time.Duration(max(packs[n-1].Time-packs[n-2].Time, 1)) * time.Microsecond
		rate = max(rate, regroupLead*float64(packs[n-1].Size)/between.Seconds())
	}
	return &pace{bytesPerSecond: rate, next: time.Now()}
}

func (p *pace) atLeisure() bool { return p != nil && p.hurried != nil && !p.hurried() }

// givesWayUntil takes the time at which a hurried regrouping stops giving way.
func (p *pace) givesWayUntil(hurried time.Time) time.Time {
	if p.atLeisure() {
		return hurried.Add(time.Duration(float64(regroupPatience)/leisure) - regroupPatience)
	}
	return hurried
}

// wait returns when the bytes before these have had their time, or ctx has ended.
func (p *pace) wait(ctx context.Context, bytes int64) {
	if p == nil {
		return
	}
	rate := p.bytesPerSecond
	if p.atLeisure() {
		rate *= leisure
	}
	p.mu.Lock()
	pause := time.Until(p.next)
	p.next = p.next.Add(timeFor(bytes, rate))
	p.mu.Unlock()
	if pause > 0 {
		select {
		case <-time.After(pause):
		case <-ctx.Done():
		}
	}
}

func timeFor(size int64, bytesPerSecond float64) time.Duration {
	return time.Duration(float64(size) / bytesPerSecond * float64(time.Second))
}
