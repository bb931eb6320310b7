package raftlog

import (
	"errors"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/flotilla-db/flotilla/internal/disk"
)

var pastRot = Options{SegmentSize: tiny.SegmentSize, AllowRot: true}

func TestNoFlippedBitCostsMoreThanOneStream(t *testing.T) {
	mem := newMem()
	l := must(Open(mem, "log", tiny))
	l.SetMeta("key", []byte("value"))
	for group := range uint64(3) {
		appendOne(l.Create(group+1, Base{Data: []byte("base")}, State{Term: 7, Vote: 3}), 150)
	}
	lengths := map[string]int64{l.segments.path(0): int64(l.Buffered())}
	round(l, 1<<30)
	spill := l.Streams()[0].Spill()
	check(spill.Run())
	l.FinishSpill(spill)
	lengths[l.segments.spillPath(l.lastSpill)] = l.SpilledSize()
	check(l.Close())
	for name, length := range lengths {
		for bit := range 8 * length {
			mem := mem.Clone()
			check(mem.FlipBit(name, bit))
			l, err := Open(mem, "log", pastRot)
			if err != nil {
				t.Fatalf("bit %d of %s: %v", bit, name, err)
			}
			whole := slices.DeleteFunc(l.Streams(), func(s *Stream) bool {
				return s.Rot() != nil || s.State().Vote != 3 || len(must(s.Read(1, 2, 1<<20).Run())) != 1
			})
			if len(whole) < 2 || len(whole) == 3 && l.Survived() == nil && name != l.segments.path(0) ||
				string(l.Meta("key")) != "value" {
				t.Fatalf("bit %d of %s leaves %d streams whole, after %v", bit, name, len(whole), l.Survived())
			}
		}
	}
}

func TestBadSectorsCostWhatTheyHeld(t *testing.T) {
	for what, c := range map[string]struct {
		under func(*Log, *Stream) string
		want  error
	}{
		"a spare file":       {func(l *Log, _ *Stream) string { return l.segments.path(l.segments.end.Load() - 1) }, nil},
		"the slots":          {func(l *Log, _ *Stream) string { return l.segments.slotsPath() }, nil},
		"what nothing needs": {func(l *Log, s *Stream) string { return l.segments.path(s.entries[50].pos) }, nil},
		"what is needed":     {func(l *Log, s *Stream) string { return l.segments.path(s.entries[93].pos) }, ErrDamaged},
		"the end":            {func(l *Log, _ *Stream) string { return l.segments.path(l.openAt - 1) }, ErrDamaged},
		"the whole disk":     {func(*Log, *Stream) string { return "" }, syscall.EIO},
	} {
		mem, l, s := keptForAFollower()
		check(l.MakeSlots())
		mem.SetFault(func(op disk.Op, name string) error {
			if op == disk.OpRead && strings.HasPrefix(name, c.under(l, s)) {
				return syscall.EIO
			}
			return nil
		})
		opened, err := Open(mem, "log", tiny)
		if !errors.Is(err, c.want) || c.want != ErrDamaged && errors.Is(err, ErrDamaged) ||
			err == nil && len(must(opened.Streams()[0].Read(91, 101, 1<<30).Run())) != 10 {
			t.Errorf("%s: got %v, want %v", what, err, c.want)
		}
	}
}

func TestBasesNeverFillTheLog(t *testing.T) {
	l := must(Open(newMem(), "log", Options{SegmentSize: tiny.SegmentSize, MaxSize: 1}))
	for group := range uint64(1000) {
		l.Create(group+1, Base{Data: make([]byte, 200)}, State{})
		for rounds := 0; rounds == 0 || l.Full(0); rounds++ {
			if round(l, 0); rounds == 100 {
				t.Fatalf("the log stays full of %d bases", group+1)
			}
		}
	}
}

func TestAFlippedBitInTheLastBatchIsNoTornWrite(t *testing.T) {
	mem := newMem()
	l := must(Open(mem, "log", tiny))
	l.SetMeta("key", []byte("value"))
	length := int64(l.Buffered())
	check(l.flush())
	for bit := range 8 * length {
		mem := mem.Clone()
		check(mem.FlipBit(l.segments.path(0), bit))
		if got := must(Open(mem, "log", tiny)); string(got.Meta("key")) != "value" || got.Survived() == nil {
			t.Fatalf("bit %d leaves %q, after %v", bit, got.Meta("key"), got.Survived())
		}
	}
}
