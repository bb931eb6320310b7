package health

import (
	"slices"
	"strings"
	"testing"
	"time"
)

func verdicts(d *Disk, now, wait time.Duration) string {
	var all []string
	for name, holds := range map[string]bool{
		"unstable": d.Unstable(now, wait), "slow": d.Slow(now, wait),
		"failing": d.Failing(now, wait, false), "stalled": d.Stalled(now, wait),
	} {
		if holds {
			all = append(all, name)
		}
	}
	slices.Sort(all)
	return strings.Join(all, " ")
}

func TestVerdicts(t *testing.T) {
	type syncs = []time.Duration
	const quick, hung = time.Millisecond, stalledAfter + 1
	run := slices.Repeat(syncs{slowSync}, slowRun)
	for name, c := range map[string]struct {
		syncs syncs
		wait  time.Duration
		want  string
	}{
		"sound":           {syncs{quick, quick}, quick, ""},
		"busy":            {slices.Repeat(syncs{slowSync, quick}, 2*slowRun), 0, ""},
		"one hiccup":      {syncs{quick, hung}, 0, "unstable"},
		"slow throughout": {run, 0, "failing slow unstable"},
		"recovering":      {append(run, quick), 0, "slow unstable"},
		"hanging":         {nil, hung, "failing slow stalled unstable"},
		"between hangs":   {syncs{hung, hung}, 0, "failing slow stalled unstable"},
	} {
		var d Disk
		var now time.Duration
		for _, took := range c.syncs {
			now += took
			d.NoteSync(now, took)
		}
		if got := verdicts(&d, now, c.wait); got != c.want {
			t.Errorf("%s: %q, not %q", name, got, c.want)
		}
		if got := verdicts(&d, now+slowFor, 0); got != "" {
			t.Errorf("%s: still %q much later", name, got)
		}
	}
}

func TestFullLog(t *testing.T) {
	var d Disk
	const now = time.Hour
	d.NoteRoom(now)
	if d.Failing(now+fullTooLong, 0, true) || !d.Failing(now+fullTooLong+1, 0, true) {
		t.Error("a log fails by staying full, not by filling")
	}
	if d.Jam(now); !d.LogFull(now) || d.LogFull(now+logFullFor) {
		t.Error("a full log lasts for logFullFor")
	}
	if d.Unjam(); d.LogFull(now) {
		t.Error("the log is still full")
	}
}

func TestOnlyADiskThatIsSoonSlowAgainHasRelapsed(t *testing.T) {
	for pause, want := range map[time.Duration]bool{
		slowFor / 2: false, slowFor + time.Second: true, slowFor + relapseWithin: false,
	} {
		var d Disk
		var now time.Duration
		for range 2 {
			now += pause
			d.NoteSync(now, time.Millisecond)
			for range slowRun {
				now += slowSync
				d.NoteSync(now, slowSync)
			}
		}
		if d.Relapsed(now+slowFor) != want || d.Relapsed(now+relapsedFor) {
			t.Errorf("slow again after %v: relapsed is not %v, or never ends", pause, want)
		}
	}
}
