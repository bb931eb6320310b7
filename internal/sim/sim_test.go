package sim

import (
	"flag"
	"fmt"
	"io"
	"maps"
	"os"
	"regexp"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

var (
	seeds  = flag.Uint64("seeds", enoughSeeds, "how many seeds TestSeeds runs")
	first  = flag.Uint64("first", 1, "the first seed")
	hunt   = flag.String("hunt", "", "the failure that TestHunt looks for")
	replay = flag.Uint64("replay", 0, "the seed that TestTrace prints")
)

var trustDisks = flag.Bool("trust-disks", false, "whether the nodes of TestHunt and TestTrace trust their disks")

func chosenRun() func(uint64, io.Writer) Result {
	if *trustDisks {
		return RunTrusting
	}
	return Run
}

// enoughSeeds reach every rare event, and catch every planted bug that seeds are to catch.
const enoughSeeds = 2000

var maxFailures = flag.Int("failures", 20, "how many failures end a run of seeds early")

func TestMain(m *testing.M) {
	debug.SetGCPercent(800) // the live heap is a few megabytes
	os.Exit(m.Run())
}

// tally sums up many runs.
type tally struct {
	sync.Mutex
	runs, failures int
	simulated      time.Duration
	// times counts each mark, and reached the runs that had it at all.
	times, reached map[string]int
}

// runSeeds runs seeds on all processors for as long as more says so.
func runSeeds(t *testing.T, from uint64, more func(seed uint64) bool) *tally {
	return runSeedsWith(t, Run, from, more)
}

func runSeedsWith(t *testing.T, run func(uint64, io.Writer) Result, from uint64, more func(seed uint64) bool) *tally {
	sum := &tally{times: map[string]int{}, reached: map[string]int{}}
	var taken atomic.Uint64
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for {
				seed := from + taken.Add(1) - 1
				if !more(seed) || !sum.add(t, seed, run(seed, nil)) {
					return
				}
			}
		})
	}
	workers.Wait()
	t.Log(sum)
	return sum
}

func (sum *tally) add(t *testing.T, seed uint64, r Result) (goOn bool) {
	sum.Lock()
	defer sum.Unlock()
	sum.runs++
	sum.simulated += r.Simulated
	for name, count := range r.Marks {
		sum.times[name] += count
		sum.reached[name]++
	}
	if r.Err != nil {
		sum.failures++
		t.Errorf("seed %d: %v\n\treplay: go test ./internal/sim -v -run Trace -replay %d (add -trust-disks if the nodes do)",
			seed, r.Err, seed)
	}
	return sum.failures < *maxFailures
}

func (sum *tally) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "%d seeds, %v simulated\n", sum.runs, sum.simulated.Round(time.Second))
	for _, name := range slices.Sorted(maps.Keys(sum.times)) {
		fmt.Fprintf(&b, "| %s | %d | %d |\n", name, sum.times[name], sum.reached[name])
	}
	return b.String()
}

// rareEvents must go on happening, or the seeds no longer test what they seem to.
var rareEvents = []string{
	"write not applied", "write unknown", "unknown write had applied", "read not applied",
	"write refused: disk full", "write refused: no quorum", "write refused: overloaded",
	"write refused: deleted", "write in several pieces", "export checked", "replicas compared",
	"frame lost", "frame repeated", "frame overtaken", "checkpoint", "fold", "log segment recycled",
	"crash at a disk call", "crash inside disk work", "start cut short", "stopped by a failed sync",
	"power loss at an acknowledgement", "disk rolled back", "identity retired", "new identity",
	"damaged log noticed", "damaged file noticed", "replica destroyed", "delicate: file renamed",
	"delicate: group has a spare voter", "delicate: group lacks a voter",
	"progress with a node left sick", "cluster fell silent", "file compared",
	"world ran inside a disk call", "disk call failed", "keepers crashed at a rollback",
	"delicate: group has demoted a voter", "dead node replaced", "entries spilled",
	"promise compared with the disk", "one cause on several nodes", "real disk came back",
	"started on an old disk", "over a thousand starts", "call met a lasting error",
	"stopped by a lasting error", "a job panicked", "panic contained", "frame not understood",
	"frame refused by a full queue", "stopped by an unknown format", "operator ended a wait", "operator retired a disk", "operator named a keeper as lost",
	"restored beside those that know nothing", "restored disk lacks a promise",
	"start refused for an unknown format", "replica set aside", "copy purged with proof",
	"progress beside a replica in trouble", "faults destroyed every copy of a write",
	"follower skipped entries", "disk lost beside a replica without a file", "doomed group went on",
	"progress of a hurt group with a node left sick", "rotted entry cost one replica",
	"progress with a node left sick, unattended", "restarts beside a dead node, unattended",
}

