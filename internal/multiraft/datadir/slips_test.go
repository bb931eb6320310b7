package datadir

import (
	"path"
	"slices"
	"syscall"
	"testing"

	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/raftlog"
)

// A log that is set aside may have the only copy of the last writes. These are the ways in which its
// set can come to look empty although nothing was purged.

func retire(t *testing.T, mem *disk.Mem) {
	t.Helper()
	check(t, open(mem).MarkRetired("why"))
	check(t, open(mem).FinishRetiring(now))
}

// start does what a node does to its directory as it starts, given the log in it.
func start(t *testing.T, mem *disk.Mem) {
	t.Helper()
	log, claims := openLog(t, mem), map[string]Claim{}
	for _, s := range log.Streams() {
		claims[Replica(s.Group(), 1, 0)] = Current
	}
	_, err := reconcile(open(mem), claims)
	check(t, err)
	check(t, log.Close())
	namesAside(t, mem)
}

func TestFilesMovedBackByHandLeaveTheirLog(t *testing.T) {
	mem := populated(t, 0)
	retire(t, mem)
	check(t, mem.RemoveAll(Replicas))
	check(t, mem.Rename(path.Join(setDir(1), Replicas), Replicas))
	start(t, mem)
	expectEntries(t, mem, 1, 3)
	if names := namesAside(t, mem); !slices.Contains(names, "c") {
		t.Errorf("only %v can be purged", names)
	}
}

func TestAnOldLogDoesNotTakeFilesFromANewerOne(t *testing.T) {
	mem := populated(t, 0)
	log := openLog(t, mem)
	log.Streams()[0].Append([]raftlog.Entry{{Index: 3, Term: 1}})
	check(t, log.Close())
	retire(t, mem)
	populate(t, mem) // from a backup
	check(t, mem.RemoveAll(Replicas))
	start(t, mem)
	streams, err := raftlog.Inspect(mem, path.Join(setDir(1), Log))
	if names := namesAside(t, mem); err != nil || streams[0].Last() != 3 || !slices.Equal(names, []string{"a"}) {
		t.Fatal(err, mem.Files())
	}
}

func TestALogThatCannotBeReadForAMomentIsKept(t *testing.T) {
	mem := populated(t, 0)
	check(t, open(mem).MarkRetired("why"))
	mem.SetFault(func(op disk.Op, name string) error {
		if op == disk.OpOpen && path.Dir(name) == path.Join(setDir(1), Log) {
			return syscall.EMFILE
		}
		return nil
	})
	_ = open(mem).FinishRetiring(now)
	mem.SetFault(nil)
	check(t, open(mem).FinishRetiring(now))
	if names := namesAside(t, mem); !slices.Equal(names, []string{"a", "b", "c"}) {
		t.Fatalf("the log would go with %v", names)
	}
}

func TestAFileThatWasRenamedByHandIsSetAside(t *testing.T) {
	mem := populated(t, 0)
	check(t, mem.Rename(dirA+"/a.db", dirA+"/a.sqlite"))
	_, err := reconcile(open(mem), map[string]Claim{dirB: Current})
	if check(t, err); !slices.Contains(mem.Files(), path.Join(setDir(1), dirA, "a.sqlite")) {
		t.Fatal(mem.Files())
	}
}
