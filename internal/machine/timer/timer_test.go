package timer

import (
	"testing"
	"time"
)

func TestTimerFiresAtEachTimeThatItIsSetFor(t *testing.T) {
	for _, kernel := range []bool{true, false} {
		timer := New()
		if !kernel && timer.precise != nil {
			timer.precise.close()
			timer.precise = nil
		}
		for i := range 200 {
			timer.Set(time.Now().Add(time.Hour))
			due := time.Now().Add(time.Duration(i%5-1) * 100 * time.Microsecond)
			timer.Set(due)
			for fired := false; !fired; fired = !time.Now().Before(due) {
				select {
				case <-timer.C:
				case <-time.After(time.Minute):
					t.Fatalf("timer %d never fired (the kernel's: %v)", i, kernel)
				}
			}
		}
		timer.Close()
	}
}
