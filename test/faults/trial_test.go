package faults

import (
	"errors"
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/test/harness"
)

const (
	databases = 200
	hot       = 8 // of them get half of the calls, so that calls contend; the rest fall asleep
	bulky     = 2 // of the hot ones also get large transactions
	clients   = 32
	// A client gives up after this, and so leaves calls behind in paused and isolated nodes.
	clientTimeout = 3 * time.Second
	diskSize      = 512 << 20
)

// A trial is a cluster under load, and the record of what its clients saw.
type trial struct {
	*harness.Cluster
	t       *testing.T
	rng     *rand.Rand // for the test's own goroutine
	ledgers []*ledger
	names   *names
	// trusting says that the nodes run with trustDisks.
	trusting bool

	epoch    time.Time
	ids      atomic.Int64
	posted   atomic.Int64
	stopping atomic.Bool
	working  sync.WaitGroup

	mu         sync.Mutex
	counts     map[string]int
	violations int
}

// Each trial keeps about four cores busy.
var slots = make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/4))

// start founds a cluster, creates the databases and starts the load. Its choices follow from the
// test's name. The log is small, so that checkpoints and reclamation race with the faults.
func start(t *testing.T, o harness.Options) *trial {
	t.Helper()
	if o.DiskSize > 0 {
		harness.NeedRoot(t)
	}
	t.Parallel()
	slots <- struct{}{}
	t.Cleanup(func() { <-slots })
	seed := fnv.New64()
	seed.Write([]byte(t.Name()))
	o.Flags = append(o.Flags, "--log-limit", fmt.Sprint(64<<20), "--key-lifetime", "1h")
	tr := &trial{
		Cluster: harness.Start(t, o), t: t, rng: rand.New(rand.NewPCG(seed.Sum64(), 0)),
		epoch: time.Now(), counts: map[string]int{}, trusting: slices.Contains(o.Flags, trustDisks),
	}
	tr.names = &names{trial: tr, template: makeFile(t, nameSchema), calls: map[string][]nameCall{}}
	for i := range databases {
		tr.ledgers = append(tr.ledgers, &ledger{trial: tr, name: fmt.Sprintf("ledger-%03d", i)})
	}
	template := makeFile(t, ledgerSchema)
	tr.eachLedger("all are created", func(l *ledger) error {
		return tr.liveNode().Create(l.name, template)
	})
	t.Cleanup(tr.stopLoad)
	for range clients {
		tr.spawn(10*time.Millisecond, tr.useLedger)
	}
	for range 3 {
		tr.spawn(100*time.Millisecond, tr.names.act)
	}
	tr.spawn(time.Second, tr.useBulk)
	tr.work()
	return tr
}

func makeFile(t *testing.T, schema string) []byte {
	path := filepath.Join(t.TempDir(), "template")
	if out, err := exec.Command("sqlite3", path, schema).CombinedOutput(); err != nil {
		t.Fatalf("sqlite3: %v: %s", err, out)
	}
	file, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return file
}

// spawn starts a client that acts, and rests for up to some time, until the load stops.
func (tr *trial) spawn(rest time.Duration, act func(*rand.Rand)) {
	rng := rand.New(rand.NewPCG(tr.rng.Uint64(), 0))
	tr.working.Go(func() {
		for !tr.stopping.Load() {
			act(rng)
			time.Sleep(time.Duration(rng.Int64N(int64(rest))))
		}
	})
}

func (tr *trial) stopLoad() {
	tr.stopping.Store(true)
	tr.working.Wait()
}

func (tr *trial) useLedger(rng *rand.Rand) {
	// The smaller of two picks makes the last databases quiet enough to sleep.
	l := tr.ledgers[min(rng.IntN(databases), rng.IntN(databases))]
	if rng.IntN(2) == 0 {
		l = tr.ledgers[rng.IntN(hot)]
	}
	switch n := rng.IntN(100); {
	case n < 35:
		_ = l.read(tr.anyNode())
	case n < 70:
		_ = l.post(tr.anyNode())
	case n < 90:
		l.postKeyed(rng)
	case n < 96:
		l.repeatKeyed(tr.anyNode(), rng)
	default:
		l.converse(rng)
	}
}

func (tr *trial) useBulk(rng *rand.Rand) {
	if l := tr.ledgers[rng.IntN(bulky)]; rng.IntN(4) == 0 {
		l.vacuum(tr.anyNode())
	} else {
		_ = l.postLarge(tr.anyNode(), 1+rng.IntN(2000)) // enough to travel in pieces
	}
}

// anyNode returns a client of any node, be it dead, paused or cut off.
func (tr *trial) anyNode() harness.Client {
	c := tr.Nodes[rand.IntN(len(tr.Nodes))].Client
	c.Timeout = clientTimeout
	return c
}

// liveNode returns a patient client of one of some nodes, or of all, that is able to answer.
func (tr *trial) liveNode(among ...*harness.Node) harness.Client {
	if len(among) == 0 {
		among = tr.Nodes
	}
	live := slices.DeleteFunc(slices.Clone(among), func(n *harness.Node) bool {
		return !n.Running() || n.Paused()
	})
	if len(live) == 0 {
		live = among
	}
	c := live[rand.IntN(len(live))].Client
	c.Timeout = 20 * time.Second
	return c
}

func (tr *trial) nodeAt(c harness.Client) string {
	for _, n := range tr.Nodes {
		if n.URL == c.URL {
			return n.Name
		}
	}
	return "any"
}

func (tr *trial) now() time.Duration { return time.Since(tr.epoch) }

