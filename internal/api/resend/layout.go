package resend

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// A Layout names the nodes of each database's cell, as of some moment.
type Layout = func(database string) []string

const (
	layoutPeriod = 2 * time.Second
	// keptLayouts gives notes a minute to follow their database. Until then its old cell is asked too.
	keptLayouts = 30
)

// Run has notes follow their databases to other nodes and cells, until ctx ends.
func (g *Guard) Run(ctx context.Context) {
	var handed map[string][]string
	for ticks := time.Tick(layoutPeriod); g.peers != nil; {
		layout := g.layout()
		g.mu.Lock()
		g.earlier = append(g.earlier[max(len(g.earlier)-keptLayouts, 0):], layout)
		g.mu.Unlock()
		handed = g.handOver(layout, handed)
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
	}
}

// cells returns the nodes of a database's present cell, and of each other that it has lately had.
func (g *Guard) cells(database string) [][]string {
	cells := [][]string{g.layout()(database)}
	g.mu.Lock()
	earlier := g.earlier
	g.mu.Unlock()
	for _, layout := range slices.Backward(earlier) {
		if cell := layout(database); len(cell) > 0 && !slices.Equal(cell, cells[len(cells)-1]) {
			cells = append(cells, cell)
		}
	}
	return cells
}

// handOver copies the notes of each database to its cell, unless a majority there has them. It takes and
// returns the cells of which that is known.
func (g *Guard) handOver(layout Layout, before map[string][]string) map[string][]string {
	g.mu.Lock()
	databases := slices.Collect(maps.Keys(g.notes))
	g.mu.Unlock()
	handed := map[string][]string{}
	var silent sync.Map // each costs one wait a round
	for _, database := range databases {
		cell := layout(database)
		known, seen := before[database]
		if slices.Equal(cell, known) || !seen && before != nil && len(g.cells(database)) == 1 ||
			g.copyNotes(database, cell, &silent) {
			known = cell
		}
		handed[database] = known
	}
	return handed
}

func (g *Guard) copyNotes(database string, cell []string, silent *sync.Map) (majority bool) {
	g.mu.Lock()
	notes := slices.Collect(maps.Keys(g.notes[database]))
	g.mu.Unlock()
	var copies sync.WaitGroup
	var whole atomic.Int64
	for _, node := range cell {
		copies.Go(func() {
			if _, failed := silent.Load(node); failed {
				return
			}
			for _, n := range notes {
				if _, err := call(g, node, callNote, g.note, n); err != nil {
					silent.Store(node, true)
					return
				}
			}
			whole.Add(1)
		})
	}
	copies.Wait()
	return 2*int(whole.Load()) > len(cell)
}
