package survey

import (
	"math"
	"sync"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster/placement"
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
	switch {
	case !h.refusing:
		h.extra *= math.Exp(-elapsed.Seconds() / penaltyFades.Seconds())
		h.before = h.extra
	case relief:
		growth := 1 + penaltyGrowth*min(elapsed, Interval).Seconds()
		h.extra = min((1+h.extra)*growth, maxPenalty) - 1
	default:
		h.extra = h.before // it was only the first to meet a general overload
	}
}

// UpdatePenalty takes the calls a second that the node accepts, and whether a mate could take some.
func (sv *Survey) UpdatePenalty(now time.Time, load float64, relief bool) {
	sv.penalty.update(now, sv.overloads(), load, relief)
}
