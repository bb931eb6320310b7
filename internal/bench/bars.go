package bench

import "github.com/flotilla-db/flotilla/internal/bench/report"

// The figures that a bar limits.
const (
	busyWroteAfter = "the busy databases that it led all took a write after"
	readyAfter     = "ready after"
	anyWroteAfter  = "a write was acknowledged after"
	copiedAt       = "  that is"
	ofHighestRate  = "that is, of the highest rate"
)

var (
	silence      = &report.Bar{HoldsFrom: 2, Figures: []report.Bound{{Name: busyWroteAfter, Short: "writes", AtMost: 1000}}}
	interference = &report.Bar{HoldsFrom: 2}
	crush        = &report.Bar{
		Event: 1, HoldsFrom: 3, None: []report.ErrorKind{report.Elections},
		Figures: []report.Bound{{Name: ofHighestRate, Short: "acknowledges", AtLeast: 85}},
	}
)

// bars are what month end must meet through each fault, as README.md words them.
var bars = map[string]*report.Bar{
	"kill": {HoldsFrom: 1, Figures: []report.Bound{
		{Name: busyWroteAfter, Short: "writes", AtMost: 400}, {Name: readyAfter, Short: "ready", AtMost: 3000},
	}},
	"pause":      silence,
	"isolate":    silence,
	"rolling":    {None: []report.ErrorKind{report.Refused, report.Dropped, report.Unknown}},
	"wipe":       {Event: 1, Figures: []report.Bound{{Name: copiedAt, Short: "copies", AtLeast: 50}}},
	"slow-sync":  interference,
	"slow-disk":  interference,
	"stall-disk": interference,
	"cut":        interference,
	"begin":      {HoldsFrom: 10, None: []report.ErrorKind{report.Refused}},
	"overload":   crush,
	"stampede":   crush,
	"power-all":  {Event: 1, HoldsFrom: 20, Figures: []report.Bound{{Name: anyWroteAfter, Short: "a write", AtMost: 6000}}},
}

func (c *Config) bar(phase string) *report.Bar {
	if phase == "kill" && shapes[c.Preset].wide {
		return interference
	}
	return bars[phase]
}
