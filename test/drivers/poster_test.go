package drivers

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/test/harness"
)

// posters has, for each language, what returns the command line of its poster.
var posters = map[string]func(*testing.T) []string{
	"go": func(t *testing.T) []string {
		program := filepath.Join(t.TempDir(), "goposter")
		if out, err := exec.Command("go", "build", "-buildvcs=false", "-o", program, "./goposter").CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
		return []string{program}
	},
	"js": func(t *testing.T) []string {
		buildJS(t)
		return []string{"node", "js/poster.mjs"}
	},
	"python": func(*testing.T) []string {
		return []string{"env", "PYTHONPATH=../../clients/python", python, "-B", "python/poster.py"}
	},
}

func buildJS(t *testing.T) {
	if out, err := exec.Command("../../scripts/build-js-client.sh").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
}

const waysOfPosting = 5

type order struct {
	Nodes     []string          `json:"nodes"`
	OnlyGiven bool              `json:"only_given"`
	Tokens    map[string]string `json:"tokens"`
	Plant     string            `json:"plant"`
}

// A poster is a running one, with all that it has said.
type poster struct {
	t       *testing.T
	cluster *harness.Cluster
	order
	cmd   *exec.Cmd
	stdin io.Closer
	ended chan struct{}

	mu       sync.Mutex
	posted   map[string][]string // refs, by database
	progress map[string]int      // lines, by database and way
	errors   []error
}

// startPoster creates its databases, and waits until it has written in every way.
func startPoster(t *testing.T, c *harness.Cluster, command []string, o order, databases ...string) *poster {
	o.Tokens = map[string]string{}
	for _, name := range databases {
		create(t, c, name, "CREATE TABLE lines (ref TEXT, amount INTEGER)")
		o.Tokens[name] = c.IssueToken(name)
	}
	p := &poster{t: t, cluster: c, order: o, ended: make(chan struct{}), posted: map[string][]string{}, progress: map[string]int{}}
	p.cmd = exec.CommandContext(t.Context(), command[0], append(command[1:], string(must(json.Marshal(o))))...)
	p.cmd.Stderr, p.stdin = os.Stderr, must(p.cmd.StdinPipe())
	lines := bufio.NewScanner(must(p.cmd.StdoutPipe()))
	check(t, p.cmd.Start())
	go func() {
		defer close(p.ended)
		for lines.Scan() {
			p.note(lines.Text())
		}
	}()
	p.awaitProgress("the start")
	return p
}

func (p *poster) note(line string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	words := append(strings.SplitN(line, " ", 4), "", "", "")
	if p.progress[words[1]+" "+words[2]]++; words[0] == "ok" {
		p.posted[words[1]] = append(p.posted[words[1]], words[3])
	} else {
		p.errors = append(p.errors, fmt.Errorf("the application saw: %s", line))
	}
}

// awaitProgress returns once every way has begun and finished further postings in every database.
func (p *poster) awaitProgress(after string) {
	p.mu.Lock()
	before, began := maps.Clone(p.progress), time.Now()
	p.mu.Unlock()
	p.cluster.Eventually("the poster goes on after "+after, func() error {
		p.mu.Lock()
		defer p.mu.Unlock()
		for who, n := range p.progress {
			if n < before[who]+3 {
				return fmt.Errorf("%s is stuck", who)
			}
		}
		if len(p.progress) != waysOfPosting*len(p.Tokens) {
			return fmt.Errorf("there are only %v", p.progress)
		}
		return nil
	})
	p.t.Logf("past %s after %v", after, time.Since(began).Round(time.Millisecond))
}

func (p *poster) stop() {
	p.stdin.Close()
	<-p.ended
	check(p.t, p.cmd.Wait())
}

// audit returns the poster's errors, and each difference between what it has reported and the
// databases. While it runs, those have more.
func (p *poster) audit() error {
	p.mu.Lock()
	problems, posted := slices.Clone(p.errors), maps.Clone(p.posted)
	p.mu.Unlock()
	for database := range p.Tokens {
		found := map[string]string{}
		p.cluster.Eventually("the audit can read", func() error {
			results, err := p.cluster.Nodes[0].Exec(database, "SELECT ref, group_concat(amount ORDER BY amount) FROM lines GROUP BY ref")
			for i := 0; err == nil && i < len(results[0]); i++ {
				found[fmt.Sprint(results[0][i][0])] = fmt.Sprint(results[0][i][1])
			}
			return err
		})
		for _, ref := range posted[database] {
			if found[ref] != "-1,1" {
				problems = append(problems, fmt.Errorf("%s in %s has the lines [%s]", ref, database, found[ref]))
			}
			delete(found, ref)
		}
		for ref := range found {
			problems = append(problems, fmt.Errorf("%s in %s was never reported", ref, database))
		}
	}
	return errors.Join(problems...)
}
