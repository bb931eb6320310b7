package raftlog

import (
	"errors"
	"fmt"
	"syscall"
	"testing"

	"github.com/flotilla-db/flotilla/internal/disk"
)

// failCall has the nth call from now fail, and the result says which that was, if it has come.
func failCall(mem *disk.Mem, n int, with error) (hit *string) {
	hit = new(string)
	mem.SetFault(func(op disk.Op, name string) error {
		if n--; n != -1 || op == disk.OpSync { // a failed sync is the end, by design
			return nil
		}
		*hit = fmt.Sprint(op, " ", name)
		return with
	})
	return hit
}

// The log grows, spills, shrinks and turns over, and one call fails. It must go on as if none had,
// and a power loss at that point or any later one must lose nothing.
func TestUpkeepOutlivesAFailureAtEveryCall(t *testing.T) {
	for n := 0; ; n++ {
		mem := newMem()
		l := must(Open(mem, "log", tiny))
		stuck, busy := l.Create(1, Base{}, State{}), l.Create(2, Base{}, State{})
		appendOne(stuck, 100)
		check(l.flush())
		hit, reported := failCall(mem, n, syscall.EMFILE), 0
		note := func(err error) bool {
			if err != nil && !errors.Is(err, syscall.EMFILE) {
				t.Fatalf("after %s failed: %v", *hit, err)
			} else if err != nil {
				reported++
			}
			return err != nil
		}
		turn := func(i int) {
			appendOne(busy, 7000)
			if checkpoint(busy); i == 30 {
				checkpoint(stuck)
			}
			b := l.Seal()
			for note(b.Write()) {
			}
			if l.Done(b); i > 20 {
				if sp := stuck.Spill(); sp != nil {
					note(sp.Run())
					l.FinishSpill(sp)
				}
			}
			if c := l.Maintain(0); c != nil {
				note(c.Run())
				l.Finish(c)
			}
			crashed := mem.Clone()
			crashed.PowerLoss()
			l, err := Open(crashed, "log", tiny)
			if err != nil || l.Streams()[1].Last() != busy.Last() {
				t.Fatalf("a power loss after %s failed: %v", *hit, err)
			}
		}
		for i := range 35 {
			turn(i)
		}
		if mem.SetFault(nil); *hit == "" && n > 300 {
			return
		}
		for range 2 * callsBetweenRetries {
			appendOne(busy, 7000)
			checkpoint(busy)
			round(l, 0)
		}
		files := mem.Files()
		if reported > 1 || l.segments.first.Load() < l.end()-5*tiny.SegmentSize ||
			int64(len(files))*tiny.SegmentSize != l.DiskSize() {
			t.Fatalf("after %s failed: %d errors, and %q are left", *hit, reported, files)
		}
	}
}

func TestIOErrorAtOpenIsNotDamage(t *testing.T) {
	mem := newMem()
	l := must(Open(mem, "log", tiny))
	s := l.Create(1, Base{}, State{})
	for range 10 {
		appendOne(s, 3000)
		round(l, 0)
	}
	sp := s.Spill()
	check(sp.Run())
	l.FinishSpill(sp)
	check(l.Close())
	for _, errno := range []error{syscall.EIO, syscall.EMFILE, syscall.EACCES, syscall.ENOENT} {
		for n := range 80 {
			mem := mem.Clone()
			hit := failCall(mem, n, errno)
			_, err := Open(mem, "log", tiny)
			if err != nil && (!errors.Is(err, errno) || errors.Is(err, ErrDamaged)) {
				t.Fatalf("%s failed with %v: %v", *hit, errno, err)
			}
			mem.SetFault(nil)
			s := must(Open(mem, "log", tiny)).Streams()[0]
			if got := must(s.Read(1, 11, 1<<20).Run()); len(got) != 10 {
				t.Fatalf("%s failed with %v, and %d entries are left", *hit, errno, len(got))
			}
		}
	}
}
