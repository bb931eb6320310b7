package raftlog

import (
	"fmt"
	"path"
	"slices"
	"testing"

	"github.com/flotilla-db/flotilla/internal/disk"
)

func spillFiles(mem *disk.Mem) []string {
	return slices.DeleteFunc(mem.Files(), func(name string) bool { return !isSpill(path.Base(name)) })
}

// stepWithSpills also starts spills, and ends them or crashes in them much later.
func (tr *trial) stepWithSpills() {
	switch roll, sp := tr.rng.IntN(40), tr.spill; {
	case roll > 7:
		tr.step()
	case sp == nil:
		if s := tr.log.streams[tr.rng.Uint64N(8)]; s != nil {
			tr.spill = s.Spill()
		}
	case roll == 0 && tr.rng.IntN(4) == 0:
		tr.crashDuring(sp.Run)
	default:
		if err := sp.Run(); !isFull(err) {
			check(err)
		}
		tr.log.FinishSpill(sp)
		tr.spill = nil
	}
}

func TestCrashesLoseNoSpilledEntry(t *testing.T) {
	soleCopies := 0
	for seed := range uint64(300) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			tr := newTrial(t, seed)
			for range 1500 {
				before := tr.log
				if tr.stepWithSpills(); tr.log == before {
					continue
				}
				named := 0
				for _, s := range tr.log.Streams() {
					if s.spill != nil {
						named++
						if s.entries[0].pos == nowhere {
							soleCopies++
						}
					}
				}
				if files := spillFiles(tr.mem); len(files) != named {
					t.Fatalf("%d streams have spilled, and Open left %q", named, files)
				}
			}
		})
	}
	if t.Logf("%d spills were the only copy at a restart", soleCopies); soleCopies == 0 {
		t.Fatal("no spill outlived its segments")
	}
}

func TestDamageToASpillIsNeverSilent(t *testing.T) {
	damageClosedLogs(t, (*trial).stepWithSpills, (*trial).damageSpill)
}

func (tr *trial) damageSpill(mem *disk.Mem) string {
	files := spillFiles(mem)
	if len(files) == 0 {
		return "nothing"
	}
	name := files[tr.rng.IntN(len(files))]
	size := int64(len(must(disk.ReadFile(mem, name))))
	switch tr.rng.IntN(5) {
	case 0:
		check(mem.RemoveAll(name))
		return "a lost spill"
	case 1:
		check(must(mem.Open(name, disk.Existing)).Truncate(tr.rng.Int64N(size)))
		return "a short spill"
	case 2:
		for _, other := range mem.Files() {
			if !slices.Contains(files, other) {
				check(mem.RemoveAll(other))
			}
		}
		return "nothing left but spills"
	}
	check(mem.FlipBit(name, tr.rng.Int64N(8*size)))
	return "a flipped bit"
}

func TestSpillGivesTheLogBack(t *testing.T) {
	mem := newMem()
	l := must(Open(mem, "log", tiny))
	stuck := l.Create(1, Base{}, State{})
	for range 100 {
		appendOne(stuck, 3000)
		round(l, 0)
	}
	sp := stuck.Spill()
	check(sp.Run())
	l.FinishSpill(sp)
	round(l, 0)
	round(l, 0)
	if l.Size() > 3*tiny.SegmentSize || stuck.Age() != 0 || stuck.Spill() != nil {
		t.Fatalf("size %d, age %d", l.Size(), stuck.Age())
	}
	if got := must(stuck.Read(1, 101, 1<<30).Run()); len(got) != 100 || l.SpilledSize() < 100*3000 {
		t.Fatalf("%d entries are left, in %d bytes", len(got), l.SpilledSize())
	}
	checkpoint(stuck)
	if c := l.Maintain(0); c != nil && len(c.spills) > 0 {
		t.Fatal("the file would go before the base is durable")
	} else if c != nil {
		l.Finish(c)
	}
	round(l, 0)
	if files := spillFiles(mem); len(files) > 0 || l.SpilledSize() != 0 {
		t.Fatalf("%q, of %d bytes, outlived the checkpoint", files, l.SpilledSize())
	}
}

func TestSpilledEntriesOutlastTheirCheckpointForAConsumer(t *testing.T) {
	for name, end := range map[string]func(*Log){
		"released":       func(l *Log) { l.Release(1, 100) },
		"no longer held": func(l *Log) { l.Hold(0, false) },
	} {
		mem := newMem()
		l := must(Open(mem, "log", tiny))
		l.Hold(1<<40, false)
		stuck, busy := l.Create(1, Base{}, State{}), l.Create(2, Base{}, State{})
		l.Release(2, 1<<60)
		churn := func() {
			for range 100 {
				appendOne(busy, 3000)
				checkpoint(busy)
				round(l, 0)
			}
		}
		for range 100 {
			appendOne(stuck, 3000)
			round(l, 0)
		}
		sp := stuck.Spill()
		check(sp.Run())
		l.FinishSpill(sp)
		churn()
		checkpoint(stuck)
		churn()
		if !l.Retains(1) || len(must(stuck.Read(1, 101, 1<<30).Run())) != 100 {
			t.Fatal("the checkpoint has taken the entries from the consumer")
		}
		if restarted := must(Open(mem.Synced(), "log", tiny)); restarted.Streams()[0].Last() != 100 {
			t.Error("a restart has lost the stream's place")
		}
		end(l)
		churn()
		if files := spillFiles(mem); len(files) > 0 || l.SpilledSize() != 0 || l.Size() > 3*tiny.SegmentSize {
			t.Errorf("%s: %q are left, and %d bytes of log", name, files, l.Size())
		}
	}
}
