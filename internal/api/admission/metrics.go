package admission

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// The outcomes of a call, as its client sees them.
const (
	answered = iota // by SQLite, with results or errors
	notApplied
	unknown
	rejected // with an HTTP error
)

var outcomeNames = [...]string{"answered", "not_applied", "unknown", "rejected"}

type metrics struct {
	calls     [len(outcomeNames)]prometheus.Counter
	latency   prometheus.Histogram
	badTokens prometheus.Counter
}

func newMetrics(r prometheus.Registerer, bodies, sockets func() float64) (m metrics) {
	f := promauto.With(r)
	calls := f.NewCounterVec(prometheus.CounterOpts{
		Name: "flotilla_requests_total",
		Help: "SQL calls that this node accepted from clients, by outcome.",
	}, []string{"outcome"})
	for i, name := range outcomeNames {
		m.calls[i] = calls.WithLabelValues(name)
	}
	m.latency = f.NewHistogram(prometheus.HistogramOpts{
		Name: "flotilla_request_duration_seconds",
		Help: "Time from having read a SQL call to having its answer.",
		Buckets: []float64{
			.0005, .001, .0025, .005, .01, .025, .05, .1, .15, .25, .5, 1, 2.5, 5, 10,
		},
	})
	m.badTokens = f.NewCounter(prometheus.CounterOpts{
		Name: "flotilla_bad_tokens_total",
		Help: "Requests refused for a missing, forged or expired token.",
	})
	f.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "flotilla_request_held_bytes",
		Help: "Memory held by large requests and large replies.",
	}, bodies)
	f.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "flotilla_websocket_held_bytes",
		Help: "Memory reserved by WebSockets beyond their allowances.",
	}, sockets)
	return m
}
