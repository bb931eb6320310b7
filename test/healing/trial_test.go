package healing

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	flotilla "github.com/flotilla-db/flotilla/clients/go"
	"github.com/flotilla-db/flotilla/internal/local"
	"github.com/flotilla-db/flotilla/test/harness"
)

var (
	full      = flag.Bool("full", false, "run the troubles at full length, and judge them by the bars")
	holds     = flag.String("holds", "", "the calls a second that hold of each load, with commas between, instead of measuring them")
	deadRate  = flag.Float64("dead-rate", 1500, "the calls a second to the cell that dies")
	nodeFlags = flag.String("node-flags", "", "more flags for the nodes")
)

var allCPUs = local.AllowedCPUs()

// A trial is a cluster, a client of it, and that client's streams.
type trial struct {
	*harness.Cluster
	t       *testing.T
	client  *flotilla.Client
	streams []*stream

	attempts atomic.Int64
	mu       sync.Mutex
	refusals map[string][]time.Duration // how long each for overload took, by load
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// newTrial has so many nodes share so many CPUs.
func newTrial(t *testing.T, nodes, cpus int) *trial {
	if *full && len(allCPUs) <= cpus {
		t.Skipf("it needs more than %d CPUs", cpus)
	}
	machines := &local.Machines{Hardware: local.Hardware{Memory: 3 << 30}}
	t.Cleanup(func() { must(t, machines.Close()) })
	tr := &trial{t: t, refusals: map[string][]time.Duration{}, Cluster: harness.Prepare(t, harness.Options{Nodes: nodes, OneCPU: !*full, Flags: strings.Fields(*nodeFlags)})}
	var urls []string
	for i, n := range tr.Nodes {
		if *full {
			must(t, local.Pin(os.Getpid(), allCPUs[cpus:]))
			runtime.GOMAXPROCS(len(allCPUs) - cpus)
			m, err := machines.Add(n.Name)
			must(t, err)
			n.Launch = func(cmd *exec.Cmd) error { return m.Start(cmd, allCPUs[i%cpus:][:1]) }
		}
		n.Start()
		urls = append(urls, n.URL)
	}
	tr.Init()
	client, err := flotilla.NewClient(flotilla.Config{Nodes: urls, WrapTransport: func(next http.RoundTripper) http.RoundTripper { return observer{tr, next} }})
	must(t, err)
	t.Cleanup(func() { client.Close() })
	tr.client = client
	return tr
}

// An observer counts the client's attempts, and times the refusals among them.
type observer struct {
	*trial
	next http.RoundTripper
}

func (o observer) RoundTrip(r *http.Request) (*http.Response, error) {
	began := time.Now()
	o.attempts.Add(1)
	response, err := o.next.RoundTrip(r)
	if err == nil && response.Header.Get("Flotilla-Wait") != "" {
		o.mu.Lock()
		defer o.mu.Unlock()
		name := strings.TrimSuffix(loadInPath.FindString(r.URL.Path), "-")
		o.refusals[name] = append(o.refusals[name], time.Since(began))
	}
	return response, err
}

var loadInPath = regexp.MustCompile(`[a-z]+-`)

// takeRefusals returns those since it was last called.
func (tr *trial) takeRefusals() (times map[string][]time.Duration) {
	tr.mu.Lock()
	defer tr.mu.Unlock()
	times, tr.refusals = tr.refusals, map[string][]time.Duration{}
	return times
}

// forEach runs do for the numbers below count, a few at a time, and repeats it while it is refused.
func (tr *trial) forEach(count int, do func(i int, at *harness.Node) error) error {
	errs := make([]error, count)
	var next atomic.Int64
	var workers sync.WaitGroup
	for range 9 {
		workers.Go(func() {
			for i := int(next.Add(1)) - 1; i < count; i = int(next.Add(1)) - 1 {
				for began := time.Now(); time.Since(began) < harness.Patience; time.Sleep(100 * time.Millisecond) {
					if errs[i] = do(i, tr.Nodes[i%len(tr.Nodes)]); !harness.Refused(errs[i]) {
						break
					}
				}
			}
		})
	}
	workers.Wait()
	return errors.Join(errs...)
}

// add creates the databases of a load.
func (tr *trial) add(l *load) *stream {
	s := &stream{load: l}
	for i := range l.databases.get() {
		s.names = append(s.names, fmt.Sprintf("%s-%d", l.name, i))
		s.dbs = append(s.dbs, tr.client.DB(s.names[i]))
	}
	var schema []flotilla.Statement
	for _, statement := range append(l.schema(), linesTable) {
		schema = append(schema, flotilla.SQL(statement))
	}
	must(tr.t, tr.forEach(len(s.names), func(i int, at *harness.Node) error {
		for began := time.Now(); ; time.Sleep(100 * time.Millisecond) {
			err := at.Create(s.names[i], nil)
			if err == nil || harness.Status(err) == http.StatusConflict {
				_, err = flotilla.Batch(context.Background(), s.dbs[i], schema...)
				return err
			} else if !harness.Unknown(err) || time.Since(began) > harness.Patience {
				return err
			}
		}
	}))
	tr.streams = append(tr.streams, s)
	return s
}

// audit waits for all calls to end, and reads the databases past the client.
func (tr *trial) audit() {
	for _, s := range tr.streams {
		tr.Eventually("all calls have ended", func() error {
			if n := s.underWay.Load(); n > 0 {
				return fmt.Errorf("%d %s are under way", n, s.name)
			}
			return nil
		})
	}
	for _, s := range tr.streams {
		lines := make([]map[int]int, len(s.names))
		must(tr.t, tr.forEach(len(s.names), func(i int, at *harness.Node) error {
			rows, err := at.Exec(s.names[i], "SELECT ref, count(*) FROM lines GROUP BY ref")
			if lines[i] = map[int]int{}; err != nil {
				return err
			}
			for _, row := range rows[0] {
				lines[i][int(row[0].(int64))] = int(row[1].(int64))
			}
			return nil
		}))
		must(tr.t, s.audit(lines))
	}
}
