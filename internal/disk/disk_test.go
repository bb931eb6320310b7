package disk

import (
	"bytes"
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func newMem(seed uint64) *Mem { return NewMem(rand.New(rand.NewPCG(seed, 0))) }

func TestMemAgreesWithOS(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 0))
	mem, system := newMem(1), must(NewOS(t.TempDir()+"/new/root"))
	names := []string{"a", "b", "d/a", "d/e/a"}
	for step := range 3000 {
		kind, name, other := rng.IntN(12), names[rng.IntN(4)], names[rng.IntN(4)]
		off, data := rng.Int64N(20000), bytes.Repeat([]byte{byte(step)}, rng.IntN(9000))
		run := func(fs FS) error {
			switch kind {
			case 0:
				return fs.Rename(name, other)
			case 1:
				return fs.RemoveAll([]string{name, "d"}[off%2])
			case 2, 3:
				return fs.MkdirAll("d/e")
			}
			f, err := fs.Open(name, Mode(off%2))
			if err != nil {
				return err
			}
			defer f.Close()
			switch kind {
			case 4:
				return f.Truncate(off)
			case 5:
				return f.Allocate(off)
			}
			_, err = f.WriteAt(data, off)
			return err
		}
		if a, b := run(mem), run(system); errors.Is(a, fs.ErrNotExist) != (b != nil) {
			t.Fatalf("step %d: Mem says %v, the OS %v", step, a, b)
		}
		var used int64
		for _, name := range names {
			a, _ := ReadFile(mem, name)
			b, _ := ReadFile(system, name)
			if used += int64(len(a)); !bytes.Equal(a, b) {
				t.Fatalf("step %d: %s differs", step, name)
			}
		}
		if mem.Used() != used || !slices.Equal(must(mem.List(".")), must(system.List("."))) {
			t.Fatalf("step %d: space or names differ", step)
		}
	}
}

func TestPowerLossKeepsSyncedAndAnyPartOfTheRest(t *testing.T) {
	outcomes := map[string]bool{}
	for seed := range uint64(300) {
		m := newMem(seed)
		check(WriteFile(m, "f", bytes.Repeat([]byte("o"), 2*sectorSize)))
		f := must(m.Open("f", Existing))
		must(f.WriteAt(bytes.Repeat([]byte("n"), 2*sectorSize), 0))
		check(must(m.Open("unnamed", Create)).Sync())
		before := m.Clone()
		m.PowerLoss()
		if f.Sync() == nil {
			t.Fatal("a handle outlived the power loss")
		}
		if must(ReadFile(before, "f"))[0] != 'n' {
			t.Fatal("the clone lost power too")
		}
		data := must(ReadFile(m, "f"))
		outcomes[string(slices.Compact(data))+string(rune('0'+len(m.Files())))] = true
	}
	if len(outcomes) != 8 { // two sectors and a name
		t.Fatalf("outcomes: %v", outcomes)
	}
}

func TestWriteFileIsAtomic(t *testing.T) {
	m, old, fresh := newMem(1), bytes.Repeat([]byte("o"), 5000), bytes.Repeat([]byte("n"), 3000)
	check(WriteFile(m, "f", old))
	m.SetFault(func(op Op, _ string) error {
		for range 50 {
			crashed := m.Clone()
			crashed.PowerLoss()
			got := must(ReadFile(crashed, "f"))
			if !bytes.Equal(got, old) && !bytes.Equal(got, fresh) {
				t.Fatalf("mixed contents before %s", op)
			}
		}
		return nil
	})
	check(WriteFile(m, "f", fresh))
	m.SetFault(nil)
	m.PowerLoss()
	if !bytes.Equal(must(ReadFile(m, "f")), fresh) {
		t.Fatal("not durable")
	}
}

func TestFaults(t *testing.T) {
	m := newMem(1)
	check(WriteFile(m, "f", []byte{0}))
	check(m.FlipBit("f", 3))
	m.PowerLoss()
	if got := must(ReadFile(m, "f")); got[0] != 8 {
		t.Fatalf("flipped to %v", got)
	}
	m.SetCapacity(100)
	if err := WriteFile(m, "g", make([]byte, 100)); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("full disk: %v", err)
	}
	m.SetFault(func(Op, string) error { return syscall.EIO })
	if err := m.SyncDir("."); !errors.Is(err, ErrSync) {
		t.Fatalf("failed sync: %v", err)
	}
}

func TestLockExcludes(t *testing.T) {
	dir := t.TempDir()
	first := must(Lock(dir))
	if _, err := Lock(dir); err == nil {
		t.Fatal("locked twice")
	}
	check(first.Close())
	check(must(Lock(dir)).Close())
}

func TestCountAndSlowSync(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start, counted := time.Now(), Count(SlowSync(newMem(1), time.Second))
		check(WriteFile(counted, "f", make([]byte, 10)))
		took := time.Since(start)
		if counted.Syncs() != 2 || counted.BytesWritten() != 10 || took != 2*time.Second {
			t.Fatal(counted.Syncs(), counted.BytesWritten(), took)
		}
	})
}

func TestSyncsAreSlowOnlyWhileTheMarkerExists(t *testing.T) {
	marker := filepath.Join(t.TempDir(), "slow")
	synctest.Test(t, func(t *testing.T) {
		start, fs := time.Now(), SlowWhile(newMem(1), marker)
		check(fs.SyncDir("."))
		check(os.WriteFile(marker, nil, 0o600))
		check(fs.SyncDir("."))
		if took := time.Since(start); took != 200*time.Millisecond {
			t.Fatal(took)
		}
	})
}

func TestNothingIsWrittenToADirectoryThatTookTheRootsPlace(t *testing.T) {
	root := filepath.Join(t.TempDir(), "data")
	fs := must(NewOS(root))
	check(os.Rename(root, root+".covered"))
	check(os.Mkdir(root, 0o700))
	_, _, spaceErr := fs.Space()
	for _, err := range []error{WriteFile(fs, "file", nil), fs.MkdirAll("dir"), fs.RemoveAll("."), spaceErr} {
		if !errors.Is(err, ErrReplaced) {
			t.Error(err)
		}
	}
	if names := must(os.ReadDir(root)); len(names) > 0 {
		t.Error(names)
	}
}

func TestSyncOfARemovedFileFails(t *testing.T) {
	fs := must(NewOS(t.TempDir()))
	f := must(fs.Open("file", Create))
	defer f.Close()
	check(fs.Rename("file", "renamed"))
	check(f.Sync())
	check(fs.RemoveAll("renamed"))
	if err := f.Sync(); !errors.Is(err, os.ErrNotExist) || errors.Is(err, ErrSync) {
		t.Error(err)
	}
}
