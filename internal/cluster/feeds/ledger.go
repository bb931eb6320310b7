package feeds

import (
	"cmp"
	"container/list"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/multiraft"
)

const (
	// pollPause is how often a read that waits looks at the ledger.
	pollPause = 100 * time.Millisecond
	// rescanEvery bounds the delay of a change that the engine has failed to list. A scan of 60,000 replicas takes 0.4 s.
	rescanEvery = 10 * time.Minute
	// maxGone bounds the replicas that are remembered after they have left.
	maxGone = 1 << 16
)

// A row is what a node knows of one replica. It is Gone if that has left the node, or its database is deleted.
// Term and Index are of the last entry in its log, which only both identify: a majority has any acknowledged write there, and a read waits for it.
type row struct {
	Name  string `json:"n"`
	Group uint64 `json:"g"`
	Term  uint64 `json:"t,omitempty"`
	Index uint64 `json:"i,omitempty"`
	Gone  bool   `json:"x,omitempty"`
	// Leader is the first that the replica was seen to know with that last entry, if any.
	Leader string `json:"l,omitempty"`
}

func (r row) isAfter(other row) bool {
	return r.Term > other.Term || r.Term == other.Term && r.Index > other.Index
}

// versionText changes with whatever can add to a database's feed, as long as no disk goes back.
func (r row) versionText(edition int64) string {
	return fmt.Sprintf("%x.%x.%x.%x", r.Group, r.Term, r.Index, edition)
}

// A place is how far somebody has read one node's ledger.
type place struct {
	Boot   uint32 `json:"boot"` // never zero, unless nothing was read
	Serial uint64 `json:"serial"`
}

type line struct {
	row
	serial  uint64
	leading bool
}

// statuses is what a ledger needs of the host.
type statuses interface {
	EachStatus(groups []uint64, visit func(group uint64, s *multiraft.Status))
}

// A ledger lists a node's replicas in the order in which they last changed. It is empty, and does nothing, until it is asked.
type ledger struct {
	host    statuses
	changed func(all bool) (groups []uint64, every bool)

	mu      sync.Mutex
	now     place
	lines   list.List // of *line, by serial
	byGroup map[uint64]*list.Element
	gone    int
	// forgotten is the last serial at which lines that were Gone have been dropped.
	forgotten            uint64
	refreshed, rescanned time.Time
}

func (l *ledger) start(host statuses, changed func(bool) ([]uint64, bool)) {
	l.host, l.changed, l.byGroup, l.now.Boot = host, changed, map[uint64]*list.Element{}, rand.Uint32()|1
}

// refresh needs mu.
func (l *ledger) refresh(maxAge time.Duration) {
	if time.Since(l.refreshed) < maxAge {
		return
	}
	l.refreshed = time.Now()
	groups, every := l.changed(time.Since(l.rescanned) > rescanEvery)
	if every {
		l.rescanned = time.Now()
		listed := make(map[uint64]bool, len(groups))
		for _, group := range groups {
			listed[group] = true
		}
		for group := range l.byGroup {
			if !listed[group] {
				l.note(group, nil)
			}
		}
	}
	l.host.EachStatus(groups, l.note)
	if l.gone > maxGone {
		l.forgetGone()
	}
}

func (l *ledger) note(group uint64, s *multiraft.Status) {
	e := l.byGroup[group]
	present := s != nil && !s.Config.Deleted && !s.Unpublished && s.Config.Name != "" && !topology.IsSystem(s.Config.Name)
	if e == nil && !present {
		return
	} else if e == nil {
		e = l.lines.PushBack(new(line))
		l.byGroup[group] = e
	}
	known := e.Value.(*line)
	now := row{Name: known.Name, Group: group, Gone: true}
	if present {
		now = row{Name: s.Config.Name, Group: group, Term: s.LastTerm, Index: s.LastIndex, Leader: s.Leader}
	}
	if present && now.Term == known.Term && now.Index == known.Index {
		now.Leader = cmp.Or(known.Leader, now.Leader)
	}
	if known.leading = present && s.Leading; now == known.row {
		return
	}
	if now.Gone {
		l.gone++
	} else if known.Gone {
		l.gone--
	}
	l.now.Serial++
	known.row, known.serial = now, l.now.Serial
	l.lines.MoveToBack(e)
}

func (l *ledger) forgetGone() {
	for group, e := range l.byGroup {
		if e.Value.(*line).Gone {
			l.lines.Remove(e)
			delete(l.byGroup, group)
		}
	}
	l.gone, l.forgotten = 0, l.now.Serial
}

// An excerpt is a node's answer. It has no rows if it is Lost, which says that the node cannot go on from the place.
type excerpt struct {
	Rows  []row `json:"rows"`
	Place place `json:"place"`
	Lost  bool  `json:"lost,omitempty"`
	// More says that the Limit was reached, and Place is only that of the last row.
	More bool `json:"more,omitempty"`

	node string // that has given it
}

// A request asks for what has changed since a place. For the zero place that is all replicas.
type request struct {
	place
	// Limit bounds the rows, unless it is zero. A node of release 0.2 ignores it.
	Limit int `json:"limit,omitempty"`
	// All goes on with a list of all replicas.
	All bool `json:"all,omitempty"`
}

func (l *ledger) after(q request) excerpt {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.refresh(0)
	x, first := excerpt{Place: l.now}, q.place == place{}
	if x.Lost = !first && (q.Boot != l.now.Boot || q.Serial < l.forgotten && !q.All || q.Serial > l.now.Serial); x.Lost {
		return x
	}
	var from *list.Element
	for e := l.lines.Back(); e != nil && e.Value.(*line).serial > q.Serial; e = e.Prev() {
		from = e
	}
	for e := from; e != nil; e = e.Next() {
		next := e.Value.(*line)
		if x.More = q.Limit > 0 && len(x.Rows) == q.Limit; x.More {
			x.Place.Serial = next.serial - 1
			break
		} else if !first || !next.Gone {
			x.Rows = append(x.Rows, next.row)
		}
	}
	return x
}

func (l *ledger) find(group uint64) (_ row, leads bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.refresh(pollPause / 2); l.byGroup[group] == nil {
		return row{}, false
	}
	known := l.byGroup[group].Value.(*line)
	return known.row, known.leading
}
