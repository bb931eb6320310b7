package database

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	calls     [len(statusNames)]prometheus.Counter
	demotions prometheus.Counter
	diskWaits prometheus.Counter
	openings  prometheus.Counter
	evictions prometheus.Counter
	replays   prometheus.Counter
	timeouts  prometheus.Counter

	readTime, readsRefused, visits prometheus.Counter
}

func newMetrics(m *Manager, r prometheus.Registerer) *metrics {
	factory := promauto.With(r)
	counter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	gauge := func(name, help string, value func() float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, value)
	}
	ms := &metrics{
		demotions: counter("flotilla_sql_demotions_total", "Long turns that were detached."),
		diskWaits: counter("flotilla_sql_disk_waits_total",
			"Pages that a turn needed and the page cache lacked."),
		openings:  counter("flotilla_sql_openings_total", "Times that a database was opened for a call."),
		evictions: counter("flotilla_sql_evictions_total", "Databases closed to make room for others."),
		replays:   counter("flotilla_sql_replays_total", "Calls answered by an idempotency key or a receipt."),
		timeouts: counter("flotilla_sql_transaction_timeouts_total",
			"Transactions rolled back for sitting idle."),

		readTime: counter("flotilla_sql_reader_cpu_seconds_total", "Processor time of reads on snapshots."),
		visits:   counter("flotilla_sql_visits_total", "Reads that their leader referred to this node, and that it ran."),
		readsRefused: counter("flotilla_sql_long_reads_refused_total",
			"Long reads that could not have been served soon."),
	}
	calls := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "flotilla_sql_calls_total", Help: "Calls that reached this node's databases.",
	}, []string{"status"})
	for status, name := range statusNames {
		ms.calls[status] = calls.WithLabelValues(name)
	}
	gauge("flotilla_sql_readers", "Open snapshots of long reads and read-only transactions.",
		func() float64 { return float64(m.readers.Load()) })
	gauge("flotilla_open_databases", "Databases in use that this node leads.", func() float64 {
		m.mu.Lock()
		defer m.mu.Unlock()
		return float64(len(m.tenants))
	})
	gauge("flotilla_open_databases_bytes", "Memory that they keep between their calls.", func() float64 {
		m.mu.Lock()
		defer m.mu.Unlock()
		return float64(m.residence.used)
	})
	return ms
}
