package host

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestARoundRunsSQLWhileThereIsWorkAndTime(t *testing.T) {
	const slice = 2 * time.Millisecond
	for _, c := range []struct {
		work, want int
		time       time.Duration
	}{{work: 9, time: 0, want: 1}, {work: 9, time: 5 * slice / 2, want: 3}, {work: 2, time: time.Second, want: 2}} {
		synctest.Test(t, func(t *testing.T) {
			h, slices := new(Host), 0
			var err error
			if h.alarm, err = newAlarm(&h.pace); err != nil {
				t.Fatal(err)
			}
			defer h.alarm.close()
			h.runSQL = func() {
				time.Sleep(slice)
				if slices++; slices < c.work {
					h.Kick()
				}
			}
			if !h.runTurns(0, time.Now().Add(c.time)) || slices != c.want {
				t.Errorf("%+v: %d slices", c, slices)
			}
		})
	}
}
