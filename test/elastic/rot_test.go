package elastic

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/flotilla-db/flotilla/test/harness"
)

// Replicas with damaged files still elect a leader, which is of no use to anybody.
func TestRescueSendsADatabaseWithNoSoundReplicaToSalvage(t *testing.T) {
	f := startFleet(t, harness.Options{Nodes: 3}, 1)
	name := f.databases[0]
	f.audit()
	harness.Stop(f.Nodes...)
	for _, n := range f.Nodes {
		f.rot(n, name)
		n.Start()
	}
	// No client asks for the database: the nodes find the rot by themselves.
	f.Eventually("status tells of it", func() error {
		return f.command(f.any(), "status", 3, "1 database with no sound replica", "3 nodes with damaged")
	})
	f.Eventually("rescue names the way on", func() error {
		return f.command(f.any(), "db rescue --accept-data-loss "+name, 1, "flotilla salvage")
	})
}

// One replica has missed writes and a second has lost its file, so only the third has them.
func TestTheOnlyReplicaWithTheLastWritesIsNeitherRemovedNorPurged(t *testing.T) {
	t.Parallel()
	f := startFleet(t, harness.Options{Nodes: 5, Flags: []string{"--log-limit", "32MiB"}}, 1)
	name := f.databases[0]
	f.audit()
	home := f.homes()[name]
	behind, damaged, whole, via := home[0], home[1], home[2], f.Others(home...)[0]
	behind.Kill()
	for row := range 48 { // more than a log keeps for it
		f.Eventually("a write is taken", func() error {
			_, err := via.Exec(name, fmt.Sprintf("REPLACE INTO rows VALUES (%d, randomblob(1e6))", row))
			return err
		})
	}
	damaged.Stop()
	whole.Kill()
	f.must(os.Remove(damaged.Replicas()[name][0]))
	damaged.Start()
	behind.Start()
	f.Eventually("status tells of the damage", func() error {
		return cmp.Or(f.command(via, "node confirm "+damaged.Name, 0),
			f.command(via, "node confirm "+behind.Name, 0),
			f.command(via, "status", 3, "1 database with no sound replica", "1 node down"))
	})
	f.Eventually("its removal is refused", func() error {
		return f.command(via, "node remove "+whole.Name, 1, "no majority without "+whole.Name)
	})

	f.must(os.RemoveAll(filepath.Join(whole.Dir, "log")))
	whole.Start()
	f.awaitSetAside(name, whole)
	f.Eventually("its copy is kept", func() error {
		return f.command(via, "set-aside purge --yes "+name, 3, "may be the last copy")
	})
}

func (f *fleet) rot(n *harness.Node, name string) {
	file, err := os.OpenFile(n.Replicas()[name][0], os.O_WRONLY, 0)
	f.must(err)
	_, err = file.WriteAt([]byte("rot"), 200)
	f.must(cmp.Or(err, file.Close()))
}

// No read has met the rot, so the other two replicas take themselves for sound.
func TestTheOnlySoundReplicaIsNotRemoved(t *testing.T) {
	t.Parallel()
	f := startFleet(t, harness.Options{Nodes: 4}, 1)
	name := f.databases[0]
	f.audit()
	home := f.homes()[name]
	via := f.Others(home...)[0]
	for _, n := range home[1:] { // which leaves its file plain
		n.Stop()
		n.Start()
		f.Eventually("all is well", func() error { return f.command(via, "status", 0) })
	}
	home[0].Kill()
	f.awaitDown(via, home[0])
	for _, n := range home[1:] {
		f.rot(n, name)
	}
	f.Eventually("its removal is refused", func() error {
		return f.command(via, "node remove "+home[0].Name, 1, "--lost "+home[0].Name)
	})
}
