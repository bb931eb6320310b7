package cluster

import (
	"log/slog"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/disk"
)

var quiet = slog.New(slog.DiscardHandler)

func recorded(t testing.TB) (*disk.Mem, []byte) {
	fs := disk.NewMem(rand.New(rand.NewPCG(1, 1)))
	top := topology.New("cluster", []topology.Node{{Name: "n1", Zone: "<east & west>"}})
	top.Lay(newGroup)
	if err := writeRecord(fs, "n1", top); err != nil {
		t.Fatal(err)
	}
	fs.PowerLoss()
	b, err := disk.ReadFile(fs, recordFile)
	if err != nil {
		t.Fatal(err)
	}
	return fs, b
}

func TestRecordBelongsToOneNode(t *testing.T) {
	fs, _ := recorded(t)
	if r, err := ReadRecord(fs, "n1", quiet); r == nil || r.topology.Cluster != "cluster" {
		t.Fatal(r, err)
	}
	if _, err := ReadRecord(fs, "n2", quiet); err == nil || !strings.Contains(err.Error(), "n1") {
		t.Fatal(err)
	}
}

// Rot must neither change what the record says nor keep the node from starting.
func TestAnyFlippedBitIsNoticed(t *testing.T) {
	fs, b := recorded(t)
	sound, _ := ReadRecord(fs, "n1", quiet)
	for bit := range int64(8 * len(b)) {
		rotten := fs.Clone()
		if err := rotten.FlipBit(recordFile, bit); err != nil {
			t.Fatal(err)
		}
		r, err := ReadRecord(rotten, "n1", quiet)
		if err != nil || r != nil &&
			string(r.topology.Encode()) != string(sound.topology.Encode()) {
			t.Fatalf("bit %d: %v, %v", bit, r, err)
		}
	}
}

func FuzzReadRecord(f *testing.F) {
	_, b := recorded(f)
	f.Add(b)
	f.Fuzz(func(t *testing.T, b []byte) {
		fs := disk.NewMem(rand.New(rand.NewPCG(1, 1)))
		if err := disk.WriteFile(fs, recordFile, b); err != nil {
			t.Fatal(err)
		}
		ReadRecord(fs, "n1", quiet)
	})
}

func TestP99(t *testing.T) {
	c := new(Cluster)
	for i := range 1000 {
		c.Observe(time.Duration(i) * 100 * time.Microsecond)
	}
	if requests, p99 := c.traffic.drain(); requests != 1000 || p99 < 99 || p99 > 99*1.125 {
		t.Errorf("%d requests with a p99 of %v ms", requests, p99)
	}
}
