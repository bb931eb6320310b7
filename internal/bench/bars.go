package bench

import (
	"time"

	"github.com/flotilla-db/flotilla/internal/bench/report"
)

// The figures that a bar limits.
const (
	busyWroteAfter = "the busy databases that it led all took a write after"
	readyAfter     = "ready after"
	anyWroteAfter  = "a write was acknowledged after"
	levelAfter     = "level after"
	evenAfter      = "leaders within 10% of even after"
	copiedAt       = "  that is"
	ofMissed       = "  and, of the log that it missed"
	ofHighestRate  = "that is, of the highest rate"
	readsInTime    = "reads with a majority that were served within 150 ms"
	refusalsTook   = "p99 of the time to a refusal meanwhile"
)

// even fails a phase that ends before the leaders are even, since p99 must hold until they are.
var even = report.Bound{Name: evenAfter, Short: "even"}

func writesWithin(ms float64) report.Bound {
	return report.Bound{Name: busyWroteAfter, Short: "writes", AtMost: ms}
}

var (
	death        = &report.Bar{Figures: []report.Bound{writesWithin(300), {Name: readyAfter, Short: "ready", AtMost: 3000}, even}}
	silence      = &report.Bar{Figures: []report.Bound{writesWithin(500), even}}
	interference = &report.Bar{HoldsFrom: 2, Figures: []report.Bound{even}}
	refill       = &report.Bar{
		None:    []report.ErrorKind{report.Refused},
		Figures: []report.Bound{{Name: copiedAt, Short: "copies", AtLeast: 60}, even},
	}
	crush = &report.Bar{
		Event: 1, HoldsFrom: 3, None: []report.ErrorKind{report.Elections},
		Figures: []report.Bound{{Name: ofHighestRate, Short: "acknowledges", AtLeast: 85}},
	}
)

// partial is the bar of a fault that some calls cannot survive, and that an event mends.
func partial(mending int) *report.Bar {
	return &report.Bar{Event: mending, HoldsFrom: 10, Figures: []report.Bound{
		{Name: readsInTime, Short: "reads in time", AtLeast: 99},
		{Name: refusalsTook, Short: "refusals", AtMost: float64(report.Limit)},
	}}
}

// bars are what month end must meet through each fault, as README.md words them.
var bars = map[string]*report.Bar{
	"kill":        death,
	"second-kill": death,
	"pause":       silence,
	"isolate":     silence,
	"away": {Figures: []report.Bound{
		{Name: levelAfter, Short: "level", AtMost: 15_000}, {Name: ofMissed, Short: "copies", AtMost: 200}, even,
	}},
	"away-long":  refill,
	"wipe":       refill,
	"rolling":    {None: []report.ErrorKind{report.Refused, report.Dropped, report.Unknown}, Figures: []report.Bound{even}},
	"slow-sync":  interference,
	"slow-disk":  interference,
	"stall-disk": interference,
	"cut":        interference,
	"starve":     interference,
	"fill":       partial(1),
	"slow-disks": {Event: 1, HoldsFrom: int(backlogTime / time.Second), Figures: []report.Bound{even}},
	"kill-two":   partial(2),
	"begin":      {HoldsFrom: 10, None: []report.ErrorKind{report.Refused}},
	"overload":   crush,
	"stampede":   crush,
	"power-all":  {Event: 1, HoldsFrom: 15, Figures: []report.Bound{{Name: anyWroteAfter, Short: "a write", AtMost: 6000}}},
}

func (c *Config) bar(st step) *report.Bar {
	const nearTheLimit = 25_000 // writes a second
	if st.name == "kill" && (shapes[c.Preset].wide || st.rate >= nearTheLimit) {
		return interference
	}
	return bars[st.name]
}
