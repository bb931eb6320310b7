package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster"
	"github.com/flotilla-db/flotilla/internal/database"
)

func (p *process) create(name string) (group uint64) {
	p.w.t.Helper()
	p.w.eventually("it is created", func() error {
		_, err := p.node.Create(p.ctx, cluster.Ref{Name: name}, nil)
		return err
	})
	r, err := p.node.Lookup(p.ctx, name)
	if err != nil {
		p.w.t.Fatal(err)
	}
	return r.Group
}

// createAndDelete returns a moment at which the database existed.
func (p *process) createAndDelete(name string) (during int64) {
	p.create(name)
	time.Sleep(time.Second)
	during = time.Now().UnixMicro()
	time.Sleep(time.Second)
	if err := p.node.Delete(p.ctx, cluster.Ref{Name: name}); err != nil {
		p.w.t.Fatal(err)
	}
	return during
}

// A lostCell is the second of two, which an operator has given up whole. Its part of the directory has
// started empty, so the name of a database that it still has is free.
type lostCell struct {
	machines, rest []*machine
	name           string
	group          uint64
}

func (w *world) loseCell() (c lostCell) {
	w.locked(func() { w.strangers = true })
	w.settle()
	t := w.topology()
	cell := t.Cells()[1]
	c.machines, c.rest = w.cell(cell), w.cell(t.Root.Cell)
	for i := 0; c.name == "" || t.CellFor(c.name) != cell; i++ {
		c.name = fmt.Sprint("db-", i)
	}
	p := w.running(c.rest[0])
	c.group = p.create(c.name)
	for _, m := range c.rest {
		if status := w.running(m).write(c.name); status != database.OK {
			w.t.Fatal(status)
		}
	}
	w.kill(c.machines...)
	var names []string
	for _, m := range c.machines {
		names = append(names, m.name)
	}
	w.eventually("the directory is rescued", func() error {
		page, err := p.node.RescueAll(p.ctx, "", names)
		if err == nil && len(page.Databases) > 0 {
			return fmt.Errorf("%+v", page.Databases)
		}
		return err
	})
	return c
}

func TestALaterTenantsTokenDoesNotOpenADatabaseThatReturns(t *testing.T) {
	t.Parallel()
	for _, gap := range []time.Duration{0, time.Minute} {
		simulate(t, 1, 10, func(w *world) {
			c := w.loseCell()
			p := w.running(c.rest[0])
			issued := p.createAndDelete(c.name)
			for _, m := range c.machines {
				w.start(m)
				time.Sleep(gap)
			}
			w.eventually("the first database is listed again", func() error {
				cutoff, err := p.node.TokenEpoch(p.ctx, c.name)
				if err == nil && cutoff <= issued {
					w.t.Errorf("with nodes returning %v apart, it takes the second one's tokens", gap)
				}
				return err
			})
		})
	}
}

func TestARescueThatIsRefusedLeavesNoLaterTokenWorking(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 10, func(w *world) {
		c := w.loseCell()
		p := w.running(c.rest[0])
		issued := p.createAndDelete(c.name)
		first := read(p, func() *machine { return w.byName[w.groups[c.group].config.Members[0].Node] })
		w.start(first)
		time.Sleep(time.Minute)
		if _, err := p.node.Rescue(p.ctx, cluster.Ref{Name: c.name}, p.name, nil); err == nil {
			w.t.Fatal("it was rescued at a node that has no replica")
		}
		w.start(slices.DeleteFunc(c.machines, func(m *machine) bool { return m == first })...)
		w.eventually("the second one's tokens are refused", func() error {
			cutoff, err := p.node.TokenEpoch(p.ctx, c.name)
			if err == nil && cutoff <= issued {
				return fmt.Errorf("the cut-off is %d", cutoff)
			}
			return err
		})
	})
}

func TestNoOldRouteLeadsToADatabaseThatReturns(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 10, func(w *world) {
		c := w.loseCell()
		later := w.running(c.rest[0]).create(c.name)
		w.start(c.machines...)
		time.Sleep(time.Second)
		for _, m := range c.rest {
			p := w.running(m)
			writes := func() int { return len(w.groups[later].log) }
			if before := read(p, writes); p.write(c.name) == database.OK && read(p, writes) == before {
				w.t.Errorf("%s confirmed a write that went to the earlier database", m.name)
			}
		}
	})
}

func TestANodeThatReturnsDuringItsRemovalStays(t *testing.T) {
	t.Parallel()
	for delay := latency / 2; delay < 8*latency; delay += latency {
		simulate(t, 1, 5, func(w *world) {
			w.settle()
			r, _ := w.any().node.Lookup(w.t.Context(), w.fill(1)[0])
			back := w.byName[r.Nodes[0]]
			w.kill(back, w.byName[r.Nodes[1]])
			time.Sleep(5 * time.Second)
			time.AfterFunc(delay, func() { w.start(back) })
			if p := w.running(w.byName[r.Nodes[2]]); p.node.Remove(p.ctx, back.name, nil) == nil {
				w.t.Errorf("%s started after %v and was removed, though a database has no majority "+
					"without it", back.name, delay)
			}
		})
	}
}
