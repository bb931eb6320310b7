package raftlog

import (
	"fmt"
	"testing"

	"github.com/flotilla-db/flotilla/internal/disk"
)

// draftingStep is a step of a log that is mostly short of room, and has a position to record.
func (tr *trial) draftingStep() {
	check(tr.log.MakeSlots())
	tr.log.Conserve(tr.rng.IntN(20) > 0)
	if tr.rng.IntN(4) == 0 {
		position := fmt.Sprint(tr.rng.IntN(100))
		tr.log.SetMeta("position", []byte(position))
		tr.now.meta["position"] = position
	}
	tr.stepWithSpills()
}

func TestCrashesLeaveWholeDrafts(t *testing.T) {
	drafted := 0
	for seed := range uint64(60) {
		tr := newTrial(t, seed)
		for range 1500 {
			if tr.draftingStep(); tr.log.drafts.durable != nil {
				drafted++
			}
		}
	}
	if drafted == 0 {
		t.Fatal("no draft was written")
	}
}

func TestDamageToDraftsIsNeverSilent(t *testing.T) {
	damageClosedLogs(t, (*trial).draftingStep, func(tr *trial, mem *disk.Mem) string {
		const slots = "a/log/" + slotsName
		switch tr.rng.IntN(4) {
		case 0:
			check(mem.RemoveAll(slots))
			return "lost slots"
		case 1:
			check(mem.FlipBit(slots, 8*blockSize*tr.rng.Int64N(2)+tr.rng.Int64N(8<<tr.rng.IntN(13))))
			return "a flipped bit in a slot"
		}
		return tr.damage(mem)
	})
}

// An entry holds the log, and the disk has no block to spare.
func TestPositionsTakeNoRoomInALogThatCannotGrow(t *testing.T) {
	mem := newMem()
	l := must(Open(mem, "log", tiny))
	check(l.MakeSlots())
	appendOne(l.Create(1, Base{}, State{}), 10)
	l.Conserve(true)
	round(l, 0)
	mem.SetCapacity(mem.Used())
	left := l.Left()
	for position := range uint64(2000) {
		want := le.AppendUint64(nil, position)
		l.SetMeta("position", want)
		if round(l, 0); position%100 == 0 {
			mem.PowerLoss()
			if l = must(Open(mem, "log", tiny)); string(l.Meta("position")) != string(want) {
				t.Fatalf("position %d was lost", position)
			}
		}
	}
	if used := left - l.Left(); used >= blockSize {
		t.Fatalf("they took %d bytes", used)
	}
}

func TestLogWithoutSlotsOpensOnAFullDisk(t *testing.T) {
	mem := newMem()
	l := must(Open(mem, "log", tiny))
	mem.SetCapacity(mem.Used())
	check(l.MakeSlots())
	for _, value := range []string{"first", "second"} {
		l.Conserve(true)
		l.SetMeta("key", []byte(value))
		check(l.flush())
	}
	l, err := Open(mem, "log", tiny)
	if err != nil || string(l.Meta("key")) != "second" {
		t.Fatalf("the record was lost: %v", err)
	}
}

func TestALogOnAFullDiskGivesBackWhatItGrewBy(t *testing.T) {
	l := must(Open(newMem(), "log", tiny))
	s := l.Create(1, Base{}, State{})
	l.KeepFewSpares(true)
	for l.Size() < 2*maxSpareSegments*l.SegmentSize() {
		appendOne(s, 1000)
		round(l, 0)
	}
	checkpoint(s)
	for range 10 {
		round(l, 0)
	}
	if spare := l.Left() / l.SegmentSize(); spare != reserveSegments || l.Size() > 3*l.SegmentSize() {
		t.Errorf("it has %d spare files, and uses %d bytes", spare, l.Size())
	}
}
