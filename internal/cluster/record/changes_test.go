package record

import (
	"bytes"
	"fmt"
	"log/slog"
	"testing"

	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/disk"
)

func TestALargeTopologyIsSeldomWrittenWhole(t *testing.T) {
	top, fsys, w := topology.New("test", []topology.Node{{Name: "a"}, {Name: "b"}, {Name: "c"}}), disk.NewMem(nil), new(Writer)
	top.Lay(func() uint64 { return 1 })
	read := func() *topology.Topology {
		t.Helper()
		r, err := Read(fsys.Synced(), "a", slog.Default())
		if err != nil {
			t.Fatal(err)
		}
		return r.Topology
	}
	whole := 0
	for i := range 300 {
		next := top.Clone()
		next.Join(topology.Node{Name: fmt.Sprint("n", i)})
		next.Succeed(top)
		if top = next; w.Write(fsys, Record{Node: "a", Topology: top}) != nil || (i%7 == 0 || w.whole == top) && !bytes.Equal(read().Encode(), top.Encode()) {
			t.Fatalf("version %d is not on the disk", top.Version)
		}
		if i >= 100 && w.whole == top {
			whole++
		}
	}
	if whole > 10 || w.whole == top {
		t.Errorf("it was written whole %d times in 200, or last", whole)
	}
	changes, _ := disk.ReadFile(fsys, ChangesFile)
	for at := 0; at < len(changes); at += 97 {
		rotten := bytes.Clone(changes)
		rotten[at] ^= 1
		disk.WriteFile(fsys, ChangesFile, rotten)
		if got := read().Encode(); !bytes.Equal(got, w.whole.Encode()) && !bytes.Equal(got, top.Encode()) {
			t.Fatalf("rot at byte %d makes a version that never was", at)
		}
	}
}