// note puts a step of the test on the clock of the histories.
func (tr *trial) note(format string, args ...any) {
	tr.t.Helper()
	tr.t.Logf("%v: %s", tr.now().Round(time.Millisecond), fmt.Sprintf(format, args...))
}

func (tr *trial) violation(format string, args ...any) {
	tr.mu.Lock()
	defer tr.mu.Unlock()
	if tr.violations++; tr.violations <= 5 {
		tr.t.Errorf("%v: %s", tr.now(), fmt.Sprintf(format, args...))
	}
}

// classify says what an error promises. All our SQL is valid, so any other answer is a violation.
func (tr *trial) classify(database string, err error) outcome {
	switch {
	case err == nil:
		return succeeded
	case harness.Refused(err) || errors.Is(err, errAbandoned):
		return refused
	case !harness.Unknown(err):
		tr.violation("%s gave an answer that no fault allows: %v", database, err)
	}
	return unknown
}

func (tr *trial) count(how string, o outcome) {
	kind, _, _ := strings.Cut(how, " ")
	if kind == "post" && o == succeeded {
		tr.posted.Add(1)
	}
	tr.mu.Lock()
	defer tr.mu.Unlock()
	tr.counts[kind+" "+string(o)]++
}

// each requires that try eventually succeeds for each of n things. It works on several at once.
func each(tr *trial, what string, n int, try func(i int) error) {
	tr.t.Helper()
	done, errs := make([]bool, n), make([]error, n)
	var next atomic.Int64
	tr.Eventually(what, func() error {
		var wg sync.WaitGroup
		next.Store(0)
		deadline := time.Now().Add(harness.Patience)
		for range 16 {
			wg.Go(func() {
				for i := int(next.Add(1) - 1); i < n; i = int(next.Add(1) - 1) {
					if !done[i] && (tr.Crashed() || time.Now().After(deadline)) {
						errs[i] = errors.New("not tried")
					} else if !done[i] {
						errs[i] = try(i)
						done[i] = errs[i] == nil
					}
				}
			})
		}
		wg.Wait()
		failed := slices.DeleteFunc(slices.Clone(errs), func(err error) bool { return err == nil })
		if len(failed) == 0 {
			return nil
		}
		some := errors.Join(failed[:min(3, len(failed))]...)
		return fmt.Errorf("%d are left: %w", len(failed), some)
	})
	tr.note("%s", what)
}

func (tr *trial) eachLedger(what string, try func(*ledger) error) {
	tr.t.Helper()
	each(tr, what, len(tr.ledgers), func(i int) error {
		if err := try(tr.ledgers[i]); err != nil {
			return fmt.Errorf("%s: %w", tr.ledgers[i].name, err)
		}
		return nil
	})
}

// allWritable requires that every database takes a write, through some nodes or through any.
func (tr *trial) allWritable(through ...*harness.Node) {
	tr.t.Helper()
	tr.eachLedger("all take writes", func(l *ledger) error {
		return l.post(tr.liveNode(through...))
	})
}

// whole reports whether a database has three undamaged voters that answer.
func (tr *trial) whole(name string) error {
	d, err := tr.liveNode().Describe(name)
	voters := 0
	for _, r := range d.Replicas {
		if (r.Role == "leader" || r.Role == "follower") && !r.Damaged && r.Applied > 0 {
			voters++
		}
	}
	if err == nil && (voters != 3 || len(d.Replicas) != 3) {
		err = fmt.Errorf("not whole: %+v", d)
	}
	return err
}

// allWhole waits until every database could again survive the loss of a disk.
func (tr *trial) allWhole() {
	tr.t.Helper()
	tr.WaitReady()
	tr.eachLedger("all have three replicas", func(l *ledger) error { return tr.whole(l.name) })
	tr.names.allWhole()
}

// work lets the load run until it has made some hundreds of writes.
func (tr *trial) work() {
	tr.t.Helper()
	goal := tr.posted.Load() + 300 + tr.rng.Int64N(300)
	tr.Eventually("the load makes progress", func() error {
		if missing := goal - tr.posted.Load(); missing > 0 {
			return fmt.Errorf("%d writes to go", missing)
		}
		return nil
	})
}

// linger lets the load run for up to some time, where no progress is promised.
func (tr *trial) linger(upTo time.Duration) {
	time.Sleep(time.Duration(tr.rng.Int64N(int64(upTo))))
}

// victim returns the leader of a hot database.
func (tr *trial) victim() *harness.Node {
	tr.t.Helper()
	l, leader := tr.ledgers[tr.rng.IntN(hot)], ""
	tr.Eventually(l.name+" has a leader", func() error {
		d, err := tr.liveNode().Describe(l.name)
		if leader = d.Leader; err == nil && leader == "" {
			err = errors.New("it has none")
		}
		return err
	})
	return tr.Node(leader)
}

func (tr *trial) pick(nodes []*harness.Node) *harness.Node { return nodes[tr.rng.IntN(len(nodes))] }

func (tr *trial) restart(nodes ...*harness.Node) {
	tr.t.Helper()
	for _, n := range nodes {
		n.Start()
	}
	tr.note("started %v", nodes)
}

// interrogate reads every database at a node that may be out of date, and meanwhile does something.
// Whatever the node answers goes into the histories.
func (tr *trial) interrogate(n *harness.Node, meanwhile func()) {
	c := n.Client
	c.Timeout = clientTimeout
	var wg sync.WaitGroup
	defer wg.Wait()
	for _, l := range tr.ledgers {
		wg.Go(func() { _ = l.read(c) })
	}
	tr.linger(200 * time.Millisecond)
	meanwhile()
}
