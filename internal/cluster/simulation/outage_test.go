package simulation

import (
	"bytes"
	"database/sql/driver"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster"
	"github.com/flotilla-db/flotilla/internal/cluster/record"
	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/test/knownbug"
)

func TestFoundersWithoutTheirVolumesDenyNoDatabase(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 3, func(w *world) {
		w.any().create("acme")
		w.kill(w.machines...)
		for _, m := range w.machines {
			<-m.last.ended
			w.locked(func() { w.format(m) })
		}
		w.start(w.machines...)
		time.Sleep(time.Minute)
		if status := w.any().write("acme"); status != database.NotApplied || w.topology() != nil {
			w.t.Errorf("a write got %v, in cluster %v", status, w.topology())
		}
	})
}

func TestANodeOnABareMountPointStillJoins(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 3, func(w *world) {
		m := w.machines[0]
		w.kill(m)
		<-m.last.ended
		w.locked(func() { w.format(m) })
		w.start(m)
		w.awaitReady(w.machines)
	})
}

// One survivor was away, and has replicas of the database and of its shard. The other has heard of
// the deletion, and has no replica of the shard.
func TestARescueAsksEveryNodeAboutDeletions(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 9, func(w *world) {
		names := w.fill(30)
		w.settle()
		top, p := w.topology(), w.any()
		var name string
		var stale, witness *machine
		for _, candidate := range names {
			r, _ := p.node.Lookup(p.ctx, candidate)
			shard := top.ShardFor(candidate).Nodes
			for _, node := range r.Nodes {
				if slices.Contains(shard, node) && slices.Contains(top.Root.Nodes, node) {
					name, stale = candidate, w.byName[node]
					witness = w.machines[slices.IndexFunc(w.machines, func(m *machine) bool {
						return !slices.Contains(shard, m.name)
					})]
				}
			}
		}
		if name == "" {
			w.t.Fatal("no database shares a node with both its shard and the root")
		}
		w.kill(stale)
		time.Sleep(5 * time.Second)
		p = w.running(witness)
		if err := p.node.Delete(p.ctx, cluster.Ref{Name: name}); err != nil {
			w.t.Fatal(err)
		}
		time.Sleep(2 * time.Second)
		lost := w.killAllBut([]*machine{stale, witness})
		w.kill(witness)
		w.start(stale, witness)
		time.Sleep(time.Second)
		w.eventually("everything is rescued", func() error { return w.rescueAll(lost) })
		time.Sleep(time.Minute)
		if status := w.any().write(name); status != database.NoGroup {
			w.t.Errorf("a write to a deleted database got %v", status)
		}
	})
}

func TestASplitThatTakesMinutesEnds(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 5, func(w *world) {
		p := w.any()
		for _, s := range w.topology().Shards { // each gets the rows of many names that are free again
			if _, err := p.node.Fleet().Directory().OnShard(p.ctx, s, hrana.SQL(`
				WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 2500)
				INSERT INTO databases (name, hash, id, state, nodes, owner)
				SELECT 'old-' || i, ?, i, 0, '', '' FROM n`, s.To-1)); err != nil {
				w.t.Fatal(err)
			}
		}
		w.slowSQL.Store(new(func(body []byte) time.Duration {
			if bytes.Contains(body, []byte("INSERT OR IGNORE INTO databases")) {
				return 15 * time.Second
			}
			return 0
		}))
		w.add(16)
		w.settle()
		if shards := len(w.topology().Shards); shards <= 4 {
			w.t.Errorf("there are %d shards, so none was split", shards)
		}
	})
}

// loseShard kills three of a shard's nodes, but none of spared, and starts all others again.
func (w *world) loseShard(name string, spared []string) (left []*machine) {
	shard := slices.DeleteFunc(slices.Clone(w.topology().ShardFor(name).Nodes),
		func(node string) bool { return slices.Contains(spared, node) })
	left = slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool {
		return slices.Contains(shard[:3], m.name)
	})
	w.kill(w.machines...)
	w.start(left...)
	time.Sleep(5 * time.Second)
	return left
}

func TestMostOfACellFindsADatabaseWithoutTheDirectory(t *testing.T) {
	t.Parallel()
	var broken error
	simulate(t, 1, 9, func(w *world) {
		p := w.any()
		p.createAndDelete("acme")
		p.create("acme")
		w.settle()
		r, _ := p.node.Lookup(p.ctx, "acme")
		m := w.loseShard("acme", r.Nodes[:2])[0]
		if status := w.running(m).write("acme"); status == database.NotApplied {
			broken = errors.New("a database with two of its three replicas is refused")
		} else if status != database.OK {
			w.t.Errorf("with three of nine nodes down, a write got %v", status)
		}
	})
	knownbug.Expect(t, "database-waits-for-the-directory", broken)
}

// Two of its nodes return with their volumes, and have a majority that has heard of no deletion.
func TestNoDatabaseThatWasDeletedWithoutATombstoneIsFoundInItsCell(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 9, func(w *world) {
		p := w.any()
		group := p.create("acme")
		w.settle()
		r, _ := p.node.Lookup(p.ctx, "acme")
		hidden := map[*machine]*replica{}
		w.locked(func() {
			for _, node := range r.Nodes {
				m := w.byName[node]
				hidden[m] = m.replicas[group]
				delete(m.replicas, group)
			}
		})
		w.eventually("it is deleted", func() error {
			return p.node.Delete(p.ctx, cluster.Ref{Name: "acme"})
		})
		left := w.loseShard("acme", r.Nodes[:2])
		w.locked(func() {
			for m, replica := range hidden {
				m.replicas[group] = replica
			}
		})
		for _, m := range left {
			if status := w.running(m).write("acme"); status != database.NotApplied {
				w.t.Errorf("a write at %s got %v", m.name, status)
			}
		}
	})
}

