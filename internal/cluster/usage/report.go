package usage

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster/directory"
	"github.com/flotilla-db/flotilla/internal/cluster/env"
	"github.com/flotilla-db/flotilla/internal/cluster/outcome"
	"github.com/flotilla-db/flotilla/internal/cluster/rpc"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/cluster/work"
	"github.com/flotilla-db/flotilla/internal/database"
)

const (
	// nodePatience bounds what a silent node adds to a request, and fanOut the nodes that are asked at once.
	nodePatience = 3 * time.Second
	fanOut       = 256
)

// Figures are a database's over some time.
type Figures struct {
	// Size is in bytes: the present one, or in a [Day] the largest. It is zero if no replica answers.
	Size         int64   `json:"size"`
	Calls        int64   `json:"calls"`
	RowsWritten  int64   `json:"rows_written"`
	RowsReturned int64   `json:"rows_returned"`
	CPUSeconds   float64 `json:"cpu_seconds"`
}

func figures(size int64, u database.Usage) Figures {
	return Figures{size, u.Calls, u.RowsWritten, u.RowsReturned, u.CPU.Seconds()}
}

// A Day is one of UTC on which a database was used.
type Day struct {
	Day string `json:"day"`
	Figures
}

// A Report is one database's usage.
type Report struct {
	Name  string   `json:"name"`
	ID    uint64   `json:"id,string"`
	Nodes []string `json:"nodes"`
	// Leader is the one that its furthest replica knows of, if any.
	Leader string `json:"leader,omitempty"`
	// Moving says that its replicas are changing nodes.
	Moving bool `json:"moving,omitempty"`
	Figures
	// Days is set if the request has named one.
	Days []Day `json:"days,omitzero"`
	Doubts
}

// A Page is part of a list. Next is empty on the last.
type Page struct {
	Databases    []Report `json:"databases"`
	Next         string   `json:"next"`
	MissingCells []int    `json:"missing_cells,omitempty"`
	Doubts
}

// A Range is the days that a request names, as it names them. An empty end is open.
type Range struct{ From, To string }

// RangeOf reads a request's parameters.
func RangeOf(params url.Values) Range { return Range{params.Get("from"), params.Get("to")} }

func (r Range) period() (directory.Period, error) {
	from, err := parseDay(r.From, 0)
	to, badEnd := parseDay(r.To, math.MaxInt32)
	if err = cmp.Or(err, badEnd); err == nil && from > to {
		err = fmt.Errorf("%w days: from is after to", outcome.ErrInvalid)
	}
	return directory.Period{From: from, To: to}, err
}

func parseDay(text string, open directory.Day) (directory.Day, error) {
	if text == "" {
		return open, nil
	}
	for _, layout := range []string{time.DateOnly, time.RFC3339} {
		if t, err := time.Parse(layout, text); err == nil {
			return directory.DayOf(t), nil
		}
	}
	return 0, fmt.Errorf("%w day %.40q: write it like 2027-01-31", outcome.ErrInvalid, text)
}

// tellEverywhere has all nodes pass on their verdicts, and returns those that do not answer.
func (l *Ledger) tellEverywhere(ctx context.Context) []string {
	silent := failingAt(ctx, l.Peers, topology.Names(l.members.View().Members()), callTell, rpc.None{})
	slices.Sort(silent)
	return silent
}

// flushEverywhere has all nodes write what they have counted, and returns those that did not.
func (l *Ledger) flushEverywhere(ctx context.Context, group uint64) []string {
	nodes, silent := topology.Names(l.members.View().Members()), l.tellEverywhere(ctx)
	nodes = slices.DeleteFunc(nodes, func(node string) bool { return slices.Contains(silent, node) })
	silent = append(silent, failingAt(ctx, l.Peers, nodes, callFlush, group)...)
	slices.Sort(silent)
	return silent
}

func failingAt[Q any](ctx context.Context, p *rpc.Peers, nodes []string, m rpc.Method[Q, rpc.None], q Q) []string {
	ctx, cancel := context.WithTimeout(ctx, nodePatience)
	defer cancel()
	return work.Failing(nodes, fanOut, func(_ int, node string) error {
		_, err := m.Call(ctx, p, node, q)
		return err
	})
}