func TestSeeds(t *testing.T)               { checkSeeds(t, Run, cellConfirmed) }
func TestSeedsThatTrustDisks(t *testing.T) { checkSeeds(t, RunTrusting) }

func TestSomeSeedsAtVersion4(t *testing.T) {
	run := func(seed uint64, trace io.Writer) Result {
		w := seeded(seed, trace)
		w.atFourth = true
		return w.weather()
	}
	runSeedsWith(t, run, *first, func(seed uint64) bool { return seed < *first+*seeds/8 })
}

func checkSeeds(t *testing.T, run func(uint64, io.Writer) Result, required ...string) {
	sum := runSeedsWith(t, run, *first, func(seed uint64) bool { return seed < *first+*seeds })
	if sum.runs < enoughSeeds {
		return
	}
	required = append(required, rareEvents...)
	for _, a := range slices.Concat(faults, chores) {
		required = append(required, a.name)
	}
	for _, name := range required {
		if sum.reached[name] == 0 {
			t.Errorf("no seed reached %q", name)
		}
	}
}

// In this seed, a replica follows a leader that its configuration does not name yet, and that one dies.
func TestTheLossOfALeaderThatIsNoKnownMemberIsNoticed(t *testing.T) {
	underBothRules(t, func(t *testing.T, trusting bool) {
		w := seeded(73060179, nil)
		w.trusting = trusting
		if err := w.weather().Err; err != nil {
			t.Error(err)
		}
	})
}

// underBothRules runs a test of seeds by default, and with nodes that trust their disks. A wait at a start
// changes all that follows, so the same seed has another history under each.
func underBothRules(t *testing.T, test func(t *testing.T, trusting bool)) {
	t.Run("by default", func(t *testing.T) { test(t, false) })
	t.Run("with trusted disks", func(t *testing.T) { test(t, true) })
}

// TestSoak runs seeds that nobody has tried yet.
func TestSoak(t *testing.T) {
	duration, err := time.ParseDuration(os.Getenv("FLOTILLA_SOAK"))
	if err != nil {
		t.Skip("FLOTILLA_SOAK does not say for how long")
	}
	start := time.Now()
	more := func(uint64) bool { return time.Since(start) < duration }
	runSeeds(t, uint64(start.UnixMicro()), more)
}

// TestHunt is run by TestPlantedBugs, on code with a bug in it.
func TestHunt(t *testing.T) {
	if *hunt == "" {
		t.Skip("no -hunt was given")
	}
	wanted := regexp.MustCompile(*hunt)
	for seed := *first; seed < *first+*seeds; seed++ {
		if err := chosenRun()(seed, nil).Err; err != nil && wanted.MatchString(err.Error()) {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

func TestTrace(t *testing.T) {
	if *replay == 0 {
		t.Skip("no -replay seed was given")
	}
	if r := chosenRun()(*replay, os.Stdout); r.Err != nil {
		t.Fatal(r.Err)
	}
}

func TestSeedsReplayExactly(t *testing.T) {
	for seed := range uint64(25) {
		plain, traced := Run(seed, nil), Run(seed, new(strings.Builder))
		if plain.Fingerprint != traced.Fingerprint || !maps.Equal(plain.Marks, traced.Marks) {
			t.Errorf("seed %d ran differently the second time", seed)
		}
	}
}