// Its volumes return once the directory and the nodes have made room for later deletions.
func TestADatabaseThatWasDeletedWithoutATombstoneStaysDeleted(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 5, func(w *world) {
		p := w.any()
		group := p.create("acme")
		w.settle()
		r, _ := p.node.Lookup(p.ctx, "acme")
		hidden := map[*machine]*replica{}
		w.locked(func() {
			for _, node := range r.Nodes {
				m := w.byName[node]
				hidden[m] = m.replicas[group]
				delete(m.replicas, group)
			}
		})
		w.eventually("it is deleted", func() error {
			return p.node.Delete(p.ctx, cluster.Ref{Name: "acme"})
		})
		shard := w.topology().ShardFor("acme").Group
		w.kill(w.machines...)
		time.Sleep(5 * time.Second)
		for _, m := range w.machines {
			must(t, record.WriteDeletions(m.fs, nil))
		}
		var err error
		w.locked(func() {
			_, err = w.groups[shard].openSQL().(driver.ExecerContext).ExecContext(w.t.Context(),
				`UPDATE span SET not_before = (SELECT max(not_before) FROM databases);
				DELETE FROM databases WHERE state = 0; DELETE FROM deletions`, nil)
			for m, replica := range hidden {
				m.replicas[group] = replica
			}
		})
		must(t, err)
		w.start(w.machines...)
		time.Sleep(3 * time.Minute)
		if status := w.any().write("acme"); status != database.NoGroup {
			t.Errorf("a write to the deleted database got %v", status)
		}
		for m := range hidden {
			if len(w.running(m).SetAsideCopies()) != 1 {
				t.Errorf("%s has not set its replica aside", m.name)
			}
		}
	})
}

// A rescue has brought a deleted database back, and it has been in use since. A node that remembers
// the deletion returns. Then none of the database's replicas can be found for a while.
func TestARememberedDeletionSparesADatabaseThatWasRescuedSince(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 5, func(w *world) {
		group := w.any().create("acme")
		w.settle()
		var left []*machine
		w.locked(func() {
			config := w.groups[group].config
			other := slices.IndexFunc(w.machines, func(m *machine) bool {
				return config.MemberAt(m.name) == nil
			})
			left = []*machine{w.byName[config.Members[0].Node], w.machines[other]}
		})
		w.kill(left...)
		time.Sleep(5 * time.Second)
		p := w.any()
		if err := p.node.Delete(p.ctx, cluster.Ref{Name: "acme"}); err != nil {
			w.t.Fatal(err)
		}
		time.Sleep(2 * time.Second)
		lost := w.killAllBut(left)
		w.start(left...)
		time.Sleep(time.Second)
		w.eventually("everything is rescued", func() error { return w.rescueAll(lost) })
		for _, node := range lost {
			w.start(w.byName[node])
		}
		w.settle()
		if status := w.any().write("acme"); status != database.OK {
			w.t.Fatalf("scenario: a write to the rescued database got %v", status)
		}

		hidden := map[*machine]*replica{}
		w.locked(func() {
			group = w.latest(group).id
			for _, member := range w.groups[group].config.Members {
				m := w.byName[member.Node]
				hidden[m] = m.replicas[group]
				delete(m.replicas, group)
			}
		})
		w.eventually("the rescue ends", func() error { return w.rescueAll(nil) })
		w.locked(func() {
			for m, replica := range hidden {
				m.replicas[group] = replica
			}
		})
		time.Sleep(time.Minute)
		if status := w.any().write("acme"); status != database.OK {
			w.t.Errorf("once its replicas were back, a write got %v", status)
		}
	})
}

// Most of the cell is named as lost, and the rest rescues a database and deletes it. Then the lost
// nodes start alone. To them that is just like the rest being down.
func TestMostOfACellDoesNotFindADatabaseThatTheRestHasDeleted(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 9, func(w *world) {
		p := w.any()
		p.create("acme")
		w.settle()
		r, _ := p.node.Lookup(p.ctx, "acme")
		top := w.topology()
		var left []*machine
		for _, node := range top.ShardFor("acme").Nodes {
			if len(left) < 3 && !slices.Contains(r.Nodes[:2], node) {
				left = append(left, w.byName[node])
			}
		}
		if survivor := w.byName[r.Nodes[2]]; !slices.Contains(left, survivor) {
			left = append(left, survivor)
		}
		// Now and then the others are just the root's nodes, without which nothing can be rescued.
		root := slices.DeleteFunc(slices.Clone(top.Root.Nodes),
			func(node string) bool { return slices.Contains(r.Nodes[:2], node) })
		if !slices.ContainsFunc(left, func(m *machine) bool { return slices.Contains(root, m.name) }) {
			left = append(left, w.byName[root[0]])
		}
		lost := w.killAllBut(left)
		time.Sleep(5 * time.Second)
		p = w.running(left[0])
		w.eventually("everything is rescued", func() error { return w.rescueAll(lost) })
		w.eventually("it is deleted", func() error {
			return p.node.Delete(p.ctx, cluster.Ref{Name: "acme"})
		})
		w.kill(left...)
		for _, node := range lost {
			w.locked(func() { w.byName[node].retired, w.unfenced = false, true }) // nobody is there to tell it
			w.start(w.byName[node])
		}
		time.Sleep(5 * time.Second)
		p = w.running(w.byName[lost[0]])
		if r, err := p.node.Lookup(p.ctx, "acme"); err == nil {
			w.t.Errorf("its name leads to %v", r.Nodes)
		}
	})
}
