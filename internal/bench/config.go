package bench

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"github.com/flotilla-db/flotilla/internal/bench/ledger"
	"github.com/flotilla-db/flotilla/internal/bench/report"
)

// A Config says what to run, whatever the system under test.
type Config struct {
	ledger.Shape
	Preset   string // the name of a shape, for ApplyShape
	Label    string
	Rates    []int
	Duration time.Duration
	WarmUp   time.Duration
	Phases   []string // each [TIMESx]NAME[@RATE][/DURATION]
	Part     int      // this generator's number, from 0
	Parts    int
	Own      []int  // the ranks of this generator's firms; empty: they are dealt out
	Meter    string // the one node whose usage it reads; empty: its share of them
	StartAt  int64  // Unix time of the first phase; 0: as soon as possible
	Out      string // where the report goes, without an extension; empty: nowhere
	Seeds    string // the directory that keeps seed files between runs

	// What the phases offer, as in report.Mix. Steady phases and searches run with each choice
	// from the lists, and other phases with the first.
	Load                          string
	Active, Transactions, Reports []int
	Pages                         int
	Deferred                      bool
}

// Default returns the month end as docs/internals/benchmark.md defines it.
func Default(label string) Config {
	return Config{
		Shape: ledger.Shape{Databases: 6000, Busy: 400, Scale: 1},
		Label: label, Rates: []int{15_000}, Duration: time.Minute, WarmUp: 5 * time.Second,
		Phases: []string{report.Steady}, Parts: 1, Load: report.Batches, Seeds: seedCache(),
	}
}

func seedCache() string {
	dir, err := os.UserCacheDir()
	if err != nil {
		dir = os.TempDir()
	}
	return filepath.Join(dir, "flotilla", "seeds")
}

// Flags binds the configuration to a command line.
func (c *Config) Flags(f *pflag.FlagSet) {
	f.IntSliceVar(&c.Rates, "rate", c.Rates,
		"writes per second; a steady phase runs at each, other phases at the first")
	f.DurationVar(&c.Duration, "duration", c.Duration, "length of a steady phase")
	f.DurationVar(&c.WarmUp, "warm-up", c.WarmUp, "length of the load before the first phase, or with --start-at before each")
	f.StringSliceVar(&c.Phases, "phases", c.Phases, "what to run, each as [TIMESx]NAME[@RATE][/DURATION]")
	f.StringVar(&c.Preset, "shape", "", "vary the month end: wide, ordinary-day, large, cold, "+
		"interactive, one-interactive, reports, pages, reads or zoned")
	f.StringVar(&c.Load, "load", c.Load,
		"what --rate counts: batches, transactions of eight calls each, or reads")
	f.IntSliceVar(&c.Transactions, "transactions", nil,
		"transactions per second in the busiest database, beside the others' load")
	f.IntVar(&c.Pages, "pages", 0, "pages of ten reads per second, beside the load")
	f.IntSliceVar(&c.Reports, "reports", nil, "reports per second, beside the load")
	// Measures reports as clients that wrap them in a transaction send them. It gains no speed. Off
	// because such a report never goes to a follower. Turn it on if your client does so. See
	// journal/decisions/long-reads.md, which has the figures.
	f.BoolVar(&c.Deferred, "deferred", false, "run each report inside BEGIN DEFERRED")
	f.IntSliceVar(&c.Active, "active", nil, "give all the load to so many of the busy databases")
	f.IntVar(&c.Databases, "databases", c.Databases, "number of databases")
	f.IntVar(&c.Busy, "busy", c.Busy, "how many of the databases get the load")
	f.Float64Var(&c.Scale, "scale", c.Scale, "size of the busy databases; 1 is 5 to 200 MB")
	f.StringVar(&c.Out, "out", c.Out, "write the report over `PREFIX`.json, .txt and .svg")
	f.StringVar(&c.Seeds, "seeds", c.Seeds, "directory that keeps seed files between runs")
	f.StringVar(&c.Label, "label", c.Label, "name of the system or build in reports")
	f.IntVar(&c.Parts, "parts", c.Parts, "number of generators that share the databases and rate")
	f.IntVar(&c.Part, "part", c.Part, "which of those generators this is, from 0")
	f.IntSliceVar(&c.Own, "own", nil, "this generator's firms by number, such as one cell's")
	f.StringVar(&c.Meter, "meter", "", "read the usage of this `URL` only, not of a share of nodes")
	f.Int64Var(&c.StartAt, "start-at", 0, "Unix time at which all the generators begin")
}

