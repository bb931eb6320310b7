package budget

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/flotilla-db/flotilla/internal/disk"
)

// These run on synctest's clock, so that no figure depends on the machine.

// work keeps the background busy for a while, and returns the MiB a second that it wrote.
func work(b *Budget, d time.Duration, took func() time.Duration) float64 {
	var mu sync.Mutex
	var wg sync.WaitGroup
	slices, end := 0, time.Now().Add(d)
	for range 5 {
		wg.Go(func() {
			for time.Now().Before(end) {
				_ = b.Occupy(func() error {
					b.Charge(1, largestOperation)
					mu.Lock()
					slices++
					d := took()
					mu.Unlock()
					time.Sleep(d)
					return nil
				})
			}
		})
	}
	wg.Wait()
	return float64(slices) / 4 / d.Seconds()
}

func always(d time.Duration) func() time.Duration { return func() time.Duration { return d } }

func patient() *Budget {
	b := New()
	b.SetPatience(1)
	return b
}

func TestOnlyUrgentWorkPassesTheStartingPace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := patient()
		if got := work(b, 5*time.Second, always(100*time.Microsecond)); got < 100 || got > 115 {
			t.Errorf("patient work went at %.0f MiB/s", got)
		}
		if b.SetPatience(0); work(b, 5*time.Second, always(100*time.Microsecond)) < 1000 {
			t.Errorf("urgent work on a fast disk reached only %.1f times that", b.Scale())
		}
		if b.SetPatience(1); b.Scale() != 1 {
			t.Errorf("the pace stayed at %.1f", b.Scale())
		}
	})
}

func TestBackgroundTakesWhatOthersLeaveAndAlwaysSome(t *testing.T) {
	for others, want := range map[int64][2]float64{60 << 20: {45, 55}, 500 << 20: {8, 25}} {
		synctest.Test(t, func(t *testing.T) {
			b := patient()
			var wg sync.WaitGroup
			wg.Go(func() {
				for range 5000 {
					b.Charge(0, others/1000)
					time.Sleep(time.Millisecond)
				}
			})
			if got := work(b, 5*time.Second, always(time.Microsecond)); got < want[0] || got > want[1] {
				t.Errorf("beside %d MiB/s it went at %.0f", others>>20, got)
			}
			wg.Wait()
		})
	}
}

// The volume allows 2 MiB in each tenth of a second, and then stops until the next.
func TestPaceFindsAVolumeThatStalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, stalls := patient(), 0
		var period time.Time
		var used int
		took := func() time.Duration {
			if now := time.Now().Truncate(100 * time.Millisecond); now.After(period) {
				period, used = now, 0
			}
			if used++; used > 8 {
				period, used = period.Add(100*time.Millisecond), 1
			}
			wait := max(time.Until(period), 0)
			if wait >= stallTime {
				stalls++
			}
			return wait + time.Millisecond
		}
		work(b, 20*time.Second, took)
		stalls = 0
		if got := work(b, 60*time.Second, took); got < 12 || stalls > 150 {
			t.Errorf("it went at %.0f MiB/s of 20, and stalled %d times in 600 periods", got, stalls)
		}
	})
}

func TestOnlyAFewSlicesAreWithTheDiskAtOnce(t *testing.T) {
	for patience, want := range map[float64]int32{1: 2, 0: 3} {
		synctest.Test(t, func(t *testing.T) {
			b, done := New(), make(chan struct{})
			b.SetPatience(patience)
			var begun atomic.Int32
			var wg sync.WaitGroup
			for range 16 {
				wg.Go(func() { _ = b.Occupy(func() error { begun.Add(1); <-done; return nil }) })
			}
			if time.Sleep(time.Minute); begun.Load() != want {
				t.Errorf("with patience %v, %d slices began", patience, begun.Load())
			}
			close(done)
			wg.Wait()
		})
	}
}

func TestSliceKeepsItsErrorAndItsPlaceIsFreed(t *testing.T) {
	b, failure := patient(), errors.New("the disk failed")
	for range 2 * urgentSlices {
		if err := b.Occupy(func() error { return failure }); err != failure {
			t.Fatal(err)
		}
	}
}

func TestWritesThroughTheMeterAreCharged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := patient()
		if err := disk.WriteFile(b.Meter(disk.NewMem(nil)), "file", make([]byte, 3<<20)); err != nil {
			t.Fatal(err)
		}
		if wait := b.begin(); wait < 15*time.Millisecond {
			t.Errorf("after 3 MiB, a slice waits %v", wait)
		}
	})
}

// The disk serves one read after another. Sixty clients want it, and each must get its turn.
func TestReadsKeepTheDisksQueueShort(t *testing.T) {
	for each, want := range map[time.Duration][2]int{300 * time.Microsecond: {16, 16}, 2500 * time.Microsecond: {3, 6}} {
		synctest.Test(t, func(t *testing.T) {
			b, start := New(), time.Now()
			var mu sync.Mutex
			var free time.Time
			var queued, most int
			read := func() error {
				mu.Lock()
				if queued++; time.Since(start) > time.Second {
					most = max(most, queued)
				}
				free = time.Now().Add(max(time.Until(free), 0) + each)
				wait := time.Until(free)
				mu.Unlock()
				time.Sleep(wait)
				mu.Lock()
				defer mu.Unlock()
				queued--
				return nil
			}
			var wg sync.WaitGroup
			for range 60 {
				wg.Go(func() {
					for range 100 {
						_ = b.Await(read)
					}
				})
			}
			if wg.Wait(); most < want[0] || most > want[1] {
				t.Errorf("with %v for each read, %d were queued", each, most)
			}
		})
	}
}

