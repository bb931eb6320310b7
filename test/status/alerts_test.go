package status

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/flotilla-db/flotilla/test/harness"
)

const rulesFile, ruleTestsFile = "../../deploy/alerts.yml", "../../deploy/alerts_test.yml"

func read(t *testing.T, path string) []byte {
	t.Helper()
	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return content
}

func TestEveryAlertIsTestedAndExplained(t *testing.T) {
	if out, err := exec.Command("promtool", "test", "rules", ruleTestsFile).CombinedOutput(); err != nil {
		t.Errorf("promtool, which 'make deps' installs: %v\n%s", err, out)
	}
	for _, path := range []string{ruleTestsFile, "../../docs/reference/alerts.md"} {
		content := read(t, path)
		for _, alert := range regexp.MustCompile(`\bFlotilla[A-Z]\w+`).FindAll(read(t, rulesFile), -1) {
			if !bytes.Contains(content, alert) {
				t.Errorf("%s does not mention %s", path, alert)
			}
		}
	}
}

// prometheus scrapes a cluster, with the real rules but for how long each waits before it fires.
type prometheus struct {
	harness.Client
	c *cluster
}

func (c *cluster) startPrometheus() prometheus {
	dir := c.t.TempDir()
	rules := regexp.MustCompile(`(?m)^( +for:) .*`).ReplaceAll(read(c.t, rulesFile), []byte("$1 0s"))
	var targets []string
	for _, n := range c.Nodes {
		targets = append(targets, n.HTTP)
	}
	list, _ := json.Marshal(targets)
	config := fmt.Appendf(nil, `
global: {scrape_interval: 2s, evaluation_interval: 500ms}
rule_files: [rules.yml]
scrape_configs: [{job_name: flotilla, static_configs: [{targets: %s}]}]`, list)
	c.must(os.WriteFile(filepath.Join(dir, "rules.yml"), rules, 0o600))
	c.must(os.WriteFile(filepath.Join(dir, "prometheus.yml"), config, 0o600))

	ip, _, _ := net.SplitHostPort(targets[0]) // the cluster's own
	cmd := exec.Command("prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=data",
		"--web.listen-address="+ip+":9091")
	cmd.Dir, cmd.SysProcAttr = dir, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	c.must(cmd.Start())
	c.t.Cleanup(func() { cmd.Process.Kill(); cmd.Wait() })
	return prometheus{harness.Client{URL: "http://" + ip + ":9091"}, c}
}

// fires waits until exactly some alerts fire, each given as "Name severity" without "Flotilla".
func (p prometheus) fires(want ...string) {
	p.c.t.Helper()
	slices.Sort(want)
	p.c.Eventually(fmt.Sprintf("the alerts are %q", want), func() error {
		var reply struct {
			Data struct {
				Alerts []struct {
					Labels struct{ Alertname, Severity string }
				}
			}
		}
		if err := p.Admin(http.MethodGet, "/api/v1/alerts", nil, &reply); err != nil {
			return err
		}
		var got []string
		for _, a := range reply.Data.Alerts {
			// Without their waits, these two go by the mood of the machine.
			name := strings.TrimPrefix(a.Labels.Alertname, "Flotilla")
			if name != "Slow" && name != "DiskFilling" {
				got = append(got, name+" "+a.Labels.Severity)
			}
		}
		if slices.Sort(got); !slices.Equal(slices.Compact(got), want) {
			return fmt.Errorf("they are %q", got)
		}
		return nil
	})
}

// consumersMetrics returns those of a consumer of the change feed, once it follows.
func (c *cluster) consumersMetrics() (metrics []byte) {
	ip, _, _ := net.SplitHostPort(c.Nodes[0].HTTP) // the cluster's own
	cmd := harness.Command(c.t, "feed", "mirror", "--into", filepath.Join(c.t.TempDir(), "mirror.db"),
		"--url", c.Nodes[0].URL, "--metrics", ip+":9092")
	c.must(cmd.Start())
	defer func() { cmd.Process.Kill(); cmd.Wait() }()
	c.Eventually("the consumer has both of its metrics", func() error {
		err := harness.Client{URL: "http://" + ip + ":9092"}.Admin(http.MethodGet, "/metrics", nil, &metrics)
		if n := bytes.Count(metrics, []byte("# TYPE")); err == nil && n < 2 {
			err = fmt.Errorf("it has %d", n)
		}
		return err
	})
	return metrics
}

func TestAlertsFireInPrometheus(t *testing.T) {
	c := start(t, harness.Options{}, 1)
	p, name := c.startPrometheus(), c.databases[0]
	n1, n2, n3 := c.Nodes[0], c.Nodes[1], c.Nodes[2]
	c.fill(n1, 100_000)

	// An alert on a metric or a kind that was renamed would stay silent for ever.
	used := regexp.MustCompile(`\b(flotilla|process)_\w+\b|(kind=~?"|\|)\w+_\w+`)
	ofConsumer := c.consumersMetrics()
	c.Eventually("a node or a consumer exports all that the rules use", func() error {
		var metrics []byte
		err := n1.Admin(http.MethodGet, "/metrics", nil, &metrics)
		metrics = append(metrics, ofConsumer...)
		for _, use := range used.FindAllString(string(read(t, rulesFile)), -1) {
			word := use[strings.LastIndexAny(use, `"|`)+1:]
			if word != "flotilla_status_" && !regexp.MustCompile(`\b`+word+`\b`).Match(metrics) {
				err = fmt.Errorf("it has no %s", word)
			}
		}
		return err
	})

	n3.Stop() // which writes its files out
	p.fires("NodeDown warning", "DatabasesAtRisk warning")
	n3.Start()
	c.says(n1, "status", 0, "Healthy")
	p.fires()

	// Unlike rot, this changes the file's times, so a start would find it.
	file, err := os.OpenFile(n3.Replicas()[name][0], os.O_WRONLY, 0)
	c.must(err)
	_, err = file.WriteAt([]byte("rotten bytes"), 50_000)
	c.must(err)
	c.must(file.Close())

	// Repair takes less time than lies between two scrapes.
	out, err := harness.Command(t, "db", "verify", name, "--url", n1.URL).CombinedOutput()
	if err == nil || !regexp.MustCompile(`on n3 (is|was) DAMAGED`).Match(out) {
		t.Errorf("verify ends with %v, saying:\n%s", err, out)
	}
	p.fires("ReplicasDamaged warning")
	c.says(n1, "status", 0, "Healthy", "1 node found damage since starting")

	harness.Kill(n1, n2)
	p.fires("DatabasesUnavailable critical", "DatabasesAtRisk warning", "NodeDown warning",
		"ReplicasDamaged warning")
	n3.Kill()
	p.fires("ClusterDown critical", "NodeDown warning", "ReplicasDamaged warning")
}
