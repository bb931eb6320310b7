package raftlog

import (
	"errors"
	"maps"
	"strings"
	"testing"

	"github.com/zeebo/xxh3"

	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/format"
)

func contents(mem *disk.Mem) map[string]string {
	files := map[string]string{}
	for _, name := range mem.Files() {
		files[name] = string(must(disk.ReadFile(mem, name)))
	}
	return files
}

// Another build's log is not damaged: nobody may conclude that it can be thrown away.
func TestUnknownFormatIsRefusedUntouched(t *testing.T) {
	rename := func(l *Log, mem *disk.Mem, to func(string) string) {
		check(l.Close())
		for _, name := range mem.Files() {
			check(mem.Rename(name, to(name)))
		}
	}
	for name, write := range map[string]func(*Log, *disk.Mem){
		"a record of a new kind": func(l *Log, _ *disk.Mem) {
			l.appendRecord(100, 0)
			check(l.Close())
		},
		"one in the last batch, where a torn write could be": func(l *Log, _ *disk.Mem) {
			l.appendRecord(100, 0)
			check(l.flush())
		},
		"the number of a later format": func(l *Log, _ *disk.Mem) {
			l.appendRecord(recordFormat, 0, format.Log+1)
			check(l.Close())
		},
		"a record with fewer fields": func(l *Log, _ *disk.Mem) {
			l.appendRecord(recordState, 0, 1)
			check(l.Close())
		},
		"records that mean something else": func(l *Log, _ *disk.Mem) {
			l.appendRecord(recordState, 0, 99, 1, 1, 1)
			check(l.Close())
		},
		"a spill that holds something else": func(l *Log, _ *disk.Mem) {
			s := l.Streams()[0]
			sp := s.Spill()
			check(sp.Run())
			l.FinishSpill(sp)
			other := []byte("\x01\x00\x7fnot an entry")
			check(disk.WriteFile(l.segments.fs, l.segments.spillPath(s.spill.id), other))
			s.spill.hash = xxh3.Hash(other)
			l.appendBase(recordBase, s)
			check(l.Close())
		},
		"segments of another version": func(l *Log, mem *disk.Mem) {
			rename(l, mem, func(name string) string { return strings.Replace(name, nameSuffix, ".v9", 1) })
		},
		"segments named in another way": func(l *Log, mem *disk.Mem) {
			rename(l, mem, func(name string) string { return name + ".wal" })
		},
	} {
		t.Run(name, func(t *testing.T) {
			mem := newMem()
			l := must(Open(mem, "log", tiny))
			appendOne(l.Create(1, Base{}, State{}), 100)
			round(l, 0)
			write(l, mem)
			check(disk.WriteFile(mem, l.segments.spillPath(77), []byte("named by a new record")))
			before := contents(mem)
			_, err := Open(mem, "log", tiny)
			if !errors.Is(err, disk.ErrUnknownFormat) || errors.Is(err, ErrDamaged) {
				t.Errorf("got %v", err)
			}
			if !maps.Equal(before, contents(mem)) {
				t.Error("the files have changed")
			}
		})
	}
}

// An earlier build refuses the log only for as long as it meets the record.
func TestTheFormatOutlastsTheSegmentThatItWasWrittenTo(t *testing.T) {
	mem := newMem()
	l := must(Open(mem, "log", tiny))
	l.Upgrade()
	s := l.Create(1, Base{}, State{})
	for l.segments.first.Load() < 10*l.segments.size {
		appendOne(s, 1000)
		checkpoint(s)
		round(l, 0)
	}
	check(l.Close())
	if got := must(Open(mem, "log", tiny)).Meta(formatKey); len(got) != 1 || got[0] != format.Log {
		t.Errorf("the format is %v", got)
	}
}
