package datadir

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/multiraft/membership"
	"github.com/flotilla-db/flotilla/internal/pages"
	"github.com/flotilla-db/flotilla/internal/raftlog"
)

var (
	now        = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	dirA, dirB = Replica(1, 1, 0), Replica(2, 1, 0)
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(mem *disk.Mem) *Dir { return New(mem, pages.NewPool(mem, pages.Options{})) }

func openLog(t *testing.T, mem *disk.Mem) *raftlog.Log {
	log, err := raftlog.Open(mem, Log, raftlog.Options{SegmentSize: 16 << 10})
	check(t, err)
	return log
}

// populate gives a disk three databases with an entry each, all synced. c is in the log alone.
func populate(t *testing.T, mem *disk.Mem) {
	log := openLog(t, mem)
	for i, name := range []string{"a", "b", "c"} {
		group, base := uint64(i+1), Base{Replica: 1, Config: membership.Config{Name: name}}
		s := log.Create(group, raftlog.Base{Index: 1, Term: 1, Data: base.Encode()}, raftlog.State{})
		s.Append([]raftlog.Entry{{Index: 2, Term: 1, Data: []byte(name)}})
		if dir := Replica(group, 1, 0); name != "c" {
			check(t, mem.MkdirAll(dir))
			check(t, disk.WriteFile(mem, path.Join(dir, name+".db"), []byte(name)))
			check(t, disk.SyncDirs(mem, dir))
		}
	}
	check(t, log.Close())
}

func populated(t *testing.T, seed uint64) *disk.Mem {
	mem := disk.NewMem(rand.New(rand.NewPCG(seed, 0)))
	populate(t, mem)
	return mem
}

// interrupt cuts the power after each number of calls in turn, until work finishes before that.
func interrupt(t *testing.T, prepare, work func(*disk.Mem) error, judge func(*disk.Mem)) {
	for calls, finished := 0, false; !finished; calls++ {
		for seed := range uint64(25) {
			mem, left := populated(t, seed), calls
			check(t, prepare(mem))
			mem.SetFault(func(disk.Op, string) error {
				if left--; left < 0 {
					return errors.New("no power")
				}
				return nil
			})
			finished = work(mem) == nil && left >= 0
			mem.SetFault(nil)
			mem.PowerLoss()
			judge(mem)
		}
	}
}

func namesAside(t *testing.T, mem *disk.Mem) (names []string) {
	copies, err := open(mem).Copies()
	check(t, err)
	for _, c := range copies {
		names = append(names, c.Name)
	}
	return names
}

// expectEntries checks that a set has a log with the entries of so many databases.
func expectEntries(t *testing.T, mem *disk.Mem, set, count int) {
	t.Helper()
	streams, err := raftlog.Inspect(mem, path.Join(setDir(set), Log))
	if err != nil || len(streams) != count || streams[0].Last() != 2 {
		t.Fatalf("%d streams, %v", len(streams), err)
	}
}

func TestRetiringSurvivesPowerLossAtAnyStep(t *testing.T) {
	finish := func(mem *disk.Mem) error { return open(mem).FinishRetiring(now) }
	mark := func(mem *disk.Mem) error { return open(mem).MarkRetired("why") }
	interrupt(t, mark, finish, func(mem *disk.Mem) {
		check(t, finish(mem))
		mem.PowerLoss()
		live := func(name string) bool {
			return !strings.HasPrefix(name, SetAside) || strings.HasSuffix(name, ".db")
		}
		if !slices.Equal(namesAside(t, mem), []string{"a", "b", "c"}) ||
			slices.ContainsFunc(mem.Files(), live) {
			t.Fatal(mem.Files())
		}
		expectEntries(t, mem, 1, 3)
	})
}

func TestRetiringTakesAlongADirectoryThatCannotBeTouched(t *testing.T) {
	mem := populated(t, 0)
	mem.SetFault(func(_ disk.Op, name string) error {
		if strings.Contains(name, dirA) {
			return fs.ErrPermission
		}
		return nil
	})
	check(t, open(mem).MarkRetired("why"))
	check(t, open(mem).FinishRetiring(now))
	_, others, err := open(mem).Reconcile(nil, nil)
	if check(t, err); open(mem).Tidy(others, nil, now) == nil {
		t.Error("nothing reports the file that still looks current")
	}
	mem.SetFault(nil)
	check(t, open(mem).Tidy(others, nil, now))
	current := func(name string) bool { return strings.HasSuffix(name, ".db") }
	if !slices.Equal(namesAside(t, mem), []string{"a", "b", "c"}) || slices.ContainsFunc(mem.Files(), current) {
		t.Fatal(mem.Files())
	}
	expectEntries(t, mem, 1, 3)
}

func TestASecondRetirementKeepsTheFirst(t *testing.T) {
	mem := populated(t, 0)
	for range 2 {
		check(t, open(mem).MarkRetired("why"))
		check(t, open(mem).FinishRetiring(now))
		populate(t, mem)
	}
	expectEntries(t, mem, 1, 3)
	expectEntries(t, mem, 2, 3)

	copies, err := open(mem).Copies()
	check(t, err)
	if c := copies[0]; len(copies) != 6 || c.Reason != "why" || !c.Since.Equal(now) || c.Size == 0 {
		t.Fatalf("%+v", copies)
	}
	for _, c := range copies[1:] {
		check(t, open(mem).Purge(c))
	}
	expectEntries(t, mem, 1, 3)
	if sets, _ := open(mem).sets(); !slices.Equal(sets, []int{1}) {
		t.Errorf("the sets are %v", sets)
	}
}

func TestAReplicaIsSetAsideOrStaysWhenThePowerFails(t *testing.T) {
	var extract *raftlog.Extract
	prepare := func(mem *disk.Mem) error {
		extract = openLog(t, mem).Streams()[0].Extract()
		return nil
	}
	var kept bool
	keep := func(mem *disk.Mem) error {
		_, err := open(mem).Keep(extract, "why", now)
		kept = err == nil
		return err
	}
	interrupt(t, prepare, keep, func(mem *disk.Mem) {
		if kept {
			expectEntries(t, mem, 1, 1)
		}
		// The node's log has not let go of it yet.
		present, err := reconcile(open(mem), map[string]Claim{dirA: Current, dirB: Current})
		check(t, err)
		if files, _ := mem.List(dirA); !present[dirA] || databaseIn(files) != "a" {
			t.Fatal(mem.Files())
		}
	})
}

func TestFilesOutliveAStartWithoutTheirLog(t *testing.T) {
	mem := populated(t, 0)
	_, err := reconcile(open(mem), nil)
	if check(t, err); !slices.Equal(namesAside(t, mem), []string{"a", "b"}) {
		t.Fatal(mem.Files())
	}
	present, err := reconcile(open(mem), map[string]Claim{dirA: Current, dirB: Current})
	check(t, err)
	if data, _ := disk.ReadFile(mem, dirA+"/a.db"); len(present) != 2 || string(data) != "a" {
		t.Fatal(mem.Files())
	}
}

func TestOnlyWhatIsObsoleteOrStagedIsDeleted(t *testing.T) {
	mem, staged := populated(t, 0), Replica(4, 1, 0)
	check(t, mem.MkdirAll(staged))
	check(t, disk.WriteFile(mem, staged+"/staged", nil))
	_, err := reconcile(open(mem), map[string]Claim{dirA: Current, dirB: Obsolete})
	check(t, err)
	if dirs, _ := mem.List(Replicas); len(dirs) != 1 || len(namesAside(t, mem)) > 0 {
		t.Fatal(mem.Files())
	}
}

func reconcile(d *Dir, claims map[string]Claim) (map[string]bool, error) {
	ends := map[string]End{}
	for dir := range claims {
		ends[dir] = End{Term: 1, Index: 2} // as populate leaves them
	}
	present, others, err := d.Reconcile(claims, ends)
	if err != nil {
		return nil, err
	}
	return present, d.Tidy(others, claims, now)
}

func TestThoseLeftBehindKnowNothingOfASurvivorsCopy(t *testing.T) {
	mem := populated(t, 0)
	log, rescued := openLog(t, mem), membership.Config{Name: "a", Rescue: membership.Rescue{Below: 99, Survivor: 1}}
	log.Streams()[0].SetBase(raftlog.Base{Index: 1, Term: 1, Data: Base{Replica: 1, Config: rescued}.Encode()})
	check(t, errors.Join(log.Close(), open(mem).MarkRetired("why"), open(mem).FinishRetiring(now)))
	copies, err := open(mem).Copies()
	check(t, err)
	if a, b := copies[0], copies[1]; a.KnownTo(&membership.Config{}) || !a.KnownTo(&rescued) ||
		!b.KnownTo(&membership.Config{}) {
		t.Errorf("%+v", copies)
	}
}

// The new set takes the number of the one that was purged, which a power loss must not bring back.
func TestRetiringJustAfterAPurge(t *testing.T) {
	retire := func(mem *disk.Mem) error {
		return errors.Join(open(mem).MarkRetired("why"), open(mem).FinishRetiring(now))
	}
	interrupt(t, func(mem *disk.Mem) error {
		check(t, retire(mem))
		populate(t, mem)
		for group := range uint64(3) {
			check(t, open(mem).Purge(Copy{set: 1, dir: Replica(group+1, 1, 0)}))
		}
		return nil
	}, retire, func(mem *disk.Mem) { check(t, open(mem).FinishRetiring(now)) })
}
