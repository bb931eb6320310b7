package faults

import (
	"path/filepath"
	"syscall"
	"testing"

	"github.com/flotilla-db/flotilla/test/harness"
)

func stopForRestart(t *testing.T, nodes ...*harness.Node) {
	t.Helper()
	for _, n := range nodes {
		n.ExpectExit()
		if err := syscall.Kill(n.PID(), syscall.SIGUSR1); err != nil {
			t.Fatal(err)
		}
	}
	for _, n := range nodes {
		if code := n.Wait(); code != 75 {
			t.Fatalf("%s exited with %d after SIGUSR1", n, code)
		}
	}
}

func TestRestartsUnderLoad(t *testing.T) {
	tr := start(t, harness.Options{Nodes: 3})
	for _, nodes := range [][]*harness.Node{tr.Nodes[:1], tr.Nodes[1:2], tr.Nodes} {
		tr.note("restarting %v", nodes)
		stopForRestart(t, nodes...)
		tr.restart(nodes...)
		tr.WaitReady()
		tr.allWritable()
	}
	tr.finish()
}

func TestARestartFoldsNothing(t *testing.T) {
	t.Parallel()
	s := newShelf(t, harness.Options{Nodes: 1})
	n := s.Nodes[0]
	hot := func() int {
		files, _ := filepath.Glob(filepath.Join(n.Dir, "db", "*", "hot"))
		return len(files)
	}
	s.change()
	s.Eventually("some database has a hot file", func() error {
		if hot() == 0 {
			return syscall.ENOENT
		}
		return nil
	})
	if stopForRestart(t, n); hot() == 0 {
		t.Fatal("the restart has folded the hot files")
	}
	n.Start()
	n.WaitReady()
	if n.Stop(); hot() > 0 {
		t.Fatal("the stop that followed has left hot files")
	}
}
