package elastic

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/test/harness"
)

// Machines are cloned, and their settings copied, while the nodes that they belong to are running.
func TestASecondNodeOfTheSameName(t *testing.T) {
	t.Parallel()
	f := startFleet(t, harness.Options{Secure: true}, 10)
	f.audit()
	common := []string{"--secret-file", f.SecretFile, "--join", f.Nodes[2].Peer}
	stop := f.write(f.databases, f.Nodes, 10*time.Millisecond)
	for slip, second := range map[string]func(*harness.Node) (dir string, flags []string){
		"a copy of the disk": func(n *harness.Node) (string, []string) { return n.Copy(), nil },
		"a copy of the settings": func(n *harness.Node) (string, []string) {
			return t.TempDir(), []string{"--advertise-peer", n.Peer, "--advertise-http", n.HTTP}
		},
	} {
		said := make(chan error)
		for _, n := range f.Nodes[:2] {
			dir, flags := second(n)
			go func() { said <- serve(t, n.Name, dir, slices.Concat(common, flags)...) }()
		}
		for range 2 {
			if err := <-said; !contains(err, "is running at") || !contains(err, "exit status 1") {
				t.Errorf("%s: got %.2000v", slip, err)
			}
		}
	}
	stop()
	f.audit()
	f.awaitNoStrays()
}

// The node's own record has it where it is, and only its peers know better.
func TestAReplacedMachineStartsAgain(t *testing.T) {
	t.Parallel()
	f := startFleet(t, harness.Options{}, 5)
	n := f.Join()
	f.awaitEven(4)
	n.Stop()
	dir, old := n.Copy(), []string{"--peer", n.Peer, "--http", n.HTTP}
	n.Relocate()
	n.Start()
	n.WaitReady()
	err := serve(t, n.Name, dir, append(old, "--insecure", "--join", f.Nodes[0].Peer)...)
	if !contains(err, "n4 is running at "+n.Peer) || !contains(err, "exit status 1") {
		t.Errorf("got %.2000v", err)
	}
	f.audit()
}

// strandable returns a database, and its nodes, whose loss leaves its part of the directory working.
func (f *fleet) strandable() (string, []*harness.Node) {
	homes := f.lastingHomes()
	for _, name := range f.databases {
		d, err := f.any().Describe(topology.ShardName(int(topology.Hash(name) >> 30)))
		f.must(err)
		left := 0
		for _, r := range d.Replicas {
			if !slices.Contains(homes[name], f.Node(r.Node)) {
				left++
			}
		}
		if 2*left > len(d.Replicas) {
			return name, homes[name]
		}
	}
	f.t.Fatal("every database shares its nodes with a majority of its shard")
	return "", nil
}

// Its three nodes start without their volumes, so no replica hears of the deletion.
func TestADatabaseReturnsAfterItsNameHasPassedOn(t *testing.T) {
	t.Parallel()
	f := startFleet(t, harness.Options{Nodes: 7}, 30)
	f.awaitEven(7)
	name, home := f.strandable()
	admin, idle := f.Others(home...)[0], f.Others(home...)[1]
	f.insert(idle, name) // so it knows the way, and has no reason to ask again

	harness.Stop(home...)
	var volumes []string
	for _, n := range home {
		volumes = append(volumes, n.Copy())
		n.Wipe()
		n.Start()
	}
	f.WaitReady()
	f.Eventually("it is deleted", func() error {
		if err := admin.Delete(name); harness.Status(err) != http.StatusNotFound {
			return err
		}
		return nil
	})
	harness.Kill(home...)
	f.awaitDown(admin, home...)
	f.Eventually("the name is used again", func() error { return admin.Create(name, nil) })
	for i, n := range home {
		n.Restore(volumes[i])
		n.Start()
	}
	f.WaitReady()
	f.Eventually("the name is served", func() error {
		rows, err := idle.Exec(name, "SELECT name FROM sqlite_schema")
		if err == nil && len(rows[0]) > 0 {
			t.Fatalf("the new database is empty, and the old one answered: %v", rows[0])
		}
		return err
	})
	f.awaitSetAside(name, home...)
}

