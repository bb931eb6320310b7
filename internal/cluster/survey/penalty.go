package survey

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster/placement"
)

// Equal shares of the load suit only equal machines. So a node counts its load for more, for as long as it is worse off than
// its cell mates and no longer: what it is spared, they must do. While it turns calls away and a mate does not, that grows until
// balancing has taken enough. When all are overloaded nothing moves: elections would only add to the work.
const (
	// A node is refusing when it turns away more than this share of its calls, and more than fewRefusals
	// a second. While a disk stalls there are few calls, and a handful must not skew the cell for minutes.
	refusingShare, fewRefusals = 0.01, 5
	// penaltyGrowth is slow beside loadLasts and loadSettles, during which it goes on growing.
	penaltyGrowth = 0.07 // a second
	maxPenalty    = 3
	// It decays by 1/e in penaltyFades. On a node that is still the cell's last that takes penaltyLasts, or it would soon refuse again.
	penaltyFades, penaltyLasts = 15 * time.Second, 10 * time.Minute
	// A refill takes about as much of a node's CPU as half a share of the calls.
	refillPenalty = 1
	// A node that refuses calls counts for at least refusingLoad times any mate that could take some.
	refusingLoad = 1.2
)

// weighRefusals raises the load of nodes that refuse calls. Only those that are run count otherwise, and the node that
// refuses most may run the fewest.
func weighRefusals(cell []*placement.Node, reports map[string]*Report) {
	var busiest float64
	for _, n := range cell {
		if n.Up && !n.Shy {
			busiest = max(busiest, n.Load)
		}
	}
	for _, n := range cell {
		if n.Up && reports[n.Name].Refusing {
			n.Load = max(n.Load, refusingLoad*busiest)
		}
	}
}

// penalty is how much more a call costs this node than it should. The zero value is none.
type penalty struct {
	refilling atomic.Bool

	mu    sync.Mutex
	extra float64
	// before is what extra was when the node began to refuse.
	before   float64
	refusing bool
	at       time.Time
	refused  uint64 // the total at that time
}

func (h *penalty) read() (extra float64, refusing bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.refilling.Load() {
		return max(h.extra, refillPenalty), h.refusing
	}
	return h.extra, h.refusing
}

// update takes the total of refused calls, the calls a second that the node accepts, and whether
// its mates are better off.
func (h *penalty) update(now time.Time, refused uint64, load float64, relief bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	elapsed := now.Sub(h.at)
	h.refusing = float64(refused-h.refused) > max(refusingShare*load, fewRefusals)*elapsed.Seconds()
	h.at, h.refused = now, refused
	switch {
	case !h.refusing:
		fades := penaltyFades
		if relief {
			fades = penaltyLasts
		}
		h.extra *= math.Exp(-elapsed.Seconds() / fades.Seconds())
		h.before = h.extra
	case relief:
		growth := 1 + penaltyGrowth*min(elapsed, Interval).Seconds()
		h.extra = min((1+h.extra)*growth, maxPenalty) - 1
	default:
		h.extra = h.before // it was only the first to meet a general overload
	}
}

// UpdatePenalty takes this node's report, the size of its cell, and whether a mate could take some of its calls.
func (sv *Survey) UpdatePenalty(now time.Time, own *Report, cell int, relief bool) {
	sv.penalty.refilling.Store(own.Refilling(cell))
	sv.penalty.update(now, sv.overloads(), own.Stats.Load, relief && (own.Refusing || own.isLast()))
}

// isLast reports whether a node would be the first to refuse calls. It can tell that only of itself.
func (r *Report) isLast() bool {
	return r.Stats.LastOnCPU || r.overloaded() || r.Stats.Saturated || r.Stats.Lagged
}

// Refilling reports whether a node of a cell of some size lacks more replicas than the balancer's moves would account for.
func (r *Report) Refilling(cell int) bool { return r.Stats.Recovering > MaxOrder*cell }
