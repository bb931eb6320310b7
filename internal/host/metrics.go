package host

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/flotilla-db/flotilla/internal/multiraft"
	"github.com/flotilla-db/flotilla/internal/raftlog"
)

type stats = multiraft.Stats

type metric struct {
	desc  *prometheus.Desc
	kind  prometheus.ValueType
	value func(*stats) float64
}

func gauge[T int | int64 | uint64 | float64](name, help string, value func(*stats) T) metric {
	desc := prometheus.NewDesc("flotilla_"+name, help, nil, nil)
	return metric{desc, prometheus.GaugeValue, func(s *stats) float64 { return float64(value(s)) }}
}

func counter[T uint64 | float64](name, help string, value func(*stats) T) metric {
	m := gauge(name+"_total", help, value)
	m.kind = prometheus.CounterValue
	return m
}

func flag(name, help string, value func(*stats) bool) metric {
	return gauge(name, help, func(s *stats) int {
		if value(s) {
			return 1
		}
		return 0
	})
}

var metrics = []metric{
	gauge("replicas", "Replicas on this node.", func(s *stats) int { return s.Replicas }),
	gauge("leaders", "Groups that this node leads.", func(s *stats) int { return s.Leaders }),
	gauge("awake_groups", "Groups that are not asleep.", func(s *stats) int { return s.Awake }),
	gauge("backlog_groups", "Sleeping groups that wait their turn for an election or a repair.",
		func(s *stats) int { return s.Backlog }),
	gauge("leaderless_groups", "Replicas that know no leader.",
		func(s *stats) int { return s.Leaderless }),
	gauge("unavailable_groups", "Replicas that cannot reach a majority of their group.",
		func(s *stats) int { return s.Unavailable }),
	gauge("at_risk_groups", "Groups led here with fewer working voters than they should have.",
		func(s *stats) int { return s.AtRisk }),
	gauge("damaged_replicas", "Replicas whose file is damaged or cannot be used.",
		func(s *stats) int { return s.Damaged }),
	gauge("replaying_groups", "Replicas whose file is behind their log.",
		func(s *stats) int { return s.Replaying }),
	gauge("recovery_groups", "Replicas that are catching up or wait to.",
		func(s *stats) int { return s.Recovering }),
	gauge("recovery_bytes", "Bytes that they still lack.",
		func(s *stats) int64 { return s.RecoveryBytes }),
	gauge("recovery_remaining_seconds", "Time that they will take at the recent rate.",
		func(s *stats) float64 { return s.RecoveryLeft.Seconds() }),
	gauge("log_bytes", "Size of the shared log.", func(s *stats) int64 { return s.LogBytes }),
	gauge("log_disk_bytes", "Size of the log's files, spare ones included.",
		func(s *stats) int64 { return s.LogDiskBytes + raftlog.SlotsSize }),
	gauge("log_limit_bytes", "The bound on those.", func(s *stats) int64 { return s.LogLimit + raftlog.SlotsSize }),
	gauge("log_spilled_bytes", "Unfinished writes that were moved out of the shared log.",
		func(s *stats) int64 { return s.SpilledBytes }),
	gauge("pending_bytes", "Committed changes that are not yet in their files.",
		func(s *stats) int64 { return s.PendingBytes }),
	gauge("kept_bytes", "Entries that stay in memory in case a follower is slow.",
		func(s *stats) int64 { return s.KeptBytes }),
	gauge("unfolded_files", "Replicas whose NAME.db alone is not the database.",
		func(s *stats) int { return s.Unfolded }),
	gauge("hot_bytes", "The size of their hot files.", func(s *stats) int64 { return s.HotBytes }),
	gauge("admitted_ratio", "The share of writes that is taken: below one while the disk is behind.",
		func(s *stats) float64 { return s.Admitted }),
	gauge("disk_free_bytes", "Free space for the data directory.",
		func(s *stats) int64 { return s.DiskFree }),
	gauge("disk_promised_bytes", "The part of it that accepted writes and copies have yet to take.",
		func(s *stats) int64 { return s.DiskPromised }),
	flag("disk_full", "One while writes are refused for lack of space.",
		func(s *stats) bool { return s.DiskFull }),
	flag("disk_slow", "One while it is given no leaderships because its syncs are slow.",
		func(s *stats) bool { return s.DiskSlow }),
	flag("cpu_starved", "One while it leaves its work to the others, because it gets little of its CPU.",
		func(s *stats) bool { return s.Starved }),
	gauge("set_aside_copies", "Copies that are out of service, and kept until they are purged.",
		func(s *stats) int { return s.SetAside }),
	gauge("set_aside_bytes", "Their size.", func(s *stats) int64 { return s.SetAsideBytes }),
	gauge("storage_upkeep_failures", "Kinds of work on the log and the files that are failing.",
		func(s *stats) int { return len(s.Failures) }),
	flag("log_stuck", "One while writes are refused because the log stays full.",
		func(s *stats) bool { return s.LogStuck }),
	counter("damage_found", "Files that failed their checksums, whether or not rebuilt since.",
		func(s *stats) uint64 { return s.DamageFound }),
	counter("recovered_bytes", "Bytes pulled by recoveries.",
		func(s *stats) uint64 { return s.RecoveredBytes }),
	counter("log_syncs", "Syncs of the shared log.", func(s *stats) uint64 { return s.LogSyncs }),
	counter("log_sync_seconds", "Time from sealing a batch to acting on its sync.",
		func(s *stats) float64 { return s.LogSyncTime.Seconds() }),
	counter("rounds", "Rounds of the engine.", func(s *stats) uint64 { return s.Rounds }),
	counter("log_entries", "Entries written to the shared log.",
		func(s *stats) uint64 { return s.LogEntries }),
	counter("log_written_bytes", "Bytes written to the shared log, without padding.",
		func(s *stats) uint64 { return s.LogWritten }),
	counter("elections", "Elections won by this node in groups that had no leader.",
		func(s *stats) uint64 { return s.Elections }),
	counter("handovers", "Leaderships that another node handed to this one on purpose.",
		func(s *stats) uint64 { return s.Handovers }),
}

// collector reads all metrics in one visit to the loop.
type collector struct{ host *Host }

func (collector) Describe(out chan<- *prometheus.Desc) {
	for _, m := range metrics {
		out <- m.desc
	}
}

func (c collector) Collect(out chan<- prometheus.Metric) {
	now := c.host.Stats()
	for _, m := range metrics {
		out <- prometheus.MustNewConstMetric(m.desc, m.kind, m.value(&now))
	}
}