// Every replica of a database is set aside, and the operator tidies up.
func TestTheLastCopiesAreNotPurgedOrRemovedByTheWay(t *testing.T) {
	t.Parallel()
	f := startFleet(t, harness.Options{Nodes: 5}, 20)
	f.awaitEven(5)
	name, homes := f.databases[0], f.lastingHomes()
	lost := homes[name]
	via := f.Others(lost...)[0]
	harness.Kill(lost...)
	f.awaitDown(via, lost...)
	f.must(f.command(via,
		"db rescue --all --accept-data-loss --lost-are-off --lost "+strings.Join(names(lost), ","), 3))
	for _, n := range lost {
		n.Start()
	}
	f.awaitSetAside(name, lost...)
	f.Eventually("the others are repaired", func() error {
		if s, err := f.status(); err != nil || s.AtRisk+s.Moving > 0 {
			return errors.Join(err, fmt.Errorf("%+v", s))
		}
		return nil
	})

	f.must(f.command(via, "set-aside purge --all --yes", 3, name+" on ", "--last-copies"))
	f.awaitSetAside(name, lost...)
	copies, err := f.setAside()
	f.must(err)
	for _, c := range copies {
		if home := homes[c.Name]; !within(home, lost) && strings.Contains(c.Reason, "as lost") {
			t.Errorf("%+v is in service, and was not purged", c)
		}
	}
	f.must(f.command(via, "set-aside purge --yes --last-copies --node "+lost[1].Name+" "+name, 0))

	// Once a node is removed, nothing shows what it has set aside.
	for gone, home := range homes {
		if within(home, lost) {
			f.must(via.Delete(gone))
		}
	}
	leaver := lost[0]
	leaver.ExpectExit()
	f.must(f.command(via, "node remove "+leaver.Name, 1, "set aside"))
	f.must(f.command(via, "set-aside purge --all --yes", 0))
	f.must(f.command(via, "node remove "+leaver.Name, 0))
}

// The only survivor was away while databases moved, so its directory does not show that two nodes
// which are merely down have their majority.
func TestAStaleDirectoryHidesAMajority(t *testing.T) {
	t.Parallel()
	f := startFleet(t, harness.Options{Nodes: 5, Flags: []string{"--dead-after", "2s"}}, 10)
	lost, stale, down := f.Nodes[:4], f.Nodes[4], []*harness.Node{f.Join(), f.Join()}
	f.Eventually("it knows of both", func() error { return f.command(stale, "status", 0, "n7") })
	stale.Kill()
	for _, n := range lost[:3] {
		f.Eventually(n.Name+" drains", func() error { return f.drain(n) })
	}
	for _, n := range lost[:3] {
		f.awaitState(n, "drained")
	}
	f.Eventually("all have moved", func() error {
		return forEach(f.databases, down[0].Healthy)
	})
	for _, name := range f.databases {
		f.insert(down[0], name)
	}
	harness.Kill(f.Others(stale)...)
	stale.Start()
	f.awaitDown(stale, f.Others(stale)...)
	line := "db rescue --all --accept-data-loss --lost-are-off --lost n1,n2,n3,n4"
	f.must(f.command(stale, line, 3, "_root: ", "--lost n6,n7", "Rescued 0 of 0"))

	for _, n := range down {
		n.Start()
	}
	f.Eventually("none lacks a majority", func() error { return f.command(stale, line, 0) })
	f.audit()
}

// An application that makes sure of its databases by creating them meets a rescued directory.
func TestAForgottenNameIsNotGivenAway(t *testing.T) {
	t.Parallel()
	f, safe, doomed, shards := twoCells(t)
	via, survivor, lost := safe[0], doomed[0], doomed[1:]
	survivor.Kill()
	f.awaitDown(via, survivor)
	f.create(40)
	for _, name := range f.databases {
		f.insert(via, name)
	}
	f.keepOnly(safe)

	harness.Kill(lost...)
	survivor.Start()
	f.awaitDown(via, lost...)
	for _, name := range shards {
		f.Eventually(name+" is rescued", func() error { return rescue(via, name, survivor, lost...) })
	}
	f.must(forEach(f.databases, func(name string) error {
		if via.Create(name, nil) == nil {
			return fmt.Errorf("%s exists, and was created again", name)
		}
		return nil
	}))
	f.audit()
}

// Nothing is lost as long as the volumes can be mounted again.
func TestARescueThatIsRefusedGivesNoVolumeUp(t *testing.T) {
	t.Parallel()
	f := startFleet(t, harness.Options{}, 2)
	name, via, unmounted := f.databases[0], f.Nodes[0], f.Nodes[1:]
	f.insert(via, name)
	f.audit()
	volumes := map[*harness.Node]string{}
	harness.Kill(unmounted...)
	for _, n := range unmounted {
		volumes[n] = n.Copy()
		n.Wipe()
		n.Start()
	}
	f.WaitReady()
	if _, err := via.Exec(name, "INSERT INTO rows VALUES (-1, 0)"); err == nil { // for which it lacks its keepers
		t.Fatal("one disk has taken a write")
	}
	for _, name := range []string{"typo", name, systems[1]} {
		f.expect(rescue(via, name, via), http.StatusConflict, "_root has no majority")
	}
	harness.Kill(unmounted...)
	for _, n := range unmounted {
		n.Restore(volumes[n])
		n.Start()
	}
	f.insert(via, name)
	f.audit()
}
