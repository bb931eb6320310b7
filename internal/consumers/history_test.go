package consumers

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/database/feed"
)

var seeds = flag.Uint64("seeds", 8, "how many histories to run")

// A history disturbs some firms and their nodes at random, and judges the consumers by what has truly happened.
type history struct {
	*fleet
	rng  *rand.Rand
	hook *webhook
	// states has all that each name's rows have ever been, and lives the groups that have had it.
	states map[string]map[string]bool
	lives  map[string][]uint64
	// trimmed has the last entry that each group's feed has dropped, and ends its last.
	trimmed, ends map[uint64]int64
}

// rows is the same for a firm and for its part of the mirror. It shows the type of each value.
const rows = "SELECT coalesce(group_concat(id || quote(a) || quote(b), ' ' ORDER BY id), '') FROM t"

func TestTheConsumersSkipNothingInSilence(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			withFleet(t, func(f *fleet) {
				h := &history{
					fleet: f, rng: rand.New(rand.NewPCG(seed, 84)), states: map[string]map[string]bool{}, lives: map[string][]uint64{},
					trimmed: map[uint64]int64{}, ends: map[uint64]int64{},
				}
				h.play()
			})
		})
	}
}

func (h *history) play() {
	h.setting.MaxSize = feed.MinMaxSize
	var refusing atomic.Bool
	hook, send := h.sender(func(context.Context, string) bool { return !refusing.Load() })
	h.hook = hook
	for range 25 {
		stop := func() {}
		if choice := h.rng.IntN(3); choice < 2 {
			stop = h.start([]func(context.Context, Options) error{h.mirror, send}[choice])
		}
		for range h.rng.IntN(12) {
			refusing.Store(h.rng.IntN(8) == 0)
			h.disturb(fmt.Sprint("firm", h.rng.IntN(4)))
			time.Sleep(time.Duration(h.rng.IntN(900)) * time.Millisecond)
			h.judgeMirror(false)
		}
		stop()
		if h.rng.IntN(2) == 0 {
			refusing.Store(false)
			h.foreign, h.silent = false, map[string]bool{}
		}
		sound := !h.foreign && len(h.silent) == 0
		h.judgeMirror(h.succeeds(h.mirrorOnce(), sound))
		h.judgeDeliveries(h.succeeds(send(h.Context(), h.options(true)), sound && !refusing.Load()))
	}
}

// succeeds reports whether a consumer with Once claims to have everything. Another cluster cannot know what it lacks.
func (h *history) succeeds(err error, must bool) bool {
	if _, incomplete := errors.AsType[*IncompleteError](err); must || !incomplete {
		h.check(err)
	}
	return err == nil && !h.foreign
}

func (h *history) disturb(name string) {
	value := func() string { return []string{"NULL", "1", "1.0", "'1'", "'a'", "x'00'", "2.5"}[h.rng.IntN(7)] }
	declared := func() string { return []string{"", "TEXT", "INT", "REAL", "TEXT COLLATE NOCASE"}[h.rng.IntN(5)] }
	write := func() string {
		return fmt.Sprintf("REPLACE INTO t(id, a, b) VALUES (%d, %s, %s)", h.rng.IntN(9), value(), value())
	}
	switch n := h.rng.IntN(20); {
	case h.firms[name] == nil:
		h.commit(name, "CREATE TABLE "+[]string{"t", "T"}[h.rng.IntN(2)]+"(id INTEGER PRIMARY KEY, a "+declared()+", b "+declared()+", pad)")
		h.commit(name, fmt.Sprint(numbers, "INSERT INTO t(id, a) SELECT 100 + i, ", value(), " FROM n LIMIT ", h.rng.IntN(2)*fewRows))
		h.lives[name] = append(h.lives[name], h.firms[name].group)
	case n < 2:
		h.locked(func() { h.silent[name] = true })
	case n == 2:
		h.locked(func() { clear(h.silent); h.foreign = h.rng.IntN(2) == 0 })
	case n == 3:
		h.delete(name)
	case n < 6:
		h.commit(name, "BEGIN", "ALTER TABLE t DROP b", "ALTER TABLE t ADD b "+declared()+" DEFAULT 'half'", "UPDATE t SET b = "+value(), "COMMIT")
	case n == 6:
		for range 5 { // which is more than the feed holds
			h.commit(name, "REPLACE INTO t(id, pad) VALUES (9, randomblob(15000))")
		}
	case n == 7:
		h.commit(name, "VACUUM")
	default:
		h.commit(name, "BEGIN", write(), fmt.Sprint("DELETE FROM t WHERE id = ", h.rng.IntN(9)), write(), "COMMIT")
	}
}

func (h *history) commit(name string, statements ...string) {
	if h.exec(name, statements...); h.states[name] == nil {
		h.states[name] = map[string]bool{"": true}
	}
	h.states[name][h.askSource(name, rows)] = true
	group := h.firms[name].group
	h.trimmed[group], _ = strconv.ParseInt(h.askSource(name, "SELECT min(id) - 1 FROM "+feed.TableName+" WHERE id > 0"), 10, 64)
	h.ends[group], _ = strconv.ParseInt(h.askSource(name, "SELECT max(id) FROM "+feed.TableName), 10, 64)
}

// judgeMirror wants a state that each firm has had, and if the mirror claims to be current then the last.
func (h *history) judgeMirror(current bool) {
	if current {
		h.expect("PRAGMA integrity_check", "ok")
	}
	for name, states := range h.states {
		got, want := h.ask(rows+" WHERE _database = ?", name), ""
		if strings.Contains(got, "no such table") {
			got = ""
		}
		if h.firms[name] != nil {
			want = h.askSource(name, rows)
		}
		if !states[got] || current && got != want {
			h.Fatalf("the mirror has %q for %s, which has %q\n%s", got, name, want, h.logged())
		}
	}
}

// judgeDeliveries wants each group's entries in order. An event excuses only what its cause explains.
func (h *history) judgeDeliveries(current bool) {
	for _, name := range slices.Sorted(maps.Keys(h.lives)) {
		var at feed.Cursor
		var last delivery
		lives := h.lives[name]
		isGone := func(group uint64) bool { return h.firms[name] == nil || h.firms[name].group != group }
		for _, d := range h.hook.of(name) {
			c, err := feed.ParseCursor(name, d.Cursor)
			h.check(err)
			sameLife := c.Group == at.Group || at.Group == 0
			var excused bool
			switch feed.Event(d.Event) {
			case feed.Deleted:
				excused = sameLife && c.Seq == at.Seq && isGone(c.Group)
			case feed.Replaced:
				excused = c.Seq == 0 && slices.Index(lives, c.Group) > max(slices.Index(lives, at.Group), 0)
			case feed.Trimmed:
				excused = sameLife && c.Seq > at.Seq && c.Seq <= h.trimmed[c.Group]
			case feed.Reset, feed.Rewound: // for which nothing has called
			default:
				excused = sameLife && c.Seq == at.Seq+1
			}
			if repeated := d.Cursor == last.Cursor && d.Event == last.Event; !excused && !repeated {
				h.Fatalf("%s: %q at %+v follows %+v", name, d.Event, c, at)
			}
			at, last = c, d
		}
		switch d := h.firms[name]; {
		case !current:
		case d != nil && (at.Group != d.group || at.Seq != h.ends[d.group]):
			h.Fatalf("the webhook has %s up to %+v, and not to number %d of group %d", name, at, h.ends[d.group], d.group)
		case d == nil && at.Group != 0 && last.Event != string(feed.Deleted):
			h.Fatalf("the webhook has not heard that %s is deleted", name)
		}
	}
}