// A shape is a variant of the month end.
type shape struct {
	flags string  // that it is short for, each as NAME=VALUE
	wide  bool    // all databases are busy, at a tenth of the size
	size  float64 // multiplies --scale; 0: 1
}

var shapes = map[string]shape{
	"":                {},
	"wide":            {wide: true},
	"ordinary-day":    {wide: true, flags: "rate=300,1000"},
	"large":           {size: 2},
	"cold":            {flags: "phases=cold"},
	"interactive":     {flags: "load=transactions rate=5000"},
	"one-interactive": {flags: "transactions=100,200 rate=5000"},
	"reports":         {flags: "reports=20,40,120 rate=10000"},
	"pages":           {flags: "pages=50 rate=200,10000"},
	"reads":           {wide: true, flags: "load=reads rate=50000 phases=search"},
	"zoned":           {flags: "zones=3 secure=true"},
}

// ApplyShape varies the configuration as --shape says, once the flags have been parsed. Sizes are
// multiplied by --scale, and what other flags gave stays.
func (c *Config) ApplyShape(f *pflag.FlagSet) error {
	s, ok := shapes[c.Preset]
	if !ok {
		return fmt.Errorf("there is no shape %q", c.Preset)
	}
	for setting := range strings.FieldsSeq(s.flags) {
		name, value, _ := strings.Cut(setting, "=")
		if !f.Changed(name) && f.Set(name, value) != nil {
			return fmt.Errorf("shape %s does not apply here: there is no --%s", c.Preset, name)
		}
	}
	if c.Scale *= cmp.Or(s.size, 1); s.wide {
		if f.Changed("busy") {
			return fmt.Errorf("in shape %s all databases are busy; leave out --busy", c.Preset)
		}
		c.Busy, c.Scale = c.Databases, c.Scale/10
	}
	return nil
}

// NodeBytes returns about how much data each of so many nodes starts with.
func (c *Config) NodeBytes(nodes int) (bytes int64) {
	const replicas = 3
	for _, f := range c.Firms(0, 1) {
		bytes += f.Size()
	}
	return bytes * replicas / int64(max(nodes, replicas))
}

// searches are the phases that look for the highest rate.
var searches = []string{search, descend, ascend}

// A step is one phase to run.
type step struct {
	scenario
	name string
	mix  report.Mix
}

// Control is how much of the nodes the benchmark has in its hands. Each includes the one before.
type Control int

const (
	Elsewhere Control = iota // it only sends them requests
	Processes                // it started them
	Disks                    // it gave each a disk of its own
)

// Check reports a configuration that cannot run with this much control.
func (c *Config) Check(control Control) error {
	steps, err := c.plan()
	for _, s := range steps {
		switch {
		case s.needs > Elsewhere && control == Elsewhere:
			return fmt.Errorf("phase %s needs nodes that the benchmark starts itself", s.name)
		case s.needs > control:
			return fmt.Errorf("phase %s needs nodes with disks of their own: --reference", s.name)
		}
		if slices.Contains(searches, s.name) && c.Parts > 1 {
			return errors.New("several generators cannot search together; give them rates")
		}
	}
	return err
}

// Grows reports whether a phase adds a node, which then needs a CPU.
func (c *Config) Grows() bool { return c.plays("grow") }

// DelaysSyncs reports whether a phase slows a node's syncs, for which it must be started.
func (c *Config) DelaysSyncs() bool { return c.plays("slow-sync") }

