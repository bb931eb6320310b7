package salvage

import (
	"testing"

	"github.com/flotilla-db/flotilla/internal/multiraft/entries"
)

// writePage commits a change to one page.
func (d *db) writePage(no int) {
	must(d.head.WriteAt([]byte{0}, int64(no)*4096))
	d.content[no*4096] = 0
	delta := d.head.Seal()
	d.append(entries.Last, 0, delta)
	d.deltas[d.stream.Last()] = delta
	d.commit(d.stream.Last())
}

func TestChooseTakesEachPageFromACopyWhereItIsSound(t *testing.T) {
	for _, c := range []struct {
		about string
		// The pages that rot. Both nodes change page 1, then checkpoint, then change page 2. Only a
		// changes page 3.
		a, b                []int
		quarantined, mended bool
	}{
		{"different pages", []int{5, 24}, []int{7}, false, true},
		{"that the nodes have noticed", []int{5, 24}, []int{7}, true, true},
		{"one that the log changes", []int{2}, []int{3}, false, true},
		{"the other is sound but behind", []int{5}, nil, false, true},
		{"the same page", []int{5, 6}, []int{6, 7}, false, false},
	} {
		t.Run(c.about, func(t *testing.T) {
			rotten := func(pages []int) *db {
				d := newNode(1).create(1, "acme", 100_000)
				d.writePage(1)
				d.checkpoint()
				d.writePage(2)
				for _, no := range pages {
					check(d.mem.FlipBit(d.file(), 8*(int64(no)*4096+100)))
				}
				if d.base.Damaged = c.quarantined; c.quarantined {
					d.saveBase(d.stream.Base().Index)
					check(d.pool.Quarantine(d.dir))
				}
				return d
			}
			a, b := rotten(c.a), rotten(c.b)
			a.writePage(3)
			want := map[string][]byte{}
			if c.mended {
				want["unverified/acme.db"] = a.content
			}
			mendFrom(t, a.node, b.node).want(false, want)
		})
	}
}

// A replica whose file is damaged still helps to commit writes, and learns last that it has.
func TestTheLastWriteOfADamagedReplicaIsSalvaged(t *testing.T) {
	d, away := newNode(1).create(1, "acme", 100_000), newNode(1).create(1, "acme", 100_000)
	d.writePage(1)
	committed := d.stream.Last()
	d.writePage(2)
	d.commit(committed)
	check(d.mem.FlipBit(d.file(), 8*5*4096))
	d.base.Damaged = true
	d.saveBase(d.stream.Base().Index)
	check(d.pool.Quarantine(d.dir))
	mendFrom(t, d.node, away.node).want(false, map[string][]byte{"unverified/acme.db": d.content})
	chooseFrom(t, d.node, away.node).want(true, map[string][]byte{"acme.db": d.content})
}

func TestADamagedReplicaWhoseLogReplacesItsBadPageIsChosen(t *testing.T) {
	for _, unconfirmed := range []uint64{0, 1, 2} {
		d, away := newNode(1).create(1, "acme", 100_000), newNode(1).create(1, "acme", 100_000)
		d.writePage(1)
		d.writePage(5)
		d.writePage(2)
		d.commit(d.stream.Last() - unconfirmed)
		check(d.mem.FlipBit(d.file(), 8*5*4096))
		d.base.Damaged = true
		d.saveBase(d.stream.Base().Index)
		check(d.pool.Quarantine(d.dir))
		mendFrom(t, d.node, away.node).want(false, map[string][]byte{"unverified/acme.db": d.content})
		chooseFrom(t, d.node, away.node).want(true, map[string][]byte{"acme.db": d.content})
	}
}

// A replica whose file is damaged lets entries go that others have, so its log's base says more than
// its file holds.
func TestChooseMendsNoOldFileInPlaceOfALaterOne(t *testing.T) {
	for _, about := range []string{"rots", "is quarantined", "is behind"} {
		t.Run("the later one "+about, func(t *testing.T) {
			begin := func() *db {
				d := newNode(1).create(1, "acme", 100_000)
				d.writePage(1)
				d.checkpoint()
				d.writePage(2)
				return d
			}
			quarantine := func(d *db) {
				d.base.Damaged = true
				d.saveBase(d.stream.Last())
				check(d.pool.Quarantine(d.dir))
			}
			old, later := begin(), begin()
			old.writePage(3)
			check(old.mem.FlipBit(old.file(), 8*5*4096))
			quarantine(old)
			if about != "is behind" {
				later.writePage(3)
				later.checkpoint()
				check(later.mem.FlipBit(later.file(), 8*7*4096))
			}
			if about == "is quarantined" {
				quarantine(later)
			}
			want := map[string][]byte{"unverified/acme.db": later.content}
			chooseFrom(t, old.node, later.node).want(false, want)
			chooseFrom(t, later.node, old.node).want(false, want)
		})
	}
}
