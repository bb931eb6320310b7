package route

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	forwarded, relayed, retries, lookups, polled, refused, unknown prometheus.Counter
}

func newMetrics(r *Router, registerer prometheus.Registerer) metrics {
	factory := promauto.With(registerer)
	counter := func(name, help string) prometheus.Counter {
		name = "flotilla_route_" + name
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	calls := prometheus.GaugeOpts{Name: "flotilla_route_calls", Help: "Calls in flight."}
	factory.NewGaugeFunc(calls, func() float64 {
		r.mu.Lock()
		defer r.mu.Unlock()
		return float64(r.calls)
	})
	return metrics{
		forwarded: counter("forwarded_total", "Attempts sent to another node."),
		relayed:   counter("relayed_total", "Attempts sent through a third node."),
		retries:   counter("retries_total", "Attempts that did not reach a leader."),
		lookups:   counter("lookups_total", "Names looked up in the directory."),
		polled:    counter("polled_total", "Names whose cell gave the route, without the directory."),
		refused:   counter("not_applied_total", "Calls that ended in NOT_APPLIED."),
		unknown:   counter("unknown_total", "Calls that ended in OUTCOME_UNKNOWN."),
	}
}