// The disk does 500 operations and 20 MiB a second, and the log and the clients' reads take half of it.
func TestUrgentWorkGetsAFairPartOfASlowDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := New()
		var wg sync.WaitGroup
		wg.Go(func() {
			for range 60 * 250 {
				b.Charge(1, 4<<10)
				time.Sleep(time.Second / 250)
			}
		})
		work(b, 10*time.Second, always(40*time.Millisecond))
		if got := work(b, 40*time.Second, always(40*time.Millisecond)); got < 8 {
			t.Errorf("it went at %.1f MiB/s, with 10 to spare", got)
		}
		wg.Wait()
	})
}

// Month end needs about 40 MiB a second. The hiccups may be the disk's, or those of a busy CPU.
func TestUrgentWorkUsesADiskThatHasRecoveredButForHiccups(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := New()
		b.SetBehind(true)
		if got := work(b, 10*time.Second, always(40*time.Millisecond)); got > 15 {
			t.Errorf("it went at %.1f MiB/s, and left nothing of a slow disk to the log", got)
		}
		last := time.Now()
		got := work(b, 10*time.Second, func() time.Duration {
			if time.Since(last) < 700*time.Millisecond {
				return 3 * time.Millisecond
			}
			last = time.Now()
			return 40 * time.Millisecond
		})
		if got < 80 {
			t.Errorf("it went at %.1f MiB/s on a disk that has recovered", got)
		}
	})
}

// logFor syncs as the log does, without its own share, and returns how often a second.
func logFor(b *Budget, d, syncTakes time.Duration) float64 {
	syncs := 0
	for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(max(b.Debt(), 10*time.Microsecond)) {
		if b.Debt() == 0 {
			b.Charge(2, 4096)
			b.NoteLentSync(syncTakes)
			syncs++
		}
	}
	return float64(syncs) / d.Seconds()
}

func TestTheLogHasWhatTheBackgroundLeaves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for takes, want := range map[time.Duration]float64{time.Millisecond: operationsPerSecond / 2, 0: operationsPerSecond} {
			if got := logFor(patient(), 10*time.Second, takes); got < want || got > want*1.01 {
				t.Errorf("with syncs of %v, it makes %.0f a second on an idle disk", takes, got)
			}
		}
		alone, b := work(patient(), 10*time.Second, always(time.Millisecond)), patient()
		var wg sync.WaitGroup
		wg.Go(func() { logFor(b, 10*time.Second, 0) })
		if beside := work(b, 10*time.Second, always(time.Millisecond)); beside < 0.8*alone {
			t.Errorf("the background writes %.0f MiB/s beside it, and %.0f alone", beside, alone)
		}
		wg.Wait()
	})
}

func TestSyncsAreChargedForTheCommitsThatTheyMake(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := New()
		b.Charge(operationsPerSecond/50, 0) // so that every charge shows as debt
		charged := func(took time.Duration) bool {
			before := b.Debt()
			b.chargeCommit(time.Now().Add(-took))
			return b.Debt() > before
		}
		if charged(0) || !charged(time.Millisecond) {
			t.Error("only a sync that has waited has made a commit")
		}
		if charged(time.Millisecond) {
			t.Error("one that ends with it has shared that")
		}
		if time.Sleep(2 * time.Millisecond); !charged(time.Millisecond) {
			t.Error("a later one has not")
		}
	})
}

func TestARefillFindsAFastDiskSlowly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, fast := New(), always(100*time.Microsecond)
		b.SetPatience(slightPatience)
		if got := work(b, 2*time.Second, fast); got > 160 {
			t.Errorf("it began at %.0f MiB/s", got)
		}
		work(b, 20*time.Second, fast)
		if got := work(b, time.Second, fast); got < 800 {
			t.Errorf("it reached only %.0f MiB/s", got)
		}
	})
}

func TestASliceThatWasKeptFromTheCPUIsNoStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := patient()
		for _, excused := range []bool{true, false} {
			_ = b.Occupy(func() error {
				if time.Sleep(stallTime); excused {
					b.Excuse()
				}
				return nil
			})
			if slowed := b.Scale() < 1; slowed == excused {
				t.Errorf("excused is %v, and the pace %v", excused, b.Scale())
			}
			time.Sleep(time.Millisecond)
		}
	})
}

func TestAnotherNodeIsSuppliedBesideABacklogAndWithinTheAllowance(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lasts = 5 * time.Second
		b, backlog := patient(), make(chan float64)
		go func() { backlog <- work(b, lasts, always(5*time.Millisecond)) }()
		supplied := 0.0
		for end := time.Now().Add(lasts); time.Now().Before(end); supplied += 0.25 / lasts.Seconds() {
			_ = b.Supply(func() error {
				b.Charge(1, largestOperation)
				time.Sleep(time.Millisecond)
				return nil
			})
		}
		if others := <-backlog; supplied < 60 || others < 20 || supplied+others > 115 {
			t.Errorf("it was sent %.0f MiB/s, and other work did %.0f", supplied, others)
		}
	})
}
