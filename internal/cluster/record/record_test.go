package record

import (
	"encoding/json"
	"errors"
	"log/slog"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/disk"
)

var quiet = slog.New(slog.DiscardHandler)

func recorded(t testing.TB) (*disk.Mem, []byte) {
	fs := disk.NewMem(rand.New(rand.NewPCG(1, 1)))
	top := topology.New("cluster", []topology.Node{{Name: "n1", Zone: "<east & west>"}})
	top.Lay(rand.Uint64)
	if err := Write(fs, Record{Node: "n1", Secret: "f00d", Topology: top}); err != nil {
		t.Fatal(err)
	}
	fs.PowerLoss()
	b, err := disk.ReadFile(fs, File)
	if err != nil {
		t.Fatal(err)
	}
	return fs, b
}

func TestRecordBelongsToOneNode(t *testing.T) {
	fs, _ := recorded(t)
	if r, err := Read(fs, "n1", quiet); r.Cluster() != "cluster" || r.Secret != "f00d" {
		t.Fatal(r, err)
	}
	if _, err := Read(fs, "n2", quiet); err == nil || !strings.Contains(err.Error(), "n1") {
		t.Fatal(err)
	}
}

// Rot must neither change what the record says nor keep the node from starting.
func TestAnyFlippedBitIsNoticed(t *testing.T) {
	fs, b := recorded(t)
	sound, _ := Read(fs, "n1", quiet)
	for bit := range int64(8 * len(b)) {
		rotten := fs.Clone()
		if err := rotten.FlipBit(File, bit); err != nil {
			t.Fatal(err)
		}
		r, err := Read(rotten, "n1", quiet)
		if err != nil || r.Topology != nil &&
			(r.Secret != sound.Secret || string(r.Topology.Encode()) != string(sound.Topology.Encode())) {
			t.Fatalf("bit %d: %v, %v", bit, r, err)
		}
	}
}

func TestUnknownFormatIsNotDamage(t *testing.T) {
	fs, _ := recorded(t)
	r := recordJSON{Node: "n1", Topology: []byte(`{"format":999}`)}
	r.Checksum = r.sum()
	b, _ := json.Marshal(r)
	if err := disk.WriteFile(fs, File, b); err != nil {
		t.Fatal(err)
	}
	if _, err := Read(fs, "n1", quiet); !errors.Is(err, disk.ErrUnknownFormat) {
		t.Fatal(err)
	}
}

func FuzzRead(f *testing.F) {
	_, b := recorded(f)
	f.Add(b)
	f.Fuzz(func(t *testing.T, b []byte) {
		fs := disk.NewMem(rand.New(rand.NewPCG(1, 1)))
		if err := disk.WriteFile(fs, File, b); err != nil {
			t.Fatal(err)
		}
		Read(fs, "n1", quiet)
	})
}