func (c *Config) plays(phase string) bool {
	steps, _ := c.plan()
	return slices.ContainsFunc(steps, func(s step) bool { return s.name == phase })
}

func (c *Config) plan() (steps []step, err error) {
	switch {
	case c.Part < 0 || c.Part >= c.Parts:
		return nil, errors.New("--part must be from 0 to --parts minus 1")
	case c.Busy < c.Parts || c.Busy > c.Databases || c.Scale <= 0:
		return nil, errors.New("--busy must be from --parts to --databases, and --scale positive")
	case slices.ContainsFunc(c.Own, func(rank int) bool { return rank < 0 || rank >= c.Databases }):
		return nil, errors.New("--own must list numbers from 0 to --databases minus 1")
	case len(c.Rates) == 0 || slices.Min(c.Rates) <= 0:
		return nil, errors.New("--rate must be positive")
	case slices.Min(slices.Concat(c.Transactions, c.Reports, []int{c.Pages})) < 0:
		return nil, errors.New("--transactions, --reports and --pages cannot be negative")
	case slices.ContainsFunc(c.Active, func(n int) bool { return n < 1 || n > c.Busy }):
		return nil, errors.New("--active must be from 1 to --busy")
	}
	if _, ok := loadKinds[c.Load]; !ok {
		return nil, errors.New("--load must be batches, transactions or reads")
	}
	for _, text := range c.Phases {
		times, phase := 1, text
		if m := repeated.FindStringSubmatch(text); m != nil {
			times, _ = strconv.Atoi(m[1])
			phase = m[2]
		}
		more, err := c.parsePhase(phase)
		if err != nil {
			return nil, fmt.Errorf("phase %q: %w", text, err)
		}
		steps = append(steps, slices.Repeat(more, times)...)
	}
	return steps, nil
}

var repeated = regexp.MustCompile(`^([1-9][0-9]{0,2})x(.*)`)

func (c *Config) parsePhase(text string) (steps []step, err error) {
	text, length, hasLength := strings.Cut(text, "/")
	name, rate, hasRate := strings.Cut(text, "@")
	names, ok := groups[name]
	if !ok {
		names = []string{name}
	}
	for _, name := range names {
		s := step{scenario: scenarios[name], name: name}
		if s.about == "" {
			return nil, errors.New("no such phase")
		}
		if hasLength {
			s.length, err = time.ParseDuration(length)
		} else if s.length == 0 {
			s.length = c.Duration
		}
		if hasRate && err == nil {
			s.rate, err = strconv.Atoi(rate)
		}
		if err != nil || s.length < time.Second || s.rate < 0 {
			return nil, errors.New("it needs a rate, and a duration of at least 1s")
		}
		rates, mixes := []int{s.rate}, c.mixes()
		if name == report.Steady && !hasRate {
			rates = c.Rates
		}
		if s.quiet {
			mixes = []report.Mix{{}}
		} else if name != report.Steady && !slices.Contains(searches, name) {
			mixes = mixes[:1]
		}
		for _, s.mix = range mixes {
			for _, s.rate = range rates {
				steps = append(steps, s)
			}
		}
	}
	return steps, nil
}

// PhaseHelp describes every phase, one a line.
func PhaseHelp() string {
	var b strings.Builder
	listed := map[string]bool{}
	list := func(indent string, names []string) {
		for _, name := range names {
			if !listed[name] {
				listed[name] = true
				fmt.Fprintf(&b, "  %-14s%s\n", indent+name, scenarios[name].about)
			}
		}
	}
	list("", append([]string{report.Steady}, searches...))
	for _, group := range []string{"faults", "neighbours", "quiet"} {
		fmt.Fprintf(&b, "  %-14sall of these:\n", group)
		list("  ", groups[group])
	}
	list("", slices.Sorted(maps.Keys(scenarios)))
	return b.String() + "  none          no load: only create the databases and audit them"
}
