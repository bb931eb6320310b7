package status

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/flotilla-db/flotilla/internal/cluster/env"
	"github.com/flotilla-db/flotilla/internal/cluster/health"
	"github.com/flotilla-db/flotilla/internal/cluster/work"
)

const (
	// A verdict is used again for verdictFresh, so that scrapes cannot make much work. While the cell is busy
	// that is busyVerdictFresh: during a failover each verdict lists every database, on CPUs that clients need.
	verdictFresh, busyVerdictFresh = 2 * time.Second, 7 * time.Second
	// A scrape waits verdictWait for a new one, or longestWait if the last is no longer recent.
	verdictWait, longestWait = 250 * time.Millisecond, 3 * time.Second
	// How long a verdict is recent, from when it was asked for. Trouble makes verdicts slow.
	healthLasts, troubleLasts = 10 * time.Second, 45 * time.Second
	// longestScrapeGap is how long after a scrape another is expected.
	longestScrapeGap = 3 * time.Minute
)

var (
	levelDesc = prometheus.NewDesc("flotilla_status_level",
		"The verdict of flotilla status: 0 healthy, 1 at risk, 2 unavailable.", nil, nil)
	findingsDesc = prometheus.NewDesc("flotilla_status_findings",
		"How many databases or nodes each of its problems and warnings concerns.",
		[]string{"kind"}, nil)
	versionDesc = prometheus.NewDesc("flotilla_cluster_version",
		"The cluster's version, as this node knows it.", nil, nil)
	backupOnDesc  = prometheus.NewDesc("flotilla_backup_on", "1 unless backup is off.", nil, nil)
	backupLagDesc = prometheus.NewDesc("flotilla_backup_lag_seconds",
		"The age of the oldest acknowledged write that may not be in the backup.", nil, nil)
	backupBytesDesc = prometheus.NewDesc("flotilla_backup_bytes",
		"The size of the backup of the databases that exist.", nil, nil)
	upkeepDesc = prometheus.NewDesc("flotilla_cluster_upkeep_failures",
		"Kinds of work on the cluster that keep failing at this node.", nil, nil)
)

// statusCollector exports what `flotilla status` says, so that alerts cannot disagree with it.
// Only the root's nodes do, so that the cost does not grow with the square of the cluster's size.
type statusCollector struct {
	status *Status

	mu        sync.Mutex
	verdict   health.Verdict
	backup    health.Backup
	at        time.Time     // when it was asked for
	asking    chan struct{} // closed once the next is in; nil if none is being asked for
	scrapedAt time.Time
}

// Metrics returns the collector of the cluster's metrics.
func (st *Status) Metrics() prometheus.Collector { return &statusCollector{status: st} }

func (*statusCollector) Describe(out chan<- *prometheus.Desc) {
	out <- levelDesc
	out <- findingsDesc
	out <- upkeepDesc
	out <- backupOnDesc
	out <- backupLagDesc
	out <- backupBytesDesc
	out <- versionDesc
}

func (s *statusCollector) Collect(out chan<- prometheus.Metric) {
	gauge := func(desc *prometheus.Desc, value int, labels ...string) {
		out <- prometheus.MustNewConstMetric(desc, prometheus.GaugeValue, float64(value), labels...)
	}
	st := s.status
	gauge(upkeepDesc, len(st.Upkeep.Failures()))
	if v := st.members.View(); v != nil {
		gauge(versionDesc, int(v.ClusterVersion))
	}
	if !st.members.Served() || !slices.Contains(st.members.View().Root.Nodes, st.Self.Name) {
		return
	}
	verdict, ok := s.latest()
	if !ok {
		return
	}
	gauge(levelDesc, verdict.State.Level())
	counts := map[string]int{}
	for _, f := range slices.Concat(verdict.Problems, verdict.Warnings) {
		counts[f.Kind] = f.Count
	}
	for _, kind := range health.Kinds() {
		gauge(findingsDesc, counts[kind], kind)
	}
	s.mu.Lock()
	backup := s.backup
	s.mu.Unlock()
	if backup.State == "off" {
		gauge(backupOnDesc, 0)
		return
	}
	gauge(backupOnDesc, 1)
	gauge(backupBytesDesc, int(backup.Bytes))
	out <- prometheus.MustNewConstMetric(backupLagDesc, prometheus.GaugeValue, backup.Lag)
}

// latest returns a verdict that is recent, if there is one or one comes soon.
func (s *statusCollector) latest() (health.Verdict, bool) {
	fresh := verdictFresh
	if s.status.Host.Stats().Busy {
		fresh = busyVerdictFresh
	}
	s.mu.Lock()
	s.scrapedAt = time.Now()
	if time.Since(s.at) > fresh {
		s.ask()
	}
	asking := s.asking
	s.mu.Unlock()
	if asking != nil {
		work.Bell(asking).Wait(context.Background(), verdictWait)
		if _, ok := s.recent(); !ok {
			work.Bell(asking).Wait(context.Background(), longestWait-verdictWait)
		}
	}
	return s.recent()
}

func (s *statusCollector) recent() (health.Verdict, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.verdict.State == health.Healthy {
		return s.verdict, time.Since(s.at) < healthLasts
	}
	return s.verdict, time.Since(s.at) < troubleLasts
}

// ask begins to get a new verdict, unless one is on its way. s.mu is held.
func (s *statusCollector) ask() {
	if s.asking == nil {
		s.asking = make(chan struct{})
		go s.refresh()
	}
}

func (s *statusCollector) refresh() {
	began := time.Now()
	ctx, cancel := context.WithTimeout(context.Background(), 3*env.Patience)
	defer cancel()
	overview, err := s.status.Overview(ctx)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.verdict, s.backup, s.at = overview.Verdict, overview.Backup, began; err != nil {
		s.at = time.Time{} // the metrics vanish, which is an alert of its own
	}
	close(s.asking)
	s.asking = nil
	// While verdicts take too long for a scrape to wait, the next scrape must find one ready.
	if time.Since(began) > longestWait && time.Since(s.scrapedAt) < longestScrapeGap {
		s.ask()
	}
}
