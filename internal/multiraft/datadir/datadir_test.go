package datadir

import (
	"errors"
	"math/rand/v2"
	"path"
	"slices"
	"testing"

	"github.com/flotilla-db/flotilla/internal/disk"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// populated returns a disk with a log and the replicas of groups 1 and 2, all synced.
func populated(t *testing.T, seed uint64) *disk.Mem {
	mem := disk.NewMem(rand.New(rand.NewPCG(seed, 0)))
	for _, dir := range []string{Log, Replica(1, 1, 0), Replica(2, 1, 0)} {
		check(t, mem.MkdirAll(dir))
		check(t, disk.WriteFile(mem, path.Join(dir, "file"), []byte(dir)))
	}
	check(t, New(mem).syncDirs(replicaDir, "."))
	return mem
}

// start does what an engine does on a disk whose identity is retired.
func start(d *Dir) error {
	if _, err := d.FinishRetiring(); err != nil {
		return err
	}
	return d.SetReplicasAside(func(string) error { return nil })
}

func TestRetiringSurvivesPowerLossAtAnyStep(t *testing.T) {
	want := []string{
		"retired/0000000000000001/file", "retired/0000000000000002/file", "retired/log/file",
	}
	for seed := range uint64(1000) {
		mem := populated(t, seed)
		check(t, New(mem).MarkRetired(7))
		steps := seed % 40
		mem.SetFault(func(disk.Op, string) error {
			if steps == 0 {
				return errors.New("no power")
			}
			steps--
			return nil
		})
		if err := start(New(mem)); err != nil && seed%40 == 39 {
			t.Fatal("the last steps are not tried")
		}
		mem.SetFault(nil)
		mem.PowerLoss()
		check(t, start(New(mem)))
		if mem.PowerLoss(); !slices.Equal(mem.Files(), want) {
			t.Fatalf("seed %d: %v", seed, mem.Files())
		}
	}
}

func TestRetiredFilesGoAsTheyAreReplaced(t *testing.T) {
	d := New(populated(t, 0))
	check(t, d.MarkRetired(7))
	if floor, err := d.FinishRetiring(); floor != 7 || err != nil {
		t.Fatalf("floor %d, %v", floor, err)
	}
	check(t, start(d))
	_, err := d.Sweep(nil)
	check(t, err)
	var got []string
	for _, group := range []uint64{3, 1, 1, 2} {
		if dir, ok := d.Replaced(group); ok {
			got = append(got, dir)
		}
	}
	if !slices.Equal(got, []string{"retired/0000000000000001", "retired"}) {
		t.Errorf("obsolete: %v", got)
	}
}

func TestSweepKeepsWhatIsNamed(t *testing.T) {
	mem, kept := populated(t, 0), Replica(1, 1, 0)
	present, err := New(mem).Sweep(map[string]bool{kept: true, Replica(2, 1, 1): true})
	check(t, err)
	if len(present) != 1 || !present[kept] ||
		!slices.Equal(mem.Files(), []string{kept + "/file", "log/file"}) {
		t.Errorf("present %v, files %v", present, mem.Files())
	}
}