// Of returns one database's usage.
func (l *Ledger) Of(ctx context.Context, name string, r Range) (Report, error) {
	p, err := r.period()
	if err := cmp.Or(err, l.members.Check()); err != nil {
		return Report{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, 2*env.Patience)
	defer cancel()
	e, err := l.directory.Get(ctx, name)
	if err != nil || e.State != directory.Live {
		return Report{}, cmp.Or(err, outcome.NoDatabase(name))
	}
	listed := unranked([]directory.Entry{e})
	silent := l.flushEverywhere(ctx, e.Group) // it may just have come from any cell
	reports, err := l.reports(ctx, listed, l.sizes(ctx, listed), p, r != Range{})
	if err != nil {
		return Report{}, err
	}
	reports[0].SilentNodes = silent
	l.doubt(ctx, &reports[0].Doubts, name, p)
	return reports[0], nil
}

// List returns the usage of up to limit databases whose names follow after.
func (l *Ledger) List(ctx context.Context, r Range, after string, limit int) (page Page, _ error) {
	p, err := r.period()
	if err := cmp.Or(err, l.members.Check()); err != nil {
		return page, err
	}
	ctx, cancel := context.WithTimeout(ctx, 3*env.Patience)
	defer cancel()
	page.SilentNodes = l.flushEverywhere(ctx, EveryGroup) // any page may be the first that is asked for
	entries, more, missing, err := l.directory.ListAvailable(ctx, after, limit)
	if err != nil {
		return page, err
	}
	for _, s := range missing {
		if page.Incomplete = true; !slices.Contains(page.MissingCells, s.Cell) {
			page.MissingCells = append(page.MissingCells, s.Cell)
		}
	}
	return l.fill(ctx, page, entries, more, p, r != Range{})
}

// Deleted is List for the databases that were used and have since been deleted, in order of id.
func (l *Ledger) Deleted(ctx context.Context, r Range, after string, limit int) (page Page, _ error) {
	p, err := r.period()
	id, badID := strconv.ParseUint(cmp.Or(after, "0"), 10, 63)
	if badID != nil {
		err = errPlace
	}
	if err := cmp.Or(err, l.members.Check()); err != nil {
		return page, err
	}
	ctx, cancel := context.WithTimeout(ctx, 4*env.Patience)
	defer cancel()
	page.SilentNodes = l.flushEverywhere(ctx, EveryGroup)
	l.doubt(ctx, &page.Doubts, "", p)
	listed, more, err := l.directory.Departed(ctx, p, id, limit)
	if err != nil {
		return page, err
	} else if more {
		page.Next = fmt.Sprint(listed[len(listed)-1].Group)
	}
	page.Databases, err = l.reports(ctx, listed, nil, p, r != Range{})
	return page, err
}

// lately is today and yesterday.
func (l *Ledger) lately() directory.Period {
	return directory.Period{From: directory.DayOf(l.Wall()) - 1, To: math.MaxInt32}
}

// On returns up to limit databases of a node whose names follow after, with what they have used lately.
func (l *Ledger) On(ctx context.Context, node, after string, limit int) (page Page, _ error) {
	if err := l.members.Check(); err != nil {
		return page, err
	} else if l.members.View().Node(node) == nil {
		return page, fmt.Errorf("node %.70q is %w", node, outcome.ErrNotFound)
	}
	ctx, cancel := context.WithTimeout(ctx, 3*env.Patience)
	defer cancel()
	page.SilentNodes = l.flushEverywhere(ctx, EveryGroup)
	entries, more, err := l.directory.On(ctx, node, after, limit)
	if err != nil {
		return page, err
	}
	return l.fill(ctx, page, entries, more, l.lately(), false)
}

func (l *Ledger) fill(ctx context.Context, page Page, entries []directory.Entry, more bool,
	p directory.Period, daily bool) (_ Page, err error) {
	if more {
		page.Next = entries[len(entries)-1].Name
	}
	l.doubt(ctx, &page.Doubts, "", p)
	listed := unranked(entries)
	page.Databases, err = l.reports(ctx, listed, l.sizes(ctx, listed), p, daily)
	return page, err
}

// Rank returns up to limit databases, the highest first. Without a Range it goes by today and yesterday.
func (l *Ledger) Rank(ctx context.Context, by directory.Measure, r Range, after string, limit int) (page Page, _ error) {
	p, err := r.period()
	if r == (Range{}) {
		p = l.lately()
	}
	if by != directory.BySize && by != directory.ByCalls && by != directory.ByCPU {
		err = fmt.Errorf("%w: sort must be size, calls or cpu", outcome.ErrInvalid)
	}
	last, badPlace := parsePlace(after)
	if err := cmp.Or(err, badPlace, l.members.Check()); err != nil {
		return page, err
	}
	ctx, cancel := context.WithTimeout(ctx, 4*env.Patience)
	defer cancel()
	if after == "" {
		page.SilentNodes = l.flushEverywhere(ctx, EveryGroup)
		page.Incomplete = by == directory.BySize && !l.sizeAll(ctx)
	} else { // to have them write now would move names between pages
		page.SilentNodes = l.tellEverywhere(ctx)
	}
	l.doubt(ctx, &page.Doubts, "", p)
	ranked, more, err := l.directory.Rank(ctx, by, p, last, limit)
	sizes := l.sizes(ctx, ranked)
	// A node that crashed may not have told the last sizes. To correct them on a later page would move names between pages.
	if by == directory.BySize && after == "" && l.correct(ctx, ranked, sizes) > 0 {
		ranked, more, err = l.directory.Rank(ctx, by, p, last, limit)
		sizes = l.sizes(ctx, ranked)
	}
	if err != nil {
		return page, err
	}
	if more {
		last = ranked[len(ranked)-1]
		page.Next = fmt.Sprintf("%d.%s", last.Value, last.Name)
	}
	if page.Databases, err = l.reports(ctx, ranked, sizes, p, false); by == directory.BySize {
		slices.SortStableFunc(page.Databases, func(a, b Report) int { return cmp.Compare(b.Size, a.Size) })
	}
	return page, err
}

var errPlace = fmt.Errorf(`%w: in this list, after takes the "next" of the page before`, outcome.ErrInvalid)

// parsePlace reads the Next of a ranked Page.
func parsePlace(after string) (directory.Score, error) {
	if after == "" {
		return directory.Score{Value: math.MaxInt64}, nil
	}
	number, name, _ := strings.Cut(after, ".")
	value, err := strconv.ParseInt(number, 10, 64)
	if err != nil || name == "" {
		return directory.Score{}, errPlace
	}
	return directory.Score{Name: name, Value: value}, nil
}

func unranked(entries []directory.Entry) (listed []directory.Score) {
	for _, e := range entries {
		listed = append(listed, directory.Score{Name: e.Name, Group: e.Group, Nodes: e.Nodes})
	}
	return listed
}

func (l *Ledger) reports(ctx context.Context, listed []directory.Score, sizes map[uint64]replicaSize,
	p directory.Period, daily bool) ([]Report, error) {
	sums, err := l.directory.Usage(ctx, listed, p, daily)
	totals, days := map[uint64]database.Usage{}, map[uint64][]Day{}
	for _, t := range sums {
		totals[t.Group] = totals[t.Group].Plus(t.Usage)
		days[t.Group] = append(days[t.Group], Day{t.Day.String(), figures(t.Size, t.Usage)})
	}
	reports := make([]Report, len(listed))
	for i, d := range listed {
		now := sizes[d.Group]
		reports[i] = Report{
			Name: d.Name, ID: d.Group, Nodes: d.Nodes, Leader: now.Leader, Moving: now.Moving,
			Figures: figures(now.Size, totals[d.Group]),
		}
		if daily {
			reports[i].Days = append([]Day{}, days[d.Group]...)
		}
	}
	return reports, err
}
