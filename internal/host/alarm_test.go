package host

import (
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/host/pace"
)

func TestARoundIsDueByWhatIsStillWanted(t *testing.T) {
	var p pace.Pace
	p.Note(1, 0, time.Second)
	a, err := newAlarm(&p)
	if err != nil {
		t.Fatal(err)
	}
	defer a.close()
	began := time.Now()
	deadline := began.Add(time.Hour)
	for _, c := range []struct {
		raise, take demand
		want        time.Duration
	}{
		{want: time.Hour},
		{raise: forSQL | forFlush, take: forFlush, want: p.Round(false)},
		{raise: urgent, want: p.Round(true)},
		{take: forSQL, want: time.Hour},
		{raise: forInbox, want: p.Round(true)},
	} {
		a.raise(c.raise)
		a.take(c.take)
		if got := a.due(began, deadline).Sub(began); got != c.want {
			t.Errorf("%+v: due after %v", c, got)
		}
	}
	a.take(forInbox)
	go a.raise(forFlush)
	a.wait(began, deadline, nil)
}
