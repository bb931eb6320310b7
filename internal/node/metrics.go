package node

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/format"
	"github.com/flotilla-db/flotilla/internal/logging"
	"github.com/flotilla-db/flotilla/internal/machine"
)

// newRegistry returns a registry with the metrics that belong to the process as a whole.
func newRegistry(fs *disk.Counted) *prometheus.Registry {
	counter := func(name, help string, read func() uint64) prometheus.Collector {
		return prometheus.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help},
			func() float64 { return float64(read()) })
	}
	registry := prometheus.NewRegistry()
	registry.MustRegister(
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		collectors.NewGoCollector(),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "flotilla_build_info", Help: "Always 1. Its labels name the build, and the cluster versions that it reads.",
			ConstLabels: prometheus.Labels{"version": format.Build(), "reads": format.Readable().String()},
		}, func() float64 { return 1 }),
		counter("flotilla_disk_syncs_total", "Syncs of any file or directory.", fs.Syncs),
		counter("flotilla_disk_written_bytes_total", "Bytes written to any file.", fs.BytesWritten),
		counter("flotilla_log_lines_dropped_total", "Log lines that nothing read.", logging.Dropped),
	)
	for i, entry := range []string{"lent", "pending", "rest", "kept", "cache"} {
		registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "flotilla_memory_bytes", Help: "The entries of the node's account of memory.",
			ConstLabels: prometheus.Labels{"entry": entry},
		}, func() float64 { return float64(machine.Account.Entries()[i]) }))
	}
	return registry
}
