package bench

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/flotilla-db/flotilla/internal/bench/load"
	"github.com/flotilla-db/flotilla/internal/bench/report"
)

// A scenario is a kind of phase.
type scenario struct {
	about  string
	script func(*stage)  // runs under the load, which ends with it; nil: only the load, for length
	before func(*stage)  // runs before the load, in place of a warm-up
	rate   int           // 0: the first of Config.Rates
	length time.Duration // of the load, the fault or the interference; 0: Config.Duration
	needs  Control

	atBest   bool // the rate is the highest that has held so far, if one has
	quiet    bool // there is no load, and the cluster is given time to fall asleep
	alone    bool // all the load goes to the largest firm
	giveUp   bool // it ends as soon as it cannot hold
	hog      bool // it needs a large database outside the load
	migrates bool // it needs databases that are known to have had no migration
}

const (
	search  = "search"
	descend = "descend"
	ascend  = "ascend"
	warmUp  = "warm-up"
	brief   = 30 * time.Second
	// rest follows a rate that did not hold, so that the next starts without its backlog.
	rest = 3 * time.Second
	// leadIn shows the normal state before a script acts, and leadOut fills a window after it.
	leadIn, leadOut = 4 * time.Second, 12 * time.Second
)

func fault(about string, script func(*stage)) scenario {
	return scenario{about: about, script: script, length: brief, needs: Processes}
}

func powerFault(about string, script func(*stage)) scenario {
	return scenario{about: about, script: script, length: brief, needs: Disks}
}

func neighbour(about string, script func(*stage)) scenario {
	return scenario{about: about, script: script, length: brief, rate: 10_000, hog: true}
}

func quiet(about string, script func(*stage)) scenario {
	return scenario{about: about, script: script, length: brief, quiet: true}
}

var scenarios = map[string]scenario{
	report.Steady: {about: "the month-end load alone"},
	search:        {about: "steady phases, until the highest rate that holds is known to 5%"},
	descend:       {about: "steady phases at each --rate in turn, until one holds"},
	ascend:        {about: "the same, until one does not"},

	"kill":        fault("kill a node, and start it again after the duration", kill),
	"away":        fault("the same, judged by how the node catches up", kill),
	"away-long":   {about: "the same, after five minutes", script: kill, length: 5 * time.Minute, needs: Processes},
	"wipe":        fault("the same, but it returns with an empty disk", wipe),
	"second-kill": fault("the same as kill, and another soon after the first node is level", secondKill),
	"kill-two":    fault("kill two nodes, and start both again after the duration", killTwo),
	"starve":      fault("leave one node a fifth of its CPU", starve),
	"fill":        powerFault("let another program fill every disk for the duration", fill),
	"pause":       fault("freeze a node for the duration", pause),
	"isolate":     fault("cut a node off from all others", isolate),
	"cut":         fault("cut the link between two nodes", cut),
	"slow-sync":   fault("let each of one node's syncs take 200 ms", slowSync),
	"slow-disk":   fault("let one node's disk take 5 writes a second", slowDisk),
	"stall-disk":  fault("let it take 1 a second", stallDisk),
	"rolling":     fault("restart each node in turn", rolling),
	"kill-all":    fault("kill every node, and start them again", killAll),
	"grow":        fault("add a node, wait until it has its share, drain and remove it", grow),
	"power":       powerFault("cut a node's power, and boot it after the duration", power),
	"slow-disks":  powerFault("leave every disk 300 operations and 6 MiB a second for the duration", slowDisks),
	"power-all":   powerFault("cut every node's power, and boot them again", powerAll),
	"begin": {about: "the full rate meets sleeping databases and empty page caches",
		before: fallCold, script: arrive, needs: Disks},
	"cold": {about: "the full rate arrives just after every node has restarted",
		before: restartAll, script: arrive, needs: Processes},
	"outage": {about: "wait while you fail the first node of --urls, and bring it back",
		script: watchOutage, length: brief},
	"rebuild": {about: "wipe a node of a quiet cluster, and time its rebuilding",
		script: rebuild, length: brief, quiet: true, needs: Processes},

	"flood":    neighbour("one firm offers twice the load of all the others", flood),
	"reports":  neighbour("one firm runs ten-second reports while it posts", reports),
	"bulk":     neighbour("one firm commits 50 MB transactions", bulk),
	"index":    neighbour("one firm builds indexes", index),
	"vacuum":   neighbour("one firm runs VACUUM", vacuum),
	"import":   neighbour("200 MB databases are imported", imports),
	"export":   neighbour("a 200 MB database is exported", exports),
	"open-txn": neighbour("one firm leaves transactions open", openTransaction),
	"wakes": {about: "a thousand sleeping databases wake within two seconds",
		script: wakes, length: brief, rate: 10_000},
	"migrate": {about: "add a column to every database",
		script: migration, length: brief, rate: 10_000, migrates: true},

	"idle":        quiet("no requests: what sleeping databases cost", nil),
	"single":      quiet("one client posts to one database", single),
	"first-write": quiet("one client posts once to each of many sleeping databases", firstWrite),
	"one-report":  quiet("one client runs each report on the largest firm", oneReport),
	"keys":        quiet("the bytes that an idempotency key adds to a database", keys),

	"alone": {about: "all the load on one database, 5,000/s unless given", rate: 5000, alone: true},
	"overload": {about: "offer 1.5 times the highest rate that has held, or the given one",
		script: overload(1.5), length: brief, atBest: true},
	"stampede": {about: "offer 3 times that rate",
		script: overload(3), length: brief, atBest: true},
}

