package survey

import (
	"math"
	"sync"
	"time"
)

// Equal shares of the load suit only equal machines. So a node that turns calls away while a cell
// mate does not counts its load for more and more, until balancing has taken enough of it. When all
// are overloaded nothing moves: elections would only add to the work.
const (
	// A node is refusing when it turns away more than this share of its calls, and more than fewRefusals
	// a second. While a disk stalls there are few calls, and a handful must not skew the cell for minutes.
	refusingShare, fewRefusals = 0.01, 5
	// penaltyGrowth is slow beside loadLasts and loadSettles, during which it goes on growing.
	penaltyGrowth = 0.07 // a second
	maxPenalty    = 3
	// penaltyFades is slow because the relief hides its own cause. It decays by 1/e in this time.
	penaltyFades = 10 * time.Minute
)

// penalty is how much more a call costs this node than it should. The zero value is none.
type penalty struct {
	mu       sync.Mutex
	extra    float64
	refusing bool
	at       time.Time
	refused  uint64 // the total at that time
}

func (h *penalty) read() (extra float64, refusing bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.extra, h.refusing
}

// update takes the total of refused calls, the calls a second that the node accepts, and whether
// a mate could take some of them.
func (h *penalty) update(now time.Time, refused uint64, load float64, relief bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	elapsed := now.Sub(h.at)
	h.refusing = float64(refused-h.refused) > max(refusingShare*load, fewRefusals)*elapsed.Seconds()
	h.at, h.refused = now, refused
	if h.refusing && relief {
		growth := 1 + penaltyGrowth*min(elapsed, Interval).Seconds()
		h.extra = min((1+h.extra)*growth, maxPenalty) - 1
	} else {
		h.extra *= math.Exp(-elapsed.Seconds() / penaltyFades.Seconds())
	}
}

// UpdatePenalty takes the calls a second that the node accepts, and whether a mate could take some.
func (sv *Survey) UpdatePenalty(now time.Time, load float64, relief bool) {
	sv.penalty.update(now, sv.overloads(), load, relief)
}
