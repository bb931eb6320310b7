package transport

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	frames, sent, refused, breaks, strangers prometheus.Counter
}

func newMetrics(t *Transport, r prometheus.Registerer) metrics {
	factory := promauto.With(r)
	counter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: "flotilla_peer_" + name, Help: help})
	}
	links := prometheus.GaugeOpts{Name: "flotilla_peer_links", Help: "Links to and from peers."}
	factory.NewGaugeFunc(links, func() float64 {
		t.mu.RLock()
		defer t.mu.RUnlock()
		return float64(len(t.running) + len(t.inbound))
	})
	return metrics{
		frames:    counter("frames_total", "Frames written to peers."),
		sent:      counter("sent_bytes_total", "Bytes written to peers, in frames."),
		refused:   counter("refused_messages_total", "Messages for a full queue or a dead link."),
		breaks:    counter("breaks_total", "Links that broke or could not be made."),
		strangers: counter("rejected_connections_total", "Connections that failed the handshake."),
	}
}
