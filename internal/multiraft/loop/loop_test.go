package loop_test

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/multiraft/loop"
	"github.com/flotilla-db/flotilla/internal/multiraft/loop/looptest"
)

func TestWhichErrorsStopTheEngine(t *testing.T) {
	for cause, stops := range map[error]bool{
		syscall.EIO: false, syscall.ENOSPC: false, disk.ErrSync: true, disk.ErrUnknownFormat: true,
	} {
		l, heard := looptest.New(1), 0
		l.Go(func() error { return fmt.Errorf("wrapped: %w", cause) }, func(error) { heard++ })
		l.Go(func() error { return nil }, func(error) { heard++ })
		l.Env.Settle()
		if errors.Is(l.Err(), cause) != stops || stops && heard != 0 || !stops && heard != 2 {
			t.Errorf("after %v: stopped by %v, and %d jobs were heard of", cause, l.Err(), heard)
		}
	}
}

func TestPanicInWorkIsItsError(t *testing.T) {
	l := looptest.New(1)
	var got error
	l.Go(func() error { panic("a bug") }, func(err error) { got = err })
	if l.Env.Settle(); !errors.Is(got, loop.ErrPanic) || l.Err() != nil {
		t.Errorf("got %v, and the engine stopped by %v", got, l.Err())
	}
}

func TestFirstReasonToStopIsKept(t *testing.T) {
	l := looptest.New(1)
	l.Stop(syscall.EIO)
	if l.Stop(syscall.EPERM); l.Err() != syscall.EIO {
		t.Error(l.Err())
	}
}

func TestFailuresShowWhileTheyLastAndAreLoggedSeldom(t *testing.T) {
	l := looptest.New(1)
	var log bytes.Buffer
	l.Logger = slog.New(slog.NewTextHandler(&log, nil))
	l.Fail("sweeping", errors.New("no broom"))
	for second := range 90 {
		l.Fail("dusting", fmt.Errorf("try %d", second))
		l.Pass(time.Second)
	}
	if got := l.Failures(); !slices.Equal(got, []string{"dusting: try 89"}) {
		t.Errorf("failing now: %q", got)
	}
	if n := strings.Count(log.String(), "dusting"); n != 2 {
		t.Errorf("logged %d times in a minute and a half", n)
	}
}

func TestSetSurvivesChangesDuringAVisit(t *testing.T) {
	type member struct {
		slot   loop.Slot
		visits int
	}
	for removed := range 1 << 5 {
		set := loop.NewSet(func(m *member) *loop.Slot { return &m.slot })
		var all [5]member
		var late member
		leaves := map[*member]bool{}
		for i := range all {
			set.Add(&all[i])
			set.Add(&all[i])
			leaves[&all[i]] = removed>>i&1 == 1
		}
		set.Each(func(m *member) {
			m.visits++
			if set.Add(&late); leaves[m] {
				set.Remove(m)
				set.Remove(m)
			}
		})
		for m, left := range leaves {
			if m.visits != 1 || set.Has(m) == left || slices.Contains(set.Members(), m) == left {
				t.Fatalf("removing %05b: %+v, left %v", removed, *m, left)
			}
			set.Remove(m)
		}
		if set.Len() != 1 || set.Members()[0] != &late {
			t.Fatalf("removing %05b and then the rest leaves %v", removed, set.Members())
		}
	}
}