var groups = map[string][]string{
	"none": {},
	"faults": {"kill", "wipe", "pause", "isolate", "cut", "slow-sync", "slow-disk", "stall-disk",
		"rolling", "kill-all"},
	// A flood leaves the neighbour's database too large to VACUUM, so it comes after that.
	"neighbours": {"reports", "bulk", "index", "vacuum", "import", "export", "open-txn", "flood",
		"wakes"},
	"quiet": {"idle", "first-write", "single", "keys"},
}

func overload(factor float64) func(*stage) {
	return func(s *stage) {
		highest := s.result.Rate
		normal := highest * 2 / 3
		s.stream.SetRate(normal)
		s.sleep(leadIn)
		s.event("offer %s/s", report.Count(factor*highest))
		s.stream.SetRate(factor * highest)
		from := s.second()
		s.sleep(s.length - time.Second/2)
		s.event("offer %s/s", report.Count(normal))
		s.stream.SetRate(normal)
		acknowledged, to := 0.0, s.second()
		for second := from; second < to; second++ {
			acknowledged += float64(s.stream.Peek(second).Completed) / float64(to-from)
		}
		s.figure("acknowledged under overload", acknowledged, "writes/s")
		s.figure(ofHighestRate, 100*acknowledged/highest, "%")
		s.sleep(leadIn + leadOut)
	}
}

// latencies times calls that one client makes one after another.
type latencies struct{ report.Tally }

func (l *latencies) post(s *stage, c load.Call) {
	start := time.Now()
	if l.Offered++; s.post(c) {
		l.OK++
		l.Latency.Record(time.Since(start))
	}
}

// figures reports the latencies of a tally's successes, and how many were not successes.
func (s *stage) figures(what string, t report.Tally) {
	s.figure(what, float64(t.Offered), "")
	s.figure("  not acknowledged", float64(t.Offered-t.OK), "")
	s.figure("  p50", float64(t.Latency.Quantile(0.5)), "ms")
	s.figure("  p99", float64(t.Latency.Quantile(0.99)), "ms")
}

func single(s *stage) {
	var l latencies
	for time.Since(s.start) < min(s.length, 10*time.Second) && s.ctx.Err() == nil {
		l.post(s, load.Call{Firm: s.busy[len(s.busy)/2], Keyed: l.Offered%2 == 0})
	}
	s.figures("postings, one at a time", l.Tally)
}

func firstWrite(s *stage) {
	var l latencies
	for _, f := range s.sleepers(500) {
		if time.Since(s.start) < s.length && s.sleep(10*time.Millisecond) {
			l.post(s, load.Call{Firm: f, Keyed: l.Offered%2 == 0})
		}
	}
	s.figures("first writes to a sleeping database", l.Tally)
}

// keys makes as many postings with keys in one database as without in another.
func keys(s *stage) {
	const postings = 10_000
	var grown [2]float64
	for i, f := range s.sleepers(2) {
		before, err := s.flotilla.Describe(s.ctx, f.Name)
		s.check(err)
		calls := slices.Repeat([]load.Call{{Firm: f, Keyed: i == 1}}, postings)
		s.check(forEach(s.ctx, calls, 32, func(_ context.Context, c load.Call) error {
			if !s.post(c) {
				return errors.New("a posting was not acknowledged")
			}
			return nil
		}))
		after, err := s.flotilla.Describe(s.ctx, f.Name)
		s.check(err)
		grown[i] = float64(after.Size-before.Size) / postings
	}
	s.figure("stored per posting", grown[0], "bytes")
	s.figure("stored per key", grown[1]-grown[0], "bytes")
}
