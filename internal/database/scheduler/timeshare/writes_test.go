package timeshare

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

const step = 4 * time.Millisecond

func places(n int) func(int) bool { return func(waiting int) bool { return waiting >= n } }

// race starts writes that need so much work, in that order, on one processor. It returns when each ended, and
// minus that for one that was refused.
func race(t *testing.T, patience time.Duration, work ...time.Duration) []time.Duration {
	ended := make([]time.Duration, len(work))
	synctest.Test(t, func(t *testing.T) {
		q, began := NewWrites(1, places(100)), time.Now()
		var processor sync.Mutex
		var all sync.WaitGroup
		for i, need := range work {
			w := q.Join(func() bool { return false })
			all.Go(func() {
				defer w.Leave()
				for done := time.Duration(0); done < need; done += step {
					if !w.Yield(step, patience-time.Since(began)+done) {
						ended[i] = -time.Since(began)
						return
					}
					if !processor.TryLock() {
						t.Error("two run at once")
						return
					}
					time.Sleep(step)
					processor.Unlock()
				}
				ended[i] = time.Since(began)
			})
		}
		all.Wait()
	})
	return ended
}

func TestAboutAsManyWritesFinishAsThereIsTimeFor(t *testing.T) {
	for _, writes := range []int{10, 100} {
		ended := race(t, 30*time.Second, slices.Repeat([]time.Duration{6 * time.Second}, writes)...)
		if slices.Min(ended[:4]) < 0 || slices.Min(ended) < -36*time.Second || ended[writes-1] > 0 {
			t.Errorf("of %d: %v", writes, ended)
		}
	}
}

func TestTheOldestWriteIsNeverRefused(t *testing.T) {
	if ended := race(t, 0, time.Second, time.Second); ended[0] < 0 || ended[1] > 0 {
		t.Error(ended)
	}
}

func TestABriefWriteDoesNotWaitForLongOnes(t *testing.T) {
	const brief = 100 * time.Millisecond
	if ended := race(t, time.Hour, 5*time.Second, 5*time.Second, brief); ended[2] < 0 || ended[2] > 8*brief {
		t.Error(ended)
	}
}

func TestAFullLineRefusesAtOnceButTakesABriefWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, never := NewWrites(1, places(2)), func() bool { return false }
		oldest := q.Join(never)
		oldest.Yield(0, 0)
		answers := make([]string, 5)
		for i := range answers {
			w := q.Join(never)
			go func() {
				defer w.Leave()
				answers[i] = fmt.Sprint(w.Yield(0, time.Hour))
			}()
			synctest.Wait()
		}
		oldest.Leave()
		if synctest.Wait(); fmt.Sprint(answers) != "[true false false false true]" {
			t.Errorf("these went on: %v", answers)
		}
	})
}

func TestAStreamOfBriefWritesStarvesNoLongerOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, began := NewWrites(1, places(100)), time.Now()
		write := func(work time.Duration) {
			w := q.Join(func() bool { return false })
			defer w.Leave()
			for ; work > 0 && w.Yield(step, time.Hour); work -= step {
				time.Sleep(step)
			}
		}
		var others sync.WaitGroup
		others.Go(func() { write(10 * time.Second) })
		time.Sleep(step)
		for range 2 {
			others.Go(func() {
				for time.Since(began) < 10*time.Second {
					write(50 * time.Millisecond)
				}
			})
		}
		if write(300 * time.Millisecond); time.Since(began) > 3*time.Second {
			t.Errorf("it took %v", time.Since(began))
		}
		others.Wait()
	})
}

func TestAWriteThatIsSilentOrStandsAsideKeepsNobodyWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, never, began := NewWrites(1, places(100)), func() bool { return false }, time.Now()
		a, b, c := q.Join(never), q.Join(never), q.Join(never)
		a.Yield(0, 0)
		if a.StandAside(); !b.Yield(0, 0) || time.Since(began) > 0 {
			t.Errorf("the second waited for %v", time.Since(began))
		}
		if !c.Yield(0, time.Hour) || time.Since(began) != silentAfter {
			t.Errorf("the third waited for %v", time.Since(began))
		}
	})
}
